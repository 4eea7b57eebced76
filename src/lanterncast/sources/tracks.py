"""Whatever FFmpeg can read: which of its tracks are played, and their way onto a `Timeline`."""

import math
import time
from collections.abc import Generator, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, nullcontext
from itertools import islice
from typing import Any, TypeVar

import av
import numpy as np
from av.audio.stream import AudioStream
from av.container import InputContainer
from av.format import Flags
from av.stream import Discard, Disposition
from av.video.stream import VideoStream

from lanterncast.sources.fetching import is_live_mp4
from lanterncast.sources.fitting import Deinterlacer, Fitter
from lanterncast.sources.inlets import Packets, packets, seconds
from lanterncast.sources.interleaving import Backlog, read_ahead, sound_first
from lanterncast.sources.media import Moment, Sound
from lanterncast.sources.seeking import packets_from
from lanterncast.sources.splices import SPLICE_S, may_be_spliced
from lanterncast.sources.timeline import CUSHION_S, MAX_SKEW_S, Manner, Timeline
from lanterncast.stream.picture import PICTURES_PER_S
from lanterncast.stream.sizes import Size
from lanterncast.stream.slices import SAMPLES_PER_S

DECODER_THREADS = 3
LAG_PICTURES = 64
"""An encoder that looks ahead stores a picture long after its sound, and the decoder holds back more."""
PICTURE_LAG_S = (30, 600)
"""The least and the most of a file's sound that is read in search of the next picture."""
LONGEST_PAUSE_S = 3600.0
"""A longer step in any file's timestamps is a splice."""
MP4_TAGS = ("avc1", "avc3", "hvc1", "hev1", "vp09", "av01", "mp4v")
"""HLS does not say what its segments are."""

Track = TypeVar("Track", VideoStream, AudioStream)


def moments(container: InputContainer, size: Size, start_s: float = -math.inf) -> Iterator[Moment | Sound]:
    """Of a file, from that timestamp on. Pictures are repeated or left out to make 30 a second."""
    tracks = Tracks(container, size, is_feed=False, start_s=start_s)
    for _ in tracks.read():
        while (moment := tracks.timeline.take()) is not None:
            yield moment


