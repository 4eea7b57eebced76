"""Reading a Parquet table in frame order and bounded memory, however it was split, ordered or typed."""

import copy
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lanterncast.model.errors import UserError
from lanterncast.record.tables import COVER_LAYERS, DELAY_COLUMNS, MAX_COVERS, SCHEMAS, Name, Table
from lanterncast.tools.audit.spans import FOREVER, Span

WINDOW_ROWS = 500_000
WINDOW_FRAMES = 1000
BLOCK_FRAMES = 100_000
"""The frames that have rows are listed for so many at a time."""
MAX_CACHED_ROWS = 3_000_000
DENSE_ROWS = 50
"""A row group with so many rows a frame has its counts kept, which spares it a second reading."""
OPTIONAL_COLUMNS = ("seq_from", "slots", "shows")
XORS = "xors"

Ints = NDArray[np.int64]
Rows = dict[str, Ints]
"""Columns by name. Null is -1.

Few rows of `sent` are XORs, so its `covers` is only a line's number in `XORS`, which is not a column. That
line has the packets as the writer takes them, or 0 where no packet can be meant.
"""


def pick(rows: Rows, which: NDArray[np.bool_] | Ints | slice) -> Rows:
    return {name: column if name == XORS else column[which] for name, column in rows.items()}


def joined(parts: Sequence[Rows]) -> Rows:
    """Returns the rows of all these parts, in new arrays."""
    rows = {name: np.concatenate([part[name] for part in parts], dtype=np.int64) for name in parts[0]}
    first = lines = 0
    for part in parts if XORS in rows else ():
        if lines and len(part[XORS]):
            own = rows["covers"][first : first + len(part["covers"])]
            own[own >= 0] += lines
        first, lines = first + len(part["covers"]), lines + len(part[XORS])
    return rows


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


class _Source(NamedTuple):
    path: Path
    content: bytes | None = None
    """Of a file that is still being written anew, under another name each time."""


class _Group(NamedTuple):
    """One row group of one file."""

    source: _Source
    number: int
    first_frame: int
    last_frame: int
    rows: int
    is_sorted: bool
    counts: Ints | None
    """The rows of each of its frames, if it is dense."""

    @staticmethod
    def of(source: _Source, number: int, frames: Ints) -> "_Group":
        first, last = int(frames.min()), int(frames.max())
        is_sorted, counts = not np.any(frames[1:] < frames[:-1]), None
        if len(frames) >= DENSE_ROWS * (last + 1 - first):
            counts = np.diff(
                np.searchsorted(frames if is_sorted else np.sort(frames), range(first, last + 2))
            )
        return _Group(source, number, first, last, len(frames), is_sorted, counts)


