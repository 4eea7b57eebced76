"""Things that happened, each in a frame. Hours of weather bring millions, so only their frames are held."""

import pickle
from array import array
from bisect import bisect_left
from collections.abc import Iterator
from typing import Generic, TypeVar

from lanterncast.tools.audit.shelf import BlobShelf

BLOCK_ITEMS, BLOCKS_HELD = 256, 4

T = TypeVar("T")


class Timeline(Generic[T]):
    """A list of frames and items, which are numbered from 0. The items go to disk in blocks.

    Reading is fastest near what was read last. Items come back as copies, so they must not change.
    """

    def __init__(self, shelf: BlobShelf | None = None, sharers: int = 1) -> None:
        """One that shares a `shelf` with many others holds less, as if `sharers` of them were one."""
        self.frames = array("q")
        self._shelf, self._size = shelf or BlobShelf(), -(-BLOCK_ITEMS // sharers)
        self._places = array("q")
        """The start and the end of each block on the shelf."""
        self._newest: list[T] = []
        self._held: dict[int, list[T]] = {}
        self._most_held = -(-BLOCKS_HELD // sharers)

    def append(self, frame: int, item: T) -> None:
        self.frames.append(frame)
        self._newest.append(item)
        if len(self._newest) == self._size:
            self._places.extend(self._shelf.add(pickle.dumps(self._newest)))
            self._newest = []

    def __len__(self) -> int:
        return len(self.frames)

    def __getitem__(self, number: int) -> tuple[int, T]:
        block, at = divmod(range(len(self.frames))[number], self._size)
        return self.frames[number], self._block(block)[at]

    def __iter__(self) -> Iterator[tuple[int, T]]:
        return self.of(range(len(self.frames)))

    def of(self, numbers: range) -> Iterator[tuple[int, T]]:
        """Gives those with these consecutive numbers."""
        first, end, size = numbers.start, numbers.stop, self._size
        while first < end:
            block, at = divmod(first, size)
            stop = min(end, first - at + size)
            yield from zip(self.frames[first:stop], self._block(block)[at:], strict=False)
            first = stop

    def numbers_in(self, start: int, end: int) -> range:
        """Returns those of the items from frame `start` until before `end`, if they were added in order."""
        return range(bisect_left(self.frames, start), bisect_left(self.frames, end))

    def _block(self, block: int) -> list[T]:
        if 2 * block == len(self._places):
            return self._newest
        if block not in self._held:
            if len(self._held) == self._most_held:
                del self._held[next(iter(self._held))]
            # The shelf is this process's own nameless file, so nothing from a record is ever unpickled.
            place = self._places[2 * block], self._places[2 * block + 1]
            self._held[block] = pickle.loads(self._shelf.get(place))
        return self._held[block]
