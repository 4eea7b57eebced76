"""What an operator has ordered of the mesh, until further notice.

Invariant: every commit carries the orders that its plan was made for, and of two sets of orders the one with
the higher serial wins. So they may be sent to anybody, again and again, and they last as long as the store.
Drains and guarantees go by id, and so outlive a change of the mesh file.

Each set holds all that stands, so only one desk at a time may make them. A desk takes over with a *claim*:
the stored orders again, which may follow only the very set that it names. Its serial is beyond any that the
last desk can have given out. So a serial names one set, and no set replaces one that its desk has not seen.
"""

from msgspec import Struct, structs

from lanterncast.model.alteration import Alteration, altered
from lanterncast.model.mesh import Mesh

SERIALS_PER_DESK = 1 << 32


class StandingOrders(Struct, frozen=True, omit_defaults=True):
    serial: int = 0
    drained: tuple[str, ...] = ()
    least_mbps: tuple[tuple[str, float], ...] = ()
    """The guarantees that override the mesh file's. 0 is none."""
    alteration: Alteration | None = None
    goal: Alteration | None = None
    """What was applied, while `alteration` keeps an old path standing until the new one carries video."""
    aired: int = 0
    """At least so many of the mesh's revisions have been on the air."""
    succeeds: int | None = None
    """Of a claim, the serial that it must follow."""
    withdrawn_mbps: tuple[tuple[str, float], ...] = ()
    """For each in `least_mbps`, the mesh file's guarantee that it replaced. It lowers no other."""

    @property
    def contents(self) -> object:
        """What is ordered, whoever said so and when."""
        return set(self.drained), dict(self.least_mbps), dict(self.withdrawn_mbps), self.alteration, self.goal

    def may_follow(self, stored: "StandingOrders") -> bool:
        return self.serial > stored.serial and self.succeeds in (None, stored.serial)

    def claimed(self, term: int) -> "StandingOrders":
        """`term` tells apart the claims of desks that have read the same."""
        return structs.replace(self, serial=self.serial + SERIALS_PER_DESK + term, succeeds=self.serial)

    def mesh_in(self, mesh: Mesh) -> Mesh:
        """The one in force."""
        return altered(mesh, self.alteration)

    def drained_in(self, mesh: Mesh) -> frozenset[int]:
        return mesh.retired | {mesh.relay_index[name] for name in self.drained if name in mesh.relay_index}

    def least_mbps_in(self, mesh: Mesh) -> dict[int, float]:
        """By access point, the guarantees in force, with those of the mesh file."""
        index = mesh.access_point_index
        ordered = {index[name]: mbps for name, mbps in self.least_mbps if name in index}
        for name, mbps in self.withdrawn_mbps:
            if name in index and (filed := mesh.access_points[index[name]].least_mbps) != mbps:
                ordered[index[name]] = max(ordered[index[name]], filed)
        return {point: mbps for point, mbps in sorted((dict(mesh.least_mbps) | ordered).items()) if mbps}
