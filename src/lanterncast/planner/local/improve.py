"""Background improvement: small steps that win back the floor, then its standbys and rings, then top layers.

A relay loses a layer that it uses only for a gain at a lower one. Above the floor nothing is left to chance:
every place with room is tried, and the same plan and asks get the same answer, so a raise is granted at the
first attempt or stays refused.
"""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.demand import asking
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import Effort, always, grant, never, trim
from lanterncast.planner.local.reach import shortfall
from lanterncast.planner.local.renewal import renewed, with_dormant_rows
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.replan import replan, within_reach
from lanterncast.planner.local.standbys import Standbys
from lanterncast.planner.local.tidy import tidy

STEP_ROWS = 40
"""No new path of senders is begun once about this many rows have changed."""
SHORTCUTS = 4
FAILURES, CHAINS, QUICK_CHAINS = 4, 6, 2
STANDBY_MISSES, RING_MISSES = 16, 4
STEPS_PER_ROUND = 5
"""Of `steps`, for each round of annealing."""


def improve(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    steps: int,
    seed: int,
    reserve: bool = True,
    renew: bool = True,
) -> Plan:
    """A better plan with the same turns and epoch, or `plan` itself. Call it again until it returns that.

    `steps` limits the idle senders looked at, and the annealing for what small steps cannot reach. Most rows
    change at once only for a floor or, with `renew`, in a worn plan. `reserve` keeps and mends standbys.
    """
    repaired = repair(mesh, plan, conditions)
    if repaired is not plan:
        return repaired
    draft = Draft(mesh, plan, conditions, seed)
    # A higher floor goes first: the controller may refuse a lesser step for changing someone too often.
    has_floor = draft.asked_floor(draft.heard()) >= draft.floor
    if steps and has_floor and (raised := _higher_floor(mesh, plan, conditions, 0, seed, reserve)):
        return raised
    stepped = _small_step(mesh, draft, steps, Standbys(draft) if reserve else None)
    if stepped is not plan and draft.asked_floor(draft.heard()) >= draft.floor:
        return stepped
    if steps:
        stepped = _higher_floor(mesh, stepped, conditions, steps, seed, reserve) or stepped
    if stepped is plan and renew and steps:
        return renewed(mesh, plan, conditions, steps=steps, seed=seed, reserve=reserve)
    return stepped


def _small_step(mesh: Mesh, draft: Draft, steps: int, standbys: Standbys | None) -> Plan:
    floor, draft.most_rows = draft.floor, STEP_ROWS
    # A layer counts as idle only if nobody in a whole neighbourhood asks, because asks come and go.
    draft.keep = draft.worth + (mesh.adjacency @ draft.asking.T > 0).T * draft.has_access_point

    def rank(received: Ints) -> list[int]:
        short = shortfall(draft.worth, received).tolist()
        gaps = [standbys.gaps(1), standbys.gaps(floor)] if standbys else []
        return [*short[:floor], *gaps, *short[floor:]]

    before, spare = rank(draft.in_tree()), standbys.can_spare if standbys else always
    if not grant(draft, floor, draft.worth[floor], Effort(FAILURES, CHAINS, floor, spare)):
        for layer in range(1, floor + 1):
            grant(draft, layer, draft.asking[layer], Effort(FAILURES, CHAINS, layer, always, take_rings=True))
    trim(draft)
    seed, draft.seed = draft.seed, 0
    if standbys:
        protected = max(floor, draft.asked_floor(draft.heard()))
        standbys.mend(
            1,
            Effort(FAILURES, CHAINS, protected, lambda v: draft.level[v] > 1 or spare(v), take_rings=True),
            STANDBY_MISSES,
        )
        standbys.mend(floor, Effort(FAILURES, CHAINS, protected, never), RING_MISSES)
    if rank(draft.heard()) >= before:
        for layer in range(floor + 1, draft.top + 1):
            _grant_above_floor(mesh, draft, layer, standbys is not None)
        trim(draft, floor)
    if rank(draft.heard()) >= before:
        return draft.plan
    tidy(draft, standbys, steps, seed)
    return draft.finish(SHORTCUTS)


def _grant_above_floor(mesh: Mesh, draft: Draft, layer: int, reserve: bool) -> None:
    """Tries every relay that could find at least half of the slots that it lacks."""
    leave_free = reserve * draft.slots_for[draft.floor] // 2
    idle = (draft.level == layer) & (draft.dependants(layer) == 0)
    held = draft.slots_for[draft.level]
    loose = held - draft.slots_for[np.minimum(draft.level, layer - idle)]
    room = draft.air.free + mesh.interference @ loose - leave_free
    hopeless = np.where(2 * room < draft.slots_for[layer] - held, np.inf, 0.0)
    viewers = asking(mesh, draft.conditions, draft.conditions.viewers)[layer] * draft.live
    worth = draft.asking[layer] * (1 + viewers.sum()) + viewers
    effort = Effort(len(held), QUICK_CHAINS, layer, never if reserve else always, leave_free=leave_free)
    grant(draft, layer, worth, effort, hopeless)


def _higher_floor(
    mesh: Mesh, plan: Plan, conditions: Conditions, steps: int, seed: int, reserve: bool
) -> Plan | None:
    """Brings the lowest layer that anyone lacks to all, whatever that costs above it, or to none.

    With no `steps` it tries only local changes.
    """
    draft = Draft(mesh, plan, conditions, seed)
    layer = draft.asked_floor(draft.heard()) + 1
    if layer > draft.top:
        return None
    if layer > draft.floor and not within_reach(mesh, conditions.down_links, layer):
        return None
    # A new floor must reach those who do not ask as well, or the next change of asks would undo it.
    worth = draft.asking[layer if layer <= draft.floor else 0]
    draft.floor, draft.worth[layer] = layer, np.maximum(draft.worth[layer], worth)
    if grant(draft, layer, worth, Effort(2 * FAILURES, CHAINS, layer, always, take_rings=True)):
        trim(draft)
        return draft.finish(SHORTCUTS)
    if not steps:
        return None
    new = replan(mesh, plan, conditions, layer, rounds=steps // STEPS_PER_ROUND, seed=seed, reserve=reserve)
    return new and with_dormant_rows(mesh, new, conditions)
