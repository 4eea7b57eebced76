"""What a relay is told of its access points when the mesh changes."""

from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.model.world import repositioned
from lanterncast.protocol.net.reporting import Housed


def as_installed(mesh: Mesh, relay: int) -> Housed:
    mesh = founding(mesh)
    points = [mesh.access_points[p] for at in mesh.access_points_at[relay : relay + 1] for p in at]
    return Housed(relay, tuple(at.id for at in points), tuple(at.asks for at in points))


def rehoused(mesh: Mesh, before: Housed) -> Housed:
    here = {mesh.access_points[p].id: mesh.access_points[p].asks for p in mesh.access_points_at[before.relay]}
    point_ids = repositioned(before.point_ids, here)
    asks = tuple(here[name] for name in point_ids if name is not None)
    return Housed(before.relay, point_ids, asks, before.relay in mesh.retired)
