"""Giving a controller an empty disk, or the one that it had when the run began to count.

Invariant: only what the store writes is deleted. Its folder may be a link or a mount point, and may hold the
user's files too.
"""

import logging
import shutil
from pathlib import Path

from lanterncast.model.scenario import Disk
from lanterncast.nodes.controller.store.disk import RELEASED_DATA
from lanterncast.nodes.controller.store.files import MARK, SALVAGE

_CONTENTS = (SALVAGE, MARK, RELEASED_DATA)
"""In the order of writing. All else is scratch, which the controller clears itself."""
_AS_AT_0 = ".as-at-0"

log = logging.getLogger(__name__)


def keep_copy(folder: Path) -> None:
    """While its controller is stopped."""
    _remove(folder / _AS_AT_0)
    (folder / _AS_AT_0).mkdir(mode=0o700)
    _copy(folder, folder / _AS_AT_0)


def swap(folder: Path, disk: Disk) -> None:
    """While its controller is dead. After an error it may be tried again."""
    if disk == "kept":
        return
    for name in reversed(_CONTENTS):
        _remove(folder / name)
    if disk == "old":
        if not (folder / _AS_AT_0).is_dir():
            log.warning("no copy of %s could be kept, so its old disk is an empty one", folder)
        _copy(folder / _AS_AT_0, folder)


def _remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    elif path.is_symlink() or path.exists():
        path.unlink()


def _copy(source: Path, destination: Path) -> None:
    for name in _CONTENTS:
        if (source / name).is_dir():
            shutil.copytree(source / name, destination / name)
        elif (source / name).exists():
            shutil.copy2(source / name, destination / name)
