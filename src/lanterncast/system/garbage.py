"""The settings of Python's garbage collector, and what the C library does with freed memory."""

import ctypes
import gc

YOUNG_OBJECTS = 200_000

HOLE_BYTES, MOST_HOLES = (60_000, 16_000, 4000, 1000), 5000

_c_library = ctypes.CDLL(None)
_malloc_trim = getattr(_c_library, "malloc_trim", None)


def release_free_memory() -> None:
    """Gives the system back the heap's free pages. A process otherwise keeps the most that it ever used."""
    if _malloc_trim:
        _malloc_trim(0)


def fill_heap_holes() -> None:
    """Takes the heap's free stretches for good, and touches few of their pages. Call it once, before forking.

    A child would put each inbox in whichever fits it best, and so come to own a copy of them all
    (journal/a-relays-memory.md).
    """
    if _malloc_trim:  # It is glibc's heap.
        _c_library.sbrk.restype = ctypes.c_size_t
        for size in HOLE_BYTES:
            end = _c_library.sbrk(ctypes.c_ssize_t(0))
            for _ in range(MOST_HOLES):
                _c_library.malloc(ctypes.c_size_t(size))
                if _c_library.sbrk(ctypes.c_ssize_t(0)) != end:
                    break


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
