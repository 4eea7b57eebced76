"""Moments into layers that fit their slots.

libvpx holds each layer to its rate as far as its coarsest quantizer allows. Noise needs more than that, so
the encoder fades a picture's fine detail when it looks like noise, or while some layer's backlog is growing.
"""

import os
from collections.abc import Sequence

import av
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video import slices, vp9
from lanterncast.video.bursts import QuantizerFloors, Values
from lanterncast.video.libvpx import Vp9Encoder
from lanterncast.video.packets import BUSY_SLOTS, OF_SLOTS
from lanterncast.video.pattern import Picture
from lanterncast.video.picture import PICTURES_PER_S, TARGET_SHARE, budget_bytes_per_s
from lanterncast.video.sizes import Size, check_layers, layer_sizes

MAX_THREADS = 4
KEYFRAME_TRIES = 3
MIN_LAYER_KBPS = 40
CROWDED_S, CLEAR_S = 0.27, 0.15
"""Backlogs above which detail fades, and below which it returns."""
MAX_OWED_S, MAX_BOOST = 0.4, 0.06
"""The boost keeps a layer under the share of its slots that may be busy."""
CUT_LEVELS = 3
"""How far the mean change between two pictures must leap, in grey levels, to count as a cut."""
MAX_NOVELTY = 25
"""In grey levels. Camera pictures stay well below it; noise is faded down to it before it can do harm."""


def check_encodable(radio: Radio, layers: Sequence[Layer]) -> None:
    check_layers(layers)
    for number, layer in enumerate(layers, 1):
        if (kbps := budget_bytes_per_s(radio, layer) / 125) < MIN_LAYER_KBPS:
            raise UserError(
                f"layer {number}'s slots carry {kbps:.0f} kbps; video needs {MIN_LAYER_KBPS} or more"
            )


