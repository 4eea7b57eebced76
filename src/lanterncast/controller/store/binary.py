"""Finding etcd: the one on PATH, or else conda-forge's, installed into a cache folder."""

import asyncio
import fcntl
import functools
import logging
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lanterncast.model.cache import cache_folder
from lanterncast.model.errors import UserError
from lanterncast.net.processes import die_with_parent

OLDEST_VERSION, FIRST_UNTESTED_VERSION = (3, 4, 10), (3, 6)
TESTED_VERSIONS = "etcd >=3.4.16,<3.6"
INSTALL_S = 600

log = logging.getLogger(__name__)


@functools.cache
def find_etcd() -> Path:
    on_path = shutil.which("etcd")
    if on_path and (version := _version(Path(on_path))) >= OLDEST_VERSION:
        if version >= FIRST_UNTESTED_VERSION:
            log.warning("%s is etcd %d.%d.%d, which has not been tested with lanterncast", on_path, *version)
        return Path(on_path).absolute()
    cache = cache_folder()
    prefix = cache / "etcd"
    binary = prefix / "bin" / "etcd"
    try:
        cache.mkdir(parents=True, exist_ok=True)
        with (cache / "etcd.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not _is_usable(binary):
                why = f"{on_path} is not etcd 3.4.10 or later" if on_path else "No etcd on PATH"
                print(f"{why}: installing conda-forge's into {prefix}", file=sys.stderr, flush=True)
                _install(prefix)
    except OSError as error:
        raise UserError(f"cannot install etcd into {prefix}: {error.strerror}; put one on PATH") from error
    return binary


def _is_usable(binary: Path) -> bool:
    return _version(binary) >= OLDEST_VERSION


def _version(binary: Path) -> tuple[int, ...]:
    """Empty if it does not run, or is not etcd."""
    try:
        run = subprocess.run([binary, "--version"], capture_output=True, env=etcd_environment(), timeout=60)
    except (OSError, subprocess.TimeoutExpired):
        return ()
    version = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", run.stdout)
    return tuple(map(int, version.groups())) if version else ()


def etcd_environment() -> dict[str, str]:
    """None of the user's: etcd would obey ETCD_* and proxy variables."""
    environment = {"GOMAXPROCS": "2"}
    if os.uname().machine == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _install(prefix: Path) -> None:
    """In a process of its own, since rattler leaves threads behind and the caller goes on to fork."""
    shutil.rmtree(prefix, ignore_errors=True)
    command = [sys.executable, "-m", __name__, str(prefix)]
    try:
        run = subprocess.run(
            command, capture_output=True, text=True, timeout=INSTALL_S, preexec_fn=die_with_parent
        )
        cause = run.stderr.strip().rpartition("\n")[2].strip() or "it does not run here"
    except subprocess.TimeoutExpired:
        cause = f"no answer in {INSTALL_S} s"
    if not _is_usable(prefix / "bin" / "etcd"):
        raise UserError(f"cannot install etcd from conda-forge ({cause}); put etcd 3.4.10 or later on PATH")


async def _fetch(prefix: str) -> None:
    import rattler

    cache = Path(prefix).parent / "rattler"  # Its default is in the home folder, and there may be none.
    records = await rattler.solve(
        ["conda-forge"],
        [TESTED_VERSIONS],
        gateway=rattler.Gateway(cache / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, target_prefix=prefix, cache_dir=cache / "pkgs", show_progress=False)


if __name__ == "__main__":
    asyncio.run(_fetch(sys.argv[1]))
