"""Holds back layers that standing loss keeps breaking.

Invariant: of the changes that standing loss causes above the base layer, no minute holds more than four. A rise
is allowed only while there is room for it and for one more fall, and the fall that takes the last room goes
down to the base, below which nothing is held back.

Loss is standing once holes have kept turning up for as long as a mesh needs to settle. Until then the planner
is still answering it, and breaks are free. So are those of a layer that stopped altogether, which is a failure.
"""

from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.video.picture import LATE_S

MOST_CHANGES = 4
WINDOW_S = 60 + LATE_S
"""A minute, and the most by which a change can be misdated."""
SETTLE_S = 5.0
CLEAR_S = 3.0
"""With no hole for this long, the loss is over."""


class _Change(NamedTuple):
    frame: int
    before: int
    after: int


class Restraint:
    def __init__(self, radio: Radio, layer_count: int, asks: Sequence[int]) -> None:
        """`asks` is read as it changes. A change above them all is seen by nobody."""
        self._top, self._asks = layer_count, asks
        self._window_frames, self._late_frames = radio.frames(WINDOW_S), radio.frames(LATE_S)
        self._settle_frames, self._clear_frames = radio.frames(SETTLE_S), radio.frames(CLEAR_S)
        self._changes: list[_Change] = []
        self._hole_frame = -self._clear_frames - 1
        self._standing_frame = 0
        self._broken = False
        """Loss has taken layers that have not come back."""

    def hole(self, frame: int) -> None:
        if frame - self._hole_frame > self._clear_frames:
            self._changes, self._standing_frame, self._broken = [], frame + self._settle_frames, False
        self._hole_frame = frame

    def stopped(self, layer: int, since_frame: int, frame: int) -> None:
        """The layer is back after a silence. If that broke it, the falls were a failure's."""
        for at, change in enumerate(self._changes):
            if change.frame >= since_frame - self._late_frames and change.after < layer <= change.before:
                self._changes[at:], self._broken = [], False
                self._standing_frame = frame + self._settle_frames
                return

    def ceiling(self, frame: int) -> int:
        """The most layers to which a keyframe may rise."""
        return self._top if self._spent(frame) + 2 <= MOST_CHANGES else max(1, self._changes[-1].after)

    def rise(self, before: int, after: int, frame: int) -> None:
        if self._broken and self._spend(_Change(frame, before, after)):
            self._broken = after < min(max(self._asks), max(change.before for change in self._changes))

    def fall(self, before: int, after: int, frame: int) -> int:
        """How many layers to go on with, when only `after` are whole from `frame` on."""
        if self._changes and (last := self._changes[-1]).after < last.before and frame <= last.frame:
            before = self._changes.pop().before  # the account makes one change of the two
        if self._spend(_Change(frame, before, after)):
            self._broken = True
            if self._spent(frame) >= MOST_CHANGES:
                after = min(after, 1)
                self._changes[-1] = _Change(frame, before, after)
        return after

    def _spend(self, change: _Change) -> bool:
        standing = self._standing_frame <= change.frame <= self._hole_frame + self._clear_frames
        if counts := standing and min(change.before, change.after) < max(self._asks, default=0):
            self._changes = [*self._changes[1 - MOST_CHANGES :], change]
        return counts

    def _spent(self, frame: int) -> int:
        if frame - self._hole_frame > self._clear_frames:
            return 0
        return sum(frame - change.frame < self._window_frames for change in self._changes)
