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
from lanterncast.model.score import Shortfall
from lanterncast.planner import demand
from lanterncast.planner.backhaul.ports import throttles
from lanterncast.planner.graphs import NO_FAILURE, Flags, Floats, Graph, Ints, count_hops
from lanterncast.planner.local.reach import flood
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
    """To a gateway, by usable links. In a window, only those inside. No other relay changes its level."""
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
    def of(mesh: Mesh, conditions: Conditions, turns: Turns, *, base_for_all: bool = True) -> "Problem":
        assert not mesh.backhaul, "it must come through planner.backhaul.planning"
        size, routes = len(mesh.relays), Routes.of(mesh, conditions)
        gateway = np.array([site.gateway for site in mesh.relays])
        joined = count_hops(routes.links, gateway, np.ones(size, np.int64), 1, NO_FAILURE) >= 0
        own = np.zeros((size, mesh.radio.slots), bool)
        for relay, held in enumerate(turns.of_relay):
            own[relay, [slot for _, slot in held]] = True
        barred, used = own.copy(), np.flatnonzero(own.any(axis=0))
        barred[:, used] |= mesh.interference @ own[:, used]
        for throttle, slots in throttles(mesh).items():
            barred[throttle, slots:] = True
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
            ladder=mesh.whole_ladder,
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

    def as_limits(self, limit: Floats, *, may_change: bool = True) -> Limits:
        """For the annealer: over every usable link or, unless they `may_change`, over the open ones."""
        routes = self.routes.every if may_change else self.routes
        loss = routes.network.loss
        prices = price(self.weight, loss[: len(loss) * bool(may_change and loss.any()), None])
        is_open = np.ones(len(loss), bool)
        return Limits(
            routes.links, self.gateway, limit.copy(), self.loads.copy(), is_open, loss, routes.twin, prices
        )

    def affording(self, level: Ints, needs: Ints, limit: Floats) -> "Problem":
        """Within these limits, raised as far as these senders need."""
        afford(limits := self.as_limits(limit), level, needs)
        return self.within(limits.of)

    @property
    def links(self) -> Graph:
        return self.routes.links

    @property
    def adjacency(self) -> sparse.csr_array:
        return self.routes.adjacency

    @cached_property
    def interference(self) -> sparse.csr_array:
        start, to = (part.view(np.int32) for part in self.clash)
        return sparse.csr_array((np.ones(len(to), bool), to, start), shape=(len(start) - 1,) * 2)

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
        return np.asarray(relays | self.interference @ relays)

    def hops(self, level: Ints, layer: int) -> Ints:
        return count_hops(self.links, self.gateway, level, layer, NO_FAILURE)

    def received(self, level: Ints) -> Ints:
        """The layers that reach each relay."""
        return flood(self.routes.network.links, level, self.top)

    def rank(self, level: Ints) -> tuple[Shortfall, ...]:
        """As `Score.rank`: smaller is better."""
        return demand.rank(self.mesh, self.ladder, self.received(level), self.asking.T, self.viewers.T)

    def floor_mbps(self, level: Ints) -> float:
        return min((-rate for rate, _ in self.rank(level)[0]), default=self.mesh.layers[-1].mbps)
