"""Every interleaving of one page's drain with others' orders, on the real `outcome` and `rollout`.

The page may miss any commits, may be told to wait at any time, and may then start again from its file.
"""

from typing import NamedTuple

import pytest
from msgspec.structs import astuple, replace

from lanterncast.model import annex, outbox, subjects
from lanterncast.model.outbox import Order, Pending, outcome
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Receipt, Request, StandingOrders
from lanterncast.model.subjects import Subject
from lanterncast.model.watches import Watch, Watches
from lanterncast.nodes.controller import rollout
from tests.simulation.stories import sketch

MESH, OURS, OTHERS = sketch("gac", "gbc"), 100, 4
DRAIN = Order(Event(0, "drain", relays=("a",), may_strand=()))


class State(NamedTuple):
    stored: StandingOrders
    read: int
    """The serial that the page has read."""
    pending: tuple | None
    file: tuple | None = None
    sent: frozenset = frozenset()
    others: int = 0
    rivals: int = 0
    is_overtaken: bool = False
    times: int = 0


def answered(stored, sender, about, given_frame=0):
    """A request about nothing is from a page of 0.5.0."""
    request = Request(sender, 1, stored.serial, stored.intent)
    if about:
        known = annex.unpacked(stored)
        request = replace(request, orders=known.intent, about=about, given_frame=given_frame)
        request = annex.to_send(request, known, 1)
    return rollout.answered(stored, request, MESH, trusted=MESH, frame=1)


def answered_by_0_5_0(stored, request, *_, **__):
    """It stores what it is sent, and its receipt."""
    others = (each for each in stored.receipts if each.sender != request.sender)
    receipts = (*others, Receipt(request.sender, request.number, request.follows))[-rollout.KEPT_RECEIPTS :]
    return replace(request.orders, serial=stored.serial + 1, receipts=receipts)


def steps(now, others_say):
    """Gives each next state, and what is wrong with it."""
    if now.others < OTHERS:
        for name in ("a", f"other {now.others}"):
            stored, is_rival = (
                answered(now.stored, now.others, (Subject("drain", name),) * others_say),
                name == "a",
            )
            is_overtaken = now.is_overtaken or (is_rival and now.file is not None)
            changes = {
                "others": now.others + 1,
                "rivals": now.rivals + is_rival,
                "is_overtaken": is_overtaken,
            }
            yield now._replace(stored=stored, **changes), ""
    if now.stored.serial in now.sent:
        after = now._replace(stored=answered(now.stored, OURS, DRAIN.subjects), times=now.times + 1)
        yield after, "twice" * now.times or "over a later order" * now.is_overtaken
    if now.file:
        yield now._replace(pending=astuple(replace(Pending(*now.file), is_sent=True)), read=0), ""
    if not now.pending:
        return
    if now.read:
        asking = astuple(replace(Pending(*now.pending), is_sent=True))
        yield now._replace(pending=asking, sent=now.sent | {now.read}), ""
    if not now.file:
        told = astuple(replace(Pending(*now.pending), is_told_to_wait=True))
        yield now._replace(pending=told, file=told), ""
    refusal = outcome(pending := Pending(*now.pending), annex.unpacked(now.stored), ())
    after = now._replace(pending=astuple(pending) if refusal is None else None, read=now.stored.serial)
    if refusal == "" and not now.times:
        yield after, "confirmed, and not carried out"
    yield after, "refused for nothing" * bool(refusal and not now.rivals)


def faults(in_format, *, others_say=True):
    first = answered(StandingOrders(format=in_format), 99, (Subject("mesh"),))
    seen, found = {start := State(first, first.serial, astuple(Pending(OURS, DRAIN, first.serial)))}, set()
    todo = [start]
    while todo:
        for state, fault in steps(todo.pop(), others_say):
            found.add(fault)
            if not fault and state not in seen:
                seen.add(state)
                todo.append(state)
    assert any(state.times and not state.pending for state in seen)
    return found - {""}


@pytest.fixture(autouse=True)
def few_receipts(monkeypatch):
    for module in (rollout, outbox):
        monkeypatch.setattr(module, "KEPT_RECEIPTS", 2)


