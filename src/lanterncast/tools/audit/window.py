"""A few seconds of what was sent and lost, in the order in which it was sent."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.tables import XORS, Ints, Rows, joined, pick

ON_AIR = -1
"""Stands in `to` for all of a sender's neighbours."""


class Sent(NamedTuple):
    """The columns of `sent`, sorted by frame and slot. Every relay, slot and layer exists in the mesh.

    A frame's packets on backhaul may follow its last slot. Their `slot` is then later than any.
    """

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
    xors: Ints
    to: Ints
    first_loss: Ints
    """The position among the `Losses` of the first reception of it that was lost, or -1."""

    def report(self, findings: Findings, clause: Clause, rows: Ints, what: Callable[[int], str]) -> None:
        """Counts each of these rows as a breach, and describes the first few."""
        described = rows[: findings.room(clause)].tolist()
        for row in described:
            findings.add(clause, self.frame[row], self.relay[row], what(row))
        if len(rows):
            findings.counts[clause] += len(rows) - len(described)

    def where(self, row: int, mesh: Mesh) -> str:
        to = self.to[row]
        return f"in slot {self.slot[row]}" if to == ON_AIR else f"on backhaul to {mesh.relays[to].id}"


class Losses(NamedTuple):
    """The lost receptions, as a linked list for each transmission."""

    hearer: Ints
    following: Ints


def in_order(rows: Rows, mesh: Mesh, findings: Findings) -> Rows:
    """Returns the possible rows of `sent`, by frame and slot."""
    limits = {"relay": len(mesh.relays), "slot": mesh.radio.slots, "layer": len(mesh.layers) + 1}
    rows = within(rows, limits, "sent", findings)
    when = rows["frame"] * mesh.radio.slots + rows["slot"]
    if not np.any(when[1:] < when[:-1]):
        return rows
    is_dense = np.ptp(when) < 4 * len(when)
    return pick(rows, _counting_order(when - when.min()) if is_dense else np.argsort(when, kind="stable"))


def with_losses(rows: Rows, lost: Rows, mesh: Mesh, findings: Findings) -> tuple[Sent, Losses]:
    """Joins rows of `sent` that are `in_order` to those of `lost`."""
    relays, slots = len(mesh.relays), mesh.radio.slots
    lost = within(lost, {"relay": relays, "sender": relays, "slot": slots}, "lost", findings)
    first_loss, following = _link(
        (rows["frame"], rows["slot"], rows["relay"]),
        (lost["frame"], lost["slot"], lost["sender"]),
        slots,
        relays,
    )
    sent = Sent(**rows, to=np.full(len(first_loss), ON_AIR), first_loss=first_loss)
    return sent, Losses(lost["relay"], following)


def with_backhaul(sent: Sent, losses: Losses, rows: Rows, mesh: Mesh) -> tuple[Sent, Losses]:
    """Adds these rows of `backhaul`. A relay may pass on there whatever it has heard in that frame."""
    count, lost = len(rows["frame"]), np.flatnonzero(rows["lost"])
    more = {name: rows[name] if name in rows else np.full(count, -1) for name in sent._fields}
    more |= {"slot": np.full(count, mesh.radio.slots + 1), XORS: sent.xors[:0]}
    more["first_loss"][lost] = len(losses.hearer) + np.arange(len(lost))
    both = joined([sent._asdict(), more])
    losses = Losses(
        np.append(losses.hearer, rows["to"][lost]), np.append(losses.following, np.full(len(lost), -1))
    )
    return Sent(**pick(both, np.argsort(both["frame"], kind="stable"))), losses


def within(rows: Rows, limits: dict[str, int], table: str, findings: Findings) -> Rows:
    """The rows in which each of these columns is from 0 to below its limit. Any other is a breach."""
    for name, limit in limits.items():
        column = rows[name]
        if len(column) and column.view(np.uint64).max() >= limit:
            good: NDArray[np.bool_] = (column >= 0) & (column < limit)
            row = int(np.argmin(good))
            what = f"a row of {table} has {name} {column[row]}, outside 0 to {limit - 1}"
            findings.add(Clause.IMPOSSIBLE_ROW, rows["frame"][row], None, what)
            rows = pick(rows, good)
    return rows


@native
def _counting_order(keys: Ints) -> Ints:
    """Returns what a stable `argsort` would, for small keys."""
    places, order = np.zeros(keys.max() + 2, np.int64), np.empty(len(keys), np.int64)
    for key in keys:
        places[key + 1] += 1
    for key in range(1, len(places)):
        places[key] += places[key - 1]
    for row, key in enumerate(keys):
        order[places[key]] = row
        places[key] += 1
    return order


@native
def _link(
    sent: tuple[Ints, Ints, Ints], lost: tuple[Ints, Ints, Ints], slots: int, relays: int
) -> tuple[Ints, Ints]:
    """Chains the losses by slot, and then each slot's by sender. One of no transmission is left out."""
    (frame, slot, relay), (lost_frame, lost_slot, sender) = sent, lost
    numbers, firsts, count = np.empty(len(frame) + 1, np.int64), np.empty(len(frame) + 1, np.int64), 0
    for row in range(len(frame)):
        number = frame[row] * slots + slot[row]
        if not count or numbers[count - 1] != number:
            numbers[count], firsts[count], count = number, row, count + 1
    numbers[count], firsts[count] = 2**62, len(frame)
    in_slot, following, at = np.full(count + 1, -1), np.empty(len(sender), np.int64), 0
    for loss in range(len(sender)):
        number = lost_frame[loss] * slots + lost_slot[loss]
        if number < numbers[at] or number > numbers[min(at + slots, count)]:
            at = np.searchsorted(numbers[:count], number)
        while numbers[at] < number:
            at += 1
        if numbers[at] == number:
            following[loss], in_slot[at] = in_slot[at], loss
    first_loss, by_sender = np.empty(len(frame), np.int64), np.full(relays, -1)
    for at in range(count):
        for row in range(firsts[at], firsts[at + 1]):
            by_sender[relay[row]] = -1
        loss = in_slot[at]
        while loss >= 0:
            then = following[loss]
            following[loss], by_sender[sender[loss]] = by_sender[sender[loss]], loss
            loss = then
        for row in range(firsts[at], firsts[at + 1]):
            first_loss[row] = by_sender[relay[row]]
    return first_loss, following
