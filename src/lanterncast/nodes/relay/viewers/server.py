"""One relay's viewer server: it follows the relay, and writes pictures, text and status to those who watch.

All that a viewer can change is how many layers it asks for. Viewers stay connected while their relay is
restarted, so a crowd does not have to come back.
"""

import asyncio
import math
import socket
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache
from typing import NamedTuple

import msgspec

from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.nodes.relay.hls.channel import HlsChannel
from lanterncast.nodes.relay.hls.transcoder import Transcoders
from lanterncast.nodes.relay.viewers.audience import Audience, Viewer
from lanterncast.nodes.relay.viewers.door import Connection
from lanterncast.nodes.relay.viewers.links import (
    Names,
)
from lanterncast.nodes.relay.viewers.news import Counts, Held, News, Service
from lanterncast.nodes.relay.viewers.pacer import Pacer
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.poster import Poster
from lanterncast.nodes.relay.viewers.relay_lines import RelayLine, RelayLines, nearest_beat_s
from lanterncast.nodes.relay.viewers.showing import TEXT, Muxer, Place, message
from lanterncast.nodes.relay.viewers.socket_store import Memory
from lanterncast.nodes.relay.viewers.texts import Texts
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel
from lanterncast.video.stream.picture import PICTURES_PER_S

WRITE_EVERY_S = {5000: 0.2, 20: 0.165, 0: 0.06}
"""From so many connections up. A write costs nearly the same whatever it holds, so a crowd gets fewer."""
STATUS_EVERY_S = 0.5
COUNT_EVERY_S = 0.5
"""The relay, and so the mesh and the record, hear of viewers who come and go no more often."""
SILENT_S = 1.5
"""A relay that has said nothing for so long has no layers."""
HOLD_S = 10
"""How long viewers are kept for a relay that has died."""
STARTING_S = 8
"""How long a newcomer then waits for it. One who is turned away asks the front port again at once."""
DISMISSALS_PER_S, LONGEST_DISMISSAL_S = 500, 3
"""Players come back through the front port, so a process lets its crowd go a few at a time."""
FAREWELL_S, ASKING_AGAIN_S = 1, 3.5
"""At the show's end, how long it waits for pages to hang up, and for those who hold no connection to ask."""
SET_BACK_S = 1
"""Pictures that are due so much earlier than the last show that the network's clocks have been set back."""


class Shared(NamedTuple):
    """What all the servers of one process have in common."""

    layers: Sequence[Layer]
    video_key: bytes | None
    muxer: Muxer
    transcoders: Transcoders
    poster: Poster
    crowd: Callable[[], int]
    """Gives the number of connections."""
    services: Callable[[], dict[int, Service]]
    """Gives each port's."""


