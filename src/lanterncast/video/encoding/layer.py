"""One layer's encoder.

Invariant: a frame is predicted from just what a viewer of this layer has decoded since the last keyframe. So
such a viewer sees exactly what the encoder saw. One who falls to this layer between keyframes predicts from a
sharper picture, and until the next sees something about as good, though not the same.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import NamedTuple

import av
import numpy as np

from lanterncast.model.plan import Ladder
from lanterncast.video.encoding import tint
from lanterncast.video.encoding.budget import KEYFRAME_SLACK, Budget
from lanterncast.video.encoding.easing import blurred, in_part
from lanterncast.video.encoding.libvpx import Vp9Encoder
from lanterncast.video.encoding.rate import SHARPEST, TRIES, KeyframeRate, Rate, next_try, quantizer
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.stream import slices, vp9
from lanterncast.video.stream.chains import touches_up
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.vp9 import COARSEST

SPEED, CAREFUL_SPEED, KEYFRAME_SPEED, DRAFT_SPEED = 9, 6, 8, 5
"""libvpx's speeds. Care goes to the first layer of the last chain, whose motion all above it use."""

QUICK_AND_BLURRED = 46
"""The quantizer of a quick keyframe that must be blurred. At the coarsest, its colours would run."""

_NOTHING = np.zeros(0, np.uint8)


class Coded(NamedTuple):
    data: bytes
    decoded: Picture
    """Empty for a touch-up, from which no encoder predicts."""
    coarseness: float
    frames: tuple[bytes, ...] = ()
    """All that this layer's viewers decode for this picture."""


class Job(NamedTuple):
    picture: Picture
    keyframe: bool
    until: int
    """As `KeyframeSchedule.until`."""
    ladder: Ladder
    quick: bool = False
    draft: Future[Coded] | None = None
    """The base of this picture as a keyframe, if that was foreseen."""


class LayerEncoder:
    def __init__(self, index: int, size: Size, budget: Budget) -> None:
        self._index, self._size = index, size
        self._rate, self._keyframes = Rate(budget), KeyframeRate(is_base=not index)
        self._vp9 = Vp9Encoder(size)
        self.keyframe_coarseness = 0.0
        self._last = self._held = Coded(b"", _NOTHING, 0)
        """The last picture, and the last that libvpx made. They differ after a draft or a failed try."""
        self._viewer: _Viewer | None = None
        """Only while the layer touches up."""
        self._mendings: Iterator[bool] = iter(())
        """For each picture after a quick keyframe of the base, whether its tint is to be mended there."""
        self._flat = False
        """libvpx has missed a block since the last keyframe."""

    def encode(self, job: Job, lower: Future[Coded] | None) -> Coded:
        rate = self._rate
        rate.resize(job.ladder[self._index])
        limit = rate.budget.limit(job.keyframe, job.until)
        if job.keyframe:
            self._flat, self._mendings = False, iter(())
            self._viewer = _Viewer() if touches_up(job.ladder)[self._index] else None
            coded = self._keyframe(job, lower.result() if lower else None, limit)
            self.keyframe_coarseness = coded.coarseness
        else:
            limit = limit if lower else rate.budget.limit_before_keyframe(job.until)  # a draft cannot shrink
            start = self._viewer.after(lower.result()) if lower and self._viewer else self._last
            coded = _fitted(partial(self._predicted, job, start), rate.first_try(), limit)
            if next(self._mendings, False):
                return self._mend(job, coded, limit)
        if self._viewer:
            self._viewer.unseen += coded.frames if job.keyframe else coded.frames[-1:]
        rate.coded(job.keyframe, job.until, coded.coarseness, len(coded.data))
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

    def _mend(self, job: Job, plain: Coded, limit: float) -> Coded:
        """The same picture again with its true colours, if that fits. The rate goes by the plain one."""
        coded, true = plain, tint.mended(plain.decoded, job.picture, self._size)
        if true is not None:
            code = partial(self._predicted, job._replace(picture=true), self._last)
            coded = next((each for each in map(code, tint.QUANTIZERS) if len(each.data) <= limit), plain)
            if coded.coarseness == tint.QUANTIZERS[0] and coded is not plain and self._is_tinted(coded, job):
                coded = finer if len((finer := code(tint.FINER_QUANTIZER)).data) <= limit else coded
        if true is None or coded is not plain:
            self._mendings = iter(())
        self._rate.coded(
            False, job.until, plain.coarseness, len(plain.data), len(coded.data) - len(plain.data)
        )
        self._last = coded
        return coded

    def _is_tinted(self, coded: Coded, job: Job) -> bool:
        return tint.mended(coded.decoded, job.picture, self._size) is not None

    def _keyframe(self, job: Job, below: Coded | None, limit: float) -> Coded:
        if below is None and job.draft and len((draft := job.draft.result()).data) <= limit:
            return draft
        if below is None:
            code = partial(
                _standing_alone, self._vp9, job.picture, self._size, KEYFRAME_SPEED, QUICK_AND_BLURRED
            )
            self._held, self._mendings = _fitted_alone(code, self._keyframes, limit), iter(tint.TRIED_AT)
            return self._held
        wanted = self._keyframes.first_try(limit / KEYFRAME_SLACK, below.coarseness)
        coded = _fitted(partial(self._predicted, job, below), self._rate.keyframe_near(wanted), limit)
        self._keyframes.coded(below.coarseness, coded.coarseness, len(coded.data))
        return coded

    def _predicted(self, job: Job, start: Coded, coarseness: float) -> Coded:
        """Past the coarsest quantizer, only part of the picture is coded."""
        needs_below, beyond = start is not self._last, max(round(coarseness) - COARSEST, 0)
        careful = not (job.quick or needs_below) and all(touches_up(job.ladder)[self._index + 1 :])
        speed = KEYFRAME_SPEED if job.keyframe else CAREFUL_SPEED if careful else SPEED
        self._vp9.set_effort(quantizer(coarseness), speed)
        picture, deblock = (
            in_part(job.picture, start.decoded, self._size, beyond),
            job.keyframe or not needs_below,
        )
        frame = self._vp9.encode(
            picture, None if start is self._held else start.decoded, deblock, flat=self._flat
        )
        if not self._flat and self._vp9.has_missed_a_block(picture):
            self._flat = True
            frame = self._vp9.encode(picture, start.decoded, deblock, flat=True)
        frame = vp9.in_layer(frame, self._index + 1, needs_below)
        frames = (*start.frames, frame) if needs_below else (frame,)
        data = slices.pack_layer(frame, self._size.width)
        decoded = _NOTHING if needs_below and not job.keyframe else self._vp9.decoded()
        self._held = Coded(data, decoded, coarseness, frames)
        return self._held


