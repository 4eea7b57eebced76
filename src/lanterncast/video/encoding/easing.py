"""Easier pictures, for when even the coarsest quantizer takes too many bytes, by so many `steps`."""

import av
import numpy as np

from lanterncast.video.encoding.rate import FAINTEST, STEPS_TO_HALVE
from lanterncast.video.sources.pattern import Picture, planes
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.vp9 import COARSEST

STEPS_TO_HALVE_BLOCKS = 6
BLOCK = 32


def in_part(picture: Picture, reference: Picture, size: Size, steps: int) -> Picture:
    """The reference, with those blocks of the picture in which the two differ most. At last it has none."""
    if not steps:
        return picture
    errors = np.square(picture[: size.height : 2, ::2].astype(np.int32) - reference[: size.height : 2, ::2])
    for axis in (0, 1):
        errors = np.add.reduceat(errors, np.arange(0, errors.shape[axis], BLOCK // 2), axis)
    share = 0.5 ** (steps / STEPS_TO_HALVE_BLOCKS) - 0.5 ** ((FAINTEST - COARSEST) / STEPS_TO_HALVE_BLOCKS)
    wanted = np.zeros(errors.shape, bool)
    wanted.flat[np.argsort(-errors, None)[: int(share * errors.size)]] = True
    result = reference.copy()
    sides = (BLOCK, BLOCK // 2, BLOCK // 2)
    for plane, source, side in zip(planes(result, size), planes(picture, size), sides, strict=True):
        np.copyto(plane, source, where=wanted.repeat(side, 0).repeat(side, 1)[: len(plane), : plane.shape[1]])
    return result


def blurred(picture: Picture, size: Size, steps: float) -> Picture:
    """A quarter of the width and height takes about half the bytes."""
    if steps <= 0:
        return picture
    width, height = (2 * max(round(side / 2 * 0.25 ** (steps / STEPS_TO_HALVE)), 2) for side in size)
    frame = av.VideoFrame.from_ndarray(picture, "yuv420p")
    for sides in ((width, height), size):
        frame = frame.reformat(*sides, interpolation="BICUBIC", threads=1)
    return np.ascontiguousarray(frame.to_ndarray(), np.uint8)
