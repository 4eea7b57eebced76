"""The searches of a city by which `blame` finds what stands between a relay and a gateway."""

from collections.abc import Mapping
from functools import cached_property
from heapq import heapify, heappop, heappush

import numpy as np
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse.csgraph import breadth_first_order

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan, children_of, padded
from lanterncast.record.link_log import UNSET, Values
from lanterncast.record.tree import uplinks

NOBODY = -1
"""Failures are numbered from 0, in order. What was amiss from launch is nobody's doing."""

Failures = Mapping[int, int]
"""By relay."""


class City:
    """A mesh as arrays, with an *edge* for each direction of each link."""

    def __init__(self, mesh: Mesh, numbers: dict[Link, int]) -> None:
        """It adds the links that `numbers` lacks."""
        self.mesh, self.numbers, size = mesh, numbers, len(mesh.relays)
        edges = [
            (relay, other, numbers.setdefault(ends, len(numbers)), is_backhaul(ends))
            for relay, links in enumerate(mesh.links_from)
            for other, ends in links
        ]
        self.sender, self.hearer, self._link, self.is_across = (
            np.array(edges, np.intp).reshape(-1, 4).T.copy()
        )
        self._starts = np.searchsorted(self.sender, range(size + 1))
        self._gateways = np.array(mesh.gateways, np.intp)
        self._heads = np.append(self.hearer, self._gateways).astype(np.int32)
        # One more node leads to the gateways, and any edge that is out leads back to it.
        starts = np.append(self._starts, count := len(edges) + len(mesh.gateways)).astype(np.int32)
        self._graph = sparse.csr_array(
            (np.ones(count), np.zeros(count, np.int32), starts), (size + 1, size + 1)
        )

    def last_straws(
        self, unfed: Failures, relays: Failures, links: Values, carries: NDArray[np.bool_] | None
    ) -> dict[int, int]:
        """For each relay that has paths from a gateway and none left, the failure that took the last.

        Paths keep to the edges that `carries` marks. One was lost with the earliest failure on it, so this is
        a search for the widest path. It walks only among the relays that have no sound one.
        """
        size, own = len(self.mesh.relays), np.full(len(self.mesh.relays), UNSET, np.int32)
        own[list(relays)] = list(relays.values())
        widths = np.minimum(links[self._link], own[self.hearer]) if relays else links[self._link]
        feeds = np.minimum([unfed.get(gateway, UNSET) for gateway in self.mesh.gateways], own[self._gateways])
        carries = np.ones(len(widths), np.bool_) if carries is None else carries
        is_sound = np.append(carries & (widths == UNSET), feeds == UNSET)
        self._graph.indices[:] = np.where(is_sound, self._heads, np.int32(size))
        is_hurt = np.ones(size + 1, np.bool_)
        is_hurt[breadth_first_order(self._graph, size, return_predecessors=False)] = False
        leads_in = carries & is_hurt[self.hearer]
        first = np.flatnonzero(leads_in & ~is_hurt[self.sender])
        todo = [*zip((-widths[first]).tolist(), self.hearer[first].tolist(), strict=True)]
        todo += [
            (-int(feed), relay)
            for feed, relay in zip(feeds, self.mesh.gateways, strict=True)
            if is_hurt[relay]
        ]
        heapify(todo)
        found: dict[int, int] = {}
        edges = np.flatnonzero(leads_in & is_hurt[self.sender]) if todo else first
        starts = np.searchsorted(edges, self._starts).data
        hearers, narrow = self.hearer[edges].data, widths[edges].data
        while todo:
            negated, relay = heappop(todo)
            if relay not in found:
                found[relay] = -negated
                for edge in range(starts[relay], starts[relay + 1]):
                    if hearers[edge] not in found:
                        heappush(todo, (max(negated, -narrow[edge]), hearers[edge]))
        return found


class PlanInCity:
    def __init__(self, city: City, plan: Plan) -> None:
        self._city, self._plan = city, padded(plan, city.mesh)

    @cached_property
    def layers(self) -> NDArray[np.int64]:
        """Those that the plan sends over each edge."""
        city, rows = self._city, self._plan.rows
        layers = np.array([len(row.slots) for row in rows], np.int64)[city.sender]
        for edge in np.flatnonzero(city.is_across).tolist():
            layers[edge] = rows[city.sender[edge]].layers_to(city.hearer[edge])
        return layers

    def broken(self, unfed: Failures, relays: Failures, links: Values) -> dict[int, tuple[int, ...]]:
        """For each relay with any on its path down the tree, those failures, the latest first."""
        order, ends, uplink = self._tree
        feeds = np.append(links, UNSET)[uplink]
        feeds[feeds == UNSET] = NOBODY
        feeds[list(unfed)] = [unfed[relay] if uplink[relay] < 0 else feeds[relay] for relay in unfed]
        is_hit = feeds != NOBODY
        is_hit[list(relays)] = True
        found: dict[int, tuple[int, ...]] = {}
        for at in np.flatnonzero(is_hit[order]).tolist():
            relay = int(order[at])
            if failures := {relays.get(relay, NOBODY), int(feeds[relay]), *found.get(relay, ())} - {NOBODY}:
                found |= dict.fromkeys(order[at : ends[at]].tolist(), tuple(sorted(failures, reverse=True)))
        return found

    @cached_property
    def _tree(self) -> tuple[NDArray[np.int64], list[int], NDArray[np.int64]]:
        """The relays that it joins to a gateway, depth first; where each branch ends; and the links."""
        mesh, numbers, children = self._city.mesh, self._city.numbers, children_of(self._plan)
        order, todo, sizes = list[int](), list(mesh.gateways), [1] * len(mesh.relays)
        while todo:
            order.append(relay := todo.pop())
            children[relay] = [child for child in children[relay] if not mesh.relays[child].gateway]
            todo += children[relay]
        for relay in reversed(order):
            sizes[relay] += sum([sizes[child] for child in children[relay]])
        uplink = np.array([numbers.get(ends, -1) if ends else -1 for ends in uplinks(mesh, self._plan)])
        uplink[list(mesh.gateways)] = -1
        return np.array(order, np.int64), [at + sizes[relay] for at, relay in enumerate(order)], uplink
