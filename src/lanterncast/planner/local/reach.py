"""Who hears which layers, and the cheapest way to reach those who do not.

`level[v]` is how many layers relay v has slots for. A relay *hears* layer k if it is a gateway or
neighbours a relay that hears and sends it. A sender that does not hear what it has slots for is *dark*.
"""

import heapq
from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.system.native import native

STRETCH_COST = 0.15
"""A dark branch counts for this much less for each hop that its root would sink in the tree."""


class Links(NamedTuple):
    """Relay v's neighbours are `to[start[v] : start[v + 1]]`."""

    start: Ints
    to: Ints
    gateways: Ints


@native
def flood(links: Links, level: Ints, top: int) -> Ints:
    """How many layers each relay hears."""
    heard = np.zeros(len(level), np.int64)
    queue = np.empty(len(level) + 1, np.int64)
    start, to, gateways = links
    reached = 0
    for gateway in gateways:
        heard[gateway] = top
        queue[reached] = gateway
        reached += 1
    for layer in range(top, 0, -1):
        position = 0
        while position < reached:
            sender = queue[position]
            position += 1
            if min(level[sender], heard[sender]) == layer:
                for edge in range(start[sender], start[sender + 1]):
                    other = np.uint32(to[edge])
                    queue[reached] = other
                    reached += heard[other] == 0
                    heard[other] = max(heard[other], layer)
    return heard


@native
def shortfall(worth: Ints, heard: Ints) -> Ints:
    """For each layer from the base up, the worth of the relays that do not hear it."""
    total = np.zeros(len(worth) - 1, np.int64)
    for layer in range(1, len(worth)):
        for relay in range(len(heard)):
            total[layer - 1] += worth[layer, relay] * (heard[relay] < layer)
    return total


@native
def best_path(links: Links, lit: Flags, sends: Flags, cost: Floats, worth: Ints, depth: Ints) -> Ints:
    """The chain of relays, from a lit one outward, that would light the most worth for its cost.

    Dark senders pass the layer on for nothing. The result is empty if no chain of finite cost gains anything.
    """
    size = len(lit)
    group, group_worth, group_depth = _dark_groups(links, lit, sends, worth, depth)
    spent, before = np.full(size, np.inf), np.full(size, -1, np.int64)
    hops = depth.copy()
    heap = [(0.0, 0)][:0]
    for dark in range(size):
        if not lit[dark]:
            for relay in links.to[links.start[dark] : links.start[dark + 1]]:
                if lit[relay] and cost[relay] < spent[relay]:
                    spent[relay] = cost[relay]
                    heapq.heappush(heap, (cost[relay], relay))
    counted = np.full(size, -1, np.int64)
    best, best_ratio, horizon = -1, 0.0, np.inf
    while heap and heap[0][0] <= horizon:
        price, end = heapq.heappop(heap)
        if price > spent[end]:
            continue
        for other in links.to[links.start[end] : links.start[end + 1]]:
            further = price + (0.0 if sends[other] else cost[other])
            if not lit[other] and further < spent[other]:
                spent[other], before[other], hops[other] = further, end, hops[end] + 1
                heapq.heappush(heap, (further, other))
        gain, relay = 0.0, end
        while relay >= 0 and not sends[end]:
            for other in links.to[links.start[relay] : links.start[relay + 1]]:
                if not lit[other] and counted[group[other]] != end:
                    counted[group[other]] = end
                    stretch = sends[other] * max(
                        0, hops[relay] + depth[other] - 2 * group_depth[group[other]]
                    )
                    gain += group_worth[group[other]] / (1 + STRETCH_COST * stretch)
            relay = before[relay]
        if gain > best_ratio * price:
            best, best_ratio, horizon = end, gain / price, min(horizon, 5 * price)
    path = [0][:0]
    while best >= 0:
        if not sends[best]:
            path.append(best)
        best = before[best]
    return np.array(path[::-1])


@native
def _dark_groups(links: Links, lit: Flags, sends: Flags, worth: Ints, depth: Ints) -> tuple[Ints, Ints, Ints]:
    """Groups the dark senders that would light one another: each group's root, worth and least depth."""
    size = len(lit)
    group, group_worth, group_depth = np.arange(size), worth.copy(), depth.copy()
    seen, stack = lit.copy(), np.empty(size, np.int64)
    for root in range(size):
        if sends[root] and not seen[root]:
            seen[root], stack[0], height = True, root, 1
            while height:
                height -= 1
                sender = stack[height]
                for other in links.to[links.start[sender] : links.start[sender + 1]]:
                    if not seen[other]:
                        seen[other] = True
                        group_worth[root] += worth[other]
                        group_worth[other] = 0
                        if sends[other]:
                            group[other], stack[height] = root, other
                            group_depth[root] = min(group_depth[root], depth[other])
                            height += 1
    return group, group_worth, group_depth
