"""Which links can carry video, for the search and the repair alike.

A link is *usable* up to `USABLE_LOSS`. Of those, a repair gets off a *poor* one, and a *dear* one is
left out of a new search. Every poor link is dear, so a repair finds nothing to undo in a new plan.
"""

import heapq
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, minimum_spanning_tree

from lanterncast.model.mesh import Link, Losses, Mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.world import USABLE_LOSS
from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.reach import Links, flood
from lanterncast.planner.local.table import links_of

CHEAP_LOSS = 0.07
"""About the most that a layer's spare room makes good. A first plan goes round worse links."""
POOR_LOSS = 0.12
"""Going round a link that loses more, and twice what most do, costs less than the slots to repair it."""
DOUBT = 1.15
"""Slots are given, and a ladder is widened, for this many times the loss, so that noise undoes neither."""


class Network(NamedTuple):
    links: Links
    """Those that are usable, and the fewest others that join every relay which can be joined."""
    loss: Floats
    """For each entry of `links.to`."""
    live: Flags
    """Relays that `links` join to a gateway."""
    faint: Flags
    """Those of them that lie beyond a link which is not usable."""

    def over(self, kept: Flags) -> "Network":
        """With only these entries of `links.to`, which must join the same relays."""
        return self._replace(links=_only(self.links, kept), loss=self.loss[kept])

    @property
    def near(self) -> Ints:
        """For each entry of `links.to`, the link's other end."""
        return _near(self.links)

    def poor(self) -> Flags:
        """The entries of `links.to` that are much worse than most, where better links join their ends.

        The search and the repair both go round these, and take them only if the base layer has no other way.
        """
        usable = self.loss <= USABLE_LOSS
        poor = usable & (self.loss > max(POOR_LOSS, 2 * _median(self.loss[usable])))
        if not poor.any():
            return poor
        good = _only(self.links, usable & ~poor)
        part = np.where(_joined(good), -1, _parts(good))
        return np.asarray(poor & (part[self.near] == part[self.links.to]))

    def dear(self, limit: float, *, one_way_in: bool) -> Flags:
        """The poor entries, and those that lose over `limit` and are on the best way to neither end.

        Equal links into one district also make a way through it, to relays that have a better one. With
        `one_way_in`, only those from the gateways, or else from the nearest relay, are not dear.
        """
        if not (self.loss > limit).any():
            return np.zeros(len(self.loss), bool)
        near, to, size = self.near, self.links.to, len(self.live)
        worst, hops = self._best_ways()
        dear = self.loss > np.maximum(np.maximum(worst[near], worst[to]), limit)
        if one_way_in:
            inside = _only(self.links, ~dear & (worst[near] == worst[to]))
            district = _parts(inside)[np.where(worst[near] > worst[to], near, to)]
            entering = ~dear & (self.loss > limit) & (worst[near] != worst[to])
            outer = np.where(worst[near] > worst[to], to, near)
            source, first = hops[outer] * size + outer * (hops[outer] > 0), np.full(size, np.inf)
            np.minimum.at(first, district[entering], source[entering])
            dear |= entering & (source > first[district])
        return np.asarray((dear & (self.loss <= USABLE_LOSS)) | self.poor())

    def _best_ways(self) -> tuple[Floats, Ints]:
        """For each relay, the way from a gateway whose worst link loses least: that loss, and its hops."""
        start, to, gateways = self.links
        worst, hops = np.full(len(self.live), np.inf), np.zeros(len(self.live), np.int64)
        queue = [(0.0, 0, gateway) for gateway in gateways.tolist()]
        while queue:
            so_far, count, relay = heapq.heappop(queue)
            if so_far < worst[relay]:
                worst[relay], hops[relay], edges = so_far, count, slice(start[relay], start[relay + 1])
                for other, lost in zip(to[edges].tolist(), self.loss[edges].tolist(), strict=True):
                    heapq.heappush(queue, (max(so_far, lost), count + 1, other))
        return worst, hops

    def in_tree(self, parent: Ints) -> Flags:
        return _in_tree(self.links, parent)


def network_of(mesh: Mesh, conditions: Conditions, parent: Ints) -> Network:
    """Among links that are not usable it prefers those to a `parent`, so that noise moves nobody."""
    every = links_of(mesh)
    near, loss = _near(every), _loss_by_edge(mesh, conditions.losses).copy()
    loss[_edges(mesh, list(conditions.down_links))] = 1
    used = loss <= USABLE_LOSS
    links = _only(every, used)
    joined = clear = _joined(links)
    if ((loss < 1) & clear[near] & ~clear[every.to]).any():
        weight = 1 + ~used * (1 + loss / DOUBT ** _in_tree(every, parent))
        on_the_way = (loss < 1) & _joined(_only(every, loss < 1))[near]
        used |= _spanning(every, near, np.where(on_the_way, weight, 0))
        joined = _joined(links := _only(every, used))
    return Network(links, loss[used], joined & (np.diff(links.start) > 0), joined & ~clear)


def _only(links: Links, kept: Flags) -> Links:
    return Links(np.concatenate([[0], np.cumsum(kept)])[links.start], links.to[kept], links.gateways)


def _joined(links: Links) -> Flags:
    return flood(links, np.ones(len(links.start) - 1, np.int64), 1) > 0


def _parts(links: Links) -> Ints:
    graph = sparse.csr_array((np.ones(len(links.to)), links.to, links.start), (len(links.start) - 1,) * 2)
    return np.asarray(connected_components(graph, directed=False)[1])


def _near(links: Links) -> Ints:
    return np.repeat(np.arange(len(links.start) - 1), np.diff(links.start))


def _in_tree(links: Links, parent: Ints) -> Flags:
    near = _near(links)
    return np.asarray((parent[near] == links.to) | (parent[links.to] == near))


def _median(values: Floats) -> float:
    return float(np.median(values)) if values.any() else 0


@lru_cache(maxsize=2)
def _loss_by_edge(mesh: Mesh, losses: Losses) -> Floats:
    loss = np.zeros(mesh.adjacency.nnz)
    loss[_edges(mesh, [pair for pair, _ in losses])] = [rate for _, rate in losses]
    return loss


def _edges(mesh: Mesh, pairs: list[Link]) -> Ints:
    """Where these links stand in the mesh's adjacency: a row for each direction."""
    a, b = np.array(pairs, np.int64).reshape(-1, 2).T
    size = len(mesh.relays)
    return np.searchsorted(_edge_keys(mesh), [a * size + b, b * size + a])


@lru_cache(maxsize=2)
def _edge_keys(mesh: Mesh) -> Ints:
    links = links_of(mesh)
    return np.asarray(_near(links) * len(mesh.relays) + links.to)


def _spanning(links: Links, near: Ints, weight: Floats) -> Flags:
    """The edges of the lightest forest in which all gateways count as one relay. Weight 0 is no edge."""
    root = len(links.start) - 1
    ends = np.append(near, links.gateways), np.append(links.to, np.full_like(links.gateways, root))
    graph = sparse.csr_array((np.append(weight, np.full(len(links.gateways), 0.5)), ends), (root + 1,) * 2)
    graph.eliminate_zeros()
    forest = sparse.csr_array(minimum_spanning_tree(graph))
    return np.asarray((forest + forest.T)[near, links.to] > 0)
