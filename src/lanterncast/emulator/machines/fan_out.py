"""One feed or claim to hundreds of gateways on this machine, by a thread that does not need the interpreter.

Sent one by one they would take the head-end's own thread more than a frame.

Invariant: a channel is neither written to nor closed while the thread may be writing to it.
"""

import socket
from collections import defaultdict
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


def _sent_bytes(descriptors: list[int], data: bytes) -> list[int]:
    sent = np.zeros(len(descriptors), np.int64)
    _send_to_all(np.array(descriptors, np.int32), np.frombuffer(data, np.uint8), sent)
    counts: list[int] = sent.tolist()
    return counts


def load_code() -> None:
    """Call before the first frame, which could not wait for it."""
    _sent_bytes([], b"")


class FanOut:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "fan-out")
        self._loads: dict[Channel[Any], tuple[int, tuple[bytes, ...]]] = {}
        """Each one's descriptor, and the messages for it."""
        self._under_way: list[tuple[list[Channel[Any]], bytes, Future[list[int]]]] = []

    def add(self, channel: Channel[Any], data: bytes) -> bool:
        """Whether it will go with the next `start`. If not, the caller sends it."""
        if self._under_way:
            self.finish()
        descriptor, messages = self._loads.get(channel) or (channel.lend(self.finish), ())
        if descriptor is not None:
            self._loads[channel] = descriptor, (*messages, data)
        return descriptor is not None

    def start(self) -> None:
        """Those that are to have the same messages get them in one call, and each in one write."""
        loads, self._loads, alike = self._loads, {}, defaultdict[tuple[bytes, ...], list[Channel[Any]]](list)
        for channel, (_, messages) in loads.items():
            alike[messages].append(channel)
        for messages, channels in alike.items():
            data, descriptors = b"".join(messages), [loads[channel][0] for channel in channels]
            self._under_way.append((channels, data, self._thread.submit(_sent_bytes, descriptors, data)))

    def finish(self) -> None:
        """Waits for the thread. What a line had no room for goes the usual way."""
        self.start()
        done = [(channels, data, sending.result()) for channels, data, sending in self._under_way]
        self._under_way = []
        for channels, data, counts in done:
            for channel, count in zip(channels, counts, strict=True):
                channel.take_back(data[count:])
