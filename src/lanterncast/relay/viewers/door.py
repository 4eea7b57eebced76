"""The limits on viewers' connections, applied before any HTTP is parsed.

Invariant: while there is room anyone may connect, since a crowd behind one access point shares an address.
When there is none, a newcomer takes a place from the address that holds most, unless that is its own.
"""

import asyncio
import resource
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

from lanterncast.relay.viewers.outlet import Outlet, Outlets

MAX_CONNECTIONS = 4000
SPARE_FILES = 64
"""Descriptors that viewers must leave to the relay."""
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
    b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 5\r\nRefresh: 5\r\nConnection: close\r\n"
    b'Content-Type: text/html\r\n\r\n<meta name="viewport" content="width=device-width">'
    b'<body bgcolor="white">This access point is full. Trying again.\n'
)


class Room:
    """Who is connected, by address, in the order of their coming."""

    def __init__(self, places: int) -> None:
        self._free = places
        self._held: dict[str, list[Connection]] = {}

    def make_place(self, address: str) -> bool:
        if self._free <= 0:
            most = max(self._held.values(), key=len, default=[])
            if len(most) <= len(self._held.get(address, ())) + 1:
                return False
            most[-1].cut()
        return True

    def enter(self, address: str, connection: "Connection") -> None:
        self._held.setdefault(address, []).append(connection)
        self._free -= 1

    def leave(self, address: str, connection: "Connection") -> None:
        if connection in (held := self._held.get(address, [])):
            held.remove(connection)
            self._free += 1
            if not held:
                del self._held[address]

    def clear(self) -> None:
        for connection in [connection for held in self._held.values() for connection in held]:
            connection.cut()


class Connection(asyncio.Protocol):
    """Stands between a socket and the HTTP server, and cuts off a peer that dawdles or sends too much."""

    def __init__(
        self,
        http: Callable[[], asyncio.Protocol],
        peer: socket.socket,
        address: str,
        room: Room,
        outlets: Outlets,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._http, self._peer, self._address, self._room = http(), peer, address, room
        self._allowance, self._allowance_s = float(REQUEST_BYTES), self._loop.time()
        self._outlet = Outlet(peer, outlets)
        self.lost: asyncio.Future[None] = self._loop.create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._deadline = self._loop.call_later(REQUEST_S, self.cut)
        self._room.enter(self._address, self)
        self._http.connection_made(transport)

    def become_stream(self) -> Outlet:
        self._deadline.cancel()
        return self._outlet

    def cut(self) -> None:
        if self._outlet.backlog:  # or the kernel would go on holding its share for minutes
            self._peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._room.leave(self._address, self)
        self._transport.abort()

    def data_received(self, data: bytes) -> None:
        now_s = self._loop.time()
        earned = (now_s - self._allowance_s) * BYTES_PER_S
        self._allowance, self._allowance_s = min(self._allowance + earned, REQUEST_BYTES) - len(data), now_s
        if self._allowance < 0:
            self.cut()
        else:
            self._http.data_received(data)

    def eof_received(self) -> None:
        if self._deadline.cancelled():
            self.cut()

    def connection_lost(self, error: Exception | None) -> None:
        self._deadline.cancel()
        self._outlet.close()
        self._room.leave(self._address, self)
        if not self.lost.done():
            self.lost.set_result(None)
        self._http.connection_lost(error)


async def admit(listener: socket.socket, http: Callable[[], asyncio.Protocol]) -> None:
    """Accepts connections until cancelled, and then cuts them all."""
    loop, outlets = asyncio.get_running_loop(), Outlets()
    room = Room(min(MAX_CONNECTIONS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_FILES))
    listener.setblocking(False)
    loop.add_reader(outlets, outlets.flush)
    paced_s = 0.0
    try:
        while True:
            try:
                peer, (address, *_) = await loop.sock_accept(listener)
                if room.make_place(address):
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    connection = partial(Connection, http, peer, address, room, outlets)
                    await loop.connect_accepted_socket(connection, peer)
                else:
                    with peer, suppress(OSError):
                        peer.send(_FULL)
                        peer.recv(REQUEST_BYTES)  # a request left unread would reset the answer
            except OSError:  # out of descriptors, or the peer has already gone
                await asyncio.sleep(ACCEPT_RETRY_S)
            paced_s = max(paced_s, loop.time() - ACCEPT_BURST / ACCEPTS_PER_S) + 1 / ACCEPTS_PER_S
            await asyncio.sleep(paced_s - loop.time())
    finally:
        room.clear()
        loop.remove_reader(outlets)
        outlets.close()
