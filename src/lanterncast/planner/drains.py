"""Planning round drained relays, which hear video and pass none on.

The planner is shown only one link of each. A relay with one link leads nowhere, so no search, repair or
standby relies on it, and whatever it was still given can be taken away afterwards at nobody's cost.
"""

from collections.abc import Set

from msgspec.structs import replace

from lanterncast.model.mesh import USABLE_LOSS, Mesh, link
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.score import reachable, received_layers


def as_leaves(mesh: Mesh, conditions: Conditions, plan: Plan | None = None) -> Conditions:
    """With every link of each drained relay down, but the one that is to feed it. A gateway needs none.

    What the mesh has retired is down too.
    """
    drained, down = conditions.drained, conditions.down_links | mesh.retired_links
    if not (drained or mesh.retired_links):
        return conditions
    conditions = replace(conditions, down_links=down)
    losses, usable = dict(conditions.losses), reachable(mesh, conditions)
    joined = mesh.hops(down, conditions.dead_relays, drained=drained)

    def merit(relay: int, feeder: int) -> tuple[float, ...]:
        loss = losses.get(link(relay, feeder), 0)
        as_it_is = (plan.rows[relay].parent == feeder, len(plan.rows[feeder].slots)) if plan else ()
        return feeder in usable and loss <= USABLE_LOSS, feeder in joined, *as_it_is, -loss

    closed = set(mesh.links_at(drained))
    for relay in drained.difference(mesh.gateways, mesh.retired):
        feeders = (n for n in mesh.neighbours[relay] if n not in drained and link(relay, n) not in down)
        if offers := [(merit(relay, feeder), feeder) for feeder in feeders]:
            closed.remove(link(relay, max(offers)[1]))
    return replace(conditions, down_links=down | closed)


def silenced(mesh: Mesh, plan: Plan, drained: Set[int]) -> Plan:
    """With just these relays marked, and no slots for them or below them. It is `plan` if that is so."""
    if plan.drained == drained and not any(plan.rows[relay].most_layers for relay in drained):
        return plan
    rows = list(plan.rows)
    for relay in plan.drained | drained:
        row = rows[relay]
        rows[relay] = (
            Row(row.parent, (), row.turns, True) if relay in drained else replace(row, drained=False)
        )
    fed = zip(rows, received_layers(mesh, replace(plan, rows=tuple(rows))), strict=True)
    return replace(
        plan, rows=tuple(row if layers else replace(row, slots=(), backhaul=()) for row, layers in fed)
    )
