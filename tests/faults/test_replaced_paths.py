"""What the emulator does while an old path stands. tests/simulation/test_rollouts.py has when it ends."""

from types import SimpleNamespace

import pytest

from lanterncast.emulator.cluster.conductor import Conductor
from lanterncast.emulator.faults.faults import Faults
from lanterncast.model.errors import UserError
from lanterncast.model.world import Action, State
from lanterncast.nodes.controller import rollout
from lanterncast.nodes.hosting.roles import Role
from tests.faults.test_order_client import Show, no_wall_clock, story, with_roof  # noqa: F401
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import DIAMOND, document

SHARD = Role("shard", 0)


def keep_new_roofs_away(show):
    """As if all the others had machines of their own."""
    show.faults.books.out_of_reach[SHARD] = "gone"


def bring_them_back(show):
    show.faults.healing.regain(SHARD)
    show.new_paths_work = True


def join_by_a_deputys_word(show, mesh, monkeypatch):
    def told(faults, term, join=Faults.join):
        faults.stored_orders = show.store[-1]
        join(faults, term)

    monkeypatch.setattr(Faults, "join", told)
    show.restart(mesh)


def removed(show):
    return show.names(show.store[-1].mesh_in(show.world.mesh).retired)


@story
async def test_w606_a_drain_on_the_old_path_names_those_who_still_need_it():
    (show := Show()).launch(sketch("gab"))
    keep_new_roofs_away(show)
    await show.leave_proving(with_roof(document(sketch("gab")) | {"links": [["g", "a"]]}, "n", "g", "b"))
    await show.play()
    with pytest.raises(UserError, match=r"nothing was changed: at-b$"):
        await show.order("drain", relays=("a",), may_strand=())
    bring_them_back(show)
    await show.play()
    assert (await show.order("drain", relays=("a",), may_strand=())).drains


@story
async def test_t605_a_command_that_joins_leaves_a_mended_link_so_though_it_cannot_read_the_store(monkeypatch):
    (show := Show()).launch(surveyed := DIAMOND.with_way_loss({(0, 1): 0.95}))
    await show.order("apply", mesh=document(DIAMOND))
    await show.play()
    join_by_a_deputys_word(show, surveyed, monkeypatch)
    assert not show.world.way_loss


@story
async def test_w660_an_old_path_outlasts_a_join_and_the_next_apply():
    show = Show()
    keep_new_roofs_away(show)
    await show.leave_proving(with_roof(document(DIAMOND, without="c"), "n", "a", "d"))
    await show.play()
    show.restart()
    keep_new_roofs_away(show)
    show.faults.healing.rosters.clear()
    await show.play()
    tent = document(DIAMOND, without="c", points=[("tent", "a")])
    asked = await show.ask("apply", mesh=with_roof(tent, "n", "a", "d"))
    await show.play()
    with pytest.raises(UserError, match="has been taken back"):
        await show.answer(asked)
    assert not removed(show)
    bring_them_back(show)
    await show.play()
    assert removed(show) == "c"


@story
async def test_t663_after_a_join_it_still_waits_for_a_founder_that_is_put_back():
    show = Show()
    await show.order("apply", mesh=document(DIAMOND, without="b"))
    await show.play()
    keep_new_roofs_away(show)
    await show.leave_proving(document(DIAMOND, without="a"))
    await show.play()
    show.new_paths_work = True
    show.restart(first=len(show.store) - 1)
    show.world.relays[b := DIAMOND.relay_index["b"]] = State.PAUSED  # Its machine has not come.
    await show.play()
    assert not removed(show)
    show.world.relays[b] = State.LIVE
    await show.play()
    assert removed(show) == "a"


@story
async def test_t664_a_launch_starts_an_added_roof_that_is_the_old_path():
    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND, without="c"), "n", "a", "d"))
    keep_new_roofs_away(show)
    await show.leave_proving(with_roof(document(DIAMOND, without="c"), "m", "a", "d"))
    show.launch()
    await show.play(0.1)
    assert {0, 1, 2, 3, 4} - show.world.mesh.retired <= show.processes.keys()
    assert show.processes[show.world.mesh.relay_index["n"]]


@pytest.mark.parametrize("names", ["m", "nm"])
@story
async def test_t664_a_command_that_joins_starts_the_old_path_and_later_stops_it(names):
    show = Show()
    for name in names:
        file = with_roof(document(DIAMOND, without="c"), name, "a", "d")
        if name == "m":
            keep_new_roofs_away(show)
        await (show.leave_proving(file) if name == "m" else show.order("apply", mesh=file))
        await show.play()
    del show.processes[old := show.world.mesh.relay_index[f"c{names}"[-2]]]
    show.restart(first=len(show.store) - 1)
    await show.play(0.5)
    assert old in show.processes
    show.world.relays[-1], show.new_paths_work = State.LIVE, True
    await show.play()
    assert old in show.store[-1].mesh_in(DIAMOND).retired


@story
async def test_w665_a_gateway_is_connected_though_that_was_said_before_the_store_named_it():
    show = Show()
    await show.order("apply", mesh=with_roof(document(DIAMOND), "n", "d", gateway=True))
    await show.play()
    show.restart()
    (watch := show.live.cable_watch).hear(0, frozenset({"gateway 0", "gateway 5"}))
    await show.play()
    watch._later = lambda _, call: call()
    watch.doubt_the_unconnected()
    assert not show.world.cut_cables
    watch.hear(0, frozenset({"gateway 0"}))
    assert show.world.cut_cables == {(0, 5)}


@story
async def test_t820_with_nothing_on_the_air_the_cables_follow_the_stored_mesh():
    show, d = Show(), DIAMOND.relay_index["d"]
    show.world.apply(Action("kill", relays=(0,)))
    await show.ask("apply", mesh=document(DIAMOND.with_gateways([d])))
    show.inbox.hear_request(request := show.faults.order_client.request)
    show.store.append(
        rollout.answered(show.store[-1], request, DIAMOND, trusted=None)
    )  # It hears no gateway.
    show.read()
    await show.play(6, on_air=False)
    assert show.faults.installer.recabling.plugged_in(show.world.mesh) == {d}


async def standing_in():
    """The only cable is on its way from g to d, and d has died."""
    show = Show()
    show.live.cable_watch.hear(0, frozenset({"gateway 0"}))
    await show.leave_proving(document(DIAMOND.with_gateways([d := DIAMOND.relay_index["d"]])))
    show.world.apply(Action("kill", relays=(d,)))
    await show.play()
    assert 0 in show.store[-1].mesh_in(DIAMOND).gateways and 0 not in show.world.mesh.gateways
    return show


@story
async def test_t821_the_old_gateway_counts_while_it_stands_in():
    show = await standing_in()
    assert show.names(show.world.reachable()) == "abcg"
    show.world.apply(Action("restart", relays=(DIAMOND.relay_index["d"],)))
    show.new_paths_work = True
    await show.order("apply", mesh=document(DIAMOND))
    await show.play()
    assert show.world.gateways == show.faults.installer.recabling.plugged_in(show.world.mesh) == {0}


@story
async def test_t821_a_drain_names_those_whom_only_the_old_gateway_feeds():
    show = await standing_in()
    with pytest.raises(UserError, match=r"nothing was changed: at-a, at-c, at-b$"):
        await show.order("drain", relays=("g",), may_strand=())


@story
async def test_t821_a_launch_does_not_wait_for_the_new_gateways_machine():
    (show := await standing_in()).launch()
    show.faults.books.relays[DIAMOND.relay_index["d"]] = SimpleNamespace(is_away=lambda _: True)
    assert Conductor._reaches_a_gateway(show)
