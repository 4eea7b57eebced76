"""What the head-end put into the stream. A long run has too many pictures to hold, so they come in parts."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.spans import FOREVER, Span
from lanterncast.tools.audit.tables import Ints, Rows, TableReader, pick
from lanterncast.tools.audit.window import within

LATE_S = 1.0
"""A relay may take this long to report a break. In a record with no delay, a later picture is missing."""
GAP_S = 0.3
"""Pictures that leave the encoder further apart than this have a break between them."""

SEQ_BITS = 58
MAX_SEQ = (1 << SEQ_BITS) - 1
NO_KEY = 2**63 - 1
PARTS_KEPT = 4


def packet_keys(layer: Ints, seq: Ints) -> Ints:
    """One number for each packet of any layer. A layer's consecutive packets get consecutive numbers."""
    return np.asarray(layer << SEQ_BITS | seq.clip(0, MAX_SEQ))


class Pictures(NamedTuple):
    """Tables with a line for each of some pictures, oldest first, and a column for each layer."""

    frame: Ints
    number: Ints
    gap: Ints
    """Frames since the picture before it in the record."""
    follows: NDArray[np.bool_]
    """Whether that is the one from which it was predicted."""
    unbroken: NDArray[np.bool_]
    """Whether it also followed that one soon enough."""
    shows: Ints
    """A `Shows`, or -1 if the record does not say."""
    first_key: Ints
    """0 where the picture lacks the layer."""
    last_key: Ints
    keyframe: NDArray[np.bool_]
    slots: Ints
    """The size for which each was encoded, or less than 1 if the record does not say."""
    bytes: Ints

    @staticmethod
    def of(rows: Rows, mesh: Mesh, before: Rows) -> "Pictures":
        """From sorted rows. `before` has the one row that precedes them, or none."""
        begins = (np.diff(rows["frame"], prepend=-1) != 0) | (np.diff(rows["picture"], prepend=-1) != 0)
        heads = pick(rows, begins)
        before = before if len(before["frame"]) else pick(heads, slice(1))
        gap, step = (np.diff(heads[name], prepend=before[name]) for name in ("frame", "picture"))
        cell = (np.cumsum(begins) - 1, rows["layer"] - 1)

        def by_layer(column: Ints) -> Ints:
            table = np.zeros((len(gap), len(mesh.layers)), np.int64)
            table[cell] = column
            return table

        return Pictures(
            frame=heads["frame"],
            number=heads["picture"],
            gap=gap,
            follows=step == 1,
            unbroken=(step == 1) & (gap <= mesh.radio.frames(GAP_S)),
            shows=heads["shows"],
            first_key=by_layer(rows["first_key"]),
            last_key=by_layer(rows["last_key"]),
            keyframe=by_layer(rows["keyframe"]) > 0,
            slots=by_layer(rows["slots"]),
            bytes=by_layer(rows["bytes"].clip(0)),
        )

    def during(self, start: int, end: int) -> "Pictures":
        return self.some(slice(*np.searchsorted(self.frame, (start, end))))

    def some(self, which: slice) -> "Pictures":
        return Pictures._make(table[which] for table in self)

    def then(self, *later: "Pictures") -> "Pictures":
        return Pictures._make(map(np.concatenate, zip(self, *later, strict=True)))