class Encoder:
    def __init__(self, radio: Radio, layers: Sequence[Layer], sound_bytes_per_s: float = 0) -> None:
        check_encodable(radio, layers)
        self._sizes = layer_sizes(layers)
        self._budgets = np.array([budget_bytes_per_s(radio, layer) for layer in layers])
        self._backlogs_s = np.zeros(len(layers))
        self._floors = QuantizerFloors(len(layers))
        self._detail = 1.0
        self._ticks = 1
        self._change = 0.0
        self._sample = np.zeros((1, 1), np.int16)
        self._slot_bytes_per_s = budget_bytes_per_s(radio, Layer(1, 1))
        self._other_bytes = np.zeros(len(layers))
        self._other_bytes[0] = sound_bytes_per_s / PICTURES_PER_S + 5
        self._tick = 0
        self._owed_s = np.zeros(len(layers))
        self._vp9 = Vp9Encoder(self._sizes, self._kbps(), min(MAX_THREADS, len(os.sched_getaffinity(0))))

    def encode(self, picture: Picture, keyframe: bool) -> list[bytes]:
        self._look_ahead(picture)
        if self._detail < 1:
            picture = _faded(picture, self._sizes[-1], self._detail)
        for _ in range(KEYFRAME_TRIES if keyframe else 1):  # a keyframe forgets all, so it can be made again
            self._vp9.set_floors(self._floors.floors(keyframe))
            frames = vp9.split_superframe(self._vp9.encode(picture, keyframe, self._ticks))
            self._floors.learn(keyframe, self._vp9.quantizers(), self._airtimes_s(frames))
            if self._airtimes_s(frames).max() <= CROWDED_S:
                break
        if vp9.is_key_frame(frames[0]) != keyframe:
            raise RuntimeError("libvpx did not keep to the keyframe schedule")
        if not keyframe:  # which has a size of its own, and leaves a repeated picture's bytes to the next
            self._ticks = 1
        layers = [
            slices.pack_layer(frame, size.width) for frame, size in zip(frames, self._sizes, strict=True)
        ]
        return self._finish(layers, keyframe)

    def repeat(self) -> list[bytes]:
        """The last picture again. It takes no time; the next one gets its bytes."""
        self._ticks += 1
        self._floors.repeat()
        layers = [slices.pack_repeat(layer) for layer in range(1, len(self._sizes) + 1)]
        return self._finish(layers, keyframe=False)

    def close(self) -> None:
        self._vp9.close()

    def set_ladder(self, ladder: Ladder) -> None:
        budgets = np.array(ladder) * self._slot_bytes_per_s
        if (budgets != self._budgets).any():
            self._floors.shrink(self._budgets / budgets)
            self._budgets = budgets
            self._vp9.set_rates(self._kbps())

    def count_replayed(self, layers: list[bytes]) -> None:
        """These were sent in place of a picture of its own."""
        self._follow_backlogs(layers, keyframe=True)

    def _kbps(self) -> list[int]:
        share = TARGET_SHARE * (1 + self._owed_s / MAX_OWED_S * MAX_BOOST)
        rates = self._budgets * share - (self._other_bytes + 2) * PICTURES_PER_S
        return [round(rate / 125) for rate in rates]

    def _finish(self, layers: list[bytes], keyframe: bool) -> list[bytes]:
        self._follow_backlogs(layers, keyframe)
        self._follow_shares(layers)
        return layers

    def _airtimes_s(self, layers: list[bytes]) -> Values:
        sizes = [len(layer) for layer in layers] + self._other_bytes
        return np.asarray(sizes / self._budgets * OF_SLOTS / BUSY_SLOTS)

    def _look_ahead(self, picture: Picture) -> None:
        """Spots cuts, and noise: what neither a pixel's neighbour nor the last picture predicts."""
        step = self._sizes[-1].width // self._sizes[0].width
        sample = picture[: self._sizes[-1].height : 4 * step, ::step].astype(np.int16)
        change = float(np.abs(sample - self._sample).mean())
        if change > CUT_LEVELS + 2 * self._change:
            self._floors.cut(change)
        self._sample, self._change = sample, max(change, 0.8 * self._change)
        novelty = min(change, float(np.abs(np.diff(sample)).mean()))
        self._detail = min(self._detail, MAX_NOVELTY / max(novelty, 1))

    def _follow_shares(self, layers: list[bytes]) -> None:
        """libvpx soon forgets what it left unspent, so a layer that is owed bytes is given a higher rate."""
        spent_s = self._airtimes_s(layers) * BUSY_SLOTS / OF_SLOTS / TARGET_SHARE
        self._owed_s = np.clip(self._owed_s + 1 / PICTURES_PER_S - spent_s, 0, MAX_OWED_S)
        self._tick += 1
        if self._tick % PICTURES_PER_S == 0:
            self._vp9.set_rates(self._kbps())

    def _follow_backlogs(self, layers: list[bytes], keyframe: bool) -> None:
        airtimes_s = self._airtimes_s(layers)
        self._backlogs_s = np.clip(self._backlogs_s - 1 / PICTURES_PER_S, 0, 2 * CROWDED_S) + airtimes_s
        self._floors.hold(self._backlogs_s > CLEAR_S)
        excess = (airtimes_s * PICTURES_PER_S)[self._backlogs_s > CROWDED_S].max(initial=0)
        if excess > 1 and not keyframe:
            self._detail = max(self._detail * max(0.85 / excess**0.5, 0.4), 0.02)
        elif self._backlogs_s.max() < CLEAR_S:
            self._detail = min(self._detail * 1.04, 1)


def _faded(picture: Picture, size: Size, detail: float) -> Picture:
    """Part of the way from a heavy blur to the picture itself."""
    frame = av.VideoFrame.from_ndarray(picture, "yuv420p")
    blur = frame.reformat(8, 4, interpolation="AREA").reformat(*size).to_ndarray().astype(np.int16)
    return (blur + ((picture - blur) * np.int16(detail * 128) >> 7)).astype(np.uint8)
