"""Pictures into layers that fit their slots.

Each layer has a VP9 encoder and a thread of its own, so the layers work on different pictures at once.

Invariant: a layer is predicted only from its own last picture and from this picture as the layer below
decodes it, and at a keyframe only from the latter. So a viewer may lose layers at any picture, and gain them
at any keyframe.
"""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import av
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video import slices, vp9
from lanterncast.video.budget import Budget
from lanterncast.video.libvpx import Vp9Encoder
from lanterncast.video.pattern import Picture
from lanterncast.video.picture import PICTURES_PER_S, budget_bytes_per_s
from lanterncast.video.rate import Rate
from lanterncast.video.sizes import Size, check_layers, picture_size
from lanterncast.video.vp9 import COARSEST

MIN_LAYER_KBPS = 40
TRIES = 4
CAREFUL_SPEEDS, QUICK_SPEEDS = (8, 8, 7, 7, 7), (9, 9, 9, 9, 7)
"""libvpx's speed for each layer. Above 7 it seldom looks at the layer below, which a thinned one needs."""
KEYFRAME_SPEED = 8
STEPS_TO_HALVE_DETAIL = 6


class Job(NamedTuple):
    picture: Picture
    keyframe: bool
    until: int
    """As `KeyframeSchedule.until`."""
    ladder: Ladder
    quick: bool = False


class Coded(NamedTuple):
    data: bytes
    decoded: Picture
    coarseness: float


def check_encodable(radio: Radio, layers: Sequence[Layer]) -> None:
    check_layers(layers)
    for number, layer in enumerate(layers, 1):
        if (kbps := budget_bytes_per_s(radio, layer) / 125) < MIN_LAYER_KBPS:
            raise UserError(
                f"layer {number}'s slots carry {kbps:.0f} kbps; video needs {MIN_LAYER_KBPS} or more"
            )


class Encoder:
    """Every call returns at once, with a future for each layer. Pictures are finished in the order given."""

    def __init__(self, radio: Radio, layers: Sequence[Layer], sound_bytes_per_s: float = 0) -> None:
        check_encodable(radio, layers)
        base_bytes = sound_bytes_per_s / PICTURES_PER_S + slices.BASE_BYTES
        self._layers = [
            (
                _LayerEncoder(index, picture_size(layers), radio, 0 if index else base_bytes),
                ThreadPoolExecutor(1, f"layer-{index + 1}"),
            )
            for index in range(len(layers))
        ]

    def encode(self, job: Job) -> list[Future[Coded]]:
        futures: list[Future[Coded]] = []
        for layer, thread in self._layers:
            futures.append(thread.submit(layer.encode, job, futures[-1] if futures else None))
        return futures

    def repeat(self, ladder: Ladder) -> list[Future[Coded]]:
        """The last picture again. It takes no time, and the next one gets its bytes."""
        return [thread.submit(layer.repeat, ladder) for layer, thread in self._layers]

    def replay(self, stored: list[bytes], ladder: Ladder) -> list[Future[Coded]]:
        """Counts a picture that was encoded earlier. Only a keyframe can be encoded after it."""
        pairs = zip(self._layers, stored, strict=True)
        return [thread.submit(layer.replay, data, ladder) for (layer, thread), data in pairs]

    def close(self) -> None:
        for layer, thread in self._layers:
            thread.shutdown()
            layer.close()


class _LayerEncoder:
    def __init__(self, index: int, size: Size, radio: Radio, other_bytes: float) -> None:
        self._index, self._size = index, size
        self._rate = Rate(Budget(radio, index, other_bytes))
        self._vp9 = Vp9Encoder(size)
        self._last = Coded(b"", np.zeros(0, np.uint8), 0)

    def encode(self, job: Job, lower: Future[Coded] | None) -> Coded:
        below = lower.result() if lower else None
        self._rate.resize(job.ladder[self._index])
        start = min(below.coarseness, COARSEST) if below else COARSEST
        wanted = self._rate.first_try(job.keyframe, job.until, start)
        for attempt in range(TRIES):
            coded = self._try(job, below, wanted, attempt)
            if (
                again := self._rate.next_try(job.keyframe, job.until, wanted, len(coded.data), attempt)
            ) is None:
                break
            wanted = again
        self._rate.coded(job.keyframe, job.until, start, coded.coarseness, len(coded.data))
        self._last = coded
        return coded

    def repeat(self, ladder: Ladder) -> Coded:
        self._rate.resize(ladder[self._index])
        self._rate.repeated()
        return self._last._replace(data=slices.pack_repeat(self._index + 1))

    def replay(self, data: bytes, ladder: Ladder) -> Coded:
        self._rate.resize(ladder[self._index])
        self._rate.budget.spend(len(data))
        return self._last._replace(data=data)

    def close(self) -> None:
        self._vp9.close()

    def _try(self, job: Job, below: Coded | None, coarseness: float, attempt: int) -> Coded:
        """Past the coarsest quantizer, the picture is moved towards one that costs nothing."""
        own, picture, beyond = self._index, job.picture, max(round(coarseness) - COARSEST, 0)
        speeds = QUICK_SPEEDS if job.quick or attempt else CAREFUL_SPEEDS
        self._vp9.set_effort(round(coarseness) - beyond, KEYFRAME_SPEED if job.keyframe else speeds[own])
        if below is None and job.keyframe:
            frame = self._vp9.encode_keyframe(_blurred(picture, self._size, beyond))
        elif below and (job.keyframe or beyond):
            frame = self._vp9.encode(_blended(picture, below.decoded, beyond), below.decoded, None)
            frame = vp9.with_buffers(frame, own, own - 1, own - 1)
        else:
            last = self._last.decoded
            frame = self._vp9.encode(
                _blended(picture, last, beyond), last if attempt else None, below.decoded if below else None
            )
            frame = vp9.with_buffers(frame, own, own, max(own - 1, 0))
        return Coded(slices.pack_layer(frame, self._size.width), self._vp9.decoded(), coarseness)


def _blended(picture: Picture, reference: Picture, steps: int) -> Picture:
    if not steps:
        return picture
    share = np.int16(128 * 0.5 ** (steps / STEPS_TO_HALVE_DETAIL))
    return np.asarray(reference + ((picture.astype(np.int16) - reference) * share + 64 >> 7), np.uint8)


def _blurred(picture: Picture, size: Size, steps: int) -> Picture:
    if not steps:
        return picture
    width, height = (2 * max(round(side / 4 * 0.5 ** (steps / STEPS_TO_HALVE_DETAIL)), 2) for side in size)
    small = av.VideoFrame.from_ndarray(picture, "yuv420p").reformat(
        width, height, interpolation="AREA", threads=1
    )
    return np.ascontiguousarray(small.reformat(*size, threads=1).to_ndarray(), np.uint8)
