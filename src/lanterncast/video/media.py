"""Whatever FFmpeg can read, as a steady run of moments: one upright picture and its sound for each tick."""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import av
import av.filter
import numpy as np
from av.container import InputContainer
from av.stream import Disposition
from av.video.stream import VideoStream
from numpy.typing import NDArray

from lanterncast.video.pattern import Picture
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import Size
from lanterncast.video.slices import SAMPLES_PER_S

SAMPLES_PER_TICK = SAMPLES_PER_S // PICTURES_PER_S
MAX_SKEW_S = 1.5
"""How long pictures wait for sound that is stored or sent after them."""
MAX_STEP_S = 10.0
"""A longer step between two timestamps, or a step back, is a splice and not a pause."""
DECODER_THREADS = 3
SOUND_DRIFT_SAMPLES = SAMPLES_PER_S // 20

Sound = NDArray[np.int16]
"""Samples by two channels."""

_TURNS = {90: [("transpose", "cclock")], 180: [("hflip", ""), ("vflip", "")], 270: [("transpose", "clock")]}


class Moment(NamedTuple):
    picture: Picture
    sound: Sound | None


def silence(samples: int = SAMPLES_PER_TICK) -> Sound:
    return np.zeros((samples, 2), np.int16)


def video_stream(container: InputContainer) -> VideoStream | None:
    """The first that is not an album's cover."""
    streams = (stream for stream in container.streams.video if stream.codec_context is not None)
    return next((stream for stream in streams if not stream.disposition & Disposition.attached_pic), None)


def moments(container: InputContainer, size: Size) -> Iterator[Moment]:
    """Pictures are repeated or left out to make 30 a second. Damaged packets are passed over."""
    video = video_stream(container)
    if video is None:
        return
    video.codec_context.thread_type, video.codec_context.thread_count = "AUTO", DECODER_THREADS
    audio = [stream for stream in container.streams.audio if stream.codec_context is not None][:1]
    timeline = _Timeline(_Fitter(size, float(video.sample_aspect_ratio or 1)), has_sound=bool(audio))
    for packet in container.demux(video, *audio):
        try:
            frames = packet.decode()
        except av.FFmpegError:
            continue
        for frame in frames:
            if isinstance(frame, av.VideoFrame):
                timeline.add_picture(frame)
            elif isinstance(frame, av.AudioFrame):
                timeline.add_sound(frame)
            yield from timeline.ready(ended=False)
    yield from timeline.ready(ended=True)


class _Fitter:
    """Turns a picture upright and scales it into the frame, with black bars if its shape differs."""

    def __init__(self, size: Size, pixel_shape: float) -> None:
        self._size, self._pixel_shape = size, pixel_shape
        self._kind: tuple[object, ...] = ()
        self._graph = av.filter.Graph()

    def fit(self, frame: av.VideoFrame) -> Picture:
        kind = (frame.width, frame.height, frame.format.name, frame.rotation)
        if kind != self._kind:
            self._kind, self._graph = kind, self._build(frame)
        self._graph.vpush(frame)
        return np.ascontiguousarray(self._graph.vpull().to_ndarray(), np.uint8)

    def _build(self, frame: av.VideoFrame) -> av.filter.Graph:
        width, height = self._size
        shape = frame.width * self._pixel_shape / frame.height
        if frame.rotation % 180 == 90:
            shape = 1 / shape
        inner = [
            max(2, 2 * round(side / 2)) for side in (min(width, height * shape), min(height, width / shape))
        ]
        steps = [
            *_TURNS.get(frame.rotation % 360, []),
            ("scale", f"{inner[0]}:{inner[1]}:out_color_matrix=bt709:out_range=tv"),
            ("format", "yuv420p"),
            ("pad", f"{width}:{height}:-1:-1"),
            ("buffersink", ""),
        ]
        graph = av.filter.Graph()
        source = graph.add(
            "buffer",
            f"video_size={frame.width}x{frame.height}:pix_fmt={frame.format.name}:time_base=1/1000"
            f":colorspace={frame.colorspace}:range={frame.color_range}",
        )
        graph.link_nodes(
            source, *(graph.add(name, arguments or None) for name, arguments in steps)
        ).configure()
        return graph


