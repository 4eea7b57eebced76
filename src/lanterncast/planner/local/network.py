"""Which links can carry video, for the search and the repair alike.

A link is *usable* if it loses at most `USABLE_LOSS` each way, and *weak* up to `WEAK_LOSS`. Video takes any
usable link whose price its sender can pay. It takes others only to relays that no usable link reaches.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, minimum_spanning_tree

from lanterncast.model.mesh import USABLE_LOSS, WEAK_LOSS, Losses, Mesh, Way
from lanterncast.model.plan import Conditions
from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.reach import Links, flood
from lanterncast.planner.local.table import links_of
from lanterncast.planner.price import as_shared, price

FEW_LINKS = 3
"""A relay with more usable links than this is less likely to be the child of each neighbour."""


class Network(NamedTuple):
    links: Links
    """Those that are usable, and the fewest others that join every relay which can be joined."""
    loss: Floats
    """For each entry of `links.to`, the loss that is paid for on the way there (`price.as_shared`)."""
    back: Floats
    """The same on the way back."""
    live: Flags
    """Relays that `links` join to a gateway."""
    faint: Flags
    """Those of them that lie beyond a link which is not usable."""
    ways_in: Ints = np.zeros((2, 0), np.int64)
    """Every such link that is up and leads from a live relay to a faint one: a row for each of those ends."""

    def over(self, kept: Flags) -> "Network":
        """With only these entries of `links.to`."""
        return self._replace(links=only(self.links, kept), loss=self.loss[kept], back=self.back[kept])

    @property
    def near(self) -> Ints:
        """For each entry of `links.to`, the link's other end."""
        return np.repeat(np.arange(len(self.live)), np.diff(self.links.start))

    @property
    def hopeless(self) -> Flags:
        """The faint relays that lie beyond a link which is not even weak."""
        return self.faint & ~_joined(only(self.links, np.maximum(self.loss, self.back) <= WEAK_LOSS))

    def within(self, limit: Floats) -> Flags:
        """The entries of `links.to` that lose no more, either way, than the sending end's limit."""
        return (self.loss <= limit[self.near]) & (self.back <= limit[self.links.to])

    def in_tree(self, parent: Ints) -> Flags:
        near, to = self.near, self.links.to
        return np.asarray((parent[near] == to) | (parent[to] == near))

    def paid_for(self, parent: Ints, level: Ints, held: Ints, ladder: Ints) -> Flags:
        """The entries of `links.to` that would cost no sender a slot more, and those that mend the tree."""
        near, to, size = self.near, self.links.to, len(level)
        sent = np.cumsum(ladder)[level]
        there, back = (
            price(sent[near], self.loss.clip(0, WEAK_LOSS)),
            price(sent[to], self.back.clip(0, WEAK_LOSS)),
        )
        down, due = (parent[to] == near) & (level[near] > 0), held.copy()
        np.maximum.at(due, near[down], (there * ~self.faint[to])[down])
        tree = sparse.csr_array((np.ones(down.sum()), (near[down], to[down])), (size, size))
        piece = connected_components(tree, directed=False)[1]
        piece[np.isin(piece, piece[self.links.gateways])] = -1
        paid = ((there <= due[near]) & (back <= due[to])) | self.faint[near] | self.faint[to]
        return np.asarray(paid | self.in_tree(parent) | (piece[near] != piece[to]))


def network_of(mesh: Mesh, conditions: Conditions, parent: Ints) -> Network:
    """Among weak links of one price it prefers those to a `parent`, so that noise moves nobody."""
    nobody = np.zeros(len(parent), bool)
    worse, loss, back = map(np.copy, _loss_by_edge(mesh, conditions.losses, conditions.lesser_losses))
    every = Network(links_of(mesh), loss, back, nobody, nobody)
    is_bad, down = worse > USABLE_LOSS, _edges(mesh, list(conditions.down_links))
    worse[down], is_bad[down] = 1, False
    near, used = every.near, worse <= USABLE_LOSS
    joined = clear = _joined((network := every.over(used)).links)
    if ((worse < 1) & clear[near] & ~clear[every.links.to]).any():
        slots = price(np.ones_like(near), worse.clip(0, WEAK_LOSS))
        weight = 1 + ~used * (slots + (worse > WEAK_LOSS) + worse * ~every.in_tree(parent))
        on_the_way = (worse < 1) & _joined(only(every.links, worse < 1))[near]
        network = every.over(used | _spanning(every.links, near, np.where(on_the_way, weight, 0)))
        joined = _joined(network.links)
    live, faint, far = joined & (np.diff(network.links.start) > 0), joined & ~clear, every.links.to
    leads_in = is_bad & live[near] & faint[far]
    return network._replace(live=live, faint=faint, ways_in=np.array([near[leads_in], far[leads_in]]))


def only(links: Links, kept: Flags) -> Links:
    return Links(np.concatenate([[0], np.cumsum(kept)])[links.start], links.to[kept], links.gateways)


def _joined(links: Links) -> Flags:
    return flood(links, np.ones(len(links.start) - 1, np.int64), 1) > 0


@lru_cache(maxsize=2)
def _loss_by_edge(mesh: Mesh, losses: Losses, lesser: Losses) -> tuple[Floats, Floats, Floats]:
    """The loss in each link's worse direction, and the losses that are paid for there and back."""
    worse, (near, to) = np.zeros(mesh.adjacency.nnz), np.divmod(_edge_keys(mesh), len(mesh.relays))
    worse[_edges(mesh, [pair for pair, _ in losses])] = [rate for _, rate in losses]
    loss, there = worse.copy(), _edges(mesh, [way for way, _ in lesser])[0]
    loss[there] = np.minimum(loss[there], [rate for _, rate in lesser])
    usable = worse <= USABLE_LOSS
    choices = np.bincount(near[usable], minlength=len(mesh.relays))[to[usable]]
    shared = as_shared(near[usable], loss[usable], np.minimum(1, FEW_LINKS / choices))
    loss[usable] = shared.clip(0, WEAK_LOSS)
    return worse, loss, loss[np.argsort(to, kind="stable")]


def _edges(mesh: Mesh, pairs: list[Way]) -> Ints:
    """Where these links stand in the mesh's adjacency: a row for each direction."""
    a, b = np.array(pairs, np.int64).reshape(-1, 2).T
    size = len(mesh.relays)
    return np.searchsorted(_edge_keys(mesh), [a * size + b, b * size + a])


@lru_cache(maxsize=2)
def _edge_keys(mesh: Mesh) -> Ints:
    return np.asarray(np.ravel_multi_index(mesh.adjacency.nonzero(), mesh.adjacency.shape))


def _spanning(links: Links, near: Ints, weight: Floats) -> Flags:
    """The edges of the lightest forest in which all gateways count as one relay. Weight 0 is no edge."""
    root = len(links.start) - 1
    ends = np.append(near, links.gateways), np.append(links.to, np.full_like(links.gateways, root))
    graph = sparse.csr_array((np.append(weight, np.full(len(links.gateways), 0.5)), ends), (root + 1,) * 2)
    graph.eliminate_zeros()
    forest = sparse.csr_array(minimum_spanning_tree(graph))
    return np.asarray((forest + forest.T)[near, links.to] > 0)
