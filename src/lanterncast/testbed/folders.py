"""The folders that a run writes in: one for its record, and scratch space that never outlasts it."""

import fcntl
import logging
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from lanterncast.model.errors import UserError

_SCRATCH_PREFIX = "lanterncast-scratch-"
_UNCLAIMED_S = 60
"""A scratch folder is locked well within this time of being made."""
_JANITOR = 'read -r _; for _ in 1 2 3 4 5; do rm -rf -- "$0"; sleep 1; done'

log = logging.getLogger(__name__)


@contextmanager
def held(folder: Path) -> Iterator[None]:
    """Marks a folder as in use for as long as this process lives. Raises `BlockingIOError` if it is."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def make_way_for_record(out: Path) -> Path:
    """Where the new record goes. An earlier one at `out` moves to `out.1`, or the next free number."""
    if not (out / "epochs").is_dir():
        return out
    out = out.resolve()
    try:
        with held(out):
            earlier = _numbered(out)
            out.rename(earlier)
    except BlockingIOError:
        raise UserError(f"another run is writing its record in {out}") from None
    except OSError as error:  # such as a mount point
        inside = _numbered(out / "later")
        log.warning("%s cannot be moved (%s), so this record goes in %s", out, error.strerror, inside)
        return inside
    log.info("the earlier record is now in %s", earlier)
    return out


def _numbered(path: Path) -> Path:
    return next(free for n in count(1) if not os.path.lexists(free := Path(f"{path}.{n}")))


@contextmanager
def scratch_folder() -> Iterator[Path]:
    """If this process is killed a janitor removes it, and after a power cut the next run does."""
    _remove_abandoned()
    folder = Path(tempfile.mkdtemp(prefix=_SCRATCH_PREFIX))
    janitor = subprocess.Popen(
        ["/bin/sh", "-c", _JANITOR, folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    with janitor:
        try:
            with held(folder):
                yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)
            janitor.kill()


def _remove_abandoned() -> None:
    for folder in Path(tempfile.gettempdir()).glob(f"{_SCRATCH_PREFIX}*"):
        with suppress(OSError):
            found = folder.lstat()
            if found.st_uid == os.geteuid() and time.time() - found.st_mtime > _UNCLAIMED_S:
                with held(folder):
                    shutil.rmtree(folder)
