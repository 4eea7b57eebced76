"""Packets into pictures and sound.

A decoder with several threads gives a picture only when more have come. That suits moving pictures, which
need the speed. A live feed whose pictures pause is given one thread, until they move again.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import Any, NamedTuple, cast

import av
import numpy as np
from av.video.codeccontext import VideoCodecContext
from av.video.stream import VideoStream

from lanterncast.video.sources.inlets import seconds
from lanterncast.video.sources.media import Sound
from lanterncast.video.stream.slices import SAMPLES_PER_S

DECODER_THREADS = 3
PAUSE_S = 1.0
LONGEST_GROUP = 1000
"""The most packets that are kept since a keyframe, to bring another decoder to the same place."""
REPLAYED_AT_ONCE = 2
"""For each packet of sound, which must not be held up meanwhile."""

_WITH_ALPHA = {"vp8": "libvpx", "vp9": "libvpx-vp9"}
"""FFmpeg's own decoders leave the channel out."""


class Decoded(NamedTuple):
    frame: av.VideoFrame
    pixel_shape: float
    is_overdue: bool = False
    """A decoder has kept it during a pause."""


class PictureDecoder:
    """Damaged packets are passed over."""

    def __init__(self, video: VideoStream, *, is_live: bool = False) -> None:
        self._context, self._is_live = video.codec_context, is_live
        stated = video.sample_aspect_ratio
        self._stated_shape = stated if stated != self._context.sample_aspect_ratio else None
        """If the container overrules the pictures. Theirs may change at any of them."""
        self._name, self._extradata = self._context.name, self._context.extradata
        if (
            self._name in _WITH_ALPHA
            and {k.lower(): v for k, v in video.metadata.items()}.get("alpha_mode") == "1"
        ):
            self._name = _WITH_ALPHA[self._name]
            self._context = self._another()
        self._context.thread_type, self._context.thread_count = "AUTO", DECODER_THREADS
        self._stamps, self._damaged = _Stamps(), 0
        self._group: list[av.Packet[Any]] = []
        self._given: set[int | None] = set()
        """The stamps of the group's pictures that have come out."""
        self._unfed: deque[av.Packet[Any]] = deque()
        self._is_single = False
        """Its threads have been taken away."""
        self._has_paused = False
        """Since the last keyframe."""
        self._last_s, self._quiet_s = math.inf, 0.0

    def decode(self, packet: "av.Packet[Any]") -> Iterator[Decoded]:
        if self._is_live and packet.size:
            yield from self._keep(packet)
        self._unfed.append(packet)
        yield from self._feed(len(self._unfed))

    def after_sound(self, length_s: float) -> Iterator[Decoded]:
        """So much more of it has come, and no picture."""
        self._quiet_s += length_s
        if self._is_live and self._quiet_s > PAUSE_S:
            self._pause()
        for picture in self._feed(REPLAYED_AT_ONCE):
            yield picture._replace(is_overdue=True)

    def take_damaged(self) -> int:
        """How many packets and frames have had holes in them since the last call."""
        damaged, self._damaged = self._damaged, 0
        return damaged

    def _keep(self, packet: "av.Packet[Any]") -> Iterator[Decoded]:
        stamp_s = seconds(packet, packet.dts or packet.pts or 0)
        if stamp_s > self._last_s + PAUSE_S:
            self._pause()
        self._last_s, self._quiet_s = stamp_s, 0
        if packet.has_sidedata("new_extradata"):
            self._extradata = bytes(packet.get_sidedata("new_extradata"))
        if packet.is_keyframe:
            yield from self._feed(len(self._unfed))
            if self._is_single and not self._has_paused:
                yield from self._decoded(None)
                self._context, self._is_single = self._another(DECODER_THREADS), False
            self._group, self._given, self._has_paused = [packet], set(), False
        elif 0 < len(self._group) < LONGEST_GROUP:
            self._group.append(packet)
        else:
            self._group, self._given = [], set()

    def _pause(self) -> None:
        self._has_paused = True
        if self._group and self._context.thread_count > 1:  # FFmpeg lowers it for a codec that has none.
            self._context, self._unfed, self._is_single = self._another(), deque(self._group), True

    def _another(self, threads: int = 1) -> VideoCodecContext:
        new, old = cast(VideoCodecContext, av.CodecContext.create(self._name, "r")), self._context
        new.extradata, new.width, new.height = self._extradata, old.width, old.height
        new.pix_fmt = old.pix_fmt or "yuv420p"
        for tag in ("colorspace", "color_range", "color_trc", "color_primaries"):
            setattr(new, tag, getattr(old, tag))
        new.thread_type, new.thread_count = "AUTO", threads
        return new

    def _feed(self, most: int) -> Iterator[Decoded]:
        for _ in range(min(most, len(self._unfed))):
            yield from self._decoded(self._unfed.popleft())

    def _decoded(self, packet: "av.Packet[Any] | None") -> Iterator[Decoded]:
        try:
            frames = self._context.decode(packet)
        except av.FFmpegError:
            self._damaged += 1
            return
        for frame in frames:
            if self._is_single and frame.pts in self._given:
                continue
            if self._group and not self._is_single:
                self._given.add(frame.pts)
            self._damaged += frame.is_corrupt
            frame.pts = self._stamps.best(frame)
            yield Decoded(frame, float(self._stated_shape or self._context.sample_aspect_ratio or 1))


