"""Standing orders across restarts of the air's command. The test stands in for the air, keepers and store."""

import asyncio
import dataclasses
import functools
from unittest.mock import Mock

import pytest

from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.emulator.faults import acting
from lanterncast.emulator.machines.keeper_messages import Added, Order, Roster
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.model.world import State
from lanterncast.nodes.controller import rollout
from lanterncast.nodes.controller.inbox import Inbox
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited
from lanterncast.protocol.net.config import Settings
from lanterncast.protocol.net.reporting import Housed, StoreWaits, Watching
from lanterncast.tools.web.front.entrance import Ways
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import DIAMOND, document

KEEPER = Role("relays", 0)


@pytest.fixture(autouse=True)
def no_wall_clock(monkeypatch):
    monkeypatch.setattr(acting, "STORED_S", 400)
    monkeypatch.setattr(acting, "OPEN_S", 400)
    monkeypatch.setattr(acting, "STARTED_S", 0)


def story(test):
    return functools.wraps(test)(lambda *args, **named: asyncio.run(test(*args, **named)))


class Show:
    def __init__(self):
        self.store, self.new_paths_work = [StandingOrders()], True
        self.launch()

    def launch(self, mesh=DIAMOND):
        self.inbox, self.housed, self.processes, self.started, self.term = Inbox(), {}, {}, [], -1
        self.restart(mesh, first=len(self.store) - 1)
        self.read()

    def restart(self, mesh=DIAMOND, first=0):
        """The air's command alone. It has yet to read the store, from its `first` commit on."""
        hosts = {"air": "a", "head_ends": ["a"], "controllers": ["a"] * 3, "groups": ["b"]}
        self.live = live = LiveRun(on_machines(mesh, Settings(), **hosts, first_port=9000), mesh)
        self.world, self.faults, self.next, self.term = live.world, live.faults, first, self.term + 1
        live.faults.books._to_hub = lambda _: asyncio.get_running_loop().call_soon(live.faults.in_force, 0, 1)
        live.faults.books.orders._to_keeper = lambda _, message: self.live is live and self._keep(message)
        live.first_frame, live.record = 1, Mock()
        if self.term:
            live.faults.join(self.term)
        live._hear_keeper(KEEPER, Roster(dict(self.processes), {}, 0, 0, tuple(self.housed.values())))

    def _keep(self, message):
        if isinstance(message, Added):
            self.added = message
        if isinstance(message, Housed):
            self.housed[message.relay] = message
        for node in message.nodes if isinstance(message, Order) else ():
            self.processes.pop(node, None)
            if message.do == "restart":
                self.processes[node] = message.life, State.LIVE
                self.started.append(node)

    def read(self, until=None):
        for self.next, orders in enumerate(self.store[self.next : until], self.next + 1):  # noqa: B020
            self.faults.hear_stored(2 * self.next - 1, orders, self.live.record)

    def commit(self):
        """As a leader does whose trials all pass, once the roofs of the stored mesh run."""
        stored, mesh = self.store[-1], self.world.mesh
        self.inbox.hear_store(stored)
        if self.faults.order_client.request:
            self.inbox.hear_request(self.faults.order_client.request)
        goal = stored.goal_in(mesh)
        all_run = self.world.down_relays().intersection(range(len(goal.relays))) <= goal.retired
        if request := self.inbox.request:
            trusted = (
                stored.fallback if stored.phase is Phase.PROVING and stored.fallback else stored
            ).mesh_in(mesh)
            self.store.append(rollout.answered(stored, request, mesh, trusted=trusted))
        elif stored.phase is Phase.PROVING and self.new_paths_work and all_run:
            self.store.append(rollout.proven(stored))

    async def leave_proving(self, file):
        """An `apply` that is final while its old paths stand, as 0.4.0 stored them and as a take-back is."""
        self.new_paths_work, order_client = False, self.faults.order_client
        self.faults.carry_out([resolve(self.world, Event(0, "apply", mesh=file))])
        await asyncio.sleep(0)
        order_client.applies.clear()
        order_client.follow_world()
        await self.play(0.1)
        assert self.store[-1].phase is Phase.PROVING and not self.store[-1].fallback

    async def play(self, seconds=4, *, on_air=True):
        for _ in range(round(10 * seconds)):
            self.commit()
            self.read()
            self.faults.books.at += 0.1
            self.faults.match_mesh((2 * len(self.store) - 1) * on_air)
            await asyncio.sleep(0)

    async def ask(self, verb, **fields):
        answer = asyncio.create_task(self.live.perform(Event(0, verb, **fields)))
        for _ in range(20):
            await asyncio.sleep(0)
        return answer

    async def answer(self, asked):
        while not asked.done():
            self.commit()
            self.read()
            self.faults.match_mesh(2 * len(self.store) - 1)
            await asyncio.sleep(0.001)
        return asked.result()

    async def order(self, verb, **fields):
        return await self.answer(await self.ask(verb, **fields))

    def names(self, relays):
        return "".join(sorted(self.world.mesh.relays[relay].id for relay in relays))


