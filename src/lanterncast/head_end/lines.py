"""How much of the feed each gateway's line can carry.

A line that is too thin fills up, and then the stamps arrive expired, so that not even the base layer is sent.
So a gateway says how late its feeds are. If they are late and not catching up, it gets the base layer alone,
and then one step more at a time, up to the last that its line bore. A queue that has put the city in the dark
anyway is first left to drain. The gateway repeats the step, for a head-end that is not feeding it yet.
A lag that has lately come and gone by itself, more than once, is the line's own wander, and no queue.

Invariant: a line loses its base layer only until what flooded it has arrived, and one that has never been
late gets all of the feed.
"""

import logging
import math
from collections import deque
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.wire.cable import DRAINING, GATEWAY, LEAN, Feed, Forward, Message, Report, is_among
from lanterncast.wire.leases import CABLE_FRAMES, SLACK_FRAMES

LATE_FRAMES = SLACK_FRAMES - CABLE_FRAMES
"""Leases begin to lapse about here."""
QUEUED_FRAMES = 6
"""A line that is this much slower than it has lately been has a queue."""
FLOODED_FRAMES = 2 * SLACK_FRAMES
"""Behind such a queue no stamp is of any use."""
LATELY_REPORTS = 250
STANDING_S = 0.1
"""The queue that a cut, a pause or jitter leaves would be shrinking by then."""
STEP_S, RETRY_S = 1.0, 60.0
"""From one step to the next, and to one that the line did not bear."""
TABLE_EVERY_S = 0.5
"""On a thin line the table goes when it changes, and so often for a gateway that has just booted."""

Mail = tuple[str, Message]
"""For one node, such as "gateway 17", or for all of a kind, such as "gateway"."""

log = logging.getLogger(__name__)


class Lines:
    def __init__(self, mesh: Mesh, *, restarted: bool = False) -> None:
        self._lines = {f"{GATEWAY} {gateway}": _Line(mesh, gateway, restarted) for gateway in mesh.gateways}

    def hear(self, report: Report) -> bool:
        """Whether a line has got its base layer back, and so needs a keyframe."""
        if (line := self._lines.get(f"{GATEWAY} {report.gateway}")) is None:
            return False
        was_draining = line.step == DRAINING
        line.hear(report)
        return was_draining and line.step != DRAINING

    def capped(self, forward: Forward) -> Forward:
        return replace(forward, cap=self._lines[forward.gateway].cap_the_way_round())

    def pass_on(self, forward: Forward) -> Iterator[Mail]:
        """For the standby, which knows too little of its line to see that it is full from the start."""
        if forward.cap is not None and (line := self._lines.get(forward.gateway)):
            line.step = min(line.step, forward.cap)
        return self.fit((forward.gateway, feed) for feed in forward.feeds)

    def fit(self, mail: Iterable[Mail]) -> Iterator[Mail]:
        """The same mail, with each feed cut down to what its line carries."""
        for to, message in mail:
            if isinstance(message, Feed):
                feeds = {n: line.fit(message) for n, line in self._lines.items() if is_among(n, (to,))}
                if any(feed is not message for feed in feeds.values()):
                    yield from ((name, feed) for name, feed in feeds.items() if feed)
                    continue
            yield to, message


