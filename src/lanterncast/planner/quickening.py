"""A sender with one slot holds each packet and stamp for half a frame. With a few, paths are much quicker."""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.local.airtime import top_up
from lanterncast.planner.local.draft import Draft

QUICK_SLOTS = 4


def quickened(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    """Takes only free slots, which any later plan may take back."""
    draft = Draft(mesh, plan, conditions)
    draft.grow_tree()
    senders = np.flatnonzero(draft.live & (draft.level > 0))
    top_up(draft.air, senders, draft.level, np.full(len(mesh.relays), QUICK_SLOTS))
    return draft.finish()
