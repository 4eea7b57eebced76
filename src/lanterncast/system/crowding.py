"""How much a thread is slowed by others that want its core, as the kernel has measured it."""

import time
from contextlib import suppress
from pathlib import Path

WINDOW_S, MOST_SLOWDOWN = 1, 32


def waited_s() -> float:
    """Returns for how long this thread has waited for a core, or 0 if the kernel does not say."""
    with suppress(OSError):
        return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return 0


class Crowding:
    """Use it on one thread."""

    def __init__(self) -> None:
        self._since_s, self._waited_s, self._slowdown = time.monotonic(), waited_s(), 1.0

    @property
    def slowdown(self) -> float:
        """It is 10 if the thread waits for nine tenths of the time. It falls by at most half in a window."""
        if (passed_s := (now_s := time.monotonic()) - self._since_s) >= WINDOW_S:
            before_s, self._since_s, self._waited_s = self._waited_s, now_s, waited_s()
            free_share = max(1 - (self._waited_s - before_s) / passed_s, 1 / MOST_SLOWDOWN)
            self._slowdown = max(1 / free_share, self._slowdown / 2 ** (passed_s / WINDOW_S))
        return self._slowdown
