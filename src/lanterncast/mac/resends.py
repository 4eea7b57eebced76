"""How radios make good a burst, in the base layer and in floods, without waiting for their relays.

A picture has one second for its whole path, and a new table has one lease. Relays take longer to ask and
answer than a burst lasts, at every hop. So on lossy links a radio says in each frame what it *lacks*, whether
or not it knows that to have been sent, and a neighbour that has sent some of it queues that again. Only a
clear link brings the word, so the answer is not lost in the burst that took the first copy.

Invariant: nothing is resent unless a neighbour has lacked it since its last copy. Base packets are resent
only by a radio with more slots than that layer takes, and only while little of it is waiting.
"""

import numpy as np

from lanterncast.mac.fields import FLOOD_HEAD, ITEM_BYTES, record_at, wide
from lanterncast.mac.pool import pace
from lanterncast.mac.radio import FLOOD, LACKS_BITS, YIELD_FRAMES
from lanterncast.mac.state import (
    FLOOD_POSITIONS,
    KEPT_FLOODS,
    OLDEST,
    Radios,
    has_seen,
    is_waiting,
    item_at,
    push,
    push_video,
    slot_number,
    video_queue,
)
from lanterncast.model.plan import FORWARD_SLOTS
from lanterncast.system.native import native_borrowing

FLOODS_AT_ONCE = 4
"""A neighbour names only the first that it lacks, and may have had those after it."""


@native_borrowing
def keep_base(radios: Radios, relay: int, seq: int, address: int) -> None:
    kept, radio = radios.base_kept[seq % len(radios.base_kept), relay], radios.each[relay]
    kept["address"], kept["sent_slot"], radio["newest_base"] = address, 0, max(radio["newest_base"], seq)


@native_borrowing
def note_base_sent(radios: Radios, packet: np.void, seq: int) -> None:
    radios.base_kept[seq % len(radios.base_kept), packet["relay"]]["sent_slot"] = slot_number(radios, packet)


@native_borrowing
def push_flood(radios: Radios, radio: np.void, relay: int, address: int) -> None:
    push(radios.queues, radio, relay, FLOOD, address, wide(radio["order"]["flood_copies"]))
    radio["floods_kept"][radio["flood_place"]] = address + 1
    radio["flood_place"] = (radio["flood_place"] + 1) % KEPT_FLOODS


@native_borrowing
def say_lacks(radios: Radios, radio: np.void, packet: np.void) -> None:
    relay, first, lacks = wide(packet["relay"]), wide(radio["order"]["base_wanted"]), 0
    while has_seen(radios, relay, 1, first):
        first += 1
    for place in range(LACKS_BITS):
        lacks |= (not has_seen(radios, relay, 1, first + place)) << place
    packet["lacks_from"], packet["lacks"], radio["lacks_frame"] = first, lacks, packet["frame"]
    flood, position = 0, 0
    for other in range(len(radio["flood_serials"])):
        if radio["flood_serials"][other] > radio["flood_serials"][flood]:
            flood = other
    while position < FLOOD_POSITIONS and radio["flooded"][flood, position >> 3] >> (position & 7) & 1:
        position += 1
    packet["lacks_serial"], packet["lacks_position"] = radio["flood_serials"][flood], position


@native_borrowing
def hear_lacks(radios: Radios, relay: int, packet: np.void) -> None:
    radio, heard_by = radios.each[relay], slot_number(radios, packet) - FORWARD_SLOTS
    if radio["layers"] and radio["order"]["slot_count"] > pace(radio, 1):
        _resend_base(radios, radio, relay, packet, heard_by)
    if radio["order"]["slot_count"] and not radio["queues"][FLOOD, 1] and radio["flood_slot"] <= heard_by:
        _resend_floods(radios, radio, relay, packet)


@native_borrowing
def _resend_base(radios: Radios, radio: np.void, relay: int, packet: np.void, heard_by: int) -> None:
    first, oldest = wide(packet["lacks_from"]), radios.span[OLDEST]
    end = min(first + LACKS_BITS, radio["newest_base"] + 1)
    for seq in range(max(first, radio["order"]["base_from"]), end):
        if radio["queues"][video_queue(1), 1] >= YIELD_FRAMES * radio["order"]["slot_count"]:
            return
        kept = radios.base_kept[seq % len(radios.base_kept), relay]
        lacked = packet["lacks"] >> seq - first & 1 and kept["sent_slot"] <= heard_by
        if not (lacked and has_seen(radios, relay, 1, seq) and kept["address"] >= oldest):
            continue
        if item_at(radios.store, kept["address"])["target"] == seq and not is_waiting(radios, relay, 1, seq):
            push_video(radios.queues, radios.store, radio, relay, kept["address"], oldest)


@native_borrowing
def _resend_floods(radios: Radios, radio: np.void, relay: int, packet: np.void) -> None:
    """Begins only with one that the neighbour surely lacks, so every answer that arrives moves it on."""
    serial, position, count = packet["lacks_serial"], packet["lacks_position"], 0
    for back in range(KEPT_FLOODS):
        address = radio["floods_kept"][(radio["flood_place"] + back) % KEPT_FLOODS] - 1
        if address < radios.span[OLDEST]:
            continue
        head = record_at(radios.store, address % len(radios.store) + ITEM_BYTES, FLOOD_HEAD)
        if head["serial"] > serial or (head["serial"] == serial and head["position"] == position + count):
            push(radios.queues, radio, relay, FLOOD, address, 1)
            if (count := count + 1) == FLOODS_AT_ONCE:
                return
