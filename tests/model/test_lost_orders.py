"""D2403: a late copy of the orders, against a store that went on from an earlier one."""

import random

import pytest
from msgspec.structs import replace

from lanterncast.model import annex, lost_orders, subjects
from lanterncast.model.alteration import alteration
from lanterncast.model.intent import intent_of, steps_to
from lanterncast.model.notices import in_force
from lanterncast.model.outbox import Order
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.subjects import Subject
from lanterncast.model.watches import Watch, Watches
from lanterncast.model.world import World
from lanterncast.nodes.controller import rollout
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document

MESH = sketch("gacd", "gbc")
LEAP = 1 << 20


def some_orders(chance, most):
    def one():
        roof = chance.choice("abcd")
        text = chance.choice([{}, {"en": str(chance.random())}])
        return chance.choice(
            [
                Event(0, chance.choice(["drain", "undrain"]), relays=(roof,)),
                Event(0, "guarantee", ap=f"at-{roof}", least_mbps=chance.choice([0, 0.8, 1.2])),
                Event(
                    0, "notice", text=text, seconds=99, aps=(f"at-{roof}",) if chance.random() < 0.7 else None
                ),
            ]
        )

    return [one() for _ in range(chance.randint(0, most))]


def granted(stored, sender, wanted, about):
    """Both sets of orders are unpacked. In format 1 the request and the store have an annex."""
    request = annex.to_send(Request(sender, 1, stored.serial, wanted, about=about), stored, 1)
    last = stored.receipts[-1] if stored.receipts else Request(0, 0, 0)
    return annex.unpacked(rollout.answered(annex.packed(stored, last), request, MESH, trusted=None))


def after(stored, events):
    for event in events:
        (world := World(MESH)).clock = lambda: 0
        for step in steps_to(stored, world):
            world.apply(step)
        world.apply(resolve(world, event))
        stored = granted(stored, stored.serial, intent_of(world, stored), Order(event).subjects)
    return stored


def leapt(stored):
    return replace(stored, serial=stored.serial + LEAP)


def shown(orders):
    return (
        orders.intent.drained,
        orders.least_mbps_in(MESH),
        set(in_force(orders.notices, 0)),
        orders.alteration,
    )


@pytest.mark.parametrize("in_format", [1, 2])
def test_d2403_the_outcome_is_as_if_the_store_had_lost_nothing(in_format):
    for seed in range(400):
        chance = random.Random(seed)
        early, lost, since = (some_orders(chance, most) for most in (4, 5, 3))
        stale = after(StandingOrders(format=in_format), early)
        copy, stored = after(stale, lost), after(leapt(stale), since)
        if lost_orders.is_lost(copy, stored):
            about = tuple(last.subject for last in lost_orders.missed(copy, stored))
            stored = granted(stored, -1, lost_orders.merged(copy, stored, MESH, 0), about)
        assert shown(stored) == shown(after(copy, since)), seed
        assert not lost_orders.is_lost(copy, stored) and not lost_orders.is_lost(stale, stored), seed


@pytest.mark.parametrize("in_format", [1, 2])
def test_d2644_a_copy_that_has_leapt_itself_undoes_no_order_that_it_never_had(in_format):
    for seed in range(200):
        chance = random.Random(seed)
        early, first, second = (some_orders(chance, most) for most in (3, 4, 4))
        stale = after(StandingOrders(format=in_format), early)
        stored, copy = leapt(leapt(after(stale, first))), after(leapt(stale), second)
        wanted = lost_orders.merged(copy, stored, MESH, 0) if lost_orders.is_lost(copy, stored) else stored
        assert shown(wanted) == shown(after(stale, first + second)), seed


@pytest.mark.parametrize("kept_subjects", [3, 128])
def test_no_copy_from_the_stores_own_past_is_taken_for_lost(monkeypatch, kept_subjects):
    monkeypatch.setattr(subjects, "KEPT_SUBJECTS", kept_subjects)
    for seed in range(50):
        chance, past = random.Random(seed), [StandingOrders(format=2)]
        for _ in range(12):
            stored = after(leapt(past[-1]) if chance.random() < 0.3 else past[-1], some_orders(chance, 2))
            if chance.random() < 0.2:
                stored = granted(
                    stored, 1, replace(stored.intent, format=3 - stored.format), (Subject("format"),)
                )
            assert not any(lost_orders.is_lost(copy, stored) for copy in past), seed
            past.append(stored)


