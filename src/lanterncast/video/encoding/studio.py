"""The head-end's pictures, tick by tick: encoded live, or replayed from a clip.

Invariant: no layer of a shot was encoded for more slots than the ladder that it was asked for gives.
"""

import logging
import math
import os
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import NamedTuple

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.record.shows import Shows
from lanterncast.video.encoding.clip import LONG_TICKS, SHORT_TICKS, Clip, Group, Rows
from lanterncast.video.encoding.encoder import Encoder, check_encodable
from lanterncast.video.encoding.layer import Coded, Job
from lanterncast.video.encoding.retakes import Retakes
from lanterncast.video.encoding.shelf import Made, Shelf
from lanterncast.video.encoding.sound import SoundEncoder
from lanterncast.video.sources.inlets import is_live, public_name
from lanterncast.video.sources.media import Moment, Sound
from lanterncast.video.sources.sources import check_source, check_sources, open_source
from lanterncast.video.sources.switcher import Switcher
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import Lines
from lanterncast.video.stream.keyframes import KeyframeRequest, KeyframeSchedule
from lanterncast.video.stream.picture import GAP_S, PICTURES_PER_S
from lanterncast.video.stream.signatures import ADDED_BYTES
from lanterncast.video.stream.sizes import picture_size

MAX_PICTURES_IN_HAND = 5
QUICK_PICTURES_BEHIND, REPEAT_PICTURES_BEHIND = 4, 5
"""An encoder that falls behind hurries for a while. Further behind, it repeats every other picture."""
QUICK_TICKS = 5 * PICTURES_PER_S
WAKE_TICKS = 8
"""A keyframe passes through every layer in turn, so for this long after it some lateness is no sign."""
CAREFUL_CORES = 4
AHEAD_TICKS = 8
"""The source is read this far ahead, so that a keyframe's base can be drafted while others are encoded."""
WARN_EVERY_TICKS = 20 * PICTURES_PER_S

log = logging.getLogger(__name__)

Video = str | Sequence[str] | None
"""A source, several in order of preference, or the built-in picture."""


class Shot(NamedTuple):
    keyframe: bool
    layers: list[bytes]
    ladder: Ladder
    shows: Shows
    subtitles: Lines = ()


class Studio(ABC):
    switcher: Switcher | None = None
    """A replay has none."""

    def __init__(self, radio: Radio, layers: Sequence[Layer], has_sound: bool) -> None:
        self._whole = tuple(layer.slots for layer in layers)
        self._sound = SoundEncoder(radio, layers[0]) if has_sound else None
        sound_bytes_per_s = self._sound.bytes_per_s if self._sound else 0
        self._new_encoder = partial(Encoder, radio, layers, sound_bytes_per_s, ADDED_BYTES)
        self._encoder = self._new_encoder()
        self._finisher = ThreadPoolExecutor(1, "shots")
        self._in_hand: deque[Future[Shot]] = deque()
        self._careful_tick = 0 if len(os.sched_getaffinity(0)) >= CAREFUL_CORES else math.inf
        self._repeated = self._left_out = False
        self._repeats = self._warned_tick = self._keyframe_tick = 0

    def begin(self, tick: int, ladder: Ladder | None = None, behind: int = 0) -> Future[Shot]:
        """Returns when there is room to begin another. Ticks must rise, and may skip.

        `behind` counts the other pictures that are due and not yet finished.
        """
        self._in_hand.append(shot := self._begin(tick, ladder or self._whole, behind))
        if len(self._in_hand) == MAX_PICTURES_IN_HAND:
            self._in_hand.popleft().result()
        return shot

    def shoot(self, tick: int, ladder: Ladder | None = None, behind: int = 0) -> Shot:
        return self.begin(tick, ladder, behind).result()

    def stand_by(self, tick: int) -> None:
        """In place of `begin`. It reads the sources as that would, so that the next picture follows on."""
        return

    @abstractmethod
    def request_keyframe(self, request: KeyframeRequest) -> None: ...

    def close(self) -> None:
        self._finisher.shutdown()
        self._encoder.close()

    @abstractmethod
    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]: ...

    def _encode(self, job: Job, tick: int, behind: int) -> list[Future[Coded]]:
        self._keyframe_tick = tick if job.keyframe else self._keyframe_tick
        in_wake = tick - self._keyframe_tick < WAKE_TICKS
        if behind >= (REPEAT_PICTURES_BEHIND if in_wake else QUICK_PICTURES_BEHIND):
            self._careful_tick = max(self._careful_tick, tick + QUICK_TICKS)
        self._repeated = behind >= REPEAT_PICTURES_BEHIND and not job.keyframe and not self._repeated
        if self._repeated:
            return self._encoder.repeat(job.ladder)
        return self._encoder.encode(job._replace(quick=tick < self._careful_tick))

    def _shot(
        self,
        tick: int,
        keyframe: bool,
        ladder: Ladder,
        layers: list[Future[Coded]],
        sound: Sound | None,
        shows: Shows,
        subtitles: Lines,
    ) -> Future[Shot]:
        packets = self._sound.encode(sound, tick) if self._sound else []

        def finish() -> Shot:
            base, *upper = (layer.result().data for layer in layers)
            shown = self._count(tick, shows, repeated=base == slices.pack_repeat(1))
            return Shot(keyframe, [slices.pack_base(tick, packets, base), *upper], ladder, shown, subtitles)

        return self._finisher.submit(finish)

    def _count(self, tick: int, shows: Shows, repeated: bool) -> Shows:
        """What viewers get, given what the source gave. It goes by the bytes, so a replayed repeat counts."""
        if shows == Shows.NEW or (shows == Shows.PACED and self._left_out):
            shows = Shows.REPEAT if repeated else Shows.NEW
        self._left_out = shows == Shows.REPEAT
        self._repeats += self._left_out
        if self._repeats and tick - self._warned_tick >= WARN_EVERY_TICKS:
            log.warning("the encoder was short of CPU, and viewers have missed %d pictures", self._repeats)
            self._repeats, self._warned_tick = 0, tick
        return shows


