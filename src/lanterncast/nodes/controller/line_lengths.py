"""How late the feeds on each gateway's line are, by its reports, and what leases need for that."""

from collections import defaultdict, deque
from collections.abc import Container

from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.cable import DRAINING, LEAN, Report
from lanterncast.protocol.messages.lag import Lag
from lanterncast.protocol.messages.leases import CABLE_FRAMES

LONGEST_LINE_S = 1.0
LAG_REPORTS = 20
"""A gateway's feeds are as late as the least of so many reports says. A passing queue is over sooner."""


class _Line:
    def __init__(self) -> None:
        self.feed_lag = Lag()
        self.length = 0
        """Its lag when it was last steady. One that is growing or shrinking is a queue's."""
        self._lags = deque[int](maxlen=LAG_REPORTS)
        self._cap: int | None = None

    def hear(self, feed_lag: int, claim_lag: int, cap: int | None) -> None:
        self._lags.append(lag := max(feed_lag, claim_lag))
        if lag <= self.length:
            self.length = lag
        elif (least := min(self._lags)) > self.length and self._is_steady():
            self.length = least
        if cap != self._cap and cap in (DRAINING, LEAN):
            self.feed_lag.steer()
        self._cap = cap
        self.feed_lag.hear(feed_lag)

    def _is_steady(self) -> bool:
        lags = list(self._lags)
        return abs(min(lags[: (len(lags) + 1) // 2]) - min(lags[len(lags) // 2 :])) <= CABLE_FRAMES


class LineLengths:
    def __init__(self, radio: Radio) -> None:
        self._longest_frames = radio.frames(LONGEST_LINE_S)
        self._lines = defaultdict[int, _Line](_Line)
        self._long: dict[int, int] = {}
        """By gateway, the lag of each line that would use up most of a lease's slack."""

    def hear(self, report: Report, feed_lag: int) -> Lag:
        """Returns that of the gateway's feeds."""
        line = self._lines[report.gateway]
        line.hear(feed_lag, report.claim_lag, report.feed_cap)
        if 2 * CABLE_FRAMES < (lag := max(line.length, line.feed_lag.wander)) < self._longest_frames:
            self._long[report.gateway] = lag
        else:
            self._long.pop(report.gateway, None)
        return line.feed_lag

    def lease_frames(self, useless: Container[int]) -> int:
        """Every repair waits out a lease, so only a line of under `LONGEST_LINE_S` counts."""
        lag = max((lag for gateway, lag in self._long.items() if gateway not in useless), default=0)
        return lag - lag % CABLE_FRAMES
