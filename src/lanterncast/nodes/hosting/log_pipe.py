"""A log that holds nobody up.

Every process of a command, and every library in it, writes to standard error. While it runs that is a pipe
which refuses what it has no room for. Only the thread that empties it waits for the terminal or the disk.
"""

import fcntl
import os
import select
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from lanterncast.system.disk_threads import start_disk_thread

ROOM_BYTES = 1 << 20
LAST_LINES_S = 1
"""A node that is ending waits so long for them, since its successor is waiting for it."""
_STDERR = 2
_LOOK_S = 0.1
_LOST = b"(the log was held up, so lines may be missing here)\n"


@contextmanager
def log_never_waits(patience_s: float | None = None) -> Iterator[None]:
    """It ends once all that the pipe holds has been passed on, or after `patience_s`."""
    real, (source, sink), over = os.dup(_STDERR), os.pipe(), threading.Event()
    with suppress(OSError):
        fcntl.fcntl(sink, fcntl.F_SETPIPE_SZ, ROOM_BYTES)
    os.set_blocking(sink, False)
    copier = start_disk_thread(lambda: _copy(source, real, over), kept=(source, real))
    sys.stderr.flush()
    os.dup2(sink, _STDERR)
    os.close(sink)
    try:
        yield
    finally:
        os.dup2(real, _STDERR)
        over.set()
        copier.join(patience_s)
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
