"""How late a line's feeds are by the line's own doing, which sending less would not cure.

That is the least lag of late, or more if the line *wanders*: its lag has risen and come back by itself, more
than once. One such swing may have been a cut. The head-end takes only a greater lag for a queue, and leases
allow for the wander.
"""

from collections import deque

from lanterncast.protocol.messages.cable import REPORT_EVERY_FRAMES
from lanterncast.protocol.messages.leases import SLACK_FRAMES

QUEUED_FRAMES = 6
"""A line that is this much slower than it has lately been has a queue."""
LATELY_REPORTS, STANDING_REPORTS = 250, 3


class Lag:
    def __init__(self) -> None:
        self.least = self.wander = 0
        self._reports = 0
        self._lows = deque[tuple[int, int]]()
        """The lags of late that no later one has been as low as, each with its report's number."""
        self._latest: deque[int] = deque(maxlen=STANDING_REPORTS)
        self._swings = deque[tuple[int, int]]()
        """The height of each swing of late, with the number of the report at which it ended."""
        self._peak = self._plateau = self._length = 0
        self._is_steered = False

    @property
    def usual(self) -> int:
        """The most that is no sign of a queue. A swing may have peaked between two reports."""
        return max(max(self.least, self._length) + QUEUED_FRAMES, self.wander + REPORT_EVERY_FRAMES)

    def is_queue(self, lag: int) -> bool:
        return lag > QUEUED_FRAMES and lag > self.usual

    def explains(self, lag: int) -> bool:
        """Whether the line wanders so far by itself."""
        return self.wander > 0 and lag <= self.wander + REPORT_EVERY_FRAMES

    def hear(self, lag: int) -> None:
        """Of a swing that is too high for a lease's slack, only the part that stood for a while counts."""
        number, lows, swings = self._reports + 1, self._lows, self._swings
        while lows and lows[-1][0] >= lag:
            lows.pop()
        lows.append((lag, number))
        if lows[0][1] == number - LATELY_REPORTS:
            lows.popleft()
        self._latest.append(lag)
        self._reports, self.least, self._length = number, lows[0][0], min(self._length, lag)
        if lag > self.least + QUEUED_FRAMES:
            self._peak, self._plateau = max(self._peak, lag), max(self._plateau, min(self._latest))
        else:
            if not self._is_steered and self._peak > self.least + QUEUED_FRAMES:
                is_high = self._peak > self.least + SLACK_FRAMES
                swings.append((max(self._plateau, min(self._latest)) if is_high else self._peak, number))
            self._peak, self._plateau, self._is_steered = 0, 0, False
        if swings:
            if swings[0][1] == number - LATELY_REPORTS:
                swings.popleft()
            self.wander = sorted(swings)[-2][0] if len(swings) > 1 else 0

    def lengthen(self, lag: int) -> None:
        """Feeds are so late with no video in them. That is the line's length, until one comes sooner."""
        self._length, self._is_steered = lag, False

    def steer(self) -> None:
        """Less is being sent, so if the lag now comes back that is not the line's doing."""
        self._is_steered = True
