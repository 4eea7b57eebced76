"""What a radio puts in a slot.

Invariant: a slot is kept from new video only while little of that is waiting. So notes and repairs can delay
a layer by a bounded time, and however many there are, they cannot stop it. Only a FLOOD never waits, since
only the head-end can cause one.
"""

import numpy as np

from lanterncast.mac.fields import wide
from lanterncast.mac.radio import (
    ALERT,
    FACT,
    FILL,
    FLOOD,
    HEADER_BYTES,
    NOBODY,
    NOTE_HEADER_BYTES,
    STAMP_BYTES,
    VIDEO,
    YIELD_FRAMES,
)
from lanterncast.mac.state import (
    COPY_BITS,
    FEW_NOTES,
    MOST_COPIES,
    MOST_NOTES,
    OLDEST,
    Radios,
    item_at,
    peek,
    pop,
    push,
    video_queue,
)
from lanterncast.model.native import native_borrowing

YIELD_TO_NOTES_FRAMES, YIELD_TO_TABLES_FRAMES = 4, 16
"""How much video may wait behind them. A table passes once, and notes may come at every hop at once."""


@native_borrowing
def fill_packet(radios: Radios, packet: np.void) -> int:
    """Given its relay, frame and layer. Returns its size, or 0 if the radio stays silent."""
    relay, layer = wide(packet["relay"]), wide(packet["layer"])
    radio = radios.each[relay]
    room = radios.slot_bytes - HEADER_BYTES
    packet["payload"], packet["note_count"], packet["stamp"], packet["stamp_rest"] = -1, 0, 0, 0
    if layer:
        room -= _add_payload(radios, radio, relay, layer, packet, room)
    # Beside full video there is room for the stamp or for a note, and then they take turns.
    stamp_first = radio["stamp_unsent"] and not (radio["stamp_just_sent"] and packet["payload"] >= 0)
    if radio["notes"]:
        room -= _add_notes(radios, radio, relay, packet, room - STAMP_BYTES * stamp_first)
    has_news = packet["payload"] >= 0 or packet["note_count"] or radio["stamp_unsent"]
    if not (
        has_news or not layer or radio["sent_frame"] != packet["frame"] or radio["order"]["flags"] & FILL
    ):
        return 0
    radio["stamp_just_sent"] = room >= STAMP_BYTES
    if room >= STAMP_BYTES:
        room -= STAMP_BYTES
        packet["stamp"], packet["stamp_rest"] = radio["stamp"], radio["stamp_rest"]
        radio["stamp_unsent"] = False
    radio["sent_frame"] = packet["frame"]
    radio["packets"] += 1
    packet["order"], packet["count"], packet["boot"] = radio["order"], radio["packets"], radio["boot"]
    return int(radios.slot_bytes - room)


@native_borrowing
def _add_payload(radios: Radios, radio: np.void, relay: int, layer: int, packet: np.void, room: int) -> int:
    queues, queue, slots = radios.queues, video_queue(layer), radio["layer_slots"][layer]
    while radio["queues"][queue, 1] > radios.longest_queue_frames * slots:
        pop(queues, radio, queue)
    entry = peek(queues, radio, relay, queue, radios.span[OLDEST])
    first_seq = wide(radio["order"]["base_from"]) * (layer == 1)
    while entry >= 0 and item_at(radios.store, entry >> COPY_BITS)["target"] < first_seq:
        pop(queues, radio, queue)
        entry = peek(queues, radio, relay, queue, radios.span[OLDEST])
    waiting = radio["queues"][queue, 1]
    if entry < 0 or (radio["order"]["hurried"] >> layer & 1 and waiting <= YIELD_FRAMES * slots):
        repair = peek(queues, radio, relay, queue + 1, radios.span[OLDEST])
        if repair >= 0:
            entry, queue = repair, queue + 1
    if entry < 0:
        return 0
    item = item_at(radios.store, entry >> COPY_BITS)
    size = item["size"] + (item["covers"] > 0)
    may_yield = radio["notes"] and (
        layer > 1 or not radio["layer_slots"][2]
    )  # the base only as a last resort
    beside_video = room - min(size, radios.payload_bytes)
    if may_yield and _notes_need_the_slot(radios, radio, relay, beside_video, waiting / slots):
        return 0
    pop(queues, radio, queue)
    packet["payload"] = entry >> COPY_BITS
    return int(size)


@native_borrowing
def _notes_need_the_slot(
    radios: Radios, radio: np.void, relay: int, room: int, waiting_frames: float
) -> bool:
    for queue in range(FACT):
        entry = _next_note(radios, radio, relay, queue)
        most_frames = YIELD_TO_NOTES_FRAMES if queue < FLOOD else YIELD_TO_TABLES_FRAMES
        if entry >= 0 and (queue == FLOOD or waiting_frames <= most_frames):
            size = NOTE_HEADER_BYTES + item_at(radios.store, entry >> COPY_BITS)["size"]
            if size > room or radio["queues"][queue, 1] > FEW_NOTES:
                return True
    return False


@native_borrowing
def _add_notes(radios: Radios, radio: np.void, relay: int, packet: np.void, room: int) -> int:
    used = 0
    for queue in range(VIDEO):
        for _ in range(radio["queues"][queue, 1]):  # no further, since copies belong in other packets
            entry = _next_note(radios, radio, relay, queue)
            if entry < 0 or packet["note_count"] == MOST_NOTES:
                break
            address, copies = entry >> COPY_BITS, entry % MOST_COPIES
            size = NOTE_HEADER_BYTES + item_at(radios.store, address)["size"]
            if used + size > room:
                break
            used += size
            packet["notes"][packet["note_count"]] = address
            packet["note_count"] += 1
            pop(radios.queues, radio, queue)
            if copies:
                push(radios.queues, radio, relay, queue, address, copies)
    return used


@native_borrowing
def _next_note(radios: Radios, radio: np.void, relay: int, queue: int) -> int:
    if queue in (ALERT, FACT) and radio["order"]["next_hop"] == NOBODY:
        return -1
    return peek(radios.queues, radio, relay, queue, radios.span[OLDEST])
