"""The last segments of one relay's HLS.

Invariant: a segment that has left the playlist can still be had for its own length and the playlist's (RFC
8216, 6.2.2). Each one's base layer is also in memory that outlives the viewer server. So its successor
answers at once, with a playlist that continues the last one. A copy that a kill has torn is passed over.
"""

import os
import struct
import time
import zlib
from contextlib import suppress
from typing import NamedTuple

import msgspec

from lanterncast.nodes.relay.hls.reel import Second
from lanterncast.nodes.relay.viewers.socket_store import Memory

LISTED_SEGMENTS = 12
KEPT_S = LISTED_SEGMENTS + 2
"""After it has left the list. Each lasts a second, and one more is allowed for a request on its way."""
COPIES, COPY_BYTES = 40, 1 << 22
"""Enough for a server that makes up for 10 s at once. Only what is written takes memory."""

_HEAD = struct.Struct("II")
"""A copy's length and checksum."""

Player = tuple[int, str]
"""Its access point and its token."""


class Segment(NamedTuple):
    second: Second
    """From which its renditions are made."""
    made_s: float
    player: Player | None
    """The last who had asked."""

    @property
    def number(self) -> int:
        return self.second.number


class Window:
    def __init__(self, memory: Memory | None, stale_s: float) -> None:
        """It begins with what the last server left, unless that is stale."""
        self._memory = memory
        left = self._left()
        self.segments = left if left and time.monotonic() - left[-1].made_s < stale_s else []
        """Of the present playlist, with those that have lately left it."""
        self._retired: list[tuple[float, Segment]] = []
        """Those of playlists that have been given up, each after the time until which it is kept."""

    @property
    def listed(self) -> list[Segment]:
        return self.segments[-LISTED_SEGMENTS:]

    @property
    def kept(self) -> list[Segment]:
        return [*(segment for _, segment in self._retired), *self.segments]

    def add(self, segment: Segment) -> None:
        self.segments.append(segment)
        displacing = self.segments[LISTED_SEGMENTS:]
        del self.segments[: sum(each.made_s < segment.made_s - KEPT_S for each in displacing)]
        if self._memory:
            data = msgspec.msgpack.encode(segment._replace(second=segment.second.within(1)))
            with suppress(OSError):  # Then the next server begins afresh.
                copy = _HEAD.pack(len(data), zlib.crc32(data)) + data
                os.pwrite(self._memory.open(), copy, segment.number % COPIES * COPY_BYTES)

    def expire(self) -> None:
        self._retired = [each for each in self._retired if each[0] > time.monotonic()]

    def retire(self) -> None:
        """The next segment begins another playlist."""
        self._retired += [(time.monotonic() + KEPT_S, each) for each in self.segments]
        self.segments = []
        if self._memory and self._memory.exists:
            os.ftruncate(self._memory.open(), 0)

    def _left(self) -> list[Segment]:
        """The newest that follow one another."""
        if not (self._memory and self._memory.exists):
            return []
        file, found = self._memory.open(), list[Segment]()
        for at in range(0, COPIES * COPY_BYTES, COPY_BYTES):
            size, checksum = _HEAD.unpack(os.pread(file, _HEAD.size, at).ljust(_HEAD.size, b"\0"))
            data = os.pread(file, min(size, COPY_BYTES), at + _HEAD.size)
            if data and zlib.crc32(data) == checksum:
                found.append(msgspec.msgpack.decode(data, type=Segment))
        found.sort(key=lambda each: -each.number)
        return [each for age, each in enumerate(found) if each.number == found[0].number - age][::-1]
