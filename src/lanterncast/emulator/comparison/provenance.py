"""Which code made a result.

Invariant: a result is stored only under the digests of the code that really ran. Each run is forked from one
process, so it has that process's modules, whatever has become of their files. Only a module that it loads
later, as it does a user's scheduler, can differ, and then its file has changed since the comparison began.
"""

import hashlib
import sys
import sysconfig
import time
from collections.abc import Iterable
from functools import cache
from importlib.metadata import version
from pathlib import Path

from lanterncast.emulator.comparison.runs import digest_of

_PACKAGE = Path(__file__).parents[2]
_LIBRARIES = ("msgspec", "numba", "numpy", "ortools", "pyarrow", "scipy")
"""Those that a simulation or its audit computes with."""


def build_digest() -> str:
    files = {str(path.relative_to(_PACKAGE)): path for path in _PACKAGE.rglob("*.py")}
    sources = [(name, file_digest(str(files[name]))) for name in sorted(files)]
    return digest_of(sources, sys.version_info[:3], [version(name) for name in _LIBRARIES])[:12]


@cache
def file_digest(path: str) -> str:
    """Of the file as it was when this was first asked, or "" if it was not there."""
    try:
        return hashlib.sha256(Path(path).read_bytes()).hexdigest()[:20]
    except OSError:
        return ""


def loaded_files() -> set[str]:
    """The source files of the modules that are loaded, other than Python's own."""
    files = (getattr(module, "__dict__", {}).get("__file__") for module in list(sys.modules.values()))
    paths = sysconfig.get_paths()
    installed, pythons = (paths["purelib"], paths["platlib"]), paths["stdlib"]
    return {
        file
        for file in files
        if isinstance(file, str)
        and file.endswith(".py")
        and (file.startswith(installed) or not file.startswith(pythons))
    }


def users_sources(files: Iterable[str]) -> dict[str, str]:
    """With their digests, those of these files that `build_digest` does not cover."""
    covered = tuple(f"{Path(sysconfig.get_path('purelib'), name)}/" for name in _LIBRARIES)
    return {
        file: file_digest(file) for file in sorted(files) if not file.startswith((f"{_PACKAGE}/", *covered))
    }


def changed_since(files: Iterable[str], began_ns: int) -> list[str]:
    def has_changed(path: Path) -> bool:
        return not path.exists() or began_ns <= path.stat().st_mtime_ns <= time.time_ns()

    return sorted(file for file in files if has_changed(Path(file)))
