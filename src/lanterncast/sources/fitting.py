"""A decoded picture of any kind, into progressive, upright BT.709 of the stream's size."""

from collections.abc import Iterator
from contextlib import suppress

import av
import av.filter
import numpy as np
from av.sidedata.sidedata import Type as SideDataType

from lanterncast.sources import hdr
from lanterncast.sources.pattern import Picture
from lanterncast.stream.sizes import Size

_TRANSPOSE = ("transpose", "cclock_flip")
_ON_BLACK = [("format", "gbrap"), ("premultiply", "inplace=1"), ("setparams", "alpha_mode=straight")]
"""The last keeps the scaler from undoing it."""
_BT_709, _UNSTATED = 1, 2
"""Their numbers in `colorspace`, and in the other tags."""


class Deinterlacer:
    """Makes a picture of each field. It needs the next picture to do so, and so is one behind."""

    def __init__(self) -> None:
        self._kind: tuple[object, ...] = ()
        self._graph: av.filter.Graph | None = None

    def push(self, frame: av.VideoFrame) -> Iterator[av.VideoFrame]:
        if _kind(frame) != self._kind:
            yield from self.flush()
            self._kind = _kind(frame)
        if self._graph is None and frame.interlaced_frame:
            self._graph = _graph(frame, [("bwdif", "mode=send_field:deint=interlaced")])
        yield from _filtered(self._graph, frame) if self._graph else [frame]

    def flush(self) -> Iterator[av.VideoFrame]:
        graph, self._graph = self._graph, None
        if graph:
            yield from _filtered(graph, None)


class Fitter:
    """Turns a picture upright and scales it into the frame, with black bars if its shape differs."""

    def __init__(self, size: Size) -> None:
        self._size = size
        self._kind: tuple[object, ...] = ()
        self._graph = av.filter.Graph()
        self._peak_nits = 0

    def fit(self, frame: av.VideoFrame, pixel_shape: float) -> Picture:
        is_hd = frame.width >= 1280 or frame.height > 576
        if frame.colorspace == _UNSTATED and is_hd and not frame.format.is_rgb:
            frame.colorspace = _BT_709  # As players take it. FFmpeg's scaler would take it for BT.601.
        peak_nits = hdr.peak_nits(frame)
        if not (peak_nits or frame.format.name.startswith("xyz")):
            # Neither is converted, yet the scaler refuses those that it does not know.
            frame.color_trc = frame.color_primaries = _UNSTATED
        self._peak_nits = peak_nits and max(peak_nits, self._peak_nits)
        if (
            kind := (*_kind(frame), frame.rotation, frame.color_trc, self._peak_nits, pixel_shape)
        ) != self._kind:
            self._kind, self._graph = kind, self._build(frame, pixel_shape)
        self._graph.vpush(frame)
        return np.ascontiguousarray(self._graph.vpull().to_ndarray(), np.uint8)

    def _build(self, frame: av.VideoFrame, pixel_shape: float) -> av.filter.Graph:
        width, height = self._size
        shape = frame.width * pixel_shape / frame.height
        if _TRANSPOSE in (turns := _turns(frame)):
            shape = 1 / shape
        sides = (min(width, height * shape), min(height, width / shape))
        inner = ":".join(str(max(2, 2 * round(side / 2))) for side in sides)
        steps = [
            *(_ON_BLACK if not self._peak_nits and _is_partly_transparent(frame) else []),
            *turns,
            *([("scale", inner), *hdr.tone_mapping(frame, self._peak_nits)] if self._peak_nits else []),
            ("scale", f"{inner}:out_color_matrix=bt709:out_range=tv"),
            ("format", "yuv420p"),
            ("pad", f"{width}:{height}:-1:-1"),
        ]
        return _graph(frame, steps)


def _is_partly_transparent(frame: av.VideoFrame) -> bool:
    """Some screen recorders leave the channel at zero, and mean nothing by it."""
    if not (frame.format.has_palette or any(each.is_alpha for each in frame.format.components)):
        return False
    alpha = frame.to_ndarray(format="rgba")[..., 3]
    return bool(alpha.any() and alpha.min() < 0xFF)


def _turns(frame: av.VideoFrame) -> list[tuple[str, str]]:
    """The display matrix takes (x, y) to (ax + cy, bx + dy). Its angle alone would not show a mirror."""
    if (matrix := frame.side_data.get(SideDataType.DISPLAYMATRIX)) is None:
        return []
    if frame.rotation % 90:
        return [("rotate", f"{-frame.rotation}*PI/180")]
    a, b, _, c, d, *_ = np.frombuffer(bytes(matrix), np.int32).tolist()
    steps, across, down = ([_TRANSPOSE], c, b) if abs(b) > abs(a) else ([], a, d)
    return steps + [("hflip", "")] * (across < 0) + [("vflip", "")] * (down < 0)


def _kind(frame: av.VideoFrame) -> tuple[object, ...]:
    return frame.width, frame.height, frame.format.name, frame.colorspace, frame.color_range


def _graph(frame: av.VideoFrame, steps: list[tuple[str, str]]) -> av.filter.Graph:
    graph = av.filter.Graph()
    source = graph.add(
        "buffer",
        f"video_size={frame.width}x{frame.height}:pix_fmt={frame.format.name}"
        f":time_base={frame.time_base or '1/1000'}:colorspace={frame.colorspace}:range={frame.color_range}",
    )
    filters = (graph.add(name, arguments or None) for name, arguments in steps)
    graph.link_nodes(source, *filters, graph.add("buffersink")).configure()
    return graph


def _filtered(graph: av.filter.Graph, frame: av.VideoFrame | None) -> Iterator[av.VideoFrame]:
    graph.vpush(frame)
    with suppress(BlockingIOError, EOFError):
        while True:
            yield graph.vpull()
