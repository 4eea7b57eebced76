"""What a keeper has been told about its run, in its launcher's memory, so that its successor knows it too.

Invariant: a keeper that dies while it saves leaves what it had saved before.
"""

import mmap
from collections.abc import Iterable

import msgspec

from lanterncast.machines.keeper_messages import ToKeeper
from lanterncast.net.transport import LENGTH, MAX_UNSENT_BYTES, packed

_PLACE_BYTES = MAX_UNSENT_BYTES
"""A conductor can send a new keeper no more. Only the pages that are written take memory."""


class Briefing:
    def __init__(self) -> None:
        """Make it before the fork."""
        self._places, self._newest = [mmap.mmap(-1, _PLACE_BYTES) for _ in range(2)], mmap.mmap(-1, 1)

    def save(self, messages: Iterable[ToKeeper]) -> None:
        if len(data := packed(list(messages))) <= _PLACE_BYTES:
            self._places[other := 1 - self._newest[0]][: len(data)] = data
            self._newest[0] = other

    def load(self) -> list[ToKeeper]:
        (length,) = LENGTH.unpack_from(place := self._places[self._newest[0]])
        data = place[LENGTH.size : LENGTH.size + length]
        return msgspec.msgpack.decode(data, type=list[ToKeeper]) if data else []
