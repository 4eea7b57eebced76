"""A short loop of the source, and whatever has been encoded from it, kept between runs.

The loop is a row of groups, each of which opens with a keyframe. So a group that was encoded for one ladder
can follow a group that was encoded for another. The cache is only a saving: what it lacks is made again.
"""

import contextlib
import hashlib
import logging
import math
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

import av
import msgspec
import numpy as np

from lanterncast.model.cache import cache_folder
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.media import Sound
from lanterncast.video.pattern import Picture
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import Size, picture_size
from lanterncast.video.sources import FileSource, open_source

CLIP_SECONDS = 10
"""Of the built-in picture."""
MAX_CLIP_SECONDS = 30
GROUP_TICKS = PICTURES_PER_S // 2
"""Requests for a keyframe that are not urgent wait for the next group, so groups are short."""
MAX_CACHED_CLIPS = 4
MAX_CACHED_LADDERS = 16

log = logging.getLogger(__name__)

Rows = list[list[bytes]]
"""One for each picture: its layers or, in the master, the picture and its sound."""


class Clip:
    def __init__(self, radio: Radio, layers: Sequence[Layer], video: str | None) -> None:
        self._folder = cache_folder() / "clips" / _name(radio, layers, video)
        self._master = _load(self._folder / "master")
        if not self._master:
            self._master = _make_master(video, picture_size(layers))
            _save(self._folder / "master", self._master)
            _keep_newest(self._folder.parent, MAX_CACHED_CLIPS)
        self._decoder = av.CodecContext.create("h264", "r")
        self._decoder.thread_count = 1
        self.ticks = len(self._master)
        self.has_sound = bool(self._master[0][1])

    def picture(self, position: int) -> Picture:
        (frame,) = self._decoder.decode(av.Packet(self._master[position][0]))
        return np.ascontiguousarray(frame.to_ndarray(), np.uint8)

    def sound(self, position: int) -> Sound | None:
        samples = self._master[position][1]
        return np.frombuffer(samples, np.int16).reshape(-1, 2) if samples else None

    def group(self, ladder: Ladder, start: int) -> Rows:
        """Empty unless it has been stored."""
        return _load(self._path(ladder, start))

    def store(self, ladder: Ladder, start: int, group: Rows) -> None:
        _save(self._path(ladder, start), group)
        _keep_newest(self._folder / "ladders", MAX_CACHED_LADDERS)

    def _path(self, ladder: Ladder, start: int) -> Path:
        return self._folder / "ladders" / "-".join(map(str, ladder)) / str(start)


def _name(radio: Radio, layers: Sequence[Layer], video: str | None) -> str:
    """Changes with whatever would change the clip, this package's code included."""
    digest = hashlib.sha256(msgspec.msgpack.encode((radio.frame_ms, radio.payload_bytes, layers)))
    for module in sorted(Path(__file__).parent.glob("*.py")):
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
        length_s = source.seconds if isinstance(source, FileSource) else CLIP_SECONDS
        seconds = min(math.ceil(length_s) or MAX_CLIP_SECONDS, MAX_CLIP_SECONDS)
        part = f"the first {seconds} s of " if length_s > seconds else f"{seconds} s of "
        log.info("encoding %s%s once, to replay it in a loop", part, video or "the built-in picture")
        rows = []
        for picture, sound in map(source.moment, range(seconds * PICTURES_PER_S)):
            (packet,) = coder.encode(av.VideoFrame.from_ndarray(picture, "yuv420p"))
            rows.append([bytes(packet), b"" if sound is None else sound.tobytes()])
        return rows


def _load(path: Path) -> Rows:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Rows)
    except (OSError, msgspec.DecodeError):
        return []


def _save(path: Path, rows: Rows) -> None:
    partial = path.with_suffix(f".{os.getpid()}")
    with contextlib.suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            partial.write_bytes(msgspec.msgpack.encode(rows))
            partial.replace(path)
        finally:
            partial.unlink(missing_ok=True)


def _keep_newest(folder: Path, count: int) -> None:
    with contextlib.suppress(OSError):
        for old in sorted(folder.iterdir(), key=os.path.getmtime)[:-count]:
            (shutil.rmtree if old.is_dir() else os.unlink)(old)
