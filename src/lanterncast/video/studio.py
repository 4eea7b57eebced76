"""The head-end's pictures, tick by tick: encoded live, or replayed from a clip.

Invariant: no layer of a shot was encoded for more slots than the ladder that it was asked for gives.
"""

import logging
from collections.abc import Sequence
from typing import NamedTuple, Protocol

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video import slices
from lanterncast.video.clip import GROUP_TICKS, Clip, Rows
from lanterncast.video.encoder import Encoder, check_encodable
from lanterncast.video.media import Sound
from lanterncast.video.pattern import Picture
from lanterncast.video.picture import GAP_S, PICTURES_PER_S, KeyframeSchedule
from lanterncast.video.sizes import layer_sizes
from lanterncast.video.sound import SoundEncoder
from lanterncast.video.sources import check_source, is_live, open_source

WARN_EVERY_TICKS = 20 * PICTURES_PER_S

log = logging.getLogger(__name__)


class Shot(NamedTuple):
    keyframe: bool
    layers: list[bytes]
    ladder: Ladder


class Studio(Protocol):
    def shoot(self, tick: int, ladder: Ladder | None = None, hurried: bool = False) -> Shot:
        """Ticks must rise, and may skip. In a hurry, every other picture may repeat the one before."""

    def request_keyframe(self) -> None: ...

    def close(self) -> None: ...


def prepare_studio(radio: Radio, layers: Sequence[Layer], video: str | None, replay: bool) -> None:
    """Raises a UserError for a video that will not do, and does the slow work, so that opening is quick."""
    check_encodable(radio, layers)
    check_source(video)
    if not is_live(video):
        open_studio(radio, layers, video, replay).close()


def open_studio(radio: Radio, layers: Sequence[Layer], video: str | None, replay: bool) -> Studio:
    """Only the built-in picture and files can be replayed."""
    return (_Replay if replay and not is_live(video) else _Live)(radio, layers, video)


class _Coder:
    """What both studios do with a picture and its sound."""

    def __init__(self, radio: Radio, layers: Sequence[Layer], has_sound: bool) -> None:
        self._whole = tuple(layer.slots for layer in layers)
        self._sound = SoundEncoder(radio, layers[0]) if has_sound else None
        self._encoder = Encoder(radio, layers, self._sound.bytes_per_s if self._sound else 0)
        self._repeated = False
        self._repeats = self._warned_tick = 0

    def close(self) -> None:
        self._encoder.close()

    def _encode(
        self, picture: Picture, tick: int, keyframe: bool, ladder: Ladder, hurried: bool
    ) -> list[bytes]:
        self._repeated = hurried and not keyframe and not self._repeated
        self._repeats += self._repeated
        if keyframe and self._repeats and tick - self._warned_tick >= WARN_EVERY_TICKS:
            log.warning("the encoder is short of CPU, and has repeated %d pictures to keep up", self._repeats)
            self._repeats, self._warned_tick = 0, tick
        self._encoder.set_ladder(ladder)
        return self._encoder.repeat() if self._repeated else self._encoder.encode(picture, keyframe)

    def _with_sound(self, layers: list[bytes], sound: Sound | None, tick: int) -> list[bytes]:
        packets = self._sound.encode(sound, tick) if self._sound else []
        return [slices.pack_base(tick, packets, layers[0]), *layers[1:]]


class _Live(_Coder):
    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._source = open_source(video, layer_sizes(layers)[-1])
        super().__init__(radio, layers, self._source.has_sound)
        self._keyframes = KeyframeSchedule()

    def shoot(self, tick: int, ladder: Ladder | None = None, hurried: bool = False) -> Shot:
        ladder = ladder or self._whole
        keyframe, moment = self._keyframes.is_keyframe(tick), self._source.moment(tick)
        layers = self._encode(moment.picture, tick, keyframe, ladder, hurried)
        return Shot(keyframe, self._with_sound(layers, moment.sound, tick), ladder)

    def request_keyframe(self) -> None:
        self._keyframes.request()

    def close(self) -> None:
        self._source.close()
        super().close()


class _Replay(_Coder):
    """Encodes each group of the clip the first time that it is needed for a ladder, and then replays it.

    A wider ladder waits for the next group. A thinner one cannot wait, so the rest of the group is encoded.
    """

    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._clip = Clip(radio, layers, video)
        super().__init__(radio, layers, self._clip.has_sound)
        self._ladder = self._whole
        self._tick = -PICTURES_PER_S
        self._position = 0
        self._stored: Rows = []
        self._made: Rows = []
        """The pictures of this group that are fit to be stored."""

    def shoot(self, tick: int, ladder: Ladder | None = None, hurried: bool = False) -> Shot:
        ladder = ladder or self._whole
        group_start = tick - tick % GROUP_TICKS
        keyframe = self._tick < group_start or tick - self._tick > GAP_S * PICTURES_PER_S
        self._tick, self._position = tick, self._position + 1
        if keyframe:
            self._ladder, self._position = ladder, group_start % self._clip.ticks
            self._stored, self._made = self._clip.group(ladder, self._position), []
        elif (thinner := tuple(map(min, ladder, self._ladder))) != self._ladder:
            keyframe = bool(self._stored)  # the encoder has not seen the pictures before this one
            self._ladder, self._stored, self._made = thinner, [], []
        layers = self._layers(tick, keyframe, hurried)
        return Shot(keyframe, self._with_sound(layers, self._clip.sound(self._position), tick), self._ladder)

    def request_keyframe(self) -> None:
        pass

    def _layers(self, tick: int, keyframe: bool, hurried: bool) -> list[bytes]:
        if self._stored:
            layers = self._stored[self._position % GROUP_TICKS]
            self._encoder.set_ladder(self._ladder)
            self._encoder.count_replayed(layers)
            return layers
        layers = self._encode(self._clip.picture(self._position), tick, keyframe, self._ladder, hurried)
        if not self._repeated:
            self._made.append(layers)
        if len(self._made) == GROUP_TICKS:
            self._clip.store(self._ladder, self._position + 1 - GROUP_TICKS, self._made)
        return layers
