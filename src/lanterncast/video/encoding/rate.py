"""How coarsely one layer codes each picture, to keep to its budget.

A picture that comes out too large is coded again, so nothing has to foresee cuts or noise.
Coarseness stands for VP9's quantizer up to `COARSEST`. Beyond that the picture itself is made easier.
"""

import math

from lanterncast.video.encoding.budget import Budget
from lanterncast.video.stream.vp9 import COARSEST, FINEST

TRIES = 4
STEPS_TO_HALVE = 8
"""Roughly how many steps of coarseness halve a picture's size."""
SHARPEST, FAINTEST = -6, COARSEST + 4 * STEPS_TO_HALVE
GAIN, KEYFRAME_GAIN = 2, 6
"""Steps taken after a picture that was twice or half its aim."""
FINER_STEPS, COARSER_STEPS = 2, 6
"""The most from one picture to the next. A finer picture also pays for sharpening all that came before."""
REFINING_STEPS = 6
"""How much finer than a keyframe the picture after it may be."""
MOST_KEYFRAME_STEPS = 15
"""How much finer than the pictures before it a keyframe may be. Motion soon wipes out any more."""

_KNEE, _STEPS_TO_DOUBLE, _OFFSET = 24, 9.3, 1.75
"""VP9's step doubles every so many quantizers above the knee. Below, it is quantizer plus an offset."""


def quantizer(coarseness: float) -> int:
    if coarseness < _KNEE:
        coarseness = (_KNEE + _OFFSET) * 2 ** ((coarseness - _KNEE) / _STEPS_TO_DOUBLE) - _OFFSET
    return min(max(round(coarseness), FINEST), COARSEST)


def next_try(coarseness: float, excess: float, attempt: int) -> float:
    """After a picture of `excess` times its limit. The coarsest quantizer is tried before any beyond."""
    wanted = _bounded(coarseness + 1.5 * 2**attempt * (1 + STEPS_TO_HALVE * math.log2(excess)))
    return min(wanted, COARSEST) if coarseness < COARSEST else wanted


class KeyframeRate:
    """A keyframe's size depends most on how much finer it is than the layer below: its lead."""

    def __init__(self, is_base: bool) -> None:
        self._is_base, self._lead, self._size = is_base, float(STEPS_TO_HALVE), 0

    def first_try(self, aim: float, below: float) -> float:
        """A small lead over a real layer adds next to nothing, so there each step counts for more."""
        gain = KEYFRAME_GAIN if self._is_base else min(max(self._lead / 2, 2), KEYFRAME_GAIN)
        change = gain * min(math.log2(aim / self._size), 3) if self._size else 0
        return _bounded(below - self._lead - change)

    def coded(self, below: float, coarseness: float, size: int) -> None:
        self._lead, self._size = below - coarseness, size


class Rate:
    def __init__(self, budget: Budget) -> None:
        self.budget = budget
        self._coarseness: float = SHARPEST
        self._has_coded = False
        self._recent = 1.0
        """The last pictures' sizes against their aims."""
        self._ticks = 1
        """Since the last picture that was coded."""

    def keyframe_near(self, coarseness: float) -> float:
        """The nearest that is no coarser than the pictures before it, nor finer than is of use."""
        before = min(self._coarseness, COARSEST)
        coarseness = min(coarseness, before if self._has_coded else COARSEST)
        return max(coarseness, before - MOST_KEYFRAME_STEPS)

    def resize(self, slots: int) -> None:
        self._coarseness += STEPS_TO_HALVE / 2 * math.log2((self.budget.slots or slots) / slots)
        self.budget.resize(slots)

    def first_try(self) -> float:
        return _bounded(self._coarseness)

    def coded(self, keyframe: bool, until: int, coarseness: float, size: int, besides: int = 0) -> None:
        """The last are bytes that this coarseness did not cause."""
        self.budget.spend(size + besides)
        if keyframe:
            self._coarseness = max(min(self._coarseness, COARSEST), coarseness - REFINING_STEPS)
            self._recent = 1
        else:
            self._recent = (self._recent + size / self._ticks / self.budget.aim(False, until - 1)) / 2
            self._coarseness = coarseness + min(
                max(GAIN * math.log2(self._recent), -FINER_STEPS), COARSER_STEPS
            )
        self._ticks, self._has_coded = 1, True

    def repeated(self) -> None:
        self._ticks += 1
        self.budget.spend(0)


def _bounded(coarseness: float) -> float:
    return min(max(coarseness, SHARPEST), FAINTEST)
