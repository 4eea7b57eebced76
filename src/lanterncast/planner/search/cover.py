"""The search for a backbone that brings every relay what it needs, and fits."""

from collections.abc import Iterable

import numpy as np

from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.annealer import COOLING, Annealer, Pace
from lanterncast.planner.search.backbone import FORBIDDEN, HEAT, SENDER_COST, Costs, sender_costs
from lanterncast.planner.search.schedule import Schedule

HOPELESS = 0.4
"""The search gives up if its fullest crowd is a sender and this share too full. That falls to 0 with time."""
PACE = Pace(((9 * HEAT // 5, 8), COOLING, COOLING), stuck_price=300)
TOLL_SENDERS = 2
CROWDING_COST = 4 * SENDER_COST // 3
"""What a typical sender pays for the senders that it interferes with. Spread out, they are easy to colour."""
MOST_HOPS = 8
"""Only relays near the trouble move, and how near changes from step to step."""


def cover(start: Schedule, needs: Ints, barred: Flags, dice: Dice, steps: Iterable[float]) -> Schedule | None:
    """`start` need not fit, but its senders must reach every relay in need. `steps` run from 0 to 1."""
    problem, most = start.problem, int(needs.max())
    sender = int(problem.weight[most])
    annealer = Annealer(start, barred, dice, PACE, TOLL_SENDERS * sender)
    annealer.level = np.minimum(annealer.level, most)
    if (problem.received(annealer.level) < needs).any():
        annealer.level[annealer.level > 0] = most
    if not annealer.colour(annealer.level, annealer.held).any():
        return Schedule(problem, annealer.level, annealer.held)
    load = problem.load(annealer.level)
    crowding = max(sender**2, int(load @ (problem.mesh.interference @ load)) // int((load > 0).sum()))
    costs = Costs(
        hearing=np.where(np.arange(problem.top + 1) < needs[:, None], FORBIDDEN, 0),
        sending=sender_costs(problem.loads, sender) // 4,
        loads=problem.loads,
        choices=np.array([0, 0, most, most, *np.unique(needs)]),
        repulsion=CROWDING_COST / crowding,
    )
    closest, free = np.inf, problem.joined
    for into in steps:
        annealer.step(costs, 1 + SENDER_COST // (20 * sender), free)
        excess = annealer.excess()
        trouble = annealer.pool.inside(excess > 0)
        if not trouble.any():
            trouble = problem.around(annealer.try_slots())
        if not trouble.any():
            return Schedule(problem, annealer.level, annealer.held)
        closest = min(closest, excess.max(initial=0))
        if annealer.steps > 3 and closest > sender + annealer.room.max() * HOPELESS * (1 - into) ** 8:
            break
        for _ in range(1 + annealer.steps % MOST_HOPS):
            trouble |= problem.adjacency @ trouble
        free = trouble & problem.joined
    return None
