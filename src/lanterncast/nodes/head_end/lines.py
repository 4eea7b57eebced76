"""How much of the feed each gateway's line can carry.

A gateway says how late its feeds are, and the line's `RateLimiter` holds back what would only queue. That
waits in `Backlog`, so the delay hides a short dip, as it does a short break. A line that keeps filling for
longer is thin. It gets the base layer alone, and then one step more at a time, up to the last that it bore.
The gateway repeats the step, for a head-end that is not feeding it yet.

Viewers see none of those steps. The gateway drops the layers that are on trial, until the line has borne them
for a while and they join its `Offering`. Only the active head-end steers, whichever way its feeds go.

Invariant: no base packet is dropped while it could still be played, and no layer for a dip of under `DIP_S`.
"""

import logging
import math
import sys
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from lanterncast.model.mesh import MAX_RELAYS, Mesh
from lanterncast.nodes.head_end.backlog import Backlog
from lanterncast.nodes.head_end.bundling import Bundling
from lanterncast.nodes.head_end.offering import Offering
from lanterncast.nodes.head_end.rate_limiter import LATE_FRAMES, STANDING_S, RateLimiter
from lanterncast.protocol.messages.cable import (
    DRAINING,
    GATEWAY,
    LEAN,
    Advisory,
    Feed,
    Message,
    Report,
)
from lanterncast.video.stream.packets import Packet

LEAN_EVERY_FRAMES = 3
"""A stamp and its headers in every frame would be a third of what the base layer alone needs."""
DIP_S = 1.0
"""Layers that have waited so long are given up early enough for relays to let them fall together."""
STEP_S, RETRY_S = 1.0, 60.0
"""From one step to the next, and to one that the line did not bear."""
PROOF_S = 3.0
"""A step that has had no queue for so long fits."""

Mail = tuple[str, Message]
"""For one node, such as "gateway 17", or for all of a kind, such as "gateway"."""

log = logging.getLogger(__name__)


class Lines:
    def __init__(self, mesh: Mesh, *, restarted: bool = False) -> None:
        self._mesh, self.bundling = mesh, Bundling()
        self._lags: list[int] = []
        self._unbundled: dict[str, _Line] = {}
        """While feeds are bundled, the lines that get one in every frame all the same."""
        self._lines = {f"{GATEWAY} {gateway}": _Line(mesh, gateway, restarted) for gateway in mesh.gateways}

    def take_mesh(self, mesh: Mesh, *, restarted: bool) -> None:
        for gateway in mesh.gateways:
            if (name := f"{GATEWAY} {gateway}") not in self._lines:
                self._lines[name] = _Line(mesh, gateway, restarted)
            self._lines[name].name = mesh.relays[gateway].id

    def note_guarantees(self, *, any_stands: bool) -> None:
        for line in self._lines.values():
            line.is_guaranteed = any_stands

    def hear(self, report: Report) -> bool:
        """Whether a line has lost some of its base layer, and now needs a keyframe."""
        name = f"{GATEWAY} {report.gateway}"
        if name not in self._lines and 0 <= report.gateway < MAX_RELAYS:
            self._lines[name] = _Line(self._mesh, report.gateway, True)  # No commit has told of it yet.
        return name in self._lines and self._lines[name].hear(report)

    def lags(self, frame: int) -> list[int]:
        """How late the next feed may be, at each gateway that has just had one.

        Behind a queue nobody can tell. A silent line may be cut, so it counts only if no other is in time.
        """
        if self.bundling.is_due(frame):
            lines = list(self._fed(frame))
            all_late = all(line.limiter.is_full or line.limiter.is_overdue for line in lines)
            self._lags = [
                sys.maxsize if all_late or each.limiter.is_full else each.likely_lag for each in lines
            ]
        return self._lags

    def is_catching_up(self, frame: int) -> bool:
        """Whether a gateway that its feeds reach is owed video, which no other head-end could send."""
        return any(line.backlog.waited_frames(frame) for line in self._fed(frame))

    @property
    def is_at_rest(self) -> bool:
        """Whether no packet waits for the next feed."""
        return not (self.bundling.packets or any(line.batch for line in self._lines.values()))

    def start_afresh(self) -> None:
        """For a new tenure, whose packets cannot be followed by older ones."""
        self.bundling.start_afresh()
        self._unbundled = {}
        for line in self._lines.values():
            line.backlog.forgive()
            line.batch.clear()

    def expect_burst(self) -> None:
        """The next feed may hold much video. On a thin line that would hold up claims, and end the tenure."""
        for line in self._lines.values():
            line.has_burst = True

    def fit(self, mail: Iterable[Mail]) -> Iterator[Mail]:
        """The same mail, with each feed cut down to what its line carries."""
        for to, message in mail:
            if not isinstance(message, Feed):
                yield to, message
            elif bundle := self.bundling.add(message):
                yield from self._fit_bundle(bundle, message)
            elif self._unbundled:
                feed = self._rationed(message)
                yield from ((name, own) for name, line in self._unbundled.items() if (own := line.fit(feed)))

    def _rationed(self, feed: Feed) -> Feed:
        if any(feed.frame < line.offering.rationed_until for line in self._lines.values()):
            return replace(feed, advisory=replace(feed.advisory or Advisory(), is_rationed=True))
        return feed

    def _fit_bundle(self, bundle: Feed, last: Feed) -> Iterator[Mail]:
        """Only here does a line change its cadence. Those that get it whole come first, to be packed once."""
        whole, before, own = self._rationed(bundle), self._unbundled, {}
        self._unbundled = {}
        for name, line in self._lines.items():
            feed = (
                replace(last, advisory=whole.advisory, every_frames=whole.every_frames)
                if name in before
                else whole
            )
            if whole.every_frames > 1 and line.needs_each_frame:
                self._unbundled[name], feed = line, replace(feed, every_frames=1)
            if (fitted := line.fit(feed)) is not whole:
                own[name] = fitted
        if own:
            yield from ((name, whole) for name in self._lines if name not in own)
            yield from ((name, feed) for name, feed in own.items() if feed)
        else:
            yield GATEWAY, whole

    def _fed(self, frame: int) -> Iterator["_Line"]:
        fresh = frame - self._mesh.radio.frames(STEP_S)
        return (line for line in self._lines.values() if line.measured_at > fresh)


