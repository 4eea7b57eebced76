"""A slot table that can be changed one slot at a time, and the search for room in it.

Invariant: `put` is the only writer, and no caller gives a relay a slot that is `blocked` for it, so no two
interferers ever share a slot, even in the middle of a search.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.native import native
from lanterncast.model.plan import Slots
from lanterncast.planner.graphs import Flags, Ints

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
    touched: Flags
    """Rows that differ from the running plan already, so that changing them again costs nothing."""


def slots_of(air: Airtime, relay: int, layers: int) -> Slots:
    return tuple(tuple(np.flatnonzero(air.layer[relay] == k + 1).tolist()) for k in range(layers))


@native
def put(air: Airtime, relay: int, slot: int, layer: int) -> None:
    """Makes `relay` send `layer` in `slot`, or nothing if that is 0."""
    change = int(layer > 0) - int(air.layer[relay, slot] > 0)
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
def fill(air: Airtime, relay: int, needs: Ints, chains: int, dice: Ints) -> bool:
    """Gives `relay` `needs[k]` slots for each layer k + 1, trying up to `chains` ways to make room for each.

    If it fails, the slots that it did find stay with the relay, so a later call goes on from there.
    """
    for index, need in enumerate(needs):
        for slot in range(air.layer.shape[1]):
            need -= air.layer[relay, slot] == index + 1
        for _ in range(need):
            tries = 1
            while not _displace(air, relay, index + 1, CHAIN_MOVES if chains else 1, dice):
                tries += 1
                if tries > chains:
                    return False
    return True


@native
def _displace(air: Airtime, relay: int, layer: int, moves: int, dice: Ints) -> bool:
    """Takes a slot, then finds others for those who held it, and so on. Undoes it all unless all fit."""
    homeless = [(relay, layer)]
    log = [(relay, 0, 0)][:0]
    for move in range(moves):
        relay, layer = homeless.pop()
        slot = _tightest_free_slot(air, relay) if air.free[relay] else _easiest_slot(air, relay, log, dice)
        if slot < 0 or len(homeless) + air.blocked[relay, slot] >= moves - move:
            break
        for other in air.to[air.start[relay] : air.start[relay + 1]]:
            if air.layer[other, slot]:
                homeless.append((other, int(air.layer[other, slot])))
                log.append((other, slot, int(air.layer[other, slot])))
                put(air, other, slot, 0)
        log.append((relay, slot, 0))
        put(air, relay, slot, layer)
        if not homeless:
            for relay, _, _ in log:
                air.touched[relay] = True
            return True
    for relay, slot, layer in log[::-1]:
        put(air, relay, slot, layer)
    return False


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
    """A slot whose holders are few, can move and are changed already; never one just fought over."""
    layer, blocked = air.layer, air.blocked
    price = np.zeros(layer.shape[1], np.int32)
    for other in air.to[air.start[relay] : air.start[relay + 1]]:
        if air.held[other]:
            each = (4 if air.free[other] else 16) + (0 if air.touched[other] else 4)
            for slot in range(len(price)):
                price[slot] += each * (layer[other, slot] > 0)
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
