"""What a plan gives each relay of a mesh that may have backhaul."""

import numpy as np
from msgspec.structs import replace

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.demand import asking
from lanterncast.planner.local import outcome as on_air


def outcome(mesh: Mesh, plan: Plan, conditions: Conditions) -> on_air.Outcome:
    if not mesh.backhaul:
        return on_air.outcome(mesh, plan, conditions)
    plan = _as_carried(plan, conditions)
    down, scored = conditions.down_links, score(mesh, plan, conditions)
    received, heard = (np.array(layers(mesh, plan, down)) for layers in (received_layers, heard_layers))
    used = np.minimum(heard, np.count_nonzero(asking(mesh, conditions)[1:], axis=0))
    return on_air.Outcome(received, heard, used, scored.rank[0], scored.floor_mbps)


def _as_carried(plan: Plan, conditions: Conditions) -> Plan:
    """A sender stops the layers that it has found not to fit, whatever the plan says."""
    found, rows = dict(conditions.capacities), list(plan.rows)
    for relay in {end for name in found for end in name}:
        sent = ((far, min(n, found.get(backhaul_link(relay, far), n))) for far, n in rows[relay].backhaul)
        rows[relay] = replace(rows[relay], backhaul=tuple(sent))
    return replace(plan, rows=tuple(rows))
