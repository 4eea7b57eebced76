"""A value in the memory of a process's parent, so that the process which replaces it knows it too.

Invariant: a process that dies while it saves leaves what it had saved before.
"""

import logging
import mmap
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from lanterncast.protocol.net.transport import LENGTH, MAX_UNSENT_BYTES, framed
from lanterncast.system.disk_threads import start_disk_thread
from lanterncast.system.durable import in_time, write_durably

DISK_S = 1
_PLACE_BYTES = MAX_UNSENT_BYTES
"""No line could bring more. Only the pages that are written take memory."""

T = TypeVar("T")
log = logging.getLogger(__name__)


class RestartMemory(Generic[T]):
    def __init__(self, shape: Any, file: Path | None = None) -> None:
        """Make it before the fork. With a `file` it also outlives a reboot, if the disk works."""
        self._decode, self._file = msgspec.msgpack.Decoder(shape).decode, file
        self._places, self._newest = [mmap.mmap(-1, _PLACE_BYTES) for _ in range(2)], mmap.mmap(-1, 1)
        self._lock, self._is_unwritten, self._is_writing = threading.Lock(), False, False

    def save(self, value: T, *, to_disk: bool = True) -> None:
        """Waits for no disk."""
        if len(data := framed(msgspec.msgpack.encode(value))) <= _PLACE_BYTES:
            self._places[other := 1 - self._newest[0]][: len(data)] = data
            self._newest[0] = other
            if self._file and to_disk:
                self._write_soon(self._file)

    def load(self) -> T | None:
        found: list[T] = []
        if data := self._saved():
            found.append(self._decode(data))
        elif file := self._file:
            with suppress(OSError, ValueError, msgspec.DecodeError):
                in_time(lambda: found.append(self._decode(file.read_bytes())), DISK_S)
        return found[0] if found else None

    def _saved(self) -> bytes:
        (length,) = LENGTH.unpack_from(place := self._places[self._newest[0]])
        return place[LENGTH.size : LENGTH.size + length]

    def _write_soon(self, file: Path) -> None:
        """Its thread ends when all is written, since a keeper forks more cheaply with none (`bare_fork`)."""
        with self._lock:
            was_writing, self._is_writing, self._is_unwritten = self._is_writing, True, True
        if not was_writing:
            start_disk_thread(lambda: self._write(file))

    def _write(self, file: Path) -> None:
        while self._takes_unwritten():
            try:
                file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_durably(file, self._saved())
            except OSError as error:
                log.warning("after a reboot this machine would wait for the air's command: %s", error)

    def _takes_unwritten(self) -> bool:
        with self._lock:
            self._is_writing, self._is_unwritten = self._is_unwritten, False
            return self._is_writing
