"""No two interfering relays send in one slot, or overlap in true time."""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import Sent

MAX_ERROR_NS = 2**58
RELAYS_PER_THREAD = 1200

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

    def take_mesh(self, mesh: Mesh) -> None:
        """Its interference counts from now on."""
        if mesh is not self._mesh:
            self._mesh, self._interferes = mesh, _interference_bits(mesh)

    def check(self, sent: Sent) -> NDArray[np.bool_]:
        """Returns whether each of these transmissions collided with one of them, or with an earlier one."""
        radio = self._mesh.radio
        start_ns = sent.frame * radio.frame_ns + self._slot_starts_ns[sent.slot]
        start_ns += sent.error_ns.clip(-MAX_ERROR_NS, MAX_ERROR_NS)
        table = np.stack([start_ns, sent.frame * radio.slots + sent.slot, sent.relay])
        collided = self._search(table, by_slot=True)
        # Pairs in one slot are done. Any other overlap needs two errors that differ by more than the guard.
        still_on_air = self._earlier[:, self._earlier[START_NS] + self._lasts_ns > start_ns.min()]
        self._earlier = table
        if still_on_air.size or np.ptp(sent.error_ns) >= radio.guard_us * 1000 - 2:
            table = np.concatenate([still_on_air, table], axis=1)
            order = np.argsort(table[START_NS])
            rows = order[self._search(table.take(order, axis=1), False, sent.frame[0] * radio.slots)]
            rows -= still_on_air.shape[1]
            collided[rows[rows >= 0]] = True
        return collided

    def _search(self, table: Ints, by_slot: bool, new_from: int = 0) -> NDArray[np.bool_]:
        def among(firsts: tuple[int, int]) -> tuple[int, Ints]:
            examples = np.zeros((room, 2), np.int64)
            lines = key, table[SLOT_NUMBER], table[RELAY]
            count = _pairs(lines, firsts, reach, self._interferes, by_slot, new_from, examples, collided)
            return count, examples[:count]

        key, reach = (table[SLOT_NUMBER], 1) if by_slot else (table[START_NS], self._lasts_ns)
        room, collided = self._findings.room(Clause.COLLISION), np.zeros(len(key), np.bool_)
        parts = 1 + len(self._mesh.relays) // RELAYS_PER_THREAD
        with ThreadPoolExecutor(parts) as threads:
            found = list(
                (threads.map if parts > 1 else map)(
                    among, pairwise(len(key) * part // parts for part in range(parts + 1))
                )
            )
        examples = np.concatenate([examples for _, examples in found])[:room]
        for first, second in examples:
            self._describe(*table[:, first].tolist(), *table[:, second].tolist())
        if more := sum(count for count, _ in found) - len(examples):
            self._findings.counts[Clause.COLLISION] += more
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


@native
def _pairs(
    lines: tuple[Ints, Ints, Ints],
    firsts: tuple[int, int],
    reach: int,
    interferes: NDArray[np.uint8],
    same_slot: bool,
    new_from: int,
    examples: Ints,
    collided: NDArray[np.bool_],
) -> int:
    """Counts and marks interfering pairs whose sorted keys are less than `reach` apart, and lists a few.

    Only pairs in one slot count, or only the others; and one of the two must be in slot `new_from` or later.
    The earlier of the two must be in the range `firsts`.
    """
    count, (key, slot_number, relay) = 0, lines
    for first in range(firsts[0], firsts[1]):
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
