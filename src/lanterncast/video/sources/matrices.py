"""The colour matrices that FFmpeg's scaler lacks, each as a table from its three planes to R'G'B'.

The formulas and the numbers of the tags are those of ITU-T H.273.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

import av
import numpy as np
from numpy.typing import NDArray

from lanterncast.video.sources.hdr import HLG, PQ

SCALERS_OWN = (0, 1, 4, 5, 6, 7, 9)
_YCGCO, _BT_2020_CONSTANT, _DERIVED, _DERIVED_CONSTANT, _ICTCP, _YCGCO_EVEN, _YCGCO_ODD = (
    8,
    10,
    12,
    13,
    14,
    16,
    17,
)
_BY_TABLE = (_YCGCO, _BT_2020_CONSTANT, _DERIVED, _DERIVED_CONSTANT, _ICTCP, _YCGCO_EVEN, _YCGCO_ODD)
_NOT_READ = {11: "SMPTE ST 2085", 15: "Dolby Vision's IPT"}
_FULL_RANGE, _BT_709, _BT_2020 = 2, 1, 9
_POINTS = 49
"""Along each side of a table."""

_RED_AND_BLUE = {
    **{1: (0.2126, 0.0722), 4: (0.2990, 0.1146), 5: (0.2220, 0.0713), 6: (0.2124, 0.0866)},
    **{7: (0.2124, 0.0866), 8: (0.2536, 0.0681), 9: (0.2627, 0.0593), 11: (0.2095, 0.0689)},
    **{12: (0.2290, 0.0793), 22: (0.2318, 0.0960)},
}
"""Their shares of white's luminance, for each set of primaries."""
_RGB_TO_LMS = np.array([(1688, 2146, 262), (683, 2951, 462), (99, 309, 3688)]) / 4096
_LMS_TO_ICTCP = {
    PQ: np.array([(2048, 2048, 0), (6610, -13613, 7003), (17933, -17390, -543)]) / 4096,
    HLG: np.array([(2048, 2048, 0), (3625, -7465, 3840), (9500, -9212, -288)]) / 4096,
}

_Values = NDArray[np.float64]


class Coding(NamedTuple):
    matrix: int
    primaries: int
    transfer: int
    bits: int
    is_full_range: bool


def rare_coding(frame: av.VideoFrame) -> Coding | None:
    """Raises a ValueError for one that cannot be turned into colours."""
    if frame.colorspace in _NOT_READ:
        raise ValueError(
            f"its colours are coded as {_NOT_READ[frame.colorspace]}; save it as BT.709 or HDR10"
        )
    if frame.colorspace not in _BY_TABLE or frame.format.is_rgb or len(frame.format.components) < 3:
        return None
    bits, is_full = frame.format.components[0].bits, frame.color_range == _FULL_RANGE
    return Coding(frame.colorspace, frame.color_primaries, frame.color_trc, bits, is_full)


@lru_cache(2)
def cube(coding: Coding) -> str:
    """A `.cube` file for the planes, shifted to 16 bits, in the places of red, green and blue."""
    codes = np.linspace(0, 0xFFFF, _POINTS) / 2 ** (16 - coding.bits)
    third, second, first = (each.ravel() for each in np.meshgrid(codes, codes, codes, indexing="ij"))
    middle = 2 ** (coding.bits - 1)
    colours = np.stack(_colours(coding, first, second - middle, third - middle), 1)
    return f"LUT_3D_SIZE {_POINTS}\n" + "%.5f %.5f %.5f\n" * len(colours) % tuple(colours.ravel().tolist())


def _colours(coding: Coding, luma: _Values, first: _Values, second: _Values) -> tuple[_Values, ...]:
    """From a picture's codes. Those of the two colour planes are counted from their middle."""
    spare_bits = {_YCGCO_EVEN: 2, _YCGCO_ODD: 1}.get(coding.matrix, 0)
    step = 2.0 ** (coding.bits - spare_bits - 8)
    black, white, span = (
        (0, 256 * step - 1, 256 * step - 1) if coding.is_full_range else (16 * step, 219 * step, 224 * step)
    )
    luma = (luma - black) / white
    if coding.matrix in (_YCGCO, _YCGCO_EVEN, _YCGCO_ODD):
        green, orange = (each / white / (2 if spare_bits else 1) for each in (first, second))
        return luma - green + orange, luma + green, luma - green - orange
    first, second = first / span, second / span
    signal, light = _transfer(coding.transfer)
    if coding.matrix == _ICTCP:
        cones = np.linalg.solve(_LMS_TO_ICTCP.get(coding.transfer, _LMS_TO_ICTCP[PQ]), [luma, first, second])
        return tuple(signal(np.linalg.solve(_RGB_TO_LMS, light(cones))))
    primaries = _BT_2020 if coding.matrix == _BT_2020_CONSTANT else coding.primaries
    of_red, of_blue = _RED_AND_BLUE.get(primaries, _RED_AND_BLUE[_BT_709])
    if coding.matrix == _DERIVED:
        signal = light = np.asarray
    red, blue = (
        luma + 2 * plane * np.where(plane < 0, signal(np.array(1 - share)), 1 - signal(np.array(share)))
        for plane, share in ((second, of_red), (first, of_blue))
    )
    return (
        red,
        signal((light(luma) - of_red * light(red) - of_blue * light(blue)) / (1 - of_red - of_blue)),
        blue,
    )


def _transfer(tag: int) -> tuple[Callable[[_Values], _Values], Callable[[_Values], _Values]]:
    """From light to signal, and back."""
    light = np.concatenate([[0], np.geomspace(1e-9, 1, 4096)])
    if tag == PQ:
        power = light ** (2610 / 16384)
        signal = ((3424 + 2413 * 32 * power) / (4096 + 2392 * 32 * power)) ** (2523 / 32)
    elif tag == HLG:
        bright = 0.17883277 * np.log(np.maximum(12 * light - 0.28466892, 0.5)) + 0.55991073
        signal = np.where(light <= 1 / 12, np.sqrt(3 * light), bright)
    else:
        signal = np.where(light < 0.018054, 4.5 * light, 1.099297 * light**0.45 - 0.099297)
    return lambda each: np.interp(each, light, signal), lambda each: np.interp(each, signal, light)
