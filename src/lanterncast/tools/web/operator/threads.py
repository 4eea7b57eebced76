"""A second event loop in one process, and work that one loop hands to the other."""

import asyncio
import sys
import threading
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

SWITCH_S = 0.0002
"""How long one thread may keep the interpreter from another, which must ask anew after each system call."""

T = TypeVar("T")


@contextmanager
def loop_in_a_thread() -> Iterator[asyncio.AbstractEventLoop]:
    """Leaving the block cancels its tasks, and does not wait for them."""
    loop, usual_s = asyncio.new_event_loop(), sys.getswitchinterval()

    def turn() -> None:
        with asyncio.Runner(loop_factory=lambda: loop):
            loop.run_forever()

    sys.setswitchinterval(SWITCH_S)
    threading.Thread(target=turn, name="page", daemon=True).start()
    try:
        yield loop
    finally:
        loop.call_soon_threadsafe(loop.stop)
        sys.setswitchinterval(usual_s)


async def ask(loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T]) -> T:
    """Has the other loop do it."""
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, loop))
