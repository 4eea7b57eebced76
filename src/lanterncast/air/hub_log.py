"""The last frames that a hub has handed out, in memory that outlives it. The launcher shares it with each.

Invariant: a frame is here before any replica is told of it, and one that can be read is whole.
"""

import mmap

import msgspec

from lanterncast.air.air_messages import Command, Played

FRAMES = 256
"""More than any replica may lag."""
LEAST_BYTES, BYTES_PER_RELAY = 4 << 20, 16 << 10
_HAS_HAD_HUB, _TOP, _NEXT_FRAME, _PLACES = range(4)
"""The numbers at its head. From the last on, each frame has two: where it begins and ends."""


class Handout(msgspec.Struct, frozen=True, array_like=True):
    """All that the replicas are told as a frame begins."""

    frame: int
    batch: bytes
    commands: list[Command]
    applied: int
    played: list[Played]


class HubLog:
    def __init__(self, relays: int) -> None:
        self._ring = mmap.mmap(-1, LEAST_BYTES + relays * BYTES_PER_RELAY)
        self._head = memoryview(mmap.mmap(-1, 8 * (_PLACES + 2 * FRAMES))).cast("q")

    @property
    def has_had_hub(self) -> bool:
        return bool(self._head[_HAS_HAD_HUB])

    def note_hub(self) -> None:
        self._head[_HAS_HAD_HUB] = True

    def add(self, handout: Handout) -> None:
        head, data, room = self._head, msgspec.msgpack.encode(handout), len(self._ring)
        start = head[_TOP] + -head[_TOP] % room * (head[_TOP] % room + len(data) > room)
        head[_TOP], place = start + len(data), _PLACES + 2 * (handout.frame % FRAMES)
        if len(data) <= room:
            self._ring[start % room : start % room + len(data)] = data
        head[place], head[place + 1] = start, head[_TOP]
        head[_NEXT_FRAME] = handout.frame + 1

    def since(self, frame: int) -> list[Handout]:
        """This frame and all after it, or nothing if any has been overwritten."""
        head, room = self._head, len(self._ring)
        frames = range(frame, head[_NEXT_FRAME])
        if not 0 < len(frames) < FRAMES:
            return []
        spans = [head[_PLACES + 2 * (each % FRAMES) :][:2].tolist() for each in frames]
        if spans[0][0] < head[_TOP] - room:
            return []
        records = (self._ring[start % room : start % room + end - start] for start, end in spans)
        return [msgspec.msgpack.decode(record, type=Handout) for record in records]
