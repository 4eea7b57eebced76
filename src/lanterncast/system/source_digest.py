"""A checksum of modules and of all that they import from their package, by which compiled code is dated."""

import hashlib
import re
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

_IMPORT = re.compile(rb"^ *(?:from ([\w.]+) )?import (\([^)]*\)|.*)", re.MULTILINE)


def source_digest(sources: Iterable[Path], root: Path) -> str:
    """`root` is the folder that holds their package."""
    sums, waiting = {}, list(sources)
    while waiting:
        if (path := waiting.pop()) not in sums:
            sums[path], imported = _read_module(path, root)
            waiting += imported
    return hashlib.sha256(b"".join(sorted(sums.values()))).hexdigest()


@cache
def _read_module(path: Path, root: Path) -> tuple[bytes, list[Path]]:
    """Its checksum, and the modules of the same package that it imports."""
    text = path.read_bytes()
    stems = [root.joinpath(*name.split(".")) for name in _names_imported(text)]
    files = (file for stem in stems for file in (stem.with_suffix(".py"), stem / "__init__.py"))
    package = root / path.relative_to(root).parts[0]
    return hashlib.sha256(text).digest(), [f for f in files if f.is_relative_to(package) and f.is_file()]


def _names_imported(text: bytes) -> Iterator[str]:
    """All that may be modules. The project has no relative imports."""
    for origin, names in _IMPORT.findall(text):
        for name in re.findall(r"\w[\w.]*", names.decode()):
            yield from (origin.decode(), f"{origin.decode()}.{name}") if origin else (name,)
