"""Channels that are read all together when their owner asks, and that wake nobody meanwhile.

A node with hundreds of gateways acts on their reports once a frame. A turn of its event loop for each report
would cost more than the report, and the gateway would pay for waking it.

Invariant: nothing that comes on these channels is heard, and nor is their end, until `read` is called.
"""

import select
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from lanterncast.protocol.net.transport import Channel


class Poller:
    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._readers: dict[int, Callable[[], bool]] = {}

    def adopt(self, channel: Channel[Any]) -> None:
        """Takes the reading of an open channel over from the event loop, until the channel closes."""
        for descriptor, reader in channel.leave_loop().items():
            self._readers[descriptor] = reader
            self._epoll.register(descriptor, select.EPOLLIN)

    def read(self) -> None:
        """Gives each channel what has come for it."""
        for descriptor, _ in self._epoll.poll(0):
            if not self._readers[descriptor]():
                with suppress(OSError):  # It has been closed already.
                    self._epoll.unregister(descriptor)