class _Stamps:
    """AVI keeps no times of showing, and FFmpeg makes them up out of order. Those of decoding then serve."""

    def __init__(self) -> None:
        self._last: list[int | None] = [None, None]
        self._faults = [0, 0]

    def best(self, frame: av.VideoFrame) -> int | None:
        stamps = [frame.pts, frame.dts]
        for at, (stamp, last) in enumerate(zip(stamps, self._last, strict=True)):
            self._faults[at] += stamp is not None and last is not None and stamp <= last
        self._last = stamps
        return frame.dts if frame.pts is None or self._faults[0] > self._faults[1] else frame.pts


class Resampler:
    def __init__(self, note: Callable[[str], None]) -> None:
        self._note = note
        self._kind: tuple[object, ...] = ()
        self._resampler = av.AudioResampler()

    def parts(self, frame: av.AudioFrame) -> Iterator[tuple[float | None, Sound]]:
        """Each after its timestamp. The resampler is shown none, since it would smooth over a step."""
        if not _can_be_mixed(frame.layout.name):
            self._note(f"of its {frame.layout.nb_channels} channels of sound only the first two are played")
            frame = _first_two(frame)
        kind = (frame.format.name, frame.layout.name, frame.sample_rate)
        if kind != self._kind:
            self._kind, self._resampler = kind, av.AudioResampler("s16", "stereo", SAMPLES_PER_S)
        stamp_s, frame.pts = frame.time, None
        for part in self._resampler.resample(frame):
            yield stamp_s, part.to_ndarray().reshape(-1, 2).astype(np.int16, copy=False)
            stamp_s = None


@lru_cache
def _can_be_mixed(layout: str) -> bool:
    """FFmpeg refuses channels whose places it cannot guess."""
    frame = av.AudioFrame("s16", layout, 1)
    frame.sample_rate = SAMPLES_PER_S
    try:
        av.AudioResampler("s16", "stereo", SAMPLES_PER_S).resample(frame)
    except av.FFmpegError:
        return False
    return True


def _first_two(frame: av.AudioFrame) -> av.AudioFrame:
    two, size = av.AudioFrame(frame.format.planar.name, "stereo", frame.samples), frame.format.bytes
    two.sample_rate, two.pts = frame.sample_rate, frame.pts
    if frame.time_base:
        two.time_base = frame.time_base
    together = 1 if frame.format.is_planar else frame.layout.nb_channels
    for channel, plane in enumerate(two.planes):
        given = np.frombuffer(bytes(frame.planes[channel // together]), f"u{size}", frame.samples * together)
        plane.update(given[channel % together :: together].tobytes().ljust(plane.buffer_size, b"\0"))
    return two
