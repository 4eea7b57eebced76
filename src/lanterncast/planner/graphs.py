"""Graphs and random numbers in the form that the compiled searches use."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from lanterncast.system.native import native, native_borrowing

Ints = NDArray[np.int64]
Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
Dice = NDArray[np.uint64]
"""The state of a random generator. It is integer arithmetic, so a seed gives the same draws everywhere."""


NO_FAILURE = (-1, -1)
"""A failure is a pair: the two ends of a link, or one relay twice."""


class Graph(NamedTuple):
    """Node v's neighbours are `to[start[v] : start[v + 1]]`."""

    start: NDArray[np.uint32]
    to: NDArray[np.uint32]

    @staticmethod
    def of(matrix: sparse.csr_array) -> "Graph":
        return Graph(matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32))

    def around(self, node: int) -> NDArray[np.uint32]:
        return self.to[self.start[node] : self.start[node + 1]]


def new_dice(*seeds: int) -> Dice:
    state = np.random.SeedSequence([seed % 2**64 for seed in seeds]).generate_state(1, np.uint64)
    return state.astype(np.uint64)


@native_borrowing
def roll(dice: Dice, sides: int) -> int:
    """A number below `sides`, from the high half of a 64-bit linear congruential generator."""
    dice[0] = dice[0] * np.uint64(6364136223846793005) + np.uint64(1442695040888963407)
    return np.int64((dice[0] >> np.uint64(32)) * np.uint64(sides) >> np.uint64(32))  # type: ignore[return-value]


@native
def among(graph: Graph, keep: Flags) -> Graph:
    """The graph with only the edges between kept nodes. Nodes keep their numbers."""
    start = np.zeros_like(graph.start)
    to = np.empty_like(graph.to)
    count = 0
    for node in range(len(keep)):
        if keep[node]:
            for edge in range(graph.start[node], graph.start[node + 1]):
                to[count] = graph.to[edge]
                count += keep[graph.to[edge]]
        start[node + 1] = count
    return Graph(start, to[:count])


@native
def count_hops(links: Graph, gateway: Flags, level: Ints, layer: int, failure: tuple[int, int]) -> Ints:
    """Hops in which `layer` reaches each relay, or -1, when each relay sends `level` layers."""
    near, far = failure
    dead = near if near == far else -1
    hops = np.full(len(level), -1)
    queue = np.empty(len(level), np.int64)
    head = tail = 0
    for relay in range(len(level)):
        if gateway[relay] and relay != dead:
            hops[relay], queue[tail] = 0, relay
            tail += 1
    while head < tail:
        sender = queue[head]
        head += 1
        if level[sender] >= layer:
            deaf = far if sender == near else near if sender == far else dead
            for edge in range(links.start[sender], links.start[sender + 1]):
                relay = links.to[edge]
                if hops[relay] < 0 and relay != deaf:
                    hops[relay], queue[tail] = hops[sender] + 1, relay
                    tail += 1
    return hops
