"""The record's Parquet tables: their columns, and a writer for one process's part of one."""

import re
import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lanterncast.system.durable import End, make_folder, sync, write_together

Table = Literal["sent", "lost", "pictures", "served", "backhaul"]

COLUMNS: dict[Table, dict[str, str]] = {
    "sent": {
        "frame": "int64",
        "slot": "int32",
        "relay": "int32",
        "epoch": "int64",
        "layer": "int32",
        "seq": "int64",
        "seq_from": "int64",
        "bytes": "int32",
        "error_ns": "int64",
    },
    "lost": {"frame": "int64", "slot": "int32", "relay": "int32", "sender": "int32"},
    "pictures": {
        "frame": "int64",
        "picture": "int64",
        "layer": "int32",
        "first_seq": "int64",
        "last_seq": "int64",
        "bytes": "int32",
        "keyframe": "bool",
        "slots": "int32",
        "shows": "int8",
    },
    "served": {"frame": "int64", "relay": "int32", "layers": "int32"},
}
"""Every record has these."""
SCHEMAS: dict[Table, dict[str, str]] = {
    **COLUMNS,
    "backhaul": {
        "frame": "int64",
        "relay": "int32",
        "to": "int32",
        "epoch": "int64",
        "layer": "int32",
        "seq": "int64",
        "bytes": "int32",
        "lost": "bool",
    },
}
"""The last is written only for a mesh that has backhaul."""
FOLDERS = ("epochs", "meshes", *COLUMNS)
"""Those that a record begins with."""
MAX_COVERS, COVER_LAYERS = 4, 16
DELAY_COLUMNS: dict[Table, tuple[str, Any]] = {
    "sent": ("covers", ("int64", MAX_COVERS)),
    "served": ("picture", "int64"),
}
"""The last column in a run with a delay. A file has it if its rows do. In memory, each packet that a coded
one covers is `seq * COVER_LAYERS + layer`, and the rest of the four are -1."""
NULLABLE = ("seq", "seq_from", "picture")
"""Columns in which -1 in memory stands for null in the file."""
FOLDED_LOGS = ("commits.jsonl", "events.jsonl", "pacing.jsonl", "sources.jsonl", "viewers.jsonl")
"""Those that a size cap shortens. The rest hold only failures."""
LOGS = (*FOLDED_LOGS, "disks.jsonl", "lines.jsonl", "takeovers.jsonl", "unserved.jsonl")

TRIMMED = "trimmed-before-frame-"
"""Begins the name of an empty file that says from which frame on `sent` and `lost` are whole."""

TRIMMED_PLANS = "trimmed-before-epoch-"
"""The same for the epoch from which every plan is kept."""

FORGOTTEN = "forgotten-before-frame-"
"""The same for the frame from which all else is kept."""

AUDITS_FILES = "whole/audit-"
"""Begins the name of each file in which the audit keeps what it has found so far."""

SPARED = "whole/spared-"
"""Begins the name of an empty file for an epoch whose plan is kept, though it is before that mark."""

FILE_ROWS = 200_000
FILE_FRAMES = 2000
FILES_AT_ONCE = 4
"""4,000 relays fill a dozen a second, and one thread that waits for a core cannot encode so many."""


class Name(NamedTuple):
    """What a `TableWriter`'s name for a file says."""

    part: str
    number: int
    last_frame: int
    first_frame: int

    @staticmethod
    def of(path: Path) -> "Name | None":
        name = re.fullmatch(r"(\d{10})-(\d{10})-(.+)-(\d+)\.parquet", path.name)
        return Name(name[3], int(name[4]), int(name[2]), int(name[1])) if name else None

    def __str__(self) -> str:
        return f"{self.first_frame:010}-{self.last_frame:010}-{self.part}-{self.number}.parquet"


@dataclass
class _File:
    number: int
    batches: list[NDArray[Any]] = field(default_factory=list)
    rows: int = 0
    saved_batches: int = 0
    path: Path | None = None


def warm_up() -> None:
    """pyarrow's first array imports pandas, which in the middle of a run would hold up the caller's loop."""
    pa.array(np.empty(0))


