"""How much of the feed each gateway's line can carry.

A line that is too thin fills up, and then the stamps arrive expired, so that not even the base layer is sent.
So a gateway says how late its feeds are. If they are late and not catching up, it gets the base layer alone,
and then one step more at a time, up to the last that its line bore. A queue that has put the city in the dark
anyway is first left to drain. The gateway repeats the step, for a head-end that is not feeding it yet.

Viewers see none of those steps. The gateway drops the layers that are on trial, until the line has borne them
for a while and they join its `Offering`.

At first a full line looks like a broken one. So while feeds are overdue the upper layers wait in `Arrears`,
where they flood nothing and are not lost. Only the active head-end steers, whichever way its feeds go.

Invariant: a line loses its base layer only until what flooded it has arrived, and one that has never been
late gets all of the feed.
"""

import logging
import math
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from lanterncast.head_end.arrears import Arrears
from lanterncast.head_end.offering import Offering
from lanterncast.model.mesh import MAX_RELAYS, Mesh
from lanterncast.stream.packets import Packet
from lanterncast.wire.cable import DRAINING, GATEWAY, LEAN, Feed, Message, Report, is_among
from lanterncast.wire.lag import Lag
from lanterncast.wire.leases import CABLE_FRAMES, SLACK_FRAMES

LATE_FRAMES = SLACK_FRAMES - CABLE_FRAMES
"""Leases begin to lapse about here."""
FLOODED_FRAMES = 2 * SLACK_FRAMES
"""Behind such a queue no stamp is of any use."""
LEAN_EVERY_FRAMES = 3
"""A stamp and its headers in every frame would be a third of what the base layer alone needs."""
STANDING_S = 0.1
"""The queue that a cut, a pause or jitter leaves would be shrinking by then."""
STEP_S, RETRY_S = 1.0, 60.0
"""From one step to the next, and to one that the line did not bear."""
PROOF_S = 3.0
"""A step that has had no queue for so long fits. A lag that the lowest has not shortened is no queue."""

Mail = tuple[str, Message]
"""For one node, such as "gateway 17", or for all of a kind, such as "gateway"."""

log = logging.getLogger(__name__)


