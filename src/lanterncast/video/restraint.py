"""Holds back a layer that standing loss keeps breaking.

Invariant: a layer above the base that loss has broken twice within a minute stays out until the first break
is a minute old, or the loss is over. Of the four changes allowed, too few are left for a rise and a fall.

A break counts only if nothing is being done about it. It is free while the loss is new, near a switch of
epoch, and if the layer stopped altogether, so that a failure and its repair hold no layer back.
"""

from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.video.picture import LATE_S

WINDOW_S = 60 + LATE_S
"""A minute, and the most by which a change can be misdated."""
SETTLE_S = 5.0
"""Loss is standing once holes have kept turning up for this long."""
CLEAR_S = 3.0
"""With no hole for this long, it is over."""
NEAR_S = 2 * LATE_S


class _Break(NamedTuple):
    frame: int
    layers: range


class Restraint:
    def __init__(self, radio: Radio, layer_count: int, asks: Sequence[int]) -> None:
        """`asks` is read as it changes. A break above them all is seen by nobody."""
        self._top, self._asks = layer_count, asks
        self._window_frames, self._near_frames = radio.frames(WINDOW_S), radio.frames(NEAR_S)
        self._settle_frames, self._clear_frames = radio.frames(SETTLE_S), radio.frames(CLEAR_S)
        self._breaks: list[_Break] = []
        self._over_frame = -1
        self._counts_from = 0

    def hole(self, frame: int) -> None:
        if frame > self._over_frame:
            self._breaks, self._counts_from = [], frame + self._settle_frames
        self._over_frame = frame + self._clear_frames

    def excuse(self, start: int, end: int) -> None:
        """Breaks in or near these frames have a cause other than standing loss."""
        self._breaks = [each for each in self._breaks if each.frame < start - self._near_frames]
        self._counts_from = max(self._counts_from, end + self._near_frames)

    def stopped(self, layer: int, since_frame: int, frame: int) -> None:
        """A layer is back after a silence, which matters only if that broke it."""
        if any(
            layer in each.layers and each.frame >= since_frame - self._near_frames for each in self._breaks
        ):
            self.excuse(since_frame, frame)

    def fall(self, before: int, after: int, frame: int) -> None:
        if 0 < after < max(self._asks, default=0) and self._counts_from <= frame <= self._over_frame:
            self._breaks = [*self._recent(frame), _Break(frame, range(after + 1, before + 1))]

    def ceiling(self, frame: int) -> int:
        """The most layers to which a keyframe may rise."""
        broken = [layer for each in self._recent(frame) for layer in each.layers]
        return min((layer - 1 for layer in broken if broken.count(layer) > 1), default=self._top)

    def _recent(self, frame: int) -> list[_Break]:
        if frame > self._over_frame:
            return []
        return [each for each in self._breaks if frame - each.frame < self._window_frames]
