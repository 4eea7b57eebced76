"""Freeing the ports and locks of a command that is killed while one of its threads is inside a frozen disk.

That thread cannot end, and the kernel closes a table of open files only with its last user. So a child shares
the very table, and closes all that is in it once the main thread has gone.

Invariant: it closes nothing while the command can still run. The stuck thread finishes one call and no more.
"""

import ctypes
import gc
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from lanterncast.protocol.net.processes import name_process, signal_at_parents_end, state_of

_CLONE_CALLS = {"x86_64": 56, "aarch64": 220, "riscv64": 220}
_CLONE_FILES = 0x400
_LOOK_S = 0.001


@contextmanager
def closing_files_if_killed() -> Iterator[None]:
    """Enter it before any thread is started, since Python does not know of this kind of fork."""
    call, parent, child = _CLONE_CALLS.get(os.uname().machine), os.getpid(), -1
    if call and ctypes.sizeof(ctypes.c_long) == 8 and threading.active_count() == 1:
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        words = map(ctypes.c_long, (call, _CLONE_FILES | signal.SIGCHLD, 0, 0, 0, 0))
        if not (child := ctypes.PyDLL(None).syscall(*words)):
            try:
                _close_after(parent)
            finally:
                os._exit(0)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    try:
        yield
    finally:
        if child > 0:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


def _close_after(parent: int) -> None:
    """It is told by SIGCONT, which reaches it even if it has been stopped."""
    gc.disable()
    os.setpgid(0, 0)
    name_process("lc closer")
    signal_at_parents_end(signal.SIGCONT)
    wait_s = _LOOK_S
    while os.getppid() == parent and state_of(parent)[0] != "Z":
        wait_s = _LOOK_S if signal.sigtimedwait([signal.SIGCONT], wait_s) else 2 * wait_s
    for name in os.listdir("/proc/self/fd"):
        os.closerange(int(name), int(name) + 1)
