"""The fallback: the base layer through a district about whose links nothing is known.

Invariant: where all fit, every relay of the district and its rim that could pass the base layer on sends it.
So it reaches whoever can be reached there, whatever has failed. Where they do not fit, senders that are known
to be needed come first. The rest of the city pays with a thinner ladder, and keeps its rows.
"""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.graphs import Flags
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.headroom import fit
from lanterncast.planner.local.reach import flood
from lanterncast.planner.local.repair import serve_again

CHAINS = 2


def fallback(
    mesh: Mesh, plan: Plan, conditions: Conditions, district: frozenset[int], *, whole_layers: bool = False
) -> Plan:
    """A valid plan with the same turns and epoch, or `plan` itself. It also repairs known failures."""
    draft = Draft(mesh, plan, conditions, whole_layers=whole_layers)
    inside = np.isin(np.arange(len(plan.rows)), list(district))
    forwards = np.diff(draft.all_links.start) > 1
    forwards[draft.links.gateways] = True
    wanted = (inside | mesh.adjacency @ inside) & forwards
    draft.pinned = wanted & (draft.level > 0)
    serve_again(draft, np.ones_like(draft.level), 1)
    wanted &= flood(draft.all_links, np.maximum(draft.level, wanted), 1) > 0
    _send_base(draft, wanted & (draft.level == 0))
    draft.pinned = wanted & (draft.level > 0)
    serve_again(draft, draft.promised, max(draft.floor, draft.asked_floor(draft.promised)))
    fit(draft)
    return draft.finish()


def _send_base(draft: Draft, new: Flags) -> None:
    """Those nearest a gateway go first. Any for which no room can be made stay silent."""
    draft.air.need[new, 1] = draft.ladder[1]
    draft.level[new] = 1
    waiting = np.flatnonzero(new)
    waiting = waiting[np.argsort(draft.depth[waiting], kind="stable")]
    while len(waiting := waiting[[not draft.find_slots(relay, CHAINS) for relay in waiting.tolist()]]):
        near = draft.mesh.interference @ np.isin(np.arange(len(new)), waiting)
        highest = int(draft.level[near].max(initial=0))
        if draft.thin(2, highest):
            continue
        if highest < 2:
            draft.cut(waiting, 0)
            return
        draft.cut(np.flatnonzero(near & (draft.level == highest)), highest - 1)
