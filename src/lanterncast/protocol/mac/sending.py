"""What a radio puts in a slot.

Invariant: a slot is kept from new video only while little of that is waiting for the sake of notes. So notes
can delay a layer by a bounded time, and however many there are, they cannot stop it. Only a FLOOD never
waits, since only the head-end can cause one. Its further copies, which are sent in case of loss, are left out
while the base layer is behind. A neighbour that then lacks the piece asks for it (`floods`).

Those times would add up along a path of senders of the base alone, and facts crowd on every hop at once. So
they have a *share* of the slots, which no backlog takes from them, and which leaves the base layer its rate.
"""

import numpy as np

from lanterncast.protocol.mac.buffer import waiting_packets
from lanterncast.protocol.mac.facts import add_facts, count_due
from lanterncast.protocol.mac.fields import wide
from lanterncast.protocol.mac.filters import renews
from lanterncast.protocol.mac.floods import say_next_piece
from lanterncast.protocol.mac.lacks import add_lacks
from lanterncast.protocol.mac.layout import MOST_COVERED, stamp_bytes
from lanterncast.protocol.mac.pool import choose, commit
from lanterncast.protocol.mac.radio import (
    ACK,
    ALERT,
    EVERYONE,
    FACT,
    FILL,
    FLOOD,
    HEADER_BYTES,
    LACKS,
    MAX_FACT_BYTES,
    MOST_NOTES,
    NEXT_PIECE_BYTES,
    NOTE_HEADER_BYTES,
    STAMP_BYTES,
    TABLE,
    VIDEO,
)
from lanterncast.protocol.mac.shunning import is_unanswered
from lanterncast.protocol.mac.state import (
    COPY_BITS,
    FEW_NOTES,
    MOST_COPIES,
    OLDEST,
    Radios,
    item_at,
    peek,
    pop,
    push,
    slot_number,
)
from lanterncast.system.native import native_unsigned

YIELD_TO_NOTES_FRAMES, YIELD_TO_TABLES_FRAMES = 4, 16
"""How much video may wait behind them. A table passes once, and notes may come at every hop at once."""
SHARE = 8
"""A crowd of facts may always take a slot in so many frames, and from the base alone one slot in so many."""
_stamp_bytes = native_unsigned(stamp_bytes)


@native_unsigned
def fill_packet(radios: Radios, packet: np.void) -> int:
    """Given its relay, frame and slot's layer. Returns its size, or 0 if the radio stays silent."""
    relay, layer = wide(packet["relay"]), wide(packet["layer"])
    radio = radios.each[relay]
    lapsed = radio["order"]["lapsed"]
    if layer and lapsed and not radio["far"] and not renews(radio["stamp"], radio["stamp_rest"], lapsed):
        return 0
    room = radios.slot_bytes - HEADER_BYTES
    packet["cover_count"] = packet["note_count"] = packet["stamp"] = packet["stamp_rest"] = 0
    stamp = _stamp_bytes(radio["stamp"], radio["stamp_rest"], wide(radio["order"]["epoch"]), packet["frame"])
    is_long = stamp > STAMP_BYTES
    if layer:
        most_covered = 1 if radio["stamp_unsent"] and not is_long else MOST_COVERED
        room -= _add_payload(radios, radio, relay, packet, room, most_covered)
    # Beside full video there is room for the stamp or for a note, and then they take turns. So do a long
    # stamp and a full note.
    gives_way = radio["stamp_just_sent"] and (
        is_long or (packet["cover_count"] > 0 and not _is_backed_up(radios, packet))
    )
    kept = stamp * (radio["stamp_unsent"] and not gives_way and stamp <= room)
    if radio["notes"] or radio["facts"]:
        room -= _add_notes(radios, radio, relay, packet, room - kept)
    else:
        room -= add_lacks(radios, packet, room - kept)
    has_news = packet["cover_count"] > 0 or packet["note_count"] or radio["stamp_unsent"]
    is_turn = not (layer or radio["far"])
    if not (has_news or is_turn or radio["sent_frame"] != packet["frame"] or radio["order"]["flags"] & FILL):
        return 0
    packet["next_serial"] = -1
    asks = radio["order"]["flood_copies"] > 1 and radio["piece_frame"] != packet["frame"]
    if asks and room - stamp * radio["stamp_unsent"] >= NEXT_PIECE_BYTES:
        room -= NEXT_PIECE_BYTES
        say_next_piece(radio, packet)
    radio["stamp_just_sent"] = packet["stamped"] = room >= stamp
    if room >= stamp:
        room -= stamp
        packet["stamp"], packet["stamp_rest"] = radio["stamp"], radio["stamp_rest"]
        radio["stamp_unsent"] = False
    radio["sent_frame"] = packet["frame"]
    radio["packets"] += 1
    packet["order"], packet["count"], packet["boot"] = radio["order"], radio["packets"], radio["boot"]
    if is_unanswered(radio):
        packet["order"]["next_hop"] = EVERYONE
    return int(radios.slot_bytes - room)


