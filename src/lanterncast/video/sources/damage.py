"""Whether a live feed keeps arriving with holes, as over a line that loses packets."""

from collections import deque

WINDOW_S = 10.0
ONE_BREAK_S = 1.0
"""Damage within so short a time is one break, such as a splice."""


class Damage:
    def __init__(self) -> None:
        self._breaks_s: deque[float] = deque(maxlen=2)

    def note(self, now_s: float) -> None:
        if not self._breaks_s or now_s - self._breaks_s[-1] > ONE_BREAK_S:
            self._breaks_s.append(now_s)

    def is_recurring(self, now_s: float) -> bool:
        """From the second break in a window, until a whole window has had none."""
        if len(self._breaks_s) < 2:
            return False
        earlier_s, last_s = self._breaks_s
        return max(last_s - earlier_s, now_s - last_s) < WINDOW_S
