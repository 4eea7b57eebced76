"""What the head-end put into the stream. A long run has too many pictures to hold, so they come in parts."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import lru_cache
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.tools.audit.findings import Clause, Findings, Found
from lanterncast.tools.audit.shelf import BlobShelf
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


class _Part(NamedTuple):
    span: Span
    rows: int
    """Of the table, up to its end."""
    place: tuple[int, int]
    keys: Ints
    """By layer, the lowest and then the highest of its packets."""
    last_row: Rows
    last_seqs: dict[int, int]
    unbroken: int
    frames: int
    """How many of its pictures closely followed another, and their gaps together."""
    impossible: Found | None
    repeats: tuple[tuple[int, int, str], ...]


class Footage:
    """All the pictures of a record. It checks them once, and keeps the parts on a shelf."""

    def __init__(
        self,
        table: TableReader,
        mesh: Mesh,
        findings: Findings,
        delay_frames: int = 0,
        earlier: "Footage | None" = None,
    ) -> None:
        """What is `earlier`, from when the table was shorter, spares it the parts that are as they were."""
        self.late_frames = delay_frames or mesh.radio.frames(LATE_S)
        """A picture that takes longer from the encoder to a relay is missing."""
        self.gap_frames = mesh.radio.frames(GAP_S)
        self._table, self._mesh = table, mesh
        self._rows, self._pictures = lru_cache(PARTS_KEPT)(self._read), lru_cache(PARTS_KEPT)(self._unshelve)
        self._none = self._read((0, 0))
        self.none = Pictures.of(self._none, mesh, self._none)
        self._shelf: BlobShelf = earlier._shelf if earlier else BlobShelf()
        parts = earlier._parts[:-1] if earlier else []
        is_same = parts and table.count(parts[-1].span[1]) == parts[-1].rows
        self._parts: list[_Part] = parts if is_same else []
        self._shelf.cut_back(self._parts[-1].place[1] if self._parts else 0)
        for span in table.windows(self._parts[-1].span[1] if self._parts else 0, FOREVER):
            self._parts.append(self._check(span))
        self._spans = [part.span for part in self._parts]
        keys = np.array([part.keys for part in self._parts], np.int64).reshape(-1, 2, len(mesh.layers) + 1)
        self._lowest, self._highest = keys[:, 0], keys[:, 1]
        findings.take(next((part.impossible for part in self._parts if part.impossible), Found()))
        for _, frame, what in sorted(
            (each for part in self._parts for each in part.repeats), key=itemgetter(0)
        ):
            findings.add(Clause.SEQ_REPEATS, frame, None, what)
        unbroken, frames = (
            sum(part.unbroken for part in self._parts),
            sum(part.frames for part in self._parts),
        )
        self.interval_frames = -(-frames // unbroken) if unbroken else 1
        """How long after one picture the next is due."""

    def _check(self, span: Span) -> _Part:
        before, last_seqs = (
            (self._parts[-1].last_row, dict(self._parts[-1].last_seqs)) if self._parts else (self._none, {})
        )
        rows = self._keyed(read := self._table.read(*span), findings := Findings(self._mesh))
        keys = np.zeros((2, len(self._mesh.layers) + 1), np.int64)
        keys[0] = NO_KEY
        np.minimum.at(keys[0], rows["layer"], rows["first_key"])
        np.maximum.at(keys[1], rows["layer"], rows["last_key"])
        pictures, repeats = Pictures.of(rows, self._mesh, before), tuple(_repeats(rows, last_seqs))
        last = (
            {name: rows[name][-1:].copy() for name in ("frame", "picture")} if len(rows["frame"]) else before
        )
        return _Part(
            span,
            (self._parts[-1].rows if self._parts else 0) + len(read["frame"]),
            self._shelf.add(np.column_stack(pictures).T.tobytes()),
            keys,
            last,
            last_seqs,
            int(pictures.unbroken.sum()),
            int(pictures.gap[pictures.unbroken].sum()),
            findings.found() if findings.counts else None,
            repeats,
        )

    def _unshelve(self, part: int) -> Pictures:
        widths = [int(np.prod(table.shape[1:])) for table in self.none]
        lines = np.frombuffer(self._shelf.get(self._parts[part].place), np.int64).reshape(sum(widths), -1)
        tables = zip(np.split(lines, np.cumsum(widths)[:-1]), self.none, strict=True)
        return Pictures._make(
            own.T.reshape(-1, *like.shape[1:]).astype(like.dtype, "C") for own, like in tables
        )

    def parts(self, start: int = 0, end: int = FOREVER) -> Iterator[Pictures]:
        """The pictures that left the encoder in these frames, a modest number at a time."""
        for part in range(self._parts_before(start), bisect_left(self._spans, (end,))):
            if len((pictures := self._pictures(part).during(start, end)).frame):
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

    def _read(self, span: Span) -> Rows:
        return self._keyed(self._table.read(*span), Findings(self._mesh))

    def _keyed(self, rows: Rows, findings: Findings) -> Rows:
        """Returns the rows of video, sorted, and with the keys of their packets."""
        rows = within(rows, {"layer": len(self._mesh.layers) + 1}, "pictures", findings)
        rows = pick(rows, rows["layer"] > 0)
        rows = pick(rows, np.lexsort((rows["layer"], rows["picture"], rows["frame"])))
        keys = {f"{end}_key": packet_keys(rows["layer"], rows[f"{end}_seq"]) for end in ("first", "last")}
        return rows | keys


def _repeats(rows: Rows, last_seqs: dict[int, int]) -> Iterator[tuple[int, int, str]]:
    """Neighbouring pictures may share one packet, but a layer's numbers never go back from `last_seqs`."""
    for layer in np.unique(rows["layer"]).tolist():
        own = pick(rows, rows["layer"] == layer)
        used = np.append(last_seqs.get(layer, own["first_seq"][0]), own["last_seq"])
        last_seqs[layer] = int(used[-1])
        for at in np.flatnonzero(own["first_seq"] < used[:-1]):
            what = (
                f"picture {own['picture'][at]} starts layer {layer} at seq {own['first_seq'][at]},"
                f" after seq {used[at]} had been used"
            )
            yield layer, own["frame"][at], what
