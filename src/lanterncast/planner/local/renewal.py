"""Renewal: a fresh plan in place of one that repairs have worn.

Repairs take whichever slots are free, so over many failures senders drift apart, crowd out the upper layers,
and no longer follow their parents within the frame. The last of these can be read off the plan alone, and
so stands for all three.
"""

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import Effort, grant, never
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.replan import replan
from lanterncast.planner.local.standbys import Standbys
from lanterncast.planner.search.ordering import to_plan
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.schedule import Schedule
from lanterncast.planner.turns import Turns

WORN_WRAPS = 3
"""A plan is worn if putting its slots in order would save a base packet so many frames, and half its wait."""
MOST_RELAY_ROUNDS = 100_000
"""Relays times rounds of annealing: a few seconds."""
DORMANT_EFFORT = (16, 6)


def renewed(mesh: Mesh, plan: Plan, conditions: Conditions, *, steps: int, seed: int, reserve: bool) -> Plan:
    """`plan` itself unless it is worn. Then a new plan or, if that is no better, the old one put in order.

    Either way most rows change. The turns and the epoch stay, and no floor falls.
    """
    problem = Problem.of(mesh, conditions, Turns.of(plan))
    in_order = replace(plan, rows=to_plan(Schedule.of(problem, plan)).rows)
    wraps = score(mesh, plan, conditions).base_wraps

    def less_worn(other: Plan) -> bool:
        return score(mesh, other, conditions).base_wraps <= min(wraps - WORN_WRAPS, wraps // 2)

    def rank(other: Plan) -> tuple[int, ...]:
        draft, result = Draft(mesh, other, conditions), score(mesh, other, conditions)
        common = int(draft.heard()[draft.has_access_point].min(initial=draft.top))
        return -common, -result.floor, Standbys(draft).gaps() * reserve, *result.short

    if not less_worn(in_order):
        return plan
    worn, rounds = rank(plan), min(steps, MOST_RELAY_ROUNDS // len(plan.rows))
    fresh = replan(mesh, plan, conditions, max(1, -worn[0]), rounds=rounds, seed=seed, reserve=reserve)
    rivals = (with_dormant_rows(mesh, rival, conditions) for rival in (fresh, in_order) if rival)
    return next((rival for rival in rivals if less_worn(rival) and rank(rival) <= worn), plan)


def with_dormant_rows(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    """Lays the base layer through the relays that are cut off now, so that they relight by themselves."""
    if not conditions.down_links:
        return plan
    draft = Draft(mesh, plan, replace(conditions, down_links=frozenset()))
    floor = score(mesh, plan, conditions).floor
    grant(draft, 1, draft.worth[1], Effort(*DORMANT_EFFORT, floor, never))
    relit = repair(mesh, draft.finish(), conditions)
    return relit if score(mesh, relit, conditions).floor >= floor else plan
