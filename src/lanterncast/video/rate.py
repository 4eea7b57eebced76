"""How coarsely one layer codes each picture, to keep to its budget.

A picture that comes out too large is coded again, so nothing has to foresee cuts or noise.
Coarseness is VP9's quantizer up to `COARSEST`. Beyond that the picture itself is made easier.
"""

import math

from lanterncast.video.budget import Budget
from lanterncast.video.vp9 import COARSEST, FINEST

STEPS_TO_HALVE = 8
"""Roughly how many steps of coarseness halve a picture's size."""
FAINTEST = COARSEST + 4 * STEPS_TO_HALVE
GAIN, KEYFRAME_GAIN = 2, 4
"""Steps taken after a picture that was twice or half its aim."""
FINER_STEPS, COARSER_STEPS = 2, 6
"""The most from one picture to the next. A finer picture also pays for sharpening all that came before."""
REFINING_STEPS = 6
"""How much finer than a keyframe the picture after it may be."""
MOST_KEYFRAME_STEPS = 18
"""How much finer than the pictures before it a keyframe may be. Motion soon wipes out any more."""


class Rate:
    def __init__(self, budget: Budget) -> None:
        self.budget = budget
        self._coarseness = 0.0
        self._recent = 1.0
        """The last pictures' sizes against their aims."""
        self._ticks = 1
        """Since the last picture that was coded."""
        self._keyframe_lead, self._keyframe_size = float(STEPS_TO_HALVE), 0
        """How much finer the last keyframe was than the layer below it, and its size."""

    def resize(self, slots: int) -> None:
        self._coarseness += STEPS_TO_HALVE / 2 * math.log2((self.budget.slots or slots) / slots)
        self.budget.resize(slots)

    def first_try(self, keyframe: bool, until: int, below: float) -> float:
        """`below` is the coarseness of the layer below, on which a keyframe's size depends most."""
        if not keyframe:
            return _bounded(self._coarseness)
        lead = self._keyframe_lead
        if self._keyframe_size:
            lead += KEYFRAME_GAIN * min(math.log2(self.budget.aim(keyframe, until) / self._keyframe_size), 1)
        return _bounded(max(below - lead, min(self._coarseness, COARSEST) - MOST_KEYFRAME_STEPS))

    def next_try(
        self, keyframe: bool, until: int, coarseness: float, size: int, attempt: int
    ) -> float | None:
        """None if this one will do. The picture is left as it is until the coarsest quantizer has failed."""
        if size <= (limit := self.budget.limit(keyframe, until)):
            return None
        wanted = _bounded(coarseness + 1.5 * 2**attempt * (1 + STEPS_TO_HALVE * math.log2(size / limit)))
        return min(wanted, COARSEST) if coarseness < COARSEST else wanted

    def coded(self, keyframe: bool, until: int, below: float, coarseness: float, size: int) -> None:
        self.budget.spend(size)
        if keyframe:
            self._keyframe_lead, self._keyframe_size = below - coarseness, size
            self._coarseness, self._recent = (
                max(min(self._coarseness, COARSEST), coarseness - REFINING_STEPS),
                1,
            )
        else:
            self._recent = (self._recent + size / self._ticks / self.budget.aim(False, until - 1)) / 2
            self._coarseness = coarseness + min(
                max(GAIN * math.log2(self._recent), -FINER_STEPS), COARSER_STEPS
            )
        self._ticks = 1

    def repeated(self) -> None:
        self._ticks += 1
        self.budget.spend(0)


def _bounded(coarseness: float) -> float:
    return min(max(coarseness, FINEST), FAINTEST)
