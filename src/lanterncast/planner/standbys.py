"""The reserve: senders that are needless until a relay or link fails, and then keep a layer flowing.

A relay takes each packet from whichever neighbour sends it first, so a layer survives a failure if its
remaining senders still join a gateway to everyone. Standbys guard the base layer of every relay. Rings guard
the floor, but only of large branches.
"""

from collections.abc import Callable, Iterator
from functools import cached_property
from typing import Protocol

import numpy as np

from lanterncast.planner import work
from lanterncast.planner.graphs import NO_FAILURE, Flags, Graph, Ints, count_hops
from lanterncast.planner.local.dependence import dependants, sole_senders
from lanterncast.planner.local.reach import Links
from lanterncast.system.native import native

BRIDGE = 1 << 20
"""The merit of reaching a dark sender, which lights its whole branch."""
SECOND_SENDER = 24
"""The merit lost by a bridge of two senders. Lighting a relay, or saving a hop, is worth 4."""
BRIDGES_TRIED = 12
RING_SHARE = 30
"""A ring is standbys for the whole floor, where a failure would take it from over one relay in this many."""
SMALLEST_RING = 4
"""No ring is closed for so few relays, however small the mesh."""

Build = Callable[[list[list[int]]], bool]
"""Makes the relays of one of these bridges send, the best for which it finds slots. It says if it could."""


class Senders(Protocol):
    level: Ints


class Standbys:
    """Guards the `counted` relays, over these links, against any one failure."""

    def __init__(self, links: Links, live: Flags, counted: Flags) -> None:
        self._links, self._live, self._counted, self._each = links, live, counted, counted.astype(np.int64)
        self._ring = max(SMALLEST_RING, int(counted.sum()) // RING_SHARE)
        self._graph = Graph(links.start.astype(np.uint32), links.to.astype(np.uint32))

    def gaps(self, level: Ints, layer: int) -> int:
        """Summed over all single failures: the relays that would lose the layer but still have a path."""
        cut_off = self._cut_off(level, layer, self._ring * (layer > 1))
        return int(cut_off.sum() + (layer == 1 and (self._sole_links(level) >= 0).sum()))

    def guard(
        self, senders: Senders, layer: int, build: Build, *, trunks_only: bool = False
    ) -> Iterator[bool]:
        """Builds bridges round one failure after another, worst first. Yields whether each is guarded."""
        tolerated, untried = self._ring * (trunks_only or layer > 1), np.ones_like(self._live)
        while (cut_off := self._cut_off(senders.level, layer, tolerated) * untried).any():
            untried[sender := int(cut_off.argmax())] = False
            yield self._mend(senders, layer, (sender, sender), tolerated, build)
        if not tolerated:
            for relay, sender in enumerate(self._sole_links(senders.level).tolist()):
                if sender >= 0:
                    yield self._mend(senders, layer, (sender, relay), 0, build)

    def hops(self, level: Ints, layer: int, failure: tuple[int, int] = NO_FAILURE) -> Ints:
        work.count("floods")
        return count_hops(self._graph, self._gateway, level, layer, failure)

    def _mend(
        self, senders: Senders, layer: int, failure: tuple[int, int], tolerated: int, build: Build
    ) -> bool:
        """Lights what a failure darkens, from its edge, while there is room."""
        depth = self.hops(senders.level, layer)
        at_risk = self._counted & (depth >= 0) & (self.hops(self._each, 1, failure) >= 0)
        while (
            np.count_nonzero(dark := at_risk & ((hops := self.hops(senders.level, layer, failure)) < 0))
            > tolerated
        ):
            merit, second = _bridges(self._graph, senders.level >= layer, hops, dark, depth, failure)
            firsts = np.flatnonzero(merit > (BRIDGE // 2 if tolerated else 0))
            firsts = firsts[np.argsort(-merit[firsts], kind="stable")][:BRIDGES_TRIED]
            if not build([[int(r) for r in (first, second[first]) if r >= 0] for first in firsts]):
                return False
        return True

    @cached_property
    def _gateway(self) -> Flags:
        return np.isin(np.arange(len(self._live)), self._links.gateways)

    @cached_property
    def _cut_off_anyway(self) -> Ints:
        return dependants(self._links, self._live, self._live, self._each)

    @cached_property
    def _has_other_link(self) -> Flags:
        return (sole_senders(self._links, self._live, self._live) < 0) & self._counted

    def _cut_off(self, level: Ints, layer: int, tolerated: int) -> Ints:
        """For each sender, the relays that its failure would needlessly cut off, if that is too many."""
        work.count("floods")
        cut_off = dependants(self._links, level >= layer, self._live, self._each) - self._cut_off_anyway
        return np.where(cut_off > tolerated, cut_off, 0)

    def _sole_links(self, level: Ints) -> Ints:
        """For each relay whose base layer needlessly hangs by one link, the far end; else -1."""
        return np.where(self._has_other_link, sole_senders(self._links, level > 0, self._live), -1)


@native
def _bridges(
    links: Graph, sends: Flags, hops: Ints, dark: Flags, depth: Ints, failure: tuple[int, int]
) -> tuple[Ints, Ints]:
    """For each lit, idle relay: the merit of making it send, and a dark one to send after it (or -1).

    The best bridge lands deep in the dark branch from near a gateway: it closes a long ring, which protects
    every sender on it, and it is a short cut as well.
    """
    merit, second = np.zeros(len(dark), np.int64), np.full(len(dark), -1)
    near, far = failure
    bridged = np.zeros(len(dark), np.int64)
    for relay in range(len(dark)):
        if not dark[relay]:
            continue
        landing = depth[relay] * 4 if sends[relay] else -BRIDGE
        for edge in range(links.start[relay], links.start[relay + 1]):
            other = links.to[edge]
            if dark[other] and sends[other] and not sends[relay]:
                landing = max(landing, depth[other] * 4 - SECOND_SENDER)
        for edge in range(links.start[relay], links.start[relay + 1]):
            first = links.to[edge]
            cut = (first == near and relay == far) or (first == far and relay == near)
            if hops[first] < 0 or sends[first] or cut:
                continue
            merit[first] += 4
            worth = BRIDGE + landing - hops[first] * 4
            if worth > bridged[first]:
                bridged[first], second[first] = worth, -1 if sends[relay] else relay
    for relay in range(len(dark)):
        if merit[relay]:
            merit[relay] += bridged[relay]
            for edge in range(links.start[relay], links.start[relay + 1]):
                other, senders = links.to[edge], 0
                for onward in range(links.start[other], links.start[other + 1]):
                    senders += sends[links.to[onward]]
                merit[relay] += senders == 1
    return merit, second
