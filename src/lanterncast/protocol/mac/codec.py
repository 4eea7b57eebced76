"""Packets into bytes and back, in the `layout`. The tag is added and checked apart (`authentication`).

A packet is read in two steps. `decode` only looks at it, and once its tag is found right, the
`keep` functions act on it.

Invariant: whatever the bytes, `decode` changes nothing in the radio, and either refuses them or gives a
packet that the radio's compiled code, which checks no bounds, can safely hear.
"""

import numpy as np

from lanterncast.protocol.mac import layout
from lanterncast.protocol.mac.fields import ITEM_BYTES, PREFIX_BYTES, Octets, copy, nearest, wide
from lanterncast.protocol.mac.layout import (
    EPOCH_BITS,
    FRAME_BITS,
    IS_LONG,
    LAYER_BITS,
    MOST_COVERED,
    NO_STAMP,
    OSCILLATOR_BITS,
    PULSE_SHIFT,
    RELAY_BITS,
    SEQ_BITS,
    TAG_BYTES,
    XOR_BYTES,
)
from lanterncast.protocol.mac.radio import (
    ALERT,
    EVERYONE,
    FACT,
    LACKS,
    MOST_NOTES,
    NOBODY,
    NOTE_SIZES,
    PROMISE,
)
from lanterncast.protocol.mac.state import Radios, item_at, new_item
from lanterncast.protocol.mac.xors import mix_in, take_video
from lanterncast.system.native import native_borrowing

PAYLOAD = np.dtype(
    [
        ("at", np.int64),
        ("lengths", np.int64),  # the XOR of those of the packets that it covers
        ("count", np.int64),  # of those, or 0 without video
        ("names", np.int64, MOST_COVERED),  # each one's layer, above the low bits of its seq
    ]
)
"""Where `decode` has found a packet's video."""

_HEAD, _STAMP, _LONG, _NOTE, _PIECE, _XOR = (
    bits.places
    for bits in (
        layout.HEADER,
        layout.STAMP,
        layout.LONG_STAMP,
        layout.NOTE,
        layout.NEXT_PIECE,
        layout.XORS[1],
    )
)
_HEAD_BYTES, _STAMP_BYTES, _LONG_BYTES = layout.HEADER.size, layout.STAMP.size, layout.LONG_STAMP.size
_NOTE_BYTES, _PIECE_BYTES = layout.NOTE.size, layout.NEXT_PIECE.size
_PIECE_KIND, _NAME_BITS = 1, LAYER_BITS + SEQ_BITS
_stamp_bytes = native_borrowing(layout.stamp_bytes)


@native_borrowing
def encode(radios: Radios, packet: np.void, sender: int, out: Octets) -> int:
    """Writes a packet that the radio has filled, and returns its size."""
    order, covers = packet["order"], packet["covers"][: packet["cover_count"]]
    has_notes = packet["note_count"] > 0 or packet["next_serial"] >= 0
    out[:] = 0
    _put(out, 0, _HEAD.sender, sender)
    _put(out, 0, _HEAD.boot, wide(packet["boot"]))
    _put(out, 0, _HEAD.number, wide(packet["count"]))
    _put(out, 0, _HEAD.frame, packet["frame"] % (1 << FRAME_BITS))
    _put(out, 0, _HEAD.slot, wide(packet["slot"]))
    _put(out, 0, _HEAD.epoch, wide(order["epoch"]) % (1 << EPOCH_BITS))
    _put(out, 0, _HEAD.lease, wide(order["lease"]))
    _put(out, 0, _HEAD.promise, wide(order["flags"] & PROMISE > 0))
    _put(out, 0, _HEAD.bound, wide(order["bound"]))
    _put(out, 0, _HEAD.oscillator, packet["clock_ns"] % (1 << OSCILLATOR_BITS))
    _put(out, 0, _HEAD.has_stamp, wide(packet["stamped"]))
    _put(out, 0, _HEAD.has_notes, wide(has_notes))
    at = _encode_stamp(packet, out, _HEAD_BYTES) if packet["stamped"] else _HEAD_BYTES
    at = _encode_notes(radios, packet, out, at)
    if not len(covers):
        return at
    first, lengths, longest = radios.video[covers[0]], 0, 0
    _put(out, 0, _HEAD.layer, wide(first["layer"]))
    _put(out, 0, _HEAD.seq, first["true_seq"] % (1 << SEQ_BITS))
    _put(out, 0, _HEAD.is_xor, wide(len(covers) > 1))
    for nth, place in enumerate(covers):
        video, size = radios.video[place], mix_in(radios, place, out[at + XOR_BYTES[len(covers)] :])
        lengths, longest = lengths ^ size, max(longest, size)
        if nth:
            name = wide(video["layer"]) << SEQ_BITS | video["true_seq"] % (1 << SEQ_BITS)
            _put(out, at, _name_place(nth), name)
    if len(covers) > 1:
        _put(out, at, _XOR.further, len(covers) - 1)
        _put(out, at, _XOR.lengths, lengths)
    return at + XOR_BYTES[len(covers)] + longest


