"""A relay's viewer server: the page, its WebSocket, and live WebM for players.

It runs on a thread of its own, so the relay's frame loop only ever hands it a picture. All that a viewer
can change is how many layers it asks for.
"""

import asyncio
import logging
import os
import socket
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from typing import Protocol, cast
from urllib.parse import unquote

import msgspec
from aiohttp import WSMsgType, hdrs, web

from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.relay.viewers import pages
from lanterncast.relay.viewers.audience import Audience, Viewer
from lanterncast.relay.viewers.door import Connection, admit
from lanterncast.relay.viewers.links import Names, wrong_link
from lanterncast.relay.viewers.showing import BINARY, PADDING, PONG, TEXT, Place, message
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.reassembly import Reassembler, WholePicture
from lanterncast.video.sizes import picture_size

STATUS_EVERY_S = 0.5
TURN_S = 0.0005
"""The longest that one thread keeps the interpreter from the other. Python's default is half a frame."""
MAX_MESSAGE_BYTES = 64
MAX_PADDING_KB = 64
CROWD, GATHER_S = 8, 0.08
"""For this many viewers or more, a picture waits up to so long for others to share its write."""
MAX_WAITING_PICTURES = 2 * PICTURES_PER_S

_WEBM_RESPONSE = (
    b"HTTP/1.1 200 OK\r\nContent-Type: video/webm\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n"
)

_http_log = logging.getLogger(f"{__name__}.http")
_http_log.disabled = True  # it would let anyone fill the log with tracebacks


class Upstream(Protocol):
    """What the server needs of its relay."""

    @property
    def pictures(self) -> Reassembler: ...

    def ask_state(self, access_point: int) -> str: ...


