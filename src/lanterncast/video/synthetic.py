"""Pictures with an encoder's sizes and no content, for simulations. The same seed gives the same pictures."""

import random
from collections.abc import Sequence

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.picture import (
    PICTURES_PER_S,
    TARGET_SHARE,
    EncodedPicture,
    KeyframeSchedule,
    budget_bytes_per_s,
    tick_at,
)

KEYFRAME_SIZES = (3.0, 6.0)
"""The range of a keyframe's size, in average pictures."""
SIZE_SPREAD = 0.15
PAYBACK_PICTURES = 10


class SyntheticSource:
    def __init__(self, radio: Radio, layers: Sequence[Layer], first_frame: int, seed: int = 0) -> None:
        self._radio = radio
        self._random = random.Random(seed)
        self._keyframes = KeyframeSchedule()
        self._tick = tick_at(radio, first_frame) + 1
        self._number = self._tick
        self._whole = tuple(layer.slots for layer in layers)
        self._slot_bytes = budget_bytes_per_s(radio, Layer(1, 1)) * TARGET_SHARE / PICTURES_PER_S
        self._debts = [0.0] * len(layers)

    def request_keyframe(self) -> None:
        self._keyframes.request()

    def pictures(self, frame: int, ladder: Ladder | None = None) -> list[EncodedPicture]:
        """Those that leave the encoder in this frame. None is made for frames that were skipped."""
        first = max(self._tick, tick_at(self._radio, frame - 1) + 1)
        ticks = range(first, tick_at(self._radio, frame) + 1)
        self._tick = max(self._tick, ticks.stop)
        return [self._picture(tick, frame, ladder) for tick in ticks]

    def _picture(self, tick: int, frame: int, ladder: Ladder | None) -> EncodedPicture:
        keyframe = self._keyframes.is_keyframe(tick)
        layers = []
        for index, slots in enumerate(ladder or self._whole):
            if keyframe:
                share = self._random.uniform(*KEYFRAME_SIZES)
            else:
                share = self._random.gauss(1 - self._debts[index] / PAYBACK_PICTURES, SIZE_SPREAD)
            share = max(share, 0.1)
            self._debts[index] += share - 1
            layers.append(self._random.randbytes(round(slots * self._slot_bytes * share)))
        self._number += 1
        return EncodedPicture(self._number - 1, frame, keyframe, layers, ladder)
