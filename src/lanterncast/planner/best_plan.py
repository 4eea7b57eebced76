"""The plan that `lanterncast plan` and the API give: the search's, unless a plainer way finds a higher rate.

A search that also serves the asks to come can stop short. So it is set beside one with no reserve and the
textbook trees, and one of those that wins gets what reserve still fits.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import guarantee_rank, score
from lanterncast.planner.backhaul.planning import planned, raised
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.rates import raise_rates
from lanterncast.planner.local.rebuild import rebuild_reserve
from lanterncast.planner.methods import METHODS, Method
from lanterncast.planner.search.first_plan import Progress, find_plan, vetted, warm_up
from lanterncast.planner.time_reach import MISFIT, guard_shares, guard_warning

RAISING_SHARE = 0.25
"""Of the search's seconds, what a mesh with backhaul may take on top."""


def best_plan(mesh: Mesh, conditions: Conditions | None = None, **options: Any) -> Plan:
    """Takes `find_plan`'s arguments. It also raises UserError if the guard is too short for the mesh.

    With `rivals=False` the plainer ways are tried only if the search's plan is too deep for the guard.
    """
    plan = planned(_best_plan, mesh, now := conditions or Conditions.of(mesh), **options)
    if not mesh.backhaul or options.get("method", "search") != "search":
        return plan
    how = {"reserve": options.get("reserve", True), "whole_layers": options.get("whole_layers", False)}
    seconds = options.get("seconds")
    return raised(mesh, plan, now, seconds=seconds and RAISING_SHARE * seconds, **how)


def _best_plan(
    mesh: Mesh,
    conditions: Conditions,
    *,
    seconds: float | None = None,
    reserve: bool = True,
    method: Method = "search",
    whole_layers: bool = False,
    progress: Progress | None = None,
    rivals: bool = True,
    **options: Any,
) -> Plan:
    warm_up()
    now, began = as_leaves(mesh, conditions), time.monotonic()
    options |= {"mesh": mesh, "conditions": now, "whole_layers": whole_layers}

    def merit(plan: Plan) -> tuple[bool, float]:
        return bool(guard_shares(mesh, plan, now).max() <= MISFIT), score(mesh, plan, now).floor_mbps

    def after(step: Callable[[Judge], bool], plan: Plan, reserve: bool) -> Plan:
        """Takes one of `improve`'s local steps until it gains nothing."""
        for _ in mesh.relays:
            if not step(Judge(draft := Draft(mesh, plan, now, whole_layers=whole_layers), reserve)):
                break
            plan = draft.finish()
        return plan

    def lifted(plan: Plan, reserve: bool) -> Plan:
        """A search pays for each link between senders both ways. Its tree may leave room for more."""
        if method != "search" or not now.losses or merit(plan)[1] == mesh.layers[-1].mbps:
            return plan
        return max(plan, after(raise_rates, plan, reserve), key=merit)

    found = find_plan(seconds=seconds, reserve=reserve, method=method, progress=progress, **options)
    best = first = lifted(found, reserve)
    for plainer in [each for each in METHODS[::-1] if method == "search" and (reserve or each != method)]:
        left = None if seconds is None else seconds - (time.monotonic() - began)
        in_time, mbps = merit(best)
        if in_time and (not rivals or mbps == mesh.layers[-1].mbps or (left is not None and left <= 0)):
            break
        with suppress(UserError):
            rival = find_plan(seconds=left and max(0, left), reserve=False, method=plainer, **options)
            if not in_time or guarantee_rank(mesh, rival, now) <= guarantee_rank(mesh, best, now):
                best = max(best, lifted(rival, reserve=False), key=merit)
    if not merit(best)[0]:
        raise UserError(guard_warning(mesh, best, now))
    if reserve and best is not first:
        best = after(partial(rebuild_reserve, like=None), best, reserve)
    return best if best is found else vetted(mesh, silenced(mesh, best, now.drained), now)
