"""A comparison's folder, from which it goes on after an interruption.

Invariant: a stored result is used again only for the same inputs, settings and code, and each is written
whole or not at all. A run that crashed is never stored, since the machine may have been the cause.
"""

import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import structs

from lanterncast.emulator.comparison.provenance import file_digest
from lanterncast.emulator.comparison.results import FAILED, Comparison, Result
from lanterncast.emulator.comparison.runs import Run
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.system.durable import make_folder, write_durably
from lanterncast.system.scratch import held

Records = Literal["none", "failed", "all"]
SUMMARY = "comparison.json"


def read_comparison(path: Path) -> Comparison:
    if not (path / SUMMARY).is_file():
        raise UserError(f"{path} is not the folder of a comparison: it has no {SUMMARY}")
    return decode_json(read_text(path / SUMMARY), Comparison, path / SUMMARY)


def check_usable(path: Path, build: str) -> None:
    """An earlier build's results are refused and not replaced, since that build may be gone."""
    if (path / SUMMARY).exists():
        if read_comparison(path).build != build and any(path.glob("results/*.json")):
            raise UserError(
                f"{path} holds the results of another build of lanterncast. Give --out a new folder, "
                f"and add --against {path} to set the two builds side by side"
            )
    elif path.exists() and (not path.is_dir() or any(each.name != ".comparison" for each in path.iterdir())):
        raise UserError(f"{path} exists and is not the folder of a comparison; give --out a new one")


@contextmanager
def locked(path: Path) -> Iterator[None]:
    with ExitStack() as stack:
        try:
            make_folder(path)
            stack.enter_context(held(path))
        except BlockingIOError as error:
            raise UserError(f"{path} is in use by another `lanterncast compare`") from error
        except OSError as error:
            raise UserError(f"{path}: {error.strerror}") from error
        yield


class Folder:
    def __init__(self, path: Path, build: str, records: Records) -> None:
        self._path, self._build, self._records = path, build, records

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """For the records of the runs in play. What a killed comparison left there is removed."""
        shutil.rmtree(path := self._path / "unfinished", ignore_errors=True)
        path.mkdir()
        try:
            yield path
        finally:
            shutil.rmtree(path, ignore_errors=True)

    def stored(self, run: Run) -> Result | None:
        """None unless it still holds, and has its record if that is wanted."""
        try:
            result = msgspec.json.decode(self._file(run).read_bytes(), type=Result)
        except (OSError, msgspec.DecodeError):
            return None
        if any(file_digest(file) != digest for file, digest in result.sources.items()):
            return None
        if result.record and (self._path / result.record / "report.json").is_file():
            return result
        return None if self._wants_record(result) else structs.replace(result, record="")

    def store(self, run: Run, result: Result, played_in: Path) -> Result:
        """Takes the record from the folder in which the run was played, if it is wanted."""
        words = (result.mesh, result.scenario, result.method, str(result.seed), run.key[:8])
        place = Path("records", "_".join(re.sub(r"[^A-Za-z0-9-]+", "-", word)[-40:] for word in words))
        self._file(run).unlink(missing_ok=True)
        shutil.rmtree(self._path / place, ignore_errors=True)
        if self._wants_record(result) and (record := played_in / "record").is_dir():
            if (played_in / "log").stat().st_size:
                (played_in / "log").rename(record / "log.txt")
            make_folder(self._path / place.parent)
            record.rename(self._path / place)
            result = structs.replace(result, record=str(place))
        if result.verdict != "crashed":
            make_folder(self._file(run).parent)
            write_durably(self._file(run), msgspec.json.encode(result))
        return result

    def _file(self, run: Run) -> Path:
        return self._path / "results" / f"{self._build}-{run.key}.json"

    def _wants_record(self, result: Result) -> bool:
        return self._records == "all" or (self._records == "failed" and result.verdict in FAILED)
