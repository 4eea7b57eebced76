"""Recordings that were joined end to end, whose timestamps begin anew at each splice."""

from collections.abc import Sequence
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from av.audio.stream import AudioStream
from av.container import InputContainer
from av.format import Flags
from av.stream import Stream

from lanterncast.sources.inlets import Packets, packets
from lanterncast.sources.timeline import MAX_SKEW_S, Manner, Timeline

SPLICE_S = 10.0
"""A longer step forward is a splice, in a format that is made to be spliced."""
SAMPLES, NEAREST_BYTES = 16, 2**14
LONGEST_READ_S = 600
"""A longer film is taken as it is stated. Viewers would have the slate while it was read through."""


class _Mark(NamedTuple):
    byte: int
    stamp_s: float


def may_be_spliced(container: InputContainer) -> bool:
    return bool(container.format.flags & Flags.ts_discont.value)


def is_short_and_spliced(container: InputContainer, streams: Sequence[Stream]) -> bool:
    """By samples, since a long film takes seconds to read. They are closer at both ends, where a short part
    is likeliest. The file is left at its start."""
    if not may_be_spliced(container) or container.format.flags & Flags.no_byte_seek.value:
        return False

    def mark(byte: int) -> _Mark | None:
        container.seek(byte, unsupported_byte_offset=True)
        stamps = (each.dts * each.time_base for each in packets(container, streams) if each.dts is not None)
        return next((_Mark(byte, float(stamp)) for stamp in stamps), None)

    def steps(first: _Mark, last: _Mark) -> bool:
        while last.stamp_s - first.stamp_s > SPLICE_S:
            if last.byte - first.byte < NEAREST_BYTES or not (middle := mark((first.byte + last.byte) // 2)):
                return True
            halves = (first, middle), (middle, last)
            first, last = max(halves, key=lambda half: abs(half[1].stamp_s - half[0].stamp_s))
        return last.stamp_s < first.stamp_s - MAX_SKEW_S

    size = container.size or 0
    near = [NEAREST_BYTES << k for k in range((size // SAMPLES // NEAREST_BYTES).bit_length())]
    places = sorted({*range(0, size, size // SAMPLES + 1), *near, *(size - byte for byte in near)})
    pairs = list(pairwise(filter(None, map(mark, places))))
    length_s = size * median([abs(b.stamp_s - a.stamp_s) / (b.byte - a.byte) for a, b in pairs] or [0])
    found = length_s <= LONGEST_READ_S and any(steps(*pair) for pair in pairs)
    container.seek(0, unsupported_byte_offset=True)
    return found


def on_one_clock(read: Packets) -> Packets:
    """With the timestamps at which they are played."""
    timeline = Timeline(Manner(False, True, True, SPLICE_S, 0))
    first_s = None
    for packet in read:
        if packet.dts is not None and packet.pts is not None:
            unit_s, is_sound = float(packet.time_base), isinstance(packet.stream, AudioStream)
            first_s = packet.dts * unit_s if first_s is None else first_s
            time_s = timeline.place(is_sound, packet.dts * unit_s, (packet.duration or 0) * unit_s)
            shift = round((first_s + time_s) / unit_s) - packet.dts
            packet.dts, packet.pts = packet.dts + shift, packet.pts + shift
        yield packet
