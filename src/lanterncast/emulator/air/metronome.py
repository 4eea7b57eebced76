"""When each frame of the air is due by the wall clock."""

from collections import deque

from lanterncast.protocol.messages.leases import SENDER_ORDER_FRAMES

MAX_DEBT_S = 0.5
"""How much of a hiccup is caught up afterwards."""
CATCH_UP_SPEED, CATCH_UP_FRAMES = 2, SENDER_ORDER_FRAMES
"""The speed is over so many frames. Senders wake together, so one of those is slow and the rest are quick."""


class Metronome:
    def __init__(self, frame_s: float, due_s: float) -> None:
        self._frame_s, self._due_s = frame_s, due_s
        self._beginnings_s = deque[float](maxlen=CATCH_UP_FRAMES)

    def next_after(self, began_s: float) -> float:
        """Call once for each frame."""
        self._due_s = max(self._due_s, began_s - MAX_DEBT_S) + self._frame_s
        (beginnings_s := self._beginnings_s).append(began_s)
        return max(self._due_s, beginnings_s[0] + len(beginnings_s) * self._frame_s / CATCH_UP_SPEED)

    def is_behind(self, now_s: float) -> bool:
        return now_s - self._due_s > self._frame_s
