"""Where things that can be made again are kept between runs.

Invariant: what is there is used without writing, and no write is waited for long. So a frozen disk costs only
the keeping of what is new.
"""

import contextlib
import errno
import os
import stat
import tempfile
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.system.disk_threads import leave_open_files
from lanterncast.system.durable import NO_ROOM, in_time

PATIENCE_S = 2.0

_overdue: list[threading.Thread] = []
_unkept: list[list[OSError]] = []
"""One list for each `insisting` that is open."""


def users_folder() -> Path | None:
    """Whether or not it is there, or can be written."""
    with contextlib.suppress(RuntimeError):  # The user has no home.
        return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute() / "lanterncast"
    return None


def cache_folder() -> Path:
    """A folder that can be written: the user's cache or, without one, a private one for temporary files."""
    try:
        if own := users_folder():
            return writable(own)
    except OSError as error:
        if error.errno in NO_ROOM:  # What goes elsewhere now is not looked for once there is room.
            _note(error)
    with contextlib.suppress(OSError):
        folder = writable(Path(tempfile.gettempdir()) / f"lanterncast-cache-{os.getuid()}")
        # Programs are run from it, and anyone could have made a folder of that name first.
        found = folder.lstat()
        if stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid() and not found.st_mode & 0o022:
            return folder
    raise UserError("there is no folder for a cache; set XDG_CACHE_HOME to one that can be written")


def cached(name: str) -> Path:
    """Returns where that is, even on a disk that has turned read-only, or else where it is to go."""
    with contextlib.suppress(OSError):
        if (own := users_folder()) and (own / name).exists():
            return own / name
    return cache_folder() / name


def writable(folder: Path, mode: int = 0o700) -> Path:
    """Makes it if need be, and raises OSError unless it may be written. A full one is still of use."""
    if not folder.is_dir():
        folder.mkdir(mode, parents=True, exist_ok=True)
    if not os.access(folder, os.W_OK | os.X_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(folder))
    return folder


def keep(write: Callable[[], object]) -> None:
    """Changes the cache if its disk allows. While one change is overdue, the others are dropped."""

    def write_apart() -> None:
        leave_open_files()
        write()

    with noting_failure():
        write() if _unkept else in_time(write_apart, PATIENCE_S, _overdue)


def tidy(change: Callable[[], object]) -> None:
    """As `keep`, for a change that nobody needs."""

    def change_if_possible() -> None:
        with contextlib.suppress(OSError):
            change()

    keep(change_if_possible)


@contextlib.contextmanager
def noting_failure() -> Iterator[None]:
    """For a write to a cache, which matters only to `insisting`."""
    try:
        yield
    except OSError as error:
        _note(error)


def _note(error: OSError) -> None:
    for errors in _unkept:
        errors.append(error)


@contextlib.contextmanager
def insisting() -> Iterator[None]:
    """For work that is meant to fill the caches. It waits for each write, and raises if any failed."""
    _unkept.append(errors := list[OSError]())
    try:
        yield
    finally:
        _unkept.pop()
    if errors:
        raise UserError(f"what was made cannot be kept, so each start would make it again: {errors[0]}")
