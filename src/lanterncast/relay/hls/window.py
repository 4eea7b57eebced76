"""The last segments of one relay's HLS.

Invariant: those that are listed are also in memory that outlives the viewer server. So its successor answers
at once, with a playlist that continues the last one. A copy that a kill has torn is passed over.
"""

import os
import struct
import time
import zlib
from contextlib import suppress
from typing import NamedTuple

import msgspec

from lanterncast.relay.viewers.vault import Memory

COPIES, COPY_BYTES = 13, 1 << 22
"""One more than are listed. Only what is written takes memory."""

_HEAD = struct.Struct("II")
"""A copy's length and checksum."""

Player = tuple[int, str]
"""Its access point and its token."""


class Segment(NamedTuple):
    number: int
    era: int
    """It rises by one with each transcoder."""
    answer: bytes
    """With its HTTP head."""
    made_s: float
    player: Player | None
    """The last who had asked."""


class Window:
    def __init__(self, memory: Memory | None, stale_s: float) -> None:
        """It begins with what the last server left, unless that is stale."""
        self._memory = memory
        left = self._left()
        self.segments = left if left and time.monotonic() - left[-1].made_s < stale_s else []

    def add(self, segment: Segment, most: int) -> None:
        self.segments = [*self.segments, segment][-most:]
        if self._memory:
            data = msgspec.msgpack.encode(segment)
            with suppress(OSError):  # Then the next server begins afresh.
                copy = _HEAD.pack(len(data), zlib.crc32(data)) + data
                os.pwrite(self._memory.open(), copy, segment.number % COPIES * COPY_BYTES)

    def clear(self) -> None:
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
