"""The events that undo every fault, and nothing else.

Invariant: they name only what differs from the mesh in force. A drained roof that is off is under
maintenance, and stays off. A node whose machine is away is left out, or its whole event would be refused.
"""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from lanterncast.model.mesh import Way, link
from lanterncast.model.scenario import Event, Verb
from lanterncast.model.world import Action, State, World
from lanterncast.tools.web.operator.run import RunState


def has_faults(run: RunState) -> bool:
    kinds = stops(run), _for_nodes(run), _changed_ways(run.world), _for_backhaul(run.world)
    return run.is_emulated and any(map(any, kinds))


def stops(run: RunState) -> Iterator[Event]:
    """These come first. A relay that runs with the wrong site configuration is cured by a restart."""
    world, sites = run.world, run.world.mesh.relays
    silent = (world.misconfigured | run.misconfigured) - world.drained - set(_away(run).relays)
    if names := tuple(sites[r].id for r in sorted(silent) if world.relays[r] is not State.DEAD):
        yield Event(0, "kill", relays=names)


def remedies(run: RunState) -> list[Event]:
    """They may be carried out in any order."""
    return [*_for_nodes(run), *_for_losses(run.world), *_for_backhaul(run.world)]


def _away(run: RunState) -> Action:
    return run.beyond_reach or Action("restart")


def _for_nodes(run: RunState) -> Iterator[Event]:
    world, away, sites = run.world, _away(run), run.world.mesh.relays
    left_off = world.drained.union(world.unstarted, world.mesh.retired, away.relays)
    cures: dict[Verb, State] = {"restart": State.DEAD, "resume": State.PAUSED}
    for verb, state in cures.items():
        relays = tuple(
            sites[r].id for r, now in enumerate(world.relays) if now is state and r not in left_off
        )
        controllers = tuple(
            c for c, now in enumerate(world.controllers) if now is state and c not in away.controllers
        )
        head_end_indices = tuple(
            h for h, now in enumerate(world.head_ends) if now is state and h not in away.head_ends
        )
        if relays or controllers or head_end_indices:
            yield Event(0, verb, relays=relays, controllers=controllers, head_ends=head_end_indices)
    if (cut := sorted(world.cut - world.removed_links())) or world.cut_cables:
        yield replace(Action("mend", links=tuple(cut)).named(world.mesh), cables=("all",))
    if world.isolated or world.isolated_head_ends:
        yield Event(0, "rejoin", controllers=("all",), head_end=True)


def _for_backhaul(world: World) -> Iterator[Event]:
    if world.throttled:
        yield Event(0, "throttle", backhaul=("all",))
    sites, groups = world.mesh.relays, defaultdict[float, list[tuple[str, str]]](list)
    for each in world.mesh.standing_backhaul:
        for a, b in (each.ends, each.ends[::-1]):
            if (a, b) in world.backhaul_bursts or world.backhaul_loss.get((a, b), 0) != each.loss_from(a):
                groups[each.loss_from(a)].append((sites[a].id, sites[b].id))
    for rate, ways in sorted(groups.items()):
        yield Event(0, "loss", rate=rate, backhaul=tuple(ways), one_way=True)


def _changed_ways(world: World) -> Iterator[Way]:
    filed, gone = world.mesh.way_loss, world.mesh.retired_links
    if world.way_bursts or world.way_loss != filed:
        for way in world.way_loss.keys() | filed.keys():
            differs = way in world.way_bursts or world.way_loss.get(way) != filed.get(way)
            if differs and link(*way) not in gone:
                yield way


def _for_losses(world: World) -> Iterator[Event]:
    """An event has one rate, so there is one for each rate that some link must go back to."""
    filed, sites, changed = world.mesh.way_loss, world.mesh.relays, set(_changed_ways(world))
    groups = defaultdict[tuple[float, bool], list[tuple[str, str]]](list)
    for a, b in sorted(changed):
        one_way = (b, a) not in changed or filed.get((a, b)) != filed.get((b, a))
        if one_way or a < b:
            groups[filed.get((a, b), 0), one_way].append((sites[a].id, sites[b].id))
    for (rate, one_way), links in sorted(groups.items()):
        yield Event(0, "loss", rate=rate, links=tuple(links), one_way=one_way)
