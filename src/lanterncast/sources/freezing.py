"""Telling a camera that has frozen from a picture that is meant to be still.

A sender may go on sending its camera's last picture. A feed counts as frozen if it moved in nearly every
picture, and then stopped dead with no sound. Slides do not move so, and a speaker over a still is not silent.
One that has only just been frozen needs to show no motion first, or a twitch would clear it for good.
"""

from collections import deque

import numpy as np
from numpy.typing import NDArray

from lanterncast.record.shows import Shows
from lanterncast.sources.media import Moment
from lanterncast.stream.picture import PICTURES_PER_S

STILL_TICKS = PICTURES_PER_S
MOVING_TICKS = 2 * PICTURES_PER_S
RELAPSE_TICKS = 5 * PICTURES_PER_S
STRAY_SHARE = 0.25
"""Of the pictures in either span. The sender's encoder goes on refining a still, and sends keyframes."""
MOVED_LEVELS = 0.1
"""The mean change of brightness from one picture to the next."""
CHANGED_LEVELS, CHANGED_SHARE = 24, 0.002
"""A change of content, as against one of coding: so much, in such a share of the picture."""
SILENT_SAMPLE = 16
"""-66 dB of full scale, which is below a live microphone's noise."""

_STEP = 4


class Freezing:
    def __init__(self) -> None:
        self.frozen = False
        self._moved: deque[bool | None] = deque(maxlen=MOVING_TICKS + STILL_TICKS)
        """None for a picture that only fills in for a slower rate."""
        self._last: NDArray[np.int16] | None = None
        self._anchor: NDArray[np.int16] | None = None
        self._quiet_ticks = self._suspect_ticks = 0
        self._has_stirred = False

    def suspect(self) -> None:
        """Another head-end saw it freeze. That holds unless this one has seen a sign of life."""
        if not self._has_stirred:
            self.frozen, self._quiet_ticks = True, STILL_TICKS

    def see(self, moment: Moment) -> None:
        luma = moment.picture[: len(moment.picture) * 2 // 3 : _STEP, ::_STEP].astype(np.int16)
        moved = self._last is not None and bool(np.abs(luma - self._last).mean() > MOVED_LEVELS)
        self._moved.append(moved if moment.shows == Shows.NEW else None)
        self._last, self._quiet_ticks = luma, self._quiet_ticks + 1
        self._anchor = luma if self._anchor is None else self._anchor
        if (np.abs(luma - self._anchor) > CHANGED_LEVELS).mean() > CHANGED_SHARE:
            self._anchor, self._quiet_ticks = luma, 0
        if moment.sound is not None and moment.sound.std() > SILENT_SAMPLE:
            self._quiet_ticks = 0
        self._has_stirred |= not self._quiet_ticks
        self._suspect_ticks = RELAPSE_TICKS if self.frozen else max(self._suspect_ticks - 1, 0)
        moves = list(self._moved)
        before, since = _share(moves[:-STILL_TICKS]), _share(moves[-STILL_TICKS:])
        was_moving = len(moves) == self._moved.maxlen and before > 1 - STRAY_SHARE
        if self._quiet_ticks < STILL_TICKS or since > 1 - STRAY_SHARE:
            self.frozen = False
        elif (was_moving or self._suspect_ticks) and since < STRAY_SHARE:
            self.frozen = True


def _share(moves: list[bool | None]) -> float:
    return moves.count(True) / max(len(moves) - moves.count(None), 1)
