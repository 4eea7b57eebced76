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
        """A `PickleBuffer` in it is copied only once, and arrives as a view that lasts until the answer."""
        buffers: list[pickle.PickleBuffer] = []
        data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL, buffer_callback=buffers.append)
        places = [self._shelved(data), *(self._shelved(buffer.raw()) for buffer in buffers)]
        self._line.send_bytes(pickle.dumps(places))

    def poll(self, wait_s: float) -> bool:
        return self._line.poll(wait_s)

    def recv(self) -> Any:
        places, self._used = pickle.loads(self._line.recv_bytes()), 0
        data, *buffers = (each if isinstance(each, bytes) else self._theirs[slice(*each)] for each in places)
        return pickle.loads(data, buffers=buffers)

    def close(self) -> None:
        self._line.close()

    def _shelved(self, part: bytes | memoryview) -> tuple[int, int] | bytes:
        """Where it now lies, or itself if the shelf is full."""
        start, end = self._used, self._used + len(part)
        if end > len(self._ours):
            return bytes(part)
        self._ours[start:end], self._used = part, end
        return start, end
