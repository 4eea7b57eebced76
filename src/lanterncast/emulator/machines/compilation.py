"""Loading the native code, and compiling on several cores whatever the cache lacks.

Invariant: another process only fills the cache. Whatever it has left undone is compiled here.
"""

import logging
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from lanterncast.nodes.hosting.machine import usable_cores
from lanterncast.protocol.net.processes import die_with_parent

SAY_EVERY_S = 5
_LOOK_S = 0.1

Parts = dict[str, Callable[[], object]]

log = logging.getLogger(__name__)


def planners_parts() -> Parts:
    """The first includes the others, which it so finds done."""
    from lanterncast.nodes.controller import jobs
    from lanterncast.planner import patch
    from lanterncast.planner.local import repair

    return {"planner": jobs.warm_up, "repairs": repair.warm_up, "patches": patch.warm_up}


class _Cold(BaseException):
    """Leaves numba at the first miss. A process forked inside it could compile no caller of that function."""


class Compilation:
    def __init__(self, parts: Parts) -> None:
        """Each part calls some of the native code once. Use it only while no other thread runs Python."""
        self._parts, self._count = parts, len(parts)
        self._others: dict[str, int] = {}
        """The process that is compiling each."""
        self._began_s: float | None = None
        self._said_s = 0.0

    def load(self, *names: str) -> None:
        from lanterncast.system.compiled_cache import calling_at_misses

        for name in names:
            while name in self._others:
                time.sleep(_LOOK_S)
                self._go_on(name)
            with calling_at_misses(lambda: self._go_on(name)):  # noqa: B023
                try:
                    self._parts[name]()
                except _Cold:
                    self._fork_all_but(name)
                    self._parts[name]()
            del self._parts[name]

    def close(self) -> None:
        while self._others:
            os.kill(pid := self._others.popitem()[1], signal.SIGKILL)
            os.waitpid(pid, 0)

    def _fork_all_but(self, own: str) -> None:
        self._began_s = time.monotonic()
        for name in self._parts.keys() - {own} if usable_cores() > 1 else ():
            with suppress(OSError):
                self._others[name] = _fork(self._parts[name])

    def _go_on(self, own: str) -> None:
        if self._began_s is None:
            raise _Cold
        for name in [name for name, pid in self._others.items() if os.waitpid(pid, os.WNOHANG)[0]]:
            del self._others[name]
        if (now_s := time.monotonic()) - self._said_s >= SAY_EVERY_S:
            self._said_s, left = now_s, [name for name in self._parts if name == own or name in self._others]
            log.info(
                "compiling the %s: %d of %d parts are done after %.0f s; later runs will not need to",
                ", ".join(left),
                self._count - len(left),
                self._count,
                now_s - self._began_s,
            )


def _fork(part: Callable[[], object]) -> int:
    from lanterncast.system.compiled_cache import calling_at_misses

    if pid := os.fork():
        return pid
    try:
        die_with_parent()
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        with calling_at_misses(lambda: None):
            part()
    finally:
        os._exit(0)