def test_d2403_a_lost_apply_comes_back_unless_there_has_been_another():
    stale = after(StandingOrders(format=2), [Event(0, "drain", relays=("c",))])
    without_a, without_b = (Event(0, "apply", mesh=document(MESH, without=roof)) for roof in "ab")
    copy = after(stale, [without_a])
    for since, gone in (([], "a"), ([without_b], "b")):
        mesh = lost_orders.merged(copy, after(leapt(stale), since), MESH, 0).goal_in(MESH)
        assert alteration(mesh, mesh).retired == {MESH.relay_index[gone]}


def test_d2820_a_notice_that_two_access_points_share_comes_back_whole_beside_one_of_theirs():
    shared, own = (
        Event(0, "notice", text={"en": str(aps)}, seconds=99, aps=aps)
        for aps in (("at-a", "at-b"), ("at-a",))
    )
    narrowed = Event(0, "notice", text={}, aps=("at-b",))
    stale = after(StandingOrders(format=2), [shared])
    for lost in [own], [own, narrowed]:
        copy = after(stale, lost)
        assert len(copy.notices) == 2 and shown(lost_orders.merged(copy, leapt(stale), MESH, 0)) == shown(
            copy
        )


def test_d2786_a_guarantee_that_a_lost_apply_ended_stays_ended():
    stale = after(StandingOrders(format=2), [Event(0, "guarantee", ap="at-a", least_mbps=0.8)])
    copy = after(stale, [Event(0, "apply", mesh=document(MESH, without=roof)) for roof in ("a", "")])
    assert not copy.least_mbps_in(MESH) and shown(lost_orders.merged(copy, leapt(stale), MESH, 0)) == shown(
        copy
    )


@pytest.mark.parametrize(
    "most_named",
    [
        2,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug D2787 is open")
        ),
    ],
)
def test_d2787_a_later_order_with_many_names_hides_no_lost_order_on_another(monkeypatch, most_named):
    monkeypatch.setattr(subjects, "NAMES_A_SUBJECT", 1)
    monkeypatch.setattr(subjects, "MOST_NAMED", most_named)
    stale = after(StandingOrders(format=2), [Event(0, "guarantee", ap="at-a", least_mbps=0.8)])
    copy = after(stale, [Event(0, "notice", text={"en": "Lost"}, seconds=99, aps=("at-a",))])
    stored = after(leapt(stale), [Event(0, "notice", text={"en": "Later"}, seconds=99, aps=("at-b", "at-c"))])
    assert len(lost_orders.merged(copy, stored, MESH, 0).notices) == 2


def test_d2787_many_names_are_told_apart_and_the_list_stays_bounded():
    listed = ()
    for serial in range(1, 20):
        [many] = subjects.each_of("notice", (f"{serial} {n}" for n in range(500)))
        listed = subjects.with_latest(listed, [subjects.LastOrder(many, serial, 1)])
    assert many.overlaps(one := Subject("notice", "19 7")) and many.covers(one) and not one.covers(many)
    assert not any(map(many.overlaps, [Subject("notice", "18 7"), Subject("drain", "19 7")]))
    assert not many.covers(Subject("notice")) and Subject("notice").covers(many)
    assert [(each.serial, bool(each.subject.kind)) for each in listed] == [
        (16, False),
        (17, True),
        (18, True),
        (19, True),
    ]


def test_f2541_a_lost_watch_comes_back_with_its_drain_and_an_ended_one_does_not():
    empty, watch = StandingOrders(format=2), Watch(1, MESH.digest, ("a",))
    watched = granted(empty, 1, replace(empty, drained=("a",), watches=Watches((watch,))), watch.subjects)
    proven = granted(watched, 2, replace(watched.intent, watches=Watches()), Order(ends=watch).subjects)
    for copy, stale in (watched, empty), (proven, watched):
        stored = after(leapt(stale), [Event(0, "drain", relays=("d",))])
        assert lost_orders.is_lost(copy, stored)
        assert lost_orders.merged(copy, stored, MESH, 0).watches == copy.watches


def test_d2403_in_format_1_too_a_later_order_on_another_thing_does_not_hide_the_loss():
    drain_a, drain_d = (Event(0, "drain", relays=(roof,)) for roof in "ad")
    stale = StandingOrders(format=1)
    assert lost_orders.is_lost(after(stale, [drain_a]), after(leapt(stale), [drain_d]))
