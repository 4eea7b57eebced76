"""The sums of an XOR, and the counting of a seq's wraps, for a radio that is by itself (`one_radio`).

Invariant: a packet is taken from an XOR only if the radio holds all the others that it covers.
"""

from functools import reduce
from operator import xor

import numpy as np

from lanterncast.protocol.mac.buffer import holds, inject, place_of, reach
from lanterncast.protocol.mac.codec import Video
from lanterncast.protocol.mac.layout import SEQ_BITS
from lanterncast.protocol.mac.radio import VIDEO, item, nearest
from lanterncast.protocol.mac.state import Radios
from lanterncast.video.stream.packets import BEGINS_KEYFRAME, PREFIX

_WRAP = 1 << SEQ_BITS


def video_at(radios: Radios, place: int) -> Video:
    _, true_seq, _, size, layer, _ = radios.video.item(place)
    at = place * radios.payload_bytes
    return Video(((layer, true_seq % _WRAP),), size, radios.payloads[at : at + size].tobytes())


def mix(parts: list[Video]) -> Video:
    """Their XOR. A packet that two of them cover drops out."""
    if len(parts) == 1:
        return parts[0]
    names = [name for part in parts for name in part.covers]
    payload = reduce(xor, (int.from_bytes(part.payload, "little") for part in parts))
    return Video(
        tuple(name for name in names if names.count(name) % 2),
        reduce(xor, (part.lengths for part in parts)),
        payload.to_bytes(max(len(part.payload) for part in parts), "little"),
    )


def take_video(radios: Radios, video: Video, frame: int, row: int = 0) -> None:
    """Takes what has come by one of the relay's rows.

    A new head-end's low bits may be anything, so a packet's date says on which side of the top it is.
    """
    if len(video.covers) > 1:
        places = (_held_place(radios, *name) for name in video.covers)
        video = mix([video, *(video_at(radios, place) for place in places if place >= 0)])
    covers, size, payload = video
    if len(covers) != 1 or not PREFIX.size <= size <= len(payload):
        return
    layer, seq = covers[0][0], _whole_seq(radios, *covers[0])
    born = nearest(PREFIX.unpack_from(payload)[0], frame, (BEGINS_KEYFRAME - 1).bit_length())
    top, top_born = int(radios.splices["top"][layer]), radios.tracks["top_born"][0, layer]
    if seq < top and born > top_born:
        seq = top + (seq - top) % _WRAP
    if not top or seq < top + reach(radios, layer) or born >= top_born:
        inject(radios, row, np.frombuffer(item(VIDEO, layer, seq, payload[:size]), np.uint8), frame)


def _whole_seq(radios: Radios, layer: int, low_bits: int) -> int:
    """Near the top, or near the top before the last jump, or else after a new jump."""
    splice = radios.splices[layer]
    top, top_before = int(splice["top"]), int(splice["first"] - splice["shift"] + splice["shift_before"])
    for near in filter(None, (top, top_before)):
        if abs((seq := nearest(low_bits, near, SEQ_BITS)) - near) < reach(radios, layer):
            return seq
    return top + (low_bits - top) % _WRAP if top else _WRAP + low_bits


def _held_place(radios: Radios, layer: int, low_bits: int) -> int:
    """Or -1."""
    splice, true_seq = radios.splices[layer], _whole_seq(radios, layer, low_bits)
    seq = true_seq - int(splice["shift" if true_seq >= splice["first"] else "shift_before"])
    place = place_of(radios, layer, seq)
    return place if holds(radios, 0, layer, seq) and radios.video["true_seq"][place] == true_seq else -1
