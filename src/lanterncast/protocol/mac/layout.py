"""How wide each field of a packet is. The `codec` writes these, and the air charges for them.

A packet is a `HEADER`; perhaps a `STAMP`, and `LONG_STAMP` after that; notes; perhaps the names in an XOR;
perhaps a payload; and last the tag. The header, the tag and a stamp together fill what a full payload leaves.

The header has only the low bits of the frame and the epoch, and a stamp brings the rest. In a packet without
one they are taken to be near those of the last packet that was read. The tag covers the whole numbers, as in
QUIC, so a wrong guess loses the packet and misleads nobody.
"""

from collections import namedtuple
from itertools import accumulate
from typing import Any

from lanterncast.model.mesh import MAX_LAYERS, MAX_RELAYS


class Bits:
    """Unsigned fields, packed from the lowest bit of the first byte on, and padded with zeros."""

    def __init__(self, **widths: int) -> None:
        self.widths = widths
        self.size = -(-sum(widths.values()) // 8)
        places = zip(accumulate(widths.values(), initial=0), widths.values(), strict=False)
        self.places: Any = namedtuple("Places", widths)(*places)
        """Each field's first bit and width, in a form that compiled code can read."""

    def pack(self, **values: int) -> bytes:
        number = 0
        for name, (at, width) in self.places._asdict().items():
            if values[name] >> width:
                raise ValueError(f"{name} {values[name]} does not fit in {width} bits")
            number |= values[name] << at
        return number.to_bytes(self.size, "little")

    def unpack(self, data: bytes) -> dict[str, int]:
        number = int.from_bytes(data, "little")
        return {name: number >> at & ~(-1 << width) for name, (at, width) in self.places._asdict().items()}


TAG_BYTES = 8
RELAY_BITS, LAYER_BITS = MAX_RELAYS.bit_length(), MAX_LAYERS.bit_length()
FRAME_BITS, EPOCH_BITS, SEQ_BITS, OSCILLATOR_BITS = 12, 8, 22, 24
"""The low bits that a header has of each."""
HEADER = Bits(
    sender=RELAY_BITS,
    boot=4,
    number=8,  # the low bits of a count of its sender's packets
    frame=FRAME_BITS,
    slot=12,
    epoch=EPOCH_BITS,
    lease=7,
    promise=1,
    bound=8,
    oscillator=OSCILLATOR_BITS,
    layer=LAYER_BITS,  # 0 without video
    seq=SEQ_BITS,
    has_stamp=1,
    has_notes=1,
    is_xor=1,
)

PULSE_SHIFT = 31
"""A stamp's first number is an epoch above a 32-bit horizon. Its second is a pulse above so many bits."""
_AHEAD_BITS, _LEASE_BITS = 4, 11
NO_STAMP, IS_LONG = (1 << _AHEAD_BITS) - 2, (1 << _AHEAD_BITS) - 1
"""Values of `ahead`."""
STAMP = Bits(
    frame=32 - FRAME_BITS,
    epoch=31 - EPOCH_BITS,
    rate=16,
    rate_bound=12,
    ahead=_AHEAD_BITS,  # the stamp's epoch, of the packet's
    age=_LEASE_BITS,  # from the pulse to the packet's frame
    lead=_LEASE_BITS,  # from the pulse to the horizon
    terms=PULSE_SHIFT,
)
LONG_STAMP = Bits(first=63, pulse=32)
_STAMP_BYTES, _LONG_STAMP_BYTES = STAMP.size, STAMP.size + LONG_STAMP.size

USE = Bits(more=1, route=3, kind=3)
NOTE = Bits(**USE.widths, addressee=RELAY_BITS, size=10)
NEXT_PIECE = Bits(**USE.widths, serial=32, position=16)

MOST_COVERED = 4
XORS = [
    Bits(
        further=(MOST_COVERED - 1).bit_length(),
        lengths=14,
        **{f"name{k}": LAYER_BITS + SEQ_BITS for k in range(further)},
    )
    for further in range(MOST_COVERED)
]
"""By how many packets it covers besides the header's."""
XOR_BYTES = (0, 0, *(names.size for names in XORS[1:]))
"""What naming them adds to the longest payload, by how many it covers."""


def stamp_bytes(stamp: int, rest: int, epoch: int, frame: int) -> int:
    """In a packet of this epoch and frame. A stamp is long if it has lapsed, or is far from them."""
    pulse = rest >> PULSE_SHIFT
    is_near = not (frame - pulse | (stamp & 0xFFFFFFFF) - pulse) >> _LEASE_BITS
    is_short = not stamp | rest or (is_near and 0 <= (stamp >> 32) - epoch < NO_STAMP)
    return _STAMP_BYTES if is_short else _LONG_STAMP_BYTES
