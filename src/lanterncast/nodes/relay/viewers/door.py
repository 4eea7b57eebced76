"""The limits on viewers' connections, applied before any HTTP is parsed.

Invariant: while there is room anyone may connect, since a crowd behind one access point shares an address.
When there is none, a newcomer takes the place of whoever has longest taken no video, so a place is held only
by receiving its stream. Failing that, it takes one from the address that holds most, unless that is its own.
"""

import asyncio
import random
import resource
import socket
import struct
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import cast

from lanterncast.nodes.relay.viewers.outlet import Outlet, Outlets
from lanterncast.protocol.net.connections import accept

MAX_CONNECTIONS = 16_000
SPARE_FILES, FILES_PER_RELAY = 64, 3
"""Descriptors that viewers must leave to the process."""
REQUEST_S = 10.0
"""For a connection to be answered, or to become a stream."""
REQUEST_BYTES = 16 << 10
BYTES_PER_S = 100
"""What a viewer may send beyond `REQUEST_BYTES`: enough to change its layers a few times a second."""
UNSENT_BYTES = 32 << 10
"""What the kernel may hold that is not yet on its way. It would hide a slow link for seconds."""
ACCEPT_BURST, ACCEPTS_PER_S = 4000, 1000
"""At one relay, so that a peer that keeps connecting cannot keep the process busy."""
ACCEPTS_AT_A_TIME = 16
"""Between which those who are watching are served."""
ACCEPT_RETRY_S = 0.1
QUEUEING_S = 1
"""With less than this left of the burst, connections may have waited for their turn."""

_TCP_NOTSENT_LOWAT = 25  # conda's Python does not name it
_ESTABLISHED = 1
_FULL = (
    b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 5\r\nRefresh: 5\r\nConnection: close\r\n"
    b"Access-Control-Allow-Origin: *\r\n"
    b'Content-Type: text/html\r\n\r\n<meta name="viewport" content="width=device-width">'
    b'<body bgcolor="white">This access point is full. Trying again.\n'
)


class Room:
    """Who is connected, by address, in the order of their coming."""

    def __init__(self, places: int) -> None:
        self._places, self.taken = places, 0
        self._held: dict[str, dict[Connection, None]] = {}
        self.idle: OrderedDict[Connection, None] = OrderedDict()
        """Those that take no video."""

    @property
    def is_full(self) -> bool:
        """Of those who take video."""
        return self.taken >= self._places and not self.idle

    def make_place(self, address: str) -> bool:
        if self.taken >= self._places and self.idle:
            next(iter(self.idle)).cut()
        elif self.is_full:
            most = max(self._held.values(), key=len, default={})
            if len(most) <= len(self._held.get(address, ())) + 1:
                return False
            next(reversed(most)).cut()
        return True

    def enter(self, address: str, connection: "Connection") -> None:
        self._held.setdefault(address, {})[connection] = self.idle[connection] = None
        self.taken += 1

    def leave(self, address: str, connection: "Connection") -> None:
        self.idle.pop(connection, None)
        if connection in (held := self._held.get(address, {})):
            del held[connection]
            self.taken -= 1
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
        self._deadline = self._loop.call_later(REQUEST_S, self.cut)
        self._transport: asyncio.Transport | None = None
        self._is_cut = self._is_dismissed = False
        self._parting: asyncio.TimerHandle | None = None
        room.enter(address, self)

    async def open(self) -> None:
        try:
            await self._loop.connect_accepted_socket(lambda: self, self._peer)
        except OSError:
            self.cut()
            self._peer.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._http.connection_made(transport)
        if self._is_cut:
            self.cut()

    def become_stream(self) -> Outlet:
        self._deadline.cancel()
        self.set_idle(False)
        return self._outlet

    def set_idle(self, is_idle: bool) -> None:
        if is_idle and not self._is_cut and not self.lost.done():
            self._room.idle[self] = None
        else:
            self._room.idle.pop(self, None)

    def cut(self) -> None:
        if self._outlet.backlog:  # or the kernel would go on holding its share for minutes
            self._peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._is_cut = True
        self._outlet.close()
        self._room.leave(self._address, self)
        if self._transport:
            self._transport.abort()

    def let_go(self, within_s: float) -> None:
        """It is cut at some moment in that time, unless it is told to `stay`."""
        self._parting = self._parting or self._loop.call_later(random.uniform(0, within_s), self.cut)

    def stay(self) -> None:
        if self._parting and not self._is_dismissed:
            self._parting.cancel()
            self._parting = None

    def dismiss(self, within_s: float) -> None:
        """It is let go for good, and is sent nothing more."""
        self._is_dismissed = True
        self._outlet.close()
        self.let_go(within_s)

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


class Door:
    """For all the relays of one process. Leaving its block cuts every connection."""

    def __init__(self, relays: int) -> None:
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_FILES - FILES_PER_RELAY * relays
        self._room, self._outlets = Room(min(MAX_CONNECTIONS, files)), Outlets()
        self._loop = asyncio.get_running_loop()

    def __enter__(self) -> None:
        self._loop.add_reader(self._outlets, self._outlets.flush)

    def __exit__(self, *_: object) -> None:
        self._room.clear()
        self._loop.remove_reader(self._outlets)
        self._outlets.close()

    def connections(self) -> int:
        return self._room.taken

    async def admit(
        self, listener: socket.socket, http: Callable[[], asyncio.Protocol], on_full: Callable[[], None]
    ) -> None:
        """Until cancelled."""
        loop, paced_s = self._loop, 0.0
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_BYTES)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        async with asyncio.TaskGroup() as tasks:
            for accepted in count(1):
                try:
                    peer, address = await _next_peer(listener)
                except OSError:  # out of descriptors
                    await asyncio.sleep(ACCEPT_RETRY_S)
                    continue
                paced_s = max(paced_s, loop.time() - ACCEPT_BURST / ACCEPTS_PER_S)
                if self._room.is_full:
                    on_full()
                if paced_s > loop.time() - QUEUEING_S and _has_given_up(peer):
                    peer.close()  # If it took a turn, all behind it might give up too, for ever.
                elif self._room.make_place(address):
                    paced_s += 1 / ACCEPTS_PER_S
                    tasks.create_task(Connection(http, peer, address, self._room, self._outlets).open())
                else:
                    paced_s += 1 / ACCEPTS_PER_S
                    with peer, suppress(OSError):
                        peer.send(_FULL)
                        peer.recv(REQUEST_BYTES)  # a request left unread would reset the answer
                if accepted % ACCEPTS_AT_A_TIME == 0:
                    await asyncio.sleep(paced_s - loop.time())


def _has_given_up(peer: socket.socket) -> bool:
    return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _ESTABLISHED


async def _next_peer(listener: socket.socket) -> tuple[socket.socket, str]:
    while True:
        peer = await accept(listener)
        try:
            return peer, peer.getpeername()[0]
        except OSError:  # It has already gone.
            peer.close()
