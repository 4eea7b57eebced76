"""Where the pictures come from: the built-in picture, a file, or a live feed."""

import logging
import multiprocessing
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Protocol

import av
from av.stream import Disposition

from lanterncast.model.errors import UserError
from lanterncast.record.shows import MAX_SOURCES, SOURCE_DOWN_S, Shows
from lanterncast.sources import inlets
from lanterncast.sources.choosing import Notes
from lanterncast.sources.damage import Damage
from lanterncast.sources.film import FileSource
from lanterncast.sources.inlets import LISTEN, Inlet, cause_of, is_live, name_of
from lanterncast.sources.media import Moment
from lanterncast.sources.pattern import Pattern, slate
from lanterncast.sources.playlists import has_ended
from lanterncast.sources.reopening import NewTracksError
from lanterncast.sources.timeline import Timeline
from lanterncast.sources.tracks import Tracks
from lanterncast.stream.picture import PICTURES_PER_S
from lanterncast.stream.sizes import Size

RETRY_S = 0.2
MAX_CHECKED_PACKETS = 30_000
DOWN_AFTER_TICKS = round(SOURCE_DOWN_S * PICTURES_PER_S)
SLATE_AFTER_TICKS = PICTURES_PER_S

log = logging.getLogger(__name__)


class Source(Protocol):
    has_sound: bool
    """It has, or may come to have. A viewer's tracks are fixed when it connects, so silence is sent too."""
    is_live: bool
    """It goes on whether or not it is read."""
    is_up: bool
    """As of its last moment."""
    is_lossy: bool = False
    """It keeps arriving with holes."""

    def moment(self, tick: int) -> Moment: ...

    def rest(self, tick: int) -> None:
        """For each tick at which one that is not live is not read."""
        return

    def close(self) -> None: ...


def open_source(
    video: str | None, size: Size, is_backup: bool = False, patience_s: float | None = None
) -> Source:
    """The last two bear only on a file."""
    if video is None:
        return _PatternSource(size)
    if is_live(video):
        return _LiveSource(video, size)
    return FileSource(video, size, is_backup=is_backup, patience_s=patience_s)


def check_forms(videos: Sequence[str]) -> None:
    """Raises a UserError for what would not do on any machine."""
    if len(videos) > MAX_SOURCES:
        raise UserError(f"--video may be given at most {MAX_SOURCES} times")
    for video in videos:
        inlets.check_form(video)
    places = [inlets.endpoint(video) for video in videos if video.startswith(LISTEN)]
    if len({(place.kind, place.port) for place in places}) < len(places):
        raise UserError("each --video that listens needs a port of its own")


def check_sources(videos: Sequence[str]) -> None:
    """A feed that has a backup may be away: the head-end must be able to start without it."""
    check_forms(videos)
    for video in videos:
        if len(videos) > 1 and is_live(video):
            inlets.check_here(video)
        else:
            check_source(video)


def check_source(video: str | None) -> None:
    """Raises a UserError unless a picture can be read from it, or its port is free."""
    if video is None:
        return
    inlets.check_form(video)
    inlets.check_here(video)
    if video.startswith("srt:"):  # libsrt's threads would not survive the head-end's fork
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as apart:
            apart.submit(_check_pictures, video).result()
    elif not video.startswith(LISTEN):
        _check_pictures(video)


def _check_pictures(video: str) -> None:
    try:
        with Inlet(video).connection() as container:
            is_endless = container.format.name == "hls" and not (is_live(video) or container.duration)
            if is_endless and not has_ended(Path(video)):  # FFmpeg takes a length only from a first variant.
                raise UserError(f"{video}: this playlist has not ended, so give its http address")
            tracks = Tracks(container, Size(160, 90), is_feed=is_live(video))
            if not tracks.manner.has_picture:
                raise UserError(f"{name_of(video)}: has no video")
            if tracks.streams[0].disposition & Disposition.dependent:
                raise UserError(f"{name_of(video)}: this picture is stored in tiles; save it as PNG or JPEG")
            if not tracks.gives_a_picture(MAX_CHECKED_PACKETS):
                raise UserError(f"{name_of(video)}: no picture in it can be decoded")
    except (av.FFmpegError, ValueError, OSError) as error:
        raise UserError(f"{name_of(video)}: cannot be read as video: {cause_of(error)}") from error


class _PatternSource(Source):
    has_sound, is_live, is_up = False, False, True

    def __init__(self, size: Size) -> None:
        self._pattern = Pattern(size)

    def moment(self, tick: int) -> Moment:
        return Moment(self._pattern.draw(tick), None)

    def close(self) -> None:
        pass


class _LiveSource(Source):
    """A thread reads, and reconnects for ever. While nothing comes, the last picture holds, then a slate.

    It is down once all that came has been shown, if the sender has gone or has sent nothing new for a while.
    """

    has_sound = is_live = True

    def __init__(self, video: str, size: Size) -> None:
        self._video, self._size, self._inlet = video, size, Inlet(video, self._is_patient)
        self.is_up, self._silent_ticks = False, DOWN_AFTER_TICKS
        self._timelines: deque[Timeline] = deque(maxlen=2)
        """The last connection's plays out before the present one's."""
        self._changed = threading.Condition()
        self._closed = False
        self._last: Moment | None = None
        self._last_tick = 0
        self._reported, self._damage = "", Damage()
        threading.Thread(target=self._keep_reading, name="source", daemon=True).start()

    def moment(self, tick: int) -> Moment:
        with self._changed:
            while self._timelines and self._timelines[0].is_over:
                self._timelines.popleft()
            came = self._timelines[0].take() if self._timelines else None
            self._silent_ticks += 1
            if isinstance(came, Moment) and came.shows == Shows.HELD:
                came, self.is_up = came.sound, False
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

    def _keep_reading(self) -> None:
        notes, has_hung_up = Notes(name_of(self._video)), False
        while not self._closed:
            try:
                with self._inlet.connection() as container:
                    tracks = Tracks(
                        container, self._size, is_feed=True, note=notes, may_hang_up=not has_hung_up
                    )
                    has_hung_up = False
                    self._read(tracks)
            except Exception as error:  # whatever a sender does, the next one must find us listening
                self._report(cause_of(error))
                has_hung_up |= isinstance(error, NewTracksError)
            with self._changed:
                self._silent_ticks = DOWN_AFTER_TICKS
            time.sleep(RETRY_S)
        self._inlet.close()

    def _read(self, tracks: Tracks) -> None:
        timeline, manner, began_s, started = tracks.timeline, tracks.manner, time.monotonic(), False
        with self._changed:
            self._changed.wait_for(lambda: self._closed or manner.is_live or len(self._timelines) < 2)
            self._timelines.append(timeline)
        steps, reach_s = tracks.read(self._changed), timeline.reach_s
        try:
            for _ in steps:
                was_damaged, tracks.damaged = started and tracks.damaged, 0
                if tracks.has_had_picture and not started:
                    log.info("video from %s has started", name_of(self._video))
                    self._reported, started = "", True
                elif not started and manner.has_sound and time.monotonic() > began_s + SOURCE_DOWN_S:
                    self._report("it sends only sound")
                with self._changed:
                    if started and timeline.reach_s > reach_s and not timeline.is_blind:
                        self._silent_ticks, reach_s, self._reported = 0, timeline.reach_s, ""
                    if was_damaged and manner.is_live:  # HLS marks the seams between its segments so.
                        self._damage.note(time.monotonic())
                    self._changed.wait_for(lambda: self._closed or not tracks.is_full)
                    if self._closed:
                        return
        finally:
            timeline.ended = True
            steps.close()
        if started or not manner.has_sound:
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
