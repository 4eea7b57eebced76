"""What each radio has heard since its relay last woke."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.mac import radio
from lanterncast.model.mesh import Mesh
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.layout import (
    HEARD_BYTES,
    INBOX_BYTES,
    INBOX_CLOCK,
    INBOX_HEARD,
    INBOX_LEAD,
    INBOX_RUNS,
    NOTE_ADDRESSEE,
    NOTE_BYTES,
    NOTE_OPENING,
    NOTE_TAG,
    RUN_BYTES,
    RUN_FORWARDED,
    RUN_LAYER,
    RUN_SENDER,
    RUN_SEQ,
    RUN_SIZE,
)
from lanterncast.testbed.air.octets import Octets, copy, read, write
from lanterncast.testbed.air.payloads import Payloads, cell_of

HEARD, NOTES, VIDEO = range(3)
"""The parts of an inbox, as columns of `Inboxes.used`."""
REMEMBERED_NOTES = 127
CLOCK_GRAIN_NS = 100_000
"""The reading that comes with a wake is too coarse to take true time from."""


class Inboxes(NamedTuple):
    """A row for each relay that this replica owns. A part that is full drops what else arrives."""

    row: NDArray[np.int32]
    """For every relay: its row, or -1."""
    used: NDArray[np.int32]
    urgent: NDArray[np.bool_]
    echoes: NDArray[np.int64]
    """The openings of recent notes to everyone, each at a place that its value decides."""
    heard: Octets
    notes: Octets
    video: NDArray[np.int64]
    """Layer, forwarded, sender and seq."""


def new_inboxes(mesh: Mesh, owned: NDArray[np.int64]) -> Inboxes:
    row = np.full(len(mesh.relays), -1, np.int32)
    row[owned] = np.arange(len(owned))
    most_heard = 6 * mesh.radio.slots
    return Inboxes(
        row,
        np.zeros((len(owned), 3), np.int32),
        np.zeros(len(owned), np.bool_),
        np.zeros((len(owned), REMEMBERED_NOTES), np.int64),
        np.zeros((len(owned), 2 * (max(map(len, mesh.neighbours)) + 1) * HEARD_BYTES), np.uint8),
        np.zeros((len(owned), mesh.radio.slots * mesh.radio.slot_bytes), np.uint8),
        np.zeros((len(owned), most_heard, 4), np.int64),
    )


@native_borrowing
def put_note(inboxes: Inboxes, row: int, note: Octets) -> None:
    used = inboxes.used[row, NOTES]
    if used + len(note) > inboxes.notes.shape[1]:
        return
    copy(inboxes.notes[row], used, note, 0, len(note))
    inboxes.used[row, NOTES] += len(note)
    if read(note, 0, NOTE_ADDRESSEE) == radio.EVERYONE and len(note) >= NOTE_BYTES + radio.ECHO_BYTES:
        opening = read(note, NOTE_BYTES, NOTE_OPENING)
        if inboxes.echoes[row, opening % REMEMBERED_NOTES] == opening:
            return
        inboxes.echoes[row, opening % REMEMBERED_NOTES] = opening
    inboxes.urgent[row] |= read(note, 0, NOTE_TAG) >> radio.NOTE_LENGTH_BITS < radio.WAKING_KINDS


@native_borrowing
def half_full(inboxes: Inboxes, row: int) -> bool:
    return bool(
        2 * inboxes.used[row, HEARD] > inboxes.heard.shape[1]
        or 2 * inboxes.used[row, NOTES] > inboxes.notes.shape[1]
        or 2 * inboxes.used[row, VIDEO] > inboxes.video.shape[1]
    )


@native_borrowing
def most_bytes(inboxes: Inboxes, rows: NDArray[np.int64], payload_bytes: int) -> int:
    """That these rows' inboxes can take together."""
    size = 0
    for row in rows:
        size += INBOX_BYTES + inboxes.used[row, HEARD] + inboxes.used[row, NOTES]
        size += inboxes.used[row, VIDEO] * (RUN_BYTES + payload_bytes)
    return size


@native_borrowing
def empty_inboxes(
    inboxes: Inboxes,
    payloads: Payloads,
    rows: NDArray[np.int64],
    clock_ns: NDArray[np.int64],
    lead: int,
    out: Octets,
    ends: NDArray[np.int64],
) -> None:
    """Writes these rows' inboxes into `out`, one after another, and where each ends into `ends`."""
    at = 0
    for k, row in enumerate(rows):
        head, heard, notes, runs = at, inboxes.used[row, HEARD], inboxes.used[row, NOTES], 0
        copy(out, head + INBOX_BYTES, inboxes.heard[row], 0, heard)
        at += INBOX_BYTES + heard
        for layer in range(1, len(payloads.seq) // payloads.ring + 1):
            at, added = _write_runs(inboxes.video[row, : inboxes.used[row, VIDEO]], layer, payloads, out, at)
            runs += added
        copy(out, at, inboxes.notes[row], 0, notes)
        at += notes
        write(out, head, INBOX_CLOCK, clock_ns[k] // CLOCK_GRAIN_NS * CLOCK_GRAIN_NS)
        write(out, head, INBOX_HEARD, heard // HEARD_BYTES)
        write(out, head, INBOX_RUNS, runs)
        write(out, head, INBOX_LEAD, lead)
        for part in range(3):
            inboxes.used[row, part] = 0
        inboxes.urgent[row], ends[k] = False, at


@native_borrowing
def _write_runs(
    video: NDArray[np.int64], layer: int, payloads: Payloads, out: Octets, at: int
) -> tuple[int, int]:
    runs = run_at = 0
    continues = (-1, -1)
    for packet in range(len(video)):
        forwarded, seq = video[packet, 1], video[packet, 3]
        if video[packet, 0] != layer:
            continue
        cell = cell_of(payloads.ring, layer, seq)
        if payloads.seq[cell] != seq:
            continue
        size = payloads.length[cell]
        if continues != (seq, forwarded):
            runs, run_at, at = runs + 1, at, at + RUN_BYTES
            write(out, run_at, RUN_LAYER, layer)
            write(out, run_at, RUN_FORWARDED, forwarded)
            write(out, run_at, RUN_SENDER, video[packet, 2])
            write(out, run_at, RUN_SEQ, seq)
        copy(out, at, payloads.data[cell], 0, size)
        at += size
        write(out, run_at, RUN_SIZE, at - run_at - RUN_BYTES)
        continues = (seq + 1 if size == payloads.data.shape[1] else -1, forwarded)
    return at, runs
