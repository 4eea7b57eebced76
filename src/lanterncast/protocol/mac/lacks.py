"""How a radio tells its feeders which packets it lacks, and what they remember of that.

A radio with holes says, for each layer, which packets it lacks from its first hole up to its newest. One note
holds as much of that as there is room for, and the next goes on from there. What it does not lack, it holds.
Every note is whole by itself, so a lost one costs only time. A radio with no holes says nothing.

A feeder may be unable to help: it may lack the packet itself, or hardly hear the request. So every sender
that overhears a request answers it too, once the first hole has stood for too long.

Invariant: a packet is owed to a neighbour only if that has lacked it since this radio last sent it, but
for a few retries that a listener is given.
"""

import numpy as np

from lanterncast.model.plan import FORWARD_SLOTS
from lanterncast.protocol.mac.buffer import born_of, give_up_holes, holds, place_of, reach
from lanterncast.protocol.mac.fields import ITEM_BYTES, Octets, lowest_bit, nearest, wide
from lanterncast.protocol.mac.layout import SEQ_BITS
from lanterncast.protocol.mac.pool import MOST_RETRIES, RETRY_AGE
from lanterncast.protocol.mac.radio import (
    LACKS,
    LACKS_HEAD_BYTES,
    MAX_NOTE_BYTES,
    MOST_NOTES,
    NEED_BITS,
    NOBODY,
    NOTE_HEADER_BYTES,
    SPARE,
)
from lanterncast.protocol.mac.state import WORD, Radios, new_item, slot_number
from lanterncast.protocol.mac.transit import trip_frames
from lanterncast.system.native import native_unsigned

SAY_EVERY_FRAMES = 2
"""In stream slots. It also speaks in every turn, and once more after its last hole is filled."""
LONGEST_PAUSE_SHARE = 1 / 16
"""On backhaul it waits for the answer, but no longer than this share of the delay. A slower link brings some
packets twice, which saves round trips when a request or a repair is lost."""
_SEQ_MASK, _NEED_MASK = (1 << SEQ_BITS) - 1, (1 << NEED_BITS) - 1
_PADDING_SHIFT, _OPENS_SHIFT, _NEED_SHIFT, _LAYER_SHIFT = SEQ_BITS, SEQ_BITS + 3, SEQ_BITS + 4, SEQ_BITS + 6


@native_unsigned
def add_lacks(radios: Radios, packet: np.void, room: int) -> int:
    """Returns the bytes that they take. Beside video it speaks only of the layers that it passes on."""
    relay, frame, used = wide(packet["relay"]), wide(packet["frame"]), 0
    radio = radios.each[relay]
    if room <= NOTE_HEADER_BYTES + LACKS_HEAD_BYTES:
        return 0
    if radio["looked_frame"] != frame:
        radio["looked_frame"] = frame
        for layer in range(1, radios.layer_count + 1):
            asks = radio["order"]["feeders"][layer - 1] != NOBODY
            if asks and give_up_holes(radios, relay, layer, frame) < radios.tracks[relay, layer]["top"]:
                radio["lacking_frame"] = frame
    pause = SAY_EVERY_FRAMES
    if radio["far"]:
        pause += min(trip_frames(radio), int(LONGEST_PAUSE_SHARE * radios.delay_frames))
    if frame > radio["lacking_frame"] + pause or radio["lacking_frame"] < 0:
        return 0
    is_turn = not (packet["layer"] or radio["far"])
    for layer in range(1, 1 + (wide(radio["layers"]) if packet["cover_count"] else radios.layer_count)):
        track, most = radios.tracks[relay, layer], room - used - NOTE_HEADER_BYTES - LACKS_HEAD_BYTES
        if most <= 0 or packet["note_count"] == MOST_NOTES:
            break
        due = track["said_to"] or is_turn or frame >= track["said_frame"] + pause
        if due and track["top"] and radio["order"]["feeders"][layer - 1] != NOBODY:
            used += _say(radios, packet, layer, min(most, MAX_NOTE_BYTES - LACKS_HEAD_BYTES))
    return used


