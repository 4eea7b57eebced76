"""The one way from the operator to the controllers, and so to the store.

Invariant: `orders` hold all that the world shows as ordered, and outrank any that the store has shown. Every
controller is told them whenever they change or it starts, so whichever leads next commits them.
"""

from collections.abc import Callable

from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, World


class Desk:
    def __init__(self, world: World, tell_controllers: Callable[[StandingOrders], object]) -> None:
        self.orders = StandingOrders()
        self.stored_serial = 0
        self._world, self._tell_controllers = world, tell_controllers

    def follow_world(self) -> None:
        """Call once the world has taken an order."""
        mesh, world, given = self._world.mesh, self._world, self.orders
        if world.drained == given.drained_in(mesh) and world.least_mbps == given.least_mbps_in(mesh):
            return
        least = ((point, world.least_mbps.get(n, 0)) for n, point in enumerate(mesh.access_points))
        self.orders = StandingOrders(
            self.orders.serial + 1,
            tuple(mesh.relays[relay].id for relay in sorted(world.drained)),
            tuple((point.id, mbps) for point, mbps in least if mbps != point.least_mbps),
        )
        self._tell_controllers(self.orders)

    def hear_stored(self, orders: StandingOrders) -> list[Action]:
        """Returns what an earlier run ordered, for the world and the record to take."""
        self.stored_serial = orders.serial
        if orders.serial <= self.orders.serial:
            return []
        self.orders, mesh, usual = orders, self._world.mesh, self._world.least_mbps
        least, drains = orders.least_mbps_in(mesh), tuple(sorted(orders.drained_in(mesh)))
        return [Action("drain", drains=drains)] * bool(drains) + [
            Action("guarantee", access_point=point, least_mbps=least.get(point, 0))
            for point in sorted({point for point, _ in least.items() ^ usual.items()})
        ]
