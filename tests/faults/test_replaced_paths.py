"""An old path stands until the one that replaces it works."""

from types import SimpleNamespace

import pytest

from lanterncast.cluster.conductor import Conductor
from lanterncast.faults.faults import Faults
from lanterncast.machines.roles import Role
from lanterncast.model.errors import UserError
from lanterncast.model.world import Action, State
from tests.faults.test_desk import Show, no_wall_clock, story, with_roof  # noqa: F401
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import DIAMOND, document

SHARD = Role("shard", 0)


def keep_new_roofs_away(show):
    """As if all the others had machines of their own."""
    show.faults.out_of_reach[SHARD] = "gone"


def join_by_a_deputys_word(show, mesh, monkeypatch):
    def told(faults, term, join=Faults.join):
        faults.desk.orders = show.store[-1]
        join(faults, term)

    monkeypatch.setattr(Faults, "join", told)
    show.restart(mesh)


def removed(show):
    return show.names(show.store[-1].mesh_in(show.world.mesh).retired)


@pytest.mark.parametrize(
    ("verb", "fields"),
    [
        ("drain", {"relays": ("b",)}),
        ("kill", {"relays": ("b",)}),
        ("cut", {"links": (("b", "c"),)}),
        ("loss", {"links": (("b", "c"),), "rate": 0.9}),
        ("loss", {"links": (("b", "c"),), "rate": 0.5}),
    ],
)
@story
async def test_w600_a_way_that_does_not_work_is_no_second_path(verb, fields):
    show = Show()
    await show.order(verb, **fields)
    keep_new_roofs_away(show)
    await show.order("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "g", "c"))
    await show.play()
    assert not removed(show)
    show.faults.regain(SHARD)
    await show.play()
    assert removed(show) == "a"


@story
async def test_w542_the_path_also_waits_for_a_roof_that_is_put_back():
    show = Show()
    await show.order("apply", mesh=document(DIAMOND, without="b"))
    await show.play()
    keep_new_roofs_away(show)
    await show.order("apply", mesh=document(DIAMOND, without="a"))
    await show.play()
    assert not removed(show)
    show.faults.regain(SHARD)
    await show.play()
    assert removed(show) == "a"


@story
async def test_w606_a_drain_on_the_old_path_names_those_who_still_need_it():
    (show := Show()).launch(sketch("gab"))
    keep_new_roofs_away(show)
    await show.order(
        "apply", mesh=with_roof(document(sketch("gab")) | {"links": [["g", "a"]]}, "n", "g", "b")
    )
    await show.play()
    with pytest.raises(UserError, match=r"nothing was changed: at-b$"):
        await show.order("drain", relays=("a",), may_strand=())
    show.faults.regain(SHARD)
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
    await show.order("apply", mesh=with_roof(document(DIAMOND, without="c"), "n", "a", "d"))
    await show.play()
    show.restart()
    keep_new_roofs_away(show)
    show.faults._rosters.clear()
    await show.play()
    tent = document(DIAMOND, without="c", points=[("tent", "a")])
    await show.order("apply", mesh=with_roof(tent, "n", "a", "d"))
    await show.play()
    assert not removed(show)
    show.faults.regain(SHARD)
    await show.play()
    assert removed(show) == "c"


@story
async def test_t663_after_a_join_it_still_waits_for_a_founder_that_is_put_back():
    show = Show()
    await show.order("apply", mesh=document(DIAMOND, without="b"))
    await show.play()
    keep_new_roofs_away(show)
    await show.order("apply", mesh=document(DIAMOND, without="a"))
    await show.play()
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
    for name in "nm":
        await show.order("apply", mesh=with_roof(document(DIAMOND, without="c"), name, "a", "d"))
        await show.play()
        keep_new_roofs_away(show)
    show.launch()
    await show.play(0.1)
    assert {0, 1, 2, 3, 4} - show.world.mesh.retired <= show.processes.keys()
    assert show.processes[show.world.mesh.relay_index["n"]]


@pytest.mark.parametrize("names", ["m", "nm"])
@story
async def test_t664_a_command_that_joins_starts_the_old_path_and_later_stops_it(names):
    show = Show()
    for name in names:
        if name == "m":
            keep_new_roofs_away(show)
        await show.order("apply", mesh=with_roof(document(DIAMOND, without="c"), name, "a", "d"))
        await show.play()
    del show.processes[old := show.world.mesh.relay_index[f"c{names}"[-2]]]
    show.restart(first=len(show.store) - 1)
    await show.play(0.5)
    assert old in show.processes
    show.world.relays[-1] = State.LIVE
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


@pytest.mark.parametrize(("is_added", "joins"), [(False, False), (True, False), (False, True)])
@story
async def test_t820_the_only_gateway_stays_until_a_head_end_reaches_the_next(is_added, joins):
    def gateways():
        mesh = show.store[-1].mesh_in(DIAMOND)
        return show.names(set(mesh.gateways) - mesh.retired)

    show, name = Show(), "n" if is_added else "d"
    show.live.cable_watch.hear(0, frozenset({"gateway 0"}))
    file = document(DIAMOND.with_gateways([] if is_added else [DIAMOND.relay_index["d"]]))
    await show.order("apply", mesh=(file := with_roof(file, "n", "d", gateway=True) if is_added else file))
    await show.play()
    if joins:
        show.restart(first=len(show.store) - 1)
        show.live.cable_watch.hear(0, frozenset({"gateway 0"}))
        await show.play()
        await show.order("apply", mesh=file | {"access_points": file["access_points"][1:]})
        await show.play()
    assert "g" in gateways()
    show.live.cable_watch.hear(0, frozenset({f"gateway {show.world.mesh.relay_index[name]}"}))
    await show.play()
    assert gateways() == name


@story
async def test_t820_but_not_once_it_is_lost_itself():
    show = Show()
    show.live.cable_watch.hear(0, frozenset())
    await show.order("apply", mesh=document(DIAMOND.with_gateways([d := DIAMOND.relay_index["d"]])))
    await show.play(6, on_air=False)
    assert show.faults.desk.recabling.plugged_in(show.world.mesh) == {d}


async def standing_in():
    """The only cable is on its way from g to d, and d has died."""
    show = Show()
    show.live.cable_watch.hear(0, frozenset({"gateway 0"}))
    await show.order("apply", mesh=document(DIAMOND.with_gateways([d := DIAMOND.relay_index["d"]])))
    show.world.apply(Action("kill", relays=(d,)))
    await show.play()
    assert 0 in show.store[-1].mesh_in(DIAMOND).gateways and 0 not in show.world.mesh.gateways
    return show


@story
async def test_t821_the_old_gateway_counts_while_it_stands_in():
    show = await standing_in()
    assert show.names(show.world.reachable()) == "abcg"
    await show.order("apply", mesh=document(DIAMOND))
    await show.play()
    assert show.world.gateways == show.faults.desk.recabling.plugged_in(show.world.mesh) == {0}


@story
async def test_t821_a_drain_names_those_whom_only_the_old_gateway_feeds():
    show = await standing_in()
    with pytest.raises(UserError, match=r"nothing was changed: at-a, at-c, at-b$"):
        await show.order("drain", relays=("g",), may_strand=())


@story
async def test_t821_a_launch_does_not_wait_for_the_new_gateways_machine():
    (show := await standing_in()).launch()
    show.faults.relays[DIAMOND.relay_index["d"]] = SimpleNamespace(is_away=lambda _: True)
    assert Conductor._reaches_a_gateway(show)


@pytest.mark.parametrize("who", ["relays", "head_ends"])
@story
async def test_t824_a_short_pause_does_not_cost_the_only_working_cable(who):
    show = Show()
    show.live.cable_watch.hear(0, frozenset({"gateway 0"}))
    await show.order("apply", mesh=document(DIAMOND.with_gateways([DIAMOND.relay_index["d"]])))
    await show.play()
    assert 0 in show.store[-1].mesh_in(DIAMOND).gateways
    for verb in "pause", "resume":
        show.world.apply(Action(verb, **{who: (0,)}))
        await show.play()
    assert 0 in show.store[-1].mesh_in(DIAMOND).gateways
    show.live.cable_watch.hear(0, frozenset({f"gateway {DIAMOND.relay_index['d']}"}))
    await show.play()
    assert 0 not in show.store[-1].mesh_in(DIAMOND).gateways
