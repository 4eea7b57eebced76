"""When each picture was due at each relay's viewers, by the rows of `served`.

A picture is due the run's delay after it left the encoder. After a break, a row may put its first picture
sooner. The lag then grows by a tenth of the time that passes, until it is the delay again.

Only a relay that was restarted or cut off is forgiven the pictures that it skips so. Any other counts as dark
for as long as they would have lasted.
"""

from collections.abc import Iterator

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native_borrowing
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.audit.spans import FOREVER, Span, touches, union
from lanterncast.tools.audit.tables import Ints, TableReader, pick

EASING = 10
"""Frames of pictures for each frame by which the lag grows."""
ROUNDING_FRAMES = 1
SKIP_AFTER_S = 1.0
"""Only after a restart, or a break of so long, may a relay skip pictures to play sooner."""

START, UNTIL, LEFT, PICTURE, LAG = range(5)
"""The columns of a *course*: frames in which one rule says when pictures are due. `LEFT` and `PICTURE` are
of the first that it speaks for."""


@native_borrowing
def due_frame(course: Ints, left: int, delay_frames: int) -> int:
    return int(left + min(delay_frames, course[LAG] + (left - course[LEFT]) // EASING))


class Playout:
    """Each life of a relay opens with a course at the whole delay, and a row that keeps to that adds none."""

    def __init__(self, table: TableReader, footage: Footage, claims: Claims, mesh: Mesh) -> None:
        self._returns: list[tuple[int, int, int, int, int]] = []
        """The relay, start and end of each break after which pictures were passed over, the lag before it,
        and when the next picture left."""
        self._skip_frames = mesh.radio.frames(SKIP_AFTER_S) - ROUNDING_FRAMES
        self.delay_frames = delay = footage.late_frames
        self.false_rows: list[tuple[int, int, str]] = []
        """The frame and relay of each that names a picture which cannot have been due then, and why."""
        self.skips: list[tuple[int, int, int]] = []
        """The frame, relay and picture of each that is sooner than due, with no such break or kill before
        it."""
        self._footage, self._lives = footage, [sorted({0, *kills}) for kills in claims.kills]
        own = [[[0, FOREVER, -FOREVER, 0, delay]] for _ in self._lives]
        unborn = [lives[:0:-1] for lives in self._lives]

        def add(relay: int, start: int, left: int, picture: int, lag: int) -> None:
            own[relay][-1][UNTIL] = start
            own[relay].append([start, FOREVER, left, picture, lag])

        for relay, frame, left, picture, was_lit, broke in self._rows(table):
            while unborn[relay] and unborn[relay][-1] <= frame:
                add(relay, unborn[relay].pop(), -FOREVER, 0, delay)
            if was_lit and frame + ROUNDING_FRAMES < due_frame(np.array(own[relay][-1]), left, delay):
                self.skips.append((frame, relay, picture))
            if broke < frame:
                since, *_, lag = own[relay][-1]
                lag = min(delay, lag + (broke - since) // (EASING + 1))
                if frame - lag < left - footage.interval_frames:
                    self._returns.append((relay, broke, frame, lag, left))
            if min(frame - left, own[relay][-1][LAG]) < delay:
                add(relay, frame, left, picture, frame - left)
        for relay, starts in enumerate(unborn):
            for start in reversed(starts):
                add(relay, start, -FOREVER, 0, delay)
        self.courses = np.array([course for courses in own for course in courses], np.int64)
        self._first = np.cumsum([0, *map(len, own)])

    def first_courses(self) -> Ints:
        """Returns the position of each relay's first course."""
        return self._first[:-1]

    def before(self, frame: int) -> bytes:
        """Returns all that it says of the frames before this one."""
        courses = self.courses[self.courses[:, START] < frame]
        courses[:, UNTIL] = courses[:, UNTIL].clip(max=frame)
        return courses.tobytes()

    def life(self, relay: int, frame: int) -> tuple[int, int]:
        """The first course of the life that a relay had in this frame, and the one after its last."""
        first, courses = int(self._first[relay]), self._courses_of(relay)
        opens = np.append(np.flatnonzero(courses[:, LEFT] == -FOREVER), len(courses))
        at = np.searchsorted(courses[opens[:-1], START], frame, side="right") - 1
        return first + int(opens[at]), first + int(opens[at + 1])

    def reaches_viewers(self, relay: int, left: Ints) -> Ints:
        """For each of these rising frames, from when the relay played pictures that left no sooner."""
        found = np.zeros(len(left), np.int64)
        for start, until, first, _, lag in self._courses_of(relay).tolist():
            if start < until:
                due = left + np.minimum(self.delay_frames, lag + (left - first) // EASING)
                # The course that opens a life takes only what the life before had not played.
                its_own = left > first if first > -FOREVER else found >= start
                found = np.where(its_own & (due > start), np.minimum(due, until), found)
        return found

    def lag_frames(self, relay: int, frame: int) -> int:
        """Until just before this frame."""
        courses = self._courses_of(relay)
        start, *_, lag = courses[max(int(np.searchsorted(courses[:, START], frame)) - 1, 0)].tolist()
        return int(min(self.delay_frames, lag + (frame - start) // (EASING + 1)))

    def skipped(self, history: History) -> dict[int, list[Span]]:
        """Returns, by relay, the frames that count as dark in place of the pictures that it skipped.

        Where the head-end made no pictures, none was skipped.
        """
        # A head-end that is killed and restarted within one frame has cut everybody off too.
        no_head_end = union((frame, frame + 1) for frame, now in history.situations if not now.head_ends)
        skipped: dict[int, list[Span]] = {}
        for relay, broke, frame, old_lag, left in self._returns:
            lately = broke - self.delay_frames, frame
            if not (touches(history.unreachable[relay], lately) or touches(no_head_end, lately)):
                lefts = [part.frame for part in self._footage.parts(frame - old_lag, left)]
                lengths = np.diff(np.concatenate([*lefts, [left]])).clip(max=self._footage.interval_frames)
                skipped.setdefault(relay, []).append((frame, frame + int(lengths.sum())))
        return skipped

    def _courses_of(self, relay: int) -> Ints:
        return self.courses[self._first[relay] : self._first[relay + 1]]

    def _rows(self, table: TableReader) -> Iterator[tuple[int, int, int, int, bool, int]]:
        """Of each row that serves anything: its relay and frame, when its picture left, and which.

        Then whether its relay has had no break in this life that is long enough to skip after, and when the
        break began that it ends within a life, or FOREVER.
        """
        footage, delay, last = self._footage, self.delay_frames, dict[int, tuple[int, int]]()
        undated: set[int] = set()  # Their last row's picture is older than the record's, so any lag may hold.
        for start, end in table.windows(0, FOREVER):
            rows = table.read(start, end)
            rows = pick(rows, (rows["relay"] >= 0) & (rows["relay"] < len(self._lives)))
            rows = pick(rows, np.argsort(rows["frame"], kind="stable"))
            lefts: dict[int, list[int]] = {}
            for first in np.unique(rows["frame"] // delay * delay).tolist():
                for part in footage.parts(first - delay - ROUNDING_FRAMES, first + delay):
                    for number, left in zip(part.number.tolist(), part.frame.tolist(), strict=True):
                        lefts.setdefault(number, []).append(left)
            for relay, frame, picture, layers in zip(
                *(rows[name].tolist() for name in ("relay", "frame", "picture", "layers")), strict=True
            ):
                before, since = last.get(relay, (None, frame))
                last[relay] = frame, min(since, frame) if layers <= 0 else FOREVER
                if layers <= 0:
                    continue
                killed = before is None or any(
                    before - delay < kill <= frame for kill in self._lives[relay][1:]
                )
                was_lit = not killed and frame - since < self._skip_frames and relay not in undated
                undated.discard(relay)
                left = max((left for left in lefts.get(picture, ()) if left <= frame), default=-FOREVER)
                if frame - left > delay + ROUNDING_FRAMES:
                    why = f"picture {picture}, which had not left the encoder within the delay"
                    self.false_rows.append((frame, relay, why if picture >= 0 else "no picture"))
                    left, picture = frame - delay, 0
                    undated.update([] if picture < 0 or picture in lefts else [relay])
                yield relay, frame, left, picture, was_lit, FOREVER if killed else since
