"""The limits on viewers' connections, applied before any HTTP is parsed."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import cast

MAX_CONNECTIONS = 1000
REQUEST_S = 10.0
"""For a connection to be answered, or to become a stream."""
REQUEST_BYTES = 16 << 10
BYTES_PER_S = 100
"""What a viewer may send beyond `REQUEST_BYTES`: enough to change its layers a few times a second."""
UNSENT_BYTES = 32 << 10
"""What the kernel may hold that is not yet on its way. It would hide a slow link for seconds."""
ACCEPT_BURST, ACCEPTS_PER_S = 1000, 200
"""So that a peer that keeps connecting cannot keep the thread busy."""
ACCEPT_RETRY_S = 0.1

_FULL = (
    b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 5\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
)


class Connection(asyncio.Protocol):
    """Stands between a socket and the HTTP server, and cuts off a peer that dawdles or sends too much."""

    def __init__(self, http: asyncio.Protocol, everyone: set["Connection"]) -> None:
        self._loop = asyncio.get_running_loop()
        self._http, self._everyone = http, everyone
        self._allowance, self._allowance_s = float(REQUEST_BYTES), self._loop.time()
        self.lost: asyncio.Future[None] = self._loop.create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._deadline = self._loop.call_later(REQUEST_S, self.transport.abort)
        self._everyone.add(self)
        self._http.connection_made(transport)

    def become_stream(self) -> None:
        self._deadline.cancel()

    def data_received(self, data: bytes) -> None:
        now_s = self._loop.time()
        earned = (now_s - self._allowance_s) * BYTES_PER_S
        self._allowance, self._allowance_s = min(self._allowance + earned, REQUEST_BYTES) - len(data), now_s
        if self._allowance < 0:
            self.transport.abort()
        else:
            self._http.data_received(data)

    def eof_received(self) -> None:
        if self._deadline.cancelled():
            self.transport.abort()  # closing would wait for what is queued

    def connection_lost(self, error: Exception | None) -> None:
        self._deadline.cancel()
        self._everyone.discard(self)
        if not self.lost.done():
            self.lost.set_result(None)
        self._http.connection_lost(error)


async def admit(listener: socket.socket, http: Callable[[], asyncio.Protocol]) -> None:
    """Accepts connections until cancelled, and then cuts them all."""
    loop = asyncio.get_running_loop()
    everyone: set[Connection] = set()
    listener.setblocking(False)
    paced_s = 0.0
    try:
        while True:
            try:
                peer, _ = await loop.sock_accept(listener)
                if len(everyone) < MAX_CONNECTIONS:
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    await loop.connect_accepted_socket(lambda: Connection(http(), everyone), peer)
                else:
                    with peer, suppress(OSError):
                        peer.send(_FULL)
            except OSError:  # out of descriptors, or the peer has already gone
                await asyncio.sleep(ACCEPT_RETRY_S)
            paced_s = max(paced_s, loop.time() - ACCEPT_BURST / ACCEPTS_PER_S) + 1 / ACCEPTS_PER_S
            await asyncio.sleep(paced_s - loop.time())
    finally:
        for connection in everyone:
            connection.transport.abort()
