"""The sums of an XOR, and the counting of a seq's wraps, for a radio that is by itself (`one_radio`).

A packet's *name* is its layer, above the low bits of its seq.

Invariant: a packet is taken from an XOR only if the radio holds all the others that it covers.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac.buffer import holds, inject, place_of, reach
from lanterncast.protocol.mac.fields import (
    ITEM,
    ITEM_BYTES,
    PREFIX,
    PREFIX_BYTES,
    Octets,
    copy,
    nearest,
    record_at,
    wide,
)
from lanterncast.protocol.mac.layout import SEQ_BITS
from lanterncast.protocol.mac.radio import VIDEO
from lanterncast.protocol.mac.state import Radios
from lanterncast.system.native import native_borrowing
from lanterncast.video.stream.packets import BEGINS_KEYFRAME

_WRAP, _BORN_BITS = 1 << SEQ_BITS, (BEGINS_KEYFRAME - 1).bit_length()


@native_borrowing
def mix_in(radios: Radios, place: int, total: Octets) -> int:
    """Adds a held packet's payload to an XOR, and returns its size."""
    payload = radios.payloads[place * radios.payload_bytes :][: radios.video[place]["size"]]
    for at in range(len(payload)):
        total[at] ^= payload[at]
    return len(payload)


@native_borrowing
def take_video(
    radios: Radios,
    row: int,
    names: NDArray[np.int64],
    lengths: int,
    payload: Octets,
    frame: int,
    room: Octets,
) -> None:
    """Takes what has come by one of the relay's rows. `room` is scratch, which can hold an item of video.

    A new head-end's low bits may be anything, so a packet's date says on which side of the top it is.
    """
    room[:] = 0
    copy(room, ITEM_BYTES, payload, 0, len(payload))
    longest, lacked, lacked_count = len(payload), 0, 0
    for name in names:
        place = _held_place(radios, name) if len(names) > 1 else -1
        if place < 0:
            lacked, lacked_count = name, lacked_count + 1
        else:
            size = mix_in(radios, place, room[ITEM_BYTES:])
            lengths, longest = lengths ^ size, max(longest, size)
    if lacked_count != 1 or not PREFIX_BYTES <= lengths <= longest:
        return
    layer, seq = lacked >> SEQ_BITS, _whole_seq(radios, lacked)
    born = nearest(wide(record_at(room, ITEM_BYTES, PREFIX)["born"]), frame, _BORN_BITS)
    splice = radios.splices[layer]
    top, top_born = splice["top"], max(radios.tracks[0, layer]["top_born"], splice["born"])
    if seq < top and born > top_born:
        seq = top + (seq - top) % _WRAP
    if not top or seq < top + reach(radios, layer) or born >= top_born:
        item = record_at(room, 0, ITEM)
        item["route"], item["kind"], item["target"], item["size"] = VIDEO, layer, seq, lengths
        inject(radios, row, room, frame)
        splice["born"] = max(splice["born"], born * (born <= frame + radios.patient_frames))


@native_borrowing
def _whole_seq(radios: Radios, name: int) -> int:
    """Near the top, or near the top before the last jump, or else after a new jump."""
    layer, low_bits = divmod(name, _WRAP)
    splice = radios.splices[layer]
    top = wide(splice["top"])
    for near in (top, wide(splice["first"] - splice["shift"] + splice["shift_before"])):
        seq = nearest(low_bits, near, SEQ_BITS)
        if near and abs(seq - near) < reach(radios, layer):
            return seq
    return top + (low_bits - top) % _WRAP if top else _WRAP + low_bits


@native_borrowing
def _held_place(radios: Radios, name: int) -> int:
    """Or -1."""
    layer, true_seq = name >> SEQ_BITS, _whole_seq(radios, name)
    splice = radios.splices[layer]
    seq = true_seq - (splice["shift"] if true_seq >= splice["first"] else splice["shift_before"])
    place = place_of(radios, layer, seq)
    return place if holds(radios, wide(0), layer, seq) and radios.video[place]["true_seq"] == true_seq else -1
