"""Runs any of the planner's searches or repairs on a mesh that has backhaul.

A mesh that has none is handed to them as it is.
"""

import math
import time
from collections.abc import Callable
from typing import Any

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.rules import left_dark
from lanterncast.model.score import guarantee_rank, score
from lanterncast.planner.backhaul.view import View
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.local.dependence import sole_senders
from lanterncast.planner.local.honour import honour
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.baselines import greedy_backbone
from lanterncast.planner.search.first_plan import vetted
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.turns import Turns
from lanterncast.planner.widening import widened

SEARCH_STEPS = 30
MOST_STEPS, MOST_MISSES = 8, 1
"""Of improving a first plan. A step that makes it no fairer may yet clear slots for the next."""


def planned(search: Callable[..., Plan], mesh: Mesh, conditions: Conditions, **options: Any) -> Plan:
    """What `search(mesh, conditions, **options)` finds."""
    if not mesh.backhaul:
        return search(mesh, conditions, **options)
    view = with_safe_taps(mesh, conditions)
    if options.get("turns"):
        options["turns"] = view.mesh.turns(options["turns"])
    found = search(view.mesh, view.conditions(), **options)
    return vetted(mesh, as_real(view, found, options.get("whole_layers", False)), conditions)


def changed(
    step: Callable[..., Plan], mesh: Mesh, plan: Plan, conditions: Conditions, **options: Any
) -> Plan:
    """What `step(mesh, plan, conditions, **options)` makes of a plan. It is `plan` if only slots move."""
    if not mesh.backhaul:
        return step(mesh, plan, conditions, **options)
    view = View.of(mesh, plan, conditions)
    if options.get("earlier"):
        options["earlier"] = view.ported_plan(options["earlier"])
    start = view.ported_plan(plan)
    found = step(view.mesh, start, view.conditions(start), **options)
    return taken_back(view, found, plan, options.get("whole_layers", False))


def taken_back(view: View, found: Plan, plan: Plan, whole_layers: bool) -> Plan:
    """Returns the real plan for one that was `found` for the ports, or `plan` if that is as good."""
    mesh, conditions, real = view.real, view.now, as_real(view, found, whole_layers)
    if _shape(real) == _shape(plan):
        return plan
    # A step that reversed a tap has gained less than it thought, so a plan that still serves may be better.
    was_misled = (
        view.reversed_taps(found) and real.drained == plan.drained and not left_dark(mesh, plan, conditions)
    )
    return plan if was_misled and not _is_fairer(mesh, real, plan, conditions) else real


def refitted(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool) -> Plan:
    """Makes a plan fit a mesh that has been revised since, as `widened` does on the air."""
    if not mesh.backhaul:
        return widened(mesh, plan, as_leaves(mesh, conditions, plan), whole_layers=whole_layers)
    view = View.of(mesh, plan, conditions)
    start = view.ported_plan(plan)
    found = widened(view.mesh, start, view.conditions(start), whole_layers=whole_layers)
    return as_real(view, found, whole_layers)


def raised(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    reserve: bool,
    whole_layers: bool,
    seconds: float | None,
) -> Plan:
    """With what a search leaves over: the slots that every tap spares, and all that backhaul carries free.

    No further step begins after `seconds`.
    """

    def step(ported: Mesh, start: Plan, now: Conditions, whole_layers: bool) -> Plan:
        start = honour(ported, start, now, whole_layers=whole_layers)
        steps = SEARCH_STEPS * any(row.slots for row in plan.rows)
        found = improve(
            ported, start, now, steps=steps, seed=0, reserve=reserve, renew=False, whole_layers=whole_layers
        )
        return silenced(ported, found, now.drained)

    best, misses, end = plan, 0, math.inf if seconds is None else time.monotonic() + seconds
    for _ in range(MOST_STEPS):
        plan, before = changed(step, mesh, plan, conditions, whole_layers=whole_layers), plan
        best, misses = (plan, 0) if _is_fairer(mesh, plan, best, conditions) else (best, misses + 1)
        if plan is before or misses > MOST_MISSES or time.monotonic() > end:
            break
    return vetted(mesh, best, conditions)


def _shape(plan: Plan) -> object:
    """All but which slots are held. A step whose new tree is not the widest may leave no other trace."""
    return plan.ladder, [(row.parent, [*map(len, row.slots)], row.drained, row.backhaul) for row in plan.rows]


def _is_fairer(mesh: Mesh, new: Plan, old: Plan, now: Conditions) -> bool:
    new_rank, old_rank = (
        (guarantee_rank(mesh, plan, now), score(mesh, plan, now).rank) for plan in (new, old)
    )
    return new_rank < old_rank


def with_safe_taps(mesh: Mesh, conditions: Conditions) -> View:
    """Only for ports that nothing but their own relays can feed. A search would cross the others backward.

    A greedy tree says from where those relays will be fed.
    """
    bare = View(mesh, conditions)
    problem = Problem.of(bare.mesh, bare.conditions(), Turns(1, ((),) * len(bare.mesh.relays)))
    parent = greedy_backbone(problem).tolist()
    sole = sole_senders(problem.routes.usable.links, problem.joined, problem.joined)
    fed = (relay for relay, port in bare.mesh.port.items() if sole[port] == relay)
    return View(mesh, conditions, ((parent[r], r) for r in fed if parent[r] in mesh.neighbours[r]))


def as_real(view: View, found: Plan, whole_layers: bool) -> Plan:
    """A tap that is crossed the wrong way is closed, and the plan repaired as if that link had failed."""
    closed = set[tuple[int, int]]()
    while wrong := view.reversed_taps(found) - closed:
        closed |= wrong
        now = view.conditions(found, closed)
        repaired = repair(view.mesh, found, now, whole_layers=whole_layers)
        found = silenced(view.mesh, honour(view.mesh, repaired, now, whole_layers=whole_layers), now.drained)
    return view.real_plan(found)
