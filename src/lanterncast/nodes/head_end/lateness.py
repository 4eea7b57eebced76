"""Feeds that are late because this head-end was, which says nothing of its lines.

Real air does not wait for a head-end that is short of CPU. Its feeds then arrive late, as if behind a queue.

Invariant: a lag that may be the head-end's own never counts as more than the last that was not.
"""

from msgspec.structs import replace

from lanterncast.protocol.messages.cable import REPORT_EVERY_FRAMES, Report
from lanterncast.protocol.messages.lag import QUEUED_FRAMES


class OwnLateness:
    def __init__(self) -> None:
        self._late_at = -(1 << 40)
        """When a feed last left late."""
        self._lags: dict[int, int] = {}
        """By gateway, the last lag that was the line's."""

    def note_feed(self, frame: int, now_frame: int) -> None:
        if now_frame - frame > QUEUED_FRAMES // 2:
            self._late_at = now_frame

    def excuse(self, report: Report, *, played_frame: int, now_frame: int) -> Report:
        """A process that has just woken may hear of its lateness before it has played another frame."""
        self.note_feed(played_frame, now_frame)
        if (lag := report.feed_lag) is None:
            return report
        if report.frame - lag - REPORT_EVERY_FRAMES > self._late_at:
            self._lags[report.gateway] = lag
            return report
        return replace(report, feed_lag=min(lag, self._lags.get(report.gateway, lag)))
