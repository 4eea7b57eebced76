"""The files of a recording, as the process that writes them keeps them.

Invariant: it writes only to files that it has itself just made, so no earlier recording can be touched.
"""

import errno
import itertools
import os
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from msgspec import Struct

from lanterncast.nodes.head_end.caption_files import CaptionFiles
from lanterncast.system.durable import sync
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import captions_in
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import Playable
from lanterncast.video.stream.webm_file import Place, WebmFile

SPARED_BYTES, SPARED_SHARE = 1_000_000_000, 0.05
"""The lesser is left free, since the same disk may hold a controller's store and the run's record."""
LOSS_TOLD_S = 10
"""A file that is deleted, or cannot be synced, is soon replaced. It stays trouble for so long, to be seen."""


class Standing(Struct, frozen=True):
    settled: int = 0
    """How many pictures would survive a power cut, or have been given up."""
    file: str | None = None
    trouble: str | None = None


class RecordingFiles:
    """After any trouble it tries again at each keyframe."""

    def __init__(self, name: Path, size: Size) -> None:
        self._name, self._path, self._size = name, name, size
        self._file: WebmFile | None = None
        self._captions = CaptionFiles(name)
        self._trouble: str | None = None
        self._group: list[Playable] = []
        self._group_at = Place(0, 0)
        """The pictures since the last keyframe, and where in the file they begin."""
        self._loss, self._loss_told_until = "", 0
        self._taken = self._settled = 0
        self._syncer = ThreadPoolExecutor(1)
        self._syncing: Future[None] | None = None

    @property
    def standing(self) -> Standing:
        loss = self._loss if self._taken < self._loss_told_until else None
        return Standing(self._settled, str(self._path) if self._file else None, self._trouble or loss)

    def add(self, layers: Sequence[bytes], keyframe: bool) -> None:
        try:
            self._replace_if_spoilt()
            if keyframe:
                self._prepare()
            if self._file and not self._trouble:
                self._write(self._file, picture := slices.playable(layers))
                at_ms = self._file.length_ms - slices.sound_span_ms(layers[0])[1] + picture.time_ms
                for path in self._captions.add(captions_in(layers[0]), picture.time_ms, at_ms):
                    self._tell_of_loss(f"{path.name} was deleted or changed, so it goes on in a new file")
        except OSError as error:
            self.end_file()
            self._trouble = error.strerror
        self._taken += 1
        if self._syncing:
            return
        if self._trouble or not self._file:
            self._settled = self._taken
        elif keyframe:
            self._syncing = self._syncer.submit(self._sync, self._file.descriptor, self._taken)

    def end_file(self) -> None:
        """The next keyframe begins another."""
        file, self._file, self._trouble = self._file, None, None
        try:
            if file:
                self._close(file)
        except OSError as error:
            self._trouble = error.strerror
        if file and not file.length_ms:
            with suppress(OSError):
                self._path.unlink()
        self._settled = self._taken

    def _write(self, file: WebmFile, picture: Playable) -> None:
        """A file must begin with a keyframe, so at a limit of size the whole group moves to the next."""
        if not self._group:
            self._group_at = file.end
        self._group.append(picture)
        try:
            file.add(picture, len(self._group) == 1)
        except OSError as error:
            if error.errno != errno.EFBIG or not (began := self._group_at).time_ms:
                raise
            try:
                self._begin_file()
                file.end_before(began)
            finally:
                self._close(file)

    def _replace_if_spoilt(self) -> None:
        if not (file := self._file):
            return
        status = os.fstat(file.descriptor)
        if not status.st_nlink or (file.length_ms and status.st_size < file.end.byte):
            how = "cut short" if status.st_nlink else "deleted"
            self._tell_of_loss(f"{self._path.name} was {how}, so the show until now is missing")
            self._file = None
            self._close(file)
            self._begin_file()

    def _close(self, file: WebmFile) -> None:
        syncing, self._syncing = self._syncing, None
        try:
            if syncing:
                syncing.result()
            os.fsync(file.descriptor)
            self._captions.sync()
        except OSError as error:
            self._tell_of_loss(error.strerror or "")
            raise
        finally:
            os.close(file.descriptor)
            self._captions.close()
            self._captions = CaptionFiles(self._path)

    def _tell_of_loss(self, loss: str) -> None:
        self._loss, self._loss_told_until = loss, self._taken + LOSS_TOLD_S * PICTURES_PER_S

    def _prepare(self) -> None:
        self._group = []
        if self._syncing and self._syncing.done():
            self._syncing.result()
            self._syncing = None
        disk = os.statvfs(self._file.descriptor if self._file else self._name.parent)
        free, spared = disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize * SPARED_SHARE
        is_full = free < min(spared, SPARED_BYTES)
        self._trouble = "its disk is nearly full" if is_full else None
        if not (self._file or is_full):
            self._begin_file()

    def _begin_file(self) -> None:
        """With the pictures since the last keyframe."""
        name, self._file, self._group_at = self._name, None, Place(0, 0)
        for number in itertools.count(1):
            path = name if number == 1 else name.with_suffix(f".{number}{name.suffix}")
            with suppress(FileExistsError):
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
                self._file, self._path = WebmFile(descriptor, self._size, datetime.now(UTC)), path
                self._captions.recording = path
                self._syncer.submit(sync, name.parent)
                for at, picture in enumerate(self._group):
                    self._file.add(picture, not at)
                return

    def _sync(self, descriptor: int, pictures: int) -> None:
        """In a thread, so that pictures still reach the system's cache, which outlasts a kill."""
        os.fsync(descriptor)
        self._captions.sync()
        self._settled = pictures
