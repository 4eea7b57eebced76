"""Easing a crowd that has too many senders, by annealing who sends in and around it.

Every sender that changes has a price, so the rest of the backbone stays as it is.
"""

import numpy as np

from lanterncast.planner.crowds import CrowdPool
from lanterncast.planner.graphs import Flags, Graph, Ints, new_dice
from lanterncast.planner.local.airtime import TURN
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.room import Effort, make_room
from lanterncast.planner.search.backbone import FORBIDDEN, HEAT, SENDER_COST, Costs, anneal, sender_costs

HEATS = range(HEAT, 4 * HEAT + 1, 3 * HEAT // 5)
"""One for each round, which eases the crowd round one sender that found no room. More heat moves more."""
MARGIN = 2
"""Slots by which that crowd then looks fuller, since slots that add up may still have no colouring."""
MOST_ROWS = 35
"""That may change in all, or twice the senders that lack slots if that is more."""
CHANGE_COST = 6 * HEAT
SWEEPS, COOLING, MOVES_PER_RELAY = 6, (HEAT // 8, 2), 10
REPEATS = 3
"""Of heating and cooling, while a crowd stays too full."""


def fill_all(draft: Draft, layer: int, effort: Effort) -> bool:
    """Finds every sender the slots that it lacks, changing who sends `layer` where they do not fit."""
    most_rows = max(MOST_ROWS, 2 * len(draft.lacking()))
    stuck = first_stuck(draft, layer, effort)
    if stuck is None:
        return True
    backbone = _Backbone(draft, layer)
    for heat in HEATS:
        level = backbone.eased(np.append(draft.interferers(stuck), stuck), heat)
        draft.cut(fallen := np.flatnonzero(draft.live & (level < draft.level)), level[fallen])
        draft.level[:] = np.maximum(draft.level, level)
        stuck = first_stuck(draft, layer, effort)
        if draft.air.touched.sum() > most_rows:
            return False
        if stuck is None:
            return True
    return False


def first_stuck(draft: Draft, layer: int, effort: Effort) -> int | None:
    """Finds senders the slots that they lack, the most crowded first, until one finds no room."""
    lacking, around = draft.lacking(), draft.mesh.interference @ draft.air.held
    crowded_first = lacking[np.argsort(-around[lacking], kind="stable")].tolist()
    return next((relay for relay in crowded_first if not make_room(draft, relay, layer, effort)), None)


class _Backbone:
    """No relay loses a layer up to `layer` that the draft keeps."""

    def __init__(self, draft: Draft, layer: int) -> None:
        self._draft, levels, size = draft, np.arange(draft.top + 1), len(draft.level)
        self._links = Graph(draft.links.start.astype(np.uint32), draft.links.to.astype(np.uint32))
        self._gateway = np.isin(np.arange(size), draft.links.gateways)
        needs = np.minimum((levels[:, None] * (draft.keep > 0)).max(axis=0), np.minimum(draft.heard(), layer))
        loads, usual = draft.air.need.cumsum(axis=1), int(draft.ladder[: layer + 1].sum())
        sending = sender_costs(loads, usual) // 4 + CHANGE_COST * (levels != draft.level[:, None])
        choices = np.array([0, 1, layer, layer, *np.unique(needs)])
        self._costs = Costs(np.where(levels < needs[:, None], FORBIDDEN, 0), sending, loads, choices)
        self._pool = CrowdPool(Graph.of(draft.mesh.interference), 2 * usual)
        self._dice, self._rise = new_dice(draft.seed), 1 + SENDER_COST // (20 * usual)
        self._room = (draft.air.blocked < TURN).sum(axis=1)
        self._free: Flags = np.zeros(size, bool)

    def eased(self, crowd: Ints, first_heat: int) -> Ints:
        """Levels that leave more room in this crowd. The relays that may change grow with each call."""
        draft, pool, costs, dice = self._draft, self._pool, self._costs, self._dice
        self._room[crowd] -= MARGIN
        self._free[crowd] = True
        free = self._free = (self._free | draft.mesh.adjacency @ self._free) & draft.counted
        level, moves = np.minimum(draft.level, draft.heard()) * draft.live, MOVES_PER_RELAY * int(free.sum())
        for _ in range(REPEATS if moves else 0):
            for heat, sweeps in ((first_heat, SWEEPS), COOLING):
                load = costs.loads[np.arange(len(level)), level]
                crowds = pool.refresh(load, self._room, free, 10 * self._rise, dice)
                for _ in range(sweeps):
                    anneal(
                        self._links, pool.clash, self._gateway, costs, crowds, level, free, dice, heat, moves
                    )
                    crowds.price[:] += self._rise * (crowds.excess > 0)
            if not (crowds.excess > 0).any():
                break
        return level
