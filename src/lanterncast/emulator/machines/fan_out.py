"""One feed to hundreds of gateways on this machine, by a thread that does not need the interpreter.

Sent one by one they would take the head-end's own thread more than a frame.

Invariant: a channel is neither written to nor closed while the thread may be writing to it.
"""

import socket
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from lanterncast.protocol.net.transport import Channel
from lanterncast.system.native import native

_FLAGS = int(socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
_send: Any = types.ExternalFunction("send", types.intp(types.intc, types.uintp, types.uintp, types.intc))


@native
def _send_to_all(descriptors: NDArray[np.int32], data: NDArray[np.uint8], sent: NDArray[np.int64]) -> None:
    for place in range(len(descriptors)):
        sent[place] = max(0, _send(descriptors[place], data.ctypes.data, len(data), _FLAGS))


def _sent_bytes(descriptors: list[int], data: bytes) -> NDArray[np.int64]:
    sent = np.zeros(len(descriptors), np.int64)
    _send_to_all(np.array(descriptors, np.int32), np.frombuffer(data, np.uint8), sent)
    return sent


def load_code() -> None:
    """Call before the first frame, which could not wait for it."""
    _sent_bytes([], b"")


class FanOut:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "fan-out")
        self._data = b""
        self._descriptors: dict[Channel[Any], int] = {}
        self._under_way: Future[NDArray[np.int64]] | None = None

    def add(self, channel: Channel[Any], data: bytes) -> bool:
        """Whether it will go with the next `start`. If not, the caller sends it."""
        if self._under_way:
            self.finish()
        if (self._descriptors and data is not self._data) or channel in self._descriptors:
            return False
        if (descriptor := channel.lend(self.finish)) is None:
            return False
        self._data, self._descriptors[channel] = data, descriptor
        return True

    def start(self) -> None:
        if self._descriptors and not self._under_way:
            self._under_way = self._thread.submit(_sent_bytes, list(self._descriptors.values()), self._data)

    def finish(self) -> None:
        """Waits for the thread. What a line had no room for goes the usual way."""
        self.start()
        if self._under_way:
            sent, channels = self._under_way.result().tolist(), self._descriptors
            self._under_way, self._descriptors = None, {}
            for channel, count in zip(channels, sent, strict=True):
                channel.take_back(self._data[count:])