class TableWriter:
    """Writes rows, given in roughly rising frame order, as files that no other `part` will name.

    Each file appears whole or not at all. The newest is written anew by each `save` until it is full, so
    the same rows end as the same bytes however often they were saved. A full file is saved at once, unless
    `saved_elsewhere` says that another thread calls `save`.
    """

    def __init__(
        self,
        directory: Path,
        table: Table,
        part: str = "0",
        cap_bytes: int | None = None,
        saved_elsewhere: bool = False,
    ) -> None:
        self._directory, self._table, self._part, self._cap_bytes = Path(directory), table, part, cap_bytes
        self._saved_elsewhere = saved_elsewhere
        self._dtype = np.dtype(list(SCHEMAS[table].items()))
        self._filling = _File(0)
        self._full: list[_File] = []
        self._lock = threading.Lock()
        self.ends: dict[str, End] = {}
        """Empty until it has been given a row."""
        warm_up()

    @property
    def unsaved_rows(self) -> int:
        return sum(file.rows for file in self._full)

    def add(self, rows: NDArray[Any] | Iterable[Sequence[int]]) -> None:
        """Takes a structured array with the table's column names, or tuples in column order."""
        batch = rows if isinstance(rows, np.ndarray) else self._array(list(map(tuple, rows)))
        batch = batch if isinstance(batch.base, bytes) else batch.copy()  # Bytes cannot change.
        if len(batch):
            file = self._filling
            file.batches.append(batch)
            file.rows += len(batch)
            name = f"{self._table}/{self._part}"
            newest = max(int(batch["frame"].max()), self.ends[name].frame if self.ends else 0)
            self.ends = {name: End(newest, files=file.number + 1)}
            if file.rows >= FILE_ROWS or batch["frame"][-1] >= file.batches[0]["frame"][0] + FILE_FRAMES:
                self.flush()

    def flush(self) -> None:
        """Ends the newest file."""
        with self._lock:
            if self._filling.batches:
                self._full = [*self._full, self._filling]
                self._filling = _File(self._filling.number + 1)
        if not self._saved_elsewhere:
            self.save()

    def close(self) -> None:
        if not self._filling.number and not self._filling.batches:
            self._filling.batches.append(np.empty(0, self._dtype))
        self.flush()

    def save(self) -> None:
        with self._lock:
            full, filling = self._full, self._filling
        for first in range(0, len(full), FILES_AT_ONCE):
            self._write(files := full[first : first + FILES_AT_ONCE])
            with self._lock:
                self._full = [other for other in self._full if other.number > files[-1].number]
        self._write([filling])
        if full and self._cap_bytes is not None:
            trim(self._directory, self._cap_bytes)

    def drop_unsaved(self) -> None:
        with self._lock:
            self._full = []

    def _array(self, rows: list[tuple[Any, ...]]) -> NDArray[Any]:
        is_longer = rows and len(rows[0]) > len(SCHEMAS[self._table])
        return np.array(rows, [*self._dtype.descr, DELAY_COLUMNS[self._table]] if is_longer else self._dtype)

    def _write(self, files: list[_File]) -> None:
        """They appear in order."""
        counts = [(file, count) for file in files if (count := len(file.batches)) > file.saved_batches]
        if not counts:
            return
        with ThreadPoolExecutor(len(counts)) as threads:
            each = threads.map if len(counts) > 1 else map
            made = list(each(self._encoded, counts))
        for (file, _), (path, _) in zip(counts, made, strict=True):
            if file.path is not None:
                with suppress(FileNotFoundError):  # a cap may have taken it
                    file.path.replace(path)  # first, so that no row is ever in two files
            file.path = path
        make_folder(self._directory / self._table)
        write_together(dict(made))
        for file, count in counts:
            file.saved_batches = count

    def _encoded(self, counted: tuple[_File, int]) -> tuple[Path, memoryview]:
        """Returns the name and the content for so many of a file's batches."""
        file, count = counted
        batches = file.batches[:count]
        if all(batch.dtype == batches[0].dtype for batch in batches):
            # Joined as bytes: numpy would copy a structured array one field at a time.
            batches = [np.concatenate([batch.view(np.uint8) for batch in batches]).view(batches[0].dtype)]
        kinds = dict(SCHEMAS[self._table])
        if (last := DELAY_COLUMNS.get(self._table)) and any(
            last[0] in (b.dtype.names or ()) for b in batches
        ):
            kinds.update([last])
        columns = {name: _column(batches, name, np.dtype(kind)) for name, kind in kinds.items()}
        frames = columns["frame"]
        oldest, newest = (max(frames.min(), 0), max(frames.max(), 0)) if len(frames) else (0, 0)
        path = self._directory / self._table / str(Name(self._part, file.number, newest, oldest))
        arrays = {name: _arrow(name, values) for name, values in columns.items()}
        encoded = pa.BufferOutputStream()
        pq.write_table(pa.table(arrays), encoded, compression="zstd")
        return path, memoryview(encoded.getvalue())


