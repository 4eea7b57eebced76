"""A log that holds nobody up.

Every process of a run, and every library in it, writes to standard error. While the run lasts that is a pipe
which refuses what it has no room for. Only the thread that empties it waits for the terminal or the disk.
"""

import fcntl
import os
import select
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

ROOM_BYTES = 1 << 20
_STDERR = 2
_LOOK_S = 0.1
_LOST = b"(the log was held up, so lines may be missing here)\n"


@contextmanager
def log_never_waits() -> Iterator[None]:
    """It ends once all that the pipe holds has been passed on."""
    real, (source, sink), over = os.dup(_STDERR), os.pipe(), threading.Event()
    with suppress(OSError):
        fcntl.fcntl(sink, fcntl.F_SETPIPE_SZ, ROOM_BYTES)
    os.set_blocking(sink, False)
    copier = threading.Thread(target=_copy, args=(source, real, over), name="log", daemon=True)
    copier.start()
    sys.stderr.flush()
    os.dup2(sink, _STDERR)
    os.close(sink)
    try:
        yield
    finally:
        os.dup2(real, _STDERR)
        over.set()
        copier.join()
        os.close(source)
        os.close(real)


def _copy(source: int, real: int, over: threading.Event) -> None:
    """It takes no lock, so it is safe to fork beside."""
    room, poller = fcntl.fcntl(source, fcntl.F_GETPIPE_SZ), select.poll()
    poller.register(source, select.POLLIN)
    while True:
        was_over = over.is_set()
        if poller.poll(_LOOK_S * 1000):
            if not (text := os.read(source, room)):
                return
            text += _LOST * (2 * len(text) > room)
            with suppress(OSError):
                while text:
                    text = text[os.write(real, text) :]
        if was_over:
            return
