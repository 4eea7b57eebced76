"""Cutting one relay's pictures into numbered seconds, which keep to the clock through any outage.

An HLS player gives up on a playlist that stands. So a second is closed when its last picture is due or, if
pictures have stopped, a little later. Nothing here reads a clock.

Invariant: numbers follow one another, and each second holds all that it takes to decode it. A second's
number is its air time plus a *shift*, which relays share unless air time has slipped against the clock. So
relays that received the same make the same seconds, and those are transcoded once.

A relay that has been dark plays sooner than the delay, and slowly until it is back there. A player cannot
slow down, so each time that the pictures have slipped by a second, one second holds the last of them.
"""

from collections.abc import Iterator
from typing import NamedTuple

from lanterncast.video.stream.picture_rate import PICTURES_PER_S

LATE_S = 0.5
"""A second waits so long for its last picture."""
MOST_AHEAD_S, MOST_BEHIND_S = 0.45, 0.95
"""Seconds are closed within these of the clock, which the first of them sets."""
SLIP_S = 1.5
"""A picture that is so far ahead of the clock, or too far behind to be waited for, begins another shift."""
FIRST_PICTURE_S = 2
"""A keyframe comes every second. With none, the stream begins in black."""
SHARED_S = 12
"""The relays of one process may play a whole delay apart."""
SOUND_LEAD_TICKS = 45
"""Opus needs so much of the sound before a second to settle on a steady tone, which would else click."""
MOST_SHOTS = 20 * PICTURES_PER_S


class Shot(NamedTuple):
    tick: int
    keyframe: bool
    layers: list[bytes]


class Second(NamedTuple):
    number: int
    first_tick: int
    shots: list[Shot]
    """From the last keyframe before it, or the lead of its sound. In an outage all are from before it."""

    @property
    def shift(self) -> int:
        return self.number - self.first_tick // PICTURES_PER_S

    @property
    def keyframe_at(self) -> int:
        """The position among the shots at which decoding begins."""
        keyframes = [at for at, shot in enumerate(self.shots) if shot.keyframe]
        before = [at for at in keyframes if self.shots[at].tick <= self.first_tick]
        return before[-1] if before else keyframes[0] if keyframes else len(self.shots)

    def within(self, layers: int) -> "Second":
        """Every picture keeps as many layers as the poorest, so none rises between keyframes."""
        at = self.keyframe_at
        layers = min([layers, *(len(shot.layers) for shot in self.shots[at:])])
        shots = [s._replace(layers=s.layers[: layers if n >= at else 1]) for n, s in enumerate(self.shots)]
        return self._replace(shots=shots)


class SharedShift:
    """The one that was last chosen in this process."""

    value = 0


class Reel:
    def __init__(self, shared: SharedShift, now_s: float, number: int, last: Second | None = None) -> None:
        """`number` is the first second's, give or take `SHARED_S`. After a `last` one, it is due in 1 s."""
        self._shared, self._number, self._may_renumber = shared, number, last is None
        self._shift, self._shots = (last.shift, list(last.shots)) if last else (0, [])
        self._due_s = now_s + (1 if last else FIRST_PICTURE_S)
        """When the open second's last picture is."""
        self._clock_s, self._has_begun = self._due_s, last is not None
        """When it would be if pictures had not slipped since the first second."""
        self._follows, self._given_tick = -1, 0
        """The second is the end of the last second that had most of its pictures."""

    def add(self, number: int, shot: Shot, due_s: float, least_number: int = 0) -> None:
        """Takes the picture of that number. If it is the first, its second is numbered at least so."""
        if not (shot.keyframe or number == self._follows):
            return
        air_s, self._follows = (shot.tick + 1) / PICTURES_PER_S, number + 1
        shift = self._number + 1 + due_s - self._clock_s - air_s
        if self._may_renumber:
            first = shot.tick // PICTURES_PER_S + self._shared.value
            is_near = first >= least_number and abs(first - self._number) <= SHARED_S
            self._number, self._may_renumber = first if is_near else self._number, False
            self._take_shift(self._number - shot.tick // PICTURES_PER_S)
        elif not -SLIP_S <= shift - self._shift <= MOST_BEHIND_S:
            is_near = -1 < shift - self._shared.value < MOST_BEHIND_S
            self._take_shift(self._shared.value if is_near else round(shift))
        if self._shots and shot.tick <= self._shots[-1].tick:
            self._shots, self._follows = [], self._follows if shot.keyframe else -1
            self._given_tick = 0
        self._shots = [*self._shots[-MOST_SHOTS:], shot]
        self._due_s = due_s + self._number + 1 - self._shift - air_s
        self._clock_s = self._clock_s if self._has_begun else self._due_s

    def close(self, now_s: float) -> Iterator[Second]:
        """Gives those that are due."""
        while True:
            first_tick = (self._number - self._shift) * PICTURES_PER_S
            end_tick = first_tick + PICTURES_PER_S
            is_whole = bool(self._shots) and self._shots[-1].tick >= end_tick - 1
            behind_s = self._due_s + LATE_S * (not is_whole) - self._clock_s
            if now_s < self._clock_s + min(max(behind_s, -MOST_AHEAD_S), MOST_BEHIND_S):
                return
            if first_tick < self._given_tick:
                first_tick = end_tick = self._given_tick
            elif sum(first_tick <= shot.tick < end_tick for shot in self._shots) > PICTURES_PER_S // 2:
                self._given_tick = end_tick
            keyframes = (s.tick for s in self._shots if s.keyframe and s.tick <= first_tick)
            from_tick = min(max(keyframes, default=first_tick), first_tick - SOUND_LEAD_TICKS)
            self._shots = [shot for shot in self._shots if shot.tick >= from_tick]
            yield Second(self._number, first_tick, [shot for shot in self._shots if shot.tick < end_tick])
            self._number, self._due_s, self._may_renumber = self._number + 1, self._due_s + 1, False
            self._clock_s, self._has_begun = self._clock_s + 1, True

    def _take_shift(self, shift: int) -> None:
        self._shift = self._shared.value = shift
