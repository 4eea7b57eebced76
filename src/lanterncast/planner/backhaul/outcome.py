"""What a plan gives each relay of a mesh that may have backhaul."""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.demand import asking
from lanterncast.planner.local import outcome as on_air


def outcome(mesh: Mesh, plan: Plan, conditions: Conditions) -> on_air.Outcome:
    if not mesh.backhaul:
        return on_air.outcome(mesh, plan, conditions)
    down, scored = conditions.down_links, score(mesh, plan, conditions)
    received, heard = (np.array(layers(mesh, plan, down)) for layers in (received_layers, heard_layers))
    used = np.minimum(heard, np.count_nonzero(asking(mesh, conditions)[1:], axis=0))
    return on_air.Outcome(received, heard, used, scored.rank[0], scored.floor_mbps)
