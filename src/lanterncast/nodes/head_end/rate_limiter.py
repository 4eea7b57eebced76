"""How fast video may enter one gateway's line just now. What may not waits in `Backlog`.

Stamps share the line, and expire behind a queue. So the queue is kept at the head-end, where they pass it.

    OPEN      All goes. While feeds are overdue only the base does, since a full line first looks broken.
    FULL      A queue stands. The base layer goes in lean feeds, and does not catch up.
    SHUT      That was not enough. Only stamps go, so a lag that still stands is the line's own length.
    OPENING   The queue has gone. The pace doubles until it is whole, or until a feed is late again.

Invariant: the base layer waits only until what was sent before it has arrived, and a line that has never been
late gets everything at once.
"""

import math
from enum import Enum, auto

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import DRAINING, LEAN, REPORT_EVERY_FRAMES
from lanterncast.protocol.messages.lag import Lag
from lanterncast.protocol.messages.leases import CABLE_FRAMES, SLACK_FRAMES

LATE_FRAMES = SLACK_FRAMES - CABLE_FRAMES
"""Leases begin to lapse about here."""
FLOODED_FRAMES = 2 * SLACK_FRAMES
"""Behind such a queue no stamp is of any use."""
STANDING_S = 0.1
"""The queue that a cut, a pause or jitter leaves would be shrinking by then."""
CALM_S = 0.5
"""A dip is over once the rate limiter has been open for so long."""
LEAN_PACE = 3
"""With a feed in every frame and a copy of each, the base layer takes so many times its own rate."""


class State(Enum):
    OPEN, FULL, SHUT, OPENING = auto(), auto(), auto(), auto()


class RateLimiter:
    def __init__(self, mesh: Mesh) -> None:
        self.lag = Lag()
        self.pace = math.inf
        """The most packets a frame."""
        self.dipped_at = self.worst_lag = 0
        """Since when the line has filled again and again, and how late that has made a feed."""
        self._calm_frames = mesh.radio.frames(CALM_S)
        self._base_slots, self._all_slots = mesh.layers[0].slots, sum(mesh.whole_ladder)
        self._standing_frames = mesh.radio.frames(STANDING_S)
        self._state, self._changed_at, self.is_overdue = State.OPEN, 0, False
        self._queue: tuple[int, int] | None = None
        """The least lag since the line has had a queue, and its frame."""
        self._unchanged_lag = 0
        """If lean feeds stay as late as this, and no later, the upper layers made no difference."""

    @property
    def is_full(self) -> bool:
        return self._state in (State.FULL, State.SHUT)

    @property
    def is_opening(self) -> bool:
        return self._state is State.OPENING

    @property
    def is_prompt(self) -> bool:
        return not self.is_full and self._queue is None

    @property
    def cap(self) -> int | None:
        """As `Feed.cap`."""
        if self._state is State.SHUT:
            return DRAINING
        return LEAN if self.pace < LEAN_PACE * self._base_slots else None

    @property
    def is_base_only(self) -> bool:
        return self.is_overdue or self.cap is not None

    def hear_silence(self, age_frames: int) -> None:
        """No feed has come since the last report, and the newest is so old."""
        self.is_overdue |= age_frames > self.lag.usual

    def hear(self, frame: int, lag: int, *, wary: bool) -> bool:
        """Whether the line has just been found full. If `wary`, a queue that leases could bear counts too."""
        self.lag.hear(lag)
        if lag <= self.lag.usual:
            self._queue, self.is_overdue = None, False
            self._open_further(frame)
            return False
        is_of_this_state = frame - lag >= self._changed_at
        is_shrinking = self._queue is not None and lag < self._queue[0]
        if self._queue is None or is_shrinking:
            self._queue = lag, frame
        stood_frames = frame - self._queue[1]
        if self.is_full:
            self.worst_lag, self._queue = max(self.worst_lag, lag), self._queue if is_of_this_state else None
        stands = stood_frames >= max(self._standing_frames, self.is_full * lag // 4)
        self.is_overdue = lag > LATE_FRAMES or (self.is_overdue and not is_shrinking)
        if self._state is State.FULL and lag > self._unchanged_lag:
            if is_of_this_state or lag > self.lag.least + FLOODED_FRAMES:
                self._turn(State.SHUT, 0, frame)
        elif self.is_full:
            if stands:
                self.lag.lengthen(lag)
                self._turn(State.OPEN, math.inf, frame)
        elif self._state is State.OPENING or (stands and (wary or self.is_overdue)):
            if self._state is State.OPEN and frame > self._changed_at + self._calm_frames:
                self.dipped_at, self.worst_lag = frame, lag
            self._unchanged_lag = 0 if wary or self._state is State.OPENING else lag + 1
            self.lag.steer()
            self._turn(State.FULL, self._base_slots, frame)
            return True
        return False

    def _open_further(self, frame: int) -> None:
        """The pace doubles no faster than word of a queue could come back."""
        if self.is_full:
            self._turn(State.OPENING, self._base_slots, frame)
        self.pace *= 2 ** (REPORT_EVERY_FRAMES / max(self._standing_frames, 2 * self.lag.least))
        if self._state is State.OPENING and self.pace > self._all_slots:
            self._turn(State.OPEN, math.inf, frame)

    def _turn(self, state: State, pace: float, frame: int) -> None:
        self._state, self.pace, self._changed_at, self._queue = state, pace, frame, None
