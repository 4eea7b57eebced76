"""From a stream with outages to one that has none, since an HLS player gives up on a playlist that stands.

Invariant: every tick has one picture and its share of sound, and the ticks keep near the clock. Sound is
placed by the same shift as the picture that it came with, so the two never part. Nothing here reads a clock.
"""

import math
from collections.abc import Iterator
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from lanterncast.video.stream.picture_rate import PICTURES_PER_S
from lanterncast.video.stream.slices import SAMPLES_PER_S

LATE_TICKS = PICTURES_PER_S // 2
"""So far behind the clock, with nothing to show, the last picture is held."""
EARLY_TICKS = PICTURES_PER_S
"""So far ahead of it, pictures are left out. Their time has been filled already."""
OVERDUE_S = 2
"""Players are three segments behind. After so long with none, they cannot wait a second more."""
SAMPLES_PER_TICK = SAMPLES_PER_S // PICTURES_PER_S

Image = TypeVar("Image")
Samples = NDArray[np.float32]
"""Two channels by samples."""


class Sound(NamedTuple):
    start: int
    """In samples, along the pictures' own ticks."""
    samples: Samples


class Steadier(Generic[Image]):
    """Its methods yield each next picture, with the sound that continues the sound before it."""

    def __init__(self, blank: Image, now_s: float, last_segment_s: float = math.inf) -> None:
        """If a forerunner's last segment is overdue, the first picture fills the next at once."""
        self._image, self._began_s = blank, now_s
        self._is_overdue = now_s > last_segment_s + OVERDUE_S
        self._ticks = self._samples = 0
        self._last_tick: int | None = None

    def patience_s(self, now_s: float) -> float:
        """How long to wait for a picture before `hold`."""
        return max(LATE_TICKS - self._behind(now_s), 0) / PICTURES_PER_S

    def hold(self, now_s: float) -> Iterator[tuple[Image, Samples]]:
        """Time that a busy machine has lost is given up, since making it good would keep it busy."""
        self._began_s += max(self._behind(now_s) - 2 * LATE_TICKS, 0) / PICTURES_PER_S
        return self._repeat(self._behind(now_s))

    def show(
        self, tick: int, image: Image, sounds: list[Sound], now_s: float
    ) -> Iterator[tuple[Image, Samples]]:
        if self._is_overdue and not self._ticks:
            self._image, self._began_s = image, self._began_s - 1
            yield from self._repeat(PICTURES_PER_S)
        missing, self._last_tick = tick - 1 - (tick if self._last_tick is None else self._last_tick), tick
        yield from self._repeat(min(missing, self._behind(now_s), LATE_TICKS))
        if self._behind(now_s) > -EARLY_TICKS:
            shift = (self._ticks - tick) * SAMPLES_PER_TICK
            self._image, self._ticks = image, self._ticks + 1
            parts = [self._placed(start + shift, samples) for start, samples in sounds]
            yield image, np.concatenate([*parts, self._silence((self._ticks - 3) * SAMPLES_PER_TICK)], axis=1)

    def _behind(self, now_s: float) -> int:
        return round((now_s - self._began_s) * PICTURES_PER_S) - self._ticks

    def _repeat(self, ticks: int) -> Iterator[tuple[Image, Samples]]:
        for _ in range(ticks):
            self._ticks += 1
            yield self._image, self._silence((self._ticks - 1) * SAMPLES_PER_TICK)

    def _placed(self, start: int, samples: Samples) -> Samples:
        if start > self._ticks * SAMPLES_PER_TICK:  # It is from before a step back in the stamps.
            return self._silence(0)
        gap, new = self._silence(start), samples[:, self._samples - start :]
        self._samples += new.shape[1]
        return np.concatenate([gap, new], axis=1)

    def _silence(self, until: int) -> Samples:
        count = max(until - self._samples, 0)
        self._samples += count
        return np.zeros((2, count), np.float32)
