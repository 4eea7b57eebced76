"""Fetching an etcd without root. Run as a program, it makes bin/etcd in the folder that it is given.

It runs in a process of its own, since rattler leaves threads behind and the launcher goes on to fork.
"""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

TESTED_VERSIONS = "etcd >=3.4.16,<3.6,!=3.5.0,!=3.5.1,!=3.5.2"


async def from_conda_forge(prefix: Path) -> None:
    import rattler

    cache = prefix.parent / "rattler"  # Its default is in the home folder, and there may be none.
    records = await rattler.solve(
        ["conda-forge"],
        [TESTED_VERSIONS],
        gateway=rattler.Gateway(cache / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, target_prefix=prefix, cache_dir=cache / "pkgs", show_progress=False)


def from_apt(prefix: Path) -> None:
    """Unpacks the system's own package, whose signature apt checks, and installs nothing."""
    (prefix / "bin").mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "download", "etcd-server"], cwd=prefix, check=True)
    for package in prefix.glob("*.deb"):
        subprocess.run(["dpkg-deb", "--extract", package, prefix], check=True)
    (prefix / "usr" / "bin" / "etcd").replace(prefix / "bin" / "etcd")


def fetch(prefix: Path) -> None:
    """conda-forge has no build for Arm. Debian and Ubuntu have."""
    try:
        asyncio.run(from_conda_forge(prefix))
    except Exception as error:  # rattler's errors share no class.
        if not shutil.which("apt-get"):
            raise
        try:
            from_apt(prefix)
        except (OSError, subprocess.CalledProcessError):
            sys.exit(f"{' '.join(str(error).split())}; and apt-get cannot download etcd-server")


if __name__ == "__main__":
    fetch(Path(sys.argv[1]))
