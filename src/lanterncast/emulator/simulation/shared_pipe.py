"""A pipe between two processes whose large messages go through shared memory, so that no sender waits.

Invariant: a shelf is filled again only after an answer has come, and each end answers only once it has read
all that was sent before.
"""

import mmap
import multiprocessing
import pickle
from multiprocessing.connection import Connection
from typing import Any

SHELF_BYTES = 16 << 20


class SharedPipe:
    def __init__(self, line: Connection, ours: mmap.mmap, theirs: mmap.mmap) -> None:
        self._line, self._ours, self._theirs, self._used = line, ours, memoryview(theirs), 0

    @staticmethod
    def pair() -> "tuple[SharedPipe, SharedPipe]":
        """Call before the fork."""
        one, other = multiprocessing.Pipe()
        out, back = mmap.mmap(-1, SHELF_BYTES), mmap.mmap(-1, SHELF_BYTES)
        return SharedPipe(one, out, back), SharedPipe(other, back, out)

    def send(self, message: object) -> None:
        data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
        place = slice(self._used, self._used + len(data))
        if fits := place.stop <= len(self._ours):
            self._ours[place], self._used = data, place.stop
        self._line.send(place if fits else data)

    def poll(self, wait_s: float) -> bool:
        return self._line.poll(wait_s)

    def recv(self) -> Any:
        word, self._used = self._line.recv(), 0
        return pickle.loads(self._theirs[word] if isinstance(word, slice) else word)

    def close(self) -> None:
        self._line.close()
