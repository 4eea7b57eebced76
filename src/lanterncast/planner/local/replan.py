"""The last resort when local changes do not suffice: a new plan with the old one's control turns."""

from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.world import USABLE_LOSS
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import grant
from lanterncast.planner.local.headroom import fit
from lanterncast.planner.local.room import Effort
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import Turns

DORMANT_EFFORT = Effort(failures=16, chains=6)


def replan(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    steps: int,
    reserve: bool,
    whole_layers: bool,
    seed: int = 0,
) -> Plan | None:
    """None if the search finds no room for the base layer. Most rows change."""
    unusable = {pair for pair, loss in conditions.losses if loss > USABLE_LOSS}
    usable = replace(conditions, down_links=conditions.down_links | unusable)
    try:
        fresh = find_plan(
            mesh,
            usable,
            steps=steps,
            seed=seed,
            reserve=reserve,
            turns=Turns.of(plan),
            whole_layers=whole_layers,
        )
    except UserError:
        return None
    return with_dormant_rows(mesh, replace(fresh, epoch=plan.epoch), conditions, whole_layers)


def with_dormant_rows(mesh: Mesh, plan: Plan, conditions: Conditions, whole_layers: bool) -> Plan:
    """Lays the base layer through the relays that are cut off now, so that they relight by themselves."""
    draft = Draft(mesh, plan, conditions, whole_layers=whole_layers)
    cut_off = ~draft.counted & (draft.heard() == 0)
    if not cut_off.any():
        return plan
    draft.pinned = draft.level > 0
    grant(draft, 1, cut_off.astype(int), DORMANT_EFFORT, links=draft.all_links)
    draft.pinned = cut_off
    fit(draft)
    return draft.finish()
