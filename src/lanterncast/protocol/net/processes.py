"""Child processes that cannot outlive their parent, and tasks that end together."""

import _signal  # type: ignore[import-not-found]
import asyncio
import ctypes
import gc
import logging
import os
import re
import signal
import socket
import sys
import time
from collections.abc import Callable, Collection, Coroutine, Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NoReturn

import psutil

from lanterncast.model.errors import Unavailable, UserError
from lanterncast.protocol.net.reporting import Failed, report_through, tell_conductor

STUCK_S = 2
"""Viewers get nothing meanwhile, and promise 4 needs a second more for a new server."""
DISK_S = 0.25
"""For which a signal's sender waits for a process that is inside a disk, where no signal reaches it."""

_HANDLED = (_signal.SIGINT, _signal.SIGTERM, _signal.SIGHUP, _signal.SIGCHLD)
_PR_SET_PDEATHSIG = 1
_PR_SET_DUMPABLE = 4
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None, use_errno=True).prctl
log = logging.getLogger(__name__)

_Sleep = tuple[int, str, tuple[bytes, ...]]
"""A group, one of its threads, and how often that has left a core."""


def die_with_parent() -> None:
    """From now on, the end of the thread that started this process kills it, even if it is stopped."""
    signal_at_parents_end(_signal.SIGKILL)


def signal_at_parents_end(number: signal.Signals) -> None:
    _prctl(_PR_SET_PDEATHSIG, number, 0, 0, 0)


def name_process(name: str) -> None:
    _prctl(_PR_SET_NAME, name.encode(), 0, 0, 0)


def adopt_orphans(adopting: bool) -> None:
    """Makes this process the parent of its children's orphans, so that it can wait for them too."""
    _prctl(_PR_SET_CHILD_SUBREAPER, adopting, 0, 0, 0)


def open_to_children() -> None:
    """Lets them follow its descriptors in /proc, which a Python that `setcap` has privileged would not."""
    _prctl(_PR_SET_DUMPABLE, 1, 0, 0, 0)


def give_way() -> None:
    """For a process whose load is set by strangers. A busy core gives it a tenth of what it gives a node."""
    os.nice(10)
    with suppress(OSError):  # Nor does it push a node off its core when it wakes.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def die_if_stuck() -> None:
    """From now on this process crashes if it spends `STUCK_S` of CPU time without its event loop turning."""
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    signal.setitimer(signal.ITIMER_PROF, STUCK_S)
    asyncio.get_running_loop().call_later(STUCK_S / 10, die_if_stuck)


@contextmanager
def one_signal_for_all_children() -> Iterator[None]:
    """For work that holds up the event loop while many children change.

    A few hundred signals fill the loop's wake-up socket, and a SIGTERM behind them would be lost.
    """
    handler = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    try:
        yield
    finally:
        signal.signal(signal.SIGCHLD, handler)
        signal.siginterrupt(signal.SIGCHLD, False)
        signal.raise_signal(signal.SIGCHLD)


def signal_group(leader: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        os.killpg(leader, number)


def end_groups(leaders: Collection[int], patience_s: float = DISK_S) -> list[int]:
    """Kills these children and all that they started. Returns once none is left but those that it names,
    which are stuck in a disk. They will run no more, but hold their ports and files until it answers."""
    for leader in leaders:
        signal_group(leader, signal.SIGKILL)
    return _wait_unless_stuck(leaders, is_gone, patience_s)


def stop_groups(leaders: Collection[int]) -> None:
    """Stops these children and all that they started, and returns once they will run no more."""

    def has_stopped(leader: int) -> bool:
        return bool(os.waitid(os.P_PID, leader, os.WSTOPPED | os.WEXITED | os.WNOWAIT | os.WNOHANG))

    for leader in leaders:
        signal_group(leader, signal.SIGSTOP)
    _wait_unless_stuck(leaders, has_stopped, DISK_S)


def has_changed_child() -> bool:
    """Whether any has ended, stopped or been continued. That is left for the caller to collect."""
    with suppress(ChildProcessError):
        return bool(
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WSTOPPED | os.WCONTINUED | os.WNOHANG | os.WNOWAIT)
        )
    return False


def is_gone(leader: int) -> bool:
    """Collects what has ended of a child's group."""
    with suppress(ChildProcessError):
        while os.waitpid(-leader, os.WNOHANG)[0]:
            pass
        return False
    return True


def state_of(pid: int) -> tuple[str, int]:
    """Its main thread's letter in `ps`, or none if it has gone, and its exit status."""
    fields = _stat(f"/proc/{pid}")
    return (fields[0].decode(), int(fields[-1])) if fields else ("", 0)


def _wait_unless_stuck(leaders: Collection[int], is_done: Callable[[int], bool], seconds: float) -> list[int]:
    """One that only waits for a core is waited for without limit.

    A wait for one of the kernel's locks looks like one for a disk. But it usually passes, so only a thread
    that has not run between two looks is stuck.
    """
    look_s, stuck, asleep = time.monotonic() + seconds - DISK_S / 2, set[int](), set[_Sleep]()
    for leader in leaders:
        while not is_done(leader) and leader not in stuck:
            time.sleep(0.001)
            if time.monotonic() > look_s:
                before, asleep = asleep, _deep_sleeps()
                stuck, look_s = {group for group, *_ in before & asleep}, time.monotonic() + DISK_S / 2
    return [leader for leader in leaders if leader in stuck and not is_done(leader)]


