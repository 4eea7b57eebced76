"""Pictures with an encoder's sizes and no content, for simulations. The same seed gives the same pictures."""

import random
from collections.abc import Sequence

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.encoding.budget import Budget
from lanterncast.video.stream.keyframes import KeyframeRequest, KeyframeSchedule
from lanterncast.video.stream.picture import (
    EncodedPicture,
    tick_at,
)

SIZE_SPREAD = 0.5
"""Of a picture's size about its aim, in natural logarithms. A keyframe lies between its aim and its limit."""


class SyntheticSource:
    def __init__(self, radio: Radio, layers: Sequence[Layer], first_frame: int, seed: int = 0) -> None:
        self._radio = radio
        self._random = random.Random(seed)
        self._keyframes = KeyframeSchedule()
        self._tick = tick_at(radio, first_frame) + 1
        self._number = self._tick
        self._whole = tuple(layer.slots for layer in layers)
        self._budgets = [Budget(radio, index) for index in range(len(layers))]

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._keyframes.request(request)

    def pictures(self, frame: int, ladder: Ladder | None = None) -> list[EncodedPicture]:
        """Those that leave the encoder in this frame. None is made for frames that were skipped."""
        first = max(self._tick, tick_at(self._radio, frame - 1) + 1)
        ticks = range(first, tick_at(self._radio, frame) + 1)
        self._tick = max(self._tick, ticks.stop)
        return [self._picture(tick, frame, ladder) for tick in ticks]

    def _picture(self, tick: int, frame: int, ladder: Ladder | None) -> EncodedPicture:
        keyframe = self._keyframes.is_keyframe(tick)
        layers, until = [], self._keyframes.until
        for budget, slots in zip(self._budgets, ladder or self._whole, strict=True):
            budget.resize(slots)
            aim, limit = budget.aim(keyframe, until), budget.limit(keyframe, until)
            if keyframe:
                size = self._random.uniform(aim, limit)
            else:
                size = min(aim * self._random.lognormvariate(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD), limit)
            layers.append(self._random.randbytes(round(size)))
            budget.spend(round(size))
        self._number += 1
        return EncodedPicture(self._number - 1, frame, keyframe, layers, ladder)