def prepare_studio(radio: Radio, layers: Sequence[Layer], video: Video, replay: bool) -> Clip | None:
    """Raises a UserError for a video that will not do, and does the slow work, so that opening is quick."""
    check_sources(listed(video))
    if clip := prepare_again(radio, layers, video, replay):
        with closing(_Replay(radio, layers, clip)) as studio:
            studio.rehearse()
    return clip


def prepare_again(radio: Radio, layers: Sequence[Layer], video: Video, replay: bool) -> Clip | None:
    """While viewers may be waiting. A file that is away cannot be replayed, so it is awaited live."""
    check_encodable(radio, layers)
    if not can_be_replayed(video):
        return None
    only = next(iter(listed(video)), None)
    if not replay:  # An encoder opened here would only keep the city dark for longer after a restart.
        open_source(only, picture_size(layers)).close()
        return None
    try:
        check_source(only)
        return Clip(radio, layers, only)
    except (UserError, OSError) as error:
        log.warning("%s; it will be encoded live once it is back", error)
        return None


def open_studio(
    radio: Radio, layers: Sequence[Layer], video: Video, replay: bool | Clip, patience_s: float | None = None
) -> Studio:
    """`replay` may be the clip that was prepared. A file is waited for no longer than `patience_s`."""
    videos = listed(video) or (None,)
    if isinstance(replay, Clip):
        return _Replay(radio, layers, replay)
    if replay and can_be_replayed(video):
        return _Replay(radio, layers, Clip(radio, layers, videos[0]))
    return _Live(radio, layers, videos, patience_s)


def listed(video: Video) -> tuple[str, ...]:
    return (video,) if isinstance(video, str) else tuple(video or ())


def can_be_replayed(video: Video) -> bool:
    return len(listed(video)) <= 1 and not any(map(is_live, listed(video)))


class _Live(Studio):
    def __init__(
        self, radio: Radio, layers: Sequence[Layer], videos: Sequence[str | None], patience_s: float | None
    ) -> None:
        size = picture_size(layers)
        sources = [open_source(video, size, at > 0, patience_s) for at, video in enumerate(videos)]
        self._source = self.switcher = Switcher(sources, [public_name(video) for video in videos])
        super().__init__(radio, layers, self._source.has_sound)
        self._keyframes = KeyframeSchedule()
        self._ahead: dict[int, Moment] = {}
        self._drafts: dict[int, Future[Coded]] = {}

    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]:
        keyframe, moment = self._keyframes.is_keyframe(tick), self._moment(tick)
        until, draft = self._keyframes.until, self._drafts.get(tick)
        if draft and until < PICTURES_PER_S and not draft.done():  # someone is waiting for this one
            draft.cancel()
            draft = None
        job = Job(moment.picture, keyframe, until, ladder, draft=draft)
        layers = self._encode(job, tick, behind)
        shot = self._shot(tick, keyframe, ladder, layers, moment.sound, moment.shows, moment.subtitles)
        self._look_ahead(tick)
        return shot

    def stand_by(self, tick: int) -> None:
        self._moment(tick)
        self._read_ahead(tick)

    def _read_ahead(self, now: int) -> None:
        self._ahead = {tick: self._moment(tick) for tick in range(now + 1, now + 1 + AHEAD_TICKS)}
        self._drafts = {tick: draft for tick, draft in self._drafts.items() if tick > now}

    def _look_ahead(self, now: int) -> None:
        """A hurried encoder drafts only regular keyframes, and only if they need it."""
        self._read_ahead(now)
        for tick, until in self._keyframes.foresee(AHEAD_TICKS).items():
            wanted = now >= self._careful_tick or (until == PICTURES_PER_S and self._encoder.needs_drafts)
            if wanted and tick not in self._drafts and tick - now > AHEAD_TICKS / 2:
                self._drafts[tick] = self._encoder.draft(self._ahead[tick].picture, until)

    def _moment(self, tick: int) -> Moment:
        return self._ahead.get(tick) or self._source.moment(tick)

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._keyframes.request(request)

    def close(self) -> None:
        self._source.close()
        super().close()


