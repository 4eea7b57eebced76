"""Finding etcd: the one on PATH, or else one that is installed into a cache folder."""

import asyncio
import contextlib
import fcntl
import functools
import logging
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.nodes.controller.store.command import etcd_environment, fault_at_start
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.system.cache import cache_folder, users_folder
from lanterncast.system.durable import sync

OLDEST_VERSION, FIRST_UNTESTED_VERSION = (3, 4, 10), (3, 6)
UNFIT_VERSIONS = ((3, 5, 0), (3, 5, 1), (3, 5, 2), (3, 6, 0))
"""By etcd's own reports, the first three can skip a committed write, and the last crashes on old data."""
SURE_TO_START = (3, 4, 27)
"""A later one is tried first: whether it takes its sockets' names depends on the gRPC it was built with."""
FIT = "etcd 3.4.10 or later, other than 3.5.0 to 3.5.2 and 3.6.0"
INSTALL_S = 600
_CACHED = "etcd/bin/etcd"

log = logging.getLogger(__name__)


class NoEtcd(UserError):
    pass


class Binary:
    """The etcd that a launcher has found. The cache may be cleared, or a package removed, while it runs."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = path.open("rb")
        self._size = os.fstat(self._file.fileno()).st_size
        self._spare = Path(f"/proc/{os.getpid()}/fd/{self._file.fileno()}")
        """Reaches the file even when it has been deleted, and from a fork that has closed its descriptors."""

    async def program(self) -> Path:
        """Raises `NoEtcd` if there is none, and none can be had."""
        with contextlib.suppress(OSError):
            if self.path.stat().st_size == self._size:
                return self.path
        self.path = await asyncio.to_thread(_find, self._spare)
        with contextlib.suppress(OSError):
            self._size = self.path.stat().st_size
        return self.path

    async def able_to_read(self, data: Path, written_by: tuple[int, int]) -> Path:
        program = await self.program()
        version = await asyncio.to_thread(_version, program)
        if not version:
            raise UserError(f"{program} does not start")
        if version < written_by:
            raise UserError(
                f"{data} was written by etcd {_dotted(written_by)}, and {program} is only "
                f"{_dotted(version)}; nothing has been changed, so put a newer etcd on PATH for one start"
            )
        return program


@functools.cache
def find_etcd() -> Binary:
    return Binary(_find())


def _find(spare: Path | None = None) -> Path:
    on_path = shutil.which("etcd")
    version = _version(Path(on_path)) if on_path else ()
    unfit = _why_unfit(Path(on_path).absolute(), version) if on_path else "No etcd on PATH"
    if on_path and not unfit:
        if version >= FIRST_UNTESTED_VERSION:
            log.warning(
                "%s is etcd %s, which has not been tested with lanterncast", on_path, _dotted(version)
            )
        return Path(on_path).absolute()
    if (own := users_folder()) and _is_fit(_version(own / _CACHED)):  # Its disk may be frozen, or read-only.
        return own / _CACHED
    cache = cache_folder()
    prefix, binary = cache / "etcd", cache / _CACHED
    try:
        with (cache / "etcd.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if _is_fit(_version(binary)):
                return binary
            if spare and _is_fit(_version(spare)):
                _put_in_place(spare, binary)
            else:
                print(f"{unfit}: installing one into {prefix}", file=sys.stderr, flush=True)
                _install(cache / "etcd.new", binary)
    except OSError as error:
        raise NoEtcd(f"cannot install etcd into {prefix}: {error.strerror}; put one on PATH") from error
    return binary


def _why_unfit(binary: Path, version: tuple[int, ...]) -> str | None:
    if not _is_fit(version):
        return f"{binary} is not {FIT}"
    if version > SURE_TO_START and (fault := fault_at_start(binary)):
        return f"{binary} does not start ({fault})"
    return None


def _is_fit(version: tuple[int, ...]) -> bool:
    return version >= OLDEST_VERSION and version not in UNFIT_VERSIONS


def _dotted(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))


def _version(binary: Path) -> tuple[int, ...]:
    """Empty if it does not run, or is not etcd."""
    try:
        run = subprocess.run([binary, "--version"], capture_output=True, env=etcd_environment(), timeout=60)
    except (OSError, subprocess.TimeoutExpired):
        return ()
    version = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", run.stdout)
    return tuple(map(int, version.groups())) if version else ()


def _put_in_place(source: Path, binary: Path) -> None:
    """It has its name only once it is whole on the disk."""
    binary.parent.mkdir(parents=True, exist_ok=True)
    draft = binary.with_suffix(".tmp")
    draft.unlink(missing_ok=True)
    shutil.copy(source, draft)
    sync(draft)
    draft.replace(binary)


def _install(workshop: Path, binary: Path) -> None:
    """Nothing that an earlier attempt has fetched is used, since a power cut may have torn it."""
    shutil.rmtree(workshop, ignore_errors=True)
    made = workshop / "etcd" / "bin" / "etcd"
    command = [sys.executable, "-m", f"{__package__}.fetching", str(workshop / "etcd")]
    try:
        run = subprocess.run(
            command, capture_output=True, text=True, timeout=INSTALL_S, preexec_fn=die_with_parent
        )
        cause = (
            run.stderr.strip().rpartition("\n")[2].strip()
            or "the one on offer is unfit, or does not run here"
        )
    except subprocess.TimeoutExpired:
        cause = f"no answer in {INSTALL_S} s"
    try:
        if _why_unfit(made, _version(made)):
            raise NoEtcd(f"cannot install etcd ({cause}); put {FIT} on PATH")
        _put_in_place(made, binary)
    finally:
        shutil.rmtree(workshop, ignore_errors=True)