class Footage:
    """All the pictures of a record. It checks them once, and reads each part again when asked for it."""

    def __init__(self, table: TableReader, mesh: Mesh, findings: Findings, delay_frames: int = 0) -> None:
        self.late_frames = delay_frames or mesh.radio.frames(LATE_S)
        """A picture that takes longer from the encoder to a relay is missing."""
        self.gap_frames = mesh.radio.frames(GAP_S)
        self._table, self._mesh = table, mesh
        self._rows = lru_cache(PARTS_KEPT)(self._read)
        self._spans = list(table.windows(0, FOREVER))
        self._before = [self._read((0, 0))]
        """For each part, the row that precedes it, if any does."""
        self.none = Pictures.of(self._before[0], mesh, self._before[0])
        shape = (len(self._spans), len(mesh.layers) + 1)
        self._lowest, self._highest = np.full(shape, NO_KEY), np.zeros(shape, np.int64)
        """By part and layer, the range of its packets' keys."""
        impossible, seqs, unbroken, frames = findings.counts[Clause.IMPOSSIBLE_ROW], _SeqCheck(), 0, 0
        for part, span in enumerate(self._spans):
            reported = findings.counts[Clause.IMPOSSIBLE_ROW] > impossible
            rows, before = self._read(span, None if reported else findings), self._before[part]
            self._before.append(pick(rows, np.array([-1])) if len(rows["frame"]) else before)
            np.minimum.at(self._lowest[part], rows["layer"], rows["first_key"])
            np.maximum.at(self._highest[part], rows["layer"], rows["last_key"])
            seqs.check(rows)
            pictures = Pictures.of(rows, mesh, before)
            unbroken += int(pictures.unbroken.sum())
            frames += int(pictures.gap[pictures.unbroken].sum())
        seqs.report(findings)
        self.interval_frames = -(-frames // unbroken) if unbroken else 1
        """How long after one picture the next is due."""

    def parts(self, start: int = 0, end: int = FOREVER) -> Iterator[Pictures]:
        """The pictures that left the encoder in these frames, a modest number at a time."""
        for part in range(self._parts_before(start), bisect_left(self._spans, (end,))):
            pictures = Pictures.of(self._rows(self._spans[part]), self._mesh, self._before[part])
            if len((pictures := pictures.during(start, end)).frame):
                yield pictures

    def existed(self, key: Ints, frame: Ints) -> NDArray[np.bool_]:
        """Whether each packet held part of a picture that had left the encoder by that frame.

        A packet belongs to the picture that ends with it or soonest after it; of two, to the earlier.
        """
        existed, soonest = np.zeros(len(key), np.bool_), np.full(len(key), NO_KEY)
        asked = np.sort(key)
        holds = np.searchsorted(asked, self._lowest) < np.searchsorted(asked, self._highest, side="right")
        for part in np.flatnonzero(holds.any(axis=1)):
            rows = self._rows(self._spans[part])
            order = np.argsort(rows["last_key"], kind="stable")
            at = np.searchsorted(rows["last_key"][order], key)
            first, last, left = (
                np.append(rows[name][order], NO_KEY)[at] for name in ("first_key", "last_key", "frame")
            )
            existed = np.where(last < soonest, (first <= key) & (left <= frame), existed)
            soonest = np.minimum(soonest, last)
        return existed

    def newest_keys(self, frame: int) -> Ints:
        """For each layer, the last packet of the pictures that left the encoder before `frame`."""
        over = self._parts_before(frame)
        rest = self.parts(self._spans[over - 1][1] if over else 0, frame)
        keys = np.concatenate([self._highest[:over, 1:], *(pictures.last_key for pictures in rest)])
        return np.asarray(keys.max(axis=0, initial=0))

    def first_keyframe(self, start: int, end: int) -> int:
        """The frame of the base layer's first within these frames, or else `end`."""
        frames = (frame for part in self.parts(start, end) for frame in part.frame[part.keyframe[:, 0]])
        return int(next(frames, end))

    def _parts_before(self, frame: int) -> int:
        """How many are over by then."""
        return bisect_right(self._spans, frame, key=lambda span: span[1])

    def _read(self, span: Span, findings: Findings | None = None) -> Rows:
        """The rows of video, sorted, and with the keys of their packets."""
        rows, limits = self._table.read(*span), {"layer": len(self._mesh.layers) + 1}
        rows = within(rows, limits, "pictures", findings or Findings(self._mesh))
        rows = pick(rows, rows["layer"] > 0)
        rows = pick(rows, np.lexsort((rows["layer"], rows["picture"], rows["frame"])))
        keys = {f"{end}_key": packet_keys(rows["layer"], rows[f"{end}_seq"]) for end in ("first", "last")}
        return rows | keys


class _SeqCheck:
    """Neighbouring pictures may share one packet, but a layer's numbers never go back."""

    def __init__(self) -> None:
        self._last_seq: dict[int, int] = {}
        self._repeats: list[tuple[int, int, str]] = []

    def check(self, rows: Rows) -> None:
        for layer in np.unique(rows["layer"]).tolist():
            own = pick(rows, rows["layer"] == layer)
            used = np.append(self._last_seq.get(layer, own["first_seq"][0]), own["last_seq"])
            self._last_seq[layer] = used[-1]
            for at in np.flatnonzero(own["first_seq"] < used[:-1]):
                what = (
                    f"picture {own['picture'][at]} starts layer {layer} at seq {own['first_seq'][at]},"
                    f" after seq {used[at]} had been used"
                )
                self._repeats.append((layer, own["frame"][at], what))

    def report(self, findings: Findings) -> None:
        """The base layer first."""
        for _, frame, what in sorted(self._repeats, key=lambda repeat: repeat[0]):
            findings.add(Clause.SEQ_REPEATS, frame, None, what)