class ViewerServer:
    def __init__(self, access_points: Sequence[str], shared: Shared, memory: Memory | None) -> None:
        layers, video_key, muxer, transcoders, poster, crowd, _ = shared
        self._loop, self._layers = asyncio.get_running_loop(), layers
        self._installed = tuple(access_points)
        self.positions: dict[str, int] = {}
        self._connections: dict[Viewer, Connection] = {}
        self._audience = Audience(muxer, self._count)
        self.texts = Texts(video_key, poster.languages, layers[0].mbps)
        self.hls = HlsChannel(self._audience, self.texts, layers, transcoders, memory)
        self._set_point_ids(self._installed)
        self._ladder: Sequence[int] = ()
        """The slots of each layer in the latest picture."""
        self._line = Channel[News](News, lambda _: None)
        self._news = News("", 0, [False] * len(access_points), [])
        self._heard_s = self._left_s = self._watched_s = self._loop.time()
        self._relay_is_here, self._is_watched = asyncio.Event(), asyncio.Event()
        self._has_news = asyncio.Event()
        self._counts: Counts = {}
        self._told: Counts = {}
        self._pacer, self._crowd = Pacer(), crowd
        self._counting = self._writing = False
        self._latest: Picture | None = None
        self._has_ended, self._polled_s = asyncio.Event(), -math.inf
        """The second is when it last heard from an HLS player, or from one who waits for the relay."""

    async def follow(self, lines: RelayLines, connection: socket.socket) -> None:
        """For one life of the relay."""
        self._line.close()
        self._line = line = RelayLine(lines.picture_cache, lines.proofs, self._hear)
        await line.open(connection)
        self._relay_is_here.set()
        for held in self._connections.values():
            held.stay()
        self._told = {}
        self._tell_counts()
        if self.texts.serial:
            self._tell_board()
        await lines.serve(line, connection)
        if self._line is line:
            self._relay_is_here.clear()
            self._left_s = self._loop.time()

    def service(self) -> Service:
        """A relay speaks steadily only while it knows of a viewer."""
        viewers = {position: counts for position, counts in self._told.items() if any(counts)}
        is_silent = viewers and self._loop.time() - max(self._heard_s, self._watched_s) > SILENT_S
        layers = 0 if is_silent or not self._relay_is_here.is_set() else self._news.available
        return Service(layers, viewers, self._news.point_ids)

    async def keep_telling(self) -> None:
        while await self._is_watched.wait():
            await asyncio.sleep(nearest_beat_s(self._loop.time() + STATUS_EVERY_S) - self._loop.time())
            if not self._connections:
                self._is_watched.clear()
            now_s, abandoned = self._loop.time(), self.is_abandoned()
            for viewer, connection in self._connections.items():
                if viewer.is_stalled(now_s):
                    connection.cut()
                elif abandoned:
                    connection.let_go(self._parting_s(viewer))
                else:
                    connection.set_idle(viewer.is_skipped(now_s))
            if listening := [viewer for viewer in self._connections if viewer.place.websocket]:
                self._tell(listening)

    async def end_show(self) -> None:
        """Returns once those who watch have been told, or have had their time."""
        began_s = self._loop.time()
        self._has_ended.set()
        self.hls.end()
        self._tell(listening := [viewer for viewer in self._connections if viewer.place.websocket])
        if listening:
            await asyncio.wait([self._connections[viewer].lost for viewer in listening], timeout=FAREWELL_S)
        if began_s - self._polled_s < STARTING_S + ASKING_AGAIN_S:
            await asyncio.sleep(began_s + ASKING_AGAIN_S - self._loop.time())

    def _parting_s(self, viewer: Viewer) -> float:
        """A page comes straight back here, so it need not wait."""
        return 0 if viewer.place.websocket else min(self._crowd() / DISMISSALS_PER_S, LONGEST_DISMISSAL_S)

    def is_abandoned(self) -> bool:
        return self.awaits_relay() and self._loop.time() - self._left_s > HOLD_S

    def awaits_relay(self) -> bool:
        return not (self._relay_is_here.is_set() or self._has_ended.is_set())

    def _hear(self, news: News, pictures: list[Picture]) -> None:
        latest = self._latest if news.run_id == self._news.run_id else None
        self._latest = pictures[-1] if pictures else latest
        # The pictures' times begin again, which no player expects.
        if news.run_id != self._news.run_id or (latest and pictures and _is_set_back(latest, pictures[-1])):
            self._pacer = Pacer()
            self._audience.forget_pictures()
            self.texts.begin_again()
            for viewer, connection in self._connections.items():
                if viewer.place.number >= 0:
                    connection.dismiss(self._parting_s(viewer))
        if news.point_ids != self._news.point_ids:
            self._set_point_ids(news.point_ids or self._installed)
        self._news, self._heard_s = news, self._loop.time()
        self._has_news.set()
        if news.board and self.texts.hear_board(*news.board):
            self._tell_notices(self._readers())
            self._tell_board()
        if captions := self.texts.hear_pictures(pictures):
            _write_all(self._readers(), {"captions": captions})
        self.hls.show(pictures, self._heard_s)
        if news.missed:
            self._audience.show(pictures[: news.missed], self._heard_s)
        for picture in pictures[news.missed :]:
            self._pacer.add(picture, self._heard_s)
        if not self._writing:
            self._keep_writing()

    def _readers(self) -> list[Viewer]:
        return [viewer for viewer in self._connections if viewer.takes_text]

    def _tell_notices(self, viewers: Sequence[Viewer]) -> None:
        for name, position in self.positions.items():
            here = [viewer for viewer in viewers if viewer.access_point == position]
            _write_all(here, {"notices": self.texts.notices_at(name)})

    def _set_point_ids(self, point_ids: Sequence[str | None]) -> None:
        """The viewers of an access point that has left come back through the front port."""
        before = self.positions
        self.positions = {name: position for position, name in enumerate(point_ids) if name is not None}
        self.names, left = Names(self.positions), dict(before.items() - self.positions.items()).values()
        self.hls.forget(left)
        for viewer, connection in self._connections.items():
            if viewer.access_point in left:
                connection.dismiss(self._parting_s(viewer))

    def _keep_writing(self) -> None:
        """After a write that found nothing, the next picture goes out as soon as it comes."""
        now_s = self._loop.time()
        pictures = self._pacer.take(now_s)
        self._writing = bool(pictures)
        if pictures:
            self._audience.show(pictures, now_s)
            self._ladder = pictures[-1].ladder
            every_s = next(s for least, s in WRITE_EVERY_S.items() if self._crowd() >= least)
            self._loop.call_at(nearest_beat_s(now_s + every_s), self._keep_writing)

    def _count(self, access_point: int, counts: Sequence[int]) -> None:
        self._counts[access_point] = tuple(counts)
        if not self._counting:
            self._keep_counting()

    def _keep_counting(self) -> None:
        self._counting = self._tell_counts()
        if self._counting:
            self._loop.call_later(COUNT_EVERY_S, self._keep_counting)

    def _tell_board(self) -> None:
        self._line.send(Held(self.texts.serial))

    def _tell_counts(self) -> bool:
        nobody = (0,) * len(self._layers)
        if changes := {at: now for at, now in self._counts.items() if now != self._told.get(at, nobody)}:
            if not any(map(any, self._told.values())):
                self._watched_s = self._loop.time()
            self._line.send(changes)
            self._told |= changes
        return bool(changes)

    async def learn_names(self) -> None:
        """A new server knows only the founding access points, until its relay has found it."""
        if not self._has_news.is_set() and (left_s := self._heard_s + SILENT_S - self._loop.time()) > 0:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), left_s)

    async def comes_back(self, name: str) -> bool:
        """Or the show ends meanwhile, which the viewer is then told."""
        self.note_poll()
        try:
            await asyncio.wait_for(first_of(self._relay_is_here.wait(), self._has_ended.wait()), STARTING_S)
        except TimeoutError:
            return False
        return name in self.positions

    def note_poll(self) -> None:
        """Somebody who holds no connection has asked, and must be told if the show ends."""
        self._polled_s = self._loop.time()

    def greet(self, viewer: Viewer, *, takes_text: bool) -> None:
        """Tells a page that has just come what the others have been told."""
        self._tell([viewer])
        if takes_text:
            viewer.takes_text = True
            self._tell_notices([viewer])
            _write_all([viewer], {"captions": self.texts.last_captions()})

    def change(self, viewer: Viewer, layers: int) -> None:
        self._audience.change(viewer, layers)

    @contextmanager
    def watching(self, connection: Connection, position: int, wants: int, place: Place) -> Iterator[Viewer]:
        viewer = Viewer(connection.become_stream(), position, wants, place, len(self._layers))
        if not self._connections and self._relay_is_here.is_set():  # It has had no reason to speak.
            self._heard_s = self._loop.time()
        self._connections[viewer] = connection
        self._is_watched.set()
        self._audience.join(viewer, self._loop.time())
        try:
            yield viewer
        finally:
            del self._connections[viewer]
            self._audience.leave(viewer)

    def _tell(self, viewers: Sequence[Viewer]) -> None:
        """Also the page's sign of life."""
        now_s = self._loop.time()
        available, sent_ms = self._news.available * (now_s - self._heard_s < SILENT_S), round(now_s * 1000)
        rates = _rates_mbps(tuple(self._layers), tuple(self._ladder))

        def status(access_point: int, wants: int, ceiling: int) -> bytes:
            refused = all(self._news.refused[access_point : access_point + 1])
            ask = "granted" if wants <= available else "refused" if refused else "waiting"
            fields = {"wants": wants, "available": available, "ceiling": ceiling, "ask": ask}
            ended = {"ended": True} if self._has_ended.is_set() else {}
            return message(TEXT, msgspec.json.encode(fields | {"mbps": rates, "sent_ms": sent_ms} | ended))

        said: dict[tuple[int, int, int], bytes] = {}
        for viewer in viewers:
            key = viewer.access_point, viewer.wants, viewer.ceiling
            viewer.outlet.write(said.get(key) or said.setdefault(key, status(*key)))


@lru_cache
def _rates_mbps(layers: tuple[Layer, ...], ladder: tuple[int, ...]) -> Sequence[float]:
    video = Mesh("", Radio(), layers, (), (), ())
    return video.rates_mbps([*ladder, *video.whole_ladder[len(ladder) :]])[1:]


def _write_all(viewers: Sequence[Viewer], words: object) -> None:
    data = message(TEXT, msgspec.json.encode(words)) if viewers else b""
    for viewer in viewers:
        viewer.outlet.write(data)


def _is_set_back(before: Picture, after: Picture) -> bool:
    """A relay that plays later than it did repeats some pictures, too."""
    later_s = max(0, before.early_ms - after.early_ms) / 1000
    return (before.number - after.number) / PICTURES_PER_S > later_s + SET_BACK_S
