"""The settings of Python's garbage collector, and what the C library does with freed memory."""

import ctypes
import gc

YOUNG_OBJECTS = 200_000

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def release_free_memory() -> None:
    """Gives the system back the heap's free pages. A process otherwise keeps the most that it ever used."""
    if _malloc_trim:
        _malloc_trim(0)


def collect_rarely() -> None:
    """For a process that makes many short-lived objects and few cycles.

    Python's own threshold costs a simulation a third of its time, and decoding a large plan nine tenths.
    """
    gc.set_threshold(YOUNG_OBJECTS)


def collect_in_short_pauses(*, handles_plans: bool = False) -> None:
    """For a process that others wait for. Walking a crowd's connections, or a city's links, takes 0.1 s.

    So that is done only after a million more objects have come than gone. A large city's plans come and go
    whole, and would otherwise be walked several times while they are decoded.
    """
    gc.set_threshold(*((50_000, 2, 10) if handles_plans else (2000, 10, 50)))
