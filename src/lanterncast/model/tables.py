"""The record's Parquet tables: their columns, and a writer for one process's part of one."""

from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

Table = Literal["sent", "lost", "pictures", "served"]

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
    },
    "served": {"frame": "int64", "relay": "int32", "layers": "int32"},
}
NULLABLE = ("seq", "seq_from")
"""Columns in which -1 in memory stands for null in the file."""

TRIMMED = "trimmed-before-frame-"
"""Begins the name of an empty file that says from which frame on `sent` and `lost` are whole."""

FILE_ROWS = 400_000
FILE_FRAMES = 2000


class TableWriter:
    """Writes rows, given in roughly rising frame order, as files that no other `part` will name.

    Each file appears whole or not at all. One is encoded in the background while the next fills, so
    `add` blocks only if the disk falls a whole file behind. The same rows give the same bytes.
    """

    def __init__(self, directory: Path, table: Table, part: str = "0", cap_bytes: int | None = None) -> None:
        self._directory, self._table, self._part, self._cap_bytes = Path(directory), table, part, cap_bytes
        self._dtype = np.dtype(list(COLUMNS[table].items()))
        self._batches: list[NDArray[Any]] = []
        self._rows = 0
        self._files = 0
        self._pool = ThreadPoolExecutor(1, thread_name_prefix=f"record-{table}")
        self._writing: Future[None] | None = None
        (self._directory / table).mkdir(parents=True, exist_ok=True)
        # pyarrow's first array imports pandas, which in the middle of a run would hold up the caller's loop.
        pa.array(np.empty(0))

    def add(self, rows: NDArray[Any] | Iterable[Sequence[int]]) -> None:
        """Takes a structured array with the table's column names, or tuples in column order."""
        batch = rows.copy() if isinstance(rows, np.ndarray) else np.array(list(map(tuple, rows)), self._dtype)
        if len(batch):
            self._batches.append(batch)
            self._rows += len(batch)
            if self._rows >= FILE_ROWS or batch["frame"][-1] >= self._batches[0]["frame"][0] + FILE_FRAMES:
                self._hand_over()

    def flush(self) -> None:
        """Returns once every row so far is in a file."""
        if self._batches:
            self._hand_over()
        self._wait()

    def close(self) -> None:
        if not self._files and not self._batches:
            self._batches.append(np.empty(0, self._dtype))
        self.flush()
        self._pool.shutdown()

    def _wait(self) -> None:
        writing, self._writing = self._writing, None
        if writing is not None:
            writing.result()

    def _hand_over(self) -> None:
        self._wait()
        self._writing = self._pool.submit(self._write, self._batches, self._files)
        self._batches, self._rows = [], 0
        self._files += 1

    def _write(self, batches: list[NDArray[Any]], number: int) -> None:
        if all(batch.dtype == batches[0].dtype for batch in batches):
            # Joined as bytes: numpy would copy a structured array one field at a time.
            batches = [np.concatenate([batch.view(np.uint8) for batch in batches]).view(batches[0].dtype)]
        columns = {
            name: np.concatenate([batch[name] for batch in batches], dtype=kind, casting="unsafe")
            for name, kind in COLUMNS[self._table].items()
        }
        frames = columns["frame"]
        first, last = (max(frames.min(), 0), max(frames.max(), 0)) if len(frames) else (0, 0)
        path = self._directory / self._table / f"{first:010}-{last:010}-{self._part}-{number}.parquet"
        arrays = {
            name: pa.array(values, mask=values < 0 if name in NULLABLE else None)
            for name, values in columns.items()
        }
        unfinished = path.with_name(f".{path.stem}")
        pq.write_table(pa.table(arrays), unfinished, compression="zstd")
        unfinished.replace(path)
        if self._cap_bytes is not None:
            trim(self._directory, self._cap_bytes)


def trimmed_before(directory: Path) -> int:
    """The frame from which `sent` and `lost` are whole: 0 unless a cap has trimmed them."""
    marks = (path.name.removeprefix(TRIMMED) for path in directory.glob(f"{TRIMMED}*"))
    return max((int(mark) for mark in marks if mark.isdecimal()), default=0)


def trim(directory: Path, cap_bytes: int) -> None:
    """Deletes the oldest files of `sent` and `lost` until the record fits, but never the newest `sent` file.

    Several processes may do so at once. The mark is made first, so no record lacks rows without saying so.
    """
    sizes: dict[Path, int] = {}
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    last_frames = {
        path: int(path.name.split("-")[1])
        for path in sizes
        if path.suffix == ".parquet" and path.parent.name in ("sent", "lost")
    }
    newest = max((last for path, last in last_frames.items() if path.parent.name == "sent"), default=0)
    excess = sum(sizes.values()) - cap_bytes
    for path, last in sorted(last_frames.items(), key=lambda entry: (entry[1], entry[0])):
        if excess <= 0 or last >= newest:
            break
        if last and last >= (before := trimmed_before(directory)):
            (directory / f"{TRIMMED}{last + 1}").touch()
            (directory / f"{TRIMMED}{before}").unlink(missing_ok=True)
        if last:
            path.unlink(missing_ok=True)
            excess -= sizes[path]
