"""Colour that has run in a keyframe which was made in a hurry.

VP9's quantizer for colour follows the one for brightness. At the coarsest, a block keeps the colour that is
predicted from its neighbours, and the pictures after it are too coarse to mend that. One fine picture can,
and is small if its brightness is no better than a coarse one's.
"""

import numpy as np

from lanterncast.video.sources.pattern import Picture, planes
from lanterncast.video.stream.sizes import Size

SEEN_LEVELS = 2.5
"""A tint is mended if the errors of the two colour planes, on average, add up to more."""
QUANTIZERS = (36, 42)
"""The first at which the picture fits is taken."""
FINER_QUANTIZER = 30
"""For a faint, even tint, which the first of those rounds away."""
TRIED_AT = (True, False, False) * 4
"""Of the pictures after the keyframe. The queue may have no room for the first."""
BLOCK = 8
"""Of a colour plane. What is finer is detail, and no tint."""


def mended(decoded: Picture, source: Picture, size: Size) -> Picture | None:
    """The decoded picture with the source's mean colour in each block, if it is tinted."""
    result, tint = decoded.copy(), 0.0
    for plane, true in zip(planes(result, size)[1:], planes(source, size)[1:], strict=True):
        errors = true.astype(np.float32) - plane
        for axis, length in enumerate(plane.shape):
            counts = np.diff(starts := np.arange(0, length, BLOCK), append=length)
            errors = (np.add.reduceat(errors, starts, axis) / np.expand_dims(counts, 1 - axis)).repeat(
                counts, axis
            )
        tint += np.abs(errors).mean()
        plane[:] = np.clip(plane + errors, 0, 0xFF).round()
    return result if tint > SEEN_LEVELS else None
