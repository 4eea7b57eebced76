"""What a record lacks of the files that its writers saved, as when it was copied while the run went on.

A writer numbers its files, and says in `whole/` how far each table and log has come. Rows are never counted,
so a table that has been split or sorted anew lacks nothing.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lanterncast.audit.spans import FOREVER, Span, union
from lanterncast.audit.tables import TableReader
from lanterncast.model.durable import End
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text


class _File(NamedTuple):
    number: int
    first_frame: int
    last_frame: int


def stated_ends(directory: Path) -> dict[str, End]:
    """Records of earlier releases state none."""
    ends: dict[str, End] = {}
    for path in directory.glob("whole/*.json"):
        with suppress(UserError):
            ends |= decode_json(read_text(path), dict[str, End], path)
    return ends


def missing_files(folder: Path, table: TableReader, ends: dict[str, End], *, capped: bool) -> list[Span]:
    """The frames of the table's files that are not there. If it is `capped`, the oldest are not missed."""
    parts: dict[str, list[_File]] = defaultdict(list)
    for path in folder.rglob("[!.]*.parquet"):
        if not (name := re.fullmatch(r"(\d{10})-(\d{10})-(.+)-(\d+)", path.stem)):
            return []
        parts[f"{folder.name}/{name[3]}"].append(_File(int(name[4]), int(name[1]), int(name[2])))
    for part, end in ends.items():
        if part.startswith(f"{folder.name}/"):
            parts[part].append(_File(end.files, end.frame + 1, FOREVER))
    first = [] if capped else [_File(-1, -1, -1)]
    spans = [span for files in parts.values() for span in _between(first + sorted(files))]
    return union((start, end) for start, end in spans if not _has_rows(table, start + 1, end - 1))


def _between(files: list[_File]) -> Iterator[Span]:
    for before, after in pairwise(files):
        if after.number > before.number + 1 and before.last_frame < FOREVER:
            start = min(before.last_frame + 1, after.first_frame - 1)
            yield start, max(after.first_frame, start + 1)


def _has_rows(table: TableReader, start: int, end: int) -> bool:
    return bool(np.searchsorted(table.frames, start) < np.searchsorted(table.frames, end))
