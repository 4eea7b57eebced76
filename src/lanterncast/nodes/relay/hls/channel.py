"""One relay's HLS: its players, and the last segments, which one transcoder makes for them all.

Invariant: the transcoder runs only while somebody asks, and each player counts as a viewer of every layer at
its access point until it has stopped asking. A server's successor goes on with the same playlist.
"""

import asyncio
import logging
import math
import os
import secrets
import socket
import time
from collections import OrderedDict
from collections.abc import Container
from contextlib import suppress

from aiohttp import hdrs, web

from lanterncast.nodes.relay.hls import playlists
from lanterncast.nodes.relay.hls.transcoder import Transcoder, most_transcoders, take_permit
from lanterncast.nodes.relay.hls.window import Player, Segment, Window
from lanterncast.nodes.relay.viewers import pages
from lanterncast.nodes.relay.viewers.audience import Audience
from lanterncast.nodes.relay.viewers.door import MAX_CONNECTIONS, REQUEST_S, Connection
from lanterncast.nodes.relay.viewers.links import ANY_SITE
from lanterncast.nodes.relay.viewers.showing import Muxer
from lanterncast.nodes.relay.viewers.socket_store import Memory
from lanterncast.protocol.net.config import Address

FIRST_SEGMENTS = 3
"""Players begin three from the end."""
GONE_S = 10
"""A player that has not asked for its playlist for so long has left."""
STARTING_S = REQUEST_S - 1
TEND_EVERY_S = 0.2
TOKEN_BYTES = 8

_SEGMENT_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: video/mp2t\r\nContent-Length: %d\r\nCache-Control: no-store\r\n"
    b"Access-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n"
)

log = logging.getLogger(__name__)


