"""The one way from the operator to the controllers, and so to the store.

Invariant: `orders` hold all that the world shows as ordered, and outrank any that the store has shown. Every
controller is told them whenever they change or it starts, so whichever leads next commits them. A roof or
link that they retire is taken down only once a plan runs that was made without it. A roof that they add is
switched on only once a plan has been on the air that was made with it.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator

from msgspec import structs

from lanterncast.model.alteration import alteration, bridged
from lanterncast.model.lineage import revisions_until
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, State, World

PROOF_S, LONGEST_PROOF_S = 0.8, 2.0
"""From the first frame of a mesh until its new roofs and links have video and have been reported.
The second counts from the order, and leaves time for one more epoch within the promised 3 s."""


class Desk:
    def __init__(self, world: World, tell_controllers: Callable[[StandingOrders], object]) -> None:
        self.orders = self._stored = StandingOrders()
        self._world, self._tell_controllers = world, tell_controllers
        self._stored_epoch = 0
        """The first that carried the stored orders."""
        self._wanted = self._ordered = self._proven = world.mesh
        """The last that the world took, that of the orders, and the last that has run for `PROOF_S`. Where
        what is added replaces the only path, the orders keep that path until their mesh is proven."""
        self._proven_at = 0.0
        self._built = self._begun = world.mesh
        """The last mesh for which the works were finished, and begun."""
        self.births: tuple[int, ...] = ()
        """For each revision that is stored, the first epoch that was seen to have it."""

    def birth_of(self, relay: int) -> int:
        """For its site configuration. 0 for a founder."""
        return (0, *self.births)[len(revisions_until(self._world.mesh, relay))]

    @property
    def is_stored(self) -> bool:
        return self._stored.serial >= self.orders.serial

    def follow_world(self) -> None:
        """Call once the world has taken an order."""
        world, self._wanted = self._world, self._world.mesh
        mesh = self._ordered = bridged(world.mesh, self._ordered, self._proven)
        least = ((point, world.least_mbps.get(n, 0)) for n, point in enumerate(mesh.access_points))
        orders = StandingOrders(
            self.orders.serial,
            tuple(mesh.relays[relay].id for relay in sorted(world.drained - mesh.retired)),
            tuple((point.id, mbps) for point, mbps in least if mbps != point.least_mbps),
            alteration(mesh, mesh) if mesh.installed else None,
        )
        if orders != self.orders:
            self.orders = structs.replace(orders, serial=orders.serial + 1)
            self._tell_controllers(self.orders)

    def hear_stored(self, epoch: int, orders: StandingOrders) -> Mesh | None:
        """Call with each commit of this run. Returns the mesh that it brings in, if any."""
        before, mesh = self._stored, self._world.mesh
        if orders.serial == before.serial:
            return None
        self._stored, self._stored_epoch = orders, epoch
        self.births += (epoch,) * (len(orders.mesh_in(mesh).revisions) - len(self.births))
        return None if orders.mesh_in(mesh) is before.mesh_in(mesh) else orders.mesh_in(mesh)

    @property
    def inherits(self) -> bool:
        return self._stored.serial > self.orders.serial

    def inherited(self) -> Iterator[Action]:
        """What an earlier run ordered. The world must take each before the next is drawn."""
        self.orders, world = self._stored, self._world
        if (mesh := self.orders.mesh_in(world.mesh)) is not world.mesh:
            self._wanted = self._ordered = self._proven = mesh
            yield Action("apply", mesh=mesh)
        if drains := tuple(sorted(self.orders.drained_in(mesh))):
            yield Action("drain", drains=drains)
        least = self.orders.least_mbps_in(mesh)
        for point in sorted({point for point, _ in least.items() ^ world.least_mbps.items()}):
            yield Action(
                "guarantee", 0, point, ap=mesh.access_points[point].id, least_mbps=least.get(point, 0)
            )

    def works_due(self, running_epoch: int, at: float) -> list[Action]:
        """What starts and stops roofs and links to match the mesh in force. Call in every frame.

        Some gateway must have run `running_epoch`.
        """
        world, mesh, due = self._world, self._ordered, []
        if mesh is not self._begun:
            before, self._begun, self._built = self._begun, mesh, self._begun
            self._proven_at = at + LONGEST_PROOF_S
            back = tuple(sorted(before.retired - mesh.retired))
            links = world.cut & (before.retired_links - mesh.retired_links)
            due = [
                Action("drain", at, drains=tuple(sorted(mesh.retired - world.drained))),
                Action("restart", at, relays=tuple(r for r in back if world.can_restart(r))),
                Action("undrain", at, drains=tuple(r for r in back if r in world.drained)),
                Action("mend", at, links=tuple(sorted(links))),
            ]
        elif (
            mesh is not self._built
            and self._stored.mesh_in(mesh) is mesh
            and running_epoch >= self._stored_epoch
        ):
            self._built, up = mesh, (r for r in sorted(mesh.retired) if world.relays[r] is not State.DEAD)
            links, self._proven_at = set(mesh.retired_links) - world.cut, min(self._proven_at, at + PROOF_S)
            due = [Action("kill", at, relays=tuple(up)), Action("cut", at, links=tuple(sorted(links)))]
        elif mesh is not self._proven and at >= self._proven_at:
            self._proven = mesh
            if mesh is not self._wanted is world.mesh:
                self.follow_world()
        born, waiting = bisect_right(self.births, running_epoch), sorted(world.unstarted - world.mesh.retired)
        if issued := tuple(relay for relay in waiting if len(revisions_until(world.mesh, relay)) <= born):
            due.append(Action("restart", at, relays=issued))
        return [action for action in due if action.drains or action.relays or action.links]
