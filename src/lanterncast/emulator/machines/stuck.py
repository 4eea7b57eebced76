"""Changes in a child that no signal tells of, because one of its threads is stuck in a disk."""

import asyncio
import signal
from collections.abc import Callable, Collection
from contextlib import suppress

import psutil

from lanterncast.protocol.net.processes import DISK_S, state_of

_STOPPED = signal.SIGSTOP << 8 | 0x7F
_LOOKS_AT_A_TIME = 4
"""The air waits for the launcher's loop, and a large city has a hundred children."""


async def watch_main_threads(pids: Callable[[], Collection[int]], notice: Callable[[int, int], None]) -> None:
    """Gives `notice` the status that `waitpid` would, again and again, of each that has stopped or ended."""
    dying: dict[int, int] = {}
    while True:
        await asyncio.sleep(DISK_S)
        suspects = set()
        for count, pid in enumerate(list(pids()), start=1):
            if state_of(pid)[0] in ("T", "Z"):
                suspects.add(pid)
            if count % _LOOKS_AT_A_TIME == 0:
                await asyncio.sleep(0)
        states = {pid: state_of(pid) for pid in (pids() if suspects else ()) if pid in suspects}
        was_dying, dying = dying, {pid: status for pid, (state, status) in states.items() if state == "Z"}
        for pid, (state, _) in states.items():
            if pid in dying and pid in was_dying:
                notice(pid, dying[pid])
            elif state == "T":
                notice(pid, _STOPPED)


def is_busy(pid: int) -> bool:
    """Whether any of its threads is running or waits for a core, or the main one is being paged in."""
    with suppress(psutil.Error):
        states = {thread.id: psutil.Process(thread.id).status() for thread in psutil.Process(pid).threads()}
        return psutil.STATUS_RUNNING in states.values() or states.get(pid) == psutil.STATUS_DISK_SLEEP
    return False


def is_asleep(pid: int) -> bool:
    return state_of(pid)[0] == "S"
