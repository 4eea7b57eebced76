"""How well the air keeps up with the wall clock, by the times at which the hub began its frames."""

from collections import deque

from lanterncast.model.mesh import Radio

WINDOW_S = 5


class Pace:
    def __init__(self, radio: Radio) -> None:
        self.longest_still_s = 0.0
        """Of the standstills that are over."""
        self._frame_s = radio.frame_ms / 1000
        self._begun: deque[tuple[int, float]] = deque()

    def hear(self, frame: int, wall_s: float) -> None:
        if self._begun:
            self.longest_still_s = max(self.longest_still_s, wall_s - self._begun[-1][1] - self._frame_s)
        self._begun.append((frame, wall_s))
        while len(self._begun) > 2 and self._begun[1][1] <= wall_s - WINDOW_S:
            self._begun.popleft()

    @property
    def real_time_factor(self) -> float | None:
        if not self._begun or self._begun[-1][1] - self._begun[0][1] < 1:
            return None
        (first, began_s), (last, ended_s) = self._begun[0], self._begun[-1]
        return (last - first) * self._frame_s / (ended_s - began_s)
