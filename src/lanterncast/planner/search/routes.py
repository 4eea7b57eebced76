"""The links that a search may route over, and what their losses ask of the senders.

The search treats all its links alike. So it goes round lossy links by not being given them: a relay keeps one
only if no better way leads to it.
"""

import heapq
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.planner.graphs import Flags, Floats, Graph, Ints
from lanterncast.planner.local.losses import Network, network_of

DEPENDENT_SHARE = 1 / 3
"""Of a sender's neighbours, about so many hear no other sender."""


@dataclass(frozen=True)
class Routes:
    network: Network
    used: Flags
    """For each entry of `network.links.to`."""

    @staticmethod
    def of(mesh: Mesh, conditions: Conditions) -> "Routes":
        """Every usable link."""
        network = network_of(mesh, conditions, np.full(len(mesh.relays), -1))
        return Routes(network, ~_touching(network, network.faint))

    def avoiding(self, loss: float) -> "Routes":
        """Without the links that lose more, unless one is part of the best way to either of its ends."""
        if not (self.loss > loss).any():
            return self
        worst = self._worst_on_best_way
        needed = np.maximum(worst[_near(self.network)], worst[self.network.links.to])
        return replace(self, used=self.used & (self.network.loss <= np.maximum(needed, loss)))

    def with_last_resorts(self) -> "Routes":
        """With the ways to the relays that no usable link reaches."""
        return replace(self, used=self.used | _touching(self.network, self.network.faint))

    @cached_property
    def links(self) -> Graph:
        start = np.concatenate([[0], np.cumsum(self.used)])[self.network.links.start]
        return Graph(start.astype(np.uint32), self.network.links.to[self.used].astype(np.uint32))

    @cached_property
    def loss(self) -> Floats:
        """For each entry of `links.to`."""
        return self.network.loss[self.used]

    @cached_property
    def adjacency(self) -> sparse.csr_array:
        start, to = (part.astype(np.int64) for part in self.links)
        return sparse.csr_array((np.ones(len(to), bool), to, start), shape=(len(start) - 1,) * 2)

    def burden(self) -> tuple[Floats, Floats]:
        """For each relay, the loss of its worst link, and for how many such listeners it must allow."""
        near, size = _near(self.network)[self.used], len(self.network.live)
        worst = np.zeros(size)
        np.maximum.at(worst, near, self.loss)
        return worst, np.bincount(near, self.loss, size) * DEPENDENT_SHARE / np.maximum(worst, 1e-9)

    @cached_property
    def _worst_on_best_way(self) -> Floats:
        """For each relay, the least loss that the worst link of a way from a gateway can have."""
        (start, to, gateways), loss = self.network.links, self.network.loss
        worst, queue = np.full(len(start) - 1, np.inf), [(0.0, gateway) for gateway in gateways.tolist()]
        while queue:
            so_far, relay = heapq.heappop(queue)
            if so_far < worst[relay]:
                worst[relay], edges = so_far, slice(start[relay], start[relay + 1])
                for other, lost in zip(to[edges].tolist(), loss[edges].tolist(), strict=True):
                    heapq.heappush(queue, (max(so_far, lost), other))
        return worst


def _near(network: Network) -> Ints:
    """For each entry of `links.to`, the link's other end."""
    return np.repeat(np.arange(len(network.live)), np.diff(network.links.start))


def _touching(network: Network, relays: Flags) -> Flags:
    return np.asarray(relays[_near(network)] | relays[network.links.to])
