"""The studio as the head-end's process runs it: on a thread of its own, at the pace of air time."""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.nodes.head_end.delivery import Delivery
from lanterncast.nodes.head_end.typed_lines import TypedLines
from lanterncast.protocol.messages.cable import Typed
from lanterncast.protocol.net.reporting import Sourced, new_choices, tell_conductor
from lanterncast.protocol.net.request_line import Fate
from lanterncast.record.shows import MAX_SOURCES, SOURCE_DOWN_S, Lineup, LivePlaylist, Places
from lanterncast.video.encoding.clip import Clip
from lanterncast.video.encoding.studio import Shot, Video, open_studio
from lanterncast.video.stream.keyframes import KeyframeRequest
from lanterncast.video.stream.picture import PICTURES_PER_S, EncodedPicture, tick_at

MAX_PICTURES_BEHIND = 7
"""An encoder that falls behind hurries. If even that is not enough, the air waits for it.

Real air cannot wait, and a head-end that did would hold up its stamps and make its lines seem thin. There a
later picture is dated as if the air had waited, so that the delay hides it."""
MAX_PICTURES_OWED = 24
"""On real air, no picture is begun while so many are unfinished."""


class PacedStudio:
    def __init__(self, mesh: Mesh, video: Video, clip: Clip | None = None, *, air_waits: bool = True) -> None:
        """With a clip it replays that. Only the emulator's `air_waits`."""
        self._air_waits = air_waits
        self._radio, self._captioner = mesh.radio, Captioner(mesh)
        self.delivery = Delivery(mesh.radio)
        self._typed = TypedLines(self._captioner, self.delivery.call_once_viewable)
        self._thread = ThreadPoolExecutor(1, "studio")
        self._studio = self._thread.submit(
            open_studio, mesh.radio, mesh.layers, video, clip or False, SOURCE_DOWN_S
        )
        self._shots: deque[tuple[int, Future[Future[Shot]]]] = deque()
        """Each after its tick."""
        self._overdue_frames: deque[int] = deque()
        """For each of the oldest shots, the frame in which the air would have had to wait for it."""
        self._tick = -1
        self._number = 0
        self._started = False
        self._ladder: Ladder | None = None
        self._idling: Future[object] | None = None
        self._told: tuple[Sourced, int] | None = None

    @property
    def source_rank(self) -> int:
        """How good a source it has: 0 is the best."""
        if not self._studio.done():
            return MAX_SOURCES
        return switcher.lineup.rank if (switcher := self._studio.result().switcher) else 0

    @property
    def places(self) -> Places | None:
        switcher = self._studio.result().switcher if self._studio.done() else None
        return switcher.places if switcher else None

    def choose(self, source: int | None) -> None:
        """Puts the source at this position before the others. None undoes that."""

        def choose() -> None:
            if (switcher := self._studio.result().switcher) and (source or 0) < len(switcher.lineup.names):
                switcher.choose(source)

        self._thread.submit(choose)

    @property
    def lineup(self) -> Lineup | None:
        switcher = self._studio.result().switcher if self._studio.done() else None
        return switcher.lineup if switcher else None

    def suspect(self, frozen: tuple[int, ...]) -> None:
        """As `Switcher.suspect`."""

        def suspect() -> None:
            if switcher := self._studio.result().switcher:
                switcher.suspect(frozen)

        self._thread.submit(suspect)

    @property
    def live_playlists(self) -> tuple[LivePlaylist, ...] | None:
        switcher = self._studio.result().switcher if self._studio.done() else None
        return switcher.live_playlists if switcher else None

    def recall(self, playlists: tuple[LivePlaylist, ...]) -> None:
        """As `FeedSource.recall`."""

        def recall() -> None:
            if switcher := self._studio.result().switcher:
                switcher.recall(playlists)

        self._thread.submit(recall)

    def caption(
        self, line: Typed, answer: Callable[[Fate], None], now_s: float, *, is_by_air_time: bool
    ) -> None:
        air_ms = self._tick * 1000 // PICTURES_PER_S
        self._typed.hear(line, answer, now_s, air_ms, is_by_air_time=is_by_air_time)

    def end_tenure(self) -> None:
        self.delivery.forget()
        self._typed.stand_by()

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._thread.submit(lambda: self._studio.result().request_keyframe(request))

    def idle(self, frame: int, places: Places | None = None) -> None:
        """A standby's call in every frame, in place of `pictures`. It keeps up with the sources, and with
        the `places` of the active head-end."""
        self._shots.clear()
        self._overdue_frames.clear()
        self._started = False
        if self._studio.done() and (switcher := self._studio.result().switcher):
            self._attend_to_sources(standing_by=True)
            if tick_at(self._radio, frame) > self._tick and (self._idling is None or self._idling.done()):
                self._tick = tick_at(self._radio, frame)
                if places:
                    self._thread.submit(switcher.follow, places)
                self._idling = self._thread.submit(self._studio.result().stand_by, self._tick)

    async def pictures(
        self, frame: int, ladder: Ladder | None = None, *, standing_by: bool = False
    ) -> list[EncodedPicture]:
        """Those that leave the encoder in this frame. None is made for frames that were missed."""
        self._ladder = ladder
        if not self._studio.done():
            return []
        self._attend_to_sources(standing_by)
        first = max(self._tick, tick_at(self._radio, frame - 1)) + 1
        self._tick = tick_at(self._radio, frame)
        for tick in range(first, self._tick + 1):
            if not self._started:
                if self._shots:
                    break  # the first picture is slow to make, and the air should not wait for it
                self._number = tick  # an earlier head-end numbered no picture above its tick
            if len(self._shots) >= MAX_PICTURES_OWED:
                break
            self._shots.append((tick, self._thread.submit(self._begin, tick)))
        pictures = []
        self._overdue_frames += [frame] * (len(self._shots) - MAX_PICTURES_BEHIND - len(self._overdue_frames))
        while self._shots and (
            self._is_done(self._shots[0][1]) or (self._overdue_frames and self._air_waits)
        ):
            dated = self._overdue_frames.popleft() if self._overdue_frames else frame
            tick, begun = self._shots.popleft()
            shot = await asyncio.wrap_future(await asyncio.wrap_future(begun))
            base = self._captioner.add_to(shot.layers[0], shot.subtitles, keyframe=shot.keyframe)
            self.delivery.note_picture(frame)
            layers = [base, *shot.layers[1:]]
            pictures.append(
                EncodedPicture(self._number, dated, shot.keyframe, layers, shot.ladder, shot.shows, tick=tick)
            )
            self._number += 1
            self._started = True
        return pictures

    def _attend_to_sources(self, standing_by: bool) -> None:
        if switcher := self._studio.result().switcher:
            for chosen in new_choices():
                self._thread.submit(switcher.choose, chosen.source)
            news = Sourced(switcher.lineup, standing_by), self._tick // PICTURES_PER_S
            if news != self._told and news[0].lineup.standings:
                self._told = news
                tell_conductor(news[0])

    def _begin(self, tick: int) -> Future[Shot]:
        return self._studio.result().begin(tick, self._ladder, behind=len(self._shots) - 1)

    @staticmethod
    def _is_done(begun: Future[Future[Shot]]) -> bool:
        return begun.done() and begun.result().done()
