"""What a controller keeps on disk.

`salvage` is the newest store contents that this controller has learnt. `member/` is the scratch space of one
etcd member, which runs once, and is never read again. `etcd/` is an earlier release's store. `mark`
is a level that the store has reached, written down when memory would not do (see `rules`).
"""

import asyncio
import fcntl
import logging
import os
import shutil
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from lanterncast.controller.store.keys import Contents, revision_of
from lanterncast.model.errors import UserError
from lanterncast.wire.store import Level

CHECKSUM = b"checksum"
"""A key of the salvage file, which covers the others. Files of 0.1.0 and 0.2.0 lack it."""

log = logging.getLogger(__name__)


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.absolute()
        self.scratch = self.folder / "member"
        self.released_data = self.folder / "etcd"
        self.sockets = self.folder / "sockets"
        self._salvage = self.folder / "salvage"
        self._mark = self.folder / "mark"
        self._writer = ThreadPoolExecutor(1)
        try:
            self.sockets.mkdir(parents=True, exist_ok=True)
            self.sockets.chmod(0o700)
            self._sockets_fd = os.open(self.sockets, os.O_RDONLY)
            fcntl.flock(self._sockets_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"{folder}: in use by another controller") from error
        except OSError as error:
            raise UserError(f"{folder}: {error.strerror}") from error
        for stale in self.sockets.iterdir():
            stale.unlink()

    def close(self) -> None:
        self._writer.shutdown()
        os.close(self._sockets_fd)

    def socket(self, name: str) -> str:
        """A path short enough for a Unix socket, however deep the folder lies."""
        return f"/proc/self/fd/{self._sockets_fd}/{name}"

    @property
    def has_log(self) -> bool:
        """etcd makes its log once it knows which member it is."""
        return (self.scratch / "member" / "wal").is_dir()

    def wipe_member(self) -> None:
        """Renames first, so that a crash cannot leave half of a member's data."""
        doomed = self.folder / "etcd.tmp"
        shutil.rmtree(doomed, ignore_errors=True)
        for data in filter(Path.exists, (self.scratch, self.released_data)):
            data.rename(doomed)
            shutil.rmtree(doomed)

    def salvage(self) -> Contents | None:
        """None if the file is damaged."""
        try:
            contents = msgspec.msgpack.decode(self._salvage.read_bytes(), type=Contents)
        except FileNotFoundError:
            return {}
        except msgspec.DecodeError as error:
            log.warning("%s: %s", self._salvage, error)
            return None
        if contents.pop(CHECKSUM, None) not in (None, _checksum(contents)):
            log.warning("%s: its checksum is wrong", self._salvage)
            return None
        return contents

    def keep(self, contents: Contents) -> asyncio.Future[None]:
        """Makes `contents` the salvage, durably, unless that is newer. A slow disk holds up nothing else."""
        return asyncio.wrap_future(self._writer.submit(self._keep, contents))

    async def flush(self) -> None:
        """Returns once no `keep` is under way, even one whose caller has given up."""
        await asyncio.wrap_future(self._writer.submit(lambda: None))

    def _keep(self, contents: Contents) -> None:
        held = self.salvage()
        if held is not None and revision_of(held) >= revision_of(contents):
            return
        _write(self._salvage, contents | {CHECKSUM: _checksum(contents)})

    @property
    def mark(self) -> Level:
        """A damaged one counts as lost, like the rest of a disk that has forgotten."""
        try:
            return msgspec.msgpack.decode(self._mark.read_bytes(), type=Level)
        except (FileNotFoundError, msgspec.DecodeError):
            return Level()

    def raise_mark(self, level: Level) -> None:
        if (risen := self.mark.joined(level)) != self.mark:
            _write(self._mark, risen)


def _checksum(contents: Contents) -> bytes:
    return zlib.crc32(msgspec.msgpack.encode(contents)).to_bytes(4)


def _write(path: Path, value: object) -> None:
    try:
        _replace_durably(path, msgspec.msgpack.encode(value))
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error


def _replace_durably(path: Path, data: bytes) -> None:
    draft = path.with_suffix(".tmp")
    with draft.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder_fd = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder_fd)
    finally:
        os.close(folder_fd)


def copy_disk(source: Path, destination: Path) -> None:
    """Makes `destination` a copy of the folder of a controller that is stopped or dead."""
    shutil.rmtree(destination, ignore_errors=True)
    if source.exists():
        passed_over = shutil.ignore_patterns("sockets", "member", "*.tmp")
        shutil.copytree(source, destination, ignore=passed_over)