@native_borrowing
def _encode_stamp(packet: np.void, out: Octets, at: int) -> int:
    stamp, rest, frame, order = packet["stamp"], packet["stamp_rest"], packet["frame"], packet["order"]
    pulse, epoch = rest >> PULSE_SHIFT, wide(order["epoch"])
    _put(out, at, _STAMP.frame, frame >> FRAME_BITS)
    _put(out, at, _STAMP.epoch, epoch >> EPOCH_BITS)
    _put(out, at, _STAMP.rate, wide(order["rate"]) & 0xFFFF)
    _put(out, at, _STAMP.rate_bound, wide(order["rate_bound"]))
    _put(out, at, _STAMP.terms, rest % (1 << PULSE_SHIFT))
    size = _stamp_bytes(stamp, rest, epoch, frame)
    if size > _STAMP_BYTES:
        _put(out, at, _STAMP.ahead, wide(IS_LONG))
        _put(out, at + _STAMP_BYTES, _LONG.first, stamp)
        _put(out, at + _STAMP_BYTES, _LONG.pulse, pulse)
    elif stamp or rest:
        _put(out, at, _STAMP.ahead, (stamp >> 32) - epoch)
        _put(out, at, _STAMP.age, frame - pulse)
        _put(out, at, _STAMP.lead, (stamp & 0xFFFFFFFF) - pulse)
    else:
        _put(out, at, _STAMP.ahead, wide(NO_STAMP))
    return at + size


@native_borrowing
def _encode_notes(radios: Radios, packet: np.void, out: Octets, at: int) -> int:
    has_piece = packet["next_serial"] >= 0
    for nth, address in enumerate(packet["notes"][: packet["note_count"]]):
        note = item_at(radios.store, address)
        addressee = wide(packet["order"]["next_hop"]) if note["route"] in (ALERT, FACT) else note["target"]
        _put(out, at, _NOTE.more, wide(has_piece or nth + 1 < packet["note_count"]))
        _put(out, at, _NOTE.route, wide(note["route"]))
        _put(out, at, _NOTE.kind, wide(note["kind"]))
        _put(out, at, _NOTE.addressee, addressee % (1 << RELAY_BITS))
        _put(out, at, _NOTE.size, wide(note["size"]))
        copy(
            out, at + _NOTE_BYTES, radios.store, address % len(radios.store) + ITEM_BYTES, wide(note["size"])
        )
        at += _NOTE_BYTES + note["size"]
    if has_piece:
        _put(out, at, _PIECE.route, wide(LACKS))
        _put(out, at, _PIECE.kind, wide(_PIECE_KIND))
        _put(out, at, _PIECE.serial, packet["next_serial"])
        _put(out, at, _PIECE.position, packet["next_position"])
    return wide(at + _PIECE_BYTES * has_piece)


@native_borrowing
def sender_of(data: Octets) -> int:
    return _get(data, 0, _HEAD.sender)


@native_borrowing
def decode(radios: Radios, row: int, data: Octets, packet: np.void, payload: np.void) -> bool:
    """Fills a blank packet, whose notes are then places in `data`. Returns whether the bytes are sound.

    A frame and an epoch that are not given whole are near those of the last packet that this row read.
    """
    order, radio = packet["order"], radios.each[row]
    packet["relay"], packet["boot"] = sender_of(data), _get(data, 0, _HEAD.boot)
    packet["count"], packet["slot"] = _get(data, 0, _HEAD.number), _get(data, 0, _HEAD.slot)
    order["lease"], order["bound"] = _get(data, 0, _HEAD.lease), _get(data, 0, _HEAD.bound)
    order["flags"], packet["clock_ns"] = (
        PROMISE * _get(data, 0, _HEAD.promise),
        _get(data, 0, _HEAD.oscillator),
    )
    order["next_hop"], packet["next_serial"], packet["stamped"] = NOBODY, -1, _get(data, 0, _HEAD.has_stamp)
    frame, epoch, at = _get(data, 0, _HEAD.frame), _get(data, 0, _HEAD.epoch), _HEAD_BYTES
    if packet["stamped"]:
        frame |= _get(data, at, _STAMP.frame) << FRAME_BITS
        epoch |= _get(data, at, _STAMP.epoch) << EPOCH_BITS
        at = _decode_stamp(data, at, frame, epoch, packet)
    else:
        frame = nearest(frame, radio["heard_frame"], FRAME_BITS)
        epoch = nearest(epoch, radio["heard_epoch"], EPOCH_BITS)
    packet["frame"], order["epoch"], payload["count"] = frame, epoch, 0
    if _get(data, 0, _HEAD.has_notes):
        at = _decode_notes(data, at, packet)
    if _get(data, 0, _HEAD.layer):
        at = _decode_video(radios, data, at, payload)
    fits = at == len(data) <= radios.slot_bytes - TAG_BYTES and packet["slot"] < radios.slots.shape[1]
    return bool(fits and frame >= 0 and 0 <= epoch == order["epoch"])


@native_borrowing
def _past(data: Octets) -> int:
    """Each part returns where it ends, or this if it is unsound. No later part can then end in time."""
    return len(data) + 1


