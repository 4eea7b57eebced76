"""Recordings that were joined end to end, whose timestamps begin anew at each splice.

A long film takes seconds to read. So its timestamps are sampled by byte, and only the stretches in which they
step are read, on the clock by which they are played.
"""

import heapq
import math
from collections.abc import Iterator, Sequence
from itertools import islice, pairwise
from operator import itemgetter
from statistics import median
from typing import Any, NamedTuple

import av
from av.container import InputContainer
from av.format import Flags
from av.stream import Stream

from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.sources.inlets import Packets, packets, seconds
from lanterncast.video.sources.timeline import MAX_SKEW_S, MAX_STEP_BACK_S, SourceTraits, Timeline

SPLICE_S = 10.0
"""A longer step forward is a splice, in a format that is made to be spliced."""
FIRST_SAMPLES, NEAREST_BYTES, NEARER = 16, 2**12, 0.85
"""A short part is likeliest at either end, so each further sample is nearer to one by that share."""
MARKS_APART_S = 4.0
PACKETS_TO_SOUND = 30
"""A sample is of the sound, if it comes so soon. It is of no slide, which may be stored minutes late."""


class Mark(NamedTuple):
    byte: int
    stamp_s: float
    shift_s: float = 0.0
    """How much later than its stamp it is played."""

    @property
    def played_s(self) -> float:
        return self.stamp_s + self.shift_s


def may_be_spliced(container: InputContainer) -> bool:
    return bool(container.format.flags & Flags.ts_discont.value)


def seeks_by_byte(container: InputContainer) -> bool:
    return may_be_spliced(container) and not container.format.flags & Flags.no_byte_seek.value


