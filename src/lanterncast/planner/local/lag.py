"""How far a backbone lets video fall behind, and the short cuts that mend that.

Every hop waits for its repairs, and a long path takes long to join after a switch. So a path's *lag* is the
sum of its links' losses, with a little for each link that loses nothing. Pictures grow late beyond 1.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.reach import Links

LEAST_HOP_LAG = 0.02
SWITCH_LAG = 1.8
"""A switch puts a relay's new path behind its old one, and lossy senders have no idle slots to catch up in.
So in a plan that follows another, loss counts so many times."""
DETOUR = 1.4
"""Where even the best way lags too much, a backbone may lag this many times as much."""
NEW_SENDER_HOPS = 2
"""A short cut takes a new sender if that saves so many hops."""


class Lag:
    def __init__(self, links: Links, loss: Floats, joined: Flags, *, switching: bool) -> None:
        self._links = links
        self._hops = np.maximum(loss * (SWITCH_LAG if switching else 1), LEAST_HOP_LAG)
        best = self._ways(np.zeros(len(joined)))[0]
        self._most = max(1, DETOUR * float(best[joined].max(initial=0)))

    def shares(self, level: Ints, needs: Ints) -> Floats:
        """Of what is bearable, in the highest layer that each relay needs. 0 if it does not hear that."""
        lag = np.zeros(len(level))
        for layer in np.unique(needs[needs > 0]).tolist():
            lag[needs == layer] = self._ways(np.where(level >= layer, 0, np.inf))[0][needs == layer]
        return np.where(lag < np.inf, lag / self._most, 0)

    def with_short_cut(self, level: Ints, relay: int, layer: int, toll: Floats) -> Ints:
        """These levels, raised along a quicker way to the relay. A new sender costs its `toll` times more."""
        before = self._ways((level < layer) * toll * NEW_SENDER_HOPS * LEAST_HOP_LAG)[1]
        level = level.copy()
        while (relay := before[relay]) >= 0:
            level[relay] = max(level[relay], layer)
        return level

    def _ways(self, sending: Floats) -> tuple[Floats, Ints]:
        """Each relay's least lag if senders add so much, and the relay before it on that way."""
        start, to, gateways = self._links
        lag = self._hops + np.repeat(sending, np.diff(start))
        graph = sparse.csr_array((lag, to, start), shape=(len(sending),) * 2)
        least, before, _ = dijkstra(graph, indices=gateways, return_predecessors=True, min_only=True)
        return least, before
