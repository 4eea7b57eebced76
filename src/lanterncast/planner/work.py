"""A count of the planner's work that is the same on every machine. The simulator charges air time by it."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Literal

Kind = Literal[
    "drafts", "trees", "floods", "slot searches", "windows", "rounds", "annealed", "moves", "evictions"
]
"""`annealed` counts relays, once for each round."""

_tally: ContextVar[Counter[Kind] | None] = ContextVar("tally", default=None)


def count(kind: Kind, amount: int = 1) -> None:
    if (tally := _tally.get()) is not None:
        tally[kind] += amount


@contextmanager
def counting() -> Iterator[Counter[Kind]]:
    tally = Counter[Kind]()
    token = _tally.set(tally)
    try:
        yield tally
    finally:
        _tally.reset(token)