def with_roof(file, name, *neighbours, gateway=False):
    return file | {
        "relays": [*file["relays"], {"id": name, "x": 0, "y": 90_000, "gateway": gateway}],
        "links": file["links"] + [[name, other] for other in neighbours],
    }


@story
async def test_d108_drains_that_were_withdrawn_stay_so_though_all_commits_are_read_again():
    show = Show()
    for verb, roof in ("drain", "a"), ("undrain", "a"), ("drain", "b"):
        await show.order(verb, relays=(roof,))
    show.restart()
    await show.play()
    assert show.names(show.world.drained) == "b" and show.store[-1].drained == ("b",)


@pytest.mark.parametrize("commits_read", [0, 1, 2])
@story
async def test_d107_an_order_waits_until_the_newest_commit_has_been_read(commits_read):
    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND), "n", "d"))
    await show.order("drain", relays=("a",))
    show.restart()
    show.read(until=commits_read)
    asked = await show.ask("guarantee", ap="at-d", least_mbps=1)
    assert not asked.done() and not show.world.least_mbps
    await show.answer(asked)
    stored = show.store[-1]
    assert (stored.drained, stored.least_mbps) == (("a",), (("at-d", 1),))
    assert "n" in stored.mesh_in(DIAMOND).relay_index


@story
async def test_d101_an_order_that_the_last_command_left_waiting_does_not_pass_for_the_next():
    show = Show()
    await show.ask("drain", relays=("a",))
    show.inbox.hear_request(show.faults.order_client.request)
    show.restart()
    show.read()
    await show.order("guarantee", ap="at-d", least_mbps=1)
    assert show.store[-1].least_mbps == (("at-d", 1),)
    assert show.store[-1].drained == ("a",) and show.names(show.world.drained) == "a"


@pytest.mark.parametrize("how", [Show.restart, Show.launch])
@pytest.mark.parametrize("is_old", [False, True])
@story
async def test_d109_a_replaced_path_is_taken_down_though_the_command_ends_with_its_answer(how, is_old):
    show = Show()
    file = with_roof(document(DIAMOND, without="c"), "n", "a", "d")
    await (show.leave_proving(file) if is_old else show.order("apply", mesh=file))
    assert bool(show.store[-1].mesh_in(DIAMOND).retired) != is_old
    show.new_paths_work = True
    how(show)
    await show.play()
    assert show.names(show.store[-1].mesh_in(DIAMOND).retired) == "c"
    assert show.names(show.processes) == "abdgn"


@story
async def test_d110_a_removal_is_carried_out_in_whichever_order_the_access_points_are_listed():
    show, file = Show(), document(DIAMOND, without="a", points=[("at-d", "c"), ("tent", "d")])
    await show.order("apply", mesh=file | {"access_points": file["access_points"][::-1]})
    await show.play()
    assert show.names(show.processes) == "bcdg"


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("ordered_mbps", [1, 2])
@story
async def test_d111_no_apply_erases_a_guarantee_or_a_drain(restarts, ordered_mbps):
    show, less = Show(), document(DIAMOND, without="a")
    next(at for at in less["access_points"] if at["id"] == "at-d")["least_mbps"] = 1
    await show.order("drain", relays=("a",))
    await show.order("apply", mesh=less)
    await show.order("guarantee", ap="at-d", least_mbps=ordered_mbps)
    await show.play()
    if restarts:
        show.restart()
        await show.play()
    await show.order("apply", mesh=document(DIAMOND))
    await show.play()
    assert (show.store[-1].drained, show.store[-1].least_mbps) == (("a",), (("at-d", ordered_mbps),))
    assert show.names(show.world.drained) == "a" and show.names(show.processes) == "abcdg"


@story
async def test_d111_an_apply_that_another_mesh_has_replaced_does_not_come_back():
    show = Show()
    await show.order("apply", mesh=document(DIAMOND, without="d"))
    for mesh in sketch("gacde", "gbc"), DIAMOND:
        show.launch(mesh)
        await show.play()
    assert show.world.mesh is DIAMOND


@story
async def test_w107_of_two_drains_at_once_the_one_that_would_strand_is_refused():
    show = Show()
    first, second = [await show.ask("drain", relays=(roof,), may_strand=()) for roof in "ab"]
    await show.answer(first)
    with pytest.raises(UserError, match="at-c, at-d"):
        await show.answer(second)
    assert show.store[-1].drained == ("a",)
    await show.order("drain", relays=("b",), may_strand=("at-c", "at-d"))


