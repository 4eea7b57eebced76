"""Signals that end a command, wherever they strike.

Invariant: an interrupt is raised only while no other library is at work beneath it, or by a call of `heed`.
Python would raise it between any two steps. The compiler frees memory by hand, and compiled code calls back
into Python without looking for an error, so there it would crash the process, or be lost.
"""

import _thread
import signal
import sys
import threading
import time
import traceback
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

_TRUSTED = sys.stdlib_module_names | {"lanterncast", "__main__"}
_REMINDER, _REMIND_S = signal.SIGURG, 0.002
"""Sent until it finds a safe place. One that comes late is ignored by default."""

_heard = _owed = False


def heed() -> None:
    """Raises `KeyboardInterrupt` if one has come. For safe places within a library's long work."""
    global _owed
    if _heard:
        _owed &= threading.current_thread() is not threading.main_thread()
        raise KeyboardInterrupt


@contextmanager
def interrupted_by(numbers: Iterable[signal.Signals]) -> Iterator[None]:
    """Each raises `KeyboardInterrupt` at the next safe place."""
    global _heard, _owed
    callers = {frame for frame, _ in traceback.walk_stack(sys._getframe(1))}
    thread = _thread.get_ident()

    def interrupt(number: int, frame: FrameType | None) -> None:
        global _heard
        _heard = True
        owe()
        try_to_raise(number, frame)

    def owe() -> None:
        """`threading` takes locks, which a handler must not."""
        global _owed
        _owed = True
        _thread.start_new_thread(remind, ())

    def remind() -> None:
        while _owed:
            signal.pthread_kill(thread, _REMINDER)
            time.sleep(_REMIND_S)

    def try_to_raise(_: int, frame: FrameType | None) -> None:
        global _owed
        if _owed and _is_safe(frame, callers):
            _owed = False
            raise KeyboardInterrupt

    def passed_over(unraisable: Any) -> None:
        """Python ignores an exception in a finaliser or in a callback from C."""
        owe() if _heard and isinstance(unraisable.exc_value, KeyboardInterrupt) else hook(unraisable)

    handlers = {_REMINDER: signal.signal(_REMINDER, try_to_raise)}
    handlers |= {number: signal.signal(number, interrupt) for number in numbers}
    hook, sys.unraisablehook = sys.unraisablehook, passed_over
    try:
        yield
    finally:
        sys.unraisablehook = hook
        for number, handler in reversed(handlers.items()):
            signal.signal(number, handler)
        heard, _heard, _owed = _heard, False, False
        if heard:  # whatever else has come of it
            raise KeyboardInterrupt


def _is_safe(frame: FrameType | None, callers: Container[FrameType]) -> bool:
    while frame and frame not in callers:
        module = frame.f_globals.get("__name__", "")
        if module == __name__ or module.partition(".")[0] not in _TRUSTED:
            return False
        frame = frame.f_back
    return True
