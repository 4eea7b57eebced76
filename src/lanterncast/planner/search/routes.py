"""The links that a search may route over: the usable ones that are within the senders' `limits`."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.planner.graphs import Flags, Floats, Graph, Ints
from lanterncast.planner.local.network import Network, network_of

FRAMES_PER_LOSS = 50
"""A parent that loses 2% less is worth a wait of a frame, which is about what a hop takes."""


@dataclass(frozen=True)
class Routes:
    usable: Network
    is_open: Flags
    """For each entry of `usable.links.to`."""

    @staticmethod
    def of(mesh: Mesh, conditions: Conditions) -> "Routes":
        network = network_of(mesh, conditions, np.full(len(mesh.relays), -1))
        usable = network.over(~network.faint[network.near] & ~network.faint[network.links.to])
        return Routes(usable, np.ones(len(usable.loss), bool))

    def within(self, limit: Floats) -> "Routes":
        return Routes(self.usable, self.usable.within(limit)) if self.usable.loss.any() else self

    def cleanest(self) -> "Routes":
        """Open are the clean links, and the others only where they lie on some relay's best way."""
        usable, (start, to, gateways) = self.usable, self.usable.links
        waits = FRAMES_PER_LOSS * usable.loss
        graph = sparse.csr_array((1 + waits, to, start), shape=(len(start) - 1,) * 2)
        parent = dijkstra(graph, indices=gateways, min_only=True, return_predecessors=True)[1]
        clean = FRAMES_PER_LOSS * np.maximum(usable.loss, usable.back) <= 1
        return Routes(usable, clean | usable.in_tree(parent))

    @property
    def every(self) -> "Routes":
        return self._opened or self

    @cached_property
    def _opened(self) -> "Routes | None":
        """Never itself, since a planner's process seldom collects cycles."""
        return None if self.is_open.all() else Routes(self.usable, np.ones_like(self.is_open))

    @cached_property
    def network(self) -> Network:
        """With only the open links."""
        return self.usable.over(self.is_open)

    @cached_property
    def links(self) -> Graph:
        start, to, _ = self.network.links
        return Graph(start.astype(np.uint32), to.astype(np.uint32))

    @cached_property
    def adjacency(self) -> sparse.csr_array:
        start, to, _ = self.network.links
        return sparse.csr_array((np.ones(len(to), bool), to, start), shape=(len(start) - 1,) * 2)

    @cached_property
    def twin(self) -> Ints:
        """For each entry of `links.to`, the one for the way back."""
        return np.argsort(self.links.to, kind="stable")

    def worst(self, chosen: Flags | None = None) -> Floats:
        """For each relay, the worst loss among its open links, or the `chosen` ones."""
        network, worst = self.network, np.zeros(len(self.network.live))
        np.maximum.at(worst, network.near, network.loss if chosen is None else network.loss * chosen)
        return worst
