"""What is confirmed happens, and what is refused does not. The test stands in for the air and the keepers."""

import asyncio
from unittest.mock import Mock

import pytest

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.emulator.machines.keeper_messages import Changed, Obeyed, Roster
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import Event
from lanterncast.model.world import Action, State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import LOOPBACK, Settings
from tests.faults.test_faults import KEEPER, SHARD, Stage

CONTROLLER = Role("controller", 0)


@pytest.fixture
def city(ladder):
    mesh = load_mesh(ladder)
    with on_this_machine(mesh, 3, Settings(), LOOPBACK, 0, shards=len(mesh.relays)) as cluster:
        yield mesh, cluster


@pytest.fixture
def stage(city):
    return Stage(*city)


def come_back(stage, role, node, life, state, obeyed):
    """Returns the orders that the keeper is then given."""
    stage.faults.healing.lose(role, "gone")
    stage.orders.clear()
    stage.faults.take_roster(role, Roster({node: (life, state)} if life else {}, {}, 0, obeyed))
    stage.begin_frame()
    while stage.timers:
        stage.wait()
    return [(order.do, order.disk) for order in stage.orders]


@pytest.mark.parametrize(
    ("verbs", "reported", "wanted"),
    [(["pause", "resume"], State.PAUSED, State.LIVE), (["pause"], State.LIVE, State.PAUSED)],
)
def test_an_order_that_was_lost_with_its_line_is_given_again(stage, verbs, reported, wanted):
    """D10."""
    life = stage.life
    stage.order(*verbs)
    assert come_back(stage, KEEPER, 1, life, reported, stage.orders[-2].number) == [(verbs[-1], "kept")]
    assert stage.faults.world.relays[1] is wanted


def test_an_order_that_was_obeyed_is_not_given_again(stage):
    """D10: here the relay has since been continued from outside."""
    life = stage.life
    stage.order("pause")
    assert come_back(stage, KEEPER, 1, life, State.LIVE, stage.orders[-1].number) == []
    assert stage.faults.world.relays[1] is State.LIVE


@pytest.mark.parametrize("same_keeper", [True, False])
def test_a_lost_restart_still_empties_the_disk(stage, same_keeper):
    """D10."""
    stage.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
    stage.faults.carry_out(
        [Action("kill", controllers=(0,)), Action("restart", controllers=(0,), disk="empty")]
    )
    stage.begin_frame()
    obeyed = stage.orders[-2].number * same_keeper
    assert come_back(stage, CONTROLLER, 0, None, None, obeyed) == [("restart", "empty")]


def test_a_scenarios_resume_waits_for_a_keeper_that_is_away(stage):
    """D10."""
    life = stage.life
    stage.order("pause")
    obeyed = stage.orders[-1].number
    stage.faults.healing.lose(KEEPER, "gone")
    stage.order("resume")
    assert come_back(stage, KEEPER, 1, life, State.PAUSED, obeyed) == [("resume", "kept")]
    assert stage.faults.world.relays[1] is State.LIVE


async def counting(city):
    """A run whose air puts everything in force at once, and the orders that it gives."""
    mesh, cluster = city
    live, orders = LiveRun(cluster, mesh), []
    live.faults.books._on_event = lambda *_: None
    live.faults.books._to_hub = lambda _: asyncio.get_running_loop().call_soon(live.faults.in_force, 0, 1)
    live.faults.books.orders._to_keeper = lambda role, order: orders.append(order)
    live.first_frame, live.record = 1, Mock()
    live.faults.take_roster(KEEPER, Roster({}, {}, 0))
    return live, orders


@pytest.mark.parametrize(("first", "then"), [("kill", "restart"), ("pause", "resume")])
@pytest.mark.parametrize("away", [SHARD, KEEPER], ids=str)
def test_an_action_that_is_refused_is_not_carried_out(city, first, then, away):
    """W10."""

    async def story():
        live, orders = await counting(city)
        await live.perform(Event(0, first, relays=("b0",)))
        before, given = live.world.relays[1], len(orders)
        live.faults.healing.lose(away, "gone")
        with pytest.raises(UserError, match="out of reach"):
            await live.perform(Event(0, then, relays=("b0",)))
        live.faults.healing.regain(away)
        await asyncio.sleep(0)
        assert (live.world.relays[1], len(orders)) == (before, given)

    asyncio.run(story())


@pytest.mark.parametrize(("first", "then"), [("kill", "restart"), ("pause", "resume")])
@pytest.mark.parametrize(
    "named", [{"relays": ("a1", "b0")}, {"relays": ("all",)}, {"relays": ("b0",), "controllers": (1,)}]
)
def test_w80_an_action_on_several_nodes_is_refused_whole_if_one_is_out_of_reach(city, first, then, named):
    async def story():
        live, orders = await counting(city)
        await live.perform(Event(0, first, relays=("a1", "b0"), controllers=(1,)))
        live.faults.healing.lose(SHARD, "gone")
        before = list(live.world.relays), list(live.world.controllers), len(orders)
        with pytest.raises(UserError, match=f"cannot {then} b0 now, so none of this action was carried out"):
            await live.perform(Event(0, then, **named))
        assert (live.world.relays, live.world.controllers, len(orders)) == before

    asyncio.run(story())


