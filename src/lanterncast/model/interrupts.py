"""Signals that end a command, wherever they strike.

Python passes over an exception in a finaliser or in a callback from C, of which the compiler has many.
An interrupt there would be lost, or come out as some other error.
"""

import signal
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any


@contextmanager
def interrupted_by(numbers: Iterable[signal.Signals]) -> Iterator[Callable[[], None]]:
    """Each raises `KeyboardInterrupt`, and so does the function that is yielded if one has come."""
    heard = False

    def interrupt(*_: object) -> None:
        nonlocal heard
        heard = True
        raise KeyboardInterrupt

    def check() -> None:
        if heard:
            raise KeyboardInterrupt

    def passed_over(unraisable: Any) -> None:
        if heard and isinstance(unraisable.exc_value, KeyboardInterrupt):
            sys.setprofile(raise_again)
        else:
            hook(unraisable)

    def raise_again(frame: FrameType, *_: object) -> None:
        """At the next call or return. A profiling function that raises is then taken off."""
        if frame.f_code is not passed_over.__code__:
            raise KeyboardInterrupt

    handlers = {number: signal.signal(number, interrupt) for number in numbers}
    hook, sys.unraisablehook = sys.unraisablehook, passed_over
    try:
        yield check
    except Exception:
        check()
        raise
    finally:
        sys.unraisablehook = hook
        for number, handler in handlers.items():
            signal.signal(number, handler)
