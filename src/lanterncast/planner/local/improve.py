"""Background improvement: steps that make the rates fairer and, when none does, rebuild the reserve.

`judge` says which steps are kept. Two are not small: going back to an earlier plan, and renewal, which plans
afresh. Repairs take whichever slots are free, so over many failures senders drift apart, crowd the ladder,
and no longer follow their parents within the frame; only a whole plan undoes that.
"""

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.rates import raise_rates
from lanterncast.planner.local.rebuild import rebuild_reserve
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.replan import replan
from lanterncast.planner.local.tidy import tidy
from lanterncast.planner.turns import Turns

CLUTTER, LEAST_CLUTTER = 0.05, 2
"""Needless senders are worth an epoch once they are this share of all, and this many."""
WORN_WRAPS = 3
"""A plan that is no fairer is worth its rows if it saves a base packet so many frames, and half its wait."""
MOST_RELAY_STEPS = 200_000
"""Relays times steps of search in a renewal: a few seconds."""


def improve(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    steps: int,
    seed: int,
    reserve: bool = True,
    renew: bool = True,
    whole_layers: bool = False,
    spared: frozenset[int] = frozenset(),
    earlier: Plan | None = None,
) -> Plan:
    """A better plan with the same turns and epoch, or `plan` itself. Call it again until it returns that.

    `reserve` keeps and mends standbys. With `renew`, once nothing else is left to gain, it searches for
    `steps` for a fresh plan, which changes most rows. `spared` relays lose no layer that they ask for.
    `earlier` is a plan to go back to, repaired, if that is better.
    """
    repaired = repair(mesh, plan, conditions, whole_layers=whole_layers)
    if repaired is not plan:
        return repaired
    draft = Draft(mesh, plan, conditions, seed, whole_layers)
    judge = Judge(draft, reserve, spared)
    if earlier and earlier.rows != plan.rows and Turns.of(earlier) == Turns.of(plan):
        back = repair(mesh, replace(earlier, epoch=plan.epoch), conditions, whole_layers=whole_layers)
        if _is_better(back, judge, fresh=False):
            return back

    clutter = max(LEAST_CLUTTER, CLUTTER * np.count_nonzero(draft.level))
    tidied = judge.keeps(lambda: tidy(draft, judge.standbys) >= clutter, draft.top, worth=judge.is_as_fair)
    like = Draft(mesh, earlier, Conditions.of(mesh)) if earlier and not renew else None
    if raise_rates(judge) or tidied or rebuild_reserve(judge, like):
        return draft.finish()

    flawed = judge.standing.rank[0] or judge.standing.gaps
    if renew and steps and (flawed or score(mesh, plan, conditions).base_wraps >= WORN_WRAPS):
        steps = min(steps, MOST_RELAY_STEPS // len(plan.rows))
        fresh = replan(
            mesh, plan, conditions, steps=steps, seed=seed, reserve=reserve, whole_layers=whole_layers
        )
        if fresh and _is_better(fresh, judge, fresh=True):
            return fresh
    return plan


def _is_better(other: Plan, judge: Judge, *, fresh: bool) -> bool:
    """Whether it is as fair, and worth changing most rows for.

    It is for a higher lowest rate or common floor, or if it is much quicker or much better guarded. A `fresh`
    plan must not fit only the present asks. An earlier one is close by, so any more standbys will do.
    """
    mesh, conditions = judge.draft.mesh, judge.draft.conditions
    rival = Judge(Draft(mesh, other, conditions), bool(judge.standbys))
    old, new = judge.standing, rival.standing
    lasting = min(-old.common_negated, rival.draft.asked_floor(rival.draft.heard()))
    fickle = fresh and -new.common_negated < lasting
    if new > old or new.rank > old.rank or fickle or not judge.spares(rival.draft):
        return False
    if new[:3] < old[:3] or (not fresh and new.gaps < old.gaps):
        return True
    slow, quick = (score(mesh, each, conditions).base_wraps for each in (judge.draft.plan, other))
    return quick <= min(slow - WORN_WRAPS, slow // 2) or 2 * new.gaps <= old.gaps - max(
        1, len(other.rows) // 2
    )
