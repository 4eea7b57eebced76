"""A few seconds of the air's record, in the order in which things were sent."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.tables import Ints, Rows, pick


class Sent(NamedTuple):
    """The columns of `sent`, sorted by frame and slot. Every relay, slot and layer exists in the mesh."""

    frame: Ints
    slot: Ints
    relay: Ints
    epoch: Ints
    layer: Ints
    seq: Ints
    seq_from: Ints
    bytes: Ints
    error_ns: Ints
    covers: Ints

    @staticmethod
    def of(rows: Rows, mesh: Mesh, findings: Findings) -> "Sent":
        limits = {"relay": len(mesh.relays), "slot": mesh.radio.slots, "layer": len(mesh.layers) + 1}
        return Sent(**in_order(within(rows, limits, "sent", findings), mesh))

    def report(self, findings: Findings, clause: Clause, rows: Ints, what: Callable[[int], str]) -> None:
        """Counts each of these rows as a breach, and describes the first few."""
        described = rows[: findings.room(clause)].tolist()
        for row in described:
            findings.add(clause, self.frame[row], self.relay[row], what(row))
        if len(rows):
            findings.counts[clause] += len(rows) - len(described)


def in_order(rows: Rows, mesh: Mesh) -> Rows:
    when = rows["frame"] * mesh.radio.slots + rows["slot"]
    return pick(rows, np.argsort(when, kind="stable")) if np.any(when[1:] < when[:-1]) else rows


def within(rows: Rows, limits: dict[str, int], table: str, findings: Findings) -> Rows:
    """The rows in which each of these columns is from 0 to below its limit. Any other is a breach."""
    for name, limit in limits.items():
        column = rows[name]
        if len(column) and (column.min() < 0 or column.max() >= limit):
            good: NDArray[np.bool_] = (column >= 0) & (column < limit)
            row = int(np.argmin(good))
            what = f"a row of {table} has {name} {column[row]}, outside 0 to {limit - 1}"
            findings.add(Clause.IMPOSSIBLE_ROW, rows["frame"][row], None, what)
            rows = pick(rows, good)
    return rows
