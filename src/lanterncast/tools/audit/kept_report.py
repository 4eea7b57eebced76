"""A record's report, kept with a checksum of all that it was worked out from."""

import zlib
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

from msgspec import Struct

from lanterncast.record.tables import AUDITS_FILES, LOGS, SCHEMAS
from lanterncast.tools.audit.chapters import read, write
from lanterncast.tools.audit.report import Report

KEPT = AUDITS_FILES + "report"
_PARTS = (
    "mesh.json",
    "run.json",
    *LOGS,
    "*-before-*",
    *(f"{name}/**/*" for name in ("whole", "epochs", "meshes", *SCHEMAS)),
)
_BLOCK_BYTES = 1 << 20


class _Kept(Struct):
    release: str
    checksums: dict[str, int]
    report: Report


def keep_report(directory: Path, report: Report) -> None:
    write(directory / KEPT, _Kept(version("lanterncast"), _checksums(directory), report))


def kept_report(directory: Path) -> Report | None:
    """Returns None if the record has changed since, or another release made it."""
    with suppress(OSError):
        kept = read(directory / KEPT, _Kept)
        if kept and kept.release == version("lanterncast") and kept.checksums == _checksums(directory):
            return kept.report
    return None


def _checksums(directory: Path) -> dict[str, int]:
    checksums = dict.fromkeys(_PARTS, 0)
    for part in _PARTS:
        for path in sorted(
            path for path in directory.glob(part) if path.is_file() and path != directory / KEPT
        ):
            checksums[part] = zlib.crc32(bytes(path.relative_to(directory)), checksums[part])
            with path.open("rb") as file:
                while block := file.read(_BLOCK_BYTES):
                    checksums[part] = zlib.crc32(block, checksums[part])
    return checksums
