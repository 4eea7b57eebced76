"""The folder that a run writes its record in, and those of the runs before it."""

import logging
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec import DecodeError, Struct, json

from lanterncast.model.errors import UserError
from lanterncast.model.scratch import held

OPEN_ENDED = "open-ended"
"""An empty file in the record of a run without a scenario. Only such a record is ever deleted."""
AUDITED = "audited"
"""An empty file in a record that a later run has audited."""

_FOLDERS, _COMMITS = ("epochs", "sent", "lost", "pictures", "served", "whole"), "commits.jsonl"
_TABLE_FILES = "*/{0}-{0}-*.parquet".format("[0-9]" * 10)

log = logging.getLogger(__name__)


class _Span(Struct):
    last_frame: int | None = None


@contextmanager
def followed(folder: Path) -> Iterator[Path]:
    """A path that leads to this folder even after it has been moved."""
    descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY)
    try:
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


def is_record(folder: Path) -> bool:
    """Of any release, or what is left of one after a power cut, or after its deletion under a run."""
    ours = [folder / name for name in _FOLDERS if (folder / name).is_dir()]
    if not ours or (folder / _COMMITS).is_file() or any(folder.glob(_TABLE_FILES)):
        return bool(ours)
    return len(ours) == len(list(folder.iterdir())) and not any(any(path.iterdir()) for path in ours)


def empty_record(folder: Path) -> None:
    """In such an order that what is left is always known for a record, and can make way for the next."""
    last = (folder / _COMMITS, folder / "epochs")
    first = [path for path in (*folder.glob("*"), *folder.glob("epochs/*")) if path not in last]
    for path in (*first, *last):
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def make_way_for_record(out: Path) -> Path:
    """Where the new record goes. An earlier one at `out` moves to `out.1`, or the next number."""
    if not is_record(out):
        return out.resolve() if out.is_symlink() else out  # Its target may have made way, and be gone.
    out = out.resolve()
    try:
        with held(out):
            earlier = next_numbered(out)
            with suppress(OSError):
                (out / numbered_mark(earlier)).touch()
            out.rename(earlier)
    except BlockingIOError:
        raise UserError(f"another run is writing its record in {out}") from None
    except OSError as error:  # such as a mount point
        inside = next_numbered(out / "later")
        log.warning("%s cannot be moved (%s), so this record goes in %s", out, error.strerror, inside)
        return inside
    log.info("the earlier record is now in %s", earlier)
    return out


def numbered_mark(record: Path) -> str:
    """An empty file in a record that a run has given this number. One that somebody has renamed lacks it."""
    return f"numbered-{record.name.rpartition('.')[2]}"


def is_inside_another(record: Path) -> bool:
    return record.name.startswith("later.")


def next_numbered(path: Path) -> Path:
    return Path(f"{path}.{max(_numbered(path), default=0) + 1}")


def _numbered(path: Path) -> dict[int, Path]:
    names = (other.name.rpartition(".") for other in path.parent.iterdir())
    return {int(n): Path(f"{path}.{n}") for stem, _, n in names if stem == path.name and n.isdecimal()}


def earlier_records(out: Path) -> list[Path]:
    """Those that have made way for the record at `out`, newest first."""
    out = out.resolve()
    inside = is_inside_another(out)
    numbered = _numbered(out.with_name("later") if inside else out) if out.parent.is_dir() else {}
    records = [numbered[number] for number in sorted(numbered, reverse=True)] + [out.parent] * inside
    return [path for path in records if path != out and is_record(path)]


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
    sizes = {record: sum(path.lstat().st_size for path in record.rglob("*")) for record in records}
    total, audited = sum(sizes.values()), set(filter(is_audited, records))
    for record in sorted(records[:0:-1], key=lambda record: record not in audited):
        if total > (most := cap_bytes if record in audited else 2 * cap_bytes):
            which = str(record) if record in audited else f"{record}, which has not been audited"
            log.info("deleting %s, to keep the earlier records within %g MB", which, most / 1e6)
            shutil.rmtree(record, ignore_errors=True)
            total -= sizes[record]