class _Replay(Studio):
    """Encodes each group of the clip the first time that it is needed for a ladder, and then replays it.

    Groups are long, for the same picture as live. For a second after a request for a keyframe they are short,
    and a long one ends at its middle. A wider ladder waits for that, as do most requests. A thinner ladder or
    an urgent request cannot wait, so the pictures until then are encoded afresh.
    """

    def __init__(self, radio: Radio, layers: Sequence[Layer], clip: Clip) -> None:
        self._clip = clip
        super().__init__(radio, layers, self._clip.has_sound)
        self._ladder = self._whole
        self._shelf = Shelf(clip)
        self._retakes = Retakes(clip, self._shelf, self._new_encoder)
        self._tick = -LONG_TICKS
        self._group, self._offset = Group(0, 0), 0
        self._short_until_tick = 0
        self._requests: list[KeyframeRequest] = []
        self._stored: Rows = []
        self._made: Made = []
        """The pictures of this group that have been encoded for its present ladder."""

    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]:
        resumed = tick - self._tick > GAP_S * PICTURES_PER_S
        due = [request.urgent for request in self._requests if request.tick <= tick]
        self._requests = [request for request in self._requests if request.tick > tick]
        if resumed or due or ladder != self._ladder:
            self._short_until_tick = tick + LONG_TICKS
        long = tick >= self._short_until_tick and (self._group.ticks == LONG_TICKS or not tick % LONG_TICKS)
        ticks = LONG_TICKS if long else SHORT_TICKS
        start = tick - tick % ticks
        keyframe, self._tick, self._offset = resumed or self._tick < start, tick, self._offset + 1
        if keyframe:
            self._ladder, self._group, self._offset = ladder, Group(start % self._clip.ticks, ticks), 0
            self._stored, self._made = self._shelf.get(ladder, self._group), []
            self._retakes.check(ladder, self._group, self._stored)
        elif (thinner := tuple(map(min, ladder, self._ladder))) != self._ladder or any(due):
            keyframe = any(due) or bool(self._stored)  # the encoder has not seen the pictures before this one
            self._ladder, self._stored, self._made = thinner, [], []
        layers, position = self._layers(tick, keyframe, ticks, behind), self._group.start + self._offset
        sound, shows = self._clip.sound(position), self._clip.shows(position)
        return self._shot(tick, keyframe, self._ladder, layers, sound, shows, self._clip.subtitles(position))

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._requests.append(request)

    def close(self) -> None:
        self._shelf.close()
        self._retakes.close()
        super().close()

    def rehearse(self) -> None:
        """Stores the whole ladder's groups while nothing else needs the CPU."""
        clip, whole, storing = self._clip, self._whole, deque[Future[None]]()
        for ticks in (SHORT_TICKS, LONG_TICKS):
            for group in (Group(start, ticks) for start in range(0, clip.ticks, ticks)):
                if not clip.stored(whole, group):
                    clip.store_draft(group, self._encoder.draft(clip.picture(group.start), ticks).result())
                    made = [self._encoder.encode(clip.job(whole, group, offset)) for offset in range(ticks)]
                    storing.append(self._shelf.put(whole, group, made))
                if len(storing) > 1:
                    storing.popleft().result()

    def _layers(self, tick: int, keyframe: bool, ticks: int, behind: int) -> list[Future[Coded]]:
        if self._stored:
            if behind < QUICK_PICTURES_BEHIND:
                self._retakes.step()
            return self._encoder.replay(self._stored[self._offset], self._ladder)
        job = self._clip.job(self._ladder, self._group, self._offset)
        job = job._replace(keyframe=keyframe, until=ticks - self._offset % ticks)
        layers = self._encode(job, tick, behind)
        self._made.append(layers)
        if len(self._made) == self._group.ticks:
            self._shelf.put(self._ladder, self._group, self._made)
        return layers
