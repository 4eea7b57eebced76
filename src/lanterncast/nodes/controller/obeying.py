"""The standing orders that a controller plans by.

Invariant: a guarantee is held for the most that its relay has asked for, so a screen that comes and goes
costs the others no layer changes.
"""

from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.standing_orders import StandingOrders


class Obeying:
    def __init__(self, mesh: Mesh) -> None:
        self.orders = StandingOrders()
        self.least_mbps: tuple[tuple[int, float], ...] = ()
        """Each guarantee, as far as it has been asked for."""
        self._mesh, self._ordered_mbps = mesh, dict(mesh.least_mbps)
        self._asks: tuple[int, ...] = ()
        self._most_asked: dict[int, int] = {}

    def take_mesh(self, mesh: Mesh) -> None:
        asked = {self._mesh.access_points[point].id: most for point, most in self._most_asked.items()}
        index, self._mesh, self._asks = mesh.access_point_index, mesh, ()
        self._most_asked = {index[name]: most for name, most in asked.items() if name in index}
        self._ordered_mbps, self.least_mbps = self.orders.least_mbps_in(mesh), ()

    def hear(self, orders: StandingOrders) -> None:
        if orders is not self.orders and orders != self.orders:
            self.orders, self._ordered_mbps, self._asks = orders, orders.least_mbps_in(self._mesh), ()

    def note_asks(self, asks: tuple[int, ...]) -> None:
        """Reports do not say which of a relay's access points asks for what, so the highest counts."""
        if asks is self._asks:
            return
        mesh, before, self._asks, self._most_asked = self._mesh, self._most_asked, asks, {}
        for point in self._ordered_mbps:
            beside = mesh.access_points_at[mesh.access_points[point].relay]
            self._most_asked[point] = max(before.get(point, 1), *(asks[each] for each in beside))
        self.least_mbps = tuple(
            (point, min(self._ordered_mbps[point], mesh.layers[layers - 1].mbps))
            for point, layers in self._most_asked.items()
        )

    def conditions(self, believed: Conditions) -> Conditions:
        asks, most = believed.asks, self._most_asked
        if most:
            asks = tuple(most.get(point, layers) for point, layers in enumerate(asks))
        drained = self.orders.drained_in(self._mesh)
        return structs.replace(believed, asks=asks, drained=drained, least_mbps=self.least_mbps)