@native_unsigned
def _say(radios: Radios, packet: np.void, layer: int, most_bytes: int) -> int:
    relay, order = wide(packet["relay"]), radios.each[packet["relay"]]["order"]
    track, hole = radios.tracks[relay, layer], give_up_holes(radios, relay, layer, packet["frame"])
    first = max(hole, wide(track["said_to"]))
    count = min(track["top"] - first, 8 * most_bytes)
    size = LACKS_HEAD_BYTES + (count + 7) // 8
    address = new_item(radios, LACKS, 0, wide(order["feeders"][layer - 1]), size)
    body = radios.store[address % len(radios.store) + ITEM_BYTES :][:size]
    need = order["needs"] >> NEED_BITS * (layer - 1) & _NEED_MASK
    head = first + track["shift"] & _SEQ_MASK | -count % 8 << _PADDING_SHIFT
    head |= wide(first == hole) << _OPENS_SHIFT | need << _NEED_SHIFT | layer - 1 << _LAYER_SHIFT
    for at in range(size):
        body[at] = head >> 8 * at & 0xFF if at < LACKS_HEAD_BYTES else 0
    k = 0
    while k < count:
        place = place_of(radios, layer, first + k)
        width = _width(k, place, count)
        holes = ~radios.has[place // WORD, relay] >> place % WORD & (1 << width) - 1
        body[LACKS_HEAD_BYTES + k // 8] |= holes << k % 8
        k += width
    if first == hole:
        track["said_frame"] = packet["frame"]
    track["said_to"] = (first + count) * (first + count < track["top"])
    packet["notes"][packet["note_count"]] = address
    packet["note_count"] += 1
    return NOTE_HEADER_BYTES + size


@native_unsigned
def hear_lacks(radios: Radios, relay: int, link: int, packet: np.void, body: Octets, overheard: bool) -> None:
    """A feeder that lacks the same packets wants them too, so a new branch fetches what came before."""
    head = wide(body[0]) | wide(body[1]) << 8 | wide(body[2]) << 16 | wide(body[3]) << 24
    layer, radio = (head >> _LAYER_SHIFT) + 1, radios.each[relay]
    if layer > radio["layers"] or not radios.tracks[relay, layer]["top"]:
        return
    track, child = radios.tracks[relay, layer], radios.children[link, layer]
    first = nearest(head - track["shift"], wide(track["top"]), SEQ_BITS)
    end = first + 8 * (len(body) - LACKS_HEAD_BYTES) - (head >> _PADDING_SHIFT & 7)
    if max(track["top"] - first, end - track["top"]) > reach(radios, layer):
        return
    need = head >> _NEED_SHIFT & _NEED_MASK
    if overheard and (need == SPARE or not _is_overdue(radios, relay, layer, first, packet["frame"])):
        return
    if head >> _OPENS_SHIFT & 1:
        kept = first <= child["end"] <= first + reach(radios, layer) and first >= child["first"]
        child["first"], child["end"] = first, child["end"] if kept else first
    elif not child["first"] <= first <= child["end"] or end - child["first"] > reach(radios, layer):
        return
    child["end"], child["need"] = max(child["end"], end), need
    # As a last retry, an overheard request is answered once, and after what this radio owes anyway.
    child["frame"], child["retries"] = packet["frame"], MOST_RETRIES * overheard
    k = 0
    while k < end - first:
        place = place_of(radios, layer, first + k)
        word, shift, width = place // WORD, place % WORD, _width(k, place, end - first)
        holes = wide(body[LACKS_HEAD_BYTES + k // 8]) >> k % 8 & (1 << width) - 1
        spoken_of = (1 << width) - 1 << shift
        radios.lacked[link, word] = radios.lacked[link, word] & ~spoken_of | holes << shift
        radios.owed[link, word] &= ~spoken_of
        while holes:
            step, holes = lowest_bit(holes), holes & holes - 1
            seq, hole, bit = first + k + step, place + step, 1 << shift + step
            if not holds(radios, relay, layer, seq):
                if child["need"] != SPARE and not overheard:
                    track["wanted"] = min(track["wanted"], seq)
            elif not (radios.unsent[word, relay] & bit or _has_just_sent(radios, radio, packet, hole)):
                radios.owed[link, word] |= bit
                child["owed"] = radio["owes"] = True
        k += width


@native_unsigned
def _width(k: int, place: int, count: int) -> int:
    """Returns how many of a note's `count` bits, from the `k`th on, lie in one byte and in one word."""
    return min(8 - k % 8, WORD - place % WORD, count - k)


@native_unsigned
def _is_overdue(radios: Radios, relay: int, layer: int, seq: int, frame: int) -> bool:
    """Whether this radio holds that packet, and its feeder should long have mended it."""
    return (
        holds(radios, relay, layer, seq)
        and frame - born_of(radios, layer, seq) > RETRY_AGE * radios.delay_frames
    )


@native_unsigned
def _has_just_sent(radios: Radios, radio: np.void, packet: np.void, place: int) -> bool:
    """Too late for the neighbour to have heard it when it spoke."""
    for last in range(FORWARD_SLOTS):
        if radio["last_slots"][last] > slot_number(radios, packet) - FORWARD_SLOTS:
            for covered in radio["last_places"][last]:
                if covered == place:
                    return True
    return False
