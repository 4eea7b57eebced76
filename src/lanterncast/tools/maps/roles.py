"""What each relay does in a plan, in the words that maps use."""

from typing import Literal

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan

Role = Literal["gateway", "sender", "standby", "listener", "unplanned"]


def roles(mesh: Mesh, plan: Plan) -> list[Role]:
    """A standby sends only in case of failure: all that hangs from it is standbys that pass the same on."""
    spare = [bool(row.most_layers) for row in plan.rows]
    for relay, row in enumerate(plan.rows):
        ends_here = row.parent is not None and (
            len(row.slots) < len(plan.rows[row.parent].slots) or plan.rows[row.parent].layers_to(relay) > 0
        )
        above = row.parent if ends_here else None
        while above is not None and spare[above]:
            spare[above] = False
            above = plan.rows[above].parent

    def role(relay: int) -> Role:
        row = plan.rows[relay]
        if mesh.relays[relay].gateway:
            return "gateway"
        if row.most_layers:
            return "standby" if spare[relay] else "sender"
        return "unplanned" if row.parent is None else "listener"

    return [role(relay) for relay in range(len(plan.rows))]
