"""One pass over the air's tables, a window at a time. Nothing else in the audit reads them through.

Threads read the next window and search this one for collisions, bursts and the causes of its losses. No other
check finds those, so the report does not depend on their timing.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import msgpack

from lanterncast.tools.audit.backhaul import BackhaulCheck
from lanterncast.tools.audit.bursts import BurstCheck
from lanterncast.tools.audit.causes import CauseCheck, Weighed
from lanterncast.tools.audit.chapters import Chapter, Outline, Watched, packed
from lanterncast.tools.audit.collisions import CollisionCheck
from lanterncast.tools.audit.decoding import Chains, Decoding
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Findings, Found
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.schedule import ScheduleCheck, Suspects
from lanterncast.tools.audit.spans import FOREVER, Span, union
from lanterncast.tools.audit.tables import Rows, windows
from lanterncast.tools.audit.viewing import Viewing
from lanterncast.tools.audit.window import ON_AIR, Losses, Sent, in_order, with_backhaul, with_losses

WARM_UP_S = 30
"""It is more than a packet is followed for, a keyframe and the longest delay together."""
HEAD_START = 16
"""It leaves one part in so many of the air to a cap, which would remove that before it was read."""

Progress = Callable[[float], None]
"""Told the share of the air's record that has been checked."""


class _Window(NamedTuple):
    on_air: Sent
    sent: Sent
    """With what went by backhaul."""
    losses: Losses
    rows: int
    findings: Findings
    """Of the rows that were left out as impossible."""