@pytest.fixture(
    params=[(1, answered_by_0_5_0), (1, rollout.answered), (2, rollout.answered)],
    ids=["0.5.0 leads", "1", "2"],
)
def in_format(request, monkeypatch):
    monkeypatch.setattr(rollout, "answered", request.param[1])
    return request.param[0]


def test_d2000_an_order_runs_at_most_once_never_over_a_later_one_and_gives_way_to_no_other(in_format):
    assert not faults(in_format)


@pytest.mark.parametrize("leader", [answered_by_0_5_0, rollout.answered])
def test_d2000_it_gives_way_to_any_order_from_a_page_of_0_5_0(monkeypatch, leader):
    monkeypatch.setattr(rollout, "answered", leader)
    assert faults(1, others_say=False) == {"refused for nothing"}


def test_d2000_where_the_store_cannot_say_what_orders_were_about_it_gives_way(monkeypatch, in_format):
    monkeypatch.setattr(subjects, "KEPT_SUBJECTS", 2)
    assert faults(in_format) == {"refused for nothing"}


@pytest.mark.parametrize(
    ("given", "gives_way"), [([4], False), ([6], True), ([0], True), ([6, 4], True), ([5, 4], True)]
)
def test_d2400_an_earlier_order_hides_neither_a_later_one_nor_that_ours_has_run(in_format, given, gives_way):
    """Ours was given in frame 5, and its receipt is pushed out."""
    stored = first = answered(StandingOrders(format=in_format), 99, (Subject("mesh"),))
    for frame in given:
        stored = answered(stored, OURS if frame == 5 else frame, DRAIN.subjects, frame)
    stored = answered(stored, 99, (Subject("mesh"),))
    pending = Pending(OURS, DRAIN, first.serial, is_told_to_wait=True, given_frame=5)
    assert outcome(pending, annex.unpacked(stored), ()) == (outbox.OVERTAKEN if gives_way else None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug D2924 is open")
def test_d2924_an_order_of_a_page_that_has_read_nothing_does_not_give_way_to_old_ones_of_0_5_0():
    stored = annex.unpacked(StandingOrders(3, receipts=(Receipt(77, 3, 2),)))
    assert outcome(Pending(OURS, DRAIN, frame=5000, is_told_to_wait=True), stored, ()) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2923 is open")
def test_f2923_a_guarantee_from_a_page_of_0_5_0_ends_no_watch():
    watches = Watches((Watch(OURS, MESH.digest, ("a",)),))
    watched = StandingOrders(1, ("a",), receipts=(Receipt(OURS, 1, 0),), watches=watches)
    stored = annex.packed(watched, Request(OURS, 1, 0))
    request = Request(77, 1, 1, replace(stored.intent, least_mbps=(("at-c", 0.8),)))
    assert annex.unpacked(rollout.answered(stored, request, MESH, trusted=MESH)).watches == watches


def test_the_model_finds_an_order_that_never_gives_way(monkeypatch):
    monkeypatch.setattr(outbox, "_overtaken", lambda *_: "")
    assert faults(2) == {"twice", "over a later order"}


@pytest.mark.parametrize(
    ("ours", "theirs", "is_the_same_thing"),
    [
        ({"do": "drain", "relays": ("a", "b")}, {"do": "undrain", "relays": ("b",)}, True),
        ({"do": "drain", "relays": ("a",)}, {"do": "undrain", "relays": ("all",)}, True),
        ({"do": "drain", "relays": ("a",)}, {"do": "guarantee", "ap": "a"}, False),
        ({"do": "guarantee", "ap": "a"}, {"do": "guarantee", "ap": "b"}, False),
        ({"do": "apply"}, {"do": "apply"}, True),
        ({"do": "notice", "text": {"en": "x"}, "aps": ("a",)}, {"do": "notice", "text": ""}, True),
        ({"do": "notice", "text": {"en": "x"}}, {"do": "notice", "text": {"en": "y"}}, True),
        ({"do": "notice", "text": {"en": "x"}}, {"do": "notice", "text": {"en": "y"}, "aps": ("a",)}, False),
    ],
)
def test_which_orders_are_about_the_same_thing(ours, theirs, is_the_same_thing):
    one, other = (Order(Event(0, **fields)).subjects for fields in (ours, theirs))
    assert any(a.overlaps(b) for a in one for b in other) == is_the_same_thing
