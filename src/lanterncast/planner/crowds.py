"""Crowds: sets of relays that all interfere with each other, so that their slots must add up within a frame.

A city has far too many to list. The search keeps only those that it has lately overfilled, each with a
price for every slot of excess.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse

from lanterncast.model.native import native, native_borrowing
from lanterncast.planner.graphs import Dice, Flags, Graph, Ints, among, roll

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
        self.members = sparse.csr_array((0, len(clash.start) - 1), dtype=np.int64)
        self.price = np.zeros(0, np.int64)
        self.slack_steps = np.zeros(0, np.int64)

    def refresh(self, load: Ints, room: Ints, moved: Flags, first_price: int, dice: Dice) -> Crowds:
        """Adds crowds that `moved` relays overfill, and forgets those that have long had room to spare."""
        excess = self.excess(load, room)
        self.slack_steps = np.where(excess > -load.max(), 0, self.slack_steps + 1)
        keep = self.slack_steps < PATIENCE_STEPS
        start, to = _overfilled(
            self.clash, among(self.clash, load > 0), load, room, self.inside(excess > 0) | ~moved, dice
        )
        found = sparse.csr_array((np.ones(len(to), np.int64), to, start), shape=(len(start) - 1, len(load)))
        self.members = sparse.vstack([self.members[keep], found], format="csr")
        self.price = np.append(self.price[keep], np.full(found.shape[0], first_price))
        self.slack_steps = np.append(self.slack_steps[keep], np.zeros(found.shape[0], np.int64))
        return Crowds(Graph.of(self.members.tocsc()), self.excess(load, room), self.price, self.toll)

    def excess(self, load: Ints, room: Ints) -> Ints:
        """For each crowd, its members' load less their mean room."""
        sizes = np.diff(self.members.indptr)
        return np.asarray(self.members @ load - (self.members @ room + sizes // 2) // sizes)

    def inside(self, chosen: Flags) -> Flags:
        """The relays that belong to any of the chosen crowds."""
        relays = np.zeros(self.members.shape[1], bool)
        relays[self.members.indices[np.repeat(chosen, np.diff(self.members.indptr))]] = True
        return relays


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
