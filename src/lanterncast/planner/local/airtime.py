"""A slot table that can be changed one slot at a time, and the search for room in it.

Invariant: `put` is the only writer, and no caller gives a relay a slot that is `blocked` for it, so no two
interferers ever share a slot, even in the middle of a search.

A relay's slots beyond its `need` are *spare*. It keeps them until another sender takes one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.plan import Slots
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.system.native import native

TURN = 1 << 14
"""Added to `blocked` for a slot in which the relay or an interferer has a control turn."""

CHAIN_MOVES = 12
"""The most slots that one chain of displacements may move."""

_NEVER = 1 << 20


class Airtime(NamedTuple):
    start: Ints
    to: Ints
    """Relay v's interferers are `to[start[v] : start[v + 1]]`."""
    layer: NDArray[np.uint8]
    """By relay and slot: the layer sent there, or 0."""
    blocked: NDArray[np.int16]
    """By relay and slot: how many of the relay and its interferers use it."""
    free: Ints
    """For each relay, the slots that are not blocked."""
    held: Ints
    """For each relay, the slots in which it sends."""
    holds: Ints
    """The same by relay and layer."""
    need: Ints
    """By relay and layer: the slots that it must hold if it sends the layer."""
    touched: Flags
    """Rows that differ from the running plan by more than spare slots, so that another change is free."""


def slots_of(air: Airtime, relay: int, layers: int) -> Slots:
    slots: list[list[int]] = [[] for _ in range(layers + 1)]
    for slot in air.layer[relay].nonzero()[0].tolist():
        slots[air.layer[relay, slot]].append(slot)
    return tuple(map(tuple, slots[1:]))


@native
def put(air: Airtime, relay: int, slot: int, layer: int) -> None:
    """Makes `relay` send `layer` in `slot`, or nothing if that is 0."""
    change = int(layer > 0) - int(air.layer[relay, slot] > 0)
    air.holds[relay, air.layer[relay, slot]] -= air.layer[relay, slot] > 0
    air.holds[relay, layer] += layer > 0
    air.layer[relay, slot] = layer
    if change:
        air.held[relay] += change
        blocked, free, to, first = air.blocked, air.free, air.to, air.start[relay]
        for position in range(first - 1, air.start[relay + 1]):
            other = relay if position < first else to[position]
            free[other] -= blocked[other, slot] == 0
            blocked[other, slot] += change
            free[other] += blocked[other, slot] == 0


@native
def write(air: Airtime, relays: Ints, rows: NDArray[np.uint8]) -> None:
    """Replaces whole rows of `air.layer`."""
    for position, relay in enumerate(relays):
        for slot in range(rows.shape[1]):
            if air.layer[relay, slot] != rows[position, slot]:
                put(air, relay, slot, int(rows[position, slot]))


@native
def give_back(air: Airtime, old: Airtime, relays: Ints, level: Ints) -> None:
    """Returns to each relay, for its first `level` layers, the old slots that it lost and nobody uses."""
    for relay in relays:
        for slot, layer in enumerate(old.layer[relay]):
            lost = 0 < layer <= level[relay] and air.holds[relay, layer] < old.holds[relay, layer]
            if lost and not air.blocked[relay, slot]:
                put(air, relay, slot, int(layer))


def vacate(air: Airtime, old: Airtime, dormant: Ints, live: Flags) -> None:
    """Moves live relays out of the slots that they took from dormant ones, into others that are free.

    The slots of the lowest layers are returned first.
    """
    claimed = np.zeros_like(air.layer)
    for relay in dormant.tolist():
        around, row = air.to[air.start[relay] : air.start[relay + 1]], old.layer[relay]
        claims = claimed[around]
        claimed[around] = np.where((row > 0) & ((claims == 0) | (row < claims)), row, claims)
    taken = (claimed > 0) & (air.layer > 0) & (old.layer == 0) & live[:, None]
    for relay, slot in np.argwhere(taken)[np.argsort(claimed[taken], kind="stable")].tolist():
        if len(free := np.flatnonzero((air.blocked[relay] == 0) & (claimed[relay] == 0))):
            rows = air.layer[[relay]]
            rows[0, [slot, free[np.abs(free - slot).argmin()]]] = 0, rows[0, slot]
            write(air, np.array([relay]), rows)


