"""The folder that a run writes its record in, and those of the runs before it."""

import logging
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import filterfalse
from pathlib import Path

import psutil
from msgspec import DecodeError, Struct, json

from lanterncast.emulator.cluster.folder_lock import FolderLocks
from lanterncast.model.errors import UserError
from lanterncast.record.breach_mark import BROKEN_BY
from lanterncast.record.tables import FOLDERS, FORGOTTEN, LOGS, TRIMMED, TRIMMED_PLANS, Name
from lanterncast.system.durable import UNSAVED

OPEN_ENDED = "open-ended"
"""An empty file in the record of a run without a scenario. Only such a record is ever deleted."""
AUDITED = "audited"
"""An empty file in a record that a later run has audited."""

_FOLDERS, _COMMITS = (*FOLDERS, "whole"), "commits.jsonl"
_COMMON_NAMES = {"mesh.json", "run.json", "report.json"}
_SCENARIO_NAMES = {"events.jsonl", "viewers.jsonl", "sources.jsonl"}
_MARKS = f"{OPEN_ENDED}|{AUDITED}|(numbered-|{TRIMMED}|{TRIMMED_PLANS}|{FORGOTTEN})[0-9]+"
_OWN_FILES = {
    "": rf"(mesh|run|report)\.json|\.(mesh|run|report)|\.?({'|'.join(map(re.escape, LOGS))})|{_MARKS}",
    "epochs": r"\d+(\.again-in-frame-\d+)?\.json",
    "meshes": r"\d+\.json",
    "whole": rf"\.?(air|main)-\d+(\.json|-\d+({UNSAVED})?)?|run-[0-9a-f]+|spared-\d+|{BROKEN_BY}.+"
    r"|\.?audit-(report|(checked|sealed)-\d+-\d+)",
}
"""By folder, tables aside. A name that begins with a dot is that of a file which is being written."""
_INSIDE = "later"

log = logging.getLogger(__name__)


class _Span(Struct):
    last_frame: int | None = None


def _contents(folder: Path) -> tuple[list[Path], list[Path]]:
    """The files that a run would have written, and whatever else is there beside its folders, links too."""
    ours = [path for name in _FOLDERS if (path := folder / name).is_dir() and not path.is_symlink()]
    paths = [path for within in (folder, *ours) for path in within.glob("*") if path not in ours]

    def is_own(path: Path) -> bool:
        if path.is_symlink():
            return False
        within = "" if path.parent == folder else path.parent.name
        if within in _OWN_FILES:
            return bool(re.fullmatch(_OWN_FILES[within], path.name)) and not path.is_dir()
        return bool(Name.of(Path(f"{path.name[1:]}.parquet") if path.name[0] == "." else path))

    return list(filter(is_own, paths)), list(filterfalse(is_own, paths))


def is_record(folder: Path) -> bool:
    """Of any release, or whatever a full disk, a power cut or a deletion under its run has left of one."""
    has_folders = any((folder / name).is_dir() for name in _FOLDERS)
    if has_folders and ((folder / _COMMITS).is_file() or any(map(Name.of, folder.glob("*/*.parquet")))):
        return True
    own, others = _contents(folder)
    names = {path.name for path in own}
    may_be_the_users = others or (names & _COMMON_NAMES and "run.json" not in names)
    scenarios = {path.name for path in own if path.name in _SCENARIO_NAMES and path.stat().st_size}
    is_telling = has_folders or (names - _COMMON_NAMES - scenarios and names != {_COMMITS})
    return bool(is_telling and not may_be_the_users)


def empty_record(folder: Path) -> None:
    """Of its own files, in such an order that what is left is always known for a record."""
    own, _ = _contents(folder)
    last = [path for path in own if path.name == _COMMITS or re.fullmatch(_MARKS, path.name)]
    for path in (*(path for path in own if path not in last), *last):
        path.unlink(missing_ok=True)
    for name in _FOLDERS:
        with suppress(OSError):  # It holds something of the user's.
            (folder / name).rmdir()


class InUse(UserError):
    def __init__(self, out: Path) -> None:
        super().__init__(f"another run is writing its record in {out}")


def likely_place(out: Path) -> Path:
    """What `make_way_for_record` will answer, as far as can be told without writing."""
    whole = out.resolve()
    if is_record(out):
        mounts = {mount.mountpoint for mount in psutil.disk_partitions(all=True)}
        stays = str(whole) in mounts or not os.access(whole.parent, os.W_OK)
        return next_numbered(whole / _INSIDE) if stays else whole
    if out.is_dir():
        own, others = _contents(out)
        only_commits = [path.name for path in (*own, *others)] == [_COMMITS]
        if only_commits or any(
            r.is_symlink() or is_record(r) or not any(r.glob("*")) for r in _later_folders(out)
        ):
            return next_numbered(whole / _INSIDE)
    return whole if out.is_symlink() else out  # Its target may have made way, and be gone.