class _Timeline:
    """Lines pictures and sound up by their timestamps. Time 0 is the first picture's."""

    def __init__(self, fitter: _Fitter, has_sound: bool) -> None:
        self._fitter, self._has_sound = fitter, has_sound
        self._tick = 0
        self._filled_tick = -1
        self._pictures: deque[tuple[int, Picture]] = deque()
        self._shown: Picture | None = None
        self._origin_s: float | None = None
        self._last_s = self._end_s = 0.0
        self._sounds: deque[tuple[float | None, Sound]] = deque(maxlen=1000)
        self._samples = silence(0)
        """From the start of the current tick."""
        self._sound_kind: tuple[object, ...] = ()
        self._resampler = av.AudioResampler()

    def add_picture(self, frame: av.VideoFrame) -> None:
        stamp_s = self._end_s + (self._origin_s or 0) if frame.time is None else frame.time
        if self._origin_s is None or not 0 <= stamp_s - self._origin_s - self._last_s <= MAX_STEP_S:
            self._origin_s = stamp_s - self._end_s
        self._last_s = stamp_s - self._origin_s
        length_s = float(frame.duration * frame.time_base) if frame.duration and frame.time_base else 0
        self._end_s = self._last_s + (length_s if 0 < length_s <= MAX_STEP_S else 1 / PICTURES_PER_S)
        if (tick := _tick_of(self._last_s)) > self._filled_tick:
            self._filled_tick = tick
            self._pictures.append((tick, self._fitter.fit(frame)))

    def add_sound(self, frame: av.AudioFrame) -> None:
        kind = (frame.format.name, frame.layout.name, frame.sample_rate)
        if kind != self._sound_kind:
            self._sound_kind, self._resampler = kind, av.AudioResampler("s16", "stereo", SAMPLES_PER_S)
        for part in self._resampler.resample(frame):
            samples = part.to_ndarray().reshape(-1, 2).astype(np.int16, copy=False)
            self._sounds.append((part.time, samples))

    def ready(self, ended: bool) -> Iterator[Moment]:
        if self._origin_s is None:
            return
        while self._tick < (max(1, round(self._end_s * PICTURES_PER_S)) if ended else self._filled_tick + 1):
            self._place_sounds(self._origin_s)
            sound_is_due = self._has_sound and len(self._samples) < SAMPLES_PER_TICK
            if sound_is_due and not ended and self._last_s - self._tick / PICTURES_PER_S < MAX_SKEW_S:
                return
            if self._pictures and self._pictures[0][0] <= self._tick:
                self._shown = self._pictures.popleft()[1]
            assert self._shown is not None
            sound, self._samples = self._samples[:SAMPLES_PER_TICK], self._samples[SAMPLES_PER_TICK:]
            sound = np.concatenate([sound, silence(SAMPLES_PER_TICK - len(sound))])
            self._tick += 1
            yield Moment(self._shown, sound if self._has_sound else None)

    def _place_sounds(self, origin_s: float) -> None:
        while self._sounds and len(self._samples) < SAMPLES_PER_TICK:
            stamp_s, samples = self._sounds.popleft()
            if stamp_s is not None:
                gap = round((stamp_s - origin_s) * SAMPLES_PER_S) - self._tick * SAMPLES_PER_TICK
                gap -= len(self._samples)
                if SOUND_DRIFT_SAMPLES < abs(gap) < MAX_STEP_S * SAMPLES_PER_S:
                    samples = samples[-gap:] if gap < 0 else np.concatenate([silence(gap), samples])
            self._samples = np.concatenate([self._samples, samples])


def _tick_of(time_s: float) -> int:
    """The boundary is off the middle, where rounded timestamps at 60 a second would flip between ticks."""
    return int(time_s * PICTURES_PER_S + 0.25)
