"""A record that holds still while it is read, though its run goes on renaming and deleting files."""

import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.record.tables import SCHEMAS
from lanterncast.system.durable import FOREVER, whole_spans
from lanterncast.system.scratch import scratch_folder

QUIET_S = 120
"""A run moves its marks every second, and ends if its air stands still for a minute."""


def may_be_growing(directory: Path) -> bool:
    marks = whole_spans(directory, "main")
    closed = not marks or marks[-1][1] == FOREVER
    return not closed and time.time() - (directory / "whole").stat().st_mtime < QUIET_S


@contextmanager
def snapshot(directory: Path) -> Iterator[Path]:
    with scratch_folder() as into:
        _copy(directory, into)
        yield into


def _copy(directory: Path, into: Path) -> None:
    """`whole/` is copied first, since its marks follow the data. A cap's marks lead, and come last."""
    try:
        _mirror(directory / "whole", into / "whole", shutil.copyfile)
        for path in (*directory.glob("*.jsonl"), *directory.glob("*.json")):
            shutil.copyfile(path, into / path.name)
        for name in ("epochs", "meshes", *SCHEMAS):
            _mirror(directory / name, into / name, _share)
        for path in directory.glob("*-before-*"):
            (into / path.name).touch()
    except OSError as error:
        raise UserError(f"cannot copy {directory}, which is still being written: {error}") from error


def _mirror(folder: Path, into: Path, copy: Callable[[Path, Path], object]) -> None:
    """Lists the folder until it stays as it was, since the newest file gets a new name every second."""
    into.mkdir()
    while folder.is_dir():
        names, copied = ({path.name for path in place.glob("[!.]*")} for place in (folder, into))
        if names == copied:
            return
        for name in copied - names:
            (into / name).unlink()
        for name in names - copied:
            with suppress(FileNotFoundError):
                copy(folder / name, into / name)


def _share(path: Path, copy: Path) -> None:
    """These files are replaced and never changed, so a link will do where one can be made."""
    try:
        os.link(path, copy)
    except OSError:
        shutil.copyfile(path, copy)