@native_unsigned
def _is_backed_up(radios: Radios, packet: np.void) -> bool:
    """Whether the next note has many behind it. Only idle slots can clear those.

    A stamp that gave way to them would lose a frame at every hop, until the lease ran out.
    """
    radio = radios.each[packet["relay"]]
    for queue in range(VIDEO if radio["notes"] or radio["facts"] else 0):
        _, waiting = _next_note(radios, packet, queue)
        if waiting:
            return waiting > FEW_NOTES
    return False


@native_unsigned
def _add_payload(
    radios: Radios, radio: np.void, relay: int, packet: np.void, room: int, most_covered: int
) -> int:
    """The base layer gives way to notes only if it would leave them no other slot.

    A repair that is in no hurry gives way to any note.
    """
    radio["yielded"] = min(radio["yielded"], waiting_packets(radios, relay)) if radio["yielded"] else 0
    size = choose(radios, packet, most_covered)
    is_base = size > 0 and radios.video[packet["covers"][0]]["layer"] == 1
    radio["base_run"] = (radio["base_run"] + 1) * is_base
    if not size:
        return 0
    takes_all = (
        radio["layers"] == 1
        or packet["repair_count"]
        or _is_base_behind(radios, relay)
        or (radio["base_run"] > radio["order"]["slot_count"] and radio["queues"][FLOOD, 1] > 0)
    )
    if (radio["notes"] or radio["facts"]) and (takes_all or not is_base):
        first = radios.repairs[relay, packet["repairs"][0] * (packet["repair_count"] > 0)]
        can_wait = packet["repair_count"] > 0 and first["rank"] > packet["frame"]
        if _notes_need_the_slot(radios, packet, room - min(size, radios.payload_bytes), can_wait):
            packet["cover_count"], radio["yielded_frame"] = 0, packet["frame"]
            radio["yielded"] += 1
            return 0
    commit(radios, packet)
    return size


@native_unsigned
def _is_bulky(radios: Radios, packet: np.void, queue: int, room: int) -> bool:
    """Whether a queue's next note is too long for the room, or too many wait."""
    size, waiting = _next_note(radios, packet, queue)
    return waiting > 0 and (NOTE_HEADER_BYTES + size > room or waiting > FEW_NOTES)


@native_unsigned
def _notes_need_the_slot(radios: Radios, packet: np.void, room: int, can_wait: bool) -> bool:
    """Video that waits for another reason does not count. After a break, notes are needed most."""
    radio = radios.each[packet["relay"]]
    slots, frames = wide(radio["order"]["slot_count"]), packet["frame"] - radio["yielded_frame"]
    for queue in range(VIDEO):
        most_frames = YIELD_TO_NOTES_FRAMES if queue < TABLE else YIELD_TO_TABLES_FRAMES
        may = radio["yielded"] <= most_frames * slots and (queue < FACT or can_wait)
        if queue in (ACK, ALERT, FACT):
            may = (may or frames >= SHARE) if radio["layers"] > 1 else frames * slots >= SHARE
        if (may or queue == FLOOD) and _is_bulky(radios, packet, queue, room):
            return True
    return False


@native_unsigned
def _add_notes(radios: Radios, radio: np.void, relay: int, packet: np.void, room: int) -> int:
    """In a turn floods go last. A listener has no other slot, and a new table would fill it for seconds."""
    used = 0
    for place in range(VIDEO):
        queue = place if packet["layer"] else (place + 1) % VIDEO
        if queue in (ALERT, FACT):
            used += add_facts(radios, packet, queue, room - used)
        elif queue == LACKS:
            used += add_lacks(radios, packet, room - used)
        for _ in range(radio["queues"][queue, 1]):  # no further, since copies belong in other packets
            entry = peek(radios.queues, radio, relay, queue, radios.span[OLDEST])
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
            if queue == FLOOD:
                radio["flood_slot"] = slot_number(radios, packet)
            if copies and not _is_base_behind(radios, relay):
                push(radios.queues, radio, relay, queue, address, copies)
    return used


@native_unsigned
def _is_base_behind(radios: Radios, relay: int) -> bool:
    """Whether more of the base layer waits than the radio's slots carry in a frame."""
    return bool(radios.tracks[relay, 1]["waiting"] > radios.each[relay]["order"]["slot_count"])


@native_unsigned
def _next_note(radios: Radios, packet: np.void, queue: int) -> tuple[int, int]:
    """The size of the next on a route, and how many wait."""
    relay, radio = wide(packet["relay"]), radios.each[packet["relay"]]
    if queue in (ALERT, FACT):
        return MAX_FACT_BYTES, count_due(radios, relay, queue, packet["frame"])
    entry = peek(radios.queues, radio, relay, queue, radios.span[OLDEST])
    size = wide(item_at(radios.store, entry >> COPY_BITS)["size"]) if entry >= 0 else 0
    return size, wide(radio["queues"][queue, 1])
