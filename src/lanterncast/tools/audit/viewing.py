"""In a run with a delay: what each relay could have played, and when it completed its base pictures.

A picture can be played with k layers if it was decodable with k by the frame in which it was due. It then
lasts until the next is due, so a relay that waits to fill its buffer plays nothing meanwhile. A picture is
played once at most. All that a relay has heard goes when it is killed.
"""

import copy
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.system.native import native, native_borrowing
from lanterncast.tools.audit.chapters import Watched, packed, unpacked
from lanterncast.tools.audit.decoding import BATCH_PICTURES, Support, arrivals_of
from lanterncast.tools.audit.delivery import Frames
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.pictures import Pictures
from lanterncast.tools.audit.playout import LEFT, PICTURE, ROUNDING_FRAMES, START, UNTIL, due_frame
from lanterncast.tools.audit.spans import FOREVER
from lanterncast.tools.audit.spool import Spool
from lanterncast.tools.audit.tables import Ints

_COURSE, _COURSES_END, _LAST_DUE = range(3)
_FIRST_DONE, _LAST_DONE, _FIRST_LEFT, _LAST_LEFT, _GOES_ON, _DONE = range(6)


class Meal(NamedTuple):
    """Consecutive base pictures that a relay completed in time, with no long wait between any two."""

    first_done: int
    last_done: int
    first_left: int
    last_left: int
    goes_on: int
    """Whether the picture after the last was completed in time too."""


class Viewed(NamedTuple):
    """All that a `Viewing` has found, from all its chapters."""

    layers: int
    played: Spool[tuple[int, int]]
    meals: Spool[tuple[int, int, int, int, int]]

    @staticmethod
    def empty(relays: int, layers: int) -> "Viewed":
        return Viewed(layers, Spool(relays * layers, 2), Spool(relays, len(Meal._fields)))

    def add(self, played: bytes, meals: bytes) -> None:
        self.played.add_table(unpacked(played, 3))
        self.meals.add_table(unpacked(meals, 1 + len(Meal._fields)))

    def of(self, relay: int, layers: int) -> list[Support]:
        return [Support(start, end, end) for start, end in self.played[relay * self.layers + layers - 1]]


class Viewing:
    def __init__(self, evidence: Evidence, hearing: Hearing, start: int) -> None:
        assert evidence.playout
        footage, playout = evidence.footage, evidence.playout
        self._footage, self._claims, self._playout = footage, evidence.claims, playout
        self._hearing, self._counted = hearing, evidence.counted(evidence.first_frame())
        self._late, self._start, self._judged_until = footage.late_frames, start, start
        layers, relays = footage.none.keyframe.shape[1], len(hearing.gateway)
        self._everyone = np.arange(relays)
        self._arrived: Frames = np.full((layers, relays), FOREVER, np.int32)
        """When the latest picture was whole at each relay, for each number of layers."""
        self._since = np.full((relays, layers), -1)
        """From when each has played each number of layers without a break, or -1."""
        self._cursors = np.array([(*playout.life(relay, start), 0) for relay in range(relays)])
        self._meals = np.full((relays, _DONE + 1), -1)
        """The one that each relay is having, and when it completed the latest picture of it."""
        self._played, self._eaten = bytearray(), bytearray()
        """The rows of `Watched` since the last were taken."""
        self.delay_frames: int | None = None
        """Encoder to relay, for the slowest picture served in the counted span."""

    def take(self, evidence: Evidence) -> None:
        """It must say the same as the last of the frames so far."""
        assert evidence.playout
        moved = evidence.playout.first_courses() - self._playout.first_courses()
        self._footage, self._claims, self._playout = evidence.footage, evidence.claims, evidence.playout
        self._counted = evidence.counted(evidence.first_frame())
        self._cursors[:, _COURSE] += moved
        opens = np.flatnonzero(np.append(self._playout.courses[:, LEFT], -FOREVER) == -FOREVER)
        self._cursors[:, _COURSES_END] = opens[np.searchsorted(opens, self._cursors[:, _COURSE], "right")]

    def advance(self, frame: int) -> None:
        """Judges the pictures whose time ran out before `frame`, up to which the hearing is complete."""
        since, self._judged_until = self._judged_until, max(frame - self._late, self._judged_until)
        for batch in self._batches(since, self._judged_until):
            self._judge(batch, self._everyone, self._hearing.holdings.heard)

    def kill(self, relays: Ints, frame: int) -> None:
        """Judges these relays on what they have heard, and then takes it from them."""
        self.advance(frame)
        self._close(relays, frame)
        self._hearing.forget(relays, frame)
        self._arrived[:, relays] = FOREVER
        self._cursors[relays, :_LAST_DUE] = [self._playout.life(relay, frame) for relay in relays.tolist()]

    def watched(self, frame: int, resumed_at: int) -> Watched:
        """Hands over what it has found since it was last asked. The hearing is complete up to that frame."""
        self.advance(frame)
        ended, self._played, self._eaten = (bytes(self._played), bytes(self._eaten)), bytearray(), bytearray()
        last = copy.copy(self)
        for name in ("_arrived", "_since", "_cursors", "_meals", "_played", "_eaten"):
            setattr(last, name, getattr(self, name).copy())
        last._close(self._everyone, frame)
        return Watched(
            self._start, frame, resumed_at, *ended, bytes(last._played), bytes(last._eaten), last.delay_frames
        )

    def _batches(self, start: int, end: int) -> Iterator[Pictures]:
        for part in self._footage.parts(start, end):
            for first in range(0, len(part.frame), BATCH_PICTURES):
                yield part.some(slice(first, first + BATCH_PICTURES))

    def _close(self, relays: Ints, frame: int) -> None:
        heard = np.ascontiguousarray(self._hearing.holdings.heard[:, relays])
        for batch in self._batches(self._judged_until, frame):
            self._judge(batch, relays, heard)
        following = next(self._footage.parts(frame, frame + self._footage.gap_frames + 1), self._footage.none)
        ending = (following.frame[:1], following.unbroken[:1]) if len(following.frame) else ([frame], [False])
        nothing = np.full((1, len(self._arrived), len(relays)), FOREVER, np.int32)
        self._play((np.array(ending[0]), np.zeros(1, np.int64), np.array(ending[1])), nothing, relays)

    def _judge(self, pictures: Pictures, relays: Ints, heard: Frames) -> None:
        before = np.ascontiguousarray(self._arrived[:, relays])
        by_cable = self._hearing.by_cable(pictures.frame, relays)
        arrivals = arrivals_of(pictures, self._hearing.keys, heard, by_cable, self._late, before)
        self._arrived[:, relays] = arrivals[-1]
        due = self._play((pictures.frame, pictures.number, pictures.unbroken), arrivals, relays)
        left = pictures.frame[:, None, None]
        counts = np.where((self._counted[0] <= due) & (due < self._counted[1]), due, -1)[:, None]
        slower = (arrivals > left + (-1 if self.delay_frames is None else self.delay_frames)) & (
            arrivals <= counts
        )
        picture, layer, column = np.nonzero(slower)
        served = self._claims.layers_at(relays[column], due[picture, column]) > layer
        if len(delays := (arrivals[slower] - pictures.frame[picture])[served]):
            self.delay_frames = int(delays.max())

    def _play(self, pictures: tuple[Ints, Ints, NDArray[np.bool_]], arrivals: Frames, relays: Ints) -> Ints:
        footage = self._footage
        due, played = _play(
            pictures,
            arrivals,
            relays,
            self._playout.courses,
            self._cursors,
            self._since,
            self._late,
            footage.interval_frames,
        )
        self._played += packed(played)
        self._eaten += packed(
            _eat(pictures[0], pictures[2], arrivals, relays, self._meals, footage.gap_frames)
        )
        return due