class ViewerServer:
    def __init__(
        self,
        relay: Upstream,
        access_points: Sequence[str],
        on_viewers: Callable[[int, Sequence[int]], None],
        layers: Sequence[Layer],
    ) -> None:
        """`on_viewers` gets an access point's position and its counts of viewers, from within `tend`."""
        self._relay, self._layers = relay, layers
        self._positions = {name: position for position, name in enumerate(access_points)}
        self._names = Names(access_points)
        self._on_viewers = on_viewers
        self._connections: dict[Viewer, Connection] = {}
        self._ladder: Sequence[int] = ()
        """The slots of each layer in the latest picture."""
        self._ring_at_s: float | None = None
        self._tended_s = 0.0
        self._audience = Audience(layers, self._count)
        self._new_counts: dict[int, Sequence[int]] = {}
        self._waiting: deque[WholePicture] = deque(maxlen=MAX_WAITING_PICTURES)
        """If it overflows, the audience sees the gap and waits for a keyframe."""
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._closing = False
        self._failure: Exception | None = None

    def start(self, listener: socket.socket) -> None:
        sys.setswitchinterval(TURN_S)
        self._thread = threading.Thread(target=self._run, args=(listener,), name="viewers", daemon=True)
        self._thread.start()

    def tend(self) -> None:
        """Call on the relay's thread each time the radio has had its answer. Raises what ended the server."""
        if self._failure:
            raise self._failure
        while self._new_counts:
            self._on_viewers(*self._new_counts.popitem())
        now_s = time.monotonic()
        asleep_s, self._tended_s = now_s - self._tended_s, now_s
        if self._waiting:
            self._ring_at_s = self._ring_at_s or now_s + GATHER_S * (len(self._connections) >= CROWD)
            if now_s + asleep_s >= self._ring_at_s:  # the next call would be too late
                self._ring_at_s = None
                os.eventfd_write(self._bell, 1)

    def close(self) -> None:
        """Cuts every viewer off."""
        self._closing = True
        os.eventfd_write(self._bell, 1)
        self._thread.join()
        self._relay.pictures.on_picture = None
        os.close(self._bell)

    def _run(self, listener: socket.socket) -> None:
        try:
            with suppress(OSError):  # when it wakes, it need not push a relay or a shard off its core
                os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            asyncio.run(self._serve(listener))
        except Exception as error:
            self._failure = error

    async def _serve(self, listener: socket.socket) -> None:
        self._loop, closed = asyncio.get_running_loop(), asyncio.Event()
        self._loop.add_reader(self._bell, self._hear_bell, closed)
        http = web.Server(self._answer, access_log=None, logger=_http_log)
        async with asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(admit(listener, http)), tasks.create_task(self._keep_telling())]
            await closed.wait()
            for task in running:
                task.cancel()

    def _hear_bell(self, closed: asyncio.Event) -> None:
        os.eventfd_read(self._bell)
        if self._closing:
            closed.set()
        if pictures := [self._waiting.popleft() for _ in range(len(self._waiting))]:
            self._audience.show(pictures, self._loop.time())
            if not pictures[-1].early:
                self._ladder = pictures[-1].ladder

    def _count(self, access_point: int, counts: Sequence[int]) -> None:
        self._relay.pictures.on_picture = self._waiting.append if self._audience.viewers else None
        self._new_counts[access_point] = counts

    async def _answer(self, request: web.BaseRequest) -> web.StreamResponse:
        door, _, typed = request.rel_url.raw_path.removeprefix("/").partition("/")
        door, typed = door.lower(), unquote(typed)
        if request.method not in (hdrs.METH_GET, hdrs.METH_HEAD):
            return pages.plain(405, "viewers can only watch")
        if door == "static" and typed in pages.STATIC:
            return pages.static(typed)
        name = self._names.find(typed)
        if door not in ("view", "watch", "socket") or name is None:
            response = wrong_link("" if name else typed, self._names.nearest(typed) or self._positions)
            response.force_close()
            return response
        if door == "view":
            return pages.static("viewer.html")
        wants = self._parse_layers(request.query.get("layers", str(len(self._layers))))
        if not wants:
            return pages.plain(400, "layers must be a whole number from 1 up")
        if request.method == hdrs.METH_HEAD:
            return pages.response(200, b"", "video/webm")
        return await (self._stream if door == "watch" else self._socket)(
            request, self._positions[name], wants
        )

    def _parse_layers(self, text: str) -> int:
        """It is an upper limit, so more than the mesh has means all."""
        return min(_number(text), len(self._layers))

    async def _stream(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        connection = _connection(request)
        connection.become_stream().write(_WEBM_RESPONSE)
        with self._watching(connection, position, wants, websocket=False):
            await connection.lost
        return web.Response()  # to nobody

    async def _socket(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        connection = _connection(request)
        channel = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, autoping=False)
        await channel.prepare(request)
        ladder = [{"mbps": layer.mbps, **picture_size(self._layers)._asdict()} for layer in self._layers]
        hello = {"access_point": list(self._positions)[position], "ladder": ladder}
        connection.become_stream().write(message(TEXT, msgspec.json.encode(hello)))
        with self._watching(connection, position, wants, websocket=True) as viewer:
            self._tell([viewer])
            async for sent in channel:
                if sent.type == WSMsgType.PING:
                    _reply(viewer, message(PONG, bytes(sent.data)))
                elif sent.type != WSMsgType.TEXT or not self._obey(viewer, sent.data):
                    break
        connection.cut()
        return channel

    def _obey(self, viewer: Viewer, text: str) -> bool:
        """A page asks for a number of layers, or for kilobytes of padding with which to measure its link."""
        if layers := self._parse_layers(text):
            self._audience.change(viewer, layers)
        elif (kilobytes := _number(text.removeprefix("pad "))) and kilobytes <= MAX_PADDING_KB:
            _reply(viewer, _padding(kilobytes))
        else:
            return False
        return True

    @contextmanager
    def _watching(
        self, connection: Connection, position: int, wants: int, websocket: bool
    ) -> Iterator[Viewer]:
        viewer = Viewer(connection.become_stream(), position, wants, Place(websocket), len(self._layers))
        self._connections[viewer] = connection
        self._audience.join(viewer, self._loop.time())
        try:
            yield viewer
        finally:
            del self._connections[viewer]
            self._audience.leave(viewer)

    async def _keep_telling(self) -> None:
        while True:
            await asyncio.sleep(STATUS_EVERY_S)
            now_s = self._loop.time()
            for viewer, connection in self._connections.items():
                if viewer.is_stalled(now_s):
                    connection.cut()
            if listening := [viewer for viewer in self._connections if viewer.place.websocket]:
                self._tell(listening)

    def _tell(self, viewers: Sequence[Viewer]) -> None:
        """Also the page's sign of life."""
        available, sent_ms = self._relay.pictures.layers, round(self._loop.time() * 1000)
        video = Mesh("", Radio(), tuple(self._layers), (), (), ())
        rates = video.rates_mbps([*self._ladder, *video.whole_ladder[len(self._ladder) :]])[1:]

        @cache
        def status(access_point: int, wants: int, ceiling: int) -> bytes:
            refused = self._relay.ask_state(access_point) == "refused"
            ask = "granted" if wants <= available else "refused" if refused else "waiting"
            fields = {"wants": wants, "available": available, "ceiling": ceiling, "ask": ask}
            return message(TEXT, msgspec.json.encode(fields | {"mbps": rates, "sent_ms": sent_ms}))

        for viewer in viewers:
            viewer.outlet.write(status(viewer.access_point, viewer.wants, viewer.ceiling))


def _reply(viewer: Viewer, data: bytes) -> None:
    if len(viewer.outlet.backlog) < MAX_WAITING_PICTURES:  # or asking could grow it without end
        viewer.outlet.write(data)


def _number(text: str) -> int:
    """0 for anything but a whole number."""
    return int(text) if text.isascii() and text.isdigit() and len(text) < 10 else 0


@cache
def _padding(kilobytes: int) -> bytes:
    return message(BINARY, PADDING * (1000 * kilobytes))


def _connection(request: web.BaseRequest) -> Connection:
    if request.transport is None or request.transport.is_closing():
        raise web.HTTPGone
    return cast(Connection, request.transport.get_protocol())
