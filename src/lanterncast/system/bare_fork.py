"""A fork without Python's handlers, for a parent of thousands.

The handlers make anew the locks and the lists of threads, and seed `random` again. That changes reference
counts in half a megabyte of pages, of which each child then owns a copy (journal/a-relays-memory.md).

Invariant: they are left out only while no other thread exists, so no lock can be held in the child.
"""

import asyncio
import ctypes
import os
import sys

_fork = ctypes.PyDLL(None, use_errno=True).fork
_LINKS_OF_ONE_THREAD = 3
_IS_KNOWN = sys.version_info < (3, 13)
"""Later Pythons have more to put right after a fork."""


def bare_fork() -> int:
    """As `os.fork`, for a child that draws nothing from `random`."""
    if os.stat("/proc/self/task").st_nlink != _LINKS_OF_ONE_THREAD or not _IS_KNOWN:
        return os.fork()
    child: int = _fork()
    if child < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    if not child:
        asyncio._set_running_loop(None)
    return child
