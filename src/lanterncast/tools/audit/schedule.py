"""Transmissions against epochs: each is allowed by a committed plan, and epochs move forward together.

Whether a relay was late to switch, or to stop for a drain, depends on who was reachable. That is known only
once all the air has been read, so such rows are set aside as `Suspects`.
"""

from array import array
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.plan import MAX_CYCLE_FRAMES, Plan
from lanterncast.model.score import layers_passed
from lanterncast.system.native import native
from lanterncast.tools.audit.backhaul import Ways
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import clear_of
from lanterncast.tools.audit.paths import SwitchPaths
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import FOREVER, Span, covers, intersect, subtract
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import ON_AIR, Sent


class Suspects(NamedTuple):
    """Each is a table whose rows follow one another."""

    lags: "array[int]"
    """The frame, relay and epoch of each packet that lagged on a sound path, and the newest epoch."""
    rises: "array[int]"
    """In those frames: each relay that ran more layers than its parent, that parent, and both counts."""
    drained: "array[int]"
    """The frame, relay and epoch of each video packet from a drained relay."""

    @staticmethod
    def none() -> "Suspects":
        return Suspects(array("q"), array("q"), array("q"))


def rows_of(table: "array[int]", width: int) -> Iterator[tuple[int, ...]]:
    return zip(*[iter(table)] * width, strict=True)


class _Grants(NamedTuple):
    """A plan as tables by relay and slot."""

    layers: NDArray[np.int8]
    """The layer whose slot it is, or -1."""
    top: NDArray[np.int8]
    """By relay alone, the number of layers that its row sends. Any of its stream slots may carry any."""
    phases: NDArray[np.uint32]
    """A bit for each phase in which there is a control turn."""
    cycle_frames: int
    across: Ints
    """By a backhaul link's way, the layers that it is to carry."""


