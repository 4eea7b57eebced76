"""Reading a Parquet table in frame order and bounded memory, however it was split, ordered or typed."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lanterncast.model.errors import UserError
from lanterncast.record.tables import COLUMNS, COVER_LAYERS, DELAY_COLUMNS, MAX_COVERS, Name, Table
from lanterncast.tools.audit.spans import FOREVER, Span

WINDOW_ROWS = 500_000
WINDOW_FRAMES = 1000
BLOCK_FRAMES = 100_000
"""The frames that have rows are listed for so many at a time."""
MAX_CACHED_ROWS = 3_000_000
OPTIONAL_COLUMNS = ("seq_from", "slots", "shows")

Ints = NDArray[np.int64]
Rows = dict[str, Ints]
"""Columns by name. Null is -1. `covers` is as the writer takes it, or 0 where no packet can be meant."""


def pick(rows: Rows, which: NDArray[np.bool_] | Ints | slice) -> Rows:
    return {name: column[which] for name, column in rows.items()}


def files_to_read(folder: Path) -> list[Path]:
    """A file is renamed as it grows, so a backup that was made twice has it twice. The later one counts."""
    paths = sorted(folder.rglob("[!.]*.parquet"))
    namesakes: dict[tuple[Path, str, int], list[tuple[Name, Path]]] = defaultdict(list)
    for path in paths:
        if name := Name.of(path):
            namesakes[path.parent, name.part, name.number].append((name, path))
    outgrown = {
        path
        for files in namesakes.values()
        for (early, path), (late, _) in permutations(files, 2)
        if late.first_frame <= early.first_frame and early.last_frame <= late.last_frame
    }
    return [path for path in paths if path not in outgrown]


class _Group(NamedTuple):
    """One row group of one file."""

    path: Path
    number: int
    first_frame: int
    last_frame: int


class TableReader:
    def __init__(self, directory: Path, table: Table, cut_short: bool = False) -> None:
        self.damaged_from = FOREVER
        """In a record that was cut short, the first frame of any file that cannot be read."""
        self._names = list(COLUMNS[table])
        self._last = DELAY_COLUMNS[table][0] if table in DELAY_COLUMNS else None
        self._covers = 0
        """The width of `covers`, which costs nothing in a record without it."""
        self._groups: list[_Group] = []
        self._cache: dict[_Group, Rows] = {}
        for path in files_to_read(directory / table):
            try:
                with _opened(path) as file:
                    self._covers = MAX_COVERS if "covers" in file.schema_arrow.names else self._covers
                    for number in range(file.num_row_groups):
                        if len(frames := _frames(file, number)):
                            self._groups.append(_Group(path, number, int(frames.min()), int(frames.max())))
            except UserError:
                if not cut_short or (name := Name.of(path)) is None:
                    raise
                self.damaged_from = min(self.damaged_from, name.first_frame)
        self.end = max((group.last_frame for group in self._groups), default=-1) + 1

    def frames(self, start: int = 0, end: int = FOREVER) -> Iterator[tuple[Ints, Ints]]:
        """Those of these frames that have a row, and their numbers of rows, a block at a time."""
        while groups := [
            g for g in self._groups if start <= g.last_frame and max(start, g.first_frame) < end
        ]:
            start = max(start, min(group.first_frame for group in groups))
            counts = np.zeros(min(end - start, BLOCK_FRAMES), np.int64)
            for group in (group for group in groups if group.first_frame < start + len(counts)):
                with _opened(group.path) as file:
                    at = _frames(file, group.number) - start
                counts += np.bincount(at[(at >= 0) & (at < len(counts))], minlength=len(counts))
            if counts.any():
                yield start + np.flatnonzero(counts), counts[counts > 0]
            start += len(counts)

    def windows(self, first_frame: int, end_frame: int) -> Iterator[Span]:
        """Consecutive spans, each with a modest number of rows, that cover all rows of these frames."""
        begun = False
        for frames, counts in self.frames(first_frame, end_frame):
            totals, at = np.cumsum(counts), 0
            while at < len(frames):
                if begun:
                    yield first_frame, int(frames[at])
                    first_frame = int(frames[at])
                full = int(np.searchsorted(totals, totals[at] + WINDOW_ROWS, side="right"))
                at, begun = min(full, at + WINDOW_FRAMES), True
        if begun:
            yield first_frame, min(self.end, end_frame)

    def read(self, start: int = 0, end: int = FOREVER) -> Rows:
        """The rows of these frames, in the files' order. Fastest if successive calls move forward."""
        parts = [dict.fromkeys(self._names, np.empty(0, np.int64)) | self._null(0)]
        cache, self._cache, cached_rows = self._cache, {}, 0
        for group in self._groups:
            if group.first_frame < end and start <= group.last_frame:
                rows = cache.pop(group, None) or self._load(group)
                if group.last_frame >= end and cached_rows < MAX_CACHED_ROWS:
                    self._cache[group] = rows
                    cached_rows += len(rows["frame"])
                whole = start <= group.first_frame and group.last_frame < end
                parts.append(rows if whole else pick(rows, (start <= rows["frame"]) & (rows["frame"] < end)))
        return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}

    def _load(self, group: _Group) -> Rows:
        with _opened(group.path) as file:
            more = [name for name in file.schema_arrow.names if name == self._last]
            rows = _read(file, group.number, self._names + more)
        return rows if more else rows | self._null(len(rows["frame"]))

    def _null(self, count: int) -> Rows:
        shape = (count, self._covers) if self._last == "covers" else (count,)
        return {self._last: np.full(shape, -1)} if self._last else {}


