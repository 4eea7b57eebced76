"""What an operator has ordered of the mesh, until further notice.

Invariant: every commit carries the orders that its plan was made for, and of two sets of orders the one with
the higher serial wins. So they may be sent to anybody, again and again, and they last as long as the store.
Drains and guarantees go by id, and so outlive a change of the mesh file.
"""

from msgspec import Struct

from lanterncast.model.alteration import Alteration, altered
from lanterncast.model.mesh import Mesh


class StandingOrders(Struct, frozen=True, omit_defaults=True):
    serial: int = 0
    drained: tuple[str, ...] = ()
    least_mbps: tuple[tuple[str, float], ...] = ()
    """For the access points whose guarantee is not the mesh file's. 0 is none."""
    alteration: Alteration | None = None

    def mesh_in(self, mesh: Mesh) -> Mesh:
        """The one in force."""
        return altered(mesh, self.alteration)

    def drained_in(self, mesh: Mesh) -> frozenset[int]:
        return mesh.retired | {mesh.relay_index[name] for name in self.drained if name in mesh.relay_index}

    def least_mbps_in(self, mesh: Mesh) -> dict[int, float]:
        """By access point, the guarantees in force, with those of the mesh file."""
        index = mesh.access_point_index
        ordered = {index[name]: mbps for name, mbps in self.least_mbps if name in index}
        return {point: mbps for point, mbps in sorted((dict(mesh.least_mbps) | ordered).items()) if mbps}
