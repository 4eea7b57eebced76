"""What a viewer server answers to each request: the page, its WebSocket, live WebM and HLS."""

import logging
from functools import cache
from typing import cast
from urllib.parse import unquote

import msgspec
from aiohttp import WSMsgType, hdrs, web

from lanterncast.nodes.relay.hls.playlists import INDEX, split_file
from lanterncast.nodes.relay.viewers import pages
from lanterncast.nodes.relay.viewers.audience import Viewer
from lanterncast.nodes.relay.viewers.door import Connection
from lanterncast.nodes.relay.viewers.links import (
    ANY_SITE,
    TRAILING,
    elsewhere,
    front_url,
    path_to,
    preflight,
    relay_down,
    wrong_link,
)
from lanterncast.nodes.relay.viewers.news import MAX_WAITING_PICTURES, SERVED_PATH
from lanterncast.nodes.relay.viewers.poster import is_posters_link
from lanterncast.nodes.relay.viewers.server import Shared, ViewerServer
from lanterncast.nodes.relay.viewers.showing import BINARY, PADDING, PONG, TEXT, Place, message
from lanterncast.protocol.net.config import Address
from lanterncast.system.hosts import host_name
from lanterncast.system.proxies import asked_host
from lanterncast.video.stream.sizes import picture_size

MAX_MESSAGE_BYTES = 64
MAX_PADDING_KB = 64
FORMAT_KEYS = ("codec", "codecs", "vcodec", "acodec", "format", "container")
"""Any other unknown key is passed over, since links pick some up as they are shared."""

_PUBLIC_DOORS = ("view", "watch", "hls", "notices")
_WEBM_RESPONSE = (
    b"HTTP/1.1 200 OK\r\nContent-Type: video/webm\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n"
)

_http_log = logging.getLogger(f"{__name__}.http")
_http_log.disabled = True  # it would let anyone fill the log with tracebacks


