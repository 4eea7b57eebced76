"""A record's logs and plans.

Invariant: adding to one never touches the disk, nor waits for a thread that does. A line or a plan is either
written whole or dropped whole.
"""

import os
import shutil
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from lanterncast.system.durable import attempt, make_folder, sync, write_durably

REST_S = 0.03
"""Between two prompt writes. Each takes the interpreter from the thread that appends."""
ROW_BYTES = 100
"""A plan counts as so many rows as would take its memory."""


class TextFiles:
    """A part for the `Saver`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock = threading.Lock()
        self._waiting: dict[str, bytearray] = {}
        self._replacements: dict[str, bytes] = {}
        self._firsts: dict[str, bytes] = {}
        self.unsaved_rows = 0

        self._writing = threading.Lock()
        self._in_hand: dict[str, bytearray] = {}
        """Taken from those that wait. Nothing more is, until all of it has been written."""
        self._unsynced: set[str] = set()
        self._added = self._tried = 0
        self._woken, self._closed = threading.Event(), False

    def written(self) -> Callable[[], bool]:
        """Gives a test of whether all that has been appended by now is in its file, or has been refused."""
        added = self._added
        return lambda: self._tried >= added

    def write_promptly(self) -> None:
        """For whoever is watching. Its thread is not the saver's, which spends long on each sync."""

        def keep_writing() -> None:
            while self._woken.wait() and not self._closed:
                self._woken.clear()
                added = self._added
                attempt(self._write)  # The saver meets the same error, and reports it.
                self._tried = added
                time.sleep(REST_S)

        threading.Thread(target=keep_writing, name="record-text", daemon=True).start()

    def close(self) -> None:
        self._closed = True
        self._woken.set()

    def append(self, name: str, content: bytes) -> None:
        with self._lock:
            self._waiting.setdefault(name, bytearray()).extend(content)
            self.unsaved_rows += 1 + len(content) // ROW_BYTES
            self._added += 1
        self._woken.set()

    def replace(self, name: str, content: bytes) -> None:
        """Takes effect at the next `save`, since the old content must last until the new is safe."""
        with self._lock:
            self._replacements[name] = content

    def replace_first(self, name: str, content: bytes) -> None:
        """It is safe before any line that is appended from now on is written, since those may refer to it."""
        with self._lock:
            self._firsts[name] = content
            self._replacements.pop(name, None)

    def shorten(self, name: str, shortened: Callable[[Iterable[bytes]], Iterable[bytes]]) -> None:
        """Replaces the first lines of a file: as many as `shortened` reads. It is for the saving thread."""
        path, shorter = self._directory / name, self._directory / f".{name}"
        try:
            with path.open("rb") as old, shorter.open("wb") as new:
                new.writelines(shortened(old))
                shutil.copyfileobj(old, new)
                new.flush()
                os.fsync(new.fileno())
                with self._writing:  # only for what has been written meanwhile
                    shutil.copyfileobj(old, new)
                    new.flush()
                    shorter.replace(path)
                    self._unsynced.add(name)
        finally:
            shorter.unlink(missing_ok=True)

    def save(self) -> None:
        self._write()
        with self._writing, self._lock:
            unsynced, self._unsynced = self._unsynced, set()
            replacements, self._replacements = self._replacements, {}
        try:
            paths = [self._directory / name for name in unsynced]
            for path in (*paths, *{path.parent for path in paths}):
                with suppress(FileNotFoundError):  # Somebody has removed it.
                    sync(path)
            for name, content in replacements.items():
                write_durably(self._directory / name, content)
        except Exception:
            with self._writing, self._lock:
                self._unsynced |= unsynced
                self._replacements = replacements | self._replacements
            raise

    def drop_unsaved(self) -> None:
        with self._lock:
            self._waiting, self.unsaved_rows = {}, 0

    def _write(self) -> None:
        with self._writing:
            self._write_in_hand()
            with self._lock:
                self._in_hand, self._waiting, self.unsaved_rows = self._waiting, {}, 0
            self._write_in_hand()

    def _write_in_hand(self) -> None:
        for name, first in self._firsts.copy().items():
            write_durably(self._directory / name, first)
            with self._lock:
                if self._firsts[name] is first:
                    del self._firsts[name]
        for name, content in list(self._in_hand.items()):
            make_folder((path := self._directory / name).parent)
            with path.open("ab", buffering=0) as file:
                self._unsynced.add(name)
                while content:
                    del content[: file.write(bytes(content))]
            del self._in_hand[name]
