"""The head-end's pictures, tick by tick: encoded live, or replayed from a clip that was encoded once."""

import hashlib
import logging
import math
import os
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec

from lanterncast.model.cache import cache_folder
from lanterncast.model.mesh import Layer, Radio
from lanterncast.video import slices
from lanterncast.video.encoder import Encoder, check_encodable
from lanterncast.video.picture import GAP_S, PICTURES_PER_S, KeyframeSchedule
from lanterncast.video.sizes import layer_sizes
from lanterncast.video.sources import FileSource, check_source, is_live, open_source

CLIP_SECONDS = 10
"""Of the built-in picture."""
MAX_CLIP_SECONDS = 30
CLIP_GROUP_TICKS = PICTURES_PER_S // 2
"""A clip cannot make a keyframe on request, so it always has an extra one."""
MAX_CACHED_CLIPS = 8
WARN_EVERY_TICKS = 20 * PICTURES_PER_S

log = logging.getLogger(__name__)

Clip = list[list[bytes]]


class Shot(NamedTuple):
    keyframe: bool
    layers: list[bytes]


class Studio(Protocol):
    def shoot(self, tick: int, hurried: bool = False) -> Shot:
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
    if replay and not is_live(video):
        return _Replay(_cached_clip(radio, layers, video))
    return _Live(radio, layers, video)


class _Live:
    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._source = open_source(video, layer_sizes(layers)[-1])
        self._encoder = Encoder(radio, layers, self._source.has_sound)
        self._keyframes = KeyframeSchedule()
        self._repeated = False
        self._repeats = self._warned_tick = 0

    def shoot(self, tick: int, hurried: bool = False) -> Shot:
        keyframe, moment = self._keyframes.is_keyframe(tick), self._source.moment(tick)
        self._repeated = hurried and not keyframe and not self._repeated
        self._repeats += self._repeated
        if keyframe and self._repeats and tick - self._warned_tick >= WARN_EVERY_TICKS:
            log.warning("the encoder is short of CPU, and has repeated %d pictures to keep up", self._repeats)
            self._repeats, self._warned_tick = 0, tick
        if self._repeated:
            return Shot(False, self._encoder.repeat(moment, tick))
        return Shot(keyframe, self._encoder.encode(moment, tick, keyframe))

    def request_keyframe(self) -> None:
        self._keyframes.request()

    def close(self) -> None:
        self._source.close()
        self._encoder.close()


class _Replay:
    def __init__(self, clip: Clip) -> None:
        self._clip = clip
        self._tick = -PICTURES_PER_S
        self._position = 0

    def shoot(self, tick: int, hurried: bool = False) -> Shot:
        group_start = tick - tick % CLIP_GROUP_TICKS
        keyframe = self._tick < group_start or tick - self._tick > GAP_S * PICTURES_PER_S
        self._position = group_start % len(self._clip) if keyframe else self._position + 1
        self._tick = tick
        base, *upper = self._clip[self._position]
        _, sound, layer = slices.unpack_base(base)
        return Shot(keyframe, [slices.pack_base(tick, sound, layer), *upper])

    def request_keyframe(self) -> None:
        pass

    def close(self) -> None:
        pass


def _cached_clip(radio: Radio, layers: Sequence[Layer], video: str | None) -> Clip:
    path = cache_folder() / "clips" / _clip_name(radio, layers, video)
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Clip)
    except (OSError, msgspec.DecodeError):
        clip = _encode_clip(radio, layers, video)
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_suffix(f".{os.getpid()}")
    partial.write_bytes(msgspec.msgpack.encode(clip))
    partial.replace(path)
    for old in sorted(path.parent.glob("*.clip"), key=os.path.getmtime)[:-MAX_CACHED_CLIPS]:
        old.unlink(missing_ok=True)
    return clip


def _clip_name(radio: Radio, layers: Sequence[Layer], video: str | None) -> str:
    """Changes with whatever would change the clip, this package's code included."""
    digest = hashlib.sha256(msgspec.msgpack.encode((radio.frame_ms, radio.payload_bytes, layers)))
    for module in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(module.read_bytes())
    if video is not None:
        status = os.stat(video)
        digest.update(repr((os.path.realpath(video), status.st_size, status.st_mtime_ns)).encode())
    return f"{digest.hexdigest()[:24]}.clip"


def _encode_clip(radio: Radio, layers: Sequence[Layer], video: str | None) -> Clip:
    with closing(open_source(video, layer_sizes(layers)[-1])) as source:
        length_s = source.seconds if isinstance(source, FileSource) else CLIP_SECONDS
        seconds = min(math.ceil(length_s) or MAX_CLIP_SECONDS, MAX_CLIP_SECONDS)
        part = f"the first {seconds} s of " if length_s > seconds else f"{seconds} s of "
        log.info("encoding %s%s once, to replay it in a loop", part, video or "the built-in picture")
        with closing(Encoder(radio, layers, source.has_sound)) as encoder:
            return [
                encoder.encode(source.moment(tick), tick, keyframe=tick % CLIP_GROUP_TICKS == 0)
                for tick in range(seconds * PICTURES_PER_S)
            ]
