"""A file as a source: it plays in a loop, on air time.

Invariant: what a tick shows depends on the tick and not on when the head-end started, so the next head-end
goes on from the same place. Only a thread of its own touches the file, so storage that hangs holds nobody up.
A backup plays only while it is on the air, so a standby is told its place. A file that has hung goes on from
where it stopped.
"""

import contextlib
import math
import os
from collections import deque
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from itertools import chain, islice, repeat

import av
from av.container import InputContainer

from lanterncast.record.shows import Shows
from lanterncast.video.sources.choosing import Notes, choose
from lanterncast.video.sources.inlets import Inlet, packets
from lanterncast.video.sources.local_hls import rest_of
from lanterncast.video.sources.media import Moment, Sound
from lanterncast.video.sources.pattern import slate
from lanterncast.video.sources.seeking import Start, length_s
from lanterncast.video.sources.splices import Mark, marks_of, seeks_by_byte
from lanterncast.video.sources.tracks import moments
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size

READ_AHEAD_MOMENTS = PICTURES_PER_S // 2
NEAR_TICKS = PICTURES_PER_S
"""A longer jump in the ticks is made by seeking."""
FOLLOWED_TICKS = 1
LAP_SLACK_TICKS = 8
"""A lap that is so near the file's length is made to fit it."""
SHORT_LAP_MOMENTS, KEPT_LAP_MOMENTS = PICTURES_PER_S // 2, 3 * PICTURES_PER_S
"""Opening a file costs more than a few pictures last, so a still is shown from memory for a while."""

_Read = Moment | Sound | None


