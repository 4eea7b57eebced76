"""Getting one process's share of a record onto the disk, and stating how much of it is there.

Invariant: an empty file `whole/SHARE-A-B` exists only if everything that the share holds about frames A to
B - 1 would survive a power cut. The mark is moved after the data and their folders have been synced, and
no table is ever visible half written. A disk that is full or slow holds up the mark, and never the caller.
`whole/SHARE-A.json` says how far each table and log had come by then, so that a partial copy can be told.
"""

import errno
import logging
import os
import re
import shutil
import threading
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Literal, Protocol

import msgspec

FOREVER = 2**31 - 1
"""Later than any frame: 248 days of 10 ms. A mark that ends here belongs to a share that was closed."""
SAVE_S = 1.0
MAX_UNSAVED_ROWS = 3_000_000
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)

Share = Literal["air", "main"]
"""The air's share is `sent` and `lost`. The main one is all the rest."""

log = logging.getLogger(__name__)


def sync(path: Path) -> None:
    """Takes a file or a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durably(path: Path, content: bytes | memoryview) -> None:
    """Whatever happens, `path` holds either all of `content` or what it held before."""
    unfinished = path.with_name(f".{path.stem}")
    try:
        unfinished.write_bytes(content)
        sync(unfinished)
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)
    sync(path.parent)


def whole_spans(directory: Path, share: Share) -> list[tuple[int, int]]:
    """What the marks say, earliest first. A record of release 0.1.0 has none."""
    marks = (re.fullmatch(rf"{share}-(\d+)-(\d+)", path.name) for path in directory.glob("whole/*"))
    return sorted((int(mark[1]), int(mark[2])) for mark in marks if mark)


class End(msgspec.Struct, frozen=True):
    """How far a log, or one writer's part of a table, has come."""

    frame: int
    """The newest that it has a line or a row for."""
    files: int = 1


class Part(Protocol):
    """Something that one thread adds to while another saves it."""

    @property
    def unsaved_rows(self) -> int: ...

    def save(self) -> None:
        """Makes all that was added before the call durable. After an `OSError` it may be tried again."""

    def drop_unsaved(self) -> None: ...


class Saver:
    """Saves the parts of a share every second, in a thread of its own.

    If the disk falls too far behind, the unsaved rows are dropped and a new mark begins after them. With
    `patient`, the caller first waits for the disk, which suits a simulation.
    """

    def __init__(
        self,
        directory: Path,
        share: Share,
        parts: Sequence[Part],
        first_frame: int,
        patient: bool,
        ends: Callable[[], dict[str, End]] = dict,
    ) -> None:
        self._ends, self._ends_name = ends, f"{share}-{first_frame}.json"
        self._folder, self._share, self._parts, self._patient = directory / "whole", share, parts, patient
        self._span = (first_frame, first_frame)
        self._marked: tuple[int, int] | None = None
        self._marked_ends: dict[str, End] = {}
        self._failing = self._closed = False
        self._saving, self._woken = threading.Lock(), threading.Event()
        self._thread = threading.Thread(target=self._save_often, name=f"record-{share}", daemon=True)
        self._thread.start()

    def reached(self, frame: int) -> None:
        """The parts have been given all that there is about frames before this one."""
        self._span = (self._span[0], frame)
        if self._patient and self._overfull():
            self.save()
        if self._overfull():
            self._span = (frame, frame)
            for part in self._parts:
                part.drop_unsaved()

    def save_soon(self) -> None:
        self._woken.set()

    def save(self) -> None:
        with self._saving:
            span, ends = self._span, self._ends()
            errors = [error for part in self._parts if (error := _attempt(part.save))]
            if not errors and span[0] == self._span[0]:
                errors += filter(None, [_attempt(lambda: self._mark(span, ends))])
            if errors and not self._failing:
                why = errors[0].strerror or errors[0]
                log.warning("cannot write the record (%s); the run goes on, and keeps trying", why)
            self._failing = bool(errors)

    def close(self) -> None:
        self._closed = True
        self._woken.set()
        self._thread.join()
        self.save()

    def _overfull(self) -> bool:
        return sum(part.unsaved_rows for part in self._parts) > MAX_UNSAVED_ROWS

    def _save_often(self) -> None:
        while True:
            self._woken.wait(SAVE_S)
            self._woken.clear()
            if self._closed:
                return
            self.save()

    def _mark(self, span: tuple[int, int], ends: dict[str, End]) -> None:
        if (span, ends) == (self._marked, self._marked_ends):
            return
        if not self._marked:
            self._folder.mkdir(exist_ok=True)
            sync(self._folder.parent)
        write_durably(self._folder / self._ends_name, msgspec.json.encode(ends, order="sorted"))
        if self._marked and self._marked[0] == span[0]:
            self._path(self._marked).replace(self._path(span))
        else:
            self._path(span).touch()
        self._marked_ends = ends
        self._marked = span
        sync(self._folder)

    def _path(self, span: tuple[int, int]) -> Path:
        return self._folder / f"{self._share}-{span[0]}-{span[1]}"