def _column(batches: list[NDArray[Any]], name: str, kind: np.dtype[Any]) -> NDArray[Any]:
    """Rows may leave out a column that can be null."""
    optional = name in (*NULLABLE, "covers")
    parts = [
        np.full((len(batch), *kind.shape), -1)
        if optional and name not in (batch.dtype.names or ())
        else batch[name]
        for batch in batches
    ]
    return np.asarray(np.concatenate(parts, dtype=kind.base, casting="unsafe"))


def _arrow(name: str, values: NDArray[Any]) -> pa.Array:
    if name != "covers":
        return pa.array(values, mask=values < 0 if name in NULLABLE else None)
    covered = np.flatnonzero(values.ravel() >= 0)
    counts = np.bincount(covered // MAX_COVERS, minlength=len(values))
    seqs, layers = np.divmod(values.ravel()[covered], COVER_LAYERS)
    pairs = pa.ListArray.from_arrays(np.arange(len(seqs) + 1) * 2, np.stack([layers, seqs], axis=1).ravel())
    return pa.ListArray.from_arrays(np.append(0, counts.cumsum()), pairs, mask=pa.array(counts == 0))


def written_files(directory: Path, *tables: Table) -> dict[Path, Name]:
    """Only those that a `TableWriter` has named. Anything else in a record's folder is left alone."""
    names = ((path, Name.of(path)) for table in tables for path in directory.glob(f"{table}/*.parquet"))
    return {path: name for path, name in names if name and re.fullmatch(r"\w+", name.part)}


def size_of(path: Path) -> int:
    """0 for a file that has gone, as one that is being written or trimmed may have."""
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def trimmed_before(directory: Path, kind: str = TRIMMED) -> int:
    """What a mark of this kind says: 0 unless a cap has trimmed the record."""
    marks = (path.name.removeprefix(kind) for path in directory.glob(f"{kind}*"))
    return max((int(mark) for mark in marks if mark.isdecimal()), default=0)


def trim(directory: Path, cap_bytes: int) -> None:
    """Deletes the oldest files of the air's tables until the record fits, but never the newest of packets.

    The plans that ran only before what is left go with them.
    Several processes may do so at once. The mark is made first, so no record lacks rows without saying so.
    """
    files = written_files(directory, "sent", "lost", "backhaul")
    last_frames = {path: name.last_frame for path, name in files.items()}
    others = [*written_files(directory, "pictures", "served"), *directory.glob("epochs/*.json")]
    others += (directory / name for name in (*FOLDERS, "whole", *LOGS, "mesh.json", "run.json"))
    sizes = {path: size_of(path) for path in (*last_frames, *others, *directory.glob("whole/*"))}
    newest = max((last for path, last in last_frames.items() if path.parent.name != "lost"), default=0)
    excess = sum(sizes.values()) - cap_bytes
    for path, last in sorted(last_frames.items(), key=lambda entry: (entry[1], entry[0])):
        if excess <= 0 or last >= newest:
            break
        if last:
            raise_mark(directory, TRIMMED, last + 1)
            path.unlink(missing_ok=True)
            excess -= sizes[path]
    if trimmed_before(directory):
        _trim_plans(directory)


def _trim_plans(directory: Path) -> None:
    """A relay's epoch never falls, so the lowest is in the oldest file. A second plan for an epoch stays."""
    with suppress(FileNotFoundError):
        tables = filter(None, (written_files(directory, "sent"), written_files(directory, "backhaul")))
        oldest = [pq.read_table(min(files), columns=["epoch"])["epoch"].to_numpy() for files in tables]
        epochs = np.concatenate([np.zeros(0, np.int64), *oldest])
        lowest = int(epochs[epochs > 0].min()) if epochs.any() else 0
        for path in directory.glob("epochs/*.json"):
            is_old = path.stem.isdecimal() and int(path.stem) < lowest
            if is_old and not (directory / f"{SPARED}{path.stem}").exists():
                raise_mark(directory, TRIMMED_PLANS, lowest)
                path.unlink()


def raise_mark(directory: Path, kind: str, number: int) -> None:
    if number > (before := trimmed_before(directory, kind)):
        (directory / f"{kind}{number}").touch()
        sync(directory)
        (directory / f"{kind}{before}").unlink(missing_ok=True)
