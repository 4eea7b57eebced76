"""A count of the planner's work that is the same on every machine. The simulator charges air time by it."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Literal

Kind = Literal[
    "drafts", "trees", "floods", "slot searches", "windows", "rounds", "annealed", "moves", "evictions",
    "redrawings",
]  # fmt: skip
"""`annealed` counts relays, once for each round. A plan is redrawn for backhaul's ports, and back."""

Show = Callable[[Kind, int], None]

_tally: ContextVar[tuple[Counter[Kind], Show | None] | None] = ContextVar("tally", default=None)
_show: ContextVar[Show | None] = ContextVar("show", default=None)


def count(kind: Kind, amount: int = 1) -> None:
    if current := _tally.get():
        tally, show = current
        tally[kind] += amount
        if show:
            show(kind, tally[kind])


@contextmanager
def counting() -> Iterator[Counter[Kind]]:
    """Work that is counted here is no part of any count that encloses it."""
    tally = Counter[Kind]()
    token = _tally.set((tally, None if _tally.get() else _show.get()))
    try:
        yield tally
    finally:
        _tally.reset(token)


@contextmanager
def shown(show: Show) -> Iterator[None]:
    """Meanwhile `show` is told each new total of the outermost count."""
    token = _show.set(show)
    try:
        yield
    finally:
        _show.reset(token)
