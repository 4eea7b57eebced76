"""What a record lacks of the files that its writers saved, as when it was copied while the run went on.

A writer numbers its files, and says in `whole/` how far each table and log has come. Rows are never counted,
so a table that has been split or sorted anew lacks nothing.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.record.tables import Name
from lanterncast.system.durable import End
from lanterncast.tools.audit.spans import FOREVER, Span, union
from lanterncast.tools.audit.tables import TableReader, files_to_read


def stated_ends(directory: Path) -> dict[str, End]:
    """Records of earlier releases state none."""
    ends: dict[str, End] = {}
    for path in directory.glob("whole/*.json"):
        with suppress(UserError):
            ends |= decode_json(read_text(path), dict[str, End], path)
    return ends


def missing_files(folder: Path, table: TableReader, ends: dict[str, End], *, capped: bool) -> list[Span]:
    """The frames of the table's files that are not there. If it is `capped`, the oldest are not missed."""
    parts: dict[str, list[Name]] = defaultdict(list)
    for name in map(Name.of, files_to_read(folder)):
        if name is None:
            return []
        parts[name.part].append(name)
    for key, end in ends.items():
        if (part := key.removeprefix(f"{folder.name}/")) != key:
            parts[part].append(Name(part, end.files, FOREVER, end.frame + 1))
    first = [] if capped else [Name("", -1, -1, -1)]
    spans = [span for files in parts.values() for span in _between(first + sorted(files))]
    return union((start, end) for start, end in spans if not any(table.frames(start + 1, end - 1)))


def oldest_file(folder: Path) -> Name | None:
    names = filter(None, map(Name.of, files_to_read(folder)))
    return min(names, key=lambda name: name.first_frame, default=None)


def is_older_than_its_end(path: Path, directory: Path) -> bool:
    """If it has less than is stated, it was then copied too early. A newer one has been edited."""
    files = files_to_read(path) if path.is_dir() else [path]
    return bool(files) and all(
        file.exists() and file.stat().st_mtime < _stated_s(directory) for file in files
    )


def has_lost_its_times(directory: Path, ran_s: float) -> bool:
    """A run writes its mesh first and its marks last. A copy by `cp -r` or git has them all at once."""
    return _stated_s(directory) - (directory / "mesh.json").stat().st_mtime < ran_s / 2


def _stated_s(directory: Path) -> float:
    return max(mark.stat().st_mtime for mark in directory.glob("whole/*.json"))


def _between(files: list[Name]) -> Iterator[Span]:
    for before, after in pairwise(files):
        if after.number > before.number + 1 and before.last_frame < FOREVER:
            start = min(before.last_frame + 1, after.first_frame - 1)
            yield start, max(after.first_frame, start + 1)
