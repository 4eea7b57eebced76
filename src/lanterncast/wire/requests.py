"""A listener's request for the packets that it lacks. It is small enough to ride beside video."""

from collections.abc import Iterator
from struct import Struct
from typing import NamedTuple

from lanterncast.mac.radio import nearest

AT_ONCE, SOON, IF_IDLE = range(3)
"""How urgent it is: others wait for the asker to pass the packets on; only its own viewers wait; or it may
have no slot that video could use."""

_HEAD = Struct("<BBBBH")
"""Urgency and layer, the low bits of the frame, the loss in 256ths, how far `floor` is below the first seq,
and the low bits of that seq. A bit follows for each packet after it, set if that is wanted too."""
_MOST_BITS = 48
MOST_NOTES = 4
MEMORY_FRAMES = 100
"""A request states the loss over about this long, and its hearer acts on that for as long again."""


class Request(NamedTuple):
    layer: int
    urgency: int
    frame: int
    """The asker had heard all that was sent before this frame."""
    loss: float
    """The share of this layer's packets that it has lately needed repaired."""
    floor: int
    """It has given up on a packet below this, so a code that reaches further back is of no use to it."""
    seqs: list[int]
    """In rising order."""


def pack_request(request: Request) -> list[bytes]:
    spans: list[list[int]] = []
    for seq in request.seqs:
        if spans and seq - spans[-1][0] <= _MOST_BITS:
            spans[-1][1] |= 1 << seq - spans[-1][0] - 1
        else:
            spans.append([seq, 0])
    head = request.urgency << 4 | request.layer, request.frame & 0xFF, min(int(request.loss * 256), 0xFF)
    return [
        _HEAD.pack(*head, min(max(first - request.floor, 0), 0xFF), first & 0xFFFF)
        + bits.to_bytes((bits.bit_length() + 7) // 8, "little")
        for first, bits in spans[:MOST_NOTES]
    ]


def layer_of(note: bytes) -> int:
    """0 if it is no request."""
    return note[0] & 0xF if _HEAD.size <= len(note) <= _HEAD.size + _MOST_BITS // 8 else 0


def urgency_of(request: bytes) -> int:
    return request[0] >> 4


def unpack_request(note: bytes, now: int, near_seq: int) -> Request:
    kind, frame, loss, above_floor, low_bits = _HEAD.unpack_from(note)
    first, bits = nearest(low_bits, near_seq), int.from_bytes(note[_HEAD.size :], "little")
    seqs = [first, *_places(bits, first)] if bits else [first]
    return Request(kind & 0xF, kind >> 4, now - (now - frame & 0xFF), loss / 256, first - above_floor, seqs)


def _places(bits: int, first: int) -> Iterator[int]:
    while bits:
        yield first + (bits & -bits).bit_length()
        bits &= bits - 1