def _deep_sleeps() -> set[_Sleep]:
    sleeps = set()
    for process in psutil.Process().children(recursive=True):
        with suppress(OSError):
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                state = _stat(thread)[:1]
                is_held = state == [b"D"] or (state == [b"Z"] and _is_traced(process.pid))
                if is_held and not _is_freeing_memory(status := (thread / "status").read_bytes()):
                    switches = re.findall(rb"ctxt_switches:.*", status)
                    sleeps.add((os.getpgid(process.pid), thread.name, tuple(switches)))
    return sleeps


def _is_freeing_memory(status: bytes) -> bool:
    """A thread that ends gives up its memory first, and only then its files, which may need their disk.

    Thousands that were forked from one process queue for the same locks there, for seconds on a full machine.
    """
    return b"\nVmSize:" not in status and b"\nFDSize:\t0\n" not in status


def _is_traced(pid: int) -> bool:
    """Its debugger hears of its end first, and may keep that from its parent as long as a disk may."""
    return b"\nTracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_bytes()


def _stat(task: Path | str) -> list[bytes]:
    """The fields from its state to its exit status, or none if it has gone."""
    with suppress(OSError), open(f"{task}/stat", "rb", buffering=0) as file:
        return file.read(4096).rpartition(b")")[2].split()[:50]
    return []


async def first_of(*jobs: Coroutine[Any, Any, object]) -> None:
    """Runs them together until one ends, and raises what it raised."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()


async def until_stopped() -> None:
    """By SIGINT or SIGTERM."""
    stopped = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    await stopped.wait()


def run_loop(main: Coroutine[Any, Any, object]) -> None:
    """As `asyncio.run`, but a fault in a callback ends it too, where asyncio would carry on half alive."""

    async def guarded() -> None:
        loop = asyncio.get_running_loop()
        crashed: asyncio.Future[None] = loop.create_future()

        def crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
            error = context.get("exception")
            in_callback = "handle" in context or "transport" in context
            if in_callback and error and not isinstance(error, OSError) and not crashed.done():
                crashed.set_exception(error)
            else:
                loop.default_exception_handler(context)

        async def until_crashed() -> None:
            await crashed

        loop.set_exception_handler(crash)
        try:
            await first_of(main, until_crashed())
        finally:
            signal.set_wakeup_fd(-1)  # The loop closes it before it lets go of its signals.

    asyncio.run(guarded())


def _last_words(error: BaseException) -> Failed | None:
    """For an error that is no fault of the program's, even from inside a task group."""
    if isinstance(error, BaseExceptionGroup):
        return next(filter(None, map(_last_words, error.exceptions)), None)
    if not isinstance(error, UserError | OSError):
        return None
    return Failed(str(error), isinstance(error, OSError), isinstance(error, Unavailable | OSError))


def fork(
    name: str,
    main: Callable[[], object],
    notes: socket.socket,
    kept: Collection[socket.socket] = (),
    how: Callable[[], int] | None = None,
) -> int:
    """Runs `main` in a child that leads its own process group, and returns its pid.

    Of the open files the child gets the standard three, `kept`, and `notes`, to which `tell_conductor` then
    writes. Call it from the main thread. `how` stands in for `os.fork`.
    """
    parent = os.getpid()
    _flush_output()
    # Until the child has its own handlers, a signal for it would be passed to its parent's loop.
    # The enumerations that `signal` wraps round `_signal` would cost each child 0.1 MB.
    mask, child = _signal.pthread_sigmask(_signal.SIG_BLOCK, _HANDLED), None
    try:
        child = (how or os.fork)()
    finally:
        if child != 0:
            _signal.pthread_sigmask(_signal.SIG_SETMASK, mask)
    if child:
        os.setpgid(child, child)
        return child
    live_as_child(parent, name, main, notes, kept)


def live_as_child(
    parent: int,
    name: str,
    main: Callable[[], object],
    notes: socket.socket,
    kept: Collection[socket.socket] = (),
) -> NoReturn:
    """The child's side of `fork`."""
    status = 1
    try:
        die_with_parent()
        if os.getppid() == parent:
            _leave_parent(name, sorted(each.fileno() for each in (notes, *kept)))
            report_through(notes)
            main()
            status = 0
    except BaseException as error:
        if words := _last_words(error):
            tell_conductor(words)
        else:
            log.exception("%s failed", name)
    finally:
        _flush_output()
        os._exit(status)


def _flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError):  # The log's disk may be full.
            stream.flush()


def _leave_parent(name: str, kept_fds: list[int]) -> None:
    gc.freeze()  # The parent's objects stay shared, and no finaliser of theirs closes a reused descriptor.
    os.setpgid(0, 0)
    name_process(name)
    signal.set_wakeup_fd(-1)
    for number in _HANDLED:
        _signal.signal(number, _signal.SIG_DFL)
    _signal.pthread_sigmask(_signal.SIG_UNBLOCK, _HANDLED)
    _signal.signal(_signal.SIGTTOU, _signal.SIG_IGN)
    for below, above in pairwise([2, *kept_fds, os.sysconf("SC_OPEN_MAX")]):
        os.closerange(below + 1, above)
