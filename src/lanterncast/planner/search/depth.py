"""How deep a backbone is, and the short cuts that mend one that is too deep.

Every hop delays a new plan, and a relay's return after a failure.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.planner.graphs import Floats, Ints
from lanterncast.planner.local.reach import Links

BEARABLE_HOPS = 50
DETOUR = 1.4
"""Where even the best way is nearly that long, a backbone may be this many times as deep."""
NEW_SENDER_HOPS = 2
"""A short cut takes a new sender if that saves so many hops."""


def most_hops(links: Links) -> float:
    least = _ways(links, np.zeros(len(links.start) - 1))[0]
    return max(BEARABLE_HOPS, DETOUR * float(least[least < np.inf].max(initial=0)))


def depths(links: Links, level: Ints, needs: Ints) -> Floats:
    """In the highest layer that each relay needs. 0 if it does not hear that."""
    hops = np.zeros(len(level))
    for layer in np.unique(needs[needs > 0]).tolist():
        hops[needs == layer] = _ways(links, np.where(level >= layer, 0, np.inf))[0][needs == layer]
    return np.where(hops < np.inf, hops, 0)


def short_cut(links: Links, relay: int, toll: Floats) -> list[int]:
    """The senders on a quick way to the relay. `toll` is 0 for those that send already."""
    before, path = _ways(links, toll * NEW_SENDER_HOPS)[1], []
    while (relay := before[relay]) >= 0:
        path.append(relay)
    return path


def _ways(links: Links, sending: Floats) -> tuple[Floats, Ints]:
    """Each relay's least hops if senders add so many, and the relay before it on that way."""
    start, to, gateways = links
    graph = sparse.csr_array((1 + np.repeat(sending, np.diff(start)), to, start), shape=(len(sending),) * 2)
    least, before, _ = dijkstra(graph, indices=gateways, return_predecessors=True, min_only=True)
    return least, before
