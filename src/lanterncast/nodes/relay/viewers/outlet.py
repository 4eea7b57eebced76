"""Writing to a viewer's socket without a buffer of its own.

Invariant: what a socket has not yet taken is held by reference. A stalled viewer therefore costs no copy of
the video, as it would in an asyncio transport, whose buffers the allocator never gives back.
"""

import select
import socket
from collections import deque


class Outlets:
    """Watches the sockets that are backed up. Call `flush` whenever `fileno` is readable."""

    def __init__(self) -> None:
        self._poller = select.epoll()  # asyncio will not watch a socket that one of its transports reads
        self._waiting: dict[int, Outlet] = {}

    def fileno(self) -> int:
        return self._poller.fileno()

    def flush(self) -> None:
        for fd, _ in self._poller.poll(0):
            self._waiting[fd].flush()

    def watch(self, fd: int, outlet: "Outlet") -> None:
        self._waiting[fd] = outlet
        self._poller.register(fd, select.EPOLLOUT)

    def forget(self, fd: int) -> None:
        if self._waiting.pop(fd, None):
            self._poller.unregister(fd)

    def close(self) -> None:
        self._waiting.clear()
        self._poller.close()


class Outlet:
    __slots__ = ("_open", "_outlets", "_peer", "backlog")

    def __init__(self, peer: socket.socket, outlets: Outlets) -> None:
        self._peer, self._outlets, self._open = peer, outlets, True
        self.backlog: deque[memoryview] = deque()

    def write(self, data: bytes) -> None:
        if self.backlog:
            self.backlog.append(memoryview(data))
        elif (sent := self._send(data)) < len(data):
            self.backlog.append(memoryview(data)[sent:])
            self._outlets.watch(self._peer.fileno(), self)

    def flush(self) -> None:
        while self.backlog:
            data = self.backlog.popleft()
            if (sent := self._send(data)) < len(data):
                self.backlog.appendleft(data[sent:])
                return
        self._outlets.forget(self._peer.fileno())

    def close(self) -> None:
        """Call before the socket is closed."""
        if self._open:
            self._outlets.forget(self._peer.fileno())
        self._open = False
        self.backlog.clear()

    def _send(self, data: bytes | memoryview) -> int:
        try:
            return self._peer.send(data) if self._open else len(data)
        except BlockingIOError:
            return 0
        except OSError:  # the reading side ends the connection
            return len(data)