@native
def _play(
    pictures: tuple[Ints, Ints, NDArray[np.bool_]],
    arrivals: Frames,
    relays: Ints,
    courses: Ints,
    cursors: Ints,
    since: Ints,
    delay_frames: int,
    interval_frames: int,
) -> tuple[Ints, Ints]:
    """Returns when each picture was due at each of `relays`, or -1, and the spans that have ended."""
    left, number, unbroken = pictures
    count, layers, _ = arrivals.shape
    dues, ended, found = np.full((count, len(relays)), -1), np.empty((arrivals.size, 3), np.int64), 0
    for column, relay in enumerate(relays):
        cursor = cursors[relay]
        for picture in range(count):
            course = courses[cursor[_COURSE]]
            over = cursor[_LAST_DUE] + interval_frames
            if unbroken[picture]:
                over = due_frame(course, left[picture], delay_frames)
            over = course[UNTIL] if over + ROUNDING_FRAMES >= course[UNTIL] else over
            while cursor[_COURSE] + 1 < cursor[_COURSES_END] and _speaks_for(
                courses[cursor[_COURSE] + 1], left[picture], number[picture]
            ):
                cursor[_COURSE] += 1
            course = courses[cursor[_COURSE]]
            due = cursor[_LAST_DUE] = due_frame(course, left[picture], delay_frames)
            start = max(due, course[START])
            if start < course[UNTIL]:
                dues[picture, column] = due
            for layer in range(layers):
                good = arrivals[picture, layer, column] <= dues[picture, column]
                if since[relay, layer] >= 0 and not (good and start <= over):
                    ended[found] = relay * layers + layer, since[relay, layer], over
                    since[relay, layer], found = -1, found + 1
                if good and since[relay, layer] < 0:
                    since[relay, layer] = start
    return dues, ended[:found]


@native_borrowing
def _speaks_for(course: Ints, left: int, number: int) -> bool:
    return bool(left > course[LEFT] or (left == course[LEFT] and number >= course[PICTURE]))


@native
def _eat(
    left: Ints, unbroken: NDArray[np.bool_], arrivals: Frames, relays: Ints, meals: Ints, gap_frames: int
) -> Ints:
    """Returns each `Meal` that has ended, after its relay. A keyframe can be done before earlier pictures."""
    ended, found = np.empty((len(left) * len(relays), 1 + _DONE), np.int64), 0
    for column, relay in enumerate(relays):
        meal = meals[relay]
        for picture in range(len(left)):
            done = arrivals[picture, 0, column]
            meal[_GOES_ON] = done < FOREVER and unbroken[picture]
            if meal[_DONE] >= 0 and not (meal[_GOES_ON] and abs(done - meal[_DONE]) <= gap_frames):
                ended[found, 0], ended[found, 1:] = relay, meal[:_DONE]
                meal[_DONE], found = -1, found + 1
            if done < FOREVER:
                if meal[_DONE] < 0:
                    meal[_FIRST_DONE], meal[_LAST_DONE], meal[_FIRST_LEFT] = done, done, left[picture]
                meal[_FIRST_DONE], meal[_LAST_DONE] = (
                    min(meal[_FIRST_DONE], done),
                    max(meal[_LAST_DONE], done),
                )
                meal[_LAST_LEFT], meal[_DONE] = left[picture], done
    return ended[:found]
