"""Keeps one picture from taking more airtime than a layer's queue can hold.

On a still scene libvpx refines each layer to its finest quantizer, and would then code the next keyframe,
or the picture after it, just as finely. So each layer gets a floor under its quantizer: for a keyframe, what
the last one showed to fit; for other pictures, a little below the picture before.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.video.libvpx import COARSEST, FINEST

KEYFRAME_S = 0.16
"""The airtime that a keyframe's floor aims for."""
STEPS_TO_HALVE = 10
"""Roughly how many quantizer steps halve a picture's size."""
CUT_FLOOR, LEVELS_A_STEP = 36, 2
REFINE_SHARE, REFINE_STEPS = 0.85, 1
KEYFRAME_REFINE_STEPS = 8

Values = NDArray[np.float64]


class QuantizerFloors:
    def __init__(self, layer_count: int) -> None:
        self._keyframe: Values = np.zeros(layer_count)
        self._other: Values = np.zeros(layer_count)
        self._last: Values = np.zeros(layer_count)

    def floors(self, keyframe: bool) -> list[int]:
        wanted = self._keyframe if keyframe else self._other
        return [min(max(round(floor), FINEST), COARSEST) for floor in wanted.tolist()]

    def cut(self, levels: float) -> None:
        """The next picture shows something else, of which only the mean change in grey is known."""
        self._other = np.maximum(self._other, max(CUT_FLOOR, levels / LEVELS_A_STEP))

    def shrink(self, factors: Values) -> None:
        """Each layer's slots have been divided by this much."""
        steps = STEPS_TO_HALVE * np.log2(factors)
        self._keyframe, self._other = self._keyframe + steps, self._other + steps

    def repeat(self) -> None:
        """A picture was repeated, so the next may refine by two steps."""
        self._other = self._other * REFINE_SHARE - REFINE_STEPS

    def hold(self, crowded: NDArray[np.bool_]) -> None:
        """These layers have a backlog, so their next picture may be no finer than their last."""
        self._other = np.where(crowded, self._last, self._other)

    def learn(self, keyframe: bool, quantizers: Values, airtimes_s: Values) -> None:
        self._last, self._other = quantizers, quantizers * REFINE_SHARE - REFINE_STEPS
        if keyframe:
            steps = np.maximum(STEPS_TO_HALVE * np.log2(airtimes_s / KEYFRAME_S), -KEYFRAME_REFINE_STEPS)
            # What a coarser layer leaves out falls to the layers above it, so they must coarsen with it.
            self._keyframe = quantizers + np.maximum.accumulate(steps)
