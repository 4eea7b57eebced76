"""One pass over the air's tables, a window at a time. Nothing else in the audit reads them through.

Threads read the next window and search this one for collisions and bursts. No other check finds those, so
the report does not depend on their timing.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from heapq import merge
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Link
from lanterncast.tools.audit.backhaul import BackhaulCheck
from lanterncast.tools.audit.bursts import BurstCheck
from lanterncast.tools.audit.collisions import CollisionCheck
from lanterncast.tools.audit.decoding import Chains, Decoding
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.report import Findings
from lanterncast.tools.audit.schedule import ScheduleCheck, Suspects
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import Span, covers
from lanterncast.tools.audit.tables import Rows, windows
from lanterncast.tools.audit.viewing import Viewed, Viewing
from lanterncast.tools.audit.window import ON_AIR, Losses, Sent, in_order, with_backhaul, with_losses

Progress = Callable[[float], None]
"""Told the share of the air's record that has been checked."""


class Aired(NamedTuple):
    """All that a `Replay` has found."""

    findings: Findings
    transmissions: int
    running: Running
    chains: list[Chains | Viewed]
    delay_frames: int | None
    """Encoder to relay, for the slowest picture served in the counted span."""
    blocks: dict[Link, list[Span]]
    suspects: Suspects


class _Window(NamedTuple):
    on_air: Sent
    sent: Sent
    """With what went by backhaul."""
    losses: Losses
    rows: int
    findings: Findings
    """Of the rows that were left out as impossible."""


class Replay:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._mesh = evidence, evidence.mesh
        self._findings, self._transmissions = Findings(self._mesh), 0
        self._schedule = ScheduleCheck(evidence, self._findings)
        self._collisions = CollisionCheck(evidence.events.growth.mesh_in(0), self._findings)
        self._bursts, self._backhaul = BurstCheck(self._mesh), BackhaulCheck(self._mesh)

    def play(self, progress: Progress) -> Aired:
        evidence, extent, chains, delays = self._evidence, self._evidence.extent, list[Chains | Viewed](), []
        counted, first = evidence.counted(evidence.first_frame()), extent.trimmed_before
        for start, end in extent.air:
            hearing = Hearing(evidence, start)
            decoding = (
                Viewing(evidence.footage, hearing, evidence.claims, evidence.playout, counted, start)
                if evidence.playout
                else Decoding(evidence.footage, hearing, evidence.claims, counted, start)
            )
            for frame in self._play(list(windows(extent.packets, start, end)), hearing, decoding):
                progress((frame - first) / (extent.sent_end - first))
            chains.append(decoding.finish(end))
            delays += [] if decoding.delay_frames is None else [decoding.delay_frames]
        unseen = (step for step in evidence.commits.planned() if not covers(extent.air, step[0]))
        running, newest = Running(2), None
        for frame, epoch in merge(unseen, self._schedule.running):
            if newest is None or epoch > newest:
                running.append((frame, newest := epoch))
        found = running, chains, max(delays, default=None), self._bursts.blocks(), self._schedule.suspects
        return Aired(self._findings, self._transmissions, *found)

    def _play(self, spans: list[Span], hearing: Hearing, decoding: Decoding | Viewing) -> Iterator[int]:
        """Gives the end of each window. One also ends wherever relays are killed, or the mesh changes."""
        if not spans:
            return
        evidence, events, kills = self._evidence, self._evidence.events, defaultdict[int, list[int]](list)
        for relay, frames in enumerate(evidence.claims.kills) if evidence.playout else ():
            for frame in frames:
                kills[frame].append(relay)
        changes = (*kills, *(stage.frame for stage in events.growth.stages), *events.rerated_frames())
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
                self._findings.take(window.findings)
                if len((sent := window.sent).frame):
                    self._collisions.take_mesh(events.growth.mesh_in(start))
                    colliding = threads.submit(self._check_receptions, window, hearing)
                    decoding.advance(sent.frame[0])
                    self._schedule.check(sent)
                    carried = self._backhaul.check(sent, hearing, evidence, self._findings)
                    hearing.check(sent, window.losses, carried, self._findings)
                    decoding.advance(end)
                    colliding.result()
                yield end

    def _read(self, start: int, end: int, lost: Future[Rows]) -> _Window:
        mesh, tables, findings = self._mesh, self._evidence.extent.tables, Findings(self._mesh)
        rows, across = tables["sent"].read(start, end), tables["backhaul"].read(start, end)
        on_air, losses = sent, _ = with_losses(in_order(rows, mesh, findings), lost.result(), mesh, findings)
        if len(across["frame"]):
            sent, losses = with_backhaul(on_air, losses, self._backhaul.ways.possible(across, findings), mesh)
        return _Window(on_air, sent, losses, len(rows["frame"]) + len(across["frame"]), findings)

    def _check_receptions(self, window: _Window, hearing: Hearing) -> None:
        """A loss says nothing of bursts if it had another cause."""
        sent, is_clear = window.sent, np.ones(len(window.sent.frame), np.bool_)
        if len(window.on_air.frame):
            is_clear[sent.to == ON_AIR] = ~self._collisions.check(window.on_air)
        across = np.flatnonzero(sent.to != ON_AIR)
        is_clear[across] = hearing.is_open(sent.relay[across], sent.to[across], sent.frame[across])
        self._bursts.check(sent, window.losses, is_clear, self._evidence.events.weather)