class Tracks:
    def __init__(
        self, container: InputContainer, size: Size, *, is_feed: bool, start_s: float = -math.inf
    ) -> None:
        """A feed that has a known length, or comes in segments, is read at its own speed, like a file."""
        self._container, self._fitter = container, Fitter(size)
        playable = [
            stream for stream in container.streams.video if not stream.disposition & Disposition.attached_pic
        ]
        self._videos = self._chosen(playable)
        self._audios = self._chosen(_sounds_beside(self._videos, container))
        self.streams = [*self._videos, *self._audios]
        for stream in container.streams:
            if stream not in self.streams:
                stream.discard = Discard.all
        self._stated_shapes = {video.index: _stated_shape(video) for video in self._videos}
        self._is_hls = is_feed and container.format.name == "hls"
        waits = self._is_hls or (container.size or 0) > 0
        self._is_live = is_feed and not waits
        is_mp4 = any(video.codec_context.codec_tag in MP4_TAGS for video in self._videos)
        self._in_fragments = is_feed and waits and is_mp4 and bool(self._audios)
        self._backlog = Backlog() if is_feed and is_live_mp4(container) else None
        spliced = may_be_spliced(container)
        rate = min((float(video.average_rate or PICTURES_PER_S) for video in self._videos), default=1)
        self._gap_s, self._fed_s = 1 / rate, math.inf
        """The longest time between two pictures, and the stamp of the last that was given to the decoder."""
        self.manner = Manner(
            is_live=self._is_live,
            has_picture=bool(self._videos),
            has_sound=bool(self._audios),
            max_step_s=MAX_SKEW_S if self._is_live else SPLICE_S if spliced else LONGEST_PAUSE_S,
            picture_lag_s=PICTURE_LAG_S[0],
        )
        self.timeline = Timeline(self.manner)
        self.has_had_picture = False
        self.damaged = 0
        """How many packets and frames have come with holes in them."""
        self._by_arrival = self._is_live and container.format.flags & Flags.no_timestamps.value
        self._arrival_s, self._start_s = 0.0, start_s
        self._early = start_s > -math.inf
        """The sound has yet to reach the start."""
        self._passed: tuple[av.VideoFrame, float] | None = None
        """The last picture before the start, with its shape. It holds until the next one."""
        self._stamps, self._resampler = _Stamps(), _Resampler()

    @property
    def is_full(self) -> bool:
        """Whether the reader of a feed should wait."""
        if self._backlog:
            return self._backlog.may_wait and self.timeline.has_enough
        return self.timeline.is_full

    def gives_a_picture(self, most_packets: int) -> bool:
        """In place of `read`, which can take until the next segment to close."""
        steps = self._decode(self._packets(), nullcontext())
        return any(self.has_had_picture for _ in islice(steps, most_packets))

    def read(self, lock: AbstractContextManager[object] = nullcontext()) -> Generator[None, None, None]:  # noqa: B008
        """Yields after each packet, and at the end. It changes the timeline only under the lock. A feed's
        must be closed before its container."""
        with ExitStack() as stack:
            read = self._packets()
            if backlog := self._backlog:
                read = stack.enter_context(closing(read_ahead(backlog.coming(read))))
                read = backlog.played(sound_first(read, lambda: backlog.fragment_s) if self._audios else read)
            elif self._in_fragments:
                read = sound_first(stack.enter_context(closing(read_ahead(read))))
            elif self._is_hls:  # Between its segments, requests wait for each other's answers.
                read = stack.enter_context(closing(read_ahead(read)))
            yield from self._decode(read, lock)

    def _decode(self, read: Packets, lock: AbstractContextManager[object]) -> Iterator[None]:
        deinterlacer, shape = Deinterlacer(), 1.0
        for decoder in (video.codec_context for video in self._videos):
            decoder.thread_type, decoder.thread_count = "AUTO", DECODER_THREADS
        for packet in read:
            self._allow_for_lag(packet)
            self.damaged += packet.is_corrupt
            try:
                frames = packet.decode()
            except av.FFmpegError:  # Damaged packets are passed over.
                self.damaged += 1
                continue
            for frame in frames:
                self.damaged += frame.is_corrupt
                if isinstance(frame, av.AudioFrame):
                    self._add_sound(frame, lock)
                elif isinstance(frame, av.VideoFrame) and isinstance(video := packet.stream, VideoStream):
                    shape = float(
                        self._stated_shapes[video.index] or video.codec_context.sample_aspect_ratio or 1
                    )
                    frame.pts = self._stamps.best(frame)
                    for picture in deinterlacer.push(frame):
                        self._add_picture(picture, shape, lock)
            yield
        for picture in deinterlacer.flush():
            self._add_picture(picture, shape, lock)
        self._hold_passed(math.inf, lock)
        self.timeline.ended = True
        yield

    def _allow_for_lag(self, packet: "av.Packet[Any]") -> None:
        """Most formats state no true rate."""
        if isinstance(packet.stream, VideoStream) and packet.pts is not None:
            stamp_s = seconds(packet, packet.pts)
            self._gap_s, self._fed_s = max(self._gap_s, stamp_s - self._fed_s), stamp_s
        is_first_owed = not (self.has_had_picture or self._passed or self._is_hls)
        lag_s = math.inf if is_first_owed else LAG_PICTURES * self._gap_s
        self.timeline.picture_lag_s = min(max(lag_s, PICTURE_LAG_S[0]), PICTURE_LAG_S[1])

    def _packets(self) -> Packets:
        if self._start_s == -math.inf:
            return packets(self._container, self.streams)
        return packets_from(self._container, self.streams, self._start_s)

    def _chosen(self, streams: Sequence[Track]) -> list[Track]:
        """As ffmpeg chooses. FLV has one stream for each codec of a track, of which one sends at a time."""
        known = [stream for stream in streams if stream.codec_context is not None]
        if not known:
            return []
        best = max(known, key=_merit)
        return (
            [stream for stream in known if stream.id == best.id]
            if "flv" in self._container.format.name
            else [best]
        )

    def _add_picture(self, frame: av.VideoFrame, shape: float, lock: AbstractContextManager[object]) -> None:
        stamp_s, length_s = frame.time, float((frame.duration or 0) * (frame.time_base or 0))
        if self._by_arrival:  # FFmpeg makes up 25 a second. A burst is spread out a little.
            now_s, length_s = time.monotonic(), 0
            stamp_s = self._arrival_s = min(
                max(now_s, self._arrival_s + 1 / PICTURES_PER_S), now_s + CUSHION_S
            )
        if not 0 < length_s <= self.manner.max_step_s:
            length_s = 1 / PICTURES_PER_S
        if stamp_s is not None and stamp_s < self._start_s and not self.has_had_picture:
            stamp_s, length_s = self._start_s, stamp_s + length_s - self._start_s
            if length_s < 0.5 / PICTURES_PER_S:  # A seek lands on a keyframe, which may be seconds early.
                self._passed = frame, shape
                return
        self._hold_passed(stamp_s or 0, lock)
        self._put_picture(frame, shape, stamp_s, length_s, lock)

    def _hold_passed(self, until_s: float, lock: AbstractContextManager[object]) -> None:
        passed, self._passed = self._passed, None
        if passed and until_s > self._start_s + 1 / PICTURES_PER_S:
            self._put_picture(*passed, self._start_s, 1 / PICTURES_PER_S, lock)

    def _put_picture(
        self,
        frame: av.VideoFrame,
        shape: float,
        stamp_s: float | None,
        length_s: float,
        lock: AbstractContextManager[object],
    ) -> None:
        with lock:
            tick = self.timeline.place_picture(stamp_s, length_s)
        if tick is not None:
            picture = self._fitter.fit(frame, shape)
            with lock:
                self.timeline.put_picture(tick, picture)
            self.has_had_picture = True

    def _add_sound(self, frame: av.AudioFrame, lock: AbstractContextManager[object]) -> None:
        self._early = self._early and (frame.time is None or frame.time < self._start_s)
        if (frame.time or 0) > self._start_s + self.timeline.picture_lag_s / 2:
            self._hold_passed(math.inf, lock)
        for stamp_s, samples in () if self._early else self._resampler.parts(frame):
            with lock:
                self.timeline.add_sound(stamp_s, samples)


