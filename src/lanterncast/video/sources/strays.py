"""A lone wrong timestamp, which would be taken for a pause or a splice.

Invariant: pieces leave in the order in which they came. One waits only if its stamp steps away from its own
track, and then only until the next piece shows whether the track has followed it.
"""

import math
from collections.abc import Iterator
from typing import Generic, TypeVar

from lanterncast.video.sources.timeline import MAX_STEP_BACK_S

Piece = TypeVar("Piece")


class Strays(Generic[Piece]):
    """For one track's decoded pieces, whose stamps should only rise. It yields each with whether to
    believe its stamp."""

    def __init__(self, can_wait: bool) -> None:
        """Unless it `can_wait` for the next, a piece is not doubted in a track that has just paused."""
        self._can_wait = can_wait
        self._last_s, self._flows = math.nan, False
        self._doubted: tuple[Piece, float] | None = None
        self._waited_s = 0.0

    def add(self, piece: Piece, stamp_s: float | None) -> Iterator[tuple[Piece, bool]]:
        stamp_s = math.nan if stamp_s is None else stamp_s
        if self._doubted:
            last_s, doubted_s = self._last_s, self._doubted[1]
            latest_s = doubted_s if doubted_s > last_s else last_s + MAX_STEP_BACK_S
            yield from self.release(is_true=not last_s <= stamp_s < latest_s)
        steps = abs(stamp_s - self._last_s) > MAX_STEP_BACK_S
        if steps and (self._can_wait or self._flows):
            self._doubted, self._waited_s = (piece, stamp_s), 0
        else:
            self._last_s, self._flows = stamp_s, not (steps or math.isnan(self._last_s))
            yield piece, True

    def beside(self, other_s: float | None, length_s: float) -> Iterator[tuple[Piece, bool]]:
        """The other track has gone on by that length, to that stamp. It may vouch for a slide."""
        self._waited_s += length_s
        if self._doubted:
            is_reached = (
                other_s is not None and self._last_s < self._doubted[1] < other_s + MAX_STEP_BACK_S / 2
            )
            if is_reached or self._waited_s > MAX_STEP_BACK_S:
                yield from self.release()

    def release(self, is_true: bool = True) -> Iterator[tuple[Piece, bool]]:
        doubted, self._doubted = self._doubted, None
        if doubted:
            if is_true:
                self._last_s, self._flows = doubted[1], False
            yield doubted[0], is_true