class _Line:
    def __init__(self, mesh: Mesh, gateway: int, restarted: bool) -> None:
        self._name, self._frames = mesh.relays[gateway].id, mesh.radio.frames
        self._whole = LEAN + len(mesh.layers) + 1
        """One step above all the layers, the table goes in every feed too."""
        self.step = LEAN if restarted else self._whole
        """As `Feed.cap`."""
        self._is_unknown, self._too_high = restarted, 0
        self._lags: deque[int] = deque(maxlen=LATELY_REPORTS)
        self._swings: deque[int] = deque([0, 0], maxlen=LATELY_REPORTS)
        """For each report, the peak of the lag that ended there with nothing done about it, or 0."""
        self._peak = 0.0
        self._too_late = 0
        """The lag at which `_too_high` was given up."""
        self._queue: tuple[int, int] | None = None
        """The least lag since the line has had a queue, and its frame."""
        self._changed_at = self._prompt_since = self._flooded_until = self._table_at = self._stamped_at = 0
        self._fed_at = -math.inf
        self._chunks: tuple[bytes, ...] = ()

    def cap_the_way_round(self) -> int | None:
        """The most that the standby may send. That is this step, so that a queue is blamed on the right one.

        The whole feed floods a line at once, so it stops at the first sign of a queue.
        """
        if self._queue and self.step == self._whole:
            self._fall(int(self._fed_at))
        return max(LEAN, self.step) if self.step < self._whole else None

    def hear(self, report: Report) -> None:
        if self._is_unknown or report.frame > self._fed_at + self._frames(STEP_S):
            self._follow(report)
        elif report.feed_lag is not None:
            self._measure(report.frame, report.feed_lag)

    def fit(self, feed: Feed) -> Feed | None:
        self._fed_at = feed.frame
        if self.step >= self._whole:
            return feed
        if self.step == DRAINING:
            if feed.frame < self._stamped_at + self._frames(STANDING_S):
                return None
            self._stamped_at = feed.frame
            return replace(feed, chunks=(), packets=[], cap=DRAINING)
        due = feed.chunks != self._chunks or feed.frame >= self._table_at + self._frames(TABLE_EVERY_S)
        if due:
            self._chunks, self._table_at = feed.chunks, feed.frame
        packets = [packet for packet in feed.packets if packet[0] <= max(1, self.step - LEAN)]
        return replace(feed, chunks=feed.chunks if due else (), packets=packets, cap=self.step)

    def _follow(self, report: Report) -> None:
        """It goes on from what the gateway has had. Its own line may differ, and is measured anew."""
        self._lags.clear()
        self._swings, self._peak = deque([0, 0], maxlen=LATELY_REPORTS), 0
        self._queue, self._too_high, self._is_unknown = None, 0, False
        self._go_to(self._whole if report.feed_cap is None else max(LEAN, report.feed_cap), report.frame)

    def _measure(self, frame: int, lag: int) -> None:
        self._lags.append(lag)
        usual = self._usual_lag(lag)
        if self.step == DRAINING:
            if frame - lag >= self._changed_at:
                self._go_to(LEAN, frame)
        elif lag > usual:
            self._watch_queue(frame, lag)
        else:
            failed = self.step + 1 == self._too_high and self._too_late > sorted(self._swings)[-2]
            self._queue, wait_s = None, RETRY_S if failed else STEP_S
            if self.step < self._whole and frame >= self._prompt_since + self._frames(wait_s):
                self._go_to(self.step + 1, frame)

    def _usual_lag(self, lag: int) -> int:
        """The most that is no sign of a queue. Call for each report. One swing may have been a cut."""
        least = min(self._lags)
        peak, prompt = max(self._peak, lag), lag <= least + QUEUED_FRAMES
        self._swings.append(int(peak) if prompt and peak <= least + SLACK_FRAMES else 0)
        self._peak = 0 if prompt else peak
        return max(least + QUEUED_FRAMES, sorted(self._swings)[-2])

    def _watch_queue(self, frame: int, lag: int) -> None:
        if self._queue is None or lag < self._queue[0] or frame - lag < self._changed_at:
            self._queue = lag, frame
        standing = frame >= self._queue[1] + self._frames(STANDING_S)
        if standing or frame - lag < self._flooded_until:
            self._prompt_since = frame
        if standing and self.step > LEAN and (self.step < self._whole or lag > LATE_FRAMES):
            log.warning(
                "the line to gateway %s is too slow for the video, so it gets fewer layers", self._name
            )
            self._too_high, self._too_late = self.step, lag
            self._fall(frame)
        elif frame - lag < self._flooded_until and lag > min(self._lags) + FLOODED_FRAMES:
            self._go_to(DRAINING, frame)

    def _fall(self, frame: int) -> None:
        self._flooded_until, self._peak = frame, math.inf
        self._go_to(LEAN, frame)

    def _go_to(self, step: int, frame: int) -> None:
        self.step, self._changed_at, self._prompt_since = step, frame, frame
