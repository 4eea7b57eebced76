"""Changes in a child that no signal tells of, because one of its threads is stuck in a disk."""

import asyncio
import signal
from collections.abc import Callable, Collection
from contextlib import suppress

import psutil

from lanterncast.net.processes import DISK_S, status_if_dying

_STOPPED = signal.SIGSTOP << 8 | 0x7F


async def watch_main_threads(pids: Callable[[], Collection[int]], notice: Callable[[int, int], None]) -> None:
    """Gives `notice` the status that `waitpid` would, again and again, of each that has stopped or ended."""
    dying: dict[int, int] = {}
    while True:
        await asyncio.sleep(DISK_S)
        was_dying, dying = dying, {pid: s for pid in pids() if (s := status_if_dying(pid)) is not None}
        for pid in list(pids()):
            if pid in dying and pid in was_dying:
                notice(pid, dying[pid])
            elif _has_status(pid, psutil.STATUS_STOPPED):
                notice(pid, _STOPPED)


def is_busy(pid: int) -> bool:
    """Whether any of its threads is running or waits for a core, or the main one is being paged in."""
    with suppress(psutil.Error):
        states = {thread.id: psutil.Process(thread.id).status() for thread in psutil.Process(pid).threads()}
        return psutil.STATUS_RUNNING in states.values() or states.get(pid) == psutil.STATUS_DISK_SLEEP
    return False


def is_asleep(pid: int) -> bool:
    return _has_status(pid, psutil.STATUS_SLEEPING)


def _has_status(pid: int, status: str) -> bool:
    with suppress(psutil.Error):
        return bool(psutil.Process(pid).status() == status)
    return False
