"""The files of a recording, as the process that writes them keeps them.

Invariant: it writes only to files that it has itself just made, so no earlier recording can be touched.
"""

import errno
import itertools
import os
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from msgspec import Struct

from lanterncast.stream import slices
from lanterncast.stream.sizes import Size
from lanterncast.stream.webm_file import WebmFile
from lanterncast.system.durable import sync

SPARED_BYTES, SPARED_SHARE = 1_000_000_000, 0.05
"""The lesser is left free, since the same disk may hold a controller's store and the run's record."""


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
        self._trouble: str | None = None
        self._taken = self._settled = 0
        self._syncer = ThreadPoolExecutor(1)
        self._syncing: Future[None] | None = None

    @property
    def standing(self) -> Standing:
        return Standing(self._settled, str(self._path) if self._file else None, self._trouble)

    def add(self, layers: Sequence[bytes], keyframe: bool) -> None:
        self._taken += 1
        try:
            if keyframe:
                self._prepare()
            if self._file and not self._trouble:
                self._file.add(slices.playable(layers), keyframe)
                if keyframe and not self._syncing:
                    self._syncing = self._syncer.submit(self._sync, self._file.descriptor, self._taken)
            elif not self._syncing:
                self._settled = self._taken
        except OSError as error:
            is_just_large = error.errno == errno.EFBIG and self._file and self._file.length_ms
            self.end_file()
            self._trouble = None if is_just_large else error.strerror

    def end_file(self) -> None:
        """The next keyframe begins another."""
        file, self._file, self._trouble = self._file, None, None
        wait(filter(None, [self._syncing]))
        if file:
            with suppress(OSError):
                os.fsync(file.descriptor)
            with suppress(OSError):
                os.close(file.descriptor)
                if not file.length_ms:
                    self._path.unlink()
        self._syncing, self._settled = None, self._taken

    def _prepare(self) -> None:
        if self._syncing and self._syncing.done():
            self._syncing.result()
            self._syncing = None
        if self._file and not os.fstat(self._file.descriptor).st_nlink:
            self.end_file()
        disk = os.statvfs(self._file.descriptor if self._file else self._name.parent)
        free, spared = disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize * SPARED_SHARE
        is_full = free < min(spared, SPARED_BYTES)
        self._trouble = "its disk is nearly full" if is_full else None
        if not (self._file or is_full):
            self._begin_file()

    def _begin_file(self) -> None:
        name = self._name
        for number in itertools.count(1):
            path = name if number == 1 else name.with_suffix(f".{number}{name.suffix}")
            with suppress(FileExistsError):
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
                self._file, self._path = WebmFile(descriptor, self._size, datetime.now(UTC)), path
                self._syncer.submit(sync, name.parent)
                return

    def _sync(self, descriptor: int, pictures: int) -> None:
        """In a thread, so that pictures still reach the system's cache, which outlasts a kill."""
        os.fsync(descriptor)
        self._settled = pictures
