"""Signals that end a command, wherever they strike.

Python passes over an exception in a finaliser or in a callback from C, of which the compiler has many.
An interrupt there would be lost, or come out as some other error.
"""

import os
import signal
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

AGAIN_S = 0.02


@contextmanager
def interrupted_by(numbers: Iterable[signal.Signals]) -> Iterator[Callable[[], None]]:
    """Each raises `KeyboardInterrupt`, and so does the function that is yielded if one has come."""
    heard: list[int] = []
    timers: list[threading.Timer] = []

    def interrupt(number: int, _: object) -> None:
        heard.append(number)
        raise KeyboardInterrupt

    def check() -> None:
        if heard:
            raise KeyboardInterrupt

    def send_again(unraisable: Any) -> None:
        if heard and isinstance(unraisable.exc_value, KeyboardInterrupt):
            timers.append(threading.Timer(AGAIN_S, os.kill, (os.getpid(), heard[-1])))
            timers[-1].start()
        else:
            hook(unraisable)

    handlers = {number: signal.signal(number, interrupt) for number in numbers}
    hook, sys.unraisablehook = sys.unraisablehook, send_again
    try:
        yield check
    except Exception:
        check()
        raise
    finally:
        for timer in timers:
            timer.cancel()
        sys.unraisablehook = hook
        for number, handler in handlers.items():
            signal.signal(number, handler)
