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

CHAINS = 1


def fallback(
    mesh: Mesh, plan: Plan, conditions: Conditions, district: frozenset[int], *, whole_layers: bool = False
) -> Plan:
    """A valid plan with the same turns and epoch, or `plan` itself. It also repairs known failures."""
    draft = Draft(mesh, plan, conditions, whole_layers=whole_layers)
    inside = np.isin(np.arange(len(plan.rows)), list(district))
    forwards = np.diff(draft.all_links.start) > 1
    forwards[draft.links.gateways] = True
    wanted = (inside | mesh.adjacency @ inside) & forwards
    serve_again(draft, np.ones_like(draft.level), 1)
    wanted &= flood(draft.all_links, np.maximum(draft.level, wanted), 1) > 0
    _send_base(draft, wanted & (draft.level == 0))
    draft.pinned = wanted & (draft.level > 0)
    serve_again(draft, draft.promised, max(draft.floor, draft.asked_floor(draft.promised)))
    fit(draft)
    _add_base_slot(draft, draft.pinned)
    return draft.finish()


def _send_base(draft: Draft, new: Flags) -> None:
    """Any for which no room can be made stay silent."""
    draft.air.need[new, 1] = draft.ladder[1]
    for relay in _from_gateways(draft, new):
        draft.level[relay] = 1
        while not _fill_by_thinning(draft, relay):
            around = draft.interferers(relay)
            if (highest := int(draft.level[around].max(initial=0))) < 2:
                draft.cut(np.array([relay]), 0)
                break
            draft.cut(around[draft.level[around] == highest], highest - 1)


def _add_base_slot(draft: Draft, senders: Flags) -> None:
    """Video nearly fills the base layer's slots, and relays that are starting up need tables and resends."""
    need, slots = draft.air.need[:, 1], draft.ladder[1]
    need[senders & (draft.air.holds[:, 1] > slots) & (need == slots)] += 1
    for relay in _from_gateways(draft, senders & (draft.level > 0) & (need == slots)):
        need[relay] += 1
        need[relay] -= not _fill_by_thinning(draft, relay)


def _fill_by_thinning(draft: Draft, relay: int) -> bool:
    while not draft.find_slots(relay, CHAINS):
        if not draft.thin(2, int(draft.level[draft.interferers(relay)].max(initial=draft.level[relay]))):
            return False
    return True


def _from_gateways(draft: Draft, chosen: Flags) -> list[int]:
    relays = np.flatnonzero(chosen)
    return list(relays[np.argsort(draft.depth[relays], kind="stable")].tolist())
