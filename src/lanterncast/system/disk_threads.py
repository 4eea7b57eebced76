"""Threads that write to a disk which may freeze.

A thread inside a frozen disk cannot end, even when its process is killed, and the kernel closes a table of
open files only with its last user. So such a thread takes a table of its own, with no socket in it.

Invariant: it keeps no port of its process, and does not hold up that one's exit. In return it can use no
descriptor of another thread's, so it can neither wake an event loop nor hand over an open file.
"""

import asyncio
import ctypes
import signal
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import Future
from contextlib import suppress
from itertools import pairwise
from queue import SimpleQueue
from typing import TypeVar

from lanterncast.system.durable import attempt

STALL_S = 1.0
_CLOSE_RANGE, _UNSHARE, _LAST = 436, 2, 2**31 - 1
_syscall = ctypes.CDLL(None).syscall

T = TypeVar("T")


def leave_open_files(kept: Collection[int] = ()) -> None:
    """For the calling thread, all but the standard three and `kept`. Before Linux 5.9 it keeps them all."""
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # A handler writes to the loop's socket.
    for below, above in pairwise([2, *sorted(kept), _LAST]):
        if below + 1 < above:
            _syscall(*map(ctypes.c_long, (_CLOSE_RANGE, below + 1, above - 1, _UNSHARE)))


def start_disk_thread(work: Callable[[], object], kept: Collection[int] = ()) -> threading.Thread:
    def run() -> None:
        leave_open_files(kept)
        work()

    (thread := threading.Thread(target=run, name="disk", daemon=True)).start()
    return thread


async def on_disk(work: Callable[[], T], stalled: Callable[[], object] = lambda: None) -> T:
    """Returns what it returns, however late. Calls `stalled` after each `STALL_S` in which it has not run."""
    outcome, clocks, used_ns = Future[T](), list[int](), -1

    def run() -> None:
        clocks.append(time.pthread_getcpuclockid(threading.get_ident()))
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    thread = start_disk_thread(run)
    while thread.is_alive():
        await asyncio.to_thread(thread.join, STALL_S)
        with suppress(OSError, IndexError):  # It has ended, or has yet to begin.
            if used_ns == (used_ns := time.clock_gettime_ns(clocks[0])):
                stalled()
    return outcome.result()


class DiskQueue:
    """Does its jobs in order. Unlike a pool's thread, its own is not waited for when the process exits.

    That thread shares the open files, since it wakes event loops. A command needs `hosting.closer` with it.
    """

    def __init__(self) -> None:
        self._jobs = SimpleQueue[tuple[Callable[[], object], Future[None]]]()
        self._thread: threading.Thread | None = None

    def submit(self, work: Callable[[], object]) -> Future[None]:
        self._jobs.put((work, outcome := Future[None]()))
        if not self._thread:
            self._thread = threading.Thread(target=self._serve, name="disk", daemon=True)
            self._thread.start()
        return outcome

    def _serve(self) -> None:
        while True:
            work, outcome = self._jobs.get()
            if outcome.set_running_or_notify_cancel():
                error = attempt(work)
                outcome.set_exception(error) if error else outcome.set_result(None)
