"""Which relays depend on which senders: the dominators of a flood, in linear time."""

import numpy as np

from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.reach import Links
from lanterncast.system.native import native

NEIGHBOURHOOD = 32
"""Senders searched for a way round one of them."""


@native
def dependants(links: Links, sends: Flags, live: Flags, worth: Ints) -> Ints:
    """For each sender, the worth of the relays that would lose the layer if it stopped sending."""
    order, above = _dominators(links, sends, live)
    total = np.zeros(len(sends), np.int64)
    for relay in order[::-1]:
        if above[relay] >= 0:
            total[above[relay]] += total[relay] + worth[relay]
    return total


@native
def sole_senders(links: Links, sends: Flags, live: Flags) -> Ints:
    """For each relay that would lose the flood if one of its links failed, the neighbour there; else -1."""
    order, above = _dominators(links, sends, live)
    sole = above.copy()
    for relay in order:
        for other in links.to[links.start[relay] : links.start[relay + 1]]:
            if sends[other] and other != above[relay] and sole[relay] >= 0:
                while other >= 0 and other != relay and other != above[relay]:
                    other = above[other]
                if other != relay:
                    sole[relay] = -1
    return sole


@native
def needless(links: Links, level: Ints, worth: Ints, senders: Ints) -> Flags:
    """For each sender, whether its neighbourhood alone shows that nobody needs its highest layer from it.

    That costs the same in a city of any size, and spares the senders that close long rings.
    """
    start, to, gateways = links
    found, seen = np.zeros(len(senders), np.bool_), np.full(len(level), -1, np.int32)
    for position, sender in enumerate(senders):
        layer, around = level[sender], to[start[sender] : start[sender + 1]]
        queue, seen[sender], stranded = [sender][:0], position, sender in gateways
        for relay in around:
            if level[relay] >= layer and not queue:
                queue.append(relay)
                seen[relay] = position
            if level[relay] < layer and worth[layer, relay] and not stranded:
                feeders = 0
                for edge in range(start[relay], start[relay + 1]):
                    feeders += level[to[edge]] >= layer
                stranded = feeders < 2
        head = 0
        while not stranded and head < min(len(queue), NEIGHBOURHOOD):
            for edge in range(start[queue[head]], start[queue[head] + 1]):
                if seen[to[edge]] != position and level[to[edge]] >= layer:
                    seen[to[edge]] = position
                    queue.append(to[edge])
            head += 1
        for relay in around:
            stranded |= level[relay] >= layer and seen[relay] != position
        found[position] = not stranded
    return found


@native
def _dominators(links: Links, sends: Flags, live: Flags) -> tuple[Ints, Ints]:
    """For each relay, the last sender that it cannot do without, or -1; and an order with those first."""
    start, to, gateways = links
    order, count, rank, above, group = _search_senders(links, sends, live)
    senders, is_gateway = count, np.zeros(len(sends), np.bool_)
    is_gateway[gateways] = True
    for sender in order[:senders]:
        for edge in range(np.uint32(start[sender]), np.uint32(start[sender + 1])):
            relay = np.uint32(to[edge])
            if sends[relay] or is_gateway[relay]:
                continue
            if rank[relay] < 0:
                order[count], rank[relay], above[relay], group[relay] = relay, count, sender, group[sender]
                count += 1
            elif group[relay] == group[sender]:
                a, b = above[relay], sender
                while a != b and a >= 0 and b >= 0:
                    a, b = (above[a], b) if rank[a] > rank[b] else (a, above[b])
                above[relay] = min(a, b)
    return order[:count], above


@native
def _search_senders(links: Links, sends: Flags, live: Flags) -> tuple[Ints, int, Ints, Ints, Ints]:
    """Hopcroft and Tarjan's search for cut vertices, with all gateways joined at one root.

    Each group of live but dark senders is a root too, as if already relit, so that they do not look useless.
    """
    start, to, gateways = links
    size, count = len(sends), 0
    order, group = np.empty(size, np.int64), np.zeros(size, np.int64)
    rank, above, low, next_edge = np.full(size, -1), np.full(size, -1), np.full(size, size), start.copy()
    low[gateways] = -1
    for root in np.concatenate((gateways, np.flatnonzero(sends & live))):
        if rank[root] >= 0 or not sends[root]:
            continue
        order[count], rank[root], group[root], sender = root, count, (root + 1) * (low[root] >= 0), root
        count += 1
        while sender >= 0:
            edge, end = np.uint32(next_edge[sender]), np.uint32(start[sender + 1])
            while edge < end and not sends[np.uint32(to[edge])]:
                edge += np.uint32(1)
            if edge == end:
                if above[sender] >= 0:
                    low[above[sender]] = min(low[above[sender]], low[sender])
                sender = above[sender]
                continue
            other, next_edge[sender] = to[edge], edge + 1
            if rank[other] >= 0:
                low[sender] = min(low[sender], rank[other])
            else:
                order[count], rank[other], above[other], group[other] = other, count, sender, group[sender]
                count += 1
                sender = other
    for sender in order[:count]:
        if above[sender] >= 0 and low[sender] < rank[above[sender]]:
            above[sender] = above[above[sender]]
    return order, count, rank, above, group
