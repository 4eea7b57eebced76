"""A slot table that can be changed one slot at a time, and the search for room in it.

Invariant: `put` is the only writer, and no caller gives a relay a slot that is `blocked` for it, so no two
interferers ever share a slot, even in the middle of a search.

A relay's slots beyond its `need` are *spare*. It keeps them until another sender takes one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.row import Slots
from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.slots import WORTH, fit_slots, rivals_among
from lanterncast.system.native import native

TURN = 1 << 14
"""Added to `blocked` for a slot in which the relay or an interferer has a control turn."""

EVICTIONS = 12
"""For each slot that is lacking, in one try at making room."""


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
def fill(air: Airtime, relay: int, layers: int, tries: int, dice: Dice) -> bool:
    """Gives `relay` the slots that it needs for so many layers.

    It takes free ones, then others' spare ones and, with `tries`, those of senders that can move. If it
    fails, the free slots that it found stay with the relay, so a later call goes on from there.
    """
    for layer in range(1, layers + 1):
        while air.holds[relay, layer] < air.need[relay, layer]:
            slot = _tightest_free_slot(air, relay) if air.free[relay] else _spare_slot(air, relay)
            if slot < 0:
                return _displace(air, relay, layers, tries, dice)
            put(air, relay, slot, layer)
            air.touched[relay] = True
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
def _displace(air: Airtime, relay: int, layers: int, tries: int, dice: Dice) -> bool:
    """Fits the slots of the relay and the senders round it anew. Nothing changes unless all then fit.

    The cheapest slots are spare, or their holders can easily move, or their rows have changed already.
    """
    around = air.to[air.start[relay] : air.start[relay + 1]]
    near = np.append(around[air.held[around] > 0], relay)
    rivals, held, blocked = rivals_among(air.start, air.to, near), air.layer[near] > 0, air.blocked[near]
    for index in range(len(near)):
        for other in rivals.to[rivals.start[index] : rivals.start[index + 1]]:
            for slot in range(held.shape[1]):
                blocked[index, slot] -= held[other, slot]
    shares = np.minimum(air.need[near], air.holds[near])
    shares[-1, : layers + 1] = air.need[relay, : layers + 1]
    need, worth = shares.sum(axis=1), np.ones(held.shape, np.int32)
    for index, sender in enumerate(near):
        moving = 1 if air.held[sender] > need[index] else WORTH // 8 if air.free[sender] else WORTH // 2
        for slot, layer in enumerate(air.layer[sender]):
            if air.holds[sender, layer] <= air.need[sender, layer]:
                worth[index, slot] = moving + (0 if air.touched[sender] else WORTH // 2 - 1)
    evictions = (need[-1] - air.held[relay]) * (1 + tries * EVICTIONS)
    if not fit_slots(rivals, blocked > held, need, worth, held, dice, evictions)[0]:
        return False
    write(air, near, air.layer[near] * held)
    for index, sender in enumerate(near):
        for layer in range(1, shares.shape[1]):
            while air.holds[sender, layer] < shares[index, layer]:
                new = held[index] & (air.layer[sender] == 0)
                put(air, sender, new.argmax() if new.any() else _spare_slot(air, sender), layer)
                air.touched[sender] = True
    return True


@native
def _spare_slot(air: Airtime, relay: int) -> int:
    """The first slot in whose layer the relay holds more than it needs."""
    for slot, layer in enumerate(air.layer[relay]):
        if layer and air.holds[relay, layer] > air.need[relay, layer]:
            return slot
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