@story
async def test_w108_no_viewer_is_moved_before_the_mesh_is_stored_and_a_split_store_refuses_it():
    show, file = Show(), document(DIAMOND, points=[("at-d", "c")])
    asked = await show.ask("apply", mesh=file)
    assert show.world.mesh is not DIAMOND and not show.housed
    await show.answer(asked)
    assert show.names(show.housed) == "cd"
    for number in range(3):
        others = tuple({0, 1, 2} - {number})
        show.live._hear_keeper(
            Role("controller", number), StoreWaits(number, Awaited(others, False, NO_MAJORITY))
        )
    with pytest.raises(UserError, match="no controller majority"):
        await show.order("apply", mesh=document(DIAMOND))


@story
async def test_w111_viewers_keep_their_positions_and_are_counted_after_a_restart():
    show, roof = Show(), DIAMOND.relay_index["d"]
    for name in "stall", "tent":
        await show.order("apply", mesh=document(DIAMOND, points=[(name, "d")]))
    assert (before := show.housed[roof]).point_ids == ("at-d", None, "tent")
    show.restart()
    show.live._hear_keeper(KEEPER, Watching(roof, 2, (3, 0, 0, 0)))
    await show.play()
    assert show.housed[roof] == before
    assert show.live.watching == {show.world.mesh.access_point_index["tent"]: (3, 0, 0, 0)}


@story
async def test_w112_a_front_port_forgets_no_apply_while_the_command_reads_the_store():
    def told():
        return Ways.of(show.live, is_stored=show.live.fronts._mesh_is_stored())

    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND, points=[("tent", "n")]), "n", "d"))
    await show.play()
    ways = told()
    show.restart()
    for commits in range(3):
        show.read(until=commits)
        ways = told().after(ways)
        assert ways.homes["tent"] == 5 and 5 in ways.addresses and 5 not in ways.down


@story
async def test_w114_a_removed_roof_is_not_started_by_a_restart_and_is_off_before_a_launch_airs():
    show = Show()
    await show.order("apply", mesh=document(DIAMOND, without="a"))
    await show.play()
    show.started.clear()
    show.restart()
    await show.play()
    assert not show.started
    show.launch()
    assert show.names(show.world.down_relays()) == "a"


@pytest.mark.parametrize("how", [Show.restart, Show.launch])
@story
async def test_t112_a_gateway_that_has_replaced_the_founder_starts_with_nothing_on_the_air(how):
    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND, without="g"), "h", "a", gateway=True))
    await show.play()
    show.processes.clear()
    how(show)
    await show.play(on_air=False)
    assert show.names(show.processes) == "abcdh"


@story
async def test_x2_an_apply_is_answered_once_its_gateway_has_been_started(monkeypatch):
    monkeypatch.setattr(acting, "STARTED_S", 400)
    show = Show()
    asked = await show.ask("apply", mesh=with_roof(document(DIAMOND), "h", "d", gateway=True))
    await show.play(2, on_air=False)
    await asyncio.sleep(0.1)
    assert not asked.done()
    await show.play()
    assert await asked and "h" in show.names(show.processes)


@pytest.mark.parametrize("ordered", [{}, {0: 0.2}], ids=["withdrawn", "W521: lowered"])
@story
async def test_w440_a_withdrawal_holds_only_for_the_guarantee_that_it_withdrew(ordered):
    def launch(least_mbps):
        show.launch(dataclasses.replace(DIAMOND, access_points=(AccessPoint("screen", 3, 4, least_mbps),)))
        return show.world.least_mbps

    show = Show()
    launch(0.4)
    await show.order("guarantee", ap="screen", least_mbps=ordered.get(0, 0))
    assert (launch(0.4), launch(0.8)) == (ordered, {0: 0.8})
    await show.play()
    assert launch(0.4) == {0: 0.4}


@story
async def test_t201_a_keeper_still_has_an_added_roofs_site_after_it_has_met_a_new_command_twice():
    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND), "n", "d"))
    await show.play()
    show.restart()
    await show.play()
    show.live._hear_keeper(KEEPER, Roster(dict(show.processes), {}, 0))
    assert show.names(show.added.sites) == "n"


@pytest.mark.parametrize("is_put_back", [False, True])
@story
async def test_w724_an_apply_whose_roof_has_no_machine_is_refused_and_changes_nothing(is_put_back):
    show, file = Show(), with_roof(document(DIAMOND, without="c"), "n", "a", "d")
    if is_put_back:
        await show.order("apply", mesh=document(DIAMOND, without="b"))
        file = document(DIAMOND)
    before, stored = show.world.mesh, show.store[-1]
    show.faults.books.out_of_reach[shard := Role("shard", 0)] = "gone"
    with pytest.raises(UserError, match="cannot be started, since shard:0 is out of reach"):
        await show.order("apply", mesh=file)
    assert show.world.mesh is before and show.store[-1] is stored
    show.faults.healing.regain(shard)
    assert (await show.order("apply", mesh=file)).mesh


