"""Standbys: extra senders that keep a layer flowing, with no message, when one relay or link fails.

A relay takes each packet from whichever neighbour sends it first, so a layer survives a failure if its
remaining senders still join a gateway to everyone. Each failure is tried in turn, nearest the gateways
first, and whatever it darkens is lit again from the edge.
"""

from dataclasses import replace

import numpy as np

from lanterncast.planner.graphs import Dice, Flags, Graph, Ints
from lanterncast.planner.search.schedule import SQUEEZES, Schedule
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


def ring_tolerance(relays: int) -> int:
    """How many of a mesh's joined relays one failure may take the floor from, before a ring is due."""
    return max(SMALLEST_RING, relays // RING_SHARE)


def add_standbys(
    schedule: Schedule, layer: int, dice: Dice, *, tolerated: int = 0, squeezes: int = SQUEEZES
) -> None:
    """Adds senders of `layer` until no one failure darkens over `tolerated` relays, as far as they fit."""
    links, mender = schedule.problem.links, _Mender(schedule, layer, dice, tolerated, squeezes)
    senders = np.flatnonzero(schedule.level >= layer)
    for sender in senders[np.argsort(mender.depth[senders], kind="stable")].tolist():
        stranded = mender.mend((sender, sender))
        # A relay that can do without this sender can do without its link to it.
        for relay in links.around(sender).tolist():
            if relay in stranded and len(links.around(relay)) > 1:
                mender.mend((sender, relay))


def add_base_standbys(schedule: Schedule, dice: Dice) -> None:
    """Over the search's links, and then over the usable ones that it goes round: those beat darkness."""
    add_standbys(schedule, 1, dice)
    problem, every = schedule.problem, schedule.problem.routes.every
    if every is not problem.routes:
        wide = Schedule(replace(problem, routes=every), schedule.level, schedule.held)
        add_standbys(wide, 1, dice)
        schedule.level = np.minimum(wide.level, problem.received(wide.level))
        schedule.held = wide.held & (schedule.level > 0)[:, None]


class _Mender:
    def __init__(self, schedule: Schedule, layer: int, dice: Dice, tolerated: int, squeezes: int) -> None:
        self.schedule, self.layer, self.dice, self.tolerated = schedule, layer, dice, tolerated
        self.depth = schedule.problem.hops(schedule.level, layer)
        self.squeezes_left = squeezes

    def mend(self, failure: tuple[int, int]) -> set[int]:
        """Lights what a failure darkens, while there is room. Returns any that no bridge could reach."""
        problem = self.schedule.problem
        while True:
            level = self.schedule.level
            hops = problem.hops(level, self.layer, failure)
            dark = (hops < 0) & (self.depth >= 0)
            dark[failure[0]] &= failure[0] != failure[1]
            if np.count_nonzero(dark) <= self.tolerated:
                return set()
            merit, second = _bridges(problem.links, level >= self.layer, hops, dark, self.depth, failure)
            firsts = np.flatnonzero(merit > (BRIDGE // 2 if self.tolerated else 0))
            firsts = firsts[np.argsort(-merit[firsts], kind="stable")][:BRIDGES_TRIED]
            if not self._build([[int(r) for r in (first, second[first]) if r >= 0] for first in firsts]):
                return set() if len(firsts) else set(np.flatnonzero(dark).tolist())

    def _build(self, bridges: list[list[int]]) -> bool:
        """Builds the best bridge for which there is room, or else makes room for one."""
        schedule, barred = self.schedule, self.schedule.problem.barred
        if any(schedule.grant(bridge, self.layer, barred) for bridge in bridges):
            return True
        for bridge in bridges[: min(3, self.squeezes_left)]:
            self.squeezes_left -= 1
            if schedule.squeeze_in(bridge, self.layer, barred, self.dice):
                return True
        return False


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
