"""One relay's HLS: its players, and the seconds from which their segments are made.

Invariant: seconds are kept only while somebody asks, and each player counts as a viewer of its quality's
layers at its access point until it has stopped asking. A server's successor goes on with the same playlist.
"""

import asyncio
import secrets
import time
from collections import Counter, OrderedDict
from collections.abc import Container, Sequence
from contextlib import suppress

from aiohttp import hdrs, web

from lanterncast.model.mesh import Layer
from lanterncast.nodes.relay.hls import playlists
from lanterncast.nodes.relay.hls.ceiling import Ceiling
from lanterncast.nodes.relay.hls.playlists import File, Quality
from lanterncast.nodes.relay.hls.reel import Reel, Second, Shot
from lanterncast.nodes.relay.hls.transcoder import Transcoders
from lanterncast.nodes.relay.hls.window import COPIES, Player, Segment, Window
from lanterncast.nodes.relay.viewers import pages
from lanterncast.nodes.relay.viewers.audience import Audience
from lanterncast.nodes.relay.viewers.door import MAX_CONNECTIONS, REQUEST_S, Connection
from lanterncast.nodes.relay.viewers.links import ANY_SITE
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.socket_store import Memory
from lanterncast.nodes.relay.viewers.texts import Texts
from lanterncast.video.stream import slices
from lanterncast.video.stream.picture import PICTURES_PER_S

FIRST_SEGMENTS = 3
"""Players begin three from the end."""
GONE_S = 10
"""A player that has not asked for its playlist for so long has left."""
WATCHED_S = 2.5
"""For so long after a player has taken a segment, the next ones in that quality are made unasked."""
STARTING_S = REQUEST_S - 1
LANGUAGES_PICTURES, LANGUAGES_S = 2 * PICTURES_PER_S, 2.5
"""The index waits for so many pictures, or so long, to learn the captions' languages. The first playlist
would wait for them anyway."""
TEND_EVERY_S = 0.1
TOKEN_BYTES = 8


