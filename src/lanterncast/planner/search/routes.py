"""The links that a search may route over, and what their losses ask of the senders.

The search treats all its links alike. So it goes round lossy links by not being given them: a relay keeps one
only if no better way leads to it.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.planner.graphs import Flags, Floats, Graph
from lanterncast.planner.local.network import Network, network_of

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

    def avoiding(self, loss: float, *, one_way_in: bool = False) -> "Routes":
        """Without the links that are `Network.dear`."""
        dear = self.network.dear(loss, one_way_in=one_way_in)
        return replace(self, used=self.used & ~dear) if dear.any() else self

    def with_every_usable(self) -> "Routes":
        return replace(self, used=~_touching(self.network, self.network.faint))

    def with_last_resorts(self) -> "Routes":
        """With the ways to the relays that no usable link reaches."""
        network = self.network
        ways = _touching(network, network.faint) & ~network.poor()
        return replace(self, used=self.used | ways)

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
        near, size = self.network.near[self.used], len(self.network.live)
        worst = np.zeros(size)
        np.maximum.at(worst, near, self.loss)
        return worst, np.bincount(near, self.loss, size) * DEPENDENT_SHARE / np.maximum(worst, 1e-9)


def _touching(network: Network, relays: Flags) -> Flags:
    return np.asarray(relays[network.near] | relays[network.links.to])