class FileSource:
    has_sound, is_live, is_lossy, is_in_a_gap = True, False, False, False

    def __init__(
        self, path: str, size: Size, *, is_backup: bool = False, patience_s: float | None = None
    ) -> None:
        """A backup that is one still picture is the operator's slate. A file is down while a moment takes
        longer than `patience_s`."""
        self.is_up, self.lap_ticks = False, 0
        """The second is known from the first moment on."""
        self._measured: tuple[object, float] = (None, 0.0)
        """The file's size and stated length, and its true length."""
        self._marks: list[Mark] = []
        self._unmarked_start_s: float | None = None
        """Its first stamp, if it may have splices and none was found."""
        self._is_still = False
        """It is a backup of one picture, however long that lasts, and no sound."""
        self._inlet, self._size, self._is_backup, self._patience_s = Inlet(path), size, is_backup, patience_s
        self._reader = ThreadPoolExecutor(1, "source")
        self._ahead: deque[Future[_Read]] = deque()
        self._laps: Generator[_Read, None, None] | None = None
        self._path, self._notes = path, Notes(path)
        self._looked: Future[bool] | None = None
        self._opened: tuple[int, ...] = ()
        """What the file was when a look last opened it."""
        self._tick, self._hangs = 0, False
        self._last: _Read = None
        self.place = 0
        """Of its next moment, in ticks from the start of a lap."""

    def moment(self, tick: int) -> Moment:
        far = abs(tick - self._tick) > NEAR_TICKS and not self._hangs
        if (self._hangs and self._ahead[0].done()) or (
            far and self._is_backup
        ):  # Neither can wait for a seek.
            self._hangs, self._tick = False, tick - 1
        if self._laps is None or (far and not self._is_backup):
            self._let_go()
            self._laps, self._tick = self._loop(tick), tick - 1
            self.place = tick
        while self._tick < tick and not self._hangs:
            self._read_ahead(self._laps)
            self._hangs = not wait([self._ahead[0]], self._patience_s).done
            if not self._hangs:
                self._last, self._tick = self._ahead.popleft().result(), self._tick + 1
                self.place = self._place_of(self._last) + 1
        last = self._last
        is_read = isinstance(last, Moment) and not self._hangs
        self.is_in_a_gap = isinstance(last, Moment) and is_read and last.shows == Shows.HELD
        self.is_up = is_read and not self.is_in_a_gap
        if isinstance(last, Moment) and tick - self._tick < PICTURES_PER_S:
            return Moment(last.picture, None, Shows.HELD) if self._hangs else last
        return Moment(slate(self._size, tick), None if isinstance(last, Moment) else last, Shows.SLATE)

    def follow(self, place: int) -> None:
        """Goes to where another head-end has it. It reads on through what a slow seek has cost."""
        if not self._laps or self._hangs or self._is_still or self.lap_ticks < SHORT_LAP_MOMENTS:
            return
        behind = (place - self.place) % self.lap_ticks
        if min(behind, self.lap_ticks - behind) <= FOLLOWED_TICKS:
            return
        if behind <= KEPT_LAP_MOMENTS:
            for _ in range(behind):
                self._read_ahead(self._laps)
                self._ahead.popleft()
        else:
            self._let_go()
            self._laps = self._loop(place)
        self._read_ahead(self._laps)
        self.place = place

    def rest(self, tick: int) -> None:
        """A file that has gone or been spoilt is down, though a lap of it is still open."""
        if tick % PICTURES_PER_S:
            return
        try:
            is_there = self._looked is None or self._looked.result(self._patience_s and 0)
        except TimeoutError:
            is_there = False
        self._looked = self._reader.submit(self._can_be_opened) if is_there else None
        if not is_there:
            self._let_go()
            self.is_up, self._laps, self._last = False, None, None

    def close(self) -> None:
        self._let_go()
        self._reader.shutdown(wait=not self._hangs)

    def _can_be_opened(self) -> bool:
        with contextlib.suppress(av.FFmpegError, ValueError, OSError):
            status = os.stat(self._path)
            if (now := (status.st_ino, status.st_size, status.st_ctime_ns)) != self._opened:
                with self._inlet.connection() as container:
                    self._opened = now if container.streams.video else ()
            return now == self._opened
        return False

    def _place_of(self, read: _Read) -> int:
        """As a seek would find it. Samples can miss a small splice, after which that is not the count."""
        if self._unmarked_start_s is None or not isinstance(read, Moment) or read.stamp_s is None:
            return self.place
        return round((read.stamp_s - self._unmarked_start_s) * PICTURES_PER_S)

    def _read_ahead(self, laps: Generator[_Read, None, None]) -> None:
        while len(self._ahead) < READ_AHEAD_MOMENTS:
            self._ahead.append(self._reader.submit(laps.__next__))

    def _let_go(self) -> None:
        while self._ahead:
            self._ahead.pop().cancel()
        if self._laps:
            self._reader.submit(self._laps.close)

    def _loop(self, tick: int) -> Generator[_Read, None, None]:
        """Damage ends a lap early. Yields None while the file gives nothing, as when it has been removed."""
        while True:
            opening: list[Moment | Sound] = []
            with (
                contextlib.suppress(av.FFmpegError, ValueError, OSError),
                self._inlet.connection() as container,
            ):
                self.lap_ticks = math.floor(self._length_s(container) * PICTURES_PER_S + 0.25)
                is_long = self.lap_ticks >= SHORT_LAP_MOMENTS and not self._is_still
                tick = tick % self.lap_ticks if is_long else 0
                lap = self._lap(container, tick)
                opening += islice(lap, 2)
                is_slate = self._is_backup and not tick and (self._is_still or len(opening) == 1)
                if is_slate and opening and isinstance(opening[0], Moment):
                    yield from repeat(Moment(opening[0].picture, None, Shows.SLATE))
                yield from opening
                for moment in lap:
                    opening += [moment] * (len(opening) < SHORT_LAP_MOMENTS)
                    yield moment
            if not (opening or tick):
                yield None
            elif len(opening) < SHORT_LAP_MOMENTS and not tick:
                yield from opening * (KEPT_LAP_MOMENTS // len(opening))
            tick = 0

    def _length_s(self, container: InputContainer) -> float:
        if self._measured[0] != (stated := (container.size, container.duration)):
            self._is_still = self._is_backup and self._has_one_packet()
            with self._inlet.connection() as again:
                self._marks = marks_of(again, streams := choose(again).streams)
                is_unmarked = seeks_by_byte(again) and not self._marks
                self._unmarked_start_s = (again.start_time or 0) / av.time_base if is_unmarked else None
                self._measured = (stated, length_s(again, streams, self._marks))
        return self._measured[1]

    def _has_one_packet(self) -> bool:
        with self._inlet.connection() as again:
            read = packets(again, choose(again).streams)
            return len(list(islice((packet for packet in read if packet.size), 2))) == 1

    def _lap(self, container: InputContainer, first_tick: int) -> Generator[Moment | Sound, None, None]:
        with contextlib.ExitStack() as stack:
            into_s = first_tick / PICTURES_PER_S
            is_in_hls = first_tick and container.format.name == "hls"
            if rest := stack.enter_context(rest_of(self._path, into_s)) if is_in_hls else None:
                container, into_s = stack.enter_context(Inlet(rest[0]).connection()), rest[1]
            start_s = (container.start_time or 0) / av.time_base + into_s
            start = Start(start_s, self._marks, is_near=bool(rest)) if first_tick else Start()
            read = stack.enter_context(contextlib.closing(moments(container, self._size, start, self._notes)))
            left, moment = self.lap_ticks - first_tick, None
            for moment in islice(read, left):
                left -= 1
                yield moment
            beyond = list(islice(read, LAP_SLACK_TICKS + 1))
            if len(beyond) > LAP_SLACK_TICKS or self.lap_ticks < SHORT_LAP_MOMENTS:
                yield from chain(beyond, read)
            elif left <= LAP_SLACK_TICKS and isinstance(moment, Moment):
                yield from [Moment(moment.picture, None, Shows.PACED)] * left
