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
from typing import NamedTuple

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video import slices
from lanterncast.video.clip import GROUP_TICKS, Clip, Rows
from lanterncast.video.encoder import Coded, Encoder, Job, check_encodable
from lanterncast.video.keyframes import KeyframeRequest, KeyframeSchedule
from lanterncast.video.media import Sound
from lanterncast.video.picture import GAP_S, PICTURES_PER_S
from lanterncast.video.sizes import picture_size
from lanterncast.video.sound import SoundEncoder
from lanterncast.video.sources import check_source, is_live, open_source

MAX_PICTURES_IN_HAND = 5
QUICK_PICTURES_BEHIND, REPEAT_PICTURES_BEHIND = 4, 5
"""An encoder that falls behind hurries for a while. Further behind, it repeats every other picture."""
QUICK_TICKS = 5 * PICTURES_PER_S
CAREFUL_CORES = 4
RETAKE_TICKS = 4 * GROUP_TICKS
"""A stored group with repeated pictures is encoded again, but only this long after the last encoding."""
WARN_EVERY_TICKS = 20 * PICTURES_PER_S

log = logging.getLogger(__name__)


class Shot(NamedTuple):
    keyframe: bool
    layers: list[bytes]
    ladder: Ladder


class Studio(ABC):
    def __init__(self, radio: Radio, layers: Sequence[Layer], has_sound: bool) -> None:
        self._whole = tuple(layer.slots for layer in layers)
        self._sound = SoundEncoder(radio, layers[0]) if has_sound else None
        self._encoder = Encoder(radio, layers, self._sound.bytes_per_s if self._sound else 0)
        self._finisher = ThreadPoolExecutor(1, "shots")
        self._in_hand: deque[Future[Shot]] = deque()
        self._careful_tick = 0 if len(os.sched_getaffinity(0)) >= CAREFUL_CORES else math.inf
        self._repeated = False
        self._repeats = self._warned_tick = 0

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

    @abstractmethod
    def request_keyframe(self, request: KeyframeRequest) -> None: ...

    def close(self) -> None:
        self._finisher.shutdown()
        self._encoder.close()

    @abstractmethod
    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]: ...

    def _encode(self, job: Job, tick: int, behind: int) -> list[Future[Coded]]:
        if behind >= QUICK_PICTURES_BEHIND:
            self._careful_tick = max(self._careful_tick, tick + QUICK_TICKS)
        self._repeated = behind >= REPEAT_PICTURES_BEHIND and not job.keyframe and not self._repeated
        self._repeats += self._repeated
        if job.keyframe and self._repeats and tick - self._warned_tick >= WARN_EVERY_TICKS:
            log.warning("the encoder is short of CPU, and has repeated %d pictures to keep up", self._repeats)
            self._repeats, self._warned_tick = 0, tick
        if self._repeated:
            return self._encoder.repeat(job.ladder)
        return self._encoder.encode(job._replace(quick=tick < self._careful_tick))

    def _shot(
        self, tick: int, keyframe: bool, ladder: Ladder, layers: list[Future[Coded]], sound: Sound | None
    ) -> Future[Shot]:
        packets = self._sound.encode(sound, tick) if self._sound else []

        def finish() -> Shot:
            base, *upper = (layer.result().data for layer in layers)
            return Shot(keyframe, [slices.pack_base(tick, packets, base), *upper], ladder)

        return self._finisher.submit(finish)


def prepare_studio(radio: Radio, layers: Sequence[Layer], video: str | None, replay: bool) -> None:
    """Raises a UserError for a video that will not do, and does the slow work, so that opening is quick."""
    check_encodable(radio, layers)
    check_source(video)
    if not is_live(video):
        with closing(open_studio(radio, layers, video, replay)) as studio:
            if isinstance(studio, _Replay):
                studio.rehearse()


def open_studio(radio: Radio, layers: Sequence[Layer], video: str | None, replay: bool) -> Studio:
    """Only the built-in picture and files can be replayed."""
    return (_Replay if replay and not is_live(video) else _Live)(radio, layers, video)


class _Live(Studio):
    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._source = open_source(video, picture_size(layers))
        super().__init__(radio, layers, self._source.has_sound)
        self._keyframes = KeyframeSchedule()

    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]:
        keyframe, moment = self._keyframes.is_keyframe(tick), self._source.moment(tick)
        job = Job(moment.picture, keyframe, self._keyframes.until, ladder)
        return self._shot(tick, keyframe, ladder, self._encode(job, tick, behind), moment.sound)

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._keyframes.request(request)

    def close(self) -> None:
        self._source.close()
        super().close()


class _Replay(Studio):
    """Encodes each group of the clip the first time that it is needed for a ladder, and then replays it.

    A wider ladder waits for the next group, as do most requests for a keyframe. A thinner ladder or an urgent
    request cannot wait, so the rest of that group is encoded afresh.
    """

    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._clip = Clip(radio, layers, video)
        super().__init__(radio, layers, self._clip.has_sound)
        self._ladder = self._whole
        self._tick = self._encoded_tick = -RETAKE_TICKS
        self._position = 0
        self._urgent_ticks: list[int] = []
        self._stored: Rows = []
        self._made: list[list[Future[Coded]]] = []
        """The pictures of this group that have been encoded for its present ladder."""

    def _begin(self, tick: int, ladder: Ladder, behind: int) -> Future[Shot]:
        group_start = tick - tick % GROUP_TICKS
        keyframe = self._tick < group_start or tick - self._tick > GAP_S * PICTURES_PER_S
        self._tick, self._position = tick, self._position + 1
        urgent = min(self._urgent_ticks, default=math.inf) <= tick
        self._urgent_ticks = [due for due in self._urgent_ticks if due > tick]
        if keyframe:
            self._ladder, self._position = ladder, group_start % self._clip.ticks
            self._stored, self._made = self._clip.group(ladder, self._position), []
            if tick - self._encoded_tick >= RETAKE_TICKS and any(
                layers[0] == slices.pack_repeat(1) for layers in self._stored
            ):
                self._stored = []
        elif (thinner := tuple(map(min, ladder, self._ladder))) != self._ladder or urgent:
            keyframe = urgent or bool(self._stored)  # the encoder has not seen the pictures before this one
            self._ladder, self._stored, self._made = thinner, [], []
        layers = self._layers(tick, keyframe, behind)
        return self._shot(tick, keyframe, self._ladder, layers, self._clip.sound(self._position))

    def request_keyframe(self, request: KeyframeRequest) -> None:
        if request.urgent:
            self._urgent_ticks.append(request.tick)

    def rehearse(self) -> None:
        """Stores the whole ladder's groups while nothing else needs the CPU."""
        self._careful_tick = 0
        for tick in range(self._clip.ticks):
            self.begin(tick)

    def _layers(self, tick: int, keyframe: bool, behind: int) -> list[Future[Coded]]:
        offset = self._position % GROUP_TICKS
        if self._stored:
            return self._encoder.replay(self._stored[offset], self._ladder)
        job = Job(self._clip.picture(self._position), keyframe, GROUP_TICKS - offset, self._ladder)
        layers = self._encode(job, tick, behind)
        self._encoded_tick = tick
        self._made.append(layers)
        if len(self._made) == GROUP_TICKS:
            self._finisher.submit(self._store, self._ladder, self._position - offset, self._made)
        return layers

    def _store(self, ladder: Ladder, start: int, made: list[list[Future[Coded]]]) -> None:
        self._clip.store(ladder, start, [[layer.result().data for layer in layers] for layers in made])
