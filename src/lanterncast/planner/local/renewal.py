"""Renewal: a fresh plan in place of one that repairs have worn.

Repairs take whichever slots are free, so over many failures senders drift apart, crowd the ladder, and no
longer follow their parents within the frame.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.replan import replan
from lanterncast.planner.local.standbys import Standbys

WORN_WRAPS = 3
"""A fresh plan is worth its rows if it saves a base packet so many frames, and half its wait."""
MOST_RELAY_STEPS = 100_000
"""Relays times steps of search: a few seconds."""


def renewed(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    steps: int,
    seed: int,
    reserve: bool,
    whole_layers: bool = False,
) -> Plan:
    """A fresh plan if that raises the lowest rate, or is as good and much quicker; else `plan` itself.

    Most rows change. The turns and the epoch stay.
    """
    now = score(mesh, plan, conditions)
    if now.floor == len(mesh.layers) and now.base_wraps < WORN_WRAPS:
        return plan
    steps = min(steps, MOST_RELAY_STEPS // len(plan.rows))
    fresh = replan(mesh, plan, conditions, steps=steps, seed=seed, reserve=reserve, whole_layers=whole_layers)
    if fresh is None:
        return plan
    old, new = (Draft(mesh, each, conditions) for each in (plan, fresh))
    if is_better(new, old):
        return fresh
    quicker = score(mesh, fresh, conditions).base_wraps <= min(
        now.base_wraps - WORN_WRAPS, now.base_wraps // 2
    )
    guarded = not reserve or Standbys(new).gaps() <= Standbys(old).gaps()
    return fresh if quicker and guarded and new.rank() <= old.rank() else plan


def is_better(new: Draft, old: Draft) -> bool:
    """Whether one plan is worth changing most rows for: it raises the lowest rate."""
    return _lowest_rate(new) > _lowest_rate(old)


def _lowest_rate(draft: Draft) -> float:
    return min((-rate for rate, _ in draft.rank()[0]), default=draft.mesh.layers[-1].mbps)