def marks_of(container: InputContainer, streams: Sequence[Stream]) -> list[Mark]:
    """Some seconds apart, from the file's first byte to its end. There are none unless it is spliced, and
    the file is then left at its start."""
    size = container.size or 0
    if not seeks_by_byte(container):
        return []
    near = [round(size * NEARER**k) for k in range(1, round(math.log(NEAREST_BYTES / (size or 1), NEARER)))]
    places = {*range(0, size, size // FIRST_SAMPLES + 1), *near, *(size - byte for byte in near)}
    pairs = list(pairwise(_samples(container, streams, places)))
    if not any(_steps(container, streams, *pair) for pair in pairs):
        container.seek(0, unsupported_byte_offset=True)
        return []
    rates = (_bytes_a_second(container, streams, byte) for byte in range(0, size, size // FIRST_SAMPLES + 1))
    apart = max(round(MARKS_APART_S * median(rates)), NEAREST_BYTES)
    samples = _samples(container, streams, {*range(0, size, apart)})
    closer = {
        first.byte + apart * thirds // 3
        for first, last in pairwise(samples)
        if not _is_plain(first, last)
        for thirds in (-1, 1, 2, 4)
    }
    samples += _samples(container, streams, {byte for byte in closer if 0 < byte < size})
    return list(_placed(container, streams, sorted(set(samples))))


def _is_plain(first: Mark, last: Mark) -> bool:
    return 0 <= last.stamp_s - first.stamp_s <= SPLICE_S


def _samples(container: InputContainer, streams: Sequence[Stream], places: set[int]) -> list[Mark]:
    samples = []
    for byte in sorted(places):
        container.seek(byte, unsupported_byte_offset=True)
        sounds_s: list[float] = []
        pictures_s: list[float] = []
        for packet in islice(packets(container, streams), PACKETS_TO_SOUND):
            if packet.dts is not None:
                (sounds_s if is_sound(packet) else pictures_s).append(seconds(packet, packet.dts))
                if sounds_s or len(streams) == 1:
                    break
        are_moving = (
            len(streams) == 1
            or min((abs(b - a) for a, b in pairwise(pictures_s)), default=math.inf) < MAX_SKEW_S
        )
        samples += [Mark(byte, stamp_s) for stamp_s in (sounds_s or pictures_s * are_moving)[:1]]
    return samples


def _bytes_a_second(container: InputContainer, streams: Sequence[Stream], byte: int) -> int:
    container.seek(byte, unsupported_byte_offset=True)
    first_s, last = dict[bool, float](), byte
    for packet in packets(container, streams):
        if packet.dts is not None:
            stamp_s, last = seconds(packet, packet.dts), packet.pos or last
            if not 0 <= stamp_s - first_s.setdefault(is_sound(packet), stamp_s) < 1:
                break
    return last - byte


def _steps(container: InputContainer, streams: Sequence[Stream], first: Mark, last: Mark) -> bool:
    while last.stamp_s - first.stamp_s > SPLICE_S:
        middle = _samples(container, streams, {(first.byte + last.byte) // 2})
        if last.byte - first.byte < NEAREST_BYTES or not middle:
            return True
        halves = pairwise((first, *middle, last))
        first, last = max(halves, key=lambda half: abs(half[1].stamp_s - half[0].stamp_s))
    return last.stamp_s < first.stamp_s - MAX_STEP_BACK_S


def _placed(container: InputContainer, streams: Sequence[Stream], samples: list[Mark]) -> Iterator[Mark]:
    """A stretch that steps is read with the one on either side, so that both tracks are seen to cross. So
    are the first and the last."""
    steps = [True, *(not _is_plain(*pair) for pair in pairwise(samples)), True, True]
    is_read = [any(steps[at : at + 3]) for at in range(len(samples))]
    at, shift_s = 0, 0.0
    while at < len(samples):
        yield (mark := samples[at]._replace(shift_s=shift_s))
        at += 1
        if not is_read[at - 1]:
            continue
        while at < len(samples) and is_read[at]:
            at += 1
        container.seek(mark.byte, unsupported_byte_offset=True)
        end_byte, end_s = samples[at].byte if at < len(samples) else math.inf, mark.played_s
        for played_s, packet in _timed(packets(container, streams), _Clock(shift_s)):
            if packet.dts is None or packet.pts is None:
                continue
            if (packet.pos or 0) >= end_byte:
                break
            shift_s = played_s - (stamp_s := seconds(packet, packet.dts))
            end_s = max(end_s, shift_s + seconds(packet, packet.pts + (packet.duration or 0)))
            if packet.pos and packet.is_keyframe and packet.stream is streams[0]:
                yield Mark(packet.pos, stamp_s, shift_s)
        else:
            yield Mark(container.size or 0, end_s)


class _Clock:
    """When each packet is played, by the rules of a `Timeline`."""

    def __init__(self, shift_s: float = 0, max_step_s: float = SPLICE_S) -> None:
        """The first packet is played so much later than its stamp."""
        self._timeline = Timeline(SourceTraits(False, True, True, max_step_s, 0))
        self._shift_s, self._first_s = shift_s, math.nan

    def played_s(self, packet: "av.Packet[Any]", stamp: int) -> float:
        stamp_s, length_s = seconds(packet, stamp), seconds(packet, packet.duration or 0)
        if math.isnan(self._first_s):
            self._first_s = stamp_s + self._shift_s
        return self._first_s + self._timeline.place(is_sound(packet), stamp_s, length_s)


def _timed(read: Packets, clock: _Clock) -> Iterator[tuple[float, "av.Packet[Any]"]]:
    played_s = -math.inf
    for packet in read:
        played_s = played_s if packet.dts is None else clock.played_s(packet, packet.dts)
        yield played_s, packet


def on_one_clock(read: Packets, shift_s: float) -> Packets:
    """With the timestamps at which they are played."""
    for played_s, packet in _timed(read, _Clock(shift_s)):
        if packet.dts is not None and packet.pts is not None:
            shift = round(played_s / packet.time_base) - packet.dts
            packet.dts, packet.pts = packet.dts + shift, packet.pts + shift
        yield packet


def in_step(pictures: Packets, sounds: Packets) -> Packets:
    """Two readers' packets in the order of playing. FFmpeg goes by their stamps, so that after a step back it
    reads the track that took it first alone, until that has caught up."""
    clock = _Clock(max_step_s=math.inf)
    return map(itemgetter(1), heapq.merge(_timed(pictures, clock), _timed(sounds, clock), key=itemgetter(0)))


def with_overlaps(read: Packets) -> Packets:
    """FFmpeg takes the MP4 fragment that follows a step back for a repeat, and marks it to be dropped."""
    for packet in read:
        if packet.is_discard and (packet.pts or 0) >= 0:
            kept: av.Packet[Any] = av.Packet(bytes(packet))
            for name in ("stream", "time_base", "pts", "dts", "duration", "is_keyframe"):
                setattr(kept, name, getattr(packet, name))
            yield kept
        else:
            yield packet