@pytest.mark.parametrize("is_called_off", [False, True])
def test_a_disk_that_cannot_be_emptied_is_neither_used_nor_said_to_be_empty(city, is_called_off):
    """W55."""

    async def story():
        live, orders = await counting(city)
        live.faults.healing._later = lambda _, call: timers.append(call)
        live.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
        await live.perform(Event(0, "kill", controllers=(0,)))
        answer = asyncio.create_task(live.perform(Event(0, "restart", controllers=(0,), disk="empty")))
        await asyncio.sleep(0.1)
        live._hear_keeper(CONTROLLER, Changed(0, orders[-1].life, State.DEAD))
        live._hear_keeper(CONTROLLER, Obeyed(orders[-1].number))
        await asyncio.sleep(0.1)
        assert not answer.done()
        if is_called_off:
            await live.perform(Event(0, "kill", controllers=(0,)))
            with pytest.raises(UserError, match="before its disk"):
                await answer
            return
        timers.pop()()
        await asyncio.sleep(0.1)
        assert (orders[-1].do, orders[-1].disk) == ("restart", "empty") and not answer.done()
        live._hear_keeper(CONTROLLER, Obeyed(orders[-1].number))
        assert (await answer).disk == "empty"

    timers = []
    asyncio.run(story())


def test_t73_a_disk_that_cannot_be_replaced_does_not_hold_up_the_next_action(city, monkeypatch):
    monkeypatch.setattr("lanterncast.emulator.faults.acting.DISK_S", 0, raising=False)

    async def story():
        live, _ = await counting(city)
        live.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
        await live.perform(Event(0, "kill", controllers=(0,)))
        with pytest.raises(UserError, match="cannot be replaced yet"):
            await asyncio.wait_for(live.perform(Event(0, "restart", controllers=(0,), disk="empty")), 20)

    asyncio.run(story())


@pytest.mark.parametrize("name", [0, "all"])
def test_t73_only_an_action_that_may_name_the_same_controller_waits_for_its_disk(city, name):
    async def story():
        live, orders = await counting(city)
        live.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
        await live.perform(Event(0, "kill", controllers=(0,)))
        emptying = asyncio.create_task(live.perform(Event(0, "restart", controllers=(0,), disk="empty")))
        await asyncio.sleep(0.1)
        order = orders[-1]
        await live.perform(Event(0, "kill", controllers=(1,)))
        killing = asyncio.create_task(live.perform(Event(0, "kill", controllers=(name,))))
        await asyncio.sleep(0.1)
        assert not killing.done() and live.world.controllers[0] is State.LIVE
        live._hear_keeper(CONTROLLER, Obeyed(order.number))
        assert (await emptying).disk == "empty" and 0 in (await killing).controllers

    asyncio.run(story())


def test_d37_a_kill_is_not_undone_by_a_restart_that_came_before_it(city, monkeypatch):
    monkeypatch.setattr("lanterncast.emulator.faults.acting.DISK_S", 0.5)

    async def failing_disk(live, orders):
        while True:
            await asyncio.sleep(0.01)
            if live.faults.books.orders.disks_awaited(CONTROLLER):
                live._hear_keeper(CONTROLLER, Changed(0, orders[-1].life, State.DEAD))
                live._hear_keeper(CONTROLLER, Obeyed(orders[-1].number))

    async def story():
        live, orders = await counting(city)
        live.faults.healing._later = Mock()
        live.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
        await live.perform(kill := Event(0, "kill", controllers=(0,)))
        keeper = asyncio.create_task(failing_disk(live, orders))
        empty = Event(0, "restart", controllers=(0,), disk="empty")
        *_, killed = await asyncio.gather(*map(live.perform, (empty, empty, kill)), return_exceptions=True)
        keeper.cancel()
        assert (killed.do, orders[-1].do, live.faults.books.kept[CONTROLLER][0].killed) == (
            "kill",
            "kill",
            True,
        )

    asyncio.run(story())


def test_a_kill_that_calls_off_a_restart_says_so(city):
    """W10."""

    async def story():
        live, orders = await counting(city)
        live.faults.healing.hear_keeper(KEEPER, Changed(1, orders[-1].life, State.DEAD))
        assert (await live.perform(Event(0, "kill", relays=("b0",)))).relays == (1,)

    asyncio.run(story())


def test_d39_a_kill_in_the_same_frame_does_not_make_a_kept_disk_pass_for_empty(city):
    async def story():
        live, orders = await counting(city)
        live.faults.healing._later = lambda *_: None
        live.faults.take_roster(CONTROLLER, Roster({}, {}, 0))
        await live.perform(kill := Event(0, "kill", controllers=(0,)))
        restart = asyncio.create_task(live.perform(Event(0, "restart", controllers=(0,), disk="empty")))
        killing = asyncio.create_task(live.perform(kill))
        await asyncio.sleep(0.1)
        emptying = next(order for order in orders if order.disk == "empty")
        live._hear_keeper(CONTROLLER, Changed(0, emptying.life, State.DEAD))
        live._hear_keeper(CONTROLLER, Obeyed(orders[-1].number))
        await killing
        with pytest.raises(UserError, match="before its disk"):
            await restart

    asyncio.run(story())


@pytest.mark.parametrize("away", [SHARD, KEEPER], ids=str)
def test_d40_a_pause_holds_for_a_node_whose_machine_is_away(city, away):
    async def story():
        live, orders = await counting(city)
        events, start = [], orders[-1]
        live.faults.books._on_event = lambda frame, action, cause: events.append((action.do, action.relays))
        live.faults.healing.lose(away, "gone")
        answer = await live.perform(Event(0, "pause", relays=("b0",)))
        live.faults.take_roster(KEEPER, Roster({1: (start.life, State.LIVE)}, {}, 0, start.number))
        live.faults.healing.regain(away)
        assert (answer.relays, live.world.relays[1], orders[-1].do) == ((1,), State.PAUSED, "pause")
        await live.perform(Event(0, "resume", relays=("b0",)))
        assert [verb for verb, relays in events if 1 in relays] == ["pause", "resume"]

    asyncio.run(story())
