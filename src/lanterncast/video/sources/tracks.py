"""Whatever FFmpeg can read, on its way onto a `Timeline`."""

import math
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, nullcontext
from functools import partial
from itertools import islice
from typing import Any

import av
from av.container import InputContainer
from av.format import Flags
from av.video.stream import VideoStream

from lanterncast.video.sources import reopening
from lanterncast.video.sources.choosing import choose, is_sound, left_out, read_only
from lanterncast.video.sources.decoding import Decoded, PictureDecoder, Resampler
from lanterncast.video.sources.fetching import is_live_mp4, is_on_the_web
from lanterncast.video.sources.fitting import Deinterlacer, Fitter, alpha_of, stated_parity
from lanterncast.video.sources.hls import Hls, segment_of
from lanterncast.video.sources.hls_places import SegmentPlaces
from lanterncast.video.sources.inlets import Packets, packets, seconds
from lanterncast.video.sources.interleaving import Backlog, Headway, read_ahead, sound_first
from lanterncast.video.sources.late_tracks import with_late_track
from lanterncast.video.sources.live_places import KeyframePlaces
from lanterncast.video.sources.media import Moment, Sound
from lanterncast.video.sources.new_codecs import BARREN_PACKETS, with_new_codecs
from lanterncast.video.sources.scouting import Scout, uses_alpha
from lanterncast.video.sources.seeking import Start, packets_from
from lanterncast.video.sources.splices import SPLICE_S, in_step, may_be_spliced, with_overlaps
from lanterncast.video.sources.strays import Strays
from lanterncast.video.sources.subtitles import Subtitles
from lanterncast.video.sources.timeline import CUSHION_S, MAX_SKEW_S, SourceTraits, Timeline
from lanterncast.video.sources.web_file import is_finite, to_its_stated_end, web_file_of
from lanterncast.video.sources.workload import within_means
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size

SCOUTED_LAG_S = 4.0
"""So much of a file's sound is read ahead of its pictures. At half of it, they are looked for elsewhere."""
LAG_PICTURES, PICTURE_LAG_S = 64, (30, 600)
"""A film on the web is not fetched twice for so little. Its sound is read ahead by as many pictures as an
encoder and a decoder may hold back, within these bounds."""
FILM_AHEAD_TICKS = 3 * PICTURES_PER_S
"""Of a film on the web. They play while its next lap is opened."""
LONGEST_PAUSE_S = 3600.0
"""A longer step in any file's timestamps is a splice."""
MP4_TAGS = ("avc1", "avc3", "hvc1", "hev1", "vp09", "av01", "mp4v")
"""HLS does not say what its segments are."""

_FROM_ITS_START = Start()


def _unsaid(note: str) -> None:
    pass


def moments(
    container: InputContainer,
    size: Size,
    start: Start = _FROM_ITS_START,
    note: Callable[[str], None] = _unsaid,
) -> Generator[Moment | Sound, None, None]:
    """Of a file. Pictures are repeated or left out to make 30 a second."""
    tracks = Tracks(container, size, is_feed=False, start=start, note=note)
    with closing(tracks.read()) as steps:
        for _ in steps:
            while (moment := tracks.timeline.take()) is not None:
                yield moment


def _beginning(
    container: InputContainer, videos: list[VideoStream], start: Start
) -> tuple[Start, float | None]:
    """Where to begin, and the place that is counted on from there, unless the stamps are the places."""
    if not isinstance(hls := container.io_open, Hls):
        return start, max(start.stamp_s, (container.start_time or 0) / av.time_base)
    if not videos or (into_s := hls.into_s(videos[0])) is None:
        return start, None
    if start.stamp_s <= 0:
        return _FROM_ITS_START, 0
    first_s = float((videos[0].start_time or 0) * (videos[0].time_base or 0))
    return Start(first_s + into_s, is_near=True), start.stamp_s


