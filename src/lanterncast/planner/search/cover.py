"""The search for a backbone that brings every relay what it needs, and fits."""

from collections.abc import Iterable

import numpy as np

from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.annealer import Annealer
from lanterncast.planner.search.backbone import FORBIDDEN, SENDER_COST, Costs, sender_costs
from lanterncast.planner.search.schedule import Schedule

HOPELESS = 0.4
"""The search gives up if its fullest crowd is this share too full. The bar falls to 0 as time passes."""


def cover(start: Schedule, needs: Ints, barred: Flags, dice: Dice, steps: Iterable[float]) -> Schedule | None:
    """`start` need not fit, but its senders must reach every relay in need. `steps` run from 0 to 1."""
    problem, most = start.problem, int(needs.max())
    costs = Costs(
        hearing=np.where(np.arange(problem.top + 1) < needs[:, None], FORBIDDEN, 0),
        sending=np.tile(sender_costs(problem.weight, most), (len(needs), 1)),
        weight=problem.weight,
        choices=np.array([0, 0, most, most, *np.unique(needs)]),
    )
    rise = 1 + SENDER_COST // (20 * int(problem.weight[most]))
    annealer = Annealer(start, barred, dice)
    annealer.level[annealer.level > 0] = most
    if not annealer.colour(annealer.level, annealer.held).any():
        return Schedule(problem, annealer.level, annealer.held)
    closest, free = np.inf, problem.joined
    for into in steps:
        annealer.step(costs, rise, free)
        excess = annealer.excess()
        trouble = annealer.pool.inside(excess > 0)
        if not trouble.any():
            trouble = problem.around(annealer.try_slots())
        if not trouble.any():
            return Schedule(problem, annealer.level, annealer.held)
        closest = min(closest, excess.max(initial=0))
        if annealer.steps > 3 and closest > annealer.room.max() * HOPELESS * (1 - into) ** 8:
            break
        for _ in range(1 + annealer.steps % 4):
            trouble |= problem.adjacency @ trouble
        free = trouble & problem.joined
    return None
