"""Parents for a set of senders, changing as few as possible.

`loss` is by entry of `links.to`, on the way *from* that neighbour.
"""

import heapq

import numpy as np

from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.reach import Links
from lanterncast.system.native import native

LEAST_SHORTCUT = 4
"""Hops that a new parent must save to be worth a changed row."""


def levels_for(parent: Ints, needs: Ints) -> Ints:
    """What each relay must send for everyone below it to get what they need."""
    above, needed = parent.tolist(), [0] * len(needs)
    for relay in np.argsort(-needs, kind="stable").tolist():
        sender, need = above[relay], int(needs[relay])
        while sender >= 0 and needed[sender] < need:
            needed[sender], sender = need, above[sender]
    return np.array(needed, np.int64)


@native
def walk_down(links: Links, parent: Ints, level: Ints, top: int) -> tuple[Ints, Ints]:
    """For each relay, the layers that reach it down the tree over these links, and its depth (else 0)."""
    gets, depth = np.zeros(len(parent), np.int64), np.zeros(len(parent), np.int64)
    queue = list(links.gateways)
    for gateway in queue:
        gets[gateway] = top
    position = 0
    while position < len(queue):
        sender = queue[position]
        position += 1
        if level[sender]:
            for child in links.to[links.start[sender] : links.start[sender + 1]]:
                if parent[child] == sender:
                    gets[child], depth[child] = min(gets[sender], level[sender]), depth[sender] + 1
                    queue.append(child)
    return gets, depth


@native
def attach(
    links: Links, loss: Floats, parent: Ints, level: Ints, needs: Ints, turn: Ints, attached: Flags
) -> None:
    """Gives each relay with `needs` above 0 an attached parent that sends so many layers.

    A branch follows its root without a change. When no branch can, the neighbour of the attached part with
    the lowest `turn` takes a new parent, so a cut branch is entered as near its root as can be.
    """
    waiting = [(0, 0)][:0]
    queued = attached.copy()
    fresh = [int(relay) for relay in np.flatnonzero(attached)]
    while fresh or waiting:
        if not fresh:
            relay = heapq.heappop(waiting)[1]
            if attached[relay]:
                continue
            best, merit = -1, -1.0
            for edge in range(links.start[relay], links.start[relay + 1]):
                if attached[links.to[edge]] and level[links.to[edge]] - loss[edge] > merit:
                    best, merit = links.to[edge], level[links.to[edge]] - loss[edge]
            parent[relay], attached[relay] = best, True
            fresh.append(relay)
        sender = fresh.pop()
        if level[sender]:
            for other in links.to[links.start[sender] : links.start[sender + 1]]:
                if not attached[other] and 0 < needs[other] <= level[sender]:
                    if parent[other] == sender:
                        attached[other] = True
                        fresh.append(other)
                    elif not queued[other]:
                        queued[other] = True
                        heapq.heappush(waiting, (turn[other], other))


@native
def straighten(links: Links, parent: Ints, level: Ints, top: int, moves: int) -> None:
    """Moves up to `moves` senders to a parent much nearer a gateway, undoing the detours of past repairs."""
    for _ in range(moves):
        gets, depth = walk_down(links, parent, level, top)
        mover, to, most = -1, -1, LEAST_SHORTCUT - 1
        for relay in np.flatnonzero(level * depth):
            for edge in range(links.start[relay], links.start[relay + 1]):
                other = links.to[edge]
                saved = depth[relay] - depth[other] - 1
                if saved > most and min(gets[other], level[other]) >= gets[relay]:
                    mover, to, most = int(relay), other, saved
        if mover < 0:
            return
        parent[mover] = to


@native
def relieve(links: Links, loss: Floats, unpaid: Ints, parent: Ints, level: Ints, top: int) -> None:
    """Moves each child whose link costs `unpaid` slots to a sender of as many layers that lacks fewer."""
    gets, depth = walk_down(links, parent, level, top)
    for relay in np.flatnonzero(depth):
        first, last = links.start[relay], links.start[relay + 1]
        best = first + (links.to[first:last] == parent[relay]).argmax()
        for edge in range(first, last if unpaid[best] else first):
            other = links.to[edge]
            cheaper = (unpaid[edge], loss[edge]) < (
                unpaid[best],
                loss[best] * (links.to[best] != parent[relay]),
            )
            if (
                cheaper
                and min(gets[other], level[other]) >= gets[relay]
                and not is_below(parent, other, int(relay))
            ):
                best = edge
        parent[relay] = links.to[best]


@native
def is_below(parent: Ints, relay: int, above: int) -> bool:
    """`relay` must lead back to a gateway."""
    while relay >= 0 and relay != above:
        relay = parent[relay]
    return relay >= 0