class TableReader:
    def __init__(
        self, directory: Path, table: Table, cut_short: bool = False, earlier: "TableReader | None" = None
    ) -> None:
        """An `earlier` reader of a growing table spares this one the files that have not changed."""
        self.damaged_from = FOREVER
        """In a record that was cut short, the first frame of any file that cannot be read."""
        self._names = list(SCHEMAS[table])
        self._last = DELAY_COLUMNS[table][0] if table in DELAY_COLUMNS else None
        self._groups: list[_Group] = []
        self._cache: dict[int, Rows] = {}
        self._files: dict[tuple[Path, int, int], list[_Group]] = {}
        paths = files_to_read(directory / table)
        names = sorted((name, path) for path in paths if cut_short and (name := Name.of(path)))
        newest = set({name.part: path for name, path in names}.values())
        for path in paths:
            try:
                self._groups += self._index(path, path in newest, earlier._files if earlier else {})
            except UserError:
                if not cut_short or (name := Name.of(path)) is None:
                    raise
                self.damaged_from = min(self.damaged_from, name.first_frame)
        self._ranges = np.array([group[2:4] for group in self._groups], np.int64).reshape(-1, 2)
        self.end = int(self._ranges.max(initial=-1)) + 1

    def _index(
        self, path: Path, may_grow: bool, known: dict[tuple[Path, int, int], list[_Group]]
    ) -> list[_Group]:
        with _named_in_errors(path):
            status = path.stat()
            source, key = (
                _Source(path, path.read_bytes() if may_grow else None),
                (path, status.st_ino, status.st_size),
            )
        if (groups := known.get(key)) is None or may_grow:
            with _opened(source) as file:
                frames = ((number, _frames(file, number)) for number in range(file.num_row_groups))
                groups = [_Group.of(source, number, own) for number, own in frames if len(own)]
        if not may_grow:
            self._files[key] = groups
        return groups

    def twin(self) -> "TableReader":
        """Returns a reader with a cache of its own, for another thread or another place in the table."""
        twin = copy.copy(self)
        twin._cache = {}
        return twin

    def frames(self, start: int = 0, end: int = FOREVER) -> Iterator[tuple[Ints, Ints]]:
        """Those of these frames that have a row, and their numbers of rows, a block at a time."""
        return _counted([self], start, end)

    def count(self, end: int) -> int:
        """Returns the number of rows before this frame."""
        whole = sum(group.rows for group in self._groups if group.last_frame < end)
        divided = (
            self._groups[at] for at in self._touching(end, FOREVER) if self._groups[at].first_frame < end
        )
        return whole + sum(int((self._load(group)["frame"] < end).sum()) for group in divided)

    def windows(self, first_frame: int, end_frame: int) -> Iterator[Span]:
        return windows([self], first_frame, end_frame)

    def read(self, start: int = 0, end: int = FOREVER) -> Rows:
        """The rows of these frames, in the files' order. Fastest if successive calls move forward."""
        parts = [dict.fromkeys(self._names, np.empty(0, np.int64)) | self._null(0)]
        cache, self._cache, cached_rows = self._cache, {}, 0
        for at in self._touching(start, end):
            group = self._groups[at]
            rows = cache.pop(at, None) or self._load(group)
            frames = rows["frame"]
            if group.last_frame >= end and cached_rows < MAX_CACHED_ROWS:
                self._cache[at] = rows
                cached_rows += len(frames)
            if group.is_sorted:
                parts.append(pick(rows, slice(*np.searchsorted(frames, (start, end)))))
            else:
                parts.append(pick(rows, (start <= frames) & (frames < end)))
        return joined(parts)

    def _touching(self, start: int, end: int) -> list[int]:
        """Returns the positions of the row groups that may have rows in these frames."""
        first, last = self._ranges.T
        return list(map(int, np.flatnonzero((start <= last) & (first.clip(start) < end))))

    def _load(self, group: _Group) -> Rows:
        with _opened(group.source) as file:
            more = [name for name in file.schema_arrow.names if name == self._last]
            rows = _read(file, group.number, self._names + more)
        return rows if more else rows | self._null(len(rows["frame"]))

    def _null(self, count: int) -> Rows:
        xors = {XORS: np.empty((0, MAX_COVERS), np.int64)} if self._last == "covers" else {}
        return {self._last: _nulls(count)} | xors if self._last else {}


def windows(tables: Sequence[TableReader], first_frame: int, end_frame: int) -> Iterator[Span]:
    """Consecutive spans, each with a modest number of rows, that cover all rows of these frames.

    From the start of any of them, it gives the same again.
    """
    begun = False
    for frames, counts in _counted(tables, first_frame, end_frame):
        totals, at = np.cumsum(counts), 0
        while at < len(frames):
            if begun:
                yield first_frame, int(frames[at])
                first_frame = int(frames[at])
            full = int(np.searchsorted(totals, totals[at] + WINDOW_ROWS, side="right"))
            at, begun = min(full, at + WINDOW_FRAMES), True
    if begun:
        yield first_frame, min(max(table.end for table in tables), end_frame)


