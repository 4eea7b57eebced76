"""Telling a camera that has frozen from a picture that is meant to be still.

A sender may go on sending its camera's last picture. A feed counts as frozen if it moved steadily, has
since shown neither a change nor a sound, and now stands. Its encoder may take seconds to come to that. Slides
do not move so, and a speaker over a still is not silent.
One that has only just been frozen needs to show no motion first, or a twitch would clear it for good.
"""

from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from lanterncast.record.shows import Shows
from lanterncast.video.sources.media import Moment
from lanterncast.video.stream.picture import PICTURES_PER_S

STILL_TICKS = PICTURES_PER_S
MOVING_TICKS = 2 * PICTURES_PER_S
RELAPSE_TICKS = 5 * PICTURES_PER_S
SLOWEST_TICKS = PICTURES_PER_S // 5
"""Between the new pictures of a slow camera, whose sender repeats them."""
STRAY_SHARE = 0.25
"""Of the pictures in either span. The sender's encoder goes on refining a still, and sends keyframes."""
MOVED_LEVELS, SAME_LEVELS = 0.1, 0.03
"""The mean change of brightness from one picture to the next."""
CHANGED_LEVELS, CHANGED_SHARE = 24, 0.002
"""A change of content, as against one of coding: so much, in such a share of the picture."""
SILENT_SAMPLE = 16
"""-66 dB of full scale, which is below a live microphone's noise."""

_STEP = 4


class Freezing:
    def __init__(self) -> None:
        self.frozen = False
        self._moved: deque[bool | None] = deque(maxlen=MOVING_TICKS)
        """None for a picture that only fills in for a slower rate."""
        self._last: NDArray[np.int16] | None = None
        self._anchor: NDArray[np.int16] | None = None
        self._changing: deque[bool] = deque(maxlen=MOVING_TICKS)
        self._pace = 0.0
        """The share of its pictures that moved, if its last sign of life was steady motion."""
        self._quiet_ticks = self._suspect_ticks = self._same_ticks = 0
        self._unchanged_ticks = SLOWEST_TICKS
        self._has_stirred = False

    def suspect(self) -> None:
        """Another head-end saw it freeze. That holds unless this one has seen a sign of life."""
        if not self._has_stirred:
            self.frozen, self._quiet_ticks = True, STILL_TICKS

    def see(self, moment: Moment) -> None:
        luma = moment.picture[: len(moment.picture) * 2 // 3 : _STEP, ::_STEP].astype(np.int16)
        levels = 0 if self._last is None else float(np.abs(luma - self._last).mean())
        self._same_ticks = self._same_ticks + (moment.shows == Shows.NEW) if levels < SAME_LEVELS else 0
        self._moved.append(levels > MOVED_LEVELS if moment.shows == Shows.NEW else None)
        self._last, self._quiet_ticks = luma, self._quiet_ticks + 1
        luma = (
            luma[1:, 1:] + luma[1:, :-1] + luma[:-1, 1:] + luma[:-1, :-1]
        ) // 4  # A keyframe redraws grain.
        self._anchor = luma if self._anchor is None else self._anchor
        self._unchanged_ticks += 1
        if (np.abs(luma - self._anchor) > CHANGED_LEVELS).mean() > CHANGED_SHARE:
            self._anchor, self._quiet_ticks, self._unchanged_ticks = luma, 0, 0
        self._changing.append(self._unchanged_ticks < SLOWEST_TICKS)
        if moment.sound is not None and moment.sound.std() > SILENT_SAMPLE:
            self._quiet_ticks = 0
        self._has_stirred |= not self._quiet_ticks
        self._suspect_ticks = RELAPSE_TICKS if self.frozen else max(self._suspect_ticks - 1, 0)
        self._judge(list(self._moved))

    def _judge(self, moves: list[bool | None]) -> None:
        lately, since = _share(moves), _share(moves[-STILL_TICKS:])
        is_moving = len(moves) == MOVING_TICKS and max(lately, _share(self._changing)) > 1 - STRAY_SHARE
        if is_moving:
            self._pace = max(self._pace, lately)
        elif not self._quiet_ticks:
            self._pace = 0
        pace = self._pace or bool(self._suspect_ticks)
        if self._quiet_ticks < STILL_TICKS or min(lately, since) > (1 - STRAY_SHARE) * pace:
            self.frozen = False
        elif since < STRAY_SHARE * pace or (pace and self._same_ticks > 2 * SLOWEST_TICKS):
            self.frozen = True
            self._moved += [False] * MOVING_TICKS * (not self._suspect_ticks)


def _share(moves: Sequence[bool | None]) -> float:
    return moves.count(True) / max(len(moves) - moves.count(None), 1)
