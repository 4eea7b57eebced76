"""The time by which a real network's notices and captions are dated: its air time, and no page's own."""

import time
from collections import deque

from lanterncast.model.mesh import Radio
from lanterncast.protocol.net.bulletins import Survey

KEPT_SURVEYS = 8


class NetworkClock:
    def __init__(self, radio: Radio, began_s: int) -> None:
        self._frame_s, self._began_s = radio.frame_ms / 1000, began_s
        self._own_lead_s = self._lead_s = time.time() - time.monotonic()
        """Over this machine's steady clock. Until a survey has a frame, it is that of its wall clock."""
        self._leads_s: deque[float] = deque(maxlen=KEPT_SURVEYS)

    def hear(self, survey: Survey) -> None:
        """A survey may be late, but not early. Its frame is 0 until its controller's clock is confirmed."""
        if survey.frame:
            self._leads_s.append(self._began_s + survey.frame * self._frame_s - time.monotonic())
            self._lead_s = max(self._leads_s)

    def frame(self) -> int:
        """Returns the air time, or 0 while only this machine's clock is known."""
        return self.frame_at(self()) if self._leads_s else 0

    def frame_at(self, at_s: float) -> int:
        return max(1, round((at_s - self._began_s) / self._frame_s))

    def corrected(self, own_s: float) -> float:
        """Returns the network's time at a moment for which only this machine's was known."""
        return min(own_s + self._lead_s - self._own_lead_s, self())

    def __call__(self) -> float:
        """Returns it in Unix time."""
        return time.monotonic() + self._lead_s
