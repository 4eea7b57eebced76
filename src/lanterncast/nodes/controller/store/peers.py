"""All store traffic between controllers: questions and answers, and tunnels for etcd's own connections.

Everything passes through here, on one port for each controller. So this is where the cluster's secret is
checked, where members of different clusters are kept apart, and where `isolate` cuts.
"""

import asyncio
import contextlib
import socket
from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Any, cast

from msgspec import Struct

from lanterncast.nodes.controller.store.statuses import Founding
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import dial_once
from lanterncast.protocol.net.transport import packed, receive, round_trip_s
from lanterncast.system.crowding import Crowding

QUESTION, TUNNEL, READER = "question", "tunnel", "reader"
"""What a connection is for: the first word of the name that its dialler gives."""

DIAL_S = 1
IDLE_LINES = 4
NEAR_S = 0.08
"""The longest round trip for which the store's timers suffice as they are."""
BORNE_SLOWDOWN, ETCDS_BORNE_SLOWDOWN = 2, 6
"""The same for a core that others want too."""


class AskStatus(Struct, frozen=True, tag=True):
    pass


class AskAdmission(Struct, frozen=True, tag=True):
    member_index: int


class AskSalvage(Struct, frozen=True, tag=True):
    wait: str
    """Answered only during that wait, or, if it is the asker's, by a member of the cluster that ends it."""
    highest: Level | None = None
    """From a founder that has heard every controller: what their disks have reached."""
    revision: int = 0
    """From a founder: that of the seed. A controller that has no copy of it answers with nothing."""


class AskToRise(Struct, frozen=True, tag=True):
    """Answered, with True, only by a member of that cluster."""

    cluster: str
    revision: int
    on_disk: bool = False
    """The mark rises too."""


class AskToKeep(Struct, frozen=True, tag=True):
    """Answered, with True, once a member of that cluster has the revision on its controller's disk."""

    cluster: str
    revision: int
    bulk: float = 1
    """As `keys.bulk_of`."""


class AskEtcd(Struct, frozen=True, tag=True):
    """A call on the etcd of a member of that cluster."""

    cluster: str
    method: str
    body: bytes


class AskToLeave(Struct, frozen=True, tag=True):
    """From a controller that can take part only if that cluster is founded anew."""

    cluster: str
    why: str


class Admission(Struct, frozen=True):
    founding: Founding
    member_id: int = 0
    """A founder has none."""