class Tracks:
    def __init__(
        self,
        container: InputContainer,
        size: Size,
        *,
        is_feed: bool,
        start: Start = _FROM_ITS_START,
        note: Callable[[str], None] = _unsaid,
        may_hang_up: bool = False,
    ) -> None:
        """A feed that has a known length, or comes in segments, is read at its own speed, like a file. What
        is left out or assumed is told to `note`. A live feed `may_hang_up` for a late track."""
        self._container, self._size, self._note = container, size, note
        self._videos, self._audios = choice = choose(container)
        self.streams = choice.streams
        for each in left_out(container, choice):
            note(each)
        is_hls = container.format.name == "hls"
        self._is_feed, self.is_hls = is_feed, is_feed and is_hls
        waits = self.is_hls or is_finite(container)
        self._is_live = is_feed and not waits
        self._may_hang_up = may_hang_up and self._is_live
        self.is_film = not (self._is_live or is_hls or (container.file and not web_file_of(container)))
        """It can be opened again, and read at another place."""
        self.has_laps = self.is_film or (self.is_hls and bool(container.duration))
        """It is a film, or HLS that had ended when it was opened."""
        self.can_seek = film.has_ranges if (film := web_file_of(container)) else self.has_laps and self.is_hls
        self._start, self._first_s = _beginning(container, self._videos, start)
        start = self._start
        self._pictures_put = 0
        self._places: SegmentPlaces | KeyframePlaces | None = None
        if self._is_live or (self.is_hls and not self.has_laps):
            self._places = KeyframePlaces() if self._is_live else SegmentPlaces(segment_of)
        self._is_apart = is_hls and len({stream.id for stream in self.streams}) > 1
        is_mp4 = any(video.codec_context.codec_tag in MP4_TAGS for video in self._videos)
        self._in_fragments = is_feed and waits and is_mp4 and bool(self._audios)
        self._backlog = Backlog() if is_feed and is_live_mp4(container) else None
        spliced = may_be_spliced(container)
        rate = min((float(video.average_rate or PICTURES_PER_S) for video in self._videos), default=1)
        self._gap_s, self._fed_s = 1 / rate, math.inf
        """The longest time between two pictures, and the stamp of the last that was given to the decoder."""
        self.traits = SourceTraits(
            is_live=self._is_live,
            has_picture=bool(self._videos),
            has_sound=bool(self._audios),
            max_step_s=MAX_SKEW_S if self._is_live else SPLICE_S if spliced else LONGEST_PAUSE_S,
            picture_lag_s=PICTURE_LAG_S[0],
        )
        self._subtitles = Subtitles(container, note)
        self.timeline = Timeline(self.traits, self._subtitles.at)
        self.has_had_picture = False
        self.damaged = 0
        """How many packets and frames have come with holes in them."""
        self._barren: dict[bool, int] = {}
        """For each track that has worked, by whether it is the sound: its last packets that gave nothing."""
        self._stray_pictures = Strays[Decoded](self.is_film)
        self._stray_sounds = Strays[av.AudioFrame](self.is_film)
        self._sound_s: float | None = None
        self._by_arrival = self._is_live and container.format.flags & Flags.no_timestamps.value
        may_be_a_film = self._is_live and not self._by_arrival and is_on_the_web(container.name)
        self._headway = Headway() if may_be_a_film else None
        self._arrival_s, self._start_s = 0.0, start.stamp_s
        self._early = start.stamp_s > -math.inf
        """The sound has yet to reach the start."""
        self._passed: Decoded | None = None
        """The last picture before the start. It holds until the next one."""
        self._decoders = {
            video.codec_context.name: PictureDecoder(video, is_live=self._is_live) for video in self._videos
        }
        self._scout = None
        if self.is_film and self._audios and len(self._videos) == 1 and not start.marks:
            self._scout = Scout(container, start, *self._decoders.values())
        self._deinterlacer, self._shape, self._resampler = (
            Deinterlacer(stated_parity(self._videos)),
            1.0,
            Resampler(note),
        )
        self._fitter: Fitter | None = None
        self._lock: AbstractContextManager[object] = nullcontext()

    @property
    def is_full(self) -> bool:
        """Whether the reader of a feed should wait."""
        if self._is_live:
            may_wait = any(each and each.may_wait for each in (self._backlog, self._headway))
            return may_wait and self.timeline.has_enough
        return self.timeline.holds(FILM_AHEAD_TICKS) if self.has_laps else self.timeline.is_full

    @property
    def place(self) -> int | None:
        """Of the next tick, in ticks, as any reader of its source would count it."""
        if not self.has_had_picture:
            return None
        if self._places:
            return self._places.place(self.timeline.next_tick)
        return round(self.timeline.next_stamp_s(self._first_s) * PICTURES_PER_S)

    def ticks_to(self, place: int) -> int | None:
        """How far another reader's place is ahead of its own, if it has one."""
        if (ours := self.place) is None:
            return None
        return self._places.ticks_to(place, self.timeline.next_tick) if self._places else place - ours

    @property
    def is_still(self) -> bool:
        """Whether it was a film of one picture and no sound."""
        is_whole = self.is_film and self._start == _FROM_ITS_START
        return is_whole and self._pictures_put == 1 and not self.traits.has_sound

    def gives_a_picture(self, most_packets: int) -> bool:
        """In place of `read`, which can take until the next segment to close."""
        with ExitStack() as stack:
            steps = self._decode(self._packets(), stack)
            return any(self.has_had_picture for _ in islice(steps, most_packets))

    def read(self, lock: AbstractContextManager[object] = nullcontext()) -> Generator[None, None, None]:  # noqa: B008
        """Yields after each packet, and at the end. It changes the timeline only under the lock. It must be
        closed before its container."""
        self._lock = lock
        with ExitStack() as stack:
            read = self._in_order(stack)
            is_in_segments = self._container.format.name == "hls"
            if self._container.format.name == "mpegts" or (self.is_hls and not self._container.duration):
                read = with_new_codecs(read, lambda kind: self._barren.get(kind, 0), stack)
            if self._places:
                read = self._places.noting(read)
            if self._is_live:
                read = within_means(read, self._leave_out, has_stamps=not self._by_arrival)
            yield from self._decode(with_overlaps(read) if is_in_segments else read, stack)

    def _leave_out(self) -> None:
        self.damaged += 1
        self._note("this machine cannot decode it in time, so pictures are left out; send smaller ones")

    def _in_order(self, stack: ExitStack) -> Packets:
        """The packets of both tracks, about as they are played. What it opens is closed with the stack."""

        def fetched(read: Packets) -> Packets:
            return stack.enter_context(closing(read_ahead(read))) if self._is_feed else read

        if self._is_apart:
            return in_step(*map(fetched, self._apart(stack)))
        read = self._packets()
        if not (self._videos and self._audios):
            later = stack.enter_context(ExitStack())  # It must outlast the thread that reads ahead.
            read = with_late_track(read, self._container, later, self._note, self._may_hang_up)
        if self._headway:
            read = self._headway.coming(read)
        if backlog := self._backlog:
            read = fetched(backlog.coming(read))
            return backlog.played(sound_first(read, lambda: backlog.fragment_s) if self._audios else read)
        if self._in_fragments:
            return sound_first(fetched(read))
        return fetched(read) if self.is_hls or self._headway else read  # HLS's requests wait for each other.

    def _packets(self) -> Packets:
        reader = partial(self._subtitles.sifted, partial(packets, self._container))
        read = packets_from(self._container, self.streams, self._start, reader)
        return to_its_stated_end(read, self._container)

    def _apart(self, stack: ExitStack) -> Iterator[Packets]:
        """The pictures and the sound of HLS that has a playlist for each, from a container for each."""
        second = stack.enter_context(reopening.alone(self._container, self._audios[0]))
        for container, streams in ((self._container, self._videos), (second, choose(second).audios)):
            read_only(container, streams)
            yield packets_from(container, streams, self._start, partial(packets, container))

    def _decode(self, read: Packets, stack: ExitStack) -> Iterator[None]:
        scout = self._scout and stack.enter_context(closing(self._scout))
        for packet in read:
            self._allow_for_lag(packet)
            self.damaged += packet.is_corrupt
            if (kind := is_sound(packet)) in self._barren:
                self._barren[kind] += 1
            if isinstance(video := packet.stream, VideoStream):
                if (name := video.codec_context.name) not in self._decoders:
                    self._decoders = {name: PictureDecoder(video, is_live=self._is_live)}
                    scout = self._scout = None
                self._add_pictures((scout or self._decoders[name]).decode(packet))
                self.damaged += self._decoders[name].take_damaged()
            else:
                for frame in self._sound_of(packet):
                    self._add_sounds(self._stray_sounds.add(frame, frame.time))
            self.timeline.is_blind = self._barren.get(False, 0) >= BARREN_PACKETS
            yield
        self._add_sounds(self._stray_sounds.release())
        for picture in scout.rest() if scout else ():
            self._add_pictures([picture])
            yield
        self._add_judged(self._stray_pictures.release())
        for field in self._deinterlacer.flush():
            self._add_picture(Decoded(field, self._shape))
        self._hold_passed(math.inf)
        self.timeline.ended = True
        yield

    def _allow_for_lag(self, packet: "av.Packet[Any]") -> None:
        """Most formats state no true rate."""
        if isinstance(packet.stream, VideoStream) and packet.pts is not None:
            stamp_s = seconds(packet, packet.pts)
            self._gap_s, self._fed_s = max(self._gap_s, stamp_s - self._fed_s), stamp_s
        is_first_owed = not (self.has_had_picture or self._passed or self.is_hls)
        lag_s = math.inf if is_first_owed else LAG_PICTURES * self._gap_s
        lag_s = min(max(lag_s, PICTURE_LAG_S[0]), PICTURE_LAG_S[1])
        self.timeline.picture_lag_s = SCOUTED_LAG_S if self._scout and not self._is_feed else lag_s

    def _add_pictures(self, pictures: Iterable[Decoded]) -> None:
        for picture in pictures:
            stamp_s = picture.frame.time
            self._add_judged(self._stray_pictures.add(picture, stamp_s))
            self._add_judged(self._stray_pictures.beside(self._sound_s, 0))
            if self._sound_s is None and not self.is_film:  # Nothing would end its wait.
                self._add_judged(self._stray_pictures.release())
            self._add_sounds(self._stray_sounds.beside(stamp_s, 1 / PICTURES_PER_S))

    def _add_sounds(self, frames: Iterable[tuple[av.AudioFrame, bool]]) -> None:
        for frame, is_true in frames:
            frame.pts = frame.pts if is_true else None
            self._add_sound(frame)

    def _add_judged(self, pictures: Iterable[tuple[Decoded, bool]]) -> None:
        for picture, is_true in pictures:
            picture.frame.pts = picture.frame.pts if is_true else None
            self._shape = picture.pixel_shape
            for field in self._deinterlacer.push(picture.frame):
                self._add_picture(picture._replace(frame=field))

    def _add_picture(self, picture: Decoded) -> None:
        frame = picture.frame
        stamp_s, length_s = frame.time, float((frame.duration or 0) * (frame.time_base or 0))
        if self._by_arrival:  # FFmpeg makes up 25 a second. A burst is spread out a little.
            now_s, length_s = time.monotonic(), 0
            stamp_s = self._arrival_s = min(
                max(now_s, self._arrival_s + 1 / PICTURES_PER_S), now_s + CUSHION_S
            )
        if not 0 < length_s <= self.traits.max_step_s:
            length_s = 1 / PICTURES_PER_S
        if stamp_s is not None and stamp_s < self._start_s and not self.has_had_picture:
            stamp_s, length_s = self._start_s, stamp_s + length_s - self._start_s
            if length_s < 0.5 / PICTURES_PER_S:  # A seek lands on a keyframe, which may be seconds early.
                self._passed = picture
                return
        self._hold_passed(stamp_s or 0)
        self._put_picture(picture, stamp_s, length_s)

    def _hold_passed(self, until_s: float) -> None:
        passed, self._passed = self._passed, None
        if passed and until_s > self._start_s + 1 / PICTURES_PER_S:
            self._put_picture(passed, self._start_s, 1 / PICTURES_PER_S)

    def _put_picture(self, picture: Decoded, stamp_s: float | None, length_s: float) -> None:
        with self._lock:
            tick = self.timeline.place_picture(stamp_s, length_s, picture.is_overdue)
            if self._places and stamp_s is not None:
                self._places.see_picture(stamp_s, self.timeline.newest_picture_s)
        if tick is not None:
            self._fitter = self._fitter or Fitter(self._size, means_alpha=self._means_alpha(picture.frame))
            fitted = self._fitter.fit(picture.frame, picture.pixel_shape)
            with self._lock:
                self.timeline.put_picture(tick, fitted)
            self.has_had_picture, self._barren[False] = True, 0
            self._pictures_put += 1

    def _means_alpha(self, first: av.VideoFrame) -> bool:
        """A picture that is wholly transparent begins a title that fades in, or a screen's recording."""
        if (alpha := alpha_of(first)) is None or alpha.any():
            return False
        if self.is_film and uses_alpha(self._container):
            return True
        self._note("its pictures are wholly transparent, so its alpha channel is taken to be unused")
        return False

    def _add_sound(self, frame: av.AudioFrame) -> None:
        stamp_s, self._barren[True] = frame.time, 0
        self._early = self._early and (stamp_s is None or stamp_s < self._start_s)
        for part_s, samples in () if self._early else self._resampler.parts(frame):
            with self._lock:
                self.timeline.add_sound(part_s, samples)
        self._sound_s, length_s = stamp_s or self._sound_s, frame.samples / (frame.sample_rate or math.inf)
        self._add_judged(self._stray_pictures.beside(stamp_s, length_s))
        for decoder in self._decoders.values():
            self._add_pictures(decoder.after_sound(length_s))
        lag_s = self.timeline.picture_lag_s
        is_missed = self.timeline.sound_lead_s > lag_s / 2
        if self._scout and stamp_s is not None and not self._early:
            may_look = not self._is_feed or lag_s == PICTURE_LAG_S[1]
            self._add_pictures(self._scout.due(stamp_s, is_missed and may_look))
        if is_missed:
            self._hold_passed(math.inf)

    def _sound_of(self, packet: "av.Packet[Any]") -> list[av.AudioFrame]:
        try:
            frames = [frame for frame in packet.decode() if isinstance(frame, av.AudioFrame)]
        except av.FFmpegError:  # Damaged packets are passed over.
            self.damaged += 1
            return []
        self.damaged += sum(frame.is_corrupt for frame in frames)
        return frames