class ScheduleCheck:
    def __init__(self, evidence: Evidence, findings: Findings) -> None:
        self._mesh, self._findings, self._ways = evidence.mesh, findings, Ways(evidence.mesh)
        self._grants = lru_cache(4)(self._tabulate)
        self._last_frame = np.full(len(self._mesh.relays), -1)
        self._last_epoch = np.full(len(self._mesh.relays), -1)
        self.running, self.suspects = Running(2), Suspects.none()
        self.unknown_epochs: set[int] = set()
        """Those that were sent, and had no commit or no plan."""
        self.take(evidence)

    def take(self, evidence: Evidence) -> None:
        extent, events, self._commits = evidence.extent, evidence.events, evidence.commits
        self._without_events, self._without_commits = map(extent.lacking, ("events.jsonl", "commits.jsonl"))
        self._misconfigured, self._drained = events.misconfigured(), events.drained()
        self._paths = SwitchPaths(events, self._commits, self.running, extent)
        troubled = [(frame, frame + 1) for frame in events.failure_frames()]
        self._may_be_calm = clear_of(self._mesh.radio, troubled + extent.lacking("events.jsonl", "lost"))

    def check(self, sent: Sent) -> None:
        def too_long(row: int) -> str:
            return f"sent {sent.bytes[row]} bytes in one {'slot' if sent.to[row] == ON_AIR else 'packet'}"

        oversize = np.flatnonzero(sent.bytes > self._mesh.radio.slot_bytes)
        sent.report(self._findings, Clause.OVERSIZE, oversize, too_long)
        self._check_each_relay(sent)
        self._check_silence(sent, (int(sent.frame[0]), int(sent.frame[-1]) + 1))
        self._check_switches(sent)
        changes = np.flatnonzero(sent.epoch[1:] != sent.epoch[:-1]) + 1
        for epoch in np.unique(sent.epoch[np.append(changes, 0)]).tolist():
            self._check_epoch(sent, epoch)

    def _check_each_relay(self, sent: Sent) -> None:
        before, same_frame = _previous(sent.frame, sent.relay, sent.epoch, self._last_frame, self._last_epoch)
        moved = np.flatnonzero(before != sent.epoch)

        def what(row: int) -> str:
            return f"sent epoch {sent.epoch[row]} {sent.where(row, self._mesh)}, after epoch {before[row]}"

        sent.report(self._findings, Clause.TWO_EPOCHS, moved[same_frame[moved]], what)
        sent.report(self._findings, Clause.EPOCH_FALLS, moved[sent.epoch[moved] < before[moved]], what)

    def _check_silence(self, sent: Sent, window: Span) -> None:
        def what(row: int) -> str:
            return f"sent {sent.where(row, self._mesh)}, though its site configuration was for another mesh"

        def sent_by(relays: list[int], span: Span) -> Ints:
            first, end = np.searchsorted(sent.frame, span)
            return np.asarray(first + np.flatnonzero(np.isin(sent.relay[first:end], relays)))

        for start, end, relays in self._misconfigured:
            for span in subtract(intersect([(start, end)], [window]), self._without_events):
                sent.report(self._findings, Clause.MISCONFIGURED, sent_by(list(relays), span), what)
        for relay, spans in self._drained.items():
            for rows in (sent_by([relay], span) for span in intersect(spans, [window])):
                for row in rows[sent.seq[rows] >= 0]:
                    self.suspects.drained.extend((sent.frame[row], relay, sent.epoch[row]))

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
            self.unknown_epochs.add(epoch)
            return

        def what(row: int) -> str:
            kind = (
                f"layer {sent.layer[row]}" if sent.layer[row] else "control" if sent.seq[row] < 0 else "video"
            )
            return f"sent {kind} {sent.where(row, self._mesh)}, which epoch {epoch} does not give it for that"

        if self._ways.ends:
            rows, across = (
                rows[sent.to[rows] == ON_AIR],
                rows[(sent.to[rows] != ON_AIR) & (sent.seq[rows] >= 0)],
            )
            given, layer = (
                grants.across[self._ways.of(sent.relay[across], sent.to[across])],
                sent.layer[across],
            )
            sent.report(self._findings, Clause.WRONG_BACKHAUL, across[(layer == 0) | (layer > given)], what)
        refused = _refused(rows, sent.frame, sent.slot, sent.relay, sent.layer, sent.seq, *grants[:4])
        sent.report(self._findings, Clause.WRONG_SLOT, rows[refused], what)

    def _check_switches(self, sent: Sent) -> None:
        """While nothing fails, only a relay that may have missed the newest epoch is behind it."""
        firsts = np.append(0, np.flatnonzero(sent.frame[1:] != sent.frame[:-1]) + 1)
        ends = np.append(firsts[1:], len(sent.frame))
        so_far = self.running[-1][1] if self.running else 0
        newest = np.maximum.accumulate(np.maximum.reduceat(sent.epoch, firsts).clip(so_far))
        rises = np.flatnonzero(np.diff(newest, prepend=so_far))
        for step in zip(sent.frame[firsts[rises]].tolist(), newest[rises].tolist(), strict=True):
            self.running.append(step)
        for at in np.flatnonzero(np.minimum.reduceat(sent.epoch, firsts) < newest):
            if covers(self._may_be_calm, frame := int(sent.frame[firsts[at]])):
                relays, epochs = (column[firsts[at] : ends[at]] for column in (sent.relay, sent.epoch))
                behind = set(relays[epochs < newest[at]].tolist())
                if behind != (
                    away := {relay for relay in behind if self._paths.may_miss_a_switch(relay, frame)}
                ):
                    here = [
                        row
                        for row in zip(relays.tolist(), epochs.tolist(), strict=True)
                        if row[0] not in away
                    ]
                    self._note_lags(frame, here, int(newest[at]))

    def _note_lags(self, frame: int, packets: list[tuple[int, int]], newest: int) -> None:
        """Takes the relay and the epoch of each."""
        for relay, epoch in packets:
            if epoch < newest:
                self.suspects.lags.extend((frame, relay, epoch, newest))
        plans = {relay: self._commits.plan(epoch) for relay, epoch in dict(packets).items()}
        running: dict[int, Plan] = {relay: plan for relay, plan in plans.items() if plan}
        for relay, plan in running.items():
            row = plan.rows[relay]
            if row.parent is not None and row.parent in running:
                above = layers_passed(self._mesh, running[row.parent], row.parent, relay)
                if row.most_layers > above:
                    self.suspects.rises.extend((frame, relay, row.parent, row.most_layers, above))

    def _tabulate(self, epoch: int) -> _Grants | None:
        plan = self._commits.plan(epoch)
        if plan is None or not 1 <= plan.cycle_frames <= MAX_CYCLE_FRAMES:
            return None
        shape = (len(plan.rows), self._mesh.radio.slots)
        top = np.array([min(len(row.slots), len(self._mesh.layers)) for row in plan.rows], np.int8)
        across = np.array(
            [plan.rows[sender].layers_to(hearer) for sender, hearer in self._ways.ends], np.int64
        )
        grants = _Grants(
            np.full(shape, -1, np.int8), top, np.zeros(shape, np.uint32), plan.cycle_frames, across
        )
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
