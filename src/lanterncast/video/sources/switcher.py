"""Which of several sources is on the air.

Invariant: it is the first steady one in order of preference, slates last, or else the first that is up.
The operator's choice only moves a source to the front, so no choice can leave viewers on a dead one. The
encoders never learn of a change, so viewers' streams do not break.
"""

import logging
from collections.abc import Container, Sequence

from lanterncast.record.shows import Lineup, LivePlaylist, Places, Shows, Standing
from lanterncast.video.sources.feed import FeedSource
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.freezing import Freezing
from lanterncast.video.sources.media import Moment, Source
from lanterncast.video.sources.pattern import slate
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size

STEADY_TICKS = 5 * PICTURES_PER_S
"""For so long a source that has failed must be up, before it displaces one that works."""

log = logging.getLogger(__name__)


class _Input:
    def __init__(self, source: Source, has_rivals: bool) -> None:
        self.source = source
        self.standing: Standing = "down"
        self.doubt_ticks, self.is_slate = 0, False
        self.freezing = Freezing() if source.is_live and has_rivals else None

    def moment(self, tick: int, chosen: bool) -> Moment:
        """The operator's choice is not taken for frozen, since a still picture may be meant."""
        moment, was_up = self.source.moment(tick), self.standing != "down"
        has_waited = isinstance(self.source, FeedSource) and self.source.has_waited
        if self.freezing and moment.shows < Shows.HELD and not has_waited:
            self.freezing.see(moment)
        if self.source.is_up:
            self.is_slate = moment.shows == Shows.SLATE and not self.source.is_live
        if not self.source.is_up:
            self.standing = "down"
            has_failed = was_up and not self.source.is_in_a_gap
            self.doubt_ticks = STEADY_TICKS if has_failed or self.doubt_ticks else 0
        elif self.freezing and self.freezing.frozen and not chosen:
            self.standing, self.doubt_ticks = "frozen", STEADY_TICKS
        else:
            self.doubt_ticks = max(self.doubt_ticks - 1, 0)
            self.standing = "back" if self.doubt_ticks else "lossy" if self.source.is_lossy else "up"
        return moment

    @property
    def place(self) -> int | None:
        return (
            self.source.place
            if isinstance(self.source, FileSource | FeedSource) and self.standing == "up"
            else None
        )

    def pauses(self) -> bool:
        """Behind a slate, whether it is a film that is back, and has passed this tick of its doubt without
        playing. A file keeps to the clock and cannot pause, so it is doubted no longer."""
        if isinstance(self.source, FileSource):
            self.doubt_ticks = 0
        is_film = isinstance(self.source, FeedSource) and self.source.can_pause
        if pauses := is_film and self.standing == "back" and self.doubt_ticks > 1:
            self.doubt_ticks -= 1
        return pauses

    def wake(self, tick: int, chosen: bool) -> Moment:
        """A file that has rested may have to seek. It is down until then, but has not failed."""
        self.standing = "down"
        return self.moment(tick, chosen)

    def rest(self, tick: int) -> None:
        self.source.rest(tick)
        if not self.source.is_up:
            self.standing, self.doubt_ticks = "down", STEADY_TICKS


class Switcher:
    def __init__(self, sources: Sequence[Source], names: Sequence[str]) -> None:
        self.has_sound = any(source.has_sound for source in sources)
        self._inputs = [_Input(source, len(sources) > 1) for source in sources]
        self._feeds = [source for source in sources if isinstance(source, FeedSource)]
        self.lineup = Lineup(tuple(names), ())
        """It has no standings until the first moment."""
        self.places: Places | None = None

    def choose(self, chosen: int | None) -> None:
        """None, or a position that there is not, goes back to the order of preference."""
        if chosen is None or chosen not in range(len(self._inputs)):
            chosen = None
        elif chosen != self.lineup.chosen:
            self._inputs[chosen].doubt_ticks = 0
        self.lineup = self.lineup._replace(chosen=chosen)

    @property
    def live_playlists(self) -> tuple[LivePlaylist, ...]:
        return tuple(filter(None, (feed.live_playlist for feed in self._feeds)))

    def recall(self, playlists: Sequence[LivePlaylist]) -> None:
        for feed in self._feeds:
            feed.recall(playlists)

    def suspect(self, frozen: Container[int]) -> None:
        for at, each in enumerate(self._inputs):
            if each.freezing and at in frozen:
                each.freezing.suspect()

    def follow(self, theirs: Places) -> None:
        """For a standby. A film that only one of the two plays would have to seek without end."""
        if not (ours := self.places) or len(ours.ticks_in) != len(theirs.ticks_in):
            return
        for at, (each, place) in enumerate(zip(self._inputs, theirs.ticks_in, strict=True)):
            source, plays, passed = each.source, at == theirs.on_air, ours.tick - theirs.tick
            if place is None:
                continue
            if isinstance(source, FeedSource):
                source.follow(place + passed)
            elif (
                isinstance(source, FileSource)
                and plays == (at == ours.on_air)
                and (plays or each.standing == "up")
            ):
                source.follow(place + passed * plays)

    def moment(self, tick: int) -> Moment:
        moment = self._best_moment(tick)
        self.lineup = self.lineup._replace(shows_slate=moment.shows == Shows.SLATE)
        return moment

    def _best_moment(self, tick: int) -> Moment:
        """A file that works is read only while it is on the air. A feed must be drained and judged always,
        unless it can pause behind a slate."""
        inputs, before, chosen = self._inputs, self.lineup.on_air, self.lineup.chosen
        moments = {
            at: each.moment(tick, at == chosen)
            for at, each in enumerate(inputs)
            if each.source.is_live or each.standing != "up" or at == before
            if at == before or not (inputs[before].is_slate and each.pauses())
        }
        for resting in (each for at, each in enumerate(inputs) if at not in moments):
            resting.rest(tick)
        self.lineup = self.lineup._replace(
            slates=tuple(at for at, each in enumerate(inputs) if each.is_slate)
        )
        while (on_air := min(self.lineup.order, key=self._rank)) not in moments:
            moments[on_air] = inputs[on_air].wake(tick, on_air == chosen)
        if inputs[on_air].standing == "down":
            on_air = before
        moment = moments[on_air]
        self.lineup = self.lineup._replace(standings=tuple(each.standing for each in inputs), on_air=on_air)
        self.places = Places(tick, on_air, tuple(each.place for each in inputs))
        if on_air != before:
            log.info("source %d, %s, is on the air", on_air + 1, self.lineup.names[on_air])
        if inputs[on_air].standing == "frozen":
            rows, width = moment.picture.shape
            moment = Moment(slate(Size(width, rows * 2 // 3), tick), None, Shows.SLATE)
        if moment.shows == Shows.SLATE and moment.sound is None:  # A feed may have only sound.
            source = inputs[on_air].source
            if on_air == chosen and source.is_up and not source.is_live:  # A chosen still is the show.
                moment = moment._replace(shows=Shows.PACED)
            heard = (m.sound for m in moments.values() if m.shows == Shows.SLATE and m.sound is not None)
            return moment._replace(sound=next(heard, None))
        return moment

    def close(self) -> None:
        for each in self._inputs:
            each.source.close()

    def _rank(self, at: int) -> int:
        standing = self._inputs[at].standing
        if standing == "lossy" or (standing == "back" and at == self.lineup.on_air):
            return 0
        return ("up", "back", "frozen", "down").index(standing)