def _frames(file: pq.ParquetFile, group: int) -> Ints:
    frames = _read(file, group, ["frame"])["frame"]
    if len(frames) and not 0 <= frames.min() <= frames.max() < FOREVER:
        raise ValueError(f"a frame is null or outside 0 to {FOREVER - 1}")
    return frames


@contextmanager
def _opened(path: Path) -> Iterator[pq.ParquetFile]:
    try:
        with pq.ParquetFile(path) as file:
            yield file
    except (pa.ArrowException, OSError, ValueError, TypeError) as error:
        raise UserError(f"{path}: damaged table: {' '.join(str(error).split())}") from error


def _read(file: pq.ParquetFile, group: int, names: Sequence[str]) -> Rows:
    present = [name for name in names if name in file.schema_arrow.names]
    for name in names:
        if name not in present and name not in OPTIONAL_COLUMNS:
            raise ValueError(f"it has no column {name!r}")
    table = file.read_row_group(group, columns=present, use_threads=False)
    found = {name: (_covers if name == "covers" else _ints)(table[name]) for name in present}
    return {name: found[name] if name in found else np.full(len(table), -1) for name in names}


def _covers(column: pa.ChunkedArray) -> Ints:
    covers = np.full((len(column), MAX_COVERS), -1)
    if column.null_count == len(column):
        return covers
    counts, pairs = _ints(pc.list_value_length(column)).clip(0), pc.list_flatten(column)
    numbers = _ints(pc.list_flatten(pairs))
    if np.any(_ints(pc.list_value_length(pairs)) != 2):
        raise ValueError("an item of 'covers' is not a layer and a seq")
    layer, seq = numbers[::2], numbers[1::2]
    possible = (layer > 0) & (layer < COVER_LAYERS) & (seq >= 0) & (seq < 2**63 // COVER_LAYERS)
    row = np.repeat(np.arange(len(counts)), counts)
    place = np.arange(len(row)) - (counts.cumsum() - counts)[row]
    covers[row, place.clip(max=MAX_COVERS - 1)] = np.where(possible, seq * COVER_LAYERS + layer, 0)
    covers[counts > MAX_COVERS] = 0
    return covers


def _ints(column: pa.ChunkedArray) -> Ints:
    if pa.types.is_floating(column.type):  # what pandas makes of integers with nulls
        values = np.nan_to_num(column.to_numpy().astype(np.float64), nan=-1)
        return np.asarray(values.clip(-(2.0**62), 2.0**62).round(), np.int64)
    return np.asarray(column.cast(pa.int64(), safe=False).fill_null(-1).to_numpy(), np.int64)
