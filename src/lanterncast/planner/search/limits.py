"""A sender's *limit* is the worst loss that it has slots for. The search chooses it, as it does its level.

A link is *open* while it is within the limits of both its ends, and a relay that sends nothing has none. So a
branch can be fed from either end, and the searches need not know which way a link will be crossed.
"""

import heapq
from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Flags, Floats, Graph, Ints
from lanterncast.system.native import native, native_borrowing

NO_LIMIT = 1.0


class Limits(NamedTuple):
    links: Graph
    gateway: Flags
    of: Floats
    """By relay."""
    loads: Ints
    """Relay by level: its slots."""
    is_open: Flags
    """For each entry of `links.to`, like all that follow."""
    loss: Floats
    twin: Ints
    """The entry for the way back."""
    price: Ints
    """By level too. It is empty if no limit may change."""


@native_borrowing
def within(limits: Limits, edge: int, limit: float, other: int) -> bool:
    """Whether a link to `other` is open, if its near end has this limit."""
    return bool(limits.loss[edge] <= limit and limits.loss[limits.twin[edge]] <= limits.of[other])


@native_borrowing
def dearest(limits: Limits, relay: int, level: int, slots: int) -> int:
    """The lossiest of a relay's links that so many slots pay for, or -1."""
    links, found = limits.links, -1
    for edge in range(links.start[relay], links.start[relay + 1]):
        if limits.price[edge, level] <= slots and (found < 0 or limits.loss[edge] > limits.loss[found]):
            found = np.int64(edge)  # type: ignore[assignment]
    return found


@native_borrowing
def set_limit(limits: Limits, relay: int, limit: float) -> None:
    links, limits.of[relay] = limits.links, limit
    for edge in range(links.start[relay], links.start[relay + 1]):
        limits.is_open[edge] = limits.is_open[limits.twin[edge]] = within(limits, edge, limit, links.to[edge])


@native_borrowing
def pay_for(limits: Limits, relay: int, edge: int) -> None:
    """Makes this link's loss the relay's limit, and its price the relay's load."""
    set_limit(limits, relay, limits.loss[edge])
    for level in range(limits.price.shape[1]):
        limits.loads[relay, level] = limits.price[edge, level]


@native
def afford(limits: Limits, level: Ints, needs: Ints) -> None:
    """Raises limits, the cheapest first, until open links bring each relay what it needs and sends.

    Each limit also goes as high as its slots allow. A sender that had none starts from its best link.
    """
    price, twin, (start, to) = limits.price, limits.twin, limits.links
    if not len(price):
        return
    for relay in range(len(level)):
        if not level[relay] or start[relay] == start[relay + 1]:
            set_limit(limits, relay, NO_LIMIT)
            continue
        slots = price[start[relay] : start[relay + 1], level[relay]].min()
        for edge in range(start[relay], start[relay + 1]):
            if limits.loss[edge] <= limits.of[relay] < NO_LIMIT:
                slots = max(slots, price[edge, level[relay]])
        pay_for(limits, relay, dearest(limits, relay, level[relay], slots))
    lit, waiting = limits.gateway.copy(), [(0.0, 0)][:0]
    for layer in range(level.max(), 0, -1):
        fresh: list[int] = list(np.flatnonzero(lit & (level >= layer)))
        while fresh or waiting:
            if fresh:
                sender = fresh.pop()
                for edge in range(np.int64(start[sender]), np.int64(start[sender + 1])):
                    if not lit[to[edge]] and max(level[to[edge]], needs[to[edge]]) >= layer:
                        extra = _extra(limits, level, edge) + _extra(limits, level, twin[edge])
                        heapq.heappush(waiting, (extra + limits.loss[edge], edge))
                continue
            edge = heapq.heappop(waiting)[1]
            if lit[to[edge]]:
                continue
            lit[to[edge]] = True
            for way in (edge, twin[edge]):
                end: int = np.int64(to[twin[way]])  # type: ignore[assignment]
                extra = _extra(limits, level, way)
                if extra:
                    pay_for(limits, end, dearest(limits, end, level[end], price[way, level[end]]))
                if level[end] >= layer and (extra or way != edge):
                    fresh.append(end)


@native_borrowing
def _extra(limits: Limits, level: Ints, edge: int) -> int:
    """The slots that a link's near end lacks to pay for it."""
    relay = limits.links.to[limits.twin[edge]]
    return int(max(0, limits.price[edge, level[relay]] - limits.loads[relay, level[relay]]))