class Lines:
    def __init__(self, mesh: Mesh, *, restarted: bool = False) -> None:
        self._mesh = mesh
        self._lines = {f"{GATEWAY} {gateway}": _Line(mesh, gateway, restarted) for gateway in mesh.gateways}

    def take_mesh(self, mesh: Mesh, *, restarted: bool) -> None:
        for gateway in mesh.gateways:
            line = self._lines.setdefault(f"{GATEWAY} {gateway}", _Line(mesh, gateway, restarted))
            line.name = mesh.relays[gateway].id

    def hear(self, report: Report) -> bool:
        """Whether a line has got its base layer back, and so needs a keyframe."""
        name = f"{GATEWAY} {report.gateway}"
        if name not in self._lines and len(self._mesh.relays) <= report.gateway < MAX_RELAYS:
            self._lines[name] = _Line(self._mesh, report.gateway, True)  # No commit has told of it yet.
        if (line := self._lines.get(name)) is None:
            return False
        was_draining = line.step == DRAINING
        line.hear(report)
        return was_draining and line.step != DRAINING

    def lags(self, frame: int) -> list[int]:
        """How late the feeds are, at each gateway that has just had one."""
        fresh = frame - self._mesh.radio.frames(STEP_S)
        return [line.lag for line in self._lines.values() if line.measured_at > fresh]

    def start_afresh(self) -> None:
        """For a new tenure, whose packets cannot be followed by older ones."""
        for line in self._lines.values():
            line.arrears.forgive()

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
        self.name = mesh.relays[gateway].id if gateway < len(mesh.relays) else str(gateway)
        self._frames = mesh.radio.frames
        self._whole = LEAN + len(mesh.layers) + 1
        """One step above all the layers, so that after one failure all are soon tried again."""
        self.step = LEAN if restarted else self._whole
        """As `Feed.cap`, but with what is on trial."""
        self.lag, self.measured_at = 0, -math.inf
        self._offering, self._layer_count = Offering(mesh), len(mesh.layers)
        self._borne = 0
        """The step to go back to, once the queue of a trial has gone."""
        self._is_unknown, self._too_high = restarted, 0
        self.arrears, self._lag = Arrears(mesh), Lag()
        self._is_stalled = False
        self._batch: list[Packet] = []
        self._too_late = 0
        """The lag at which `_too_high` was given up."""
        self._queue: tuple[int, int] | None = None
        """The least lag since the line has had a queue, and its frame."""
        self._changed_at = self._prompt_since = self._flooded_until = self._sent_at = 0
        self._fed_at = -math.inf

    @property
    def _layers(self) -> int:
        return min(self.step, max(1, self.step - LEAN), self._layer_count)

    @property
    def _offered_step(self) -> int:
        is_on_trial = self._layers > self._offering.layers
        return LEAN + self._offering.layers if is_on_trial else self.step

    def hear(self, report: Report) -> None:
        if report.feed_lag is not None:
            self.lag, self.measured_at = report.feed_lag, report.frame
        if self._is_unknown or report.frame > self._fed_at + self._frames(STEP_S):
            self._follow(report)
        elif report.feed_lag is not None:
            self._measure(report.frame, report.feed_lag)
        if intake := report.intake:
            self.arrears.hear(intake)
            lag = report.frame - intake.newest if report.feed_lag is None else report.feed_lag
            self._is_stalled = lag > max(self._lag.usual, LATE_FRAMES)

    def fit(self, feed: Feed) -> Feed | None:
        frame, self._fed_at = feed.frame, feed.frame
        chunks = () if self.step == DRAINING else feed.chunks
        self._batch += feed.packets
        every_frames = {DRAINING: self._frames(STANDING_S), LEAN: LEAN_EVERY_FRAMES}.get(self.step, 0)
        if frame < self._sent_at + every_frames and not chunks:
            return None
        if self.step < self._whole:
            self._batch = self._offering.swell(self._batch, self._layers, frame - self._changed_at)
        packets = self.arrears.take(frame, self._batch, self._layers, stalled=self._is_stalled)
        self._batch, self._sent_at = [], frame
        if self._offered_step >= self._whole:
            return feed if packets == feed.packets else replace(feed, packets=packets)
        return replace(feed, chunks=chunks, packets=packets, cap=self._offered_step)

    def _follow(self, report: Report) -> None:
        """It goes on from what the gateway has had. Its own line may differ, and is measured anew."""
        self._lag = Lag()
        self._queue, self._too_high, self._is_unknown = None, 0, False
        self._offering.layers, self._borne = self._layer_count, 0
        self._go_to(self._whole if report.feed_cap is None else max(LEAN, report.feed_cap), report.frame)

    def _measure(self, frame: int, lag: int) -> None:
        self._lag.hear(lag)
        if self.step == DRAINING:
            if frame - lag >= self._changed_at:
                self._go_to(LEAN, frame)
        elif lag > self._lag.usual:
            self._watch_queue(frame, lag)
        else:
            self._queue = None
            self._climb(frame)

    def _climb(self, frame: int) -> None:
        if self._too_late <= self._lag.wander:  # That was no queue after all.
            self._borne, self._too_high = max(self._borne, self._too_high), 0
        failed, prompt_frames = self.step + 1 == self._too_high, frame - self._prompt_since
        if prompt_frames >= self._frames(PROOF_S):
            self._offering.rise(frame, self._layers)
        if self.step < self._borne:
            self._go_to(self._borne, frame)
        elif self.step < self._whole and prompt_frames >= self._frames(RETRY_S if failed else STEP_S):
            self._go_to(self.step + 1, frame)

    def _watch_queue(self, frame: int, lag: int) -> None:
        if self._queue is None or lag < self._queue[0] or frame - lag < self._changed_at:
            self._queue = lag, frame
        standing = frame >= self._queue[1] + self._frames(STANDING_S)
        if standing or frame - lag < self._flooded_until:
            self._prompt_since = frame
        if standing and self.step > self._offered_step:
            self._too_high, self._too_late, self._borne = LEAN + self._layers, lag, LEAN + self._layers - 1
            self._fall(frame, self._offered_step if self._offering.layers > 1 else LEAN)
        elif standing and self.step > LEAN and (self._layers == 1 or lag > LATE_FRAMES):
            log.warning(
                "the line to gateway %s is too slow for the video, so it gets fewer layers", self.name
            )
            self._too_high, self._too_late, self._borne = self.step, lag, 0
            self._offering.fall(frame)
            self._fall(frame, LEAN)
        elif frame - lag < self._flooded_until and lag > self._lag.least + FLOODED_FRAMES:
            self._offering.fall(frame)
            self._offering.note_break(frame)
            self._borne = 0
            self._go_to(DRAINING, frame)
        elif self.step == LEAN and frame >= self._queue[1] + self._frames(PROOF_S):
            self._lag.start_afresh()

    def _fall(self, frame: int, step: int) -> None:
        self._flooded_until = frame
        self._lag.steer()
        self._go_to(step, frame)

    def _go_to(self, step: int, frame: int) -> None:
        self.step, self._changed_at, self._prompt_since = step, frame, frame
