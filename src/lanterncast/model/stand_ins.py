"""What is done about backhaul for as long as video does not cross it.

A mesh is planned and explained `as_built`. A cluster runs on the `air_alone`, where a *stand-in* is a gateway
in place of the backhaul that really feeds it.

Invariant: no mesh, scenario or plan that reaches a cluster has any backhaul, so none counts on a link that
carries nothing. Whatever is left out is said.
"""

import dataclasses
import logging
from pathlib import Path

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Plan
from lanterncast.model.score import received_layers

log = logging.getLogger(__name__)

NOT_CARRIED = "Video does not cross backhaul yet"


def as_built(mesh: Mesh) -> Mesh:
    """With its stand-ins as ordinary relays. Any whose feed the mesh lacks stays a gateway."""
    marked = {relay for relay in mesh.backhaul_at if mesh.relays[relay].stand_in}
    return _with_cables(mesh, marked.intersection(mesh.hops(unfed=marked)), gateway=False) if marked else mesh


def standing_in(mesh: Mesh) -> Mesh:
    """With its stand-ins as gateways, which is how a file has them."""
    return _with_cables(mesh, {r for r, site in enumerate(mesh.relays) if site.stand_in}, gateway=True)


def for_file(mesh: Mesh, plan: Plan) -> Plan:
    """A plan for the mesh as built, made valid for this one, in which some relays may be gateways as well."""
    rows = list(plan.rows)
    for gateway in mesh.gateways:
        rows[gateway] = structs.replace(rows[gateway], parent=None)
    return structs.replace(plan, rows=tuple(rows))


def air_alone(mesh: Mesh) -> Mesh:
    if not mesh.backhaul:
        return mesh
    return dataclasses.replace(standing_in(mesh), backhaul=(), idle_backhaul=mesh.backhaul)


def refuse_backhaul(mesh: Mesh) -> None:
    """For a mesh that has not come through `to_run`, such as a cluster's own file after an edit."""
    if mesh.backhaul:
        raise UserError(f"{NOT_CARRIED}, and mesh {mesh.name!r} has some; `setup` leaves it out")


def load_mesh_to_run(path: Path | str) -> Mesh:
    return to_run(load_mesh(path), path)


def to_run(mesh: Mesh, where: Path | str) -> Mesh:
    if words := left_out_of_runs(mesh):
        log.warning("warning: %s: %s", where, words)
    return air_alone(mesh)


def plan_to_run(mesh: Mesh, plan: Plan, where: Path | str) -> Plan:
    """For a mesh from `to_run`. Relays that only backhaul would feed are left with no parent and no slots."""
    if not (mesh.idle_backhaul and any(row.backhaul for row in plan.rows)):
        return plan
    log.warning("warning: %s: %s, so what the plan sends on it is left out.", where, NOT_CARRIED)
    rows = tuple(structs.replace(row, backhaul=()) for row in plan.rows)
    fed = zip(rows, received_layers(mesh, structs.replace(plan, rows=rows)), strict=True)
    kept = (structs.replace(row, parent=row.parent if n else None, slots=row.slots[:n]) for row, n in fed)
    return structs.replace(plan, rows=tuple(kept))


def left_out_of_runs(mesh: Mesh) -> str | None:
    """In words, if it has any backhaul."""
    if not mesh.backhaul:
        return None
    air = air_alone(mesh)
    words = f"{NOT_CARRIED}, so a run leaves out the mesh's backhaul links ({len(mesh.backhaul):,})."
    if stand_ins := sum(site.stand_in for site in mesh.relays):
        words += (
            f" Gateways stand in for them at {stand_ins:,} of the relays, which then get every layer, and "
            "stay lit even when what really feeds them fails."
        )
    if dark := sum(len(mesh.access_points_at[relay]) for relay in mesh.hops().keys() - air.hops().keys()):
        words += f" Only backhaul reaches {dark:,} of the access points, and those stay dark."
    return words


def _with_cables(mesh: Mesh, relays: set[int], *, gateway: bool) -> Mesh:
    if all(mesh.relays[relay].gateway == gateway for relay in relays):
        return mesh
    sites = (structs.replace(s, gateway=gateway) if r in relays else s for r, s in enumerate(mesh.relays))
    return dataclasses.replace(mesh, relays=tuple(sites))
