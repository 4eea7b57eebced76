"""Crowds: sets of relays that all interfere with each other, so that their slots must add up within a frame.

A city has far too many to list. The search keeps only those that it has lately overfilled, each with a
price for every slot of excess.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Dice, Flags, Graph, Ints, among, roll
from lanterncast.system.native import native, native_borrowing

PATIENCE_STEPS = 150
SENDER_PULL = 64
"""How much more a sender's slot draws a growing crowd toward it than an idle relay does."""


class Crowds(NamedTuple):
    of_relay: Graph
    excess: Ints
    """Slots that the members send, less those that they have room for."""
    price: Ints
    toll: int
    """Slots added to any excess at all: even one slot too many takes a whole sender to cure."""


class CrowdPool:
    def __init__(self, clash: Graph, toll: int = 0) -> None:
        self.clash, self.toll = clash, toll
        self.price = np.zeros(0, np.int64)
        self._members = Graph(np.zeros(1, np.uint32), np.zeros(0, np.uint32))
        self._slack_steps = np.zeros(0, np.int64)

    def refresh(self, load: Ints, room: Ints, moved: Flags, first_price: int, dice: Dice) -> Crowds:
        """Adds crowds that `moved` relays overfill, and forgets those that have long had room to spare."""
        excess = self.excess(load, room)
        slack_steps = np.where(excess > -load.max(), 0, self._slack_steps + 1)
        keep, known = slack_steps < PATIENCE_STEPS, self.inside(excess > 0) | ~moved
        start, to = _overfilled(self.clash, among(self.clash, load > 0), load, room, known, dice)
        sizes, found = np.diff(self._members.start), len(start) - 1
        to = np.append(self._members.to[np.repeat(keep, sizes)], to)
        start = np.concatenate([[0], sizes[keep], np.diff(start)]).cumsum()
        self._members = Graph(start.astype(np.uint32), to.astype(np.uint32))
        self.price = np.append(self.price[keep], np.full(found, first_price))
        self._slack_steps = np.append(slack_steps[keep], np.zeros(found, np.int64))
        return Crowds(_turned(self._members, len(load)), self.excess(load, room), self.price, self.toll)

    def total(self, by_relay: Ints) -> Ints:
        """For each crowd, the sum over its members."""
        return _totals(self._members, by_relay)

    def excess(self, load: Ints, room: Ints) -> Ints:
        """For each crowd, its members' load less their mean room."""
        sizes = np.diff(self._members.start).astype(np.int64)
        return np.asarray(self.total(load) - (self.total(room) + sizes // 2) // sizes)

    def share_out(self, by_crowd: Ints) -> Ints:
        """For each relay, the sum over its crowds."""
        return _shares(self._members, by_crowd, len(self.clash.start) - 1)

    def inside(self, chosen: Flags) -> Flags:
        """The relays that belong to any of the chosen crowds."""
        return self.share_out(chosen.astype(np.int64)) > 0


@native
def _totals(members: Graph, by_relay: Ints) -> Ints:
    totals = np.zeros(len(members.start) - 1, np.int64)
    for crowd in range(len(totals)):
        for place in range(members.start[crowd], members.start[crowd + 1]):
            totals[crowd] += by_relay[members.to[place]]
    return totals


@native
def _shares(members: Graph, by_crowd: Ints, relays: int) -> Ints:
    shares = np.zeros(relays, np.int64)
    for crowd in np.flatnonzero(by_crowd):
        for place in range(members.start[crowd], members.start[crowd + 1]):
            shares[members.to[place]] += by_crowd[crowd]
    return shares


@native
def _turned(members: Graph, relays: int) -> Graph:
    """The crowds of each relay."""
    start, to = np.zeros(relays + 2, np.uint32), np.empty_like(members.to)
    for relay in members.to:
        start[relay + 2] += 1
    for relay in range(relays):
        start[relay + 2] += start[relay + 1]
    for crowd in range(len(members.start) - 1):
        for relay in members.to[members.start[crowd] : members.start[crowd + 1]]:
            to[start[relay + 1]] = crowd
            start[relay + 1] += 1
    return Graph(start[:-1], to)


@native
def _overfilled(
    clash: Graph, senders: Graph, load: Ints, room: Ints, known: Flags, dice: Dice
) -> tuple[Ints, Ints]:
    size = len(load)
    start, to = np.zeros(size + 1, np.int64), np.empty(len(clash.to) + size, np.int64)
    members, mark = np.empty(size, np.int64), np.zeros(size, np.int64)
    found = 0
    for seed in range(size):
        if load[seed] == 0 or known[seed]:
            continue
        members[0] = seed
        count = _grow(senders, load, members, 1, mark, dice)
        total = 0
        for relay in members[:count]:
            total += load[relay] * count - room[relay]
        if total > 0:
            for relay in members[:count]:
                known[relay] = True
            count = _grow(clash, load, members, count, mark, dice)
            for index in range(count):
                to[start[found] + index] = members[index]
            start[found + 1] = start[found] + count
            found += 1
    return start[: found + 1], to[: start[found]]


@native_borrowing
def _grow(clash: Graph, load: Ints, members: Ints, given: int, mark: Ints, dice: Dice) -> int:
    """Extends the first `given` members until nobody else interferes with them all. Returns the new size.

    Each step takes the candidate that interferes with the heaviest share of the other candidates (at
    once, if that is all of them). `mark` counts the members that a relay interferes with, and is left at 0.
    """
    count = 0
    while True:
        relay = members[count]
        count += 1
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            mark[clash.to[edge]] += 1
        if count < given:
            continue
        best, most, candidates = -1, -1, 0
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            candidates += mark[clash.to[edge]] == count
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            other = clash.to[edge]
            if mark[other] == count:
                heft, kept = load[other] * SENDER_PULL, 1
                for far in range(clash.start[other], clash.start[other + 1]):
                    stays = mark[clash.to[far]] == count
                    heft, kept = heft + stays * (1 + load[clash.to[far]] * SENDER_PULL), kept + stays
                if kept == candidates:
                    best = other
                    break
                heft *= 64 + roll(dice, 16)
                if heft > most:
                    best, most = other, heft
        if best < 0:
            break
        members[count] = best
    for relay in members[:count]:
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            mark[clash.to[edge]] = 0
    return count
