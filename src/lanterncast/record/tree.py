"""The links of a plan's tree, which may be of either kind."""

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan
from lanterncast.model.score import is_across


def tree_link(mesh: Mesh, plan: Plan, parent: int, child: int) -> Link:
    """Of two links between them, it is the one that brings more layers."""
    across = parent in mesh.backhaul_at.get(child, ()) and is_across(mesh, plan, parent, child)
    return backhaul_link(parent, child) if across else link(parent, child)


def uplinks(mesh: Mesh, plan: Plan) -> list[Link | None]:
    """Returns the link from each relay's parent."""
    return [
        None if row.parent is None else tree_link(mesh, plan, row.parent, relay)
        for relay, row in enumerate(plan.rows)
    ]
