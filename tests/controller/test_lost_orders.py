"""The standing orders when every controller is restored from a backup, or comes back empty."""

import time
from functools import partial

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation import controllers
from lanterncast.emulator.simulation.store import EMPTY
from lanterncast.model.standing_orders import Receipt, Request, StandingOrders
from lanterncast.model.subjects import Subject
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.head_end.kept_orders import KeptOrders
from lanterncast.protocol.messages.cable import HeadEndStatus, Heartbeat
from lanterncast.protocol.net.releases import Release
from tests.controller.control_room import DOWN, ControlRoom, about
from tests.simulation.stories import sketch

MESH = sketch("gacd", "gbc")


def give(room, **changes):
    stored = room.newest.orders
    request = Request(len(room.commits), 1, stored.serial, replace(stored.intent, **changes))
    room.controllers.send(request)
    room.wait(100)
    return request


def a_show_and_its_backup():
    room = ControlRoom(MESH)
    room.light_up()
    give(room, drained=("b",))
    backup = room.store.contents
    for drained in ((), ("b",), ("a",)):
        give(room, drained=drained)
    return room, backup


def restored(contents, *, aired, head_end):
    """A store's generations are numbered by the clock."""
    later = replace(contents, revision=9 * REVISIONS_PER_GENERATION)
    return ControlRoom(MESH, stored=later, aired=aired, head_end=head_end)


@pytest.mark.parametrize("is_empty", [False, True])
def test_d2005_the_serial_leaps_with_the_epoch(is_empty):
    show, backup = a_show_and_its_backup()
    room = restored(
        EMPTY if is_empty else backup, aired=show.newest.plan.epoch, head_end=HeadEndStatus(2, 0, 0)
    )
    room.light_up()
    assert room.newest.plan.epoch > 1000 and room.newest.orders.serial > show.newest.orders.serial
    assert room.newest.orders.drained == (() if is_empty else ("b",))


def test_d2006_no_serial_is_given_twice_even_if_nobody_remembers_an_epoch():
    show, backup = a_show_and_its_backup()
    room = restored(backup, aired=0, head_end=HeadEndStatus(2, 0, 0))
    room.light_up()
    give(room, drained=())
    assert room.newest.plan.epoch < 1000 and room.newest.orders.serial > show.newest.orders.serial


@pytest.mark.parametrize("gateways_remember", [True, False])
def test_d2007_a_lost_store_waits_for_the_orders_of_a_head_end_that_is_out_of_reach(gateways_remember):
    last = a_show_and_its_backup()[0].newest
    room = restored(EMPTY, aired=last.plan.epoch * gateways_remember, head_end=None)
    room.light_up()
    room.controllers.send(Request(1, 1, 0, StandingOrders(least_mbps=(("at-d", 1),), format=2)))
    room.wait(500)
    assert not room.commits if gateways_remember else not room.newest.orders.serial
    before = len(room.commits)
    room.head_end = HeadEndStatus(1, last.plan.epoch, 0, serial=last.orders.serial, orders=last.orders)
    room.wait(200)
    assert {commit.orders.drained for commit in room.commits[before:]} == {("a",)}
    assert room.head_end.epoch > 1000


def rebooted(path, network=1):
    while not path.exists():
        time.sleep(0.01)
    return KeptOrders(path, network).load()


def test_l105_a_head_end_that_has_rebooted_too_gives_a_restored_store_its_orders_back(tmp_path):
    show, backup = a_show_and_its_backup()
    KeptOrders(tmp_path / "orders", 1).hear_commit(show.newest)
    kept = rebooted(tmp_path / "orders")
    kept.hear_commit(backup.commit)
    room = restored(backup, aired=0, head_end=kept.noted_in(HeadEndStatus(2, 0, 0)))
    room.light_up()
    assert not room.commits and not room.told
    kept.hear_leader(Heartbeat(0, 1, 1, serial=backup.commit.orders.serial))
    room.head_end = kept.noted_in(HeadEndStatus(2, 0, 0))
    room.wait(200)
    assert room.head_end.epoch > 1000 and {told.commit.orders.drained for told in room.told} == {("a",)}


def from_disk(commit):
    orders = commit.orders
    return HeadEndStatus(2, 0, 0, serial=orders.serial, orders=orders, kept_epoch=commit.plan.epoch)


def stand_by(room, kept):
    """Returns the requests that it has made."""
    requests = []
    for _ in range(6):
        kept.hear_leader(Heartbeat(0, 1, 1, serial=room.newest.orders.serial))
        kept.hear_commit(room.newest)
        if request := kept.request(MESH, 0):
            requests.append(request)
            room.controllers.send(request)
        room.wait(100)
    return requests


def holding(commit, folder):
    (kept := KeptOrders(folder / "orders", 1)).hear_commit(commit)
    return kept


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("is_aired", [False, True])
def test_d2403_a_restored_store_takes_the_later_orders_of_a_head_end_that_comes_second(
    tmp_path, is_empty, is_aired
):
    show, backup = a_show_and_its_backup()
    aired = show.newest.plan.epoch * is_aired
    room = restored(EMPTY if is_empty else backup, aired=aired, head_end=from_disk(backup.commit))
    room.light_up()
    room.wait(100)
    assert room.newest.orders.drained == ("b",)
    assert len(stand_by(room, holding(show.newest, tmp_path))) == 1 and room.newest.orders.drained == ("a",)
    assert not stand_by(room, holding(backup.commit, tmp_path))