def _attempt(action: Callable[[], None]) -> OSError | None:
    try:
        action()
    except OSError as error:
        return error
    return None


class TextFiles:
    """Small files, written at once for whoever is watching and synced later. What does not fit waits."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._unwritten: dict[str, bytearray] = {}
        self._unsynced: set[str] = set()
        self._replacements: dict[str, bytes] = {}
        self._lock = threading.Lock()
        self.unsaved_rows = 0

    def append(self, name: str, content: bytes) -> None:
        with self._lock:
            self._unwritten.setdefault(name, bytearray()).extend(content)
            self.unsaved_rows += 1
            _attempt(lambda: self._write(name))

    def replace(self, name: str, content: bytes) -> None:
        """Takes effect at the next `save`, since the old content must last until the new is safe."""
        with self._lock:
            self._replacements[name] = content

    def shorten(self, name: str, shortened: Callable[[Iterable[bytes]], Iterable[bytes]]) -> None:
        """Replaces the first lines of a file: as many as `shortened` reads. It is for the saving thread."""
        path, shorter = self._directory / name, self._directory / f".{name}"
        try:
            with path.open("rb") as old, shorter.open("wb") as new:
                new.writelines(shortened(old))
                shutil.copyfileobj(old, new)
                new.flush()
                os.fsync(new.fileno())
                with self._lock:  # only for what has been appended meanwhile
                    shutil.copyfileobj(old, new)
                    new.flush()
                    shorter.replace(path)
                    self._unsynced.add(name)
        finally:
            shorter.unlink(missing_ok=True)

    def save(self) -> None:
        with self._lock:
            for name in list(self._unwritten):
                self._write(name)
            unsynced, self._unsynced = self._unsynced, set()
            replacements, self._replacements = self._replacements, {}
            self.unsaved_rows = 0
        try:
            paths = [self._directory / name for name in unsynced]
            for path in (*paths, *{path.parent for path in paths}):
                sync(path)
            for name, content in replacements.items():
                write_durably(self._directory / name, content)
        except OSError:
            with self._lock:
                self._unsynced |= unsynced
                self._replacements = replacements | self._replacements
            raise

    def drop_unsaved(self) -> None:
        """A line that is partly written keeps its end, so that later ones can be read."""
        with self._lock:
            for waiting in self._unwritten.values():
                del waiting[waiting.find(b"\n") + 1 :]
            self.unsaved_rows = 0

    def _write(self, name: str) -> None:
        waiting = self._unwritten[name]
        with (self._directory / name).open("ab", buffering=0) as file:
            self._unsynced.add(name)
            while waiting:
                del waiting[: file.write(bytes(waiting))]
        del self._unwritten[name]