class _Line:
    def __init__(self, mesh: Mesh, gateway: int, restarted: bool) -> None:
        self.name = mesh.relays[gateway].id if gateway < len(mesh.relays) else str(gateway)
        self._mesh, self._frames = mesh, mesh.radio.frames
        self._whole = LEAN + len(mesh.layers) + 1
        """One step above all the layers, so that after one failure all are soon tried again."""
        self.step = LEAN if restarted else self._whole
        """As `Feed.cap`, but with what is on trial."""
        self.lag, self.measured_at = 0, -math.inf
        self.offering, self._layer_count = Offering(mesh), len(mesh.layers)
        self.is_guaranteed = self.has_burst = False
        self._borne = 0
        """The step to go back to, once the queue of a trial has gone."""
        self._is_unknown, self._too_high = restarted, 0
        self.backlog, self.limiter = Backlog(mesh), RateLimiter(mesh)
        self.batch: list[Packet] = []
        self._changed_at = self._prompt_since = self._sent_at = self._fell_at = 0
        self._fed_at, self._every_frames = -math.inf, 1
        self._step_frames, self._proof_frames = self._frames(STEP_S), self._frames(PROOF_S)

    @property
    def likely_lag(self) -> int:
        """On a thin line, a trial may begin a queue at any time."""
        return max(self.lag, LATE_FRAMES * (self.step < self._too_high))

    @property
    def needs_each_frame(self) -> bool:
        """A line that is thin, far or unsteady has no room for bursts, and is steered by frequent reports."""
        lag, is_open = self.limiter.lag, self.step >= self._whole and self.limiter.pace == math.inf
        return not self._is_unknown and (not is_open or max(lag.least, lag.wander) > LATE_FRAMES)

    @property
    def _layers(self) -> int:
        return min(self.step, max(1, self.step - LEAN), self._layer_count)

    @property
    def _wait_frames(self) -> int:
        """For the next step. For a guarantee, one that failed waits about as long as the line was thin."""
        if self.step + 1 != self._too_high:
            return self._frames(STEP_S)
        thin_frames = max(self._prompt_since - self._fell_at, self._frames(PROOF_S))
        return min(thin_frames, self._frames(RETRY_S)) if self.is_guaranteed else self._frames(RETRY_S)

    @property
    def _offered_step(self) -> int:
        is_on_trial = self._layers > self.offering.layers
        return LEAN + self.offering.layers if is_on_trial else self.step

    def hear(self, report: Report) -> bool:
        """As `Lines.hear`."""
        frame, lag, was_full = report.frame, report.feed_lag, self.limiter.is_full
        if 0 <= self.measured_at - frame < self._proof_frames:  # It has come again, by a detour.
            return False
        if report.intake:
            self.backlog.hear(frame, report.intake)
        if lag is not None:
            self.lag, self.measured_at = lag, frame
        if self._is_unknown or frame > self._fed_at + self._step_frames:
            self._follow(report)
        elif lag is not None:
            self._measure(frame, lag)
        elif report.intake:
            self.limiter.hear_silence(frame - report.intake.newest - self._every_frames + 1)
        resumes = self.limiter.is_opening or (was_full and not self.limiter.is_full)
        if stale := self.backlog.stale_layers(frame, report.delay_frames) if resumes else set():
            self._fall_to_the_base(frame)
        if 1 in stale:
            self.backlog.forgive()
            self.offering.note_break(frame)
        return 1 in stale

    def fit(self, feed: Feed) -> Feed | None:
        frame, self._fed_at, limiter = feed.frame, feed.frame, self.limiter
        self._every_frames = feed.every_frames
        if self._takes_all(frame) and self.backlog.pass_on(frame, feed.packets):
            self._sent_at, self.has_burst = frame, False
            return feed
        cap, layers, tried_frames = self._offered_step, self._layers, frame - self._changed_at
        if self.step == LEAN + 1 and tried_frames < self._frames(STEP_S):
            cap, layers = LEAN, min(2, self._layer_count)  # Copies cannot swell, so a layer tries for them.
        cap = cap if limiter.cap is None else limiter.cap
        chunks = () if cap == DRAINING else feed.chunks
        self.batch += self.offering.align(feed.packets, frame)
        every_frames = {DRAINING: self._frames(STANDING_S), LEAN: LEAN_EVERY_FRAMES}.get(cap, 0)
        if frame < self._sent_at + every_frames and not chunks:
            return None
        frames = max(1, every_frames) + -max(1, every_frames) % feed.every_frames
        if self.step < self._whole:
            self.batch = self.offering.swell(self.batch, layers, tried_frames, frames)
        most = limiter.pace * frames
        if self.has_burst and self.step < self._whole:
            most = min(most, sum(self._mesh.whole_ladder[:layers]) * frames)
        packets = self.backlog.take(
            frame, self.batch, layers, most, feed.every_frames, base_only=limiter.is_base_only
        )
        self.batch, self._sent_at = [], frame
        self.has_burst &= self.backlog.is_owed
        if cap >= self._whole:
            return feed if packets == feed.packets else replace(feed, packets=packets)
        return replace(feed, chunks=chunks, packets=packets, cap=cap)

    def _takes_all(self, frame: int) -> bool:
        """As nearly every line nearly always does."""
        limiter = self.limiter
        is_open = self.step >= self._whole and limiter.pace == math.inf and not limiter.is_overdue
        return is_open and not self.batch and self.offering.has_all(frame)

    def _follow(self, report: Report) -> None:
        """It goes on from what the gateway has had. Its own line may differ, and is measured anew."""
        self.limiter, self._too_high, self._borne, self._is_unknown = RateLimiter(self._mesh), 0, 0, False
        self._go_to(self._whole if report.feed_cap is None else max(LEAN, report.feed_cap), report.frame)
        self.offering.follow(report.frame, self._layers)
        self._fell_at = report.frame

    def _measure(self, frame: int, lag: int) -> None:
        is_on_trial = self.step > self._offered_step
        if self.limiter.hear(frame, lag, wary=is_on_trial or self._layers == 1):
            dip_frames = max(frame - self.limiter.dipped_at, self.backlog.waited_frames(frame))
            if is_on_trial:
                self._too_high = LEAN + self._layers
                self._borne = self._too_high - 1
                self._go_to(self._offered_step if self.offering.layers > 1 else LEAN, frame)
            elif self._layers == 1 or dip_frames > self._frames(DIP_S):
                self._fall_to_the_base(frame)
                if (carried := self.backlog.layers_carried) > 1:
                    self._borne = min(LEAN + carried, self._too_high - 1)
        waited_frames = self.backlog.waited_frames(frame)
        if self.limiter.is_full or (waited_frames and waited_frames > self._frames(STANDING_S)):
            self._prompt_since = frame
        elif self.limiter.is_prompt:
            self._climb(frame)

    def _climb(self, frame: int) -> None:
        if self.limiter.lag.explains(self.limiter.worst_lag):  # That was no queue after all.
            self._borne, self._too_high = max(self._borne, self._too_high), 0
        prompt_frames = frame - self._prompt_since
        if prompt_frames >= self._proof_frames:
            self.offering.rise(self._sent_at, self._layers, is_guaranteed=self.is_guaranteed)
            if self.step + 1 == self._whole:  # The last step adds nothing to what the line has borne.
                self._too_high = 0
        if self.step < self._borne:
            self._go_to(self._borne, frame)
        elif self.step < self._whole and prompt_frames >= self._wait_frames:
            self._go_to(self.step + 1, frame)

    def _fall_to_the_base(self, frame: int) -> None:
        if self.step > LEAN:
            log.warning(
                "the line to gateway %s is too slow for the video, so it gets fewer layers", self.name
            )
            self._too_high, self._fell_at = self.step, frame
        self._borne = 0
        self.offering.fall(frame)
        self._go_to(LEAN, frame)

    def _go_to(self, step: int, frame: int) -> None:
        self.step, self._changed_at, self._prompt_since = step, frame, frame
