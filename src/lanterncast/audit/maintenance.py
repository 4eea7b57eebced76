"""What the operator's orders promise: a drained relay sends no video, and no order costs a base picture."""

import dataclasses
from bisect import bisect_left
from collections.abc import Iterator
from itertools import takewhile

import numpy as np

from lanterncast.audit.commits import Commits, path_up
from lanterncast.audit.history import SETTLE_S, History
from lanterncast.audit.outages import MAX_OUTAGE_S
from lanterncast.audit.report import Clause, Drain, Findings
from lanterncast.audit.shelf import Running
from lanterncast.audit.spans import FOREVER, Span, covers, intersect, lasting, subtract, union, value_at
from lanterncast.audit.window import Sent
from lanterncast.model.alteration import differences
from lanterncast.model.mesh import load_mesh
from lanterncast.model.world import Why


class Maintenance:
    def __init__(self, history: History, commits: Commits, findings: Findings) -> None:
        self._history, self._commits, self._findings, self._mesh = history, commits, findings, history.mesh
        self._limit = self._mesh.radio.frames(MAX_OUTAGE_S)
        self._helpless = union(
            (start, end)
            for start, end, now in lasting(history.situations)
            if not (now.majority and now.reachable)
        )
        """When no new plan could be committed and started."""

    def check_silence(self, sent: Sent, running: Running, unknown: list[Span]) -> None:
        """A drain has 3 s to take hold, once there is a majority and no rescue.

        It holds at once in a plan that marks it, and in that plan's rescue.
        """
        for relay, spans in self._history.drained.items():
            rows = np.flatnonzero((sent.relay == relay) & (sent.seq >= 0))
            if not len(rows):
                continue
            due = subtract(union((self._deadline(start, running), end) for start, end in spans), unknown)
            late = [
                covers(due, frame)
                or (covers(spans, frame) and self._marks(epoch - self._commits.is_rescue(epoch), relay))
                for frame, epoch in zip(sent.frame[rows].tolist(), sent.epoch[rows].tolist(), strict=True)
            ]
            sent.report(
                self._findings, Clause.DRAINED, rows[late], lambda _: "sent video, though it was drained"
            )

    def check_harm(self, outages: dict[int, list[Span]], running: Running, quiet: list[Span]) -> None:
        """`quiet` is when nothing has lately failed. An outage on clean paths is then the order's doing."""
        history, reach = self._history, self._limit + self._history.delay_frames
        ordered = (history.faults[number][0] for number in history.maintenance)
        judged = intersect(union((frame, frame + reach) for frame in ordered), quiet)
        for relay, spans in outages.items() if judged else ():
            relighting = union((end, end + reach) for _, end in history.unreachable[relay])
            for start, end in spans:
                is_suspect = covers(judged, start) and not covers(relighting, start)
                if is_suspect and not self._was_lossy(relay, start, running):
                    what = f"lost the base layer for {self._seconds(end - start):g} s to an operator's order"
                    self._findings.add(Clause.ORDER_HARMS, start, relay, what)

    def _was_lossy(self, relay: int, frame: int, running: Running) -> bool:
        """Whether a link lost anything of late, at any relay on any path that this one had."""
        history = self._history
        lately = frame - history.delay_frames - self._mesh.radio.frames(SETTLE_S), frame
        epochs = takewhile(lambda step: step[0] <= frame, _from(running, lately[0]))
        plans = filter(None, (self._commits.plan(epoch) for _, epoch in epochs))
        return any(history.loss_around(other, lately) for plan in plans for other in path_up(plan, relay))

    def check_applied(self, at_launch: int | None, running: Running, judged: Span) -> None:
        """As long after an `apply` as a drain may take, its mesh or a later one is in force."""
        growth, files, mesh = self._history.growth, self._history.growth.files, self._mesh
        later = frozenset(range(growth.at_launch.relays, len(mesh.relays)))
        first = dataclasses.replace(
            growth.mesh_of(0), access_points=mesh.access_points[:at_launch], retired=later
        )
        applied = self._history.applied
        for number, (start, _) in enumerate(applied):
            if start < judged[0] or (due := self._deadline(start, running)) >= judged[1]:
                continue
            wanted = [each for frame, each in applied[number:] if frame <= due]
            newest = max((epoch for epoch in files if epoch <= value_at(running, due)), default=0)
            in_force = load_mesh(files[newest], recorded=True) if newest else first
            if all(left := [differences(in_force, each) for each in wanted]):
                self._findings.add(Clause.NOT_APPLIED, due, None, f"an apply had yet to {'; '.join(left[0])}")
            unstarted = self._history.situation_at(due).unstarted
            for relay in sorted(unstarted.difference(*(each.retired for each in wanted))):
                self._findings.add(Clause.NOT_APPLIED, due, relay, "was added, but not switched on")

    def drains(self, running: Running, counted: Span) -> list[Drain]:
        return sorted(self._drains(running, counted), key=lambda drain: drain.frame)

    def _drains(self, running: Running, counted: Span) -> Iterator[Drain]:
        for relay, spans in self._history.drained.items():
            for start, end in intersect(spans, [(0, counted[1])]):
                idle = (frame for frame, epoch in _from(running, start) if self._marks(epoch, relay))
                safe = next(idle, FOREVER)
                yield Drain(
                    self._mesh.relays[relay].id,
                    start,
                    self._seconds(end - start),
                    self._seconds(safe - start) if safe < end else None,
                    self._stranded(start),
                )

    def _stranded(self, frame: int) -> int:
        """The access points that would have no path even if all that has been added were on."""
        history, mesh = self._history, self._mesh
        now, ordered = history.situation_at(frame), history.growth.ordered_by(frame)
        coming = history.growth.unbuilt_in(frame).intersection(mesh.links[: ordered.links])
        off = now.amiss.relays - now.unstarted.intersection(range(ordered.relays))
        joined = mesh.hops(now.amiss.links - coming, off, now.unfed, now.drained)
        dark = (r for r, why in now.why_unreachable.items() if why is Why.MAINTENANCE and r not in joined)
        return sum(len(history.housing.points_at(relay, frame)) for relay in dark)

    def _marks(self, epoch: int, relay: int) -> bool:
        return relay in self._commits.drained(epoch)

    def _deadline(self, ordered: int, running: Running) -> int:
        rescues = [
            (a, b) for a, b, epoch in lasting(_from(running, ordered)) if self._commits.is_rescue(epoch)
        ]
        able = subtract([(ordered, FOREVER)], union(self._helpless + rescues))
        return next((start + self._limit for start, end in able if end - start >= self._limit), FOREVER)

    def _seconds(self, frames: int) -> float:
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


def _from(running: Running, frame: int) -> Iterator[tuple[int, int]]:
    yield frame, value_at(running, frame)
    yield from (running[at] for at in range(bisect_left(running, (frame + 1,)), len(running)))
