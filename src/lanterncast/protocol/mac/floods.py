"""How far a flood goes, and how radios make good a lost piece without waiting for their relays.

A new table has one lease to cross the city, and relays take longer to ask and answer than a burst lasts. So
on lossy links a radio says in each frame where a gap in its pieces begins, whether or not it knows that one
to have been sent, and a neighbour that has sent it queues it again. The gaps take turns, since those that are
for other wards are never filled.

Invariant: nothing is resent unless a neighbour has lacked it since its last copy.
"""

import numpy as np

from lanterncast.model.plan import FORWARD_SLOTS
from lanterncast.protocol.mac.fields import FLOOD_HEAD, ITEM_BYTES, Octets, lowest_bit, record_at, wide
from lanterncast.protocol.mac.radio import ANY_WARD, FLOOD, FLOOD_POSITIONS
from lanterncast.protocol.mac.state import KEPT_FLOODS, OLDEST, Radios, push, slot_number
from lanterncast.system.native import native_unsigned

FLOODS_AT_ONCE = 4
"""A neighbour names only the first that it lacks, and may have had those after it."""
_WORD = np.dtype([("bits", "<i8")])


@native_unsigned
def is_for(radio: np.void, piece: Octets) -> bool:
    ward = wide(radio["order"]["ward"])
    return bool(ward == ANY_WARD or record_at(piece, 0, FLOOD_HEAD)["wards"] >> ward & 1)


@native_unsigned
def push_flood(radios: Radios, radio: np.void, relay: int, address: int) -> None:
    push(radios.queues, radio, relay, FLOOD, address, wide(radio["order"]["flood_copies"]))
    radio["floods_kept"][radio["flood_place"]] = radio["newest_flood"] = address + 1
    radio["flood_place"] = (radio["flood_place"] + 1) % KEPT_FLOODS


@native_unsigned
def say_next_piece(radio: np.void, packet: np.void) -> None:
    flood = 0
    for other in range(len(radio["flood_serials"])):
        if radio["flood_serials"][other] > radio["flood_serials"][flood]:
            flood = other
    gaps, position = _find_gap(radio["flooded"][flood], wide(FLOOD_POSITIONS))
    if gaps > 1:
        _, position = _find_gap(radio["flooded"][flood], packet["frame"] % gaps + 1)
    packet["next_serial"], packet["next_position"] = radio["flood_serials"][flood], position
    radio["piece_frame"] = packet["frame"]


@native_unsigned
def _find_gap(heard: Octets, most: int) -> tuple[int, int]:
    """Counts the gaps, up to so many. Returns the count, and where the last of them begins."""
    gaps, position, before = 0, FLOOD_POSITIONS, 1
    for at in range(0, len(heard), 8):
        word = record_at(heard, at, _WORD)["bits"]
        begins, before = ~word & (word << 1 | before), word >> 63 & 1
        while begins and gaps < most:
            gaps, position, begins = gaps + 1, 8 * at + lowest_bit(begins), begins & begins - 1
    return gaps, position


@native_unsigned
def hear_next_piece(radios: Radios, relay: int, packet: np.void) -> None:
    """Begins only with one that the neighbour surely lacks, so every answer that arrives moves it on."""
    radio = radios.each[relay]
    if radio["newest_flood"] <= radios.span[OLDEST] or not radio["order"]["slot_count"]:
        return
    if radio["queues"][FLOOD, 1] or radio["flood_slot"] > slot_number(radios, packet) - FORWARD_SLOTS:
        return
    serial, position, count = packet["next_serial"], packet["next_position"], 0
    for back in range(KEPT_FLOODS):
        address = radio["floods_kept"][(radio["flood_place"] + back) % KEPT_FLOODS] - 1
        if address < radios.span[OLDEST]:
            continue
        head = record_at(radios.store, address % len(radios.store) + ITEM_BYTES, FLOOD_HEAD)
        if head["serial"] > serial or (head["serial"] == serial and head["position"] == position + count):
            push(radios.queues, radio, relay, FLOOD, address, 1)
            if (count := count + 1) == FLOODS_AT_ONCE:
                return
