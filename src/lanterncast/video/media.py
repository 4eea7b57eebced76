"""Whatever FFmpeg can read, as a steady run of moments: one upright picture and its sound for each tick."""

from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import av
import numpy as np
from av.container import InputContainer
from av.stream import Disposition, Stream
from av.video.stream import VideoStream
from numpy.typing import NDArray

from lanterncast.model.shows import Shows
from lanterncast.video.fitting import Deinterlacer, Fitter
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


class Moment(NamedTuple):
    picture: Picture
    sound: Sound | None
    shows: Shows = Shows.NEW


def silence(samples: int = SAMPLES_PER_TICK) -> Sound:
    return np.zeros((samples, 2), np.int16)


def video_stream(container: InputContainer) -> VideoStream | None:
    """The first that is not an album's cover."""
    streams = (stream for stream in container.streams.video if stream.codec_context is not None)
    return next((stream for stream in streams if not stream.disposition & Disposition.attached_pic), None)


def moments(container: InputContainer, size: Size) -> Iterator[Moment]:
    """Pictures are repeated or left out to make 30 a second."""
    video = video_stream(container)
    if video is None:
        return
    video.codec_context.thread_type, video.codec_context.thread_count = "AUTO", DECODER_THREADS
    audio = _audio_streams(container)
    timeline = _Timeline(Fitter(size, float(video.sample_aspect_ratio or 1)), has_sound=bool(audio))
    deinterlacer = Deinterlacer()
    for frame in _decoded(container, [video, *audio]):
        if isinstance(frame, av.VideoFrame):
            for picture in deinterlacer.push(frame):
                timeline.add_picture(picture)
        elif isinstance(frame, av.AudioFrame):
            timeline.add_sound(frame)
        yield from timeline.ready(ended=False)
    for picture in deinterlacer.flush():
        timeline.add_picture(picture)
    yield from timeline.ready(ended=True)


def sounds(container: InputContainer) -> Iterator[Sound]:
    """A tick's worth at a time, for a feed that has no video to line it up with."""
    resampler, samples = _Resampler(), silence(0)
    for frame in _decoded(container, _audio_streams(container)):
        if isinstance(frame, av.AudioFrame):
            samples = np.concatenate([samples, *(part for _, part in resampler.parts(frame))])
        while len(samples) >= SAMPLES_PER_TICK:
            yield samples[:SAMPLES_PER_TICK]
            samples = samples[SAMPLES_PER_TICK:]


def _audio_streams(container: InputContainer) -> Sequence[Stream]:
    """The first, if there is one."""
    return [stream for stream in container.streams.audio if stream.codec_context is not None][:1]


def _decoded(container: InputContainer, streams: Sequence[Stream]) -> Iterator[object]:
    """Damaged packets are passed over."""
    for packet in container.demux(*streams) if streams else ():
        try:
            frames = packet.decode()
        except av.FFmpegError:
            continue
        yield from frames


class _Resampler:
    def __init__(self) -> None:
        self._kind: tuple[object, ...] = ()
        self._resampler = av.AudioResampler()

    def parts(self, frame: av.AudioFrame) -> Iterator[tuple[float | None, Sound]]:
        """Each after its timestamp."""
        kind = (frame.format.name, frame.layout.name, frame.sample_rate)
        if kind != self._kind:
            self._kind, self._resampler = kind, av.AudioResampler("s16", "stereo", SAMPLES_PER_S)
        for part in self._resampler.resample(frame):
            yield part.time, part.to_ndarray().reshape(-1, 2).astype(np.int16, copy=False)


class _Timeline:
    """Lines pictures and sound up by their timestamps. Time 0 is the first picture's."""

    def __init__(self, fitter: Fitter, has_sound: bool) -> None:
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
        self._resampler = _Resampler()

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
        self._sounds += self._resampler.parts(frame)

    def ready(self, ended: bool) -> Iterator[Moment]:
        if self._origin_s is None:
            return
        while self._tick < (max(1, round(self._end_s * PICTURES_PER_S)) if ended else self._filled_tick + 1):
            self._place_sounds(self._origin_s)
            sound_is_due = self._has_sound and len(self._samples) < SAMPLES_PER_TICK
            if sound_is_due and not ended and self._last_s - self._tick / PICTURES_PER_S < MAX_SKEW_S:
                return
            shows = Shows.PACED
            if self._pictures and self._pictures[0][0] <= self._tick:
                self._shown, shows = self._pictures.popleft()[1], Shows.NEW
            assert self._shown is not None
            sound, self._samples = self._samples[:SAMPLES_PER_TICK], self._samples[SAMPLES_PER_TICK:]
            sound = np.concatenate([sound, silence(SAMPLES_PER_TICK - len(sound))])
            self._tick += 1
            yield Moment(self._shown, sound if self._has_sound else None, shows)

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
