"""Bringing a layer to relays that lack it: new senders along cheap paths, and room for their slots.

Each path is all or nothing, and is kept only if it serves more and costs no layer that was out of bounds.
"""

from collections.abc import Callable

import numpy as np

from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links, best_path, flood
from lanterncast.planner.local.room import NO_LAYER, Effort, make_room

CROWDING_COST = 0.2
"""Added to the cost of each interferer of a relay that found no room."""


def grant(
    draft: Draft,
    layer: int,
    worth: Ints,
    effort: Effort,
    links: Links | None = None,
) -> bool:
    """Brings `layer` to as much of `worth` as it can, and says if that was all of it.

    With `links`, only those count as up.
    """
    if min(effort.thin_from, effort.take_above) < NO_LAYER:
        patient = draft.may_wait((worth > 0) & (draft.heard() < layer), layer)
        if patient.any():
            grant(draft, layer, worth * ~patient, effort, links)
            harmless = effort._replace(thin_from=NO_LAYER, take_standbys=False, take_above=NO_LAYER)
            return grant(draft, layer, worth, harmless, links)
    crowding = np.zeros(len(worth))
    failures = 0

    def lit() -> Flags:
        return np.asarray((flood(links, draft.level, layer) if links else draft.heard()) >= layer)

    reached = lit()
    while missing := worth @ ~reached:
        if failures >= effort.failures:
            return False
        costs = sender_costs(draft, layer) + crowding
        path = best_path(links or draft.links, reached, draft.level >= layer, costs, worth, draft.depth)
        if not len(path):
            return False
        stuck = open_path(draft, path, layer, effort, lambda: int(worth @ ~lit()) < int(missing))
        if stuck is None:
            reached = lit()
            continue
        failures += 1
        crowding[draft.interferers(stuck)] += CROWDING_COST
        crowding[stuck] = np.inf
    return True


def trim(draft: Draft, above: int = 0) -> None:
    """In layers over `above`, takes back what later paths made needless, and returns what was taken."""
    level, old = draft.level, draft.old.level
    least = np.maximum(old, draft.pinned)
    raised = np.flatnonzero(level > least)
    for layer in range(draft.top, above, -1):
        while len(added := raised[(level[raised] == layer) & (least[raised] < layer)]):
            idle = added[draft.dependants(layer)[added] == 0]
            if not len(idle):
                break
            draft.cut(idle[:1], layer - 1)
    lowered = (np.minimum(above, old) <= level) & (level <= old) & (old >= draft.pinned)
    for relay in np.flatnonzero(draft.air.touched & draft.counted & lowered).tolist():
        draft.put_back(relay)


def sender_costs(draft: Draft, layer: int) -> Floats:
    """To make each relay send `layer`: a row, the airtime, and more for the slots that are not free."""
    whole = draft.air.need[:, : layer + 1].sum(axis=1)
    wanted = np.maximum(whole - draft.air.held, draft.level < layer)
    airtime = wanted + 2 * np.maximum(wanted - draft.air.free, 0)
    return np.asarray(1 - 0.5 * draft.air.touched + airtime / whole)


def open_path(
    draft: Draft, path: Ints, layer: int, effort: Effort, gains: Callable[[], bool] = lambda: True
) -> int | None:
    """Makes every relay of the path send `layer`. Or it changes nothing, and names one that could not."""
    checkpoint, before = draft.checkpoint(), draft.shortfall()
    draft.level[path], draft.air.touched[path] = layer, True
    stuck = next((relay for relay in path.tolist() if not make_room(draft, relay, layer, effort, path)), None)
    if stuck is None and gains() and (draft.shortfall() <= before)[: max(layer, effort.take_above)].all():
        return None
    draft.restore(checkpoint)
    return int(path[-1] if stuck is None else stuck)
