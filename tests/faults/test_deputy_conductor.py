"""What a deputy's ledger makes keepers and front ports do. No node is forked."""

import asyncio
import dataclasses
import json
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Cut, Grow
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.emulator.faults.deputy_conductor import RoofSupervisor, Stored
from lanterncast.emulator.machines.children import ChildProcesses
from lanterncast.emulator.machines.keeper import Keeper
from lanterncast.emulator.machines.keeper_messages import Order, Welcome
from lanterncast.emulator.machines.role_keepers import _RelayKeeper
from lanterncast.model.alteration import alteration
from lanterncast.model.lineage import Recabling
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Address, Settings
from lanterncast.protocol.net.hub_voting import HubTerm
from lanterncast.protocol.net.inquiries import Show
from lanterncast.protocol.net.ledger import Ledger
from lanterncast.protocol.net.orders_line import in_parts
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.tools.web.front import process as front
from lanterncast.tools.web.front.process import _Line
from tests.faults.test_order_client import story
from tests.simulation.stories import sketch

MESH = sketch("gab", "gb", "bh", gateways="gh")
GROWN = sketch("gab", "gb", "bh", "an", gateways="gh")
PLACES = {"air": "air", "head_ends": ["he"], "controllers": ["c"], "groups": ["roofs"]}
CLUSTER = on_machines(MESH, Settings(), **PLACES, first_port=9000)
SHOW = Show(HubTerm("run", 11), CLUSTER.agreement(MESH), 2.5, frozenset())


@pytest.fixture(autouse=True)
def unforked(monkeypatch):
    monkeypatch.setattr(ChildProcesses, "_start_in_turn", lambda _: None)
    monkeypatch.setattr(_RelayKeeper, "in_starting_order", lambda _, nodes: nodes)


@pytest.fixture
def roof_supervisor():
    return RoofSupervisor(CLUSTER, MESH, SHOW, install(MESH).packed_sites())


@pytest.fixture
def keeper():
    return _RelayKeeper(CLUSTER, MESH, Role("relays", 0), {r: Address("roofs", 1 + r) for r in range(4)})


def stored(wanted, epoch):
    world = World(MESH)
    world.admit = install(MESH).admit
    mesh = resolve(world, Event(0, "apply", mesh=json.loads(mesh_json(wanted)))).mesh or MESH
    return Stored("run", StandingOrders(epoch, alteration=alteration(mesh, mesh)), (epoch, epoch))


def ledger(roof_supervisor, store, running_epoch):
    return Ledger(1, "run", store.orders, roof_supervisor.look(store, running_epoch, 0)[1])


def running(keeper, *look):
    keeper._hear_ledger(ledger(*look))
    return "".join(GROWN.relays[relay].id for relay in sorted(keeper._children.processes))


@story
async def test_t224_an_empty_machine_starts_its_nodes_though_the_store_is_out_of_reach(
    keeper, roof_supervisor
):
    assert running(keeper, roof_supervisor, Stored("run"), 41) == "gabh"
    assert keeper._welcome.sites == install(MESH).packed_sites() and keeper.cluster.run_id == "run"


@story
async def test_t224_a_machine_of_another_set_up_starts_nothing(keeper):
    assert not running(
        keeper, RoofSupervisor(CLUSTER, MESH, replace(SHOW, agreement="other"), ()), Stored("run"), 1
    )


@story
async def test_x2_an_added_roof_starts_once_its_plan_is_on_the_air_and_not_before(keeper, roof_supervisor):
    store = stored(GROWN, 7)
    assert roof_supervisor.look(store, 6, 0)[0] == [Grow(store.orders.alteration.revisions, (7,))]
    assert running(keeper, roof_supervisor, store, 6) == "gabh"
    lives = keeper._children.processes
    assert running(keeper, roof_supervisor, store, 7) == "gabhn"
    assert lives.items() < keeper._children.processes.items()
    assert [housed.point_ids for housed in keeper._housed()] == [("at-n",)]


@story
async def test_x2_a_gateway_is_stopped_and_put_back_only_with_the_plans_for_that(keeper, roof_supervisor):
    without = stored(sketch("gab", "gb"), 7)
    assert running(keeper, roof_supervisor, without, 6) == "gabh"
    assert running(keeper, roof_supervisor, without, 7) == "gab"
    successor, back = (
        RoofSupervisor(CLUSTER, MESH, replace(SHOW, hub_term=HubTerm("run", 17)), ()),
        stored(MESH, 9),
    )
    assert running(keeper, successor, back, 8) == "gab"
    assert running(keeper, successor, back, 9) == "gabh"
    assert running(keeper, roof_supervisor, without, 7) == "gabh"