class _Viewer:
    """A decoder that is given what the viewers of one layer are."""

    def __init__(self) -> None:
        self.unseen: list[bytes] = []
        self._decoder = av.CodecContext.create("vp9", "r")
        self._decoder.thread_count = 1

    def after(self, below: Coded) -> Coded:
        """The layer below as these viewers decode it, from their own last picture."""
        for frame in (*self.unseen, *below.frames):
            (seen,) = self._decoder.decode(av.Packet(frame))
        self.unseen = []
        return below._replace(decoded=np.ascontiguousarray(seen.to_ndarray(), np.uint8))


class Drafter:
    """Makes keyframes of the base that are half the size of quick ones, and take ten times as long."""

    def __init__(self, size: Size) -> None:
        self._size, self._rate = size, KeyframeRate(is_base=True)
        self._vp9 = Vp9Encoder(size, thorough=True)

    def draft(self, picture: Picture, aim: float) -> Coded:
        code = partial(_standing_alone, self._vp9, picture, self._size, DRAFT_SPEED, COARSEST)
        return _fitted_alone(code, self._rate, aim * KEYFRAME_SLACK)

    def close(self) -> None:
        self._vp9.close()


def kept_draft(data: bytes, coarseness: float) -> Future[Coded]:
    """A draft that was made earlier, from its `data` and `coarseness`."""
    draft = Future[Coded]()
    draft.set_result(_Viewer().after(Coded(data, _NOTHING, coarseness, (slices.unpack_layer(data),))))
    return draft


def _fitted(code: Callable[[float], Coded], coarseness: float, limit: float) -> Coded:
    for attempt in range(TRIES):
        if len((coded := code(coarseness)).data) <= limit:
            break
        coarseness = next_try(coarseness, len(coded.data) / limit, attempt)
    return coded


def _fitted_alone(code: Callable[[float], Coded], rate: KeyframeRate, limit: float) -> Coded:
    """No layer below hints at this keyframe's size, so one that is far too small is also coded again."""
    for _ in range(2):
        coded = _fitted(code, rate.first_try(limit / KEYFRAME_SLACK, COARSEST), limit)
        rate.coded(COARSEST, coded.coarseness, len(coded.data))
        if len(coded.data) > limit / 3 or not SHARPEST < coded.coarseness < COARSEST:
            break
    return coded


def _standing_alone(
    coder: Vp9Encoder, picture: Picture, size: Size, speed: int, when_blurred: int, coarseness: float
) -> Coded:
    is_blurred = coarseness > COARSEST
    step = when_blurred if is_blurred else quantizer(coarseness)
    coder.set_effort(step, speed)
    frame = coder.encode_keyframe(blurred(picture, size, coarseness - step) if is_blurred else picture)
    return Coded(slices.pack_layer(frame, size.width), coder.decoded(), coarseness, (frame,))
