"""Where things that can be made again are kept between runs."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

from lanterncast.model.durable import NO_ROOM
from lanterncast.model.errors import UserError


def cache_folder() -> Path:
    """A folder that can be written: the user's cache or, without one, a private one for temporary files."""
    with contextlib.suppress(OSError, RuntimeError):  # The second is for a user who has no home.
        home = os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
        return _writable(Path(home).absolute() / "lanterncast")
    with contextlib.suppress(OSError):
        folder = _writable(Path(tempfile.gettempdir()) / f"lanterncast-cache-{os.getuid()}")
        # Programs are run from it, and anyone could have made a folder of that name first.
        found = folder.lstat()
        if stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid() and not found.st_mode & 0o022:
            return folder
    raise UserError("there is no folder for a cache; set XDG_CACHE_HOME to one that can be written")


def _writable(folder: Path) -> Path:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        if error.errno not in NO_ROOM:  # What it holds is still of use.
            raise
    return folder
