"""The VP9 bitstream, as far as dropping layers needs it (sections 6.2 and B of the specification).

A superframe holds a viewer's frames of one picture. libvpx marks all of them as shown; most decoders then
show each in turn, so all but the last must be hidden. Hiding adds one bit to a frame's header, which means
knowing where the header ends: the head-end works that out once, and relays only shift bits.
"""

import struct
from collections.abc import Sequence

FINEST, COARSEST = 1, 63
"""Quantizers. 0 would switch a picture to the lossless transform."""

_SUPERFRAME_MARKER = 0b110_00_000
_NOT_KEY, _SHOWN = 0b100, 0b010
_INTER_FRAME = 0b10_00_0_111
"""The first byte of every frame but a key frame: profile 0, not key, shown, error resilient."""
_SHOW_EXISTING = 0b10_00_1_000
_MAX_HEADER_BYTES = 128


def split_superframe(superframe: bytes) -> list[bytes]:
    marker = superframe[-1]
    if marker & 0b111_00_000 != _SUPERFRAME_MARKER:
        return [superframe]
    count, width = (marker & 7) + 1, (marker >> 3 & 3) + 1
    index = superframe[-1 - count * width : -1]
    frames, start = [], 0
    for at in range(0, len(index), width):
        end = start + int.from_bytes(index[at : at + width], "little")
        frames.append(superframe[start:end])
        start = end
    return frames


def join_superframe(frames: Sequence[bytes]) -> bytes:
    if len(frames) == 1:
        return frames[0]
    marker = _SUPERFRAME_MARKER | 3 << 3 | len(frames) - 1
    return b"".join([*frames, struct.pack(f"<B{len(frames)}IB", marker, *map(len, frames), marker)])


def is_key_frame(frame: bytes) -> bool:
    return not frame[0] & _NOT_KEY


def repeat_frame(layer: int) -> bytes:
    """Shows a layer's last picture again. Each layer is kept in the buffer of its number."""
    return bytes([_SHOW_EXISTING | layer - 1])


def is_repeat(frame: bytes) -> bool:
    return len(frame) == 1


def layer_of(frame: bytes) -> int:
    """Counted from 1. It is known by the highest buffer in which the frame is kept."""
    if is_repeat(frame):
        return (frame[0] & 7) + 1
    return 1 if is_key_frame(frame) else frame[1].bit_length()


def needs_layer_below(frame: bytes) -> bool:
    """Of a frame that has not been hidden."""
    return not (is_repeat(frame) or is_key_frame(frame)) and frame[2] >> 1 & 7 > 0


def in_layer(frame: bytes, layer: int, needs_below: bool) -> bytes:
    """The same inter frame, kept in the decoder's first `layer` buffers.

    So buffer 0, from which it is predicted, holds whichever frame was decoded last. Its second reference is
    not used, and only says whether that must be the layer below.
    """
    if frame[0] != _INTER_FRAME:
        raise ValueError("not a shown, error-resilient inter frame of profile 0")
    return frame[:1] + bytes([(1 << layer) - 1, needs_below << 1, frame[3] & 0x0F]) + frame[4:]


def hidden(frame: bytes, header_bits: int) -> bytes:
    """The same frame, decoded but not shown."""
    first = bytes([frame[0] & ~_SHOWN])
    if is_key_frame(frame):
        return first + frame[1:]
    end = (header_bits + 7) // 8
    rest = int.from_bytes(frame[1:end], "big")
    if header_bits % 8:  # the new intra_only bit, a 0, pushes out one bit of padding
        return b"".join([first, (rest >> 1).to_bytes(end - 1, "big"), frame[end:]])
    return b"".join([first, (rest << 7).to_bytes(end, "big"), frame[end:]])


def header_bits(frame: bytes, width: int) -> int:
    """The length of an inter frame's uncompressed header, without padding. 0 for a key frame."""
    if is_key_frame(frame):
        return 0
    bits = _Bits(frame[:_MAX_HEADER_BYTES])
    if bits.read(8) != _INTER_FRAME:
        raise ValueError("not a shown, error-resilient frame of profile 0")
    bits.read(8 + 3 * 4)  # buffers to refresh, and three references
    if not any(bits.read(1) for _ in range(3)):  # no reference has this frame's size
        bits.read(32)
    bits.optional(32)  # render size
    bits.read(1)  # motion vector precision
    if not bits.read(1):
        bits.read(2)  # a fixed interpolation filter
    bits.read(2 + 6 + 3)  # frame context; loop filter level and sharpness
    if bits.read(1) and bits.read(1):
        bits.optional(7, times=6)  # loop filter deltas
    bits.read(8)  # quantizer
    bits.optional(5, times=3)
    if bits.read(1):
        _skip_segmentation(bits)
    _skip_tiles(bits, width)
    bits.read(16)  # size of the compressed header
    return bits.position


class _Bits:
    def __init__(self, data: bytes) -> None:
        self.position = 0
        self._value, self._length = int.from_bytes(data, "big"), 8 * len(data)

    def read(self, count: int) -> int:
        self.position += count
        return self._value >> self._length - self.position & (1 << count) - 1

    def optional(self, count: int, times: int = 1) -> None:
        """Passes over fields that each follow a flag."""
        for _ in range(times):
            self.read(count * self.read(1))


def _skip_segmentation(bits: _Bits) -> None:
    if bits.read(1):  # a new map
        bits.optional(8, times=7)
        if bits.read(1):
            bits.optional(8, times=3)
    if bits.read(1):  # new features for the 8 segments
        bits.read(1)
        for feature_bits in (9, 7, 2, 0) * 8:
            bits.optional(feature_bits)


def _skip_tiles(bits: _Bits, width: int) -> None:
    superblocks = (width + 63) // 64
    for _ in range(max(superblocks // 4, 1).bit_length() - 1):  # columns, in unary; valid to a width of 4096
        if not bits.read(1):
            break
    bits.optional(1)  # rows
