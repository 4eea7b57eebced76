"""Runs any of the planner's searches or repairs on a mesh that has backhaul.

A mesh that has none is handed to them as it is.
"""

from collections.abc import Callable
from typing import Any

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.backhaul.view import View
from lanterncast.planner.drains import silenced
from lanterncast.planner.local.honour import honour
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.baselines import greedy_backbone
from lanterncast.planner.search.first_plan import vetted
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.turns import Turns


def planned(search: Callable[..., Plan], mesh: Mesh, conditions: Conditions, **options: Any) -> Plan:
    """What `search(mesh, conditions, **options)` finds."""
    if not mesh.backhaul:
        return search(mesh, conditions, **options)
    view = _with_likely_taps(mesh, conditions)
    if options.get("turns"):
        options["turns"] = view.turns(options["turns"])
    found = search(view.mesh, view.conditions(), **options)
    return vetted(mesh, _real(view, found, options.get("whole_layers", False)), conditions)


def changed(
    step: Callable[..., Plan], mesh: Mesh, plan: Plan, conditions: Conditions, **options: Any
) -> Plan:
    """What `step(mesh, plan, conditions, **options)` makes of a plan. It is `plan` if nothing differs."""
    if not mesh.backhaul:
        return step(mesh, plan, conditions, **options)
    view = View.of(mesh, plan, conditions)
    if options.get("earlier"):
        options["earlier"] = view.ported_plan(options["earlier"])
    start = view.ported_plan(plan)
    found = step(view.mesh, start, view.conditions(start), **options)
    real = _real(view, found, options.get("whole_layers", False))
    return plan if real == plan else real


def _with_likely_taps(mesh: Mesh, conditions: Conditions) -> View:
    """A greedy tree says which relays will be fed by air, and from where."""
    bare, size = View(mesh, conditions), len(mesh.relays)
    no_turns = Turns(1, ((),) * len(bare.mesh.relays))
    parent = greedy_backbone(Problem.of(bare.mesh, bare.conditions(), no_turns))
    fed = ((int(parent[relay]), relay) for relay in mesh.backhaul_at if mesh.neighbours[relay])
    return View(
        mesh, conditions, (way for way in fed if 0 <= way[0] < size and way[0] in mesh.neighbours[way[1]])
    )


def _real(view: View, found: Plan, whole_layers: bool) -> Plan:
    """A tap that is crossed the wrong way is closed, and the plan repaired as if that link had failed."""
    closed = set[tuple[int, int]]()
    while wrong := view.reversed_taps(found) - closed:
        closed |= wrong
        now = view.conditions(found, closed)
        repaired = repair(view.mesh, found, now, whole_layers=whole_layers)
        found = silenced(view.mesh, honour(view.mesh, repaired, now, whole_layers=whole_layers), now.drained)
    return view.real_plan(found)
