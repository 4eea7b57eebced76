"""Gives senders slots so that no two interferers share one.

The table is free of collisions at every step; what may be wrong is that a sender lacks slots. One that
lacks a slot takes the lowest free one or, if there is none, the cheapest from its interferers, who then
lack one in turn. A relay's slots cost more each time it has to fight, which drives the gap out of a crowded
place to where there is room.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.planner.graphs import Dice, Flags, Graph, Ints, among, roll
from lanterncast.system.native import native, native_borrowing

BARRED = 1 << 28
EVICTIONS_PER_SENDER = 100
WORTH = 30
"""What a slot costs before its holder has had to fight."""


def fill_slots(
    clash: Graph, barred: Flags, need: Ints, held: Flags, dice: Dice, evictions: int | None = None
) -> Ints:
    """Changes `held` (relay by slot) toward `need` slots for each relay. Returns how many each still lacks.

    With 0 `evictions` this is first fit. The default is enough for nearly all that more would find.
    """
    senders = np.flatnonzero(need)
    if evictions is None:
        evictions = EVICTIONS_PER_SENDER * (len(senders) + 20)
    sending = need > 0
    rivals, place = among(clash, sending), (np.cumsum(sending) - 1).astype(np.uint32)
    rivals = Graph(np.append(rivals.start[senders], rivals.start[-1]), place[rivals.to])
    table = held[senders] & ~barred[senders]
    table &= table.cumsum(axis=1, dtype=np.int16) <= need[senders, None]
    fit_slots(
        rivals, barred[senders], need[senders], np.full(table.shape, WORTH, np.int32), table, dice, evictions
    )
    held[:], held[senders] = False, table
    lacking = need.copy()
    lacking[senders] -= np.count_nonzero(table, axis=1)
    return lacking


@native
def fit_slots(
    clash: Graph, barred: Flags, need: Ints, worth: NDArray[np.int32], held: Flags, dice: Dice, tries: int
) -> bool:
    """Says whether all then have their need. `worth` is what a holder first asks for each slot."""
    size, slots = held.shape
    price = np.zeros((size, slots), np.int32)  # What a relay must pay its interferers for a slot.
    wanting = np.empty(need.sum(), np.int64)
    have, count = held.sum(axis=1), 0
    for relay in range(size):
        for slot in range(slots):
            price[relay, slot] += BARRED * barred[relay, slot]
            if held[relay, slot]:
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

    fights = np.zeros(size, np.int32)
    for _ in range(tries):
        if count == 0:
            break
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
                        _charge(clash, price, other, own, -worth[other, own])
                        worth[other, own] = WORTH
                        _charge(clash, price, other, own, WORTH)
        have[relay] += 1
        held[relay, slot], worth[relay, slot] = True, WORTH + fights[relay]
        _charge(clash, price, relay, slot, worth[relay, slot])
    return count == 0


@native_borrowing
def _charge(clash: Graph, price: NDArray[np.int32], relay: int, slot: int, amount: int) -> None:
    """Books a slot to a relay or, with a negative amount, frees it."""
    price[relay, slot] += BARRED if amount > 0 else -BARRED
    for edge in range(clash.start[relay], clash.start[relay + 1]):
        price[clash.to[edge], slot] += amount
