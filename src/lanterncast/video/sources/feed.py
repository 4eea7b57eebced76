"""A source that comes over the network, or from a camera."""

import logging
import threading
import time
import zlib
from collections import deque
from collections.abc import Iterable

from lanterncast.record.shows import SOURCE_DOWN_S, LivePlaylist, Shows
from lanterncast.video.sources.choosing import Notes
from lanterncast.video.sources.damage import Damage
from lanterncast.video.sources.hls_places import is_left_behind
from lanterncast.video.sources.inlets import Inlet, cause_of, name_of
from lanterncast.video.sources.media import Moment, Source
from lanterncast.video.sources.pattern import slate
from lanterncast.video.sources.reopening import NewTracksError
from lanterncast.video.sources.seeking import Start
from lanterncast.video.sources.timeline import CUSHION_S
from lanterncast.video.sources.tracks import FILM_AHEAD_TICKS, Tracks
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size

RETRY_S = 0.2
DOWN_AFTER_TICKS = round(SOURCE_DOWN_S * PICTURES_PER_S)
SLATE_AFTER_TICKS = PICTURES_PER_S
NEAR_FILM_TICKS = range(-2 * PICTURES_PER_S, 10 * PICTURES_PER_S)
NEAR_LIVE_TICKS = range(-2 * PICTURES_PER_S, 2 * PICTURES_PER_S)
NEAR_LIVE_HLS_TICKS = range(-60 * PICTURES_PER_S, 3600 * PICTURES_PER_S)
"""A standby that is so far behind the active head-end waits or reads on. In a film it otherwise seeks."""
CUSHION_TICKS = round(CUSHION_S * PICTURES_PER_S)

log = logging.getLogger(__name__)