def test_d2403_a_format_that_the_leader_refuses_costs_no_other_order(tmp_path):
    show, backup = a_show_and_its_backup()
    room = restored(backup, aired=show.newest.plan.epoch, head_end=from_disk(backup.commit))
    room.light_up()
    later = replace(show.newest, orders=replace(show.newest.orders, format=1))
    assert [each.orders.format for each in stand_by(room, holding(later, tmp_path))] == [1, 2]
    assert room.newest.orders.drained == ("a",)


@pytest.mark.parametrize(
    ("lost", "since", "drained"),
    [
        ("a", "b", ("b",)),
        ("a", "d", ("a", "d")),
        pytest.param("ad", "b", ("b", "d"), id="D2821"),
        pytest.param("c", "a", ("a", "c"), id="D2827"),
        pytest.param(
            "a",
            "d",
            None,
            id="D2925",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug D2925 is open"),
        ),
    ],
)
def test_f2643_no_drain_is_given_back_that_would_strand_somebody_together_with_a_later_one(
    tmp_path, lost, since, drained
):
    def order(room, subject, **changes):
        stored = room.newest.orders
        wanted = replace(stored.intent, **changes)
        room.controllers.send(
            Request(len(room.commits), 1, stored.serial, wanted, about=(Subject(*subject),))
        )
        room.wait(100)

    (show := ControlRoom(MESH)).light_up()
    order(show, ("guarantee", "at-c"), least_mbps=(("at-c", 0.8),))
    backup = show.store.contents
    for roof in lost:
        order(show, ("drain", roof), drained=(*show.newest.orders.drained, roof))
    order(show, ("guarantee", "at-c"), least_mbps=())
    (room := restored(backup, aired=show.newest.plan.epoch, head_end=from_disk(backup.commit))).light_up()
    if not drained:  # The lost drain was given anyway, with its way round cut.
        drained = "a", "d"
        room.facts.append(about(MESH, MESH.relay_index["c"], MESH.relay_index["b"], room.frame, DOWN))
    order(room, ("drain", since), drained=(since,))
    stand_by(room, holding(show.newest, tmp_path))
    assert (room.newest.orders.drained, room.newest.orders.least_mbps) == (drained, ())


@pytest.fixture
def real_roofs(monkeypatch):
    monkeypatch.setattr(controllers, "Controller", partial(Controller, first_format=1))


def left_by_0_5_0(generation):
    """With three orders, of which the last drains b."""
    (room := ControlRoom(MESH)).light_up()
    orders = StandingOrders(3, ("b",), receipts=(Receipt(77, 3, 2),))
    return replace(room.store.contents, commit=replace(room.newest, orders=orders), old_generation=generation)


def upgraded_and_drained(generation):
    stored = replace(left_by_0_5_0(generation), revision=generation * REVISIONS_PER_GENERATION + 1)
    (room := ControlRoom(MESH, stored=stored)).light_up()
    give(room, drained=("a",))
    return room.newest


@pytest.mark.parametrize("is_active", [False, True])
@pytest.mark.parametrize(
    ("generation", "drained"), [(5, ("b",)), (2, ("a",))], ids=["lost since", "a backup"]
)
def test_d2407_a_file_from_before_a_rollback_undoes_no_order_of_a_store_that_began_again(
    tmp_path, real_roofs, is_active, generation, drained
):
    first = upgraded_and_drained(2)
    status = from_disk(first) if is_active else HeadEndStatus(2, 0, 0)
    (room := restored(left_by_0_5_0(generation), aired=0, head_end=status)).light_up()
    stand_by(room, holding(first, tmp_path))
    assert room.newest.orders.drained == drained and room.newest.orders.serial > first.orders.serial


@pytest.mark.parametrize("greeter", ["controller 1", "controller 2"])
def test_d2407_nor_is_it_offered_to_a_leader_of_0_5_0(tmp_path, real_roofs, greeter):
    kept = holding(upgraded_and_drained(2), tmp_path)
    kept.hear_commit(left_by_0_5_0(5).commit)
    for release, is_offered in ((Release("0.5.0", 1, 1), False), (Release("0.6.0", 1, 2), True)):
        kept.hear_greeting(greeter, release)
        kept.hear_leader(Heartbeat(1, 1, 1, serial=3))
        status = kept.noted_in(HeadEndStatus(2, 0, 0))
        assert {bool(status.orders), bool(status.serial), bool(kept.request(MESH, 0))} == {is_offered}


def test_d2002_a_head_end_keeps_the_chosen_source_of_its_own_network(tmp_path):
    KeptOrders(tmp_path / "orders", 1).hear_choice(1, 5)
    kept = rebooted(tmp_path / "orders")
    kept.hear_choice(0, 4)
    assert kept.choice == (1, 5) and rebooted(tmp_path / "orders", network=2).choice is None