class Routes:
    def __init__(self, server: ViewerServer, shared: Shared, front: Address | None) -> None:
        self.http = web.Server(self._answer, access_log=None, logger=_http_log)
        self._server, self._front = server, front
        self._layers, self._poster, self._services = shared.layers, shared.poster, shared.services

    async def _answer(self, request: web.BaseRequest) -> web.StreamResponse:
        door, _, typed = request.rel_url.raw_path.removeprefix("/").partition("/")
        typed, file = split_file(door, typed)
        door, typed = door.lower(), unquote(typed)
        if (granted := preflight(request)) is not None:
            return granted
        if request.method not in (hdrs.METH_GET, hdrs.METH_HEAD):
            return pages.plain(405, "viewers can only watch")
        if request.rel_url.raw_path == SERVED_PATH:
            return pages.response(200, msgspec.json.encode(self._services()), "application/json")
        if door == "static" and typed in pages.STATIC:
            return pages.static(typed)
        if self._server.names.find(typed) is None:
            await self._server.learn_names()
        name = self._server.names.find(typed)
        if door not in (*_PUBLIC_DOORS, "socket") or name is None:
            response = self._lead_on(request, door, typed)
            response.force_close()
            return response
        if door == "notices":
            await self._server.learn_names()
            response = pages.response(
                200, msgspec.json.encode(self._server.texts.notices_at(name)), "application/json"
            )
            response.headers.update(ANY_SITE)
            return response
        if door == "hls":
            return await self._hls(request, name, file.removeprefix("/").lower())
        if self._server.is_abandoned() and not await self._server.comes_back(name):
            return relay_down(self._poster.language(request.headers, request.query))
        if door == "view":
            front = front_url(self._front, host_name(asked_host(request.headers)))
            return pages.view(front, self._poster.signage, name)
        wants = self._parse_layers(request.query.get("layers", str(len(self._layers))).rstrip(TRAILING))
        if not wants:
            return pages.plain(400, "layers must be a whole number from 1 up")
        if any(
            key.lower() in FORMAT_KEYS and not _is_our_format(value) for key, value in request.query.items()
        ):
            return pages.plain(400, "this stream is WebM with VP9 and Opus; /hls/AP_ID/index.m3u8 has H.264")
        if request.method == hdrs.METH_HEAD:
            return pages.response(200, b"", "video/webm")
        return await (self._stream if door == "watch" else self._socket)(
            request, self._server.positions[name], wants
        )

    def _lead_on(self, request: web.BaseRequest, door: str, typed: str) -> web.Response:
        """Answers a request that names none of its access points. A front port knows them all."""
        onward, language = (
            self._front if door in _PUBLIC_DOORS else None,
            self._poster.language(request.headers, request.query),
        )
        away = elsewhere(onward, host_name(asked_host(request.headers)), request.rel_url.raw_path_qs)
        if away is not None:
            return away
        if not (is_posters_link(door, typed) or request.rel_url.raw_path == "/"):
            nearest = self._server.names.nearest(typed) or self._server.positions
            return wrong_link("", nearest, language, request.query)
        if (name := self._poster.lead(request, self._server.positions)) is None:
            return self._poster.chooser(self._server.positions, language, request.query)
        query = request.rel_url.raw_query_string
        return web.Response(
            status=307, headers={hdrs.LOCATION: f"{path_to('view', name)}{query and '?'}{query}"}
        )

    async def _hls(self, request: web.BaseRequest, name: str, file: str) -> web.Response:
        """Those who are playing go on through the relay's death. A new player would get only black."""
        self._server.note_poll()
        is_away = self._server.awaits_relay() if file == INDEX else self._server.is_abandoned()
        waits = is_away and self._server.hls.is_new(request, self._server.positions[name], file)
        if waits and (request.method == hdrs.METH_HEAD or not await self._server.comes_back(name)):
            return relay_down()
        response = await self._server.hls.answer(
            request, _connection(request), (self._server.positions[name], name), file
        )
        response.headers["Lanterncast-Layers"] = str(self._server.service().layers)
        return response

    def _parse_layers(self, text: str) -> int:
        """It is an upper limit, so more than the mesh has means all."""
        return min(_number(text), len(self._layers))

    async def _stream(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        connection = _connection(request)
        connection.become_stream().write(_WEBM_RESPONSE)
        place = first_place(request.headers.get(hdrs.USER_AGENT, ""))
        with self._server.watching(connection, position, wants, place):
            await connection.lost
        return web.Response()  # to nobody

    async def _socket(self, request: web.BaseRequest, position: int, wants: int) -> web.StreamResponse:
        name = next(name for name, at in self._server.positions.items() if at == position)
        connection = _connection(request)
        channel = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, autoping=False)
        await channel.prepare(request)
        ladder = [{"mbps": layer.mbps, **picture_size(self._layers)._asdict()} for layer in self._layers]
        hello = {"access_point": name, "ladder": ladder}
        connection.become_stream().write(message(TEXT, msgspec.json.encode(hello)))
        place = Place(websocket=True, has_picture=request.query.get("picture") != "0")
        with self._server.watching(connection, position, wants, place) as viewer:
            self._server.greet(viewer, takes_text=request.query.get("text") == "1")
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
            self._server.change(viewer, layers)
        elif (kilobytes := _number(text.removeprefix("pad "))) and kilobytes <= MAX_PADDING_KB:
            _reply(viewer, _padding(kilobytes))
        else:
            return False
        return True


def first_place(user_agent: str) -> Place:
    """Two players stop their clocks in an outage, and then sit through its gap in the stamps as well.

    mpv jumps the gap if it has a sound track to follow. VLC never does, so its gaps are closed.
    """
    if user_agent.startswith(("libmpv", "mpv")):
        return Place(websocket=False, is_player=True, has_sound=True)
    is_player = user_agent.startswith(("Lavf", "VLC"))
    return Place(websocket=False, is_player=is_player, closes_gaps=user_agent.startswith("VLC"))


def _reply(viewer: Viewer, data: bytes) -> None:
    if len(viewer.outlet.backlog) < MAX_WAITING_PICTURES:  # or asking could grow it without end
        viewer.outlet.write(data)


def _is_our_format(asked: str) -> bool:
    return set(asked.lower().rstrip(TRAILING).split(",")) <= {"", "webm", "vp9", "opus"}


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