@pytest.mark.parametrize("without", ["", "c"])
@story
async def test_w462_w724_if_that_machine_is_lost_just_after_the_old_mesh_stands_again(without):
    show = Show()
    await show.order("guarantee", ap="at-c", least_mbps=1)
    asked = await show.ask("apply", mesh=with_roof(document(DIAMOND, without=without), "n", "a", "d"))
    show.faults.books.out_of_reach[shard := Role("shard", 0)] = "gone"
    await show.play()
    with pytest.raises(UserError, match="has been taken back"):
        await show.answer(asked)
    show.faults.healing.regain(shard)
    await show.play()
    assert (
        show.names(show.processes) == "abcdg" and show.names(show.store[-1].mesh_in(DIAMOND).retired) == "n"
    )
    assert show.store[-1].least_mbps == (("at-c", 1),) and not show.store[-1].fallback


@story
async def test_w780_an_apply_that_is_not_stored_is_refused_with_no_word_from_the_store():
    show = Show()
    asked = await show.ask("apply", mesh=document(DIAMOND, without="a"))
    show.commit()  # The store has it, and cannot say so.
    for _ in range(31):
        show.faults.books.at += 0.1
        show.faults.match_mesh(1)
        await asyncio.sleep(0)
    with pytest.raises(UserError, match="could not store it"):
        await asked
    await show.play()
    assert show.world.mesh is show.store[-1].mesh_in(DIAMOND) is DIAMOND
    assert show.names(show.processes) == "abcdg"


@story
async def test_w463_the_drain_of_a_removed_roof_can_be_withdrawn():
    show = Show()
    await show.order("drain", relays=("a",))
    await show.order("apply", mesh=document(DIAMOND, without="a"))
    await show.play()
    assert (await show.order("undrain", relays=("a",))).drains == (1,)
    await show.play()
    assert show.names(show.world.drained) == "a" and not show.store[-1].drained
    await show.order("apply", mesh=document(DIAMOND))
    await show.play()
    assert not show.world.drained


@pytest.mark.parametrize("without", ["", "a"], ids=["its roof is off", "its paths are unproven"])
@story
async def test_w1150_an_apply_that_is_taken_back_has_moved_no_viewer(without):
    show, file = Show(), document(DIAMOND, without=without, points=[("at-d", "c")])
    asked = await show.ask("apply", mesh=with_roof(file, "n", "g", "c"))
    show.faults.books.out_of_reach[Role("shard", 0)] = "gone"
    await show.play(2)
    assert show.store[-1].goal_in(DIAMOND) is show.world.mesh and not show.housed
    assert not show.live.fronts._mesh_is_stored()
    await show.play()
    with pytest.raises(UserError, match="has been taken back"):
        await show.answer(asked)
    assert show.names(show.housed) == "n"


@story
async def test_an_apply_that_waits_in_vain_behind_another_says_so(monkeypatch):
    show = Show()
    show.new_paths_work = False
    await show.ask("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "g", "c"))
    monkeypatch.setattr(acting, "OPEN_S", 0)
    with pytest.raises(UserError, match="an earlier apply was still under way"):
        await show.order("apply", mesh=document(DIAMOND), may_strand=())


@story
async def test_w823_an_apply_is_answered_though_the_next_is_still_being_proven():
    show = Show()
    first = await show.ask("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "g", "c"))
    second = await show.ask(
        "apply", mesh=with_roof(with_roof(document(DIAMOND, without="ab"), "n", "g", "c"), "m", "g", "c")
    )
    while not show.store[-1].mesh_in(DIAMOND).retired:
        await show.play(0.1)
    show.new_paths_work = False
    await show.play(0.5)
    assert (await first).mesh and not second.done()


@story
async def test_d2001_an_order_that_was_told_to_wait_is_listed_and_then_its_outcome(monkeypatch):
    monkeypatch.setattr(acting, "STORED_S", 0)
    waiting = (show := Show()).live.acting.waiting
    with pytest.raises(UserError, match="not stored this order yet"):
        await show.live.perform(Event(0, "drain", relays=("a",)))
    assert [(each.order, each.state) for each in waiting.listed.values()] == [("drain a", "waiting")]
    await show.answer(*show.live.acting._waiting)
    await asyncio.sleep(0)
    assert [each.state for each in waiting.listed.values()] == ["carried out"]
