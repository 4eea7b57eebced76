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
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Literal, Protocol

import msgspec

FOREVER = 2**31 - 1
"""Later than any frame: 248 days of 10 ms. A mark that ends here belongs to a share that was closed."""
UNSAVED = "-unsaved"
"""Ends a mark's name while saving fails. A new name needs no room on the disk."""
SAVE_S = 1.0
PATIENT_SAVES = 5
"""A simulation saves so many times more seldom, since each save writes the unfinished files again."""
MAX_UNSAVED_ROWS = 3_000_000
UNSAVED_ROWS_PER_RELAY = 4000
"""A large city may have so many instead. On lossy links it makes them in about 5 s."""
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


def make_folder(path: Path) -> None:
    """With those above it, so that they survive a power cut. If it is there, the disk is not written to."""
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(exist_ok=True)
        with suppress(PermissionError):  # a folder that may be written to but not read
            sync(path.parent)


def write_durably(path: Path, content: bytes | memoryview) -> None:
    """Whatever happens, `path` holds either all of `content` or what it held before."""
    write_together({path: content})


def write_together(files: Mapping[Path, bytes | memoryview]) -> None:
    """None is replaced until all are on the disk, so a lack of room changes nothing.

    They are then replaced in order. A power cut may stop that between two of them.
    """
    unfinished = {path: path.with_name(f".{path.stem}") for path in files}
    try:
        for path, content in files.items():
            unfinished[path].write_bytes(content)
            sync(unfinished[path])
        for folder, paths in groupby(files, lambda path: path.parent):
            for path in paths:
                unfinished[path].replace(path)
            sync(folder)
    finally:
        for path in unfinished.values():
            path.unlink(missing_ok=True)


def whole_spans(directory: Path, share: Share) -> list[tuple[int, int]]:
    """What the marks say, earliest first. A record of release 0.1.0 has none."""
    return [(start, end) for start, end, _ in _marks(directory, share)]


def unsaved_from(directory: Path, share: Share) -> int | None:
    """The frame from which a share's writer could not save what it had, if its last try failed."""
    return next((end for _, end, failed in _marks(directory, share)[-1:] if failed), None)


def _marks(directory: Path, share: Share) -> list[tuple[int, int, bool]]:
    """A backup that was made twice has a mark under its earlier name too."""
    names = (
        re.fullmatch(rf"{share}-(\d+)-(\d+)({UNSAVED})?", path.name) for path in directory.glob("whole/*")
    )
    marks = sorted((int(name[1]), int(name[2]), bool(name[3])) for name in names if name)
    return list({mark[0]: mark for mark in marks}.values())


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
        """Makes all that was added before the call durable. After an error it may be tried again."""

    def drop_unsaved(self) -> None: ...


