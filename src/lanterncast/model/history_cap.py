"""Keeping the main share of a long record within its half of the size cap.

Invariant: from the frame that the mark names, the record says all that it would have said uncut. Of what
came before, it keeps each failure, and the last word on each relay and access point. The mark is made first,
so a crash at any point leaves only more than it promises.
"""

import io
from collections.abc import Callable, Hashable, Iterable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import DecodeError, Struct, json

from lanterncast.model.durable import write_durably
from lanterncast.model.tables import (
    FORGOTTEN,
    LOGS,
    TRIMMED_PLANS,
    Table,
    raise_mark,
    size_of,
    trimmed_before,
    written_files,
)
from lanterncast.model.text_files import TextFiles

MOST_SHARE, KEPT_SHARE = 0.5, 0.4
"""Of the cap. Past the first, it is cut back to the second."""
MARGIN_FRAMES = 1000
"""Of pictures kept before the oldest transmission, whose packets may be older than it."""


class _Line(Struct):
    frame: int
    do: str | None = None
    ap: str | None = None
    epoch: int | None = None


class HistoryCap:
    """A part for the `Saver`, after those that it cuts."""

    unsaved_rows = 0

    def __init__(self, directory: Path, texts: TextFiles, cap_bytes: int) -> None:
        self._directory, self._texts, self._cap_bytes = directory, texts, cap_bytes
        self._air_from = 0

    def save(self) -> None:
        """It looks only when the air's share has been cut, since until then the whole record fits."""
        directory = self._directory
        if (air_from := trimmed_before(directory)) == self._air_from:
            return
        tables = written_files(directory, "pictures", "served")
        size = sum(map(size_of, (*tables, *(directory / name for name in LOGS))))
        if size > MOST_SHARE * self._cap_bytes:
            start = trimmed_before(directory, FORGOTTEN)
            end = max((name.last_frame for name in tables.values()), default=0)
            frame = end - round((end - start) * KEPT_SHARE * self._cap_bytes / size)
            if (frame := min(frame, air_from - MARGIN_FRAMES)) > start:
                self._forget_before(frame)
        self._air_from = air_from

    def drop_unsaved(self) -> None:
        pass

    def _forget_before(self, frame: int) -> None:
        directory, plans_from = self._directory, trimmed_before(self._directory, TRIMMED_PLANS)
        raise_mark(directory, FORGOTTEN, frame)
        for path in _ended_before(directory, "pictures", frame):
            path.unlink()
        _fold_served(_ended_before(directory, "served", frame))

        def subject(line: _Line) -> Hashable | None:
            """An old line gives way to a later one on the same subject. One without a subject stays."""
            if line.epoch is not None:  # The last few say which plan ran in that frame.
                return line.epoch % 4 if line.epoch < plans_from else None
            return (line.ap or "") if line.do in (None, "viewers") else None

        for name in LOGS:
            if (directory / name).exists():
                self._texts.shorten(name, lambda lines: _folded(lines, frame, subject))


def _ended_before(directory: Path, table: Table, frame: int) -> list[Path]:
    """In the order of writing. The newest file may still grow, so it is never among them."""
    files = sorted(written_files(directory, table).items(), key=lambda file: file[1].number)
    return [path for path, name in files[:-1] if name.last_frame < frame]


def _fold_served(paths: list[Path]) -> None:
    """Leaves each relay's last row, in the newest of the files."""
    if len(paths) < 2:
        return
    rows = pa.concat_tables(pq.read_table(path, use_threads=False) for path in paths)
    newest_first = np.argsort(rows["frame"].to_numpy(), kind="stable")[::-1]
    _, firsts = np.unique(rows["relay"].to_numpy()[newest_first], return_index=True)
    pq.write_table(rows.take(np.sort(newest_first[firsts])), folded := io.BytesIO(), compression="zstd")
    write_durably(paths[-1], folded.getvalue())
    for path in paths[:-1]:
        path.unlink()


def _folded(
    lines: Iterable[bytes], frame: int, subject: Callable[[_Line], Hashable | None]
) -> Iterator[bytes]:
    """Reads no further than the first line from `frame` on."""
    kept: dict[Hashable, bytes] = {}
    for number, text in enumerate(lines):
        try:
            line = json.decode(text, type=_Line)
        except DecodeError:  # It is still being written.
            line = _Line(frame)
        key = None if line.frame >= frame else subject(line)
        kept.pop(key, None)
        kept[(number,) if key is None else key] = text
        if line.frame >= frame:
            break
    yield from kept.values()
