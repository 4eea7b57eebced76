"""How much of the feed each gateway's line can carry.

A line that is too thin fills up, and then the stamps arrive expired, so that not even the base layer is sent.
So a gateway says how late its feeds are. If they are late and not catching up, it gets the base layer alone,
and then one more at a time, up to the last that its line bore.

Invariant: every feed keeps its stamp and its base layer, and a line that has never been late gets all of it.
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
STEP_S, RETRY_S = 1.0, 60.0
"""From one layer to the next, and to one that the line did not bear."""
TABLE_EVERY_S = 0.5
"""On a thin line the table goes when it changes, and so often for a gateway that has just booted."""

Mail = tuple[str, Message]
"""For one node, such as "gateway 17", or for all of a kind, such as "gateway"."""

log = logging.getLogger(__name__)


class Lines:
    def __init__(self, mesh: Mesh) -> None:
        self._lines = {f"{GATEWAY} {gateway}": _Line(mesh, gateway) for gateway in mesh.gateways}

    def hear(self, report: Report) -> None:
        if report.feed_lag is not None and (line := self._lines.get(f"{GATEWAY} {report.gateway}")):
            line.hear(report.frame, report.feed_lag)

    def take_over(self) -> None:
        """The other's lines may be longer or thinner than its own, so it goes on from what they carried."""
        for line in self._lines.values():
            line.measure_anew()

    def fit(self, mail: Iterable[Mail]) -> Iterator[Mail]:
        """The same mail, with each feed cut down to what its line carries."""
        for to, message in mail:
            if isinstance(message, Feed) and any(line.is_thin for line in self._lines.values()):
                lines = (each for each in self._lines.items() if is_among(each[0], (to,)))
                yield from ((name, line.fit(message)) for name, line in lines)
            else:
                yield to, message


class _Line:
    def __init__(self, mesh: Mesh, gateway: int) -> None:
        self._name, self._frames = mesh.relays[gateway].id, mesh.radio.frames
        self._whole = len(mesh.layers) + 1
        """One step above all the layers, the table goes in every feed too."""
        self._layers, self._too_many = self._whole, 0
        self._lags: deque[int] = deque(maxlen=LATELY_REPORTS)
        self._queue: tuple[int, int] | None = None
        """The least lag since the line has had a queue, and its frame."""
        self._changed_at = self._prompt_since = self._table_at = 0
        self._chunks: tuple[bytes, ...] = ()

    @property
    def is_thin(self) -> bool:
        return self._layers < self._whole

    def hear(self, frame: int, lag: int) -> None:
        self._lags.append(lag)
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
            self._too_many = self._layers
            self._carry(1, frame)

    def measure_anew(self) -> None:
        self._lags.clear()
        self._queue, self._too_many = None, 0

    def fit(self, feed: Feed) -> Feed:
        if not self.is_thin:
            return feed
        due = feed.chunks != self._chunks or feed.frame >= self._table_at + self._frames(TABLE_EVERY_S)
        if due:
            self._chunks, self._table_at = feed.chunks, feed.frame
        packets = [packet for packet in feed.packets if packet[0] <= self._layers]
        return replace(feed, chunks=feed.chunks if due else (), packets=packets)

    def _carry(self, layers: int, frame: int) -> None:
        self._layers, self._changed_at, self._prompt_since = layers, frame, frame