class FeedSource(Source):
    """A thread reads, and reconnects for ever. While nothing comes, the last picture holds, then a slate.

    It is down once all that came has been shown, if the sender has gone or has sent nothing new for a while.
    """

    has_sound = is_live = True

    def __init__(self, video: str, size: Size, is_backup: bool) -> None:
        self._is_backup = is_backup
        self._video, self._size, self._inlet = video, size, Inlet(video, self._is_patient)
        self.is_up, self._silent_ticks = False, DOWN_AFTER_TICKS
        self._playing: deque[Tracks] = deque(maxlen=2)
        """The last connection's plays out before the present one's."""
        self._changed = threading.Condition()
        self._closed = False
        self._last: Moment | None = None
        self._last_tick = self._astray_ticks = 0
        self._waits = self.has_waited = False
        """The second says that its last moment was a picture held for another head-end's sake."""
        self._their_place: int | None = None
        self._left_behind: Tracks | None = None
        self._address = zlib.crc32(video.encode(errors="replace"))
        self._had_stopped = False
        """Before this head-end began, its live playlist had."""
        self._start: Start | None = None
        """Where it is to connect again."""
        self._is_still = False
        self._reported, self._damage = "", Damage()
        threading.Thread(target=self._keep_reading, name="source", daemon=True).start()

    @property
    def place(self) -> int | None:
        """Of its next moment, in ticks."""
        with self._changed:
            return self._playing[0].place if self._playing else None

    @property
    def can_pause(self) -> bool:
        """Whether it plays a film, which loses nothing by not being read."""
        with self._changed:
            return bool(self._playing) and self._playing[0].has_laps

    @property
    def live_playlist(self) -> LivePlaylist | None:
        has_stopped = not self.is_up and (self._had_stopped or self._last is not None)
        return LivePlaylist(self._address, has_stopped) if self._inlet.past.was_live else None

    def recall(self, playlists: Iterable[LivePlaylist]) -> None:
        """Takes what another head-end has seen, unless this one has seen its playlist grow."""
        for playlist in playlists:
            if playlist.address == self._address and not self._inlet.past.has_grown:
                self._inlet.past.was_live = True
                self._had_stopped |= playlist.has_stopped

    def follow(self, place: int) -> None:
        """Goes toward where another head-end has it. Call before each moment."""
        with self._changed:
            before, self._their_place = self._their_place, place
            if not self._playing or self._start or (behind := self._playing[0].ticks_to(place)) is None:
                return
            if (tracks := self._playing[0]).has_laps:
                self._follow_film(tracks, place, behind)
            elif not tracks.traits.is_live and behind in NEAR_LIVE_HLS_TICKS:
                if before is not None and is_left_behind(tracks.place or 0, before, place):
                    self._left_behind = tracks
                is_past = tracks.timeline.ended or tracks is self._left_behind
                if not (is_past and behind <= -PICTURES_PER_S):  # The other is in a stream that began again.
                    self._wait_or_skip(tracks, behind)
            elif tracks.traits.is_live and behind in NEAR_LIVE_TICKS:
                self._waits = behind < 0
                for _ in range(behind):
                    if tracks.timeline.holds(CUSHION_TICKS):  # Its feed may come later than the other's.
                        tracks.timeline.take()
            self._changed.notify()

    def _follow_film(self, tracks: Tracks, place: int, behind: int) -> None:
        is_near = behind in NEAR_FILM_TICKS
        self._astray_ticks = 0 if is_near else self._astray_ticks + 1  # One may end a lap first.
        is_astray = self._astray_ticks > PICTURES_PER_S / 2
        if is_astray and (tracks.can_seek or behind < 0):
            self._start = Start(place / PICTURES_PER_S) if tracks.can_seek else Start()
            self._astray_ticks = 0
            self._playing.clear()
        elif is_near or is_astray:
            self._wait_or_skip(tracks, behind)

    def _wait_or_skip(self, tracks: Tracks, behind: int) -> None:
        self._waits = behind < -1
        while behind > 1 and tracks.timeline.take() is not None:
            behind -= 1

    def moment(self, tick: int) -> Moment:
        waits, self._waits = self._waits, False
        self.has_waited = waits and self._last is not None
        if self._last and (self._is_still or waits):
            self.is_up, self.is_live = True, not self._is_still
            return Moment(self._last.picture, None, Shows.SLATE if self._is_still else Shows.PACED)
        with self._changed:
            while self._playing and self._playing[0].timeline.is_over:
                self._playing.popleft()
            if self._playing and self._has_been_played(self._playing[0]):
                self._playing.clear()
                self._start, self._last, self.is_up = Start(), None, False
            came = self._playing[0].timeline.take() if self._playing else None
            self._silent_ticks += 1
            self.is_in_a_gap = False
            if isinstance(came, Moment) and came.shows == Shows.HELD:
                came, self.is_up, self.is_in_a_gap = came.sound, False, self._playing[0].has_laps
            self.is_up = isinstance(came, Moment) or (self.is_up and self._silent_ticks <= DOWN_AFTER_TICKS)
            was_lossy, self.is_lossy = self.is_lossy, self._damage.is_recurring(time.monotonic())
            self._changed.notify()
        if self.is_lossy and not was_lossy:
            advice = "; raise its latency, or lower the sender's rate" * ("srt:" in name_of(self._video))
            log.warning("%s is losing picture and sound on its way here%s", name_of(self._video), advice)
        if isinstance(came, Moment):
            self._last, self._last_tick = came, tick
            return came
        if self._last and tick - self._last_tick < SLATE_AFTER_TICKS:
            return Moment(self._last.picture, came, Shows.HELD)
        return Moment(slate(self._size, tick), came, Shows.SLATE)

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify()
        self._inlet.close()

    def _has_been_played(self, tracks: Tracks) -> bool:
        """Whether it was opened in ignorance of what is now recalled. The next connection knows better."""
        past = self._inlet.past
        is_stale = self._had_stopped and not past.has_grown
        return tracks.is_hls and past.was_live and (tracks.has_laps or is_stale)

    def _keep_reading(self) -> None:
        notes, has_hung_up, may_be_still = Notes(name_of(self._video)), False, self._is_backup
        while not (self._closed or self._is_still):
            try:
                with self._changed:
                    start, self._start = self._start or Start(), None
                with self._inlet.connection(max(start.stamp_s, 0)) as container:
                    tracks = Tracks(
                        container,
                        self._size,
                        is_feed=True,
                        start=start,
                        note=notes,
                        may_hang_up=not has_hung_up,
                    )
                    has_hung_up, may_be_still = False, may_be_still and not tracks.traits.is_live
                    self._read(tracks)
                goes_on = tracks.has_laps and tracks.has_had_picture
                self._is_still = may_be_still and tracks.is_still
                may_be_still &= not tracks.has_had_picture
            except Exception as error:  # whatever a sender does, the next one must find us listening
                self._report(cause_of(error))
                has_hung_up, goes_on = has_hung_up or isinstance(error, NewTracksError), False
            with self._changed:  # A film's last picture may hold until its next lap.
                self._silent_ticks = -FILM_AHEAD_TICKS if goes_on else DOWN_AFTER_TICKS
            time.sleep(RETRY_S)
        self._inlet.close()

    def _read(self, tracks: Tracks) -> None:
        timeline, traits, began_s, started = tracks.timeline, tracks.traits, time.monotonic(), False
        with self._changed:
            self._changed.wait_for(lambda: self._closed or traits.is_live or len(self._playing) < 2)
            self._playing += [] if self._start else [tracks]
        steps, reach_s = tracks.read(self._changed), timeline.reach_s
        try:
            for _ in steps:
                was_damaged, tracks.damaged = started and tracks.damaged, 0
                if tracks.has_had_picture and not started:
                    if self._reported or not self._last:  # A film's laps are not news.
                        log.info("video from %s has started", name_of(self._video))
                    self._reported, started = "", True
                elif not started and traits.has_sound and time.monotonic() > began_s + SOURCE_DOWN_S:
                    self._report("it sends only sound")
                with self._changed:
                    if started and timeline.reach_s > reach_s and not timeline.is_blind:
                        self._silent_ticks, reach_s, self._reported = 0, timeline.reach_s, ""
                    if was_damaged and traits.is_live:  # HLS marks the seams between its segments so.
                        self._damage.note(time.monotonic())
                    self._changed.wait_for(lambda: self._closed or self._start or not tracks.is_full)
                    if self._closed or self._start:
                        return
        finally:
            timeline.ended = True
            steps.close()
        if started and tracks.has_laps:
            return
        if started or not traits.has_sound:
            self._report("it ended" if started else "no picture in it can be decoded")
        else:
            self._report("it sends only sound")

    def _is_patient(self, error: Exception, failures: int) -> bool:
        if failures > 1:
            self._report(cause_of(error))
        return not self._closed

    def _report(self, cause: str) -> None:
        if cause != self._reported and not self._closed:
            log.warning("no video from %s (%s)", name_of(self._video), cause)
            self._reported = cause
