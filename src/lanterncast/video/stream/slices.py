"""What is inside a picture's layers, and how a relay makes something playable from the first few.

Every layer is a VP9 frame after the length of its header. The base also opens with the picture's tick and
the Opus packets that end during it. Between those two it may have *side records*: notices and captions.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from lanterncast.video.stream import vp9
from lanterncast.video.stream.picture_rate import PICTURES_PER_S

SAMPLES_PER_S = 48_000
SOUND_PACKET_MS = 20

_BASE = struct.Struct("<IB")
"""Tick, and number of sound packets."""
BASE_BYTES = _BASE.size
_SIDE = struct.Struct("<BH")
"""Kind and length."""
SIDE_BYTES = _SIDE.size
_SIDE_FOLLOWS = 0x80
"""In the number of sound packets, or in a side record's kind."""
BOARD, CAPTION = 1, 2
_LENGTH = struct.Struct("<H")
_SILENT_PACKET = b"\xfc\xff\xfe"
"""Opus: 20 ms of stereo, with the flag for silence."""


class Playable(NamedTuple):
    tick: int
    video: bytes
    """One VP9 superframe that shows one picture."""
    sound: list[bytes]

    def with_sound(self, wanted: bool) -> "Playable":
        """For a viewer whose stream began with a sound track, or without one."""
        if wanted == bool(self.sound):
            return self
        count = first_sound_packet(self.tick + 1) - first_sound_packet(self.tick)
        return self._replace(sound=[_SILENT_PACKET] * count * wanted)

    @property
    def time_ms(self) -> int:
        return self.tick * 1000 // PICTURES_PER_S

    @property
    def sound_time_ms(self) -> int:
        return first_sound_packet(self.tick) * SOUND_PACKET_MS


def first_sound_packet(tick: int) -> int:
    """Sound packets are numbered along air time, like ticks."""
    return tick * 1000 // (PICTURES_PER_S * SOUND_PACKET_MS)


def tick_of(base: bytes) -> int:
    return int.from_bytes(base[:4], "little")


def time_ms(base: bytes) -> int:
    return tick_of(base) * 1000 // PICTURES_PER_S


def sound_span_ms(base: bytes) -> tuple[int, int]:
    """When the sound of a picture begins and ends, if it has any."""
    tick = tick_of(base)
    return first_sound_packet(tick) * SOUND_PACKET_MS, first_sound_packet(tick + 1) * SOUND_PACKET_MS


def pack_layer(frame: bytes, width: int) -> bytes:
    return _LENGTH.pack(vp9.header_bits(frame, width)) + frame


def unpack_layer(layer: bytes) -> bytes:
    return layer[_LENGTH.size :]


def pack_repeat(layer: int) -> bytes:
    return _LENGTH.pack(0) + vp9.repeat_frame(layer)


def pack_base(tick: int, sound: Sequence[bytes], layer: bytes) -> bytes:
    packets = (_LENGTH.pack(len(packet)) + packet for packet in sound)
    return b"".join([_BASE.pack(tick, len(sound)), *packets, layer])


def with_side(base: bytes, kind: int, data: bytes) -> bytes:
    """Returns that base with one more side record, before any others."""
    tick, count = _BASE.unpack_from(base)
    head = _BASE.pack(tick, count | _SIDE_FOLLOWS) + _SIDE.pack(kind | count & _SIDE_FOLLOWS, len(data))
    return head + data + base[_BASE.size :]


def sides(base: bytes) -> Iterator[tuple[int, bytes]]:
    """Gives each side record's kind and bytes."""
    at, kind = _BASE.size, base[_BASE.size - 1] if len(base) >= _BASE.size else 0
    while kind & _SIDE_FOLLOWS and at + _SIDE.size <= len(base):
        kind, size = _SIDE.unpack_from(base, at)
        at += _SIDE.size + size
        yield kind & ~_SIDE_FOLLOWS, base[at - size : at]


def unpack_base(base: bytes) -> tuple[int, list[bytes], bytes]:
    tick, count = _BASE.unpack_from(base)
    at, sound = _BASE.size + sum(_SIDE.size + len(data) for _, data in sides(base)), []
    for _ in range(count & ~_SIDE_FOLLOWS):
        start = at + _LENGTH.size
        at = start + _LENGTH.unpack_from(base, at)[0]
        sound.append(base[start:at])
    return tick, sound, base[at:]


def playable(layers: Sequence[bytes]) -> Playable:
    """The top layer's frame and those that it needs. Raises ValueError for bytes that no encoder made."""
    try:
        tick, sound, base = unpack_base(layers[0])
        *lower, top = base, *layers[1:]
        frames = [frame := unpack_layer(top)]
        while vp9.needs_layer_below(frame):
            frame = unpack_layer(layer := lower.pop())
            frames.insert(0, vp9.hidden(frame, _LENGTH.unpack_from(layer)[0]))
    except (struct.error, IndexError, OverflowError) as error:
        raise ValueError("not a picture") from error
    return Playable(tick, vp9.join_superframe(frames), sound)
