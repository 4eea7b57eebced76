"""Scratch space, and programs that work in it, that never outlast their process."""

import fcntl
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_SCRATCH_PREFIX = "lanterncast-scratch-"
_UNCLAIMED_S = 60
"""A scratch folder is locked well within this time of being made."""
_JANITOR = 'read -r _; for _ in 1 2 3 4 5; do rm -rf -- "$0"; sleep 1; done'


@contextmanager
def held(folder: Path) -> Iterator[None]:
    """Marks a folder as in use for as long as this process lives. Raises `BlockingIOError` if it is."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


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


@contextmanager
def scratch_group() -> Iterator[int]:
    """Yields a process group that is killed when the block ends, or this process does."""
    command = "/bin/sh", "-c", "read -r _; kill -KILL 0"
    quiet = subprocess.DEVNULL
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=quiet, stderr=quiet, process_group=0
    ) as first:
        try:
            yield first.pid
        finally:
            with suppress(ProcessLookupError):
                os.killpg(first.pid, signal.SIGKILL)


def _remove_abandoned() -> None:
    for folder in Path(tempfile.gettempdir()).glob(f"{_SCRATCH_PREFIX}*"):
        with suppress(OSError):
            found = folder.lstat()
            if found.st_uid == os.geteuid() and time.time() - found.st_mtime > _UNCLAIMED_S:
                with held(folder):
                    shutil.rmtree(folder)
