"""The lock on a record's folder: exclusive while its run goes on, and shared while it saves its end."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_LOOK_S = 0.05


@contextmanager
def locked(folder: Path) -> Iterator[int]:
    """Waits for a run that is leaving. Raises `BlockingIOError` for one that is not."""
    while True:
        descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            if _take(descriptor) and os.path.samestat(os.fstat(descriptor), folder.stat()):
                yield descriptor
                return
        finally:
            os.close(descriptor)
        time.sleep(_LOOK_S)


def mark_as_leaving(descriptor: int) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_SH)


def _take(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return False
    return True
