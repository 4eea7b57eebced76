"""The textbook way, after Hwang and Lee: route, schedule, then cut rates for max-min fairness.

The two methods differ only in the tree, given as each relay's parent (-1 for none).
"""

import heapq
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from lanterncast.planner.backhaul.ports import ports, throttles
from lanterncast.planner.graphs import Dice, Ints
from lanterncast.planner.local.tree import levels_for
from lanterncast.planner.search.limits import NO_LIMIT
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.schedule import SQUEEZES, Schedule

Route = Callable[[Problem], Ints]


def shortest_path_tree(problem: Problem) -> Ints:
    """Breadth first from the gateways. At each depth the best-connected relays adopt children first."""
    links, reached = problem.links, problem.gateway.copy()
    parent = np.full(len(reached), -1)
    ring = np.flatnonzero(reached).tolist()
    while ring:
        before = reached.copy()
        for sender in sorted(ring, key=lambda relay: -(~before[links.around(relay)]).sum()):
            fresh = links.around(sender)[~reached[links.around(sender)]]
            reached[fresh], parent[fresh] = True, sender
        ring = np.flatnonzero(reached & ~before).tolist()
    return parent


def greedy_backbone(problem: Problem) -> Ints:
    """Grows from the gateways, always adding the sender that reaches the most new relays.

    Backhaul is taken first, or last if it is too thin for the whole stream.
    """
    links, reached = problem.links, problem.gateway.copy()
    parent = np.full(len(reached), -1)
    fixed = dict.fromkeys(ports(problem.mesh), len(reached)) | dict.fromkeys(throttles(problem.mesh), 0)
    queue = [
        (-fixed.get(relay, len(links.around(relay))), relay) for relay in np.flatnonzero(reached).tolist()
    ]
    heapq.heapify(queue)
    while queue:
        promised, sender = heapq.heappop(queue)
        fresh = links.around(sender)[~reached[links.around(sender)]]
        if 0 < len(fresh) < -promised and sender not in fixed:
            heapq.heappush(queue, (-len(fresh), sender))
            continue
        reached[fresh], parent[fresh] = True, sender
        for relay in fresh.tolist():
            heapq.heappush(queue, (-fixed.get(relay, len(links.around(relay))), relay))
    return parent


def first_schedule(
    problem: Problem, route: Route, dice: Dice, *, for_all: bool
) -> tuple[Ints, Schedule, int]:
    """A tree, with its schedule and floor. It takes a lossy short cut only where airtime is short.

    With `for_all`, the cleanest tree must have room for every layer at every access point, asked for or not.
    """
    if problem.routes.usable.loss.any():
        tree = route(replace(problem, routes=problem.routes.cleanest()))
        schedule, floor = schedule_floor(problem, tree, dice.copy())
        needs = np.maximum(problem.needs(problem.asking), problem.top * for_all * (problem.asking[:, 0] > 0))
        if floor == problem.top and schedule.refit(levels_for(tree, needs), problem.barred, dice.copy()):
            return tree, schedule, floor
    tree = route(problem)
    return tree, *schedule_floor(problem, tree, dice)


def schedule_floor(problem: Problem, parent: Ints, dice: Dice) -> tuple[Schedule, int]:
    """The tree with the highest floor that fits, and that floor. At floor 0 its senders have no slots."""
    wanted = levels_for(parent, problem.needs(problem.asking))
    in_tree = problem.routes.worst(problem.routes.network.in_tree(parent))
    problem = problem.within(np.where(wanted > 0, in_tree, NO_LIMIT))
    schedule = Schedule(problem, np.minimum(wanted, 1), np.zeros_like(problem.barred))
    for floor in range(problem.top):
        if not schedule.refit(np.minimum(wanted, floor + 1), problem.barred, dice):
            return schedule, floor
    return schedule, problem.top


def hand_out_layers(schedule: Schedule, parent: Ints, dice: Dice) -> None:
    """Passes further layers down the tree, lowest first, and first to the senders that serve the most."""
    problem = schedule.problem
    wanted = levels_for(parent, problem.needs(problem.asking))
    children: list[list[int]] = [[] for _ in range(len(parent) + 1)]
    for relay in np.flatnonzero(wanted).tolist():
        children[parent[relay]].append(relay)
    squeezes = iter(range(SQUEEZES))

    def fits(sender: int, layer: int) -> bool:
        if schedule.level[sender] >= layer or schedule.grant([sender], layer, problem.barred):
            return True
        return next(squeezes, None) is not None and schedule.squeeze_in([sender], layer, problem.barred, dice)

    for layer in range(2, problem.top + 1):
        serves = np.bincount(parent + 1, problem.asking[:, layer], len(parent) + 1)[1:]
        queue = sorted((-serves[gateway], gateway) for gateway in children[-1])
        while queue:
            _, sender = heapq.heappop(queue)
            if wanted[sender] >= layer and fits(sender, layer):
                for child in children[sender]:
                    heapq.heappush(queue, (-serves[child], child))
