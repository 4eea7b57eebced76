"""Who has a path to a gateway, and whose paths all cross one relay. That needs no plan, so it is quick.

The head-end is one more node, joined to each gateway. Every change then adds one edge: a gateway's is to the
head-end, and a new roof's joins its two ends, since whatever depends on it depends on one of those too.
"""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, shortest_path

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.score import all_unusable, unusable_links
from lanterncast.planner.graphs import Floats, Ints
from lanterncast.planner.what_if import cut_off_by_each
from lanterncast.tools.advice.changes import Change

FAILURE_WEIGHT = 0.25
"""What an access point that outlives the worst failure counts for, beside one that becomes reachable."""


class Reach(NamedTuple):
    """Each figure counts access points."""

    reachable: int
    cut_off: int
    """At other relays, by the death of the one that cuts off most."""
    weakest: int
    """That relay."""
    exposure: int
    """The sum of the squares of what each relay's death cuts off. It tells equal `cut_off`s apart."""

    @property
    def worth(self) -> float:
        return self.reachable + FAILURE_WEIGHT * (self.reachable - self.cut_off)


class Paths:
    """The graph of usable links, backhaul included."""

    def __init__(self, start: Ints, to: Ints, points: Ints) -> None:
        self._start, self._to, self.points, self.head_end = start, to, points, len(points) - 1

    @staticmethod
    def of(mesh: Mesh) -> "Paths":
        now, size = Conditions.of(mesh), len(mesh.relays)
        edges = [*set(mesh.links) - unusable_links(now), *((g, size) for g in mesh.gateways)]
        edges += {each.name for each in mesh.backhaul} - all_unusable(mesh, now)
        ends = np.array(edges + [edge[::-1] for edge in edges]).T
        graph = sparse.csr_array((np.ones(ends.shape[1]), tuple(ends)), shape=(size + 1, size + 1))
        points = np.array([*map(len, mesh.access_points_at), 0], np.int64)
        return Paths(graph.indptr.astype(np.int64), graph.indices.astype(np.int64), points)

    def ends(self, change: Change) -> tuple[int, int]:
        return change.relays[0], self.head_end if change.kind == "gateway" else change.relays[1]

    def after(self, changes: Iterable[Change]) -> "Paths":
        start, to = self._start.copy(), self._to
        for low, high in map(self.ends, changes):
            to = np.concatenate(
                (to[: start[low]], [high], to[start[low] : start[high]], [low], to[start[high] :])
            )
            start[low + 1 :] += 1
            start[high + 1 :] += 1
        return Paths(start, to, self.points)

    @cached_property
    def reach(self) -> Reach:
        behind = cut_off_by_each(self._start, self._to, self.head_end, self.points)
        relays = behind[:-1]
        return Reach(int(behind[-1]), int(relays.max()), int(relays.argmax()), int(relays @ relays))

    def parts(self, without: int | None = None) -> Ints:
        """Labels that are equal for nodes that are joined, with 0 for the head-end's."""
        graph = self._graph
        if without is not None:
            kept = sparse.diags_array((np.arange(len(self.points)) != without).astype(float))
            graph = kept @ graph @ kept
        count, labels = connected_components(graph)
        return np.asarray((labels - labels[-1]) % count)

    def ways_with_gateway(self, relays: list[int]) -> Floats:
        """For each as one more gateway, the sum of the squared hops to the access points."""
        graph, size = self._graph[:-1, :-1], self.head_end
        hops = np.minimum(shortest_path(self._graph, unweighted=True, indices=size)[:-1] - 1, size)
        from_each = shortest_path(graph, unweighted=True, indices=relays)
        return np.asarray(np.minimum(from_each, hops) ** 2 @ self.points[:-1])

    @cached_property
    def _graph(self) -> sparse.csr_array:
        shape = (len(self.points),) * 2
        return sparse.csr_array((np.ones(len(self._to)), self._to, self._start), shape=shape, copy=True)