class HlsChannel:
    def __init__(
        self, audience: Audience, muxer: Muxer, front: Address | None, memory: Memory | None
    ) -> None:
        """Those with the same `front` share the limit on a machine's transcoders."""
        self._loop, self._cluster = asyncio.get_running_loop(), str(front or os.getpid())
        self._audience, self._muxer = audience, muxer
        self._players: OrderedDict[Player, float] = OrderedDict()
        """When each last asked, the longest ago first."""
        self._window = Window(memory, GONE_S)
        self._next_number, self._asked_s = 0, 0.0
        self._era, self._last_era = 0, -1
        """The present transcoder's, and the newest segment's."""
        self._has_enough, self._is_wanted = asyncio.Event(), asyncio.Event()
        self._permit: socket.socket | None = None
        self._transcoder: Transcoder | None = None
        self._has_ended = False

    async def keep_tending(self) -> None:
        try:
            self._resume()
            while await self._is_wanted.wait():
                await asyncio.sleep(TEND_EVERY_S)
                self._tend()
        finally:
            self._stop()

    def begin_again(self) -> None:
        """For a new run, whose pictures are numbered afresh."""
        if self._transcoder:
            self._transcoder.close()

    def end(self) -> None:
        """The show is over, so the playlist is given its end."""
        self._stop()
        self._has_ended = True
        self._has_enough.set()

    def forget(self, access_points: Container[int]) -> None:
        """They have moved, and their new relay may need this one's place among the transcoders."""
        for player in [player for player in self._players if player[0] in access_points]:
            self._drop(player)
            if not self._players:
                self._stop()
                self._window.retire()

    def is_new(self, request: web.BaseRequest, access_point: int, file: str) -> bool:
        is_known = _player(request, access_point) in self._players
        return file == playlists.INDEX or (file == playlists.LIVE and not is_known)

    async def answer(
        self, request: web.BaseRequest, connection: Connection, access_point: int, file: str
    ) -> web.Response:
        response = await self._answer(request, connection, access_point, file)
        response.headers.update(ANY_SITE)
        if response.content_type == playlists.PLAYLIST_TYPE:
            response.charset = None
        if response.status == 503:
            response.headers[hdrs.RETRY_AFTER] = "5"
        return response

    async def _answer(
        self, request: web.BaseRequest, connection: Connection, access_point: int, file: str
    ) -> web.Response:
        if not request.rel_url.raw_path.lower().endswith(
            file
        ):  # The addresses in a playlist are relative to its own.
            whole = f"{request.rel_url.raw_path.rstrip('/')}/{playlists.INDEX}"
            return web.Response(status=307, headers={hdrs.LOCATION: whole})
        if file not in (playlists.INDEX, playlists.LIVE):
            return await self._segment(request, connection, file)
        if self._has_ended:
            return self._live_playlist() if file == playlists.LIVE else pages.ended()
        if not (self._could_start() if request.method == hdrs.METH_HEAD else self._start()):
            full = f"This machine already makes HLS for as many relays as it can ({most_transcoders()})."
            return pages.plain(503, f"{full} Try again later, or watch in a browser that plays VP9.")
        if request.method == hdrs.METH_HEAD:
            return pages.response(200, b"", playlists.PLAYLIST_TYPE)
        if file == playlists.INDEX:
            text = playlists.index(self._muxer.size, secrets.token_hex(TOKEN_BYTES))
            return pages.response(200, text.encode(), playlists.PLAYLIST_TYPE)
        self._see(_player(request, access_point))
        with suppress(TimeoutError):
            await asyncio.wait_for(self._has_enough.wait(), STARTING_S)
        return self._live_playlist()

    def _live_playlist(self) -> web.Response:
        if not (listed := self._window.listed):
            busy = "This machine is too busy to make HLS. Try again."
            return pages.ended() if self._has_ended else pages.plain(503, busy)
        text = playlists.live(listed[0].number, [each.era for each in listed], has_ended=self._has_ended)
        return pages.response(200, text.encode(), playlists.PLAYLIST_TYPE)

    async def _segment(self, request: web.BaseRequest, connection: Connection, file: str) -> web.Response:
        """It goes through the outlet, so that a slow player costs no copy of it."""
        names = {f"{each.number}{playlists.SEGMENT_SUFFIX}": each.answer for each in self._window.kept}
        if file not in names:
            return pages.plain(404, f"No such file. The stream is {playlists.INDEX}.")
        if request.method == hdrs.METH_HEAD:
            return pages.response(200, b"", "video/mp2t")
        outlet, until_s = connection.become_stream(), self._loop.time() + REQUEST_S
        outlet.write(names[file])
        while outlet.backlog and self._loop.time() < until_s:
            await asyncio.wait([connection.lost], timeout=TEND_EVERY_S)
        connection.cut()
        return web.Response()  # to nobody

    def _resume(self) -> None:
        """Without waiting for the last server's players to ask again. Its relay sends only to a viewer."""
        if self._window.segments:
            self._note(newest := self._window.segments[-1])
            if self._start() and newest.player:
                self._see(newest.player)

    def _could_start(self) -> bool:
        if not self._permit and (permit := take_permit(self._cluster)):
            permit.close()
            return True
        return self._permit is not None

    def _start(self) -> bool:
        if not self._permit and (permit := take_permit(self._cluster)):
            self._permit = permit
            if not self._window.segments:
                self._next_number = max(self._next_number, int(time.time()))
            self._replace_transcoder()
        self._asked_s = self._loop.time()
        self._is_wanted.set()
        return self._permit is not None

    def _stop(self) -> None:
        if self._permit:
            self._permit.close()
        self.begin_again()
        self._permit = self._transcoder = None
        self._has_enough.clear()

    def _replace_transcoder(self) -> None:
        self.begin_again()
        self._era = self._last_era + 1
        last_s = self._window.segments[-1].made_s if self._window.segments else math.inf
        try:
            self._transcoder = Transcoder(self._audience, self._muxer, self._next_number, last_s, self._keep)
        except OSError as error:
            log.warning("cannot start a transcoder for HLS: %s", error.strerror)

    def _keep(self, data: bytes) -> None:
        answer, player = _SEGMENT_HEAD % len(data) + data, next(reversed(self._players), None)
        segment = Segment(self._next_number, self._era, answer, time.monotonic(), player)
        self._window.add(segment)
        self._note(segment)

    def _note(self, newest: Segment) -> None:
        self._next_number, self._last_era = newest.number + 1, newest.era
        if len(self._window.segments) >= FIRST_SEGMENTS:
            self._has_enough.set()

    def _see(self, player: Player) -> None:
        if self._players.pop(player, None) is None:
            if len(self._players) >= MAX_CONNECTIONS:
                return
            self._audience.count(player[0], self._muxer.layer_count, 1)
        self._players[player] = self._loop.time()

    def _drop(self, player: Player) -> None:
        del self._players[player]
        self._audience.count(player[0], self._muxer.layer_count, -1)

    def _tend(self) -> None:
        gone_s = self._loop.time() - GONE_S
        self._window.expire()
        while self._players and next(iter(self._players.values())) < gone_s:
            self._drop(next(iter(self._players)))
        if self._asked_s < gone_s:
            self._stop()
            self._window.retire()
            if not (self._players or self._window.kept):
                self._is_wanted.clear()
        elif self._permit and not (self._transcoder and self._transcoder.works):
            self._replace_transcoder()


def _player(request: web.BaseRequest, access_point: int) -> Player:
    return access_point, request.query.get("viewer", "")[: 2 * TOKEN_BYTES]
