"""When each frame of the counted span was played, by the clock on the wall."""

from contextlib import suppress
from datetime import datetime, timedelta
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lanterncast.tools.audit.spans import Span

SAMPLE_S = 10


class WallClock:
    """Where a record says nothing of its pace, as a simulated one does, the air kept real time."""

    def __init__(self, wall_zero: datetime | None, frame_s: float, counted: Span) -> None:
        self._wall_zero, self._frame_s, self._counted = wall_zero, frame_s, counted
        self._kept: list[tuple[float, float]] = []

    def hear(self, samples: NDArray[np.float64]) -> None:
        """Takes lines of a wall time and a frame, of which neither ever falls, and keeps a few."""
        start, end = self._counted
        for wall_s, frame in samples[(samples[:, 1] >= start) & (samples[:, 1] < end)].tolist():
            if len(self._kept) > 1 and self._kept[-1][0] < self._kept[-2][0] + SAMPLE_S:
                self._kept.pop()
            self._kept.append((wall_s, frame))
        if not self._kept:  # A very short span may lie between two samples.
            later = samples[samples[:, 1] >= end][:1].tolist()
            self._kept = [(wall_s - (frame - start) * self._frame_s, start) for wall_s, frame in later]

    @property
    def began_at(self) -> datetime | None:
        """In the time zone of the air's machine. Releases before 0.4.0 did not say."""
        with suppress(OverflowError):
            if self._wall_zero and self._kept:
                return self._wall_zero + timedelta(seconds=self._table()[0, 0])
        return None

    def seconds_at(self, frames: ArrayLike) -> NDArray[Any]:
        """Since the counted span began."""
        wall_s, known = self._table().T
        return np.asarray(np.interp(np.asarray(frames), known, wall_s - wall_s[0]))

    def frames_at(self, seconds: ArrayLike) -> NDArray[np.int64]:
        """The reverse, within the counted span."""
        wall_s, known = self._table().T
        return np.asarray(np.interp(np.asarray(seconds), wall_s - wall_s[0], known).round(), np.int64)

    def _table(self) -> NDArray[np.float64]:
        (start, end), kept = self._counted, self._kept or [(0, self._counted[0])]
        first = kept[0][0] - (kept[0][1] - start) * self._frame_s, start
        last = kept[-1][0] + (end - kept[-1][1]) * self._frame_s, end
        return np.array([first, *kept, last], np.float64)
