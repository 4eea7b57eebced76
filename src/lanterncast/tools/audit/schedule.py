"""Transmissions against epochs: each is allowed by a committed plan, and epochs move forward together."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.system.native import native
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.maintenance import Maintenance
from lanterncast.tools.audit.paths import Paths
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import FOREVER, Span, covers, lasting, subtract
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import Sent


class _Grants(NamedTuple):
    """A plan as tables by relay and slot."""

    layers: NDArray[np.int8]
    """The layer whose slot it is, or -1."""
    top: NDArray[np.int8]
    """By relay alone, the number of layers that its row sends. Any of its stream slots may carry any."""
    phases: NDArray[np.uint32]
    """A bit for each phase in which there is a control turn."""
    cycle_frames: int


class ScheduleCheck:
    def __init__(
        self,
        extent: Extent,
        history: History,
        commits: Commits,
        settled: list[Span],
        findings: Findings,
    ) -> None:
        self._history, mesh = history, history.mesh
        self._mesh, self._commits, self._settled, self._findings = mesh, commits, settled, findings
        self._without_events, self._without_commits = map(extent.lacking, ("events.jsonl", "commits.jsonl"))
        self._grants = lru_cache(4)(self._tabulate)
        self._last_frame = np.full(len(mesh.relays), -1)
        self._last_epoch = np.full(len(mesh.relays), -1)
        self.running = Running(2)
        self._paths = Paths(history, commits, self.running, extent.tables["lost"])
        self._maintenance = Maintenance(extent, history, commits, findings)

    def check(self, sent: Sent) -> None:
        oversize = np.flatnonzero(sent.bytes > self._mesh.radio.slot_bytes)
        sent.report(
            self._findings, Clause.OVERSIZE, oversize, lambda i: f"sent {sent.bytes[i]} bytes in one slot"
        )
        self._check_each_relay(sent)
        self._check_silence(sent)
        self._check_switches(sent)
        self._maintenance.check_silence(sent, self._without_events)
        changes = np.flatnonzero(np.diff(sent.epoch)) + 1
        for epoch in np.unique(sent.epoch[np.append(changes, 0)]).tolist():
            self._check_epoch(sent, epoch)

    def _check_each_relay(self, sent: Sent) -> None:
        before, same_frame = _previous(sent.frame, sent.relay, sent.epoch, self._last_frame, self._last_epoch)
        moved = np.flatnonzero(before != sent.epoch)

        def what(row: int) -> str:
            return f"sent epoch {sent.epoch[row]} in slot {sent.slot[row]}, after epoch {before[row]}"

        sent.report(self._findings, Clause.TWO_EPOCHS, moved[same_frame[moved]], what)
        sent.report(self._findings, Clause.EPOCH_FALLS, moved[sent.epoch[moved] < before[moved]], what)

    def _check_silence(self, sent: Sent) -> None:
        def what(row: int) -> str:
            return f"sent in slot {sent.slot[row]}, though its site configuration was for another mesh"

        for start, end, situation in lasting(self._history.situations):
            for span in subtract([(start, end)], self._without_events) if situation.misconfigured else ():
                first, last = np.searchsorted(sent.frame, span)
                rows = first + np.flatnonzero(np.isin(sent.relay[first:last], list(situation.misconfigured)))
                sent.report(self._findings, Clause.MISCONFIGURED, rows, what)

    def _check_epoch(self, sent: Sent, epoch: int) -> None:
        committed = self._commits.frame(epoch)
        rows = np.flatnonzero(sent.epoch == epoch)
        if self._without_commits and epoch > self._commits.last_epoch:
            committed = self._without_commits[0][0]  # At the soonest, by a line that has been lost.
        when = "never committed" if committed == FOREVER else f"not committed until frame {committed}"
        early = rows[: np.searchsorted(sent.frame[rows], committed)]
        sent.report(
            self._findings, Clause.UNCOMMITTED, early, lambda _: f"sent epoch {epoch}, which was {when}"
        )
        if self._commits.is_trimmed(epoch):
            self._findings.doubt(
                [1], f"a size cap removed the plan of epoch {epoch}, which a relay still sent"
            )
        if committed == FOREVER or (grants := self._grants(epoch)) is None:
            return

        def what(row: int) -> str:
            kind = (
                f"layer {sent.layer[row]}" if sent.layer[row] else "control" if sent.seq[row] < 0 else "video"
            )
            return f"sent {kind} in slot {sent.slot[row]}, which epoch {epoch} does not give it for that"

        refused = _refused(rows, sent.frame, sent.slot, sent.relay, sent.layer, sent.seq, *grants)
        sent.report(self._findings, Clause.WRONG_SLOT, rows[refused], what)

    def _check_switches(self, sent: Sent) -> None:
        """While nothing fails, only a relay that may have missed the newest epoch is behind it."""
        firsts = np.append(0, np.flatnonzero(np.diff(sent.frame)) + 1)
        ends = np.append(firsts[1:], len(sent.frame))
        so_far = self.running[-1][1] if self.running else 0
        newest = np.maximum.accumulate(np.maximum.reduceat(sent.epoch, firsts).clip(so_far))
        rises = np.flatnonzero(np.diff(newest, prepend=so_far))
        for step in zip(sent.frame[firsts[rises]].tolist(), newest[rises].tolist(), strict=True):
            self.running.append(step)
        for at in np.flatnonzero(np.minimum.reduceat(sent.epoch, firsts) < newest):
            if covers(self._settled, sent.frame[firsts[at]]):
                rows = np.arange(firsts[at], ends[at])
                behind, frame = sent.relay[rows[sent.epoch[rows] < newest[at]]], int(sent.frame[rows[0]])
                away = [
                    relay
                    for relay in set(behind.tolist())
                    if self._history.is_returning(relay, frame) or self._paths.may_miss_a_switch(relay, frame)
                ]
                self._report_ragged(sent, rows[~np.isin(sent.relay[rows], away)], newest[at])

    def _report_ragged(self, sent: Sent, rows: Ints, newest: int) -> None:
        sent.report(
            self._findings,
            Clause.RAGGED_SWITCH,
            rows[sent.epoch[rows] < newest],
            lambda i: (
                f"still sent epoch {sent.epoch[i]} when epoch {newest} was running and the mesh had settled"
            ),
        )
        if (sent.epoch[rows] < newest).any() and self._findings.room(Clause.ROWS_RISE):
            epochs = dict(zip(sent.relay[rows].tolist(), sent.epoch[rows].tolist(), strict=True))
            plans = {relay: self._commits.plan(epoch) for relay, epoch in epochs.items()}
            running = {relay: plan.rows[relay] for relay, plan in plans.items() if plan is not None}
            for relay, row in running.items():
                if row.parent in running and len(row.slots) > (above := len(running[row.parent].slots)):
                    what = f"ran a row with {len(row.slots)} layers while its parent ran one with {above}"
                    self._findings.add(Clause.ROWS_RISE, sent.frame[rows[0]], relay, what)

    def _tabulate(self, epoch: int) -> _Grants | None:
        plan = self._commits.plan(epoch)
        if plan is None or not 1 <= plan.cycle_frames <= MAX_CYCLE_FRAMES:
            return None
        shape = (len(plan.rows), self._mesh.radio.slots)
        top = np.array([min(len(row.slots), len(self._mesh.layers)) for row in plan.rows], np.int8)
        grants = _Grants(np.full(shape, -1, np.int8), top, np.zeros(shape, np.uint32), plan.cycle_frames)
        layers, phases = grants.layers.data, grants.phases.data  # quicker than numpy, one cell at a time
        for relay, row in enumerate(plan.rows):
            for layer, slots in enumerate(row.slots[: len(self._mesh.layers)], start=1):
                for slot in slots:
                    if 0 <= slot < shape[1]:
                        layers[relay, slot] = layer
            for phase, slot in row.turns:
                if 0 <= slot < shape[1] and 0 <= phase < plan.cycle_frames:
                    phases[relay, slot] |= 1 << phase
        return grants


@native
def _previous(
    frame: Ints, relay: Ints, epoch: Ints, last_frame: Ints, last_epoch: Ints
) -> tuple[Ints, NDArray[np.bool_]]:
    """For each row, the epoch of its relay's transmission before, and whether that was in the same frame."""
    before, same_frame = np.empty_like(epoch), np.empty(len(epoch), np.bool_)
    for row in range(len(epoch)):
        who = relay[row]
        before[row], same_frame[row] = last_epoch[who], last_frame[who] == frame[row]
        last_epoch[who], last_frame[who] = epoch[row], frame[row]
    return before, same_frame


@native
def _refused(
    rows: Ints,
    frame: Ints,
    slot: Ints,
    relay: Ints,
    layer: Ints,
    seq: Ints,
    layers: NDArray[np.int8],
    top: NDArray[np.int8],
    phases: NDArray[np.uint32],
    cycle_frames: int,
) -> NDArray[np.bool_]:
    refused = np.empty(len(rows), np.bool_)
    for at, row in enumerate(rows):
        if layer[row] and seq[row] >= 0:
            refused[at] = layers[relay[row], slot[row]] < 0 or layer[row] > top[relay[row]]
        elif layer[row]:
            refused[at] = layers[relay[row], slot[row]] != layer[row]
        else:
            refused[at] = seq[row] >= 0 or not phases[relay[row], slot[row]] >> frame[row] % cycle_frames & 1
    return refused
