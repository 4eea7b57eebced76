"""Bringing a layer to relays that lack it: new senders along cheap paths, and room for their slots.

Each path is all or nothing, and is kept only if it serves more and costs no layer that was out of bounds.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.dependence import needless
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links, best_path, flood

CROWDING_COST = 0.2
"""Added to the cost of each interferer of a relay that found no room."""


class Effort(NamedTuple):
    failures: int
    """Paths that may prove too crowded before the search gives up."""
    chains: int
    """Tries at moving other relays' slots, for each slot that is not free."""
    take_above: int
    """Layers above this may be taken from relays that use them."""
    may_drop: Callable[[int], bool]
    """Whether to take from a sender of the reserve: one that nobody depends on, at or below the floor."""
    take_rings: bool = False
    """Whether to look for such senders beyond those that the neighbourhood shows to be needless."""
    leave_free: int = 0
    """Slots that a new sender must leave free around itself."""
    tolerated: int = 0
    """Worth that may be left unserved."""


def always(relay: int) -> bool:
    return True


def never(relay: int) -> bool:
    return False


def grant(
    draft: Draft,
    layer: int,
    worth: Ints,
    effort: Effort,
    extra: Floats | None = None,
    links: Links | None = None,
) -> bool:
    """Brings `layer` to as much of `worth` as it can, and says if that was all of it.

    `extra` is added to each relay's cost as a sender. With `links`, only those count as up.
    """
    crowding = np.zeros(len(worth)) if extra is None else extra.copy()
    failures, protected = 0, max(layer, effort.take_above)

    def lit() -> Flags:
        return np.asarray((flood(links, draft.level, layer) if links else draft.heard()) >= layer)

    reached = lit()
    while (missing := worth @ ~reached) > effort.tolerated:
        if failures >= effort.failures or draft.is_full():
            return False
        costs = _costs(draft, layer) + crowding
        path = best_path(links or draft.links, reached, draft.level >= layer, costs, worth, draft.depth)
        if not len(path):
            return False
        checkpoint, before = draft.checkpoint(), draft.shortfall()
        stuck = _open(draft, path, layer, effort)
        if stuck is None:
            if worth @ ~(further := lit()) < missing and (draft.shortfall() <= before)[:protected].all():
                reached = further
                continue
            stuck = int(path[-1])
        draft.restore(checkpoint)
        failures += 1
        crowding[draft.interferers(stuck)] += CROWDING_COST
        crowding[stuck] = np.inf
    return True


def trim(draft: Draft, above: int = 0) -> None:
    """In layers over `above`, takes back what later paths made needless, and returns what was taken."""
    level, old = draft.level, draft.old.level
    raised = np.flatnonzero(level > old)
    for layer in range(draft.top, above, -1):
        while len(added := raised[(level[raised] == layer) & (old[raised] < layer)]):
            idle = added[draft.dependants(layer)[added] == 0]
            if not len(idle):
                break
            draft.cut(idle[:1], layer - 1)
    lowered = (np.minimum(above, old) <= level) & (level <= old)
    for relay in np.flatnonzero(draft.air.touched & draft.live & lowered).tolist():
        draft.put_back(relay)


def _costs(draft: Draft, layer: int) -> Floats:
    """To make each relay send `layer`: a row, the airtime, and more for the slots that are not free."""
    whole = draft.slots_for[layer]
    wanted = whole - draft.slots_for[np.minimum(draft.level, layer)]
    airtime = wanted + 2 * np.maximum(wanted - draft.air.free, 0)
    return np.asarray(1 - 0.5 * draft.air.touched + airtime / whole)


def _open(draft: Draft, path: Ints, layer: int, effort: Effort) -> int | None:
    """Makes every relay of the path send `layer`, or names the one that could not."""
    draft.level[path], draft.air.touched[path] = layer, True
    for relay in path.tolist():
        if not make_room(draft, relay, path, layer, effort) or draft.air.free[relay] < effort.leave_free:
            return int(relay)
    return None


def make_room(draft: Draft, relay: int, path: Ints, layer: int, effort: Effort, extra: int = 0) -> bool:
    """Finds `relay` its slots, and `extra` more for the base layer, taking from any but `path`."""
    while not draft.find_slots(relay, effort.chains, extra):
        victim = next(_victims(draft, relay, path, max(layer, effort.take_above), effort), None)
        if victim is None:
            return False
        draft.cut(np.array([victim]), int(draft.level[victim]) - 1)
    return True


def _victims(draft: Draft, relay: int, path: Ints, protected: int, effort: Effort) -> Iterator[int]:
    """The interferers of `relay` that may lose their highest layer, those that will be missed least first.

    That is: idle layers, used ones above the floor, standbys, rings, and last the floor from its top.
    """
    around = draft.interferers(relay)
    around = around[draft.level[around] > 0]
    around = around[(around[:, None] != path).all(axis=1)]
    level = draft.level[around]
    idle = needless(draft.links, draft.level, draft.keep, around) | ~draft.live[around]
    freed = 0.5 + ((draft.air.layer[around] == level[:, None]) & (draft.air.blocked[relay] == 1)).sum(axis=1)

    def spare(group: Flags) -> Iterator[int]:
        ranked = around[group][np.argsort(-freed[group], kind="stable")].tolist()
        return (other for other in ranked if draft.level[other] > draft.floor or effort.may_drop(other))

    def used(above: int) -> Iterator[int]:
        if (highest := int(level.max(initial=0))) > above:
            harm = np.where(level == highest, 1 + draft.dependants(highest)[around], np.inf)
            yield int(around[(harm / freed).argmin()])

    yield from spare(idle & (level > 1))
    yield from used(max(protected, draft.floor))
    yield from spare(idle & (level == 1))
    if effort.take_rings:
        for layer in sorted(set(level.tolist()), reverse=True):
            yield from spare((level == layer) & (draft.dependants(layer)[around] == 0))
    yield from used(protected)
