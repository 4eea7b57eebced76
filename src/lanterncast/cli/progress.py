"""How commands show that they are working."""

import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.progress import Progress

SAY_EVERY_S = 10

log = logging.getLogger(__name__)


def progress_bar(auto_refresh: bool = True) -> Progress:
    """On stderr, only if that is a terminal, and gone afterwards."""
    console = Console(stderr=True)
    return Progress(
        console=console, auto_refresh=auto_refresh, transient=True, disable=not console.is_terminal
    )


@contextmanager
def counting(things: str) -> Iterator[Callable[[int, int], None]]:
    """Gives a function to tell how many are done, of how many. Off a terminal, long work is logged."""
    said_s = time.monotonic()

    def tell(done: int, total: int) -> None:
        nonlocal said_s
        bar.update(task, completed=done, total=total)
        if bar.disable and time.monotonic() >= said_s + SAY_EVERY_S:
            said_s = time.monotonic()
            log.info("%d of %d %s are done", done, total, things)

    with progress_bar() as bar:
        task = bar.add_task(things, total=None)
        yield tell
