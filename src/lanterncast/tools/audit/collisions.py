"""No two interfering relays send in one slot, or overlap in true time."""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import reverse_cuthill_mckee

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import Sent

MAX_ERROR_NS = 2**58

START_NS, SLOT_NUMBER, RELAY = range(3)
"""The lines of a table of transmissions. A slot's number counts from the first slot of frame 0."""


class CollisionCheck:
    def __init__(self, mesh: Mesh, findings: Findings) -> None:
        self._mesh, self._findings = mesh, findings
        radio = mesh.radio
        self._lasts_ns = round(radio.frame_ns / radio.slots - radio.guard_us * 1000)
        self._slot_starts_ns = np.round(np.arange(radio.slots) * radio.frame_ns / radio.slots).astype(
            np.int64
        )
        self._interferes, self._earlier = _interference_bits(mesh), np.empty((3, 0), np.int64)
        self._words = _interference_words(mesh)

    def take_mesh(self, mesh: Mesh) -> None:
        """Its interference counts from now on."""
        if mesh is not self._mesh:
            self._mesh, self._interferes = mesh, _interference_bits(mesh)
            self._words = _interference_words(mesh)

    def check(self, sent: Sent) -> NDArray[np.bool_]:
        """Returns whether each of these transmissions collided with one of them, or with an earlier one."""
        radio, collided = self._mesh.radio, np.zeros(len(sent.frame), np.bool_)
        if len(rows := _crowded(sent.frame, sent.slot, sent.relay, *self._words)):
            collided[rows] = self._search(self._table(sent, rows), by_slot=True)
        # Pairs in one slot are done. Any other overlap needs two errors that differ by more than the guard.
        earlier, self._earlier = self._earlier, self._table(sent, slice(None))
        still_on_air = earlier[:, earlier[START_NS] + self._lasts_ns > self._earlier[START_NS].min()]
        if still_on_air.size or np.ptp(sent.error_ns) >= radio.guard_us * 1000 - 2:
            table = np.concatenate([still_on_air, self._earlier], axis=1)
            order = np.argsort(table[START_NS])
            rows = order[self._search(table.take(order, axis=1), False, sent.frame[0] * radio.slots)]
            rows -= still_on_air.shape[1]
            collided[rows[rows >= 0]] = True
        return collided

    def _table(self, sent: Sent, rows: Ints | slice) -> Ints:
        radio, frame, slot = self._mesh.radio, sent.frame[rows], sent.slot[rows]
        start_ns = frame * radio.frame_ns + self._slot_starts_ns[slot]
        start_ns += sent.error_ns[rows].clip(-MAX_ERROR_NS, MAX_ERROR_NS)
        return np.stack([start_ns, frame * radio.slots + slot, sent.relay[rows]])

    def _search(self, table: Ints, by_slot: bool, new_from: int = 0) -> NDArray[np.bool_]:
        key, reach = (table[SLOT_NUMBER], 1) if by_slot else (table[START_NS], self._lasts_ns)
        collided, lines = np.zeros(len(key), np.bool_), (key, table[SLOT_NUMBER], table[RELAY])
        examples = np.zeros((self._findings.room(Clause.COLLISION), 2), np.int64)
        count = _pairs(lines, reach, self._interferes, by_slot, new_from, examples, collided)
        for first, second in examples[:count]:
            self._describe(*table[:, first].tolist(), *table[:, second].tolist())
        if count > len(examples):
            self._findings.counts[Clause.COLLISION] += count - len(examples)
        return collided

    def _describe(
        self, start_ns: int, number: int, relay: int, next_ns: int, its_number: int, other: int
    ) -> None:
        frame, slot = divmod(number, self._mesh.radio.slots)
        its_frame, its_slot = divmod(its_number, self._mesh.radio.slots)
        name = self._mesh.relays[other].id
        if number != its_number:
            overlap_us = (start_ns + self._lasts_ns - next_ns) / 1000
            what = (
                f"slot {slot} overlapped {name}'s slot {its_slot} of frame {its_frame} by {overlap_us:.1f} µs"
            )
        elif relay == other:
            what = f"sent twice in slot {slot}"
        else:
            what = f"sent in slot {slot}, as did its interferer {name}"
        self._findings.add(Clause.COLLISION, frame, relay, what)


def _interference_bits(mesh: Mesh) -> NDArray[np.uint8]:
    pairs, size = mesh.interference.tocoo(), len(mesh.relays)
    bits = np.zeros((size, -(-size // 8)), np.uint8)
    np.bitwise_or.at(bits, (pairs.row, pairs.col // 8), (1 << pairs.col % 8).astype(np.uint8))
    return bits


def _interference_words(mesh: Mesh) -> tuple[Ints, Ints, Ints, NDArray[np.uint64]]:
    """Numbers the relays so that interferers are close, and lists the few 64-bit words that hold each one's.

    Returns each relay's number, where its words begin, their positions, and their bits. They include itself.
    """
    size, pairs = len(mesh.relays), mesh.interference.tocoo()
    number, width = np.argsort(reverse_cuthill_mckee(mesh.interference, True)), size // 64 + 1
    relay, other = np.append(pairs.row, range(size)), number[np.append(pairs.col, range(size))]
    words = np.zeros((size, width), np.uint64)
    np.bitwise_or.at(words, (relay, other // 64), np.uint64(1) << (other % 64).astype(np.uint64))
    relay, position = np.nonzero(words)
    return number, np.searchsorted(relay, range(size + 1)), position.copy(), words[relay, position]


@native
def _crowded(
    frame: Ints, slot: Ints, relay: Ints, number: Ints, starts: Ints, position: Ints, bits: NDArray[np.uint64]
) -> Ints:
    """Returns the rows of each slot in which any two interfere. It takes a few steps a row, in any city."""
    sending, found, count = np.zeros(len(number) // 64 + 1, np.uint64), np.empty(len(frame), np.int64), 0
    first = 0
    while first < len(frame):
        end, clash = first, np.uint64(0)
        while end < len(frame) and slot[end] == slot[first] and frame[end] == frame[first]:
            for word in range(starts[relay[end]], starts[relay[end] + 1]):
                clash |= sending[position[word]] & bits[word]
            sending[number[relay[end]] >> 6] |= np.uint64(1) << np.uint64(number[relay[end]] & 63)
            end += 1
        for row in range(first, end):
            sending[number[relay[row]] >> 6] = 0
            if clash:
                found[count], count = row, count + 1
        first = end
    return found[:count]


@native
def _pairs(
    lines: tuple[Ints, Ints, Ints],
    reach: int,
    interferes: NDArray[np.uint8],
    same_slot: bool,
    new_from: int,
    examples: Ints,
    collided: NDArray[np.bool_],
) -> int:
    """Counts and marks interfering pairs whose sorted keys are less than `reach` apart, and lists a few.

    Only pairs in one slot count, or only the others; and one of the two must be in slot `new_from` or later.
    """
    count, (key, slot_number, relay) = 0, lines
    for first in range(len(key)):
        bits = interferes[relay[first]]
        for second in range(first + 1, len(key)):
            if key[second] - key[first] >= reach:
                break
            other = relay[second]
            if (
                (bits[other >> 3] >> (other & 7) & 1 or (same_slot and other == relay[first]))
                and (slot_number[first] == slot_number[second]) == same_slot
                and max(slot_number[first], slot_number[second]) >= new_from
            ):
                if count < len(examples):
                    examples[count, 0], examples[count, 1] = first, second
                count, collided[first], collided[second] = count + 1, True, True
    return count