class Replay:
    """It goes on from the evidence's chapters, whose end it plays again to learn what relays held.

    What it finds there counts too, unless the chapters have something of that kind for those frames.
    """

    def __init__(self, evidence: Evidence, *, is_capping: bool = False) -> None:
        """It plays all the air that is on record, unless a cap is still removing the oldest."""
        self._evidence, self._mesh = evidence, evidence.mesh
        self._findings, self._transmissions = Findings(self._mesh), 0
        self._schedule = ScheduleCheck(evidence, self._findings)
        self._collisions = CollisionCheck(evidence.events.growth.mesh_in(0), self._findings)
        self._bursts, self._backhaul = BurstCheck(self._mesh), BackhaulCheck(self._mesh)
        self._causes = CauseCheck()
        self._chapter_start = self._resumed_at = evidence.chapters.end
        oldest, newest = evidence.extent.trimmed_before, evidence.extent.sent_end
        self.position = min(oldest, self._resumed_at)
        if is_capping and oldest:
            lead = oldest + (newest - oldest) // HEAD_START
            self.position = max(self._resumed_at - self._mesh.radio.frames(WARM_UP_S), lead)
        """The air has been played up to this frame."""
        self._known: set[str] = set()
        """The clauses, and the kinds of suspects, that the chapters have from there on."""
        for chapter in evidence.chapters:
            for step in (step for step in chapter.running if step[0] < self.position):
                self._schedule.running.append(step)
            if chapter.outline.end > self.position:
                self._known.update(chapter.found.counts, filter(partial(getattr, chapter), Suspects._fields))
        self._pass: tuple[int, Hearing, Decoding | Viewing] | None = None
        """The first frame of the span of the air that it is in, and what follows that."""
        self._watched: list[Watched] = []
        self.spans: list[Span] = []
        """Those that it has played for the next chapter."""
        self.decoded: list[tuple[Span, Chains, int | None]] = []
        """In a record with no delay, which has no chapters: each span, its chains and its slowest picture."""

    @property
    def unknown_epochs(self) -> set[int]:
        return self._schedule.unknown_epochs

    def take(self, evidence: Evidence) -> None:
        """Goes on with that of a longer record, which must say the same of the frames so far."""
        unrecorded, self._evidence = self._evidence.unrecorded, evidence
        evidence.unrecorded.keys, evidence.unrecorded.last_had = unrecorded.keys, unrecorded.last_had
        self._schedule.take(evidence)
        if self._pass and isinstance(viewing := self._pass[2], Viewing):
            self._pass[1].take(evidence)
            viewing.take(evidence)

    def play(self, progress: Progress = lambda _: None, until: int = FOREVER) -> None:
        """It stops at the end of the last window that is over by `until`."""
        extent, first = self._evidence.extent, self.position
        for start, end in extent.air:
            if self._pass and start > self.position:
                self._end_pass()
            if end <= self.position or start >= until:
                continue
            if not self._pass:
                self._begin_pass(max(start, self.position))
            assert self._pass
            spans = list(windows(extent.packets, self.position, end))
            for frame in self._play(
                spans if end <= until else [s for s in spans[:-1] if s[1] <= until], *self._pass[1:]
            ):
                self._move_to(frame)
                progress((frame - first) / (extent.sent_end - first))
            if end <= until:
                self._move_to(end)
                self._end_pass()
        if until == FOREVER:
            self._catch_up(until)

    def chapter(self, *, with_plans: bool = False) -> Chapter:
        """Hands over all that it has found since the last."""
        evidence, start, end = self._evidence, self._chapter_start, max(self.position, self._chapter_start)
        if self._pass and isinstance(viewing := self._pass[2], Viewing):
            self._watched.append(viewing.watched(self.position, self._resumed_at))
        epochs, running = evidence.commits.between(start, end) if with_plans else [], self._schedule.running
        first_frames = evidence.events.growth.first_frames(end)
        suspects, self._schedule.suspects = self._schedule.suspects, Suspects.none()
        chapter = Chapter(
            Outline(start, end, self.spans, first_frames, (epochs[0], epochs[-1] + 1) if epochs else (0, 0)),
            self._findings.found(),
            self._transmissions,
            [running[at] for at in range(bisect_left(running, (start,)), len(running))],
            self._watched,
            self._bursts.take_blocks(),
            packed(suspects.lags),
            packed(suspects.rises),
            packed(suspects.drained),
            {frame: packed(had) for frame, had in evidence.unrecorded.last_had.items()},
            {epoch: msgpack.encode(plan) for epoch in epochs if (plan := evidence.commits.plan(epoch))},
        )
        self._findings.clear()
        self._chapter_start, self._transmissions, self._watched, self.spans = end, 0, [], []
        return chapter

    def _begin_pass(self, start: int) -> None:
        evidence = self._evidence
        self._catch_up(start)
        hearing, self.position = Hearing(evidence, start, self._findings), start
        if evidence.playout:
            self._pass = start, hearing, Viewing(evidence, hearing, start)
        else:
            counted = evidence.counted(evidence.first_frame())
            self._pass = start, hearing, Decoding(evidence.footage, hearing, evidence.claims, counted, start)

    def _move_to(self, frame: int) -> None:
        self._catch_up(frame)
        if frame > self._chapter_start:
            self.spans = union([*self.spans, (self.position, frame)])
        self.position = frame

    def _catch_up(self, frame: int) -> None:
        """If this frame is where the chapters end, or later, it drops what they have already."""
        if self.position < self._chapter_start <= frame:
            self.position, self._transmissions, found = self._chapter_start, 0, self._findings.found()
            self._findings.clear()
            self._findings.take(
                Found({k: n for k, n in found.counts.items() if k not in self._known}, found.examples)
            )
            lags, rises, drained = self._schedule.suspects
            for table in (lags, rises) * ("lags" in self._known) + (drained,) * ("drained" in self._known):
                del table[:]

    def _end_pass(self) -> None:
        assert self._pass
        (start, _, decoding), self._pass = self._pass, None
        if isinstance(decoding, Decoding):
            self.decoded.append(
                ((start, self.position), decoding.finish(self.position), decoding.delay_frames)
            )
        else:
            self._watched.append(decoding.watched(self.position, self._resumed_at))

    def _play(self, spans: list[Span], hearing: Hearing, decoding: Decoding | Viewing) -> Iterator[int]:
        """Gives the end of each window. One also ends wherever relays are killed, or the mesh changes."""
        if not spans:
            return
        evidence, events, kills = self._evidence, self._evidence.events, defaultdict[int, list[int]](list)
        for relay, frames in enumerate(evidence.claims.kills) if evidence.playout else ():
            for frame in frames:
                kills[frame].append(relay)
        changes = (
            self._chapter_start,
            *kills,
            *(stage.frame for stage in events.growth.stages),
            *events.rerated_frames(),
        )
        edges = sorted(
            {*(f for f in changes if spans[0][0] < f < spans[-1][1]), *(f for span in spans for f in span)}
        )
        with ThreadPoolExecutor(3) as threads:

            def read(at: int) -> Future[_Window]:
                lost = threads.submit(evidence.extent.tables["lost"].read, *edges[at : at + 2])
                return threads.submit(self._read, edges[at], edges[at + 1], lost)

            reading = read(0)
            for at, (start, end) in enumerate(pairwise(edges)):
                if start in kills and isinstance(decoding, Viewing):
                    decoding.kill(np.array(kills[start]), start)
                window = reading.result()
                reading = read(at + 1) if end < edges[-1] else reading
                self._transmissions += window.rows
                self._findings.take(window.findings.found())
                if len((sent := window.sent).frame):
                    self._collisions.take_mesh(events.growth.mesh_in(start))
                    receptions = threads.submit(self._check_receptions, window, hearing)
                    decoding.advance(sent.frame[0])
                    self._schedule.check(sent)
                    carried = self._backhaul.check(sent, hearing, evidence, self._findings)
                    hearing.check(sent, window.losses, carried)
                    decoding.advance(end)
                    if weighed := receptions.result():
                        self._causes.settle(weighed, sent, self._backhaul, evidence, self._findings)
                yield end

    def _read(self, start: int, end: int, lost: Future[Rows]) -> _Window:
        mesh, tables, findings = self._mesh, self._evidence.extent.tables, Findings(self._mesh)
        rows, across = tables["sent"].read(start, end), tables["backhaul"].read(start, end)
        on_air, losses = sent, _ = with_losses(in_order(rows, mesh, findings), lost.result(), mesh, findings)
        if len(across["frame"]):
            sent, losses = with_backhaul(on_air, losses, self._backhaul.ways.possible(across, findings), mesh)
        return _Window(on_air, sent, losses, len(rows["frame"]) + len(across["frame"]), findings)

    def _check_receptions(self, window: _Window, hearing: Hearing) -> Weighed | None:
        """A loss says nothing of the weather if it had another cause."""
        sent, is_clear = window.sent, np.ones(len(window.sent.frame), np.bool_)
        if len(window.on_air.frame):
            is_clear[sent.to == ON_AIR] = ~self._collisions.check(window.on_air)
        across = np.flatnonzero(sent.to != ON_AIR)
        is_clear[across] = hearing.is_open(sent.relay[across], sent.to[across], sent.frame[across])
        self._bursts.check(sent, window.losses, is_clear, self._evidence.events.weather)
        return self._causes.weigh(sent, window.losses, is_clear, self._evidence)