def _sounds_beside(videos: Sequence[VideoStream], container: InputContainer) -> Sequence[AudioStream]:
    """In a multiplex, those of the picture's own programme."""
    own = [each.streams for each in container.programs if any(video in each.streams for video in videos)]
    sounds = container.streams.audio
    return [sound for sound in sounds if any(sound in streams for streams in own)] if own else sounds


def _merit(stream: VideoStream | AudioStream) -> tuple[bool, int, int]:
    if isinstance(stream, VideoStream):
        size = stream.codec_context.width * stream.codec_context.height
    else:
        size = stream.codec_context.layout.nb_channels
    rate = stream.metadata.get("variant_bitrate", "")
    return bool(stream.disposition & Disposition.default), size, int(rate) if rate.isdecimal() else 0


def _stated_shape(video: VideoStream) -> float | None:
    """Of a pixel, if the container overrules the pictures. Theirs may change at any of them."""
    stated = video.sample_aspect_ratio
    return float(stated) if stated and stated != video.codec_context.sample_aspect_ratio else None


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


class _Resampler:
    def __init__(self) -> None:
        self._kind: tuple[object, ...] = ()
        self._resampler = av.AudioResampler()

    def parts(self, frame: av.AudioFrame) -> Iterator[tuple[float | None, Sound]]:
        """Each after its timestamp. The resampler is shown none, since it would smooth over a step."""
        kind = (frame.format.name, frame.layout.name, frame.sample_rate)
        if kind != self._kind:
            self._kind, self._resampler = kind, av.AudioResampler("s16", "stereo", SAMPLES_PER_S)
        stamp_s, frame.pts = frame.time, None
        for part in self._resampler.resample(frame):
            yield stamp_s, part.to_ndarray().reshape(-1, 2).astype(np.int16, copy=False)
            stamp_s = None
