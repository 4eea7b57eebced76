"""Connections that have sent nothing yet, and so cannot be told from a viewer's or the operator's.

The kernel keeps these to itself, but only as many as its listen queue holds. It hands over the rest at once.
"""

import asyncio
import resource
import socket
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress

from lanterncast.tools.web.front.answers import BUSY

MAX_SILENT = 16_000
"""Or half of the files that the process may open. Past that, the oldest is turned away."""


class PendingConnections:
    def __init__(self, admit: Callable[[socket.socket], None]) -> None:
        """`admit` takes each over once it has sent something, or has hung up."""
        self._admit, self._loop = admit, asyncio.get_running_loop()
        self._files = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
        self._waiting: OrderedDict[socket.socket, None] = OrderedDict()

    def add(self, peer: socket.socket) -> None:
        self._loop.add_reader(peer.fileno(), self._hear, peer)
        self._waiting[peer] = None
        self._keep(min(MAX_SILENT, self._files))

    def halve(self) -> None:
        self._keep(len(self._waiting) // 2)

    def close(self) -> None:
        self._keep(0)

    def _hear(self, peer: socket.socket) -> None:
        self._forget(peer)
        self._admit(peer)

    def _forget(self, peer: socket.socket) -> None:
        self._loop.remove_reader(peer.fileno())
        del self._waiting[peer]

    def _keep(self, newest: int) -> None:
        while len(self._waiting) > newest:
            self._forget(peer := next(iter(self._waiting)))
            with peer, suppress(OSError):
                peer.send(BUSY, socket.MSG_DONTWAIT)