class Saver:
    """Saves the parts of a share every second, in a thread of its own.

    If the disk falls too far behind, the unsaved rows are dropped and a new mark begins after them. With
    `patient`, the caller first waits for the disk, and saves are fewer, which suits a simulation. Nothing is
    saved while `claim` raises.
    """

    def __init__(
        self,
        directory: Path,
        share: Share,
        parts: Sequence[Part],
        first_frame: int,
        patient: bool,
        ends: Callable[[], dict[str, End]] = dict,
        claim: Callable[[], None] = lambda: None,
        relays: int = 0,
    ) -> None:
        self._claim, self._relays = claim, relays
        self._ends, self._ends_name = ends, f"{share}-{first_frame}.json"
        self._folder, self._share, self._parts, self._patient = directory / "whole", share, parts, patient
        self._span = (first_frame, first_frame)
        self._marked: tuple[int, int] | None = None
        self._mark_name = ""
        self._marked_ends: dict[str, End] = {}
        self._failure: str | None = None
        self._closed = False
        self._began_s = 0.0
        self._saving, self._woken = threading.Lock(), threading.Event()
        self._thread = threading.Thread(target=self._save_often, name=f"record-{share}", daemon=True)
        self._thread.start()

    def reached(self, frame: int) -> None:
        """The parts have been given all that there is about frames before this one."""
        self._span = (self._span[0], frame)
        if self._patient and self._overfull(1 / PATIENT_SAVES):
            if self._overfull():
                self.save()
            elif not self._saving.locked():
                self.save_soon()
        if self._overfull():
            self._span = (frame, frame)
            for part in self._parts:
                part.drop_unsaved()

    @property
    def trouble(self) -> str | None:
        """Why nothing is being saved, if that is so."""
        is_stuck = self._saving.locked() and time.monotonic() - self._began_s > 3 * SAVE_S
        return "its disk does not answer" if is_stuck else self._failure

    def save_soon(self) -> None:
        self._woken.set()

    def save(self) -> None:
        with self._saving:
            self._began_s = time.monotonic()
            refusal = attempt(self._claim)
            span, ends = self._span, self._ends()
            errors = [refusal] if refusal else [e for part in self._parts if (e := attempt(part.save))]
            if not errors and span[0] == self._span[0]:
                errors += filter(None, [attempt(lambda: self._mark(span, ends))])
            why = (getattr(errors[0], "strerror", None) or repr(errors[0])) if errors else None
            if why and not self._failure:
                log.warning("cannot write the record (%s); the run goes on, and keeps trying", why)
            if errors and self._marked:
                attempt(partial(self._rename_mark, self._name(self._marked) + UNSAVED))
            self._failure = why

    def close(self) -> None:
        self._closed = True
        self._woken.set()
        self._thread.join()
        self.save()

    def _overfull(self, share: float = 1) -> bool:
        most_rows = max(MAX_UNSAVED_ROWS, UNSAVED_ROWS_PER_RELAY * self._relays)
        return sum(part.unsaved_rows for part in self._parts) > share * most_rows

    def _save_often(self) -> None:
        took_s = 0.0
        while True:
            self._woken.wait(max(SAVE_S * (PATIENT_SAVES if self._patient else 1) - took_s, 0))
            self._woken.clear()
            if self._closed:
                return
            self.save()
            took_s = time.monotonic() - self._began_s

    def _mark(self, span: tuple[int, int], ends: dict[str, End]) -> None:
        if (self._name(span), ends) == (self._mark_name, self._marked_ends):
            return
        make_folder(self._folder)
        write_durably(self._folder / self._ends_name, msgspec.json.encode(ends, order="sorted"))
        if self._marked and self._marked[0] == span[0]:
            self._rename_mark(self._name(span))
        else:
            (self._folder / self._name(span)).touch()
            self._mark_name = self._name(span)
        self._marked_ends = ends
        self._marked = span
        sync(self._folder)

    def _rename_mark(self, name: str) -> None:
        (self._folder / self._mark_name).replace(self._folder / name)
        self._mark_name = name

    def _name(self, span: tuple[int, int]) -> str:
        return f"{self._share}-{span[0]}-{span[1]}"


def in_time(
    action: Callable[[], object], seconds: float, overdue: list[threading.Thread] | None = None
) -> bool:
    """Runs it in a thread, and raises what it raised. After `seconds` it is left to go on alone.

    `overdue` remembers those that were left. While one of them still goes on, no other is begun.
    """
    overdue = [] if overdue is None else overdue
    if any(thread.is_alive() for thread in overdue):
        return False
    outcome: list[Exception | None] = []
    thread = threading.Thread(target=lambda: outcome.append(attempt(action)), name="disk", daemon=True)
    thread.start()
    thread.join(seconds)
    if not (ended := bool(outcome)):
        overdue[:] = [*filter(threading.Thread.is_alive, overdue), thread]
    elif outcome[0]:
        raise outcome[0]
    return ended


def attempt(action: Callable[[], object]) -> Exception | None:
    """Whatever goes wrong with one save, there must be another."""
    try:
        action()
    except Exception as error:
        return error
    return None
