"""The last resort when local changes cannot win a floor back: a new plan with the old one's control turns."""

from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.crowds import CrowdPool
from lanterncast.planner.graphs import new_dice
from lanterncast.planner.search import baselines
from lanterncast.planner.search.budget import Budget
from lanterncast.planner.search.cover import cover
from lanterncast.planner.search.ordering import to_plan
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.stages import Stages
from lanterncast.planner.turns import Turns

WITHIN_REACH = 1.2
"""A search seldom finds room for a floor if the greedy backbone needs more than this many frames."""
CROWDS_TRIED = 8


@lru_cache(maxsize=4)
def within_reach(mesh: Mesh, down_links: frozenset[Link], floor: int) -> bool:
    """A guess at whether everyone could have `floor`. It ignores the running plan, which may be worn."""
    size, conditions = len(mesh.relays), replace(Conditions.of(mesh), down_links=down_links)
    problem = Problem.of(mesh, conditions, Turns(1, ((),) * size))
    load = np.isin(np.arange(size), baselines.greedy_backbone(problem)) * problem.weight[floor]
    busiest = np.zeros(size, bool)
    busiest[np.argsort(-(mesh.interference @ load) * (load > 0), kind="stable")[:CROWDS_TRIED]] = True
    room = np.full(size, int(WITHIN_REACH * mesh.radio.slots))
    return not len(CrowdPool(problem.clash).refresh(load, room, busiest, 0, new_dice(0)).excess)


def replan(
    mesh: Mesh, plan: Plan, conditions: Conditions, floor: int, *, rounds: int, seed: int, reserve: bool
) -> Plan | None:
    """A plan that gives `floor` layers to every access point, if so many rounds of annealing find one.

    Asked for or not, so that a change of asks cannot call for another. Most rows change.
    """
    problem, dice = Problem.of(mesh, conditions, Turns.of(plan)), new_dice(seed)
    start, _ = baselines.schedule_floor(problem, baselines.greedy_backbone(problem), dice)
    needs = np.where(problem.asking[:, 0] > 0, floor, problem.joined)
    found = cover(start, needs, problem.barred, dice, np.arange(rounds) / max(rounds, 1))
    if found is None:
        return None
    stages = Stages(
        found, floor, Budget(len(plan.rows), None, rounds, lambda spent: None, patient=False), [dice]
    )
    stages.raise_floor()
    if reserve:
        stages.spend_on_reserve()
    else:
        stages.spend_on_layers()
    return Plan(plan.epoch, plan.cycle_frames, to_plan(stages.best, ordered=True).rows)
