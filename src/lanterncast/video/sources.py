"""Where the pictures come from: the built-in picture, a still, a file, or a live feed."""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import Protocol

import av
from av.container import InputContainer

from lanterncast.model.errors import UserError
from lanterncast.model.shows import MAX_SOURCES, SOURCE_DOWN_S, Shows
from lanterncast.video import inlets
from lanterncast.video.inlets import LISTEN, Inlet, cause_of, is_live, name_of
from lanterncast.video.media import Moment, Sound, moments, sounds, video_stream
from lanterncast.video.pattern import Pattern, slate
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import Size

RETRY_S = 0.2
BUFFER_MOMENTS = PICTURES_PER_S
READ_AHEAD_MOMENTS = PICTURES_PER_S // 2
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

    def moment(self, tick: int) -> Moment: ...

    def close(self) -> None: ...


def open_source(video: str | None, size: Size, is_backup: bool = False) -> Source:
    """A backup that is one still picture is the operator's slate."""
    if video is None:
        return _PatternSource(size)
    if is_live(video):
        return _LiveSource(video, size)
    if is_backup:
        with contextlib.suppress(av.FFmpegError, ValueError), Inlet(video).connection() as container:
            if len(first := list(islice(moments(container, size), 2))) == 1:
                return _Slate(first[0])
    return FileSource(video, size)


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
    if video.startswith((LISTEN, "srt:")):  # libsrt's threads would not survive the head-end's fork
        return
    try:
        with Inlet(video).connection() as container:
            if video_stream(container) is None:
                raise UserError(f"{name_of(video)}: has no video")
            if next(moments(container, Size(160, 90)), None) is None:
                raise UserError(f"{name_of(video)}: no picture in it can be decoded")
    except (av.FFmpegError, ValueError) as error:
        raise UserError(f"{name_of(video)}: cannot be read as video: {cause_of(error)}") from error


class _Slate:
    has_sound, is_live, is_up = False, False, True

    def __init__(self, still: Moment) -> None:
        self._moment = Moment(still.picture, None, Shows.SLATE)

    def moment(self, tick: int) -> Moment:
        return self._moment

    def close(self) -> None:
        pass


class _PatternSource:
    has_sound, is_live, is_up = False, False, True

    def __init__(self, size: Size) -> None:
        self._pattern = Pattern(size)

    def moment(self, tick: int) -> Moment:
        return Moment(self._pattern.draw(tick), None)

    def close(self) -> None:
        pass


class FileSource:
    """Plays in a loop, from near where it would be had it played since tick 0. A thread reads ahead."""

    has_sound, is_live = True, False

    def __init__(self, path: str, size: Size) -> None:
        self._inlet, self._size = Inlet(path), size
        self.is_up, self.seconds = False, 0.0
        with contextlib.suppress(av.FFmpegError, ValueError), self._inlet.connection() as container:
            self.seconds = (container.duration or 0) / av.time_base
        self._reader = ThreadPoolExecutor(1, "source")
        self._ahead: deque[Future[Moment | None]] = deque()
        self._laps: Generator[Moment | None, None, None] | None = None

    def moment(self, tick: int) -> Moment:
        self._laps = self._laps or self._loop(tick // PICTURES_PER_S % self.seconds if self.seconds else 0)
        while len(self._ahead) < READ_AHEAD_MOMENTS:
            self._ahead.append(self._reader.submit(self._laps.__next__))
        moment = self._ahead.popleft().result()
        self.is_up = moment is not None
        return moment or Moment(slate(self._size, tick), None, Shows.SLATE)

    def close(self) -> None:
        self._reader.shutdown(cancel_futures=True)
        if self._laps:
            self._laps.close()

    def _loop(self, start_s: float) -> Generator[Moment | None, None, None]:
        """Damage ends a lap early. Yields None while the file gives nothing, as when it has been removed."""
        while True:
            moment = None
            with contextlib.suppress(av.FFmpegError, ValueError), self._inlet.connection() as container:
                if start_s:
                    container.seek((container.start_time or 0) + int(start_s * av.time_base))
                for moment in moments(container, self._size):
                    yield moment
            if moment is None and not start_s:
                yield None
            start_s = 0


class _LiveSource:
    """A thread reads, and reconnects for ever. While nothing comes, the last picture holds, then a slate.

    It is down once all that came has been shown, if the sender has gone or has been silent for a while.
    """

    has_sound = is_live = True

    def __init__(self, video: str, size: Size) -> None:
        self._video, self._size, self._inlet = video, size, Inlet(video)
        self.is_up, self._silent_ticks = False, DOWN_AFTER_TICKS
        self._waiting: deque[Moment | Sound] = deque()
        self._changed = threading.Condition()
        self._closed = False
        self._last: Moment | None = None
        self._last_tick = 0
        self._reported = ""
        threading.Thread(target=self._keep_reading, name="source", daemon=True).start()

    def moment(self, tick: int) -> Moment:
        with self._changed:
            came = self._waiting.popleft() if self._waiting else None
            self._silent_ticks += 1
            self.is_up = isinstance(came, Moment) or self._silent_ticks <= DOWN_AFTER_TICKS
            self._changed.notify()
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
        while not self._closed:
            try:
                with self._inlet.connection() as container:
                    for moment in self._read(container):
                        if not self._offer(moment):
                            break
            except Exception as error:  # whatever a sender does, the next one must find us listening
                self._report(cause_of(error))
            with self._changed:
                self._silent_ticks = DOWN_AFTER_TICKS
            time.sleep(RETRY_S)
        self._inlet.close()

    def _read(self, container: InputContainer) -> Iterator[Moment | Sound]:
        if video_stream(container) is None:
            self._report("it sends only sound" if container.streams.audio else "it sends no video or sound")
            yield from sounds(container)
            return
        pictures = moments(container, self._size)
        if first := next(pictures, None):
            log.info("video from %s has started", name_of(self._video))
            self._reported = ""
            yield first
            yield from pictures
        self._report("it ended" if first else "no picture in it can be decoded")

    def _report(self, cause: str) -> None:
        if cause != self._reported and not self._closed:
            log.warning("no video from %s (%s)", name_of(self._video), cause)
            self._reported = cause

    def _offer(self, moment: Moment | Sound) -> bool:
        with self._changed:
            if self._video.startswith(("http://", "https://")):  # it comes as fast as we read
                self._changed.wait_for(lambda: self._closed or len(self._waiting) < BUFFER_MOMENTS)
            elif len(self._waiting) >= BUFFER_MOMENTS:
                for _ in range(BUFFER_MOMENTS // 2):
                    self._waiting.popleft()
            self._waiting.append(moment)
            if isinstance(moment, Moment):
                self._silent_ticks = 0
            return not self._closed