Question = AskStatus | AskAdmission | AskSalvage | AskToRise | AskToKeep | AskEtcd | AskToLeave
_Line = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Peers:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._crowding = cluster, Crowding()
        self._isolated = False
        self._open: set[asyncio.WriteTransport] = set()
        self._idle: dict[int, list[_Line]] = {}
        self._exchanges: set[asyncio.Task[Any]] = set()
        self._round_trips = defaultdict[int, deque[float]](lambda: deque(maxlen=IDLE_LINES))
        """By place, those of the latest connections."""

    @property
    def _farness(self) -> float:
        """The round trip to the farthest controller, in `NEAR_S`, and at least 1."""
        return max([NEAR_S, *map(min, self._round_trips.values())]) / NEAR_S

    @property
    def stretch(self) -> float:
        """By how much every timer of the store is longer, for far controllers or for a crowded core."""
        return max(self._farness, self._crowding.slowdown / BORNE_SLOWDOWN)

    @property
    def election_stretch(self) -> float:
        """The same for etcd's elections. A member keeps it for life, so a busy moment must not count."""
        return max(self._farness, self._crowding.slowdown / ETCDS_BORNE_SLOWDOWN)

    @property
    def isolated(self) -> bool:
        return self._isolated

    @isolated.setter
    def isolated(self, isolated: bool) -> None:
        self._isolated = isolated
        if isolated:
            for transport in self._open:
                transport.abort()

    async def ask(self, member_index: int, question: Question, shape: Any, within_s: float) -> Any:
        """An answer of that shape, or None. If the caller gives up, the line is still kept for the next."""
        exchange = asyncio.create_task(self._exchange(member_index, question, shape, within_s))
        self._exchanges.add(exchange)
        exchange.add_done_callback(self._exchanges.discard)
        await asyncio.wait([exchange], timeout=within_s * self.stretch)
        return exchange.result() if exchange.done() else None

    async def _exchange(self, member_index: int, question: Question, shape: Any, within_s: float) -> Any:
        """A new connection costs three round trips more, which far controllers cannot afford in a commit."""
        idle, began_s = self._idle.setdefault(member_index, []), asyncio.get_running_loop().time()
        with contextlib.suppress(OSError):
            async with asyncio.timeout_at(began_s + within_s * self.stretch):
                while idle:
                    with contextlib.suppress(OSError):  # Its other end may have restarted.
                        return await self._ask_on(idle.pop(), idle, question, shape)
            line = await asyncio.open_connection(sock=await self._dial(member_index, QUESTION, within_s))
            async with asyncio.timeout_at(began_s + within_s * self.stretch):
                await asyncio.sleep(0)  # A question whose time the dialling has used up is not sent.
                return await self._ask_on(line, idle, question, shape)
        return None

    async def _ask_on(self, line: _Line, idle: list[_Line], question: Question, shape: Any) -> Any:
        reader, writer = line
        self._open.add(writer.transport)
        try:
            if self._isolated or writer.is_closing():
                raise ConnectionAbortedError
            writer.write(packed(question))
            answer = await receive(reader, shape | None)
        except BaseException:
            writer.transport.abort()
            raise
        finally:
            self._open.remove(writer.transport)
        idle.append(line)
        if len(idle) > IDLE_LINES:
            idle.pop(0)[1].transport.abort()
        return answer

    async def tunnel_to(self, member_index: int, label: str, local: socket.socket) -> None:
        """Carries one of the local member's connections to that place, until either end closes."""
        with local, contextlib.suppress(OSError):
            await self.splice(local, await self._dial(member_index, f"{TUNNEL} {label}", DIAL_S))

    async def splice(self, local: socket.socket, remote: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        near, far = _Mouth(), _Mouth()
        with contextlib.ExitStack() as opened:
            opened.enter_context(remote)
            for peer_socket, connection in ((near, local), (far, remote)):
                await loop.create_connection(lambda peer_socket=peer_socket: peer_socket, sock=connection)  # type: ignore[misc]
                opened.enter_context(self.cuttable(peer_socket.transport))
            near.join(far)
            far.join(near)
            await near.closed.wait()
            await far.closed.wait()

    @contextlib.contextmanager
    def cuttable(self, transport: asyncio.WriteTransport) -> Iterator[None]:
        """Closes the connection at the end, or at once if this controller is or becomes isolated."""
        self._open.add(transport)
        try:
            if self._isolated:
                raise ConnectionAbortedError
            yield
        finally:
            self._open.remove(transport)
            transport.abort()

    async def _dial(self, member_index: int, name: str, within_s: float) -> socket.socket:
        if self._isolated:
            raise ConnectionAbortedError
        within_s *= self.stretch / self._farness  # `dial_once` allows for the distance itself.
        line = await dial_once(
            self._cluster.controllers[member_index].store, self._cluster.store_secret, name, within_s
        )
        measured_s = round_trip_s(line)
        self._round_trips[member_index].append(measured_s)
        return line


class _Mouth(asyncio.Protocol):
    """One end of a splice. It reads only as fast as the other end can write."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.closed = asyncio.Event()
        self._other = self

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._early = bytearray()

    def join(self, other: "_Mouth") -> None:
        self._other = other
        other.transport.write(self._early)
        if self.closed.is_set():
            other.transport.close()
        self.transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        if self._other is self:
            self._early += data
            self.transport.pause_reading()
        elif not self._other.transport.is_closing():
            self._other.transport.write(data)

    def pause_writing(self) -> None:
        self._other.transport.pause_reading()

    def resume_writing(self) -> None:
        self._other.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        self._other.transport.close()
