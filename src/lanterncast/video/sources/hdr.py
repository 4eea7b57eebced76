"""FFmpeg filters that turn HDR pictures (PQ or HLG) into ordinary BT.709 ones.

What a file says about its brightness is often missing or wrong, so the curve follows the brightest picture so
far. A programme that stays below `WHITE_NITS` is only scaled, and a brighter one has its highlights squeezed.
The transfer functions are those of ITU-R BT.2100, and the change of primaries is BT.2087's.
"""

import av
import numpy as np

PQ, HLG = 16, 18
"""Their numbers in `color_trc`."""
WHITE_NITS = 203
PEAKS_NITS = (100, 120, 141, 170, WHITE_NITS, 400, 1000, 4000)
KNEE = 0.5
"""The share of white above which highlights are squeezed."""

_BT_709_PRIMARIES, BT_2020_PRIMARIES = 1, 9
_TO_BT_709 = "rr=1.6605:rg=-0.5876:rb=-0.0728:gr=-0.1246:gg=1.1329:gb=-0.0083:br=-0.0182:bg=-0.1006:bb=1.1187"
_NITS = {
    PQ: "10000*pow(max(st(3,pow(ld(0),1/78.84375))-0.8359375,0)/(18.8515625-18.6875*ld(3)),6.27739)",
    HLG: "1000*pow(if(lte(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991073)/0.17883277)+0.28466892)/12),1.2)",
}
_PEAK_SIGNALS = {
    PQ: (0.508, 0.527, 0.543, 0.562, 0.581, 0.653, 0.752, 1),
    HLG: (0.630, 0.662, 0.689, 0.721, 0.750, 0.858, 1, 1),
}
"""The signal of each of `PEAKS_NITS`."""
_SIGNAL_SLACK = 0.008


def peak_nits(frame: av.VideoFrame) -> int:
    """Rounded up to one of `PEAKS_NITS`, and 0 unless the picture is HDR."""
    if frame.color_trc not in _PEAK_SIGNALS:
        return 0
    luma = frame.reformat(160, 90, "gray16le", interpolation="POINT", threads=1).to_ndarray()
    signal = np.quantile(luma, 0.995) / 0xFFFF - _SIGNAL_SLACK
    return PEAKS_NITS[np.searchsorted(_PEAK_SIGNALS[frame.color_trc], signal)]


def tone_mapping(frame: av.VideoFrame, peak: int) -> list[tuple[str, str]]:
    """Highlights follow Reinhard's curve, which is a straight line if the peak is white."""
    white = min(peak, WHITE_NITS)
    top = (peak / white - KNEE) / (1 - KNEE)
    light = (
        f"st(0,val/maxval);st(1,{_NITS[frame.color_trc]}/{white});st(2,(ld(1)-{KNEE})/{1 - KNEE});"
        f"maxval*if(lt(ld(2),0),ld(1),min({KNEE}+{1 - KNEE}*ld(2)*(1+ld(2)/{top**2})/(1+ld(2)),1))"
    )
    return [
        ("format", "gbrp16le"),
        _curve(light),
        *([] if frame.color_primaries == _BT_709_PRIMARIES else [("colorchannelmixer", _TO_BT_709)]),
        _curve("maxval*pow(val/maxval,1/2.4)"),
    ]


def narrowing() -> list[tuple[str, str]]:
    """For BT.2020's primaries without HDR."""
    light, signal = (_curve(f"maxval*pow(val/maxval,{power})") for power in ("2.4", "1/2.4"))
    return [("format", "gbrp16le"), light, ("colorchannelmixer", _TO_BT_709), signal]


def _curve(expression: str) -> tuple[str, str]:
    return "lutrgb", ":".join(f"{channel}='{expression}'" for channel in "rgb")
