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
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib.resources import files
from typing import Protocol, cast
from urllib.parse import unquote

import msgspec
from aiohttp import WSMsgType, hdrs, web

from lanterncast.model.mesh import Layer
from lanterncast.relay.viewers.audience import TEXT, Audience, Viewer, message
from lanterncast.relay.viewers.door import Connection, admit
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.reassembly import Reassembler, WholePicture
from lanterncast.video.sizes import layer_sizes

STATUS_EVERY_S = 0.5
TURN_S = 0.0005
"""The longest that one thread keeps the interpreter from the other. Python's default is half a frame."""
MAX_MESSAGE_BYTES = 64
MAX_WAITING_PICTURES = 2 * PICTURES_PER_S

_STATIC = {
    "viewer.css": "text/css",
    "viewer.js": "text/javascript",
    "viewer-codecs.js": "text/javascript",
    "viewer-media.js": "text/javascript",
}
_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "Content-Security-Policy": "default-src 'self'; media-src blob:; img-src data:",
}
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
        self._on_viewers = on_viewers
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
        if self._waiting:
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
        self._audience.show([self._waiting.popleft() for _ in range(len(self._waiting))], self._loop.time())

    def _count(self, access_point: int, counts: Sequence[int]) -> None:
        self._relay.pictures.on_picture = self._waiting.append if self._audience.viewers else None
        self._new_counts[access_point] = counts

    async def _answer(self, request: web.BaseRequest) -> web.StreamResponse:
        door, _, name = request.rel_url.raw_path.removeprefix("/").partition("/")
        position = self._positions.get(unquote(name))
        if request.method not in (hdrs.METH_GET, hdrs.METH_HEAD):
            return _plain(405, "viewers can only watch")
        if door == "static" and name in _STATIC:
            return _static(name, _STATIC[name])
        if door not in ("view", "watch", "socket") or position is None:
            return _plain(404, "this relay has no such access point or page")
        if door == "view":
            return _static("viewer.html", "text/html")
        wants = self._parse_layers(request.query.get("layers", str(len(self._layers))))
        if wants is None:
            return _plain(400, "layers must be a whole number from 1 up")
        if request.method == hdrs.METH_HEAD:
            return _response(200, b"", "video/webm")
        return await (self._stream if door == "watch" else self._socket)(request, position, wants)

    def _parse_layers(self, text: str) -> int | None:
        """It is an upper limit, so more than the mesh has means all."""
        if text.isascii() and text.isdigit() and len(text) < 10 and int(text):
            return min(int(text), len(self._layers))
        return None

    async def _stream(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        connection = _connection(request)
        connection.transport.write(_WEBM_RESPONSE)
        with self._watching(connection, position, wants, websocket=False):
            await connection.lost
        return web.Response()  # to nobody

    async def _socket(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        connection = _connection(request)
        channel = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, timeout=1)
        await channel.prepare(request)
        sizes = layer_sizes(self._layers)
        ladder = [
            {"mbps": layer.mbps, **size._asdict()} for layer, size in zip(self._layers, sizes, strict=True)
        ]
        connection.transport.write(message(TEXT, msgspec.json.encode({"ladder": ladder})))
        with self._watching(connection, position, wants, websocket=True) as viewer:
            self._tell(viewer)
            async for sent in channel:
                if sent.type != WSMsgType.TEXT or (layers := self._parse_layers(sent.data)) is None:
                    break
                self._audience.change(viewer, layers)
        connection.transport.abort()
        return channel

    @contextmanager
    def _watching(
        self, connection: Connection, position: int, wants: int, websocket: bool
    ) -> Iterator[Viewer]:
        connection.become_stream()
        viewer = Viewer(connection.transport, position, wants, websocket, ceiling=len(self._layers))
        self._audience.join(viewer, self._loop.time())
        try:
            yield viewer
        finally:
            self._audience.leave(viewer)

    async def _keep_telling(self) -> None:
        while True:
            await asyncio.sleep(STATUS_EVERY_S)
            self._audience.drop_stalled(self._loop.time())
            for viewer in self._audience.viewers:
                if viewer.websocket and not viewer.transport.is_closing():
                    self._tell(viewer)

    def _tell(self, viewer: Viewer) -> None:
        """Also the page's sign of life, and its measure of how far the link lags."""
        available = self._relay.pictures.layers
        refused = self._relay.ask_state(viewer.access_point) == "refused"
        status = {
            "wants": viewer.wants,
            "available": available,
            "ceiling": viewer.ceiling,
            "ask": "granted" if viewer.wants <= available else "refused" if refused else "waiting",
            "sent_ms": round(self._loop.time() * 1000),
        }
        viewer.transport.write(message(TEXT, msgspec.json.encode(status)))


def _connection(request: web.BaseRequest) -> Connection:
    if request.transport is None or request.transport.is_closing():
        raise web.HTTPGone
    return cast(Connection, request.transport.get_protocol())


def _static(name: str, content_type: str) -> web.Response:
    return _response(200, (files("lanterncast.web") / "static" / name).read_bytes(), content_type)


def _plain(status: int, text: str) -> web.Response:
    return _response(status, f"{text}\n".encode(), "text/plain")


def _response(status: int, body: bytes, content_type: str) -> web.Response:
    response = web.Response(
        status=status, body=body, content_type=content_type, charset="utf-8", headers=_HEADERS
    )
    response.force_close()
    return response
