"""Room for one sender's slots: what gives way, and in which order, when too few are free."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.dependence import needless
from lanterncast.planner.local.draft import Draft

NO_LAYER = 1 << 10
FEW_SLOTS = 2
"""Standbys give way for so few before the ladder is thinned, which the whole city would pay for."""


class Effort(NamedTuple):
    """Free and spare slots, and those of dead relays and of idle layers above the floor, are always taken."""

    failures: int
    """Paths that may prove too crowded before the search gives up."""
    tries: int
    """Tries at moving other relays' slots, for each slot that is not free."""
    take_idle: bool = False
    """Whether to take layers above the base from senders that nobody depends on."""
    take_rings: bool = False
    """Whether to look for those beyond the ones that their neighbourhood shows to be needless."""
    thin_from: int = NO_LAYER
    """This layer and those above it may be thinned."""
    take_standbys: bool = False
    take_above: int = NO_LAYER
    """Layers above this may be taken from relays that use them."""


def make_room(draft: Draft, relay: int, layer: int, effort: Effort, path: Ints | None = None) -> bool:
    """Finds `relay` its slots for the sake of `layer`. It keeps that layer, and `path` keeps all."""
    while not draft.find_slots(relay, effort.tries):
        around = draft.interferers(relay)
        if path is not None:
            around = around[(around[:, None] != path).all(axis=1)]
        if draft.level[relay] > layer:
            around = np.append(around, relay)
        if not _give_way(draft, relay, around, max(layer, effort.take_above), effort):
            return False
    return True


def _give_way(draft: Draft, relay: int, around: Ints, protected: int, effort: Effort) -> bool:
    """Makes the concession that will be missed least, in the order of `Effort`'s fields."""
    highest = int(draft.level[around].max(initial=draft.level[relay]))
    around = around[draft.level[around] > draft.pinned[around]]
    level = draft.level[around]
    freed = 0.5 + ((draft.air.layer[around] == level[:, None]) & (draft.air.blocked[relay] == 1)).sum(axis=1)
    dead, idle = ~draft.live[around], needless(draft.links, draft.level, draft.keep, around)

    def best(group: Flags) -> list[int]:
        return list(around[group][np.argsort(-freed[group], kind="stable")].tolist())

    def unused(layer: int) -> Flags:
        return np.asarray((level == layer) & (draft.dependants(layer)[around] == 0))

    def painless() -> Iterator[int]:
        yield from best(dead | (idle & (level > (1 if effort.take_idle else draft.floor))))
        if effort.take_rings:
            for layer in sorted(set(level[level > 1].tolist()), reverse=True):
                yield from best(unused(layer))

    def standbys() -> Iterator[int]:
        if effort.take_standbys:
            links = draft.mesh.adjacency
            left_with_one = links @ (links @ (draft.level > 0).astype(np.int64) == 2).astype(np.int64)
            yield from sorted(best(unused(1)), key=left_with_one.__getitem__)

    def painful() -> Iterator[int]:
        yield from standbys()
        if (most := int(level.max(initial=0))) > protected:
            harm = np.where(level == most, 1 + draft.dependants(most)[around], np.inf)
            yield int(around[(harm / freed).argmin()])

    victim = next(painless(), None)
    if victim is None and draft.shortage()[relay] <= FEW_SLOTS:
        victim = next(standbys(), None)
    if victim is None and draft.thin(effort.thin_from, highest):
        return True
    if victim is None and (victim := next(painful(), None)) is None:
        return False
    draft.cut(np.array([victim]), int(draft.level[victim]) - 1)
    return True
