"""What backhaul carried: only on links of the mesh, within their capacity, and after their delay."""

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.spans import covers, held_at
from lanterncast.tools.audit.tables import Ints, Rows, pick
from lanterncast.tools.audit.window import ON_AIR, Sent, within

BYTES_PER_MEGABIT_MS = 125
ROUNDING_BYTES = 1e-3


class Ways:
    """Numbers the two directions of each backhaul link."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._size = mesh, len(mesh.relays)
        self.ends = sorted(way for each in mesh.backhaul for way in (each.ends, each.ends[::-1]))
        """The sender and the hearer of each."""
        self._keys = np.array([*(a * self._size + b for a, b in self.ends), self._size**2], np.int64)

    def of(self, sender: Ints, hearer: Ints) -> Ints:
        """Returns -1 where there is no such link."""
        ways = np.searchsorted(self._keys, keys := sender * self._size + hearer)
        return np.where(self._keys[ways] == keys, ways, -1)

    def possible(self, rows: Rows, findings: Findings) -> Rows:
        """Returns the rows of `backhaul` that could be true. Any other is a breach."""
        limits = {"relay": self._size, "to": self._size, "layer": len(self._mesh.layers) + 1}
        rows = within(rows, limits | {"lost": 2, "bytes": 2**31}, "backhaul", findings)
        is_linked = self.of(rows["relay"], rows["to"]) >= 0
        if is_linked.all():
            return rows
        row = int(np.argmin(is_linked))
        what = f"has no backhaul link to {self._mesh.relays[rows['to'][row]].id}, yet sent on one"
        findings.add(Clause.IMPOSSIBLE_ROW, rows["frame"][row], rows["relay"][row], what)
        return pick(rows, is_linked)


class BackhaulCheck:
    """In any frames, a link carries at most what its capacity allows in that time, and one more packet."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self.ways = mesh, Ways(mesh)
        self._excess = np.zeros(len(self.ways.ends))
        """For each way, the most by which the frames up to `_since` have passed its capacity, in bytes."""
        self._since = np.full(len(self.ways.ends), -1)

    def check(self, sent: Sent, hearing: Hearing, evidence: Evidence, findings: Findings) -> Ints:
        """Takes frames in which no capacity or delay changes.

        Returns a line for each packet that reached its far end, with the frame in which it did and its row.
        """
        rows = np.flatnonzero((sent.to != ON_AIR) & (sent.first_loss < 0))
        if not len(rows):
            return np.empty((0, 2), np.int64)
        radio, start, ways = (
            self._mesh.radio,
            int(sent.frame[0]),
            self.ways.of(sent.relay[rows], sent.to[rows]),
        )
        mbps, delays = self._ratings(evidence, start)
        rates = mbps * radio.frame_ms * BYTES_PER_MEGABIT_MS
        over = _meter(
            sent.frame[rows], ways, sent.bytes[rows], rates, self._excess, self._since, radio.slot_bytes
        )

        def what(row: int) -> str:
            limit = mbps[ways[np.searchsorted(rows, row)]]
            return f"got more through {sent.where(row, self._mesh)} than that link's {limit:g} Mbps"

        sent.report(findings, Clause.OVER_CAPACITY, rows[over], what)
        is_open = hearing.is_open(sent.relay[rows], sent.to[rows], sent.frame[rows])
        return np.stack([sent.frame[rows] + 1 + delays[ways], rows], axis=1)[is_open]

    def may_be_full(self, sent: Sent, rows: Ints, evidence: Evidence) -> NDArray[np.bool_]:
        """Whether each of these packets of one way was sent in a frame that left no room for one more."""
        sender, to, radio = sent.relay[rows[:1]], sent.to[rows[:1]], self._mesh.radio
        mbps = self._ratings(evidence, int(sent.frame[0]))[0][self.ways.of(sender, to)]
        own = (sent.relay == sender) & (sent.to == to)
        offered = np.bincount(sent.frame[own] - sent.frame[0], sent.bytes[own])
        room = mbps * radio.frame_ms * BYTES_PER_MEGABIT_MS - offered[sent.frame[rows] - sent.frame[0]]
        is_full: NDArray[np.bool_] = room <= radio.slot_bytes
        return is_full

    def _ratings(self, evidence: Evidence, frame: int) -> tuple[NDArray[np.float64], Ints]:
        """Returns each way's Mbps and its delay in frames. Where events are lost, no throttle counts."""
        events, frame_ms = evidence.events, self._mesh.radio.frame_ms
        is_known = not covers(evidence.extent.lacking("events.jsonl"), frame)
        throttled, mbps, delays = held_at(events.states, frame).throttled if is_known else {}, [], []
        rated = events.growth.ratings_in(frame)
        for a, b in self.ways.ends:
            rating = rated[name := backhaul_link(a, b)]
            mbps.append(min(rating.mbps, throttled.get(name, np.inf)))
            delays.append(rating.delay_frames(frame_ms))
        return np.array(mbps, np.float64), np.array(delays, np.int64)


@native
def _meter(
    frame: Ints,
    way: Ints,
    size: Ints,
    rates: NDArray[np.float64],
    excess: NDArray[np.float64],
    since: Ints,
    slot_bytes: int,
) -> NDArray[np.bool_]:
    """Returns which packets did not fit. Those are left out of the count, so that each is blamed once."""
    over = np.zeros(len(frame), np.bool_)
    for row in range(len(frame)):
        at = way[row]
        if frame[row] > since[at]:
            idle = frame[row] - since[at] - 1
            excess[at], since[at] = max(excess[at] - idle * rates[at], 0) - rates[at], frame[row]
        over[row] = excess[at] + size[row] > slot_bytes + ROUNDING_BYTES
        excess[at] += 0 if over[row] else size[row]
    return over
