"""How much of the feed each gateway's line can carry.

A line that is too thin fills up, and then the stamps arrive expired, so that not even the base layer is sent.
So a gateway says how late its feeds are. If they are late and not catching up, it gets the base layer alone,
and then one more at a time, up to the last that its line bore. A queue that has put the city in the dark
anyway is first left to drain. The gateway remembers what it was given, for a head-end that restarts.

Invariant: a line loses its base layer only until what flooded it has arrived, and one that has never been
late gets all of the feed.
"""

import logging
from collections import deque
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.wire.cable import GATEWAY, Feed, Message, Report, is_among
from lanterncast.wire.leases import CABLE_FRAMES, SLACK_FRAMES

LATE_FRAMES = SLACK_FRAMES - CABLE_FRAMES
"""Leases begin to lapse about here."""
QUEUED_FRAMES = 6
"""A line that is this much slower than it has lately been has a queue."""
LATELY_REPORTS = 250
STANDING_S = 0.1
"""The queue that a cut or a pause leaves would be shrinking by then."""
FLOODED_FRAMES = 2 * SLACK_FRAMES
"""Behind such a queue no stamp is of any use."""
STEP_S, RETRY_S = 1.0, 60.0
"""From one layer to the next, and to one that the line did not bear."""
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
        was_draining = line.is_draining
        line.recall(report)
        if report.feed_lag is not None:
            line.hear(report.frame, report.feed_lag)
        return was_draining and not line.is_draining

    def take_over(self) -> None:
        """The other's lines may be longer or thinner than its own, so it goes on from what they carried."""
        for line in self._lines.values():
            line.measure_anew()

    def fit(self, mail: Iterable[Mail]) -> Iterator[Mail]:
        """The same mail, with each feed cut down to what its line carries."""
        for to, message in mail:
            if isinstance(message, Feed) and any(line.is_thin for line in self._lines.values()):
                lines = (each for each in self._lines.items() if is_among(each[0], (to,)))
                yield from ((name, feed) for name, line in lines if (feed := line.fit(message)))
            else:
                yield to, message


class _Line:
    def __init__(self, mesh: Mesh, gateway: int, restarted: bool) -> None:
        self._name, self._frames = mesh.relays[gateway].id, mesh.radio.frames
        self._whole = len(mesh.layers) + 1
        """One step above all the layers, the table goes in every feed too."""
        self._layers, self._too_many = 1 if restarted else self._whole, 0
        self._is_unknown = restarted
        self._lags: deque[int] = deque(maxlen=LATELY_REPORTS)
        self._queue: tuple[int, int] | None = None
        """The least lag since the line has had a queue, and its frame."""
        self._changed_at = self._prompt_since = self._table_at = self._flooded_until = self._fed_at = 0
        self._chunks: tuple[bytes, ...] = ()

    @property
    def is_thin(self) -> bool:
        return self._layers < self._whole

    @property
    def is_draining(self) -> bool:
        return not self._layers

    def recall(self, report: Report) -> None:
        if self._is_unknown:
            self._is_unknown = False
            self._carry(self._whole if report.feed_cap is None else max(1, report.feed_cap), report.frame)

    def hear(self, frame: int, lag: int) -> None:
        self._lags.append(lag)
        if self.is_draining:
            if frame - lag >= self._changed_at:
                self._carry(1, frame)
            return
        if lag <= min(self._lags) + QUEUED_FRAMES:
            wait_s = RETRY_S if self._layers + 1 == self._too_many else STEP_S
            self._queue = None
            if self.is_thin and frame >= self._prompt_since + self._frames(wait_s):
                self._carry(self._layers + 1, frame)
            return
        self._prompt_since = frame
        if self._queue is None or lag < self._queue[0] or frame - lag < self._changed_at:
            self._queue = lag, frame
        standing = frame >= self._queue[1] + self._frames(STANDING_S)
        if standing and self._layers > 1 and (self.is_thin or lag > LATE_FRAMES):
            log.warning(
                "the line to gateway %s is too slow for the video, so it gets fewer layers", self._name
            )
            self._too_many, self._flooded_until = self._layers, frame
            self._carry(1, frame)
        elif frame - lag < self._flooded_until and lag > min(self._lags) + FLOODED_FRAMES:
            self._carry(0, frame)

    def measure_anew(self) -> None:
        self._lags.clear()
        self._queue, self._too_many, self._layers = None, 0, max(1, self._layers)

    def fit(self, feed: Feed) -> Feed | None:
        if not self.is_thin:
            return feed
        if self.is_draining:
            if feed.frame < self._fed_at + self._frames(STANDING_S):
                return None
            self._fed_at = feed.frame
            return replace(feed, chunks=(), packets=[], cap=0)
        due = feed.chunks != self._chunks or feed.frame >= self._table_at + self._frames(TABLE_EVERY_S)
        if due:
            self._chunks, self._table_at = feed.chunks, feed.frame
        packets = [packet for packet in feed.packets if packet[0] <= self._layers]
        return replace(feed, chunks=feed.chunks if due else (), packets=packets, cap=self._layers)

    def _carry(self, layers: int, frame: int) -> None:
        self._layers, self._changed_at, self._prompt_since = layers, frame, frame
