"""Gives senders slots so that no two interferers share one.

The table is free of collisions at every step; what may be wrong is that a sender lacks slots. One that
lacks a slot takes the lowest free one or, if there is none, the cheapest from its interferers, who then
lack one in turn. A relay's slots cost more each time it has to fight, which drives the gap out of a crowded
place to where there is room.

Left alone, that changes every row that a gap passes through. So rows may be *kept*: nobody takes their slots
until the others have long made no headway, and then only the one that stands most in the way is let go.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.planner import work
from lanterncast.planner.graphs import Dice, Flags, Graph, Ints, roll
from lanterncast.system.native import native, native_borrowing

Prices = NDArray[np.int32]

BARRED = 1 << 28
EVICTIONS_PER_SENDER = 100
WORTH = 30
"""What a slot costs before its holder has had to fight."""
KEPT = 1 << 20
"""The same in a row that is kept."""
PATIENCE = 200
"""Tries without headway before a kept row is let go."""
EASY_MOVES = 6
"""A row is the sooner let go for each slot that it could move to, up to so many."""


def fill_slots(
    clash: Graph,
    barred: Flags,
    need: Ints,
    held: Flags,
    dice: Dice,
    evictions: int | None = None,
    worth: Ints | None = None,
) -> Ints:
    """Changes `held` (relay by slot) toward `need` slots for each relay. Returns how many each still lacks.

    With 0 `evictions` this is first fit. The default is enough for nearly all that more would find.
    Slots beyond a need are given up at once, or else kept until somebody pays their `worth`.
    """
    sending = (need > 0) if worth is None else (need > 0) | held.any(axis=1)
    senders = np.flatnonzero(sending)
    if evictions is None:
        evictions = EVICTIONS_PER_SENDER * (len(senders) + 20)
    rivals, table = rivals_among(clash.start, clash.to, senders), held[senders] & ~barred[senders]
    if worth is None:
        table &= table.cumsum(axis=1, dtype=np.int16) <= need[senders, None]
    asked = np.full(table.shape, WORTH if worth is None else worth[senders], np.int32)
    work.count(
        "evictions", fit_slots(rivals, barred[senders], need[senders], asked, table, dice, evictions)[1]
    )
    held[:], held[senders] = False, table
    lacking = need.copy()
    lacking[senders] -= np.count_nonzero(table, axis=1)
    return lacking


@native
def rivals_among(start: NDArray[np.integer], to: NDArray[np.integer], senders: Ints) -> Graph:
    """The interference between these senders alone, each numbered by its place among them."""
    place, most = np.full(len(start) - 1, -1), 0
    for index, sender in enumerate(senders):
        place[sender] = index
        most += len(to[start[sender] : start[sender + 1]])
    starts, rivals, count = np.zeros(len(senders) + 1, np.uint32), np.empty(most, np.uint32), 0
    for index, sender in enumerate(senders):
        for edge in range(start[sender], start[sender + 1]):
            rivals[count] = place[to[edge]]
            count += place[to[edge]] >= 0
        starts[index + 1] = count
    return Graph(starts, rivals[:count])


@native
def fit_slots(
    clash: Graph, barred: Flags, need: Ints, worth: Prices, held: Flags, dice: Dice, tries: int
) -> tuple[bool, int]:
    """Whether all then have their need, and the tries taken. `worth` is what a holder first asks."""
    size, slots = held.shape
    price = np.zeros((size, slots), np.int32)  # What a relay must pay its interferers for a slot.
    wanting = np.empty(need.sum(), np.int64)
    have, count, kept, sparing = held.sum(axis=1), 0, np.zeros(size, np.int32), False
    for relay in range(size):
        for slot in range(slots):
            price[relay, slot] += BARRED * barred[relay, slot]
            if held[relay, slot]:
                if worth[relay, slot] == KEPT:
                    kept[relay], sparing = 1, True
                _charge(clash, price, relay, slot, worth[relay, slot])
        for _ in range(need[relay] - have[relay]):
            wanting[count] = relay
            count += 1
    waiting, count = count, 0
    for relay in wanting[:waiting]:
        slot = 0
        while slot < slots and price[relay, slot]:
            slot += 1
        if slot < slots:
            held[relay, slot], worth[relay, slot] = True, WORTH
            have[relay] += 1
            _charge(clash, price, relay, slot, WORTH)
        else:
            wanting[count] = relay
            count += 1

    fights, fewest, headway = np.zeros(size, np.int32), count, 0
    for taken in range(tries):
        if count == 0:
            return True, taken
        if count < fewest:
            fewest, headway = count, taken
        if sparing and taken > headway + PATIENCE:
            headway = taken
            _let_go(clash, price, worth, held, kept, fights, np.zeros(size, np.int32))
        place = roll(dice, count)
        relay = wanting[place]
        cheapest = BARRED
        for slot in range(slots):
            cheapest = min(cheapest, price[relay, slot])
        if cheapest == BARRED:
            continue
        slot = roll(dice, slots) if cheapest else 0
        while price[relay, slot] != cheapest:
            slot = slot + 1 if slot + 1 < slots else 0
        fights[relay] += 1
        if cheapest > WORTH + fights[relay]:
            continue
        count -= 1
        wanting[place] = wanting[count]
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            other = clash.to[edge]
            if held[other, slot]:
                held[other, slot] = False
                _charge(clash, price, other, slot, -worth[other, slot])
                have[other] -= 1
                if have[other] < need[other]:
                    wanting[count] = other
                    count += 1
                for own in range(slots * (have[other] == need[other])):
                    if held[other, own]:
                        _revalue(clash, price, worth, int(other), own, KEPT if kept[other] else WORTH)
        have[relay] += 1
        held[relay, slot], worth[relay, slot] = True, WORTH + fights[relay]
        _charge(clash, price, relay, slot, worth[relay, slot])
    return count == 0, tries


@native_borrowing
def _let_go(
    clash: Graph, price: Prices, worth: Prices, held: Flags, kept: Prices, fights: Prices, pressure: Prices
) -> None:
    """Frees the kept row whose slots the fighters would outbid by most. Old fights then count for less."""
    size, slots = held.shape
    for relay in range(size):
        for slot in range(slots * (fights[relay] > 0)):
            gain = KEPT + WORTH + fights[relay] - price[relay, slot]
            if gain > 0 and price[relay, slot] >= KEPT:
                for edge in range(clash.start[relay], clash.start[relay + 1]):
                    pressure[clash.to[edge]] += held[clash.to[edge], slot] * (gain * gain // WORTH)
    best, most = 0, 0
    for relay in range(size):
        if kept[relay] and pressure[relay]:
            moves = 0
            for slot in range(slots):
                moves += price[relay, slot] < WORTH
            urge = pressure[relay] * (1 + min(moves, EASY_MOVES))
            if urge > most:
                best, most = relay, urge
    kept[best] *= most == 0
    for relay in range(size):
        if not kept[relay] and (relay == best or fights[relay] > WORTH):
            fights[relay] -= fights[relay] // 4
            for slot in range(slots):
                if held[relay, slot] and worth[relay, slot] > WORTH + fights[relay]:
                    _revalue(clash, price, worth, relay, slot, WORTH + fights[relay])


@native_borrowing
def _revalue(clash: Graph, price: Prices, worth: Prices, relay: int, slot: int, amount: int) -> None:
    for edge in range(clash.start[relay], clash.start[relay + 1]):
        price[clash.to[edge], slot] += amount - worth[relay, slot]
    worth[relay, slot] = amount


@native_borrowing
def _charge(clash: Graph, price: Prices, relay: int, slot: int, amount: int) -> None:
    """Books a slot to a relay or, with a negative amount, frees it."""
    price[relay, slot] += BARRED if amount > 0 else -BARRED
    for edge in range(clash.start[relay], clash.start[relay + 1]):
        price[clash.to[edge], slot] += amount
