"""A keeper's hold on its controller's folder.

Invariant: the keeper waits for the disk only briefly, so it still takes orders while that is frozen. All that
it leaves waiting there is harmless, since a call that is inside a frozen disk cannot be taken back.
"""

import errno
import fcntl
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO

from lanterncast.model.errors import Unavailable, UserError
from lanterncast.model.scenario import Disk
from lanterncast.system.durable import NO_ROOM, in_time

PATIENCE_S = 3


class ControllerFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock: IO[str] | None = None
        self._overdue: list[threading.Thread] = []

    def check(self, disk: Disk) -> None:
        """Raises unless it is this run's and, if it is to be replaced, its disk answers."""
        if not self._lock:
            self._briefly(self._claim)
        if disk != "kept":
            self._briefly(self._touch)

    def close(self) -> None:
        """A process with a thread inside a frozen disk cannot exit, and would keep the lock."""
        if self._lock:
            self._lock.close()

    def _briefly(self, action: Callable[[], None]) -> None:
        if not in_time(action, PATIENCE_S, self._overdue):
            raise TimeoutError(f"the disk of {self.path} does not answer")

    def _claim(self) -> None:
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = self.path.with_suffix(".lock").open("w")
        except OSError as error:
            if error.errno in (*NO_ROOM, errno.EROFS):  # The store waits that out.
                return
            why = "it leads to no folder" if error.errno == errno.EEXIST else error.strerror
            raise Unavailable(f"{error.filename}: {why}") from error
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            lock.close()
            raise UserError(f"{self.path.parent} is in use by another run") from error
        self._lock = lock

    def _touch(self) -> None:
        with suppress(OSError):
            os.utime(self.path)
