"""How far the store is known to have got, kept where no restored disk can take it back.

Each controller has a watermark, and so has the head-end. It lives in the memory of the keeper, which forks
each of that node's processes. So it outlives a crash. It can be lost, with the machine, but it cannot be
old, and a new one knows that it is new.
"""

import mmap

from lanterncast.wire.store import Level

_TRUSTED, _REVISION, _GENERATION = range(3)


class Watermark:
    def __init__(self) -> None:
        self._words = memoryview(mmap.mmap(-1, mmap.PAGESIZE)).cast("Q")

    @property
    def level(self) -> Level | None:
        """None while a lost one, which the others may have counted on, could have been higher."""
        return self._reached if self._words[_TRUSTED] else None

    @property
    def _reached(self) -> Level:
        return Level(self._words[_REVISION], self._words[_GENERATION])

    def rise(self, level: Level) -> None:
        risen = self._reached.joined(level)
        self._words[_REVISION], self._words[_GENERATION] = risen.revision, risen.generation

    def trust(self) -> None:
        """Call once it has risen to what a working cluster held at some moment since it was made."""
        self._words[_TRUSTED] = 1
