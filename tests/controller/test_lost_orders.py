"""The standing orders when every controller is restored from a backup, or comes back empty."""

import time

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation.store import EMPTY
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.head_end.kept_orders import KeptOrders
from lanterncast.protocol.messages.cable import HeadEndStatus, Heartbeat
from tests.controller.control_room import ControlRoom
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug D2403 is open")
def test_d2403_a_restored_store_takes_the_later_orders_of_a_head_end_that_comes_second():
    show, backup = a_show_and_its_backup()

    def from_disk(nonce, commit):
        orders = commit.orders
        return HeadEndStatus(nonce, 0, 0, serial=orders.serial, orders=orders, kept_epoch=commit.plan.epoch)

    room = restored(EMPTY, aired=show.newest.plan.epoch, head_end=from_disk(2, backup.commit))
    room.light_up()
    room.head_end = from_disk(3, show.newest)
    room.wait(200)
    assert room.newest.orders.drained == ("a",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug D2407 is open")
def test_d2407_a_file_from_before_a_rollback_undoes_no_order_of_a_store_that_began_again():
    (room := ControlRoom(MESH)).light_up()
    give(room, drained=("b",))
    stale = replace(room.newest.orders, serial=room.newest.orders.serial + (1 << 20), drained=("a",))
    give(room, drained=())
    room.head_end = HeadEndStatus(2, 0, 0, serial=stale.serial, orders=stale, kept_epoch=1)
    room.wait(200)
    assert not room.newest.orders.drained


def test_d2002_a_head_end_keeps_the_chosen_source_of_its_own_network(tmp_path):
    KeptOrders(tmp_path / "orders", 1).hear_choice(1, 5)
    kept = rebooted(tmp_path / "orders")
    kept.hear_choice(0, 4)
    assert kept.choice == (1, 5) and rebooted(tmp_path / "orders", network=2).choice is None