def _counted(tables: Sequence[TableReader], start: int, end: int) -> Iterator[tuple[Ints, Ints]]:
    while groups := [table._groups[at] for table in tables for at in table._touching(start, end)]:
        start = max(start, min(group.first_frame for group in groups))
        counts = np.zeros(min(end - start, BLOCK_FRAMES - start % BLOCK_FRAMES), np.int64)
        for group in (group for group in groups if group.first_frame < start + len(counts)):
            if group.counts is None:
                with _opened(group.source) as file:
                    at, each = np.unique(_frames(file, group.number) - start, return_counts=True)
            else:
                at, each = np.arange(group.first_frame, group.last_frame + 1) - start, group.counts
            inside = (at >= 0) & (at < len(counts))
            counts[at[inside]] += each[inside]
        if counts.any():
            yield start + np.flatnonzero(counts), counts[counts > 0]
        start += len(counts)


def _frames(file: pq.ParquetFile, group: int) -> Ints:
    frames = _read(file, group, ["frame"])["frame"].astype(np.int64, copy=False)
    if len(frames) and not 0 <= frames.min() <= frames.max() < FOREVER:
        raise ValueError(f"a frame is null or outside 0 to {FOREVER - 1}")
    return frames


@contextmanager
def _opened(source: _Source) -> Iterator[pq.ParquetFile]:
    path, content = source
    with (
        _named_in_errors(path),
        pq.ParquetFile(path if content is None else pa.BufferReader(content)) as file,
    ):
        yield file


@contextmanager
def _named_in_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OSError, ValueError, TypeError) as error:
        raise UserError(f"{path}: damaged table: {' '.join(str(error).split())}") from error


def _read(file: pq.ParquetFile, group: int, names: Sequence[str]) -> Rows:
    """The columns may be narrower than 64 bits, and cannot be written to."""
    held = file.schema_arrow.names
    for name in names:
        if name not in held and name not in OPTIONAL_COLUMNS:
            raise ValueError(f"it has no column {name!r}")
    table = file.read_row_group(group, columns=[name for name in names if name in held], use_threads=False)
    plain = (name for name in names if name != "covers")
    rows = {name: _ints(table[name]) if name in held else _nulls(len(table)) for name in plain}
    return rows | _covers(table["covers"]) if "covers" in names else rows


def _covers(column: pa.ChunkedArray) -> Rows:
    if column.null_count == len(column):
        return {"covers": _nulls(len(column)), XORS: np.empty((0, MAX_COVERS), np.int64)}
    counts, pairs = _ints(pc.list_value_length(column)), pc.list_flatten(column)
    numbers = _ints(pc.list_flatten(pairs)).astype(np.int64)
    if np.any(_ints(pc.list_value_length(pairs)) != 2):
        raise ValueError("an item of 'covers' is not a layer and a seq")
    layer, seq = numbers[::2], numbers[1::2]
    possible = (layer > 0) & (layer < COVER_LAYERS) & (seq >= 0) & (seq < 2**63 // COVER_LAYERS)
    covers, counts = np.full(len(column), -1), counts[rows := np.flatnonzero(counts > 0)]
    covers[rows], xors = np.arange(len(rows)), np.full((len(rows), MAX_COVERS), -1)
    line = np.repeat(np.arange(len(rows)), counts)
    place = np.arange(len(line)) - (counts.cumsum() - counts)[line]
    xors[line, place.clip(max=MAX_COVERS - 1)] = np.where(possible, seq * COVER_LAYERS + layer, 0)
    xors[counts > MAX_COVERS] = 0
    return {"covers": covers, XORS: xors}


def _ints(column: pa.ChunkedArray) -> NDArray[Any]:
    if pa.types.is_floating(column.type):  # what pandas makes of integers with nulls
        values = np.nan_to_num(column.to_numpy().astype(np.float64), nan=-1)
        return np.asarray(values.clip(-(2.0**62), 2.0**62).round(), np.int64)
    if column.type not in (pa.int32(), pa.int64()):
        column = column.cast(pa.int64(), safe=False)
    if column.null_count == len(column):
        return _nulls(len(column))
    return np.asarray((column.fill_null(-1) if column.null_count else column).to_numpy())


def _nulls(count: int) -> Ints:
    return np.broadcast_to(np.int64(-1), count)
