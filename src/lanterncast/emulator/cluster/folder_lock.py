"""The lock on a record's folder: exclusive while its run goes on, and shared while it saves its end."""

import fcntl
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_LOOK_S = 0.05


class FolderLocks:
    """Those of one run: on its own record, and on an earlier one while it moves that."""

    def __init__(self) -> None:
        self.is_leaving = False
        self._held: set[int] = set()
        self._changing = threading.Lock()

    @contextmanager
    def hold(self, folder: Path) -> Iterator[int]:
        """Waits for a run that is leaving. Raises `BlockingIOError` for one that is not."""
        while True:
            descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
            try:
                if _take(descriptor) and os.path.samestat(os.fstat(descriptor), folder.stat()):
                    with self._changing:
                        self._held.add(descriptor)
                    self._share_if_leaving()
                    yield descriptor
                    return
            finally:
                with self._changing:
                    self._held.discard(descriptor)
                os.close(descriptor)
            time.sleep(_LOOK_S)

    def leave(self) -> None:
        """Holds too for the locks that a frozen disk lets this run take only later."""
        self.is_leaving = True
        self._share_if_leaving()

    def _share_if_leaving(self) -> None:
        with self._changing:
            for descriptor in self._held if self.is_leaving else ():
                fcntl.flock(descriptor, fcntl.LOCK_SH)


def _take(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return False
    return True