def test_x2_a_removed_link_is_taken_down(roof_supervisor):
    store = stored(sketch("gabh", gateways="gh"), 7)
    due = [Cut(((0, 2),), True), Grow((), (), Recabling(7))]
    assert [roof_supervisor.look(store, epoch, 0)[0] for epoch in (6, 7, 8)] == [[], due, []]


@story
async def test_a_deputy_that_lags_the_store_undoes_nothing_and_an_ordered_kill_stands(
    keeper, roof_supervisor
):
    keeper._obey(Welcome("run", SHOW.agreement))
    keeper._obey(Order("restart", (0, 1, 2, 3), life=1))
    keeper._obey(Order("kill", (1,)))
    roof_supervisor.look(old := stored(sketch("gab", "gb"), 7), 7, 0)
    assert running(keeper, roof_supervisor, old, 9) == "gbh" and not keeper._housed()


@story
async def test_l105_an_empty_controller_is_told_the_orders_that_any_deputy_has_kept(roof_supervisor):
    keeper, orders = Keeper(CLUSTER, MESH, "controller:0", [0]), stored(GROWN, 7).orders
    keeper._hear_ledger(Ledger(2, "run", orders))
    keeper._hear_ledger(Ledger(3, "another run", StandingOrders(99)))
    keeper._hear_ledger(ledger(roof_supervisor, Stored("run"), 7))
    assert list(keeper._children._passed(0)) == in_parts(orders) and keeper._children.processes


@story
async def test_t541_a_node_that_could_not_start_under_a_deputy_is_tried_again(roof_supervisor, monkeypatch):
    async def show_after(*_):
        return SHOW

    def fail_once(_):
        del keeper.check_disk
        raise OSError("the disk is not mounted yet")

    monkeypatch.setattr("lanterncast.emulator.machines.keeper.ALONE_S", 0)
    monkeypatch.setattr("lanterncast.emulator.machines.keeper.show_after", show_after)
    monkeypatch.setattr(Keeper, "title", lambda *_: "controller 0")
    keeper = Keeper(CLUSTER, MESH, "controller:0", [0])
    keeper.check_disk = fail_once
    assert not running(keeper, roof_supervisor, Stored("run"), 1)
    healing = asyncio.create_task(keeper._restart_alone())
    for _ in range(10):
        await asyncio.sleep(0)
    healing.cancel()
    assert list(keeper._children.processes) == [0]


@story
async def test_x2_an_empty_machines_front_port_finds_an_added_roof(roof_supervisor):
    (line := _Line(CLUSTER, MESH, "roofs")).hear_ledger(ledger(roof_supervisor, stored(GROWN, 7), 7))
    assert line.ways.addresses[line.ways.homes["at-n"]] == ("roofs", CLUSTER.added_port(0))


@story
async def test_w607_the_airs_front_port_goes_by_a_deputy_or_else_by_what_it_last_knew(
    roof_supervisor, monkeypatch
):
    async def follow_ledgers(_, hear):
        while said:
            hear(said.pop())

    said, doors, kept = [ledger(roof_supervisor, stored(GROWN, 7), 7)], Mock(), RestartMemory(bytes)
    monkeypatch.setattr(front, "follow_ledgers", follow_ledgers)
    monkeypatch.setattr(front, "listen", lambda _: Mock(getsockname=lambda: ("air", 9000)))
    monkeypatch.setattr(front, "door_to", doors)
    for owner, name in (front, "_serve"), (_Line, "follow"):
        monkeypatch.setattr(owner, name, lambda *_, **__: asyncio.Event().wait())
    for _ in range(2):
        await asyncio.wait_for(front.run_front(CLUSTER, MESH, kept), 60)
        assert "at-n" in doors.call_args.args[1]().homes


@pytest.mark.parametrize("role", ["head-end", "controller:0"])
@story
async def test_t1020_a_removed_roof_stops_no_node_of_another_kind_with_its_number(roof_supervisor, role):
    less = dataclasses.replace(MESH, retired=frozenset({0}), access_points=MESH.access_points[1:])
    keeper, without_the_first = Keeper(CLUSTER, MESH, role, [0]), stored(less, 7)
    assert ledger(roof_supervisor, without_the_first, 7).works.off == {0}
    for epoch in (7, 8):
        keeper._hear_ledger(ledger(roof_supervisor, without_the_first, epoch))
        assert list(keeper._children.processes) == [0]
