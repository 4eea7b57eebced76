"""A mesh and its conditions as the arrays that the searches read.

A relay's *level* is the number of layers that it sends. The searches choose levels and slots; parents and
the order of slots follow from those (`ordering`).
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Ladder
from lanterncast.model.score import Shortfall, rate_table, shortfall
from lanterncast.planner import demand
from lanterncast.planner.graphs import NO_FAILURE, Flags, Floats, Graph, Ints, count_hops
from lanterncast.planner.price import price
from lanterncast.planner.search.limits import NO_LIMIT, Limits, afford
from lanterncast.planner.search.routes import Routes
from lanterncast.planner.turns import Turns


@dataclass(frozen=True)
class Problem:
    mesh: Mesh
    turns: Turns
    routes: Routes
    clash: Graph
    gateway: Flags
    joined: Flags
    """To a gateway, by usable links."""
    in_touch: Flags
    """Relays that must get the base layer even if nobody asks, because control rides on it."""
    barred: Flags
    """Relay by slot: it or an interferer has a control turn there."""
    ladder: Ladder
    asking: Ints
    """Relay by layer, from 1: its reachable access points that ask for the layer."""
    viewers: Ints
    """The same, counting their viewers."""
    burden: Floats
    """The loss that each relay pays for if it sends."""

    @staticmethod
    def of(
        mesh: Mesh,
        conditions: Conditions,
        turns: Turns,
        *,
        base_for_all: bool = True,
        ladder: Ladder | None = None,
    ) -> "Problem":
        size, routes = len(mesh.relays), Routes.of(mesh, conditions)
        gateway = np.array([site.gateway for site in mesh.relays])
        joined = count_hops(routes.links, gateway, np.ones(size, np.int64), 1, NO_FAILURE) >= 0
        own = np.zeros((size, mesh.radio.slots), bool)
        for relay, held in enumerate(turns.of_relay):
            own[relay, [slot for _, slot in held]] = True
        barred, used = own.copy(), np.flatnonzero(own.any(axis=0))
        barred[:, used] |= mesh.interference @ own[:, used]
        asking, viewers = (
            np.ascontiguousarray((demand.asking(mesh, conditions, weights) * joined).T)
            for weights in (None, conditions.viewers)
        )
        return Problem(
            mesh=mesh,
            turns=turns,
            routes=routes,
            clash=Graph.of(mesh.interference),
            gateway=gateway,
            joined=joined,
            in_touch=joined & base_for_all,
            barred=barred,
            ladder=ladder or mesh.whole_ladder,
            asking=asking,
            viewers=viewers,
            burden=routes.worst(),
        )

    def at(self, ladder: Ladder) -> "Problem":
        return self if ladder == self.ladder else replace(self, ladder=ladder)

    def within(self, limit: Floats) -> "Problem":
        """With the links that are open under these limits."""
        routes = self.routes.within(limit)
        return self if routes is self.routes else replace(self, routes=routes, burden=routes.worst())

    def limits(self, level: Ints) -> Floats:
        return np.where(level > 0, self.burden, NO_LIMIT)

    def changeable(self, limit: Floats) -> Limits:
        """These limits, over every usable link, for a search to change."""
        every, loss = self.routes.every, self.routes.usable.loss
        prices = price(self.weight, loss[: len(loss) * bool(loss.any()), None])
        return Limits(limit.copy(), self.loads.copy(), np.ones(len(loss), bool), loss, every.twin, prices)

    def affording(self, level: Ints, needs: Ints, limit: Floats) -> "Problem":
        """Within these limits, raised as far as these senders need."""
        if len((limits := self.changeable(limit)).price):
            afford(self.routes.every.links, self.gateway, limits, level, needs)
        return self.within(limits.of)

    @property
    def links(self) -> Graph:
        return self.routes.links

    @property
    def adjacency(self) -> sparse.csr_array:
        return self.routes.adjacency

    @cached_property
    def weight(self) -> Ints:
        """By level: the slots that a sender needs if nothing is lost."""
        return np.cumsum([0, *self.ladder])

    @cached_property
    def loads(self) -> Ints:
        """Relay by level: the slots that it needs, with those for making good its links' losses."""
        return price(self.weight, self.burden[:, None])

    def load(self, level: Ints) -> Ints:
        return self.loads[np.arange(len(level)), level]

    @property
    def top(self) -> int:
        return len(self.weight) - 1

    @property
    def stream_slots(self) -> int:
        """The frame up to the last slot that some joined relay may stream in."""
        return int(np.flatnonzero(~self.barred[self.joined].all(axis=0)).max(initial=-1)) + 1

    def needs(self, asking: NDArray[np.number]) -> Ints:
        """The most layers that each relay is asked for."""
        return np.asarray(np.maximum((asking[:, 1:] > 0).sum(axis=1), self.in_touch))

    def around(self, relays: Flags) -> Flags:
        """These relays and their interferers."""
        return np.asarray(relays | self.mesh.interference @ relays)

    def hops(self, level: Ints, layer: int, failure: tuple[int, int] = NO_FAILURE) -> Ints:
        return count_hops(self.links, self.gateway, level, layer, failure)

    def received(self, level: Ints) -> Ints:
        """The layers that reach each relay."""
        layers, received = np.flatnonzero(np.bincount(level)), np.where(self.gateway, self.top, 0)
        for layer in layers[layers > 0].tolist():
            received[(self.hops(level, layer) >= 0) & ~self.gateway] = layer
        return received

    def rank(self, level: Ints) -> tuple[Shortfall, ...]:
        """As `Score.rank`: smaller is better."""
        hears = self.received(level) == np.arange(self.top + 1)[:, None]
        rates = np.array(rate_table(self.mesh, self.ladder)).T.ravel().tolist()
        exactly = (-np.diff(hears @ table, append=0) for table in (self.asking, self.viewers))
        return tuple(shortfall(self.mesh, zip(rates, n.ravel().tolist(), strict=True)) for n in exactly)

    def floor_mbps(self, level: Ints) -> float:
        return min((-rate for rate, _ in self.rank(level)[0]), default=self.mesh.layers[-1].mbps)
