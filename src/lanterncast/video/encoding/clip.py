"""A short loop of the source, and whatever has been encoded from it, kept between runs.

The loop is cut into groups in two ways, by the second and by the half. Each opens with a keyframe, so any
group can follow any other, whatever ladders they were encoded for. The cache is only a saving: what
it lacks is made again.
"""

import contextlib
import functools
import hashlib
import logging
import math
import os
import shutil
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import av
import msgspec
import numpy as np

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.record.shows import Shows
from lanterncast.system.cache import cached, keep, tidy
from lanterncast.video.encoding.layer import Coded, Job, kept_draft
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.media import Moment, Sound, Source
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.sources.sources import open_source
from lanterncast.video.stream.captions import Lines
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size, picture_size

CLIP_SECONDS = 5
"""Of the built-in picture."""
MAX_CLIP_SECONDS = 30
LONG_TICKS, SHORT_TICKS = PICTURES_PER_S, PICTURES_PER_S // 2
MAX_CACHED_CLIPS = 4
MAX_CACHED_LADDERS = 16

log = logging.getLogger(__name__)

Rows = list[list[bytes]]
"""One for each picture: its layers or, in the master, the picture, sound, `Shows` and subtitles."""


class Group(NamedTuple):
    start: int
    ticks: int


class Clip:
    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._folder = cached(f"clips/{_name(radio, layers, video)}")
        self._master = _load(self._folder / "master")
        if not self._master:
            self._master = _make_master(video, picture_size(layers))
            _save(self._folder / "master", self._master)
        if _by_age(self._folder.parent)[-1:] != [self._folder]:
            tidy(lambda: os.utime(self._folder))
        _keep_newest(self._folder.parent, MAX_CACHED_CLIPS)
        self._decoder = av.CodecContext.create("h264", "r")
        self._decoder.thread_count = 1
        self.ticks = len(self._master)
        self.has_sound = video is not None

    def picture(self, position: int) -> Picture:
        (frame,) = self._decoder.decode(av.Packet(self._master[position][0]))
        return np.ascontiguousarray(frame.to_ndarray(), np.uint8)

    def sound(self, position: int) -> Sound | None:
        samples = self._master[position][1]
        return np.frombuffer(samples, np.int16).reshape(-1, 2) if samples else None

    def shows(self, position: int) -> Shows:
        return Shows(self._master[position][2][0])

    def subtitles(self, position: int) -> Lines:
        return msgspec.msgpack.decode(self._master[position][3], type=Lines)

    def job(self, ladder: Ladder, group: Group, offset: int) -> Job:
        """The base is never thinned, so one draft serves every ladder."""
        kept = [] if offset else _load(self._path("drafts", group))
        draft = kept_draft(kept[0][0], float(kept[0][1])) if kept else None
        return Job(self.picture(group.start + offset), not offset, group.ticks - offset, ladder, draft=draft)

    def stored(self, ladder: Ladder, group: Group) -> Rows:
        """Empty unless it has been stored."""
        return _load(self._path(_folder(ladder), group))

    def store(self, ladder: Ladder, group: Group, rows: Rows) -> None:
        _save(self._path(_folder(ladder), group), rows)
        _keep_newest(self._folder / "ladders", MAX_CACHED_LADDERS)

    def store_draft(self, group: Group, draft: Coded) -> None:
        _save(self._path("drafts", group), [[draft.data, str(draft.coarseness).encode()]])

    def _path(self, folder: str, group: Group) -> Path:
        return self._folder / folder / f"{group.start}+{group.ticks}"


def _folder(ladder: Ladder) -> str:
    return "ladders/" + "-".join(map(str, ladder))


def _name(radio: Radio, layers: Sequence[Layer], video: str | None) -> str:
    """Changes with whatever would change the clip, the code that makes it included."""
    digest = hashlib.sha256(msgspec.msgpack.encode((radio.frame_ms, radio.payload_bytes, layers)))
    for package in ("sources", "encoding", "stream"):
        for module in sorted((Path(__file__).parents[1] / package).glob("*.py")):
            digest.update(module.read_bytes())
    if video is not None:
        status = os.stat(video)
        digest.update(repr((os.path.realpath(video), status.st_size, status.st_mtime_ns)).encode())
    return digest.hexdigest()[:24]


def _make_master(video: str | None, size: Size) -> Rows:
    """Every picture stands alone and is all but lossless, so that encoding can begin at any of them."""
    coder = av.VideoCodecContext.create("libx264", "w")
    coder.width, coder.height, coder.pix_fmt = *size, "yuv420p"
    coder.options = {"preset": "ultrafast", "tune": "zerolatency", "g": "1", "qp": "14"}
    with contextlib.closing(open_source(video, size)) as source:
        source.moment(0)  # A file's length is known from then on.
        lap_ticks = source.lap_ticks if isinstance(source, FileSource) else CLIP_SECONDS * PICTURES_PER_S
        length_s = lap_ticks / PICTURES_PER_S
        seconds = min(math.ceil(round(length_s, 1)) or MAX_CLIP_SECONDS, MAX_CLIP_SECONDS)
        part = f"the first {seconds} s of " if length_s > seconds else f"{seconds} s of "
        log.info("encoding %s%s once, to replay it in a loop", part, video or "the built-in picture")
        rows = []
        for picture, sound, shows, _, subtitles in _laps(source, lap_ticks, seconds * PICTURES_PER_S):
            (packet,) = coder.encode(av.VideoFrame.from_ndarray(picture, "yuv420p"))
            samples = b"" if sound is None else sound.tobytes()
            rows.append([bytes(packet), samples, bytes([shows]), msgspec.msgpack.encode(subtitles)])
        return rows


def _laps(source: Source, lap_ticks: int, ticks: int) -> Iterator[Moment]:
    """Whole laps of a file. Its last picture then holds, since a loop is made of whole seconds."""
    played = ticks - ticks % lap_ticks if 0 < lap_ticks <= ticks else ticks
    for tick in range(played):
        yield (last := source.moment(tick))
    yield from [Moment(last.picture, None, Shows.PACED)] * (ticks - played)


def _load(path: Path) -> Rows:
    try:
        checksum, data = msgspec.msgpack.decode(path.read_bytes(), type=tuple[int, bytes])
        return msgspec.msgpack.decode(data, type=Rows) if checksum == zlib.crc32(data) else []
    except (OSError, msgspec.DecodeError):
        return []


def _save(path: Path, rows: Rows) -> None:
    """With a checksum, since a power cut can leave a file of the right length with blocks of zeros."""
    data = msgspec.msgpack.encode(rows)
    partial = path.with_suffix(f".{os.getpid()}")

    def write() -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            partial.write_bytes(msgspec.msgpack.encode((zlib.crc32(data), data)))
            partial.replace(path)
        finally:
            partial.unlink(missing_ok=True)

    keep(write)


def _by_age(folder: Path) -> list[Path]:
    """The oldest first."""
    with contextlib.suppress(OSError):
        return sorted(folder.iterdir(), key=os.path.getmtime)
    return []


def _keep_newest(folder: Path, count: int) -> None:
    for old in _by_age(folder)[:-count]:
        tidy(functools.partial(shutil.rmtree, old) if old.is_dir() else old.unlink)
