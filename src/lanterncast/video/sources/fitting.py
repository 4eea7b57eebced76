"""A decoded picture of any kind, into progressive, upright BT.709 of the stream's size."""

from collections.abc import Iterator, Sequence
from contextlib import nullcontext, suppress
from tempfile import NamedTemporaryFile

import av
import av.filter
import numpy as np
from av.sidedata.sidedata import Type as SideDataType
from av.video.stream import VideoStream
from numpy.typing import NDArray

from lanterncast.video.sources import hdr, matrices
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.stream.sizes import Size

_TRANSPOSE = ("transpose", "cclock_flip")
_ON_BLACK = [("premultiply", "inplace=1"), ("setparams", "alpha_mode=straight")]
"""The last keeps the scaler from undoing it."""
_PLANES_AS_RGB = [
    ("format", "yuv444p16le"),
    ("mergeplanes", "map0p=1:map1p=2:map2p=0:format=gbrp16le"),
    ("setparams", "colorspace=gbr:range=pc"),
]
_BT_709, _UNSTATED, _LIMITED = 1, 2, 1
"""Their numbers in `colorspace`, and in the other tags."""
_PARITIES = {2: "tff", 3: "bff", 4: "tff", 5: "bff"}
"""By `field_order`, as ffmpeg writes it."""
_MARK_THEIR_FIELDS = ("h264", "hevc", "mpeg2video", "vc1")


def stated_parity(videos: Sequence[VideoStream]) -> str | None:
    """Which field comes first by the container's word, for a codec that may not say."""
    contexts = (video.codec_context for video in videos if video.codec_context.name not in _MARK_THEIR_FIELDS)
    return next((_PARITIES.get(context.field_order) for context in contexts), None)


class Deinterlacer:
    """Makes a picture of each field. It needs the next picture to do so, and so is one behind."""

    def __init__(self, parity: str | None = None) -> None:
        """With a `parity`, pictures that say nothing of themselves are interlaced so."""
        self._parity = parity
        self._kind: tuple[object, ...] = ()
        self._graph: av.filter.Graph | None = None

    def push(self, frame: av.VideoFrame) -> Iterator[av.VideoFrame]:
        if _kind(frame) != self._kind:
            yield from self.flush()
            self._kind = _kind(frame)
        if self._graph is None and (frame.interlaced_frame or self._parity):
            marking = [("setfield", self._parity)] if self._parity and not frame.interlaced_frame else []
            self._graph = _graph(frame, [*marking, ("bwdif", "mode=send_field:deint=interlaced")])
        yield from _filtered(self._graph, frame) if self._graph else [frame]

    def flush(self) -> Iterator[av.VideoFrame]:
        graph, self._graph = self._graph, None
        if graph:
            yield from _filtered(graph, None)


class Fitter:
    """Turns a picture upright and scales it into the frame, with black bars if its shape differs."""

    def __init__(self, size: Size, *, means_alpha: bool = False) -> None:
        """Some screen recorders leave the alpha channel at zero. So it is taken to mean nothing until a
        picture has shown otherwise, unless the caller knows better."""
        self._size = size
        self._kind: tuple[object, ...] = ()
        self._graph = av.filter.Graph()
        self._peak_nits, self._is_wide = 0, False
        self._means_alpha, self._is_on_black = means_alpha, False

    def fit(self, frame: av.VideoFrame, pixel_shape: float) -> Picture:
        if coding := matrices.rare_coding(frame):
            frame.colorspace = _BT_709
        elif frame.colorspace not in matrices.SCALERS_OWN:
            is_hd = (frame.width >= 1280 or frame.height > 576) and not frame.format.is_rgb
            frame.colorspace = _BT_709 if is_hd else _UNSTATED  # As players take it. The other is BT.601.
        peak_nits = hdr.peak_nits(frame)
        self._is_wide = not peak_nits and frame.color_primaries == hdr.BT_2020_PRIMARIES
        if coding:  # The scaler then leaves its codes alone.
            frame.color_range = _LIMITED
        if not (peak_nits or frame.format.name.startswith("xyz")):
            # Neither is converted, yet the scaler refuses those that it does not know.
            frame.color_trc = frame.color_primaries = _UNSTATED
        self._peak_nits = peak_nits and max(peak_nits, self._peak_nits)
        if not self._is_on_black and (alpha := alpha_of(frame)) is not None:
            self._means_alpha = self._means_alpha or bool(alpha.any())
            self._is_on_black = self._means_alpha and alpha.min() < 0xFF
        treatment = (coding, self._peak_nits, self._is_wide, self._is_on_black, pixel_shape)
        if (kind := (*_kind(frame), frame.rotation, frame.color_trc, *treatment)) != self._kind:
            with NamedTemporaryFile("w", suffix=".cube") if coding else nullcontext() as table:
                if coding and table:
                    print(matrices.cube(coding), file=table, flush=True)
                self._kind, self._graph = kind, self._build(frame, pixel_shape, table.name if table else None)
        self._graph.vpush(frame)
        return np.ascontiguousarray(self._graph.vpull().to_ndarray(), np.uint8)

    def _build(self, frame: av.VideoFrame, pixel_shape: float, table: str | None) -> av.filter.Graph:
        width, height = self._size
        shape = frame.width * pixel_shape / frame.height
        if _TRANSPOSE in (turns := _turns(frame)):
            shape = 1 / shape
        sides = (min(width, height * shape), min(height, width / shape))
        inner = ":".join(str(max(2, 2 * round(side / 2))) for side in sides)
        depth = "16le" if self._peak_nits else ""
        steps = [
            *([("format", f"gbrap{depth}"), *_ON_BLACK] if self._is_on_black else []),
            *turns,
            *([("scale", inner)] if table or self._peak_nits or self._is_wide else []),
            *([*_PLANES_AS_RGB, ("lut3d", f"file='{table}'")] if table else []),
            *(hdr.tone_mapping(frame, self._peak_nits) if self._peak_nits else []),
            *(hdr.narrowing() if self._is_wide else []),
            ("scale", f"{inner}:out_color_matrix=bt709:out_range=tv"),
            ("format", "yuv420p"),
            ("pad", f"{width}:{height}:-1:-1"),
        ]
        return _graph(frame, steps)


def alpha_of(frame: av.VideoFrame) -> NDArray[np.uint8] | None:
    if not has_alpha(frame.format):
        return None
    return np.asarray(frame.to_ndarray(format="rgba")[..., 3], np.uint8)


def has_alpha(pixels: av.VideoFormat) -> bool:
    return pixels.has_palette or any(each.is_alpha for each in pixels.components)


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
