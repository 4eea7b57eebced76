"""A place in live HLS, which two head-ends that joined it at different times both understand.

Timestamps may begin again at any segment, so a place is a segment's sequence number and a timestamp. Packets
do not say which segment they came from. But FFmpeg reads a playlist's segments as one file, and each packet
says at which byte of that it began.
"""

import re
from bisect import bisect_right
from collections.abc import Callable, Iterator
from itertools import count
from operator import itemgetter
from typing import Any, NamedTuple

import av

from lanterncast.video.sources import playlists
from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.stream.picture import PICTURES_PER_S

NUMBERS, STAMPS = 2**30, 2**32
"""Both wrap, so that a place is one number of 64 bits, to which ticks can be added."""
REMEMBERED_SEGMENTS = 256
FURTHEST_S = 60
"""A head-end whose segment is further from all that the other knows has been given numbers of its own."""

_LABEL = re.compile(r"#track=(\d+),segment=(\d*)$")
_INITIAL_SECTION = re.compile(r'^(#EXT-X-MAP:.*?\bURI="[^"]+)', re.MULTILINE)


def labelled(text: str, track: int) -> str:
    """FFmpeg then says whose bytes it asks for. Names alone may repeat, and it skips segments that expire."""
    numbers, label = count(playlists.number(text, "MEDIA-SEQUENCE")), f"#track={track},segment="
    text = _INITIAL_SECTION.sub(rf"\1{label}", text)
    return playlists.LINES.sub(lambda name: f"{name[0]}{label}{next(numbers)}", text)


class Offsets:
    """For one container: the byte at which each segment began."""

    def __init__(self) -> None:
        self._ends: dict[int, int] = {}
        self._starts: dict[int, list[tuple[int, int]]] = {}
        """By track. Each list is replaced and never changed, since another thread reads it."""

    def counted(self, url: str, fetch: Callable[[str], Iterator[bytes]]) -> Iterator[bytes]:
        """`fetch` is given the address without its label."""
        if not (label := _LABEL.search(url)):
            return fetch(url)
        track = int(label[1])
        if label[2]:
            start = self._ends.get(track, 0), int(label[2])
            self._starts[track] = [*self._starts.get(track, [])[-REMEMBERED_SEGMENTS:], start]
        return self._counting(track, fetch(url[: label.start()]))

    def segment_at(self, track: int, byte: int) -> int | None:
        starts = self._starts.get(track, [])
        return starts[after - 1][1] if (after := bisect_right(starts, byte, key=itemgetter(0))) else None

    def _counting(self, track: int, pieces: Iterator[bytes]) -> Iterator[bytes]:
        for piece in pieces:
            self._ends[track] = self._ends.get(track, 0) + len(piece)
            yield piece


class Segment(NamedTuple):
    number: int
    edge: int
    """The number that its playlist's next one will have."""
    longest_s: int


class _Start(NamedTuple):
    """Of a segment's first picture, in ticks."""

    segment: Segment
    played: int
    stamp: int


class SegmentPlaces:
    """For one timeline: when it plays each segment. All times are in ticks."""

    def __init__(self, segment_of: Callable[["av.Packet[Any]"], Segment | None]) -> None:
        self._segment_of = segment_of
        self._awaited: dict[int, Segment] = {}
        """Those whose first picture is being decoded, by its stamp in milliseconds."""
        self._starts: list[_Start] = []

    def noting(self, read: Iterator["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
        number = None
        for packet in read:
            if packet.pts is not None and not is_sound(packet):
                segment = self._segment_of(packet)
                if segment and segment.number != number:
                    number = segment.number
                    self._awaited[round(1000 * float(packet.pts * packet.time_base))] = segment
            yield packet

    def see_picture(self, stamp_s: float, played_s: float) -> None:
        if segment := self._awaited.pop(round(1000 * stamp_s), None):
            start = _Start(segment, round(played_s * PICTURES_PER_S), round(stamp_s * PICTURES_PER_S))
            self._starts = [*self._starts[-REMEMBERED_SEGMENTS:], start]

    def place(self, now: int) -> int | None:
        if not self._starts:
            return None
        start = next((each for each in reversed(self._starts) if each.played <= now), self._starts[0])
        return start.segment.number % NUMBERS * STAMPS + _wrapped(start.stamp + now - start.played, STAMPS)

    def ticks_to(self, place: int, now: int) -> int:
        """To a segment that it has not read, it knows only the way. Where the numbers make no sense, as
        from a server that counts them for each client, it goes by the stamps alone."""
        first, last = self._starts[0].segment, self._starts[-1].segment
        stamp = _wrapped(place, STAMPS)
        number = last.number + _wrapped((place - stamp) // STAMPS - last.number, NUMBERS)
        longest, furthest = last.longest_s * PICTURES_PER_S, FURTHEST_S // last.longest_s + 1
        if first.number - furthest <= number < first.number:
            return -longest
        if last.number < number <= last.edge + furthest:
            return max(self._starts[-1].played - now, 0) + longest
        if first.number <= number <= last.number:
            start = next(each for each in reversed(self._starts) if each.segment.number <= number)
            if start.segment.number < number:  # It was missing here.
                return max(start.played - now, 0)
            if -PICTURES_PER_S < (into := _wrapped(stamp - start.stamp, STAMPS)) < longest + PICTURES_PER_S:
                return start.played + into - now
        return _wrapped(stamp - (self.place(now) or 0), STAMPS)


def is_left_behind(ours: int, before: int, now: int) -> bool:
    """Whether another reader has gone from a stream in which this one still is, to one that began again."""

    def segments(a: int, b: int) -> int:
        return _wrapped(round((a - b) / STAMPS), NUMBERS)

    return segments(now, before) < -1 and abs(segments(ours, before)) < abs(segments(ours, now))


def _wrapped(value: int, span: int) -> int:
    """The nearest to 0 that differs from it by whole spans."""
    return (value + span // 2) % span - span // 2