class HlsChannel:
    def __init__(
        self,
        audience: Audience,
        texts: Texts,
        layers: Sequence[Layer],
        transcoders: Transcoders,
        memory: Memory | None,
    ) -> None:
        self._loop, self._audience, self._texts = asyncio.get_running_loop(), audience, texts
        self._transcoders, self._qualities = transcoders, playlists.qualities(layers)
        self._players: OrderedDict[Player, tuple[float, int]] = OrderedDict()
        """When each last asked, the longest ago first, and for how many layers."""
        self._ceilings: dict[Player, Ceiling] = {}
        self._newcomers: set[Player] = set()
        """The players that had their index from this server."""
        self._takers = Counter[tuple[int, str, int]]()
        """By access point, quality and number, how many players with no token have taken each segment."""
        self._began_s = self._loop.time()
        self._taken_s: dict[Quality, float] = {}
        self._window = Window(memory, GONE_S)
        self._reel: Reel | None = None
        self._next_number, self._most_layers = 0, len(layers)
        self._has_enough, self._has_pictures, self._is_wanted = (asyncio.Event() for _ in range(3))
        self._has_any, self._has_ended, self._pictures = asyncio.Event(), False, 0

    async def keep_tending(self) -> None:
        self._resume()
        while await self._is_wanted.wait():
            await asyncio.sleep(TEND_EVERY_S)
            self._tend()

    def show(self, pictures: Sequence[Picture], now_s: float) -> None:
        for picture in pictures if self._reel else ():
            assert self._reel
            shot = Shot(slices.tick_of(picture.layers[0]), picture.keyframe, picture.layers)
            self._reel.add(picture.number, shot, now_s, self._next_number)
            self._pictures += 1
            if self._pictures >= LANGUAGES_PICTURES:
                self._has_pictures.set()

    def end(self) -> None:
        """The show is over, so the playlist is given its end."""
        self._reel, self._has_ended = None, True
        self._has_any.set()
        self._has_enough.set()

    def forget(self, access_points: Container[int]) -> None:
        """They have moved."""
        for player in [player for player in self._players if player[0] in access_points]:
            self._drop(player)

    def is_new(self, request: web.BaseRequest, access_point: int, file: str) -> bool:
        return (
            file.endswith(".m3u8")
            and _player(request, access_point, file.removesuffix(".m3u8")) not in self._players
        )

    async def answer(
        self, request: web.BaseRequest, connection: Connection, access_point: tuple[int, str], file: str
    ) -> web.Response:
        """The access point is given by its position and its id."""
        response = await self._answer(request, connection, access_point, file)
        response.headers.update(ANY_SITE)
        if response.content_type == playlists.PLAYLIST_TYPE:
            response.charset = None
        if response.status == 503:
            response.headers[hdrs.RETRY_AFTER] = "5"
        return response

    async def _answer(
        self, request: web.BaseRequest, connection: Connection, access_point: tuple[int, str], name: str
    ) -> web.Response:
        if not request.rel_url.raw_path.lower().endswith(
            name
        ):  # A playlist's addresses are relative to its own.
            whole = f"{request.rel_url.raw_path.rstrip('/')}/{playlists.INDEX}"
            return web.Response(status=307, headers={hdrs.LOCATION: whole})
        token, _, last = name.rpartition("/")
        file, is_head = playlists.parse_file(last), request.method == hdrs.METH_HEAD
        if name == playlists.INDEX:
            return pages.ended() if self._has_ended else await self._index(access_point[0], is_head=is_head)
        if token and file and file.number is None:
            return _no_such_file()
        if not (file and (file.rendition in self._qualities or playlists.is_subtitles(file.rendition))):
            return _no_such_file()
        if file.number is None:
            asker = None if is_head else _player(request, access_point[0], file.rendition)
            return await self._playlist(asker, file.rendition, request.query.get("viewer", ""))
        if not (second := next((s.second for s in self._window.kept if s.number == file.number), None)):
            return _no_such_file()
        if playlists.is_subtitles(file.rendition):
            return self._subtitles(second, file, access_point[1], playlists.parse_viewer(token)[1])
        if is_head:
            return pages.response(200, b"", "video/mp2t")
        quality, behind = file.rendition, self._next_number - 1 - second.number
        if (player := (access_point[0], token)) in self._players and token:
            ceiling = self._ceilings.setdefault(player, Ceiling())
            quality = ceiling.quality_for(quality, behind, self._loop.time())
        elif not token:
            self._count_taker(access_point[0], quality, second.number)
        return await self._segment(connection, second, self._qualities[quality])

    async def _index(self, access_point: int, *, is_head: bool) -> web.Response:
        token = secrets.token_hex(TOKEN_BYTES)
        if not is_head:
            self._see((access_point, token), self._most_layers)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_pictures.wait(), LANGUAGES_S)
        if (access_point, token) in self._players:
            self._newcomers.add((access_point, token))
        text = playlists.index(self._qualities.values(), self._texts.languages, token)
        return pages.response(200, text.encode(), playlists.PLAYLIST_TYPE)

    async def _playlist(self, player: Player | None, rendition: str, viewer: str) -> web.Response:
        if not (player or self._has_ended):
            return pages.response(200, b"", playlists.PLAYLIST_TYPE)
        if player and not self._has_ended:
            quality = self._qualities.get(rendition)
            if quality or playlists.is_token(player[1]) or self._players.keys() <= {player}:
                self._see(player, quality.layers if quality else self._players.get(player, (0, 1))[1])
            awaited = self._has_any if self._is_returning(player) else self._has_enough
            with suppress(TimeoutError):
                await asyncio.wait_for(awaited.wait(), STARTING_S)
        if not (numbers := [segment.number for segment in self._window.listed]):
            return pages.ended() if self._has_ended else _too_busy()
        text = playlists.live(rendition, numbers, viewer if player else "", has_ended=self._has_ended)
        return pages.response(200, text.encode(), playlists.PLAYLIST_TYPE)

    def _is_returning(self, player: Player) -> bool:
        """It was playing before this roof restarted, so it is running dry, and needs only one segment."""
        return player not in self._newcomers and self._loop.time() < self._began_s + GONE_S

    def _count_taker(self, access_point: int, quality: str, number: int) -> None:
        """Players that skipped the index have the same addresses, but each takes a segment once."""
        if _unnamed(access_point, quality, 1) in self._players:
            self._takers[key := (access_point, quality, number)] += 1
            self._see(_unnamed(access_point, quality, self._takers[key]), self._qualities[quality].layers)

    def _subtitles(
        self, second: Second, file: File, access_point: str, offered: Sequence[str]
    ) -> web.Response:
        """The notices are those in force now, since players are some seconds behind."""
        language = (
            None if file.rendition == playlists.NOTICES else file.rendition.removeprefix(playlists.TEXT)
        )
        from_ms = second.first_tick * 1000 // PICTURES_PER_S
        spoken = self._texts.captions_for(language or "", offered, from_ms, from_ms + 1000)
        captions = self._texts.captions_within(spoken, from_ms, from_ms + 1000)
        text = playlists.subtitles(second.number, self._texts.notice_lines(access_point, language), captions)
        return pages.response(200, text.encode(), "text/vtt")

    async def _segment(self, connection: Connection, second: Second, quality: Quality) -> web.Response:
        """It goes through the outlet, so that a slow player costs no copy of it."""
        self._taken_s[quality] = self._loop.time()
        await asyncio.wait([making := self._transcoders.segment(second, quality)], timeout=STARTING_S)
        if not (answer := making.result() if making.done() else None):
            return _too_busy()
        outlet, until_s = connection.become_stream(), self._loop.time() + REQUEST_S
        outlet.write(answer)
        while outlet.backlog and self._loop.time() < until_s:
            await asyncio.wait([connection.lost], timeout=TEND_EVERY_S)
        connection.cut()
        return web.Response()  # to nobody

    def _resume(self) -> None:
        """Without waiting for the last server's players to ask again. Its relay sends only to a viewer."""
        if self._window.segments and (newest := self._window.segments[-1]).player:
            self._reel = Reel(self._transcoders.shift, newest.made_s, newest.number + 1, newest.second)
            self._note(newest)
            self._see(newest.player, self._most_layers)

    def _note(self, newest: Segment) -> None:
        self._next_number = newest.number + 1
        self._has_any.set()
        self._takers = Counter({key: n for key, n in self._takers.items() if key[2] > newest.number - COPIES})
        if len(self._window.segments) >= FIRST_SEGMENTS:
            self._has_enough.set()

    def _see(self, player: Player, layers: int) -> None:
        if not self._reel:
            now_s, number = self._loop.time(), max(self._next_number, int(time.time()))
            self._reel = Reel(self._transcoders.shift, now_s, number)
            self.show(self._audience.since_keyframe(now_s), now_s)
            self._transcoders.warm_up()
        self._is_wanted.set()
        _, before = self._players.pop(player, (0, 0))
        if len(self._players) < MAX_CONNECTIONS:
            self._players[player] = self._loop.time(), layers
            if layers != before:  # The relay sends nothing while it counts nobody, so this comes first.
                self._audience.count(player[0], layers, 1)
            if before and layers != before:
                self._audience.count(player[0], before, -1)

    def _drop(self, player: Player) -> None:
        self._ceilings.pop(player, None)
        self._newcomers.discard(player)
        self._audience.count(player[0], self._players.pop(player)[1], -1)

    def _tend(self) -> None:
        now_s = self._loop.time()
        self._window.expire()
        while self._players and next(iter(self._players.values()))[0] < now_s - GONE_S:
            self._drop(next(iter(self._players)))
        if not (self._players or self._has_ended):
            self._reel, self._pictures = None, 0
            self._window.retire()
            for event in (self._has_any, self._has_enough, self._has_pictures):
                event.clear()
            if not self._window.kept:
                self._is_wanted.clear()
        for second in self._reel.close(now_s) if self._reel else ():
            self._window.add(segment := Segment(second, now_s, next(reversed(self._players))))
            self._note(segment)
            for quality, taken_s in self._taken_s.items():
                if now_s < taken_s + WATCHED_S and not self._transcoders.is_behind:
                    self._transcoders.segment(second, quality)


def _player(request: web.BaseRequest, access_point: int, rendition: str) -> Player:
    token, _ = playlists.parse_viewer(request.query.get("viewer", ""))
    return (access_point, token) if token else _unnamed(access_point, rendition, 1)


def _unnamed(access_point: int, rendition: str, count: int) -> Player:
    """Stands for one of the players that have no token."""
    return access_point, f"{rendition} {count}"


def _no_such_file() -> web.Response:
    return pages.plain(404, f"No such file. The stream is {playlists.INDEX}.")


def _too_busy() -> web.Response:
    return pages.plain(503, "This machine is too busy to make HLS. Try again.")