def _later_folders(out: Path) -> Iterator[Path]:
    return (path for path in _numbered(out / _INSIDE).values() if os.path.islink(path) or path.is_dir())


def make_way_for_record(out: Path, locks: FolderLocks | None = None) -> Path:
    """Where the new record goes. An earlier one at `out` moves to `out.1`, or the next number."""
    if not is_record(out):
        if (place := likely_place(out)).parent == out.resolve():
            log.info("%s holds what earlier runs have left, so this record goes in %s", out, place)
        return place
    out = out.resolve()
    try:
        with (locks or FolderLocks()).hold(out):
            if not any(out.iterdir()):  # Another run had waited too, and has made this one for itself.
                return out
            earlier = next_numbered(out)
            with suppress(OSError):
                (out / numbered_mark(earlier)).touch()
            out.rename(earlier)
    except BlockingIOError:
        raise InUse(out) from None
    except FileNotFoundError:  # Another run had waited for it too.
        return out
    except OSError as error:  # such as a mount point
        inside = next_numbered(out / _INSIDE)
        log.warning("%s cannot be moved (%s), so this record goes in %s", out, error.strerror, inside)
        return inside
    log.info("the earlier record is now in %s", earlier)
    return out


def numbered_mark(record: Path) -> str:
    """An empty file in a record that a run has given this number. One that somebody has renamed lacks it."""
    return f"numbered-{record.name.rpartition('.')[2]}"


def is_inside_another(record: Path) -> bool:
    return record.name.startswith(f"{_INSIDE}.")


def next_beside(record: Path) -> Path:
    return next_numbered(record.with_name(_INSIDE) if is_inside_another(record) else record)


def next_numbered(path: Path) -> Path:
    return Path(f"{path}.{max(_numbered(path), default=0) + 1}")


def _numbered(path: Path) -> dict[int, Path]:
    names = (other.name.rpartition(".") for other in path.parent.iterdir())
    return {int(n): Path(f"{path}.{n}") for stem, _, n in names if stem == path.name and n.isdecimal()}


def earlier_records(out: Path) -> list[Path]:
    """Those that have made way for the record at `out`, newest first."""
    out = out.resolve()
    inside = is_inside_another(out)
    numbered = _numbered(out.with_name(_INSIDE) if inside else out) if out.parent.is_dir() else {}
    records = [numbered[number] for number in sorted(numbered, reverse=True)] + [out.parent] * inside
    return [path for path in records if path != out and _is_record_at_hand(path)]


def _is_record_at_hand(path: Path) -> bool:
    """A link leads to the user's archive, which may be dead or hung."""
    with suppress(OSError):
        return not path.is_symlink() and is_record(path)
    return False


def restarts_before(out: Path) -> tuple[float, ...]:
    """When each earlier run without a scenario last wrote its record, in seconds since 1970."""
    marks = [(record / OPEN_ENDED, record / "whole") for record in earlier_records(out)]
    return tuple(
        (saved if saved.exists() else begun).stat().st_mtime for begun, saved in marks if begun.exists()
    )


def is_audited(record: Path) -> bool:
    """A report that was made while the run went on does not count."""
    with suppress(OSError, DecodeError):
        run, report = (
            json.decode((record / f"{n}.json").read_bytes(), type=_Span) for n in ("run", "report")
        )
        if run.last_frame is not None and report == run:
            return True
    return (record / AUDITED).exists()


def cap_earlier_records(out: Path, cap_bytes: int) -> None:
    """Deletes the oldest that restarts have left, until the rest fit in `cap_bytes`. The newest stays.

    Those that await their audit go last, and only to fit in twice that, since one alone may fill the cap.
    """
    numbered = (
        r for r in earlier_records(out) if r != out.resolve().parent and (r / numbered_mark(r)).exists()
    )
    records = [record for record in numbered if (record / OPEN_ENDED).exists()]
    sizes = {record: sum(path.lstat().st_size for path in _contents(record)[0]) for record in records}
    total, audited = sum(sizes.values()), set(filter(is_audited, records))
    for record in sorted(records[:0:-1], key=lambda record: record not in audited):
        if total > (most := cap_bytes if record in audited else 2 * cap_bytes):
            which = str(record) if record in audited else f"{record}, which has not been audited"
            log.info("deleting %s, to keep the earlier records within %g MB", which, most / 1e6)
            with suppress(OSError):  # The folder stays if it holds something of the user's.
                empty_record(record)
                record.rmdir()
            total -= sizes[record]