@native_borrowing
def _decode_stamp(data: Octets, at: int, frame: int, epoch: int, packet: np.void) -> int:
    ahead, end, stamp, pulse = _get(data, at, _STAMP.ahead), at + _STAMP_BYTES, 0, 0
    if ahead == IS_LONG:
        stamp, pulse, end = _get(data, end, _LONG.first), _get(data, end, _LONG.pulse), end + _LONG_BYTES
    elif ahead != NO_STAMP:
        pulse = frame - _get(data, at, _STAMP.age)
        horizon = pulse + _get(data, at, _STAMP.lead)
        if pulse < 0 or epoch + ahead + (horizon >> 32) >> 31:
            return _past(data)
        stamp = (epoch + ahead << 32) + horizon
    packet["stamp"], packet["stamp_rest"] = stamp, pulse << PULSE_SHIFT | _get(data, at, _STAMP.terms)
    packet["order"]["rate"] = nearest(_get(data, at, _STAMP.rate), 0, 16)
    packet["order"]["rate_bound"] = _get(data, at, _STAMP.rate_bound)
    return end


@native_borrowing
def _decode_notes(data: Octets, at: int, packet: np.void) -> int:
    while _get(data, at, _NOTE.route) != LACKS or _get(data, at, _NOTE.kind) != _PIECE_KIND:
        (least, most), size = NOTE_SIZES[_get(data, at, _NOTE.route)], _get(data, at, _NOTE.size)
        if not least <= size <= most or packet["note_count"] == MOST_NOTES:
            return _past(data)
        packet["notes"][packet["note_count"]], more = at, _get(data, at, _NOTE.more)
        packet["note_count"] += 1
        at += _NOTE_BYTES + size
        if not more:
            return at
    packet["next_serial"], packet["next_position"] = (
        _get(data, at, _PIECE.serial),
        _get(data, at, _PIECE.position),
    )
    return at + _PIECE_BYTES


@native_borrowing
def _decode_video(radios: Radios, data: Octets, at: int, payload: np.void) -> int:
    names, is_xor = payload["names"], _get(data, 0, _HEAD.is_xor)
    names[0] = _get(data, 0, _HEAD.layer) << SEQ_BITS | _get(data, 0, _HEAD.seq)
    payload["count"] = count = 1 + is_xor * _get(data, at, _XOR.further)
    payload["at"] = at + XOR_BYTES[count]
    size = len(data) - payload["at"]
    payload["lengths"] = _get(data, at, _XOR.lengths) if is_xor else size
    is_sound = PREFIX_BYTES <= size <= radios.payload_bytes and count > is_xor
    for nth in range(count):
        if nth:
            names[nth] = _get(data, at, _name_place(nth))
        is_sound &= 1 <= names[nth] >> SEQ_BITS <= radios.layer_count
        for earlier in names[:nth]:
            is_sound &= earlier != names[nth]
    return len(data) if is_sound else _past(data)


@native_borrowing
def keep_notes(radios: Radios, data: Octets, packet: np.void) -> None:
    """Puts a decoded packet's notes into the store, and their addresses in place of their places."""
    for nth in range(packet["note_count"]):
        at = packet["notes"][nth]
        route, size, target = (
            _get(data, at, _NOTE.route),
            _get(data, at, _NOTE.size),
            _get(data, at, _NOTE.addressee),
        )
        for special in (EVERYONE, NOBODY):
            target = special if target == special % (1 << RELAY_BITS) else target
        if route in (ALERT, FACT):
            packet["order"]["next_hop"], target = target, 0
        packet["notes"][nth] = address = new_item(radios, route, _get(data, at, _NOTE.kind), target, size)
        copy(radios.store, address % len(radios.store) + ITEM_BYTES, data, at + _NOTE_BYTES, size)


@native_borrowing
def keep_video(radios: Radios, row: int, data: Octets, payload: np.void, frame: int, room: Octets) -> None:
    if payload["count"]:
        names = payload["names"][: payload["count"]]
        take_video(radios, row, names, payload["lengths"], data[payload["at"] :], frame, room)


@native_borrowing
def _name_place(nth: int) -> tuple[int, int]:
    """In an XOR's names, which follow the header's."""
    return _XOR.name0[0] + (nth - 1) * _NAME_BITS, wide(_NAME_BITS)


@native_borrowing
def _get(data: Octets, at: int, place: tuple[int, int]) -> int:
    """Reads a field of the part that begins `at`. Bytes past the end read as zeros."""
    (shift, width), value = place, 0
    for nth in range(shift // 8, min((shift + width + 7) // 8, len(data) - at)):
        byte, up = wide(data[at + nth]), 8 * nth - shift
        value |= byte << up if up >= 0 else byte >> -up
    return value & ~(-1 << width)


@native_borrowing
def _put(out: Octets, at: int, place: tuple[int, int], value: int) -> None:
    """Writes a field over zeros."""
    shift, width = place
    if value >> width:
        raise ValueError("a field does not fit")
    for nth in range(shift // 8, (shift + width + 7) // 8):
        up = 8 * nth - shift
        out[at + nth] |= (value >> up if up >= 0 else value << -up) & 0xFF
