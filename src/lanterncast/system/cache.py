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
from collections.abc import Callable
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.system.durable import in_time

PATIENCE_S = 2.0

_overdue: list[threading.Thread] = []


def users_folder() -> Path | None:
    """Whether or not it is there, or can be written."""
    with contextlib.suppress(RuntimeError):  # The user has no home.
        return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute() / "lanterncast"
    return None


def cache_folder() -> Path:
    """A folder that can be written: the user's cache or, without one, a private one for temporary files."""
    with contextlib.suppress(OSError):
        if own := users_folder():
            return writable(own)
    with contextlib.suppress(OSError):
        folder = writable(Path(tempfile.gettempdir()) / f"lanterncast-cache-{os.getuid()}")
        # Programs are run from it, and anyone could have made a folder of that name first.
        found = folder.lstat()
        if stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid() and not found.st_mode & 0o022:
            return folder
    raise UserError("there is no folder for a cache; set XDG_CACHE_HOME to one that can be written")


def writable(folder: Path, mode: int = 0o700) -> Path:
    """Makes it if need be, and raises OSError unless it may be written. A full one is still of use."""
    if not folder.is_dir():
        folder.mkdir(mode, parents=True, exist_ok=True)
    if not os.access(folder, os.W_OK | os.X_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(folder))
    return folder


def keep(write: Callable[[], object]) -> None:
    """Changes the cache if its disk allows. While one change is overdue, the others are dropped."""
    with contextlib.suppress(OSError):
        in_time(write, PATIENCE_S, _overdue)