@native
def fill(air: Airtime, relay: int, layers: int, chains: int, dice: Ints) -> bool:
    """Gives `relay` the slots that it needs for so many layers, trying `chains` ways to make room for each.

    If it fails, the slots that it did find stay with the relay, so a later call goes on from there.
    """
    for layer in range(1, layers + 1):
        tries = 0
        while air.holds[relay, layer] < air.need[relay, layer]:
            spare = _spare_slot(air, relay, 0)
            if spare >= 0 and not air.free[relay]:
                put(air, relay, spare, layer)
                air.touched[relay] = True
            elif _displace(air, relay, layer, CHAIN_MOVES if chains else 1, dice):
                tries = 0
            elif (tries := tries + 1) >= chains:
                return False
    return True


@native
def top_up(air: Airtime, relays: Ints, level: Ints, target: Ints) -> None:
    """Gives the relays free slots for their highest layer, one each in turn, up to their `target`."""
    while len(relays):
        for relay in relays:
            if air.free[relay] and air.held[relay] < target[relay]:
                put(air, relay, _tightest_free_slot(air, relay), int(level[relay]))
        relays = relays[(air.free[relays] > 0) & (air.held[relays] < target[relays])]


@native
def _displace(air: Airtime, relay: int, layer: int, moves: int, dice: Ints) -> bool:
    """Takes a slot, then finds others for those who held it, and so on. Undoes it all unless all fit."""
    homeless = [(relay, layer)]
    log = [(relay, 0, 0)][:0]
    changed = [homeless[0][0]]
    for move in range(moves):
        relay, layer = homeless.pop()
        slot = _tightest_free_slot(air, relay) if air.free[relay] else _easiest_slot(air, relay, log, dice)
        if slot < 0:
            break
        for other in air.to[air.start[relay] : air.start[relay + 1]]:
            if air.layer[other, slot]:
                lost = int(air.layer[other, slot])
                log.append((other, slot, lost))
                put(air, other, slot, 0)
                if air.holds[other, lost] < air.need[other, lost]:
                    changed.append(other)
                    spare = _spare_slot(air, other, slot)
                    if spare < 0:
                        homeless.append((other, lost))
                    else:
                        log.append((other, spare, int(air.layer[other, spare])))
                        put(air, other, spare, lost)
        log.append((relay, slot, 0))
        put(air, relay, slot, layer)
        if not homeless:
            for other in changed:
                air.touched[other] = True
            return True
        if len(homeless) >= moves - move:
            break
    for relay, slot, layer in log[::-1]:
        put(air, relay, slot, layer)
    return False


@native
def _spare_slot(air: Airtime, relay: int, start: int) -> int:
    """The first slot from `start` round the frame in whose layer the relay holds more than it needs."""
    frame = air.layer.shape[1]
    for step in range(frame):
        layer = air.layer[relay, (start + step) % frame]
        if layer and air.holds[relay, layer] > air.need[relay, layer]:
            return int((start + step) % frame)
    return -1


@native
def _tightest_free_slot(air: Airtime, relay: int) -> int:
    """The free slot that the fewest interferers could have used instead."""
    blocked = air.blocked
    usable = np.zeros(blocked.shape[1], np.int16)
    for other in air.to[air.start[relay] : air.start[relay + 1]]:
        for slot in range(len(usable)):
            usable[slot] += blocked[other, slot] == 0
    best = -1
    for slot in range(len(usable)):
        if blocked[relay, slot] == 0 and (best < 0 or usable[slot] < usable[best]):
            best = slot
    return best


@native
def _easiest_slot(air: Airtime, relay: int, log: list[tuple[int, int, int]], dice: Ints) -> int:
    """A slot whose holders are few, can spare it or move, and are changed already; none just fought over."""
    layer, blocked = air.layer, air.blocked
    price, each = np.zeros(layer.shape[1], np.int32), np.zeros(air.holds.shape[1], np.int32)
    for other in air.to[air.start[relay] : air.start[relay + 1]]:
        if air.held[other]:
            spares = False
            for sent in range(1, len(each)):
                spares |= air.holds[other, sent] > air.need[other, sent]
            moving = (1 if spares else 4 if air.free[other] else 16) + (0 if air.touched[other] else 12)
            for sent in range(1, len(each)):
                each[sent] = 1 if air.holds[other, sent] > air.need[other, sent] else moving
            for slot in range(len(price)):
                price[slot] += each[layer[other, slot]]
    for _, slot, _ in log[-4:]:
        price[slot] = _NEVER
    best, lowest = -1, _NEVER
    for slot in range(len(price)):
        if blocked[relay, slot] < TURN and not layer[relay, slot] and price[slot] < lowest:
            dice[0] = (dice[0] * 1103515245 + 12345) & 0x7FFFFFFF
            noisy = price[slot] + (dice[0] >> 16) % 10
            if noisy < lowest:
                best, lowest = slot, noisy
    return best
