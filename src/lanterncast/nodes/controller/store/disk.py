"""A controller's folder, and all writing to it.

`salvage` is the newest store contents that this controller has learnt. `mark` is a level that the store has
reached, written down when memory would not do (see `rules`). `member/` is the scratch space of one etcd
member, which runs once, and is never read again. `etcd/` is an earlier release's store.

Invariant: a folder has a salvage before it has a mark, so one with only a mark has lost something.
A mark gives up a revision only if that is of another line of history, which no founding could ever show.
Every write is made in turn by one thread, so a slow or hung disk holds up nothing but its own writes.
"""

import asyncio
import contextlib
import errno
import fcntl
import logging
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lanterncast.model.errors import Unavailable
from lanterncast.nodes.controller.store import files
from lanterncast.nodes.controller.store.ancestry import descends_from
from lanterncast.nodes.controller.store.files import MARK, SALVAGE, Damage, Mark
from lanterncast.nodes.controller.store.keys import (
    REVISIONS_PER_GENERATION,
    Contents,
    generation_of,
    revision_of,
)
from lanterncast.protocol.messages.store import Level
from lanterncast.system.durable import sync

RELEASED_DATA = "etcd"
LOG_BYTES = 64_000_000
"""etcd does not start unless it can set so much aside."""
SLOW_S, HUNG_S = 0.25, 3

_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EROFS)

log = logging.getLogger(__name__)


class Unwritable(Exception):
    """The disk is full or failing. That is no damage, and may pass."""


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.absolute()
        self.scratch = self.folder / "member"
        self.sockets = self.folder / "sockets"
        self._writer = ThreadPoolExecutor(1)
        self._busy_since_s: float | None = None
        self._slow_until_s = 0.0
        self._folder_fd: int | None = None
        try:
            self._claim()
        except OSError as error:
            if error.errno not in _NO_ROOM:
                raise Unavailable(f"{folder}: {error.strerror}") from error

    def close(self) -> None:
        self._writer.shutdown()
        if self._folder_fd is not None:
            os.close(self._folder_fd)

    def socket(self, name: str) -> str:
        """A path short enough for a Unix socket, however deep the folder lies."""
        return f"/proc/self/fd/{self._folder_fd}/{self.sockets.name}/{name}"

    @property
    def has_log(self) -> bool:
        """etcd makes its log once it knows which member it is."""
        return (self.scratch / "member" / "wal").is_dir()

    @property
    def stall(self) -> str | None:
        since_s = self._busy_since_s
        return f"{self.folder} does not answer" if since_s and time.monotonic() > since_s + HUNG_S else None

    @property
    def is_slow(self) -> bool:
        """In a long write, or just after one, which the other controllers' disks may not have finished."""
        since_s, now_s = self._busy_since_s, time.monotonic()
        return now_s < self._slow_until_s or (since_s is not None and now_s > since_s + SLOW_S)

    async def make_room(self) -> None:
        """For a new etcd. No other may be running."""
        await self._do(self.folder, self._make_room)

    async def copy_to_scratch(self, data: Path) -> None:
        await self.make_room()
        await self._do(self.scratch, lambda: _copy_tree(data, self.scratch))

    async def keep(self, contents: Contents) -> None:
        """Makes `contents` the salvage, durably, unless that is a later revision of the same cluster."""
        await self._do(self.folder / SALVAGE, lambda: self._keep(contents))

    async def raise_mark(
        self, level: Level, member_count: int, head_ends: int = 1, *, admitted: bool = False
    ) -> None:
        """`admitted`: to a cluster that has just shown that it works, so no later one has written."""
        await self._do(self.folder / MARK, lambda: self._raise_mark(level, member_count, head_ends, admitted))

    async def drop_released_data(self) -> None:
        """Call once a majority of disks, and this one, have contents from a working cluster."""
        await self._do(self.folder / RELEASED_DATA, self._drop_released_data)

    async def flush(self) -> None:
        """Returns once no write is under way, even one whose caller has given up."""
        await self._do(self.folder, lambda: None)

    async def _do(self, path: Path, work: Callable[[], None]) -> None:
        def timed() -> None:
            self._busy_since_s = began_s = time.monotonic()
            try:
                work()
            except OSError as error:
                raise Unwritable(f"{path}: {error.strerror}") from error
            finally:
                if (took_s := time.monotonic() - began_s) > SLOW_S:
                    self._slow_until_s = began_s + took_s + min(took_s, HUNG_S)
                self._busy_since_s = None

        await asyncio.wrap_future(self._writer.submit(timed))

    def _claim(self) -> None:
        if self._folder_fd is not None:
            return
        if not self.folder.is_dir():
            self.folder.mkdir(mode=0o700, parents=True)
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            os.close(descriptor)
            raise Unavailable(f"{self.folder}: in use by another controller") from error
        self._folder_fd = descriptor

    def _make_room(self) -> None:
        self._claim()
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.scratch)
        if shutil.disk_usage(self.folder).free < LOG_BYTES:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self.sockets.mkdir(exist_ok=True)
        self.sockets.chmod(0o700)
        for stale in self.sockets.iterdir():
            stale.unlink()

    def _keep(self, contents: Contents) -> None:
        path, revision = self.folder / SALVAGE, revision_of(contents)
        try:
            held = revision_of(files.read_salvage(self.folder) or {})
            if held >= revision and generation_of(held) == generation_of(revision):
                return
            if not descends_from(contents, held - held % REVISIONS_PER_GENERATION):
                shutil.copyfile(path, path.with_suffix(".overruled"))
                log.warning("%s is not of this store's history, and is kept as %s.overruled", path, SALVAGE)
        except Damage:
            path.replace(path.with_suffix(".damaged"))
        _replace_durably(path, files.packed_salvage(contents))
        self._drop_foreign_mark(contents)

    def _drop_foreign_mark(self, contents: Contents) -> None:
        mark = self._mark()
        is_past = generation_of(mark.revision) < generation_of(revision_of(contents))
        if mark.member_count and is_past and not descends_from(contents, mark.revision):
            packed = files.packed_mark(Level(0, mark.generation), mark.member_count, mark.head_ends or 1)
            _replace_durably(self.folder / MARK, packed)

    def _mark(self) -> Mark:
        with contextlib.suppress(Damage):
            return files.read_mark(self.folder) or Mark(0, 0)
        return Mark(0, 0)

    def _raise_mark(self, level: Level, member_count: int, head_ends: int, admitted: bool) -> None:
        if not any((self.folder / name).exists() for name in (SALVAGE, MARK)):
            _replace_durably(self.folder / SALVAGE, files.packed_salvage({}))
        old = self._mark()
        if (
            old.generation and not old.member_count
        ):  # Only that mark excuses a stale checksum, so mend it first.
            with contextlib.suppress(Damage):
                if contents := files.read_salvage(self.folder, is_released=True):
                    _replace_durably(self.folder / SALVAGE, files.packed_salvage(contents))
        risen, old_counts = old.level.joined(level), (old.member_count, old.head_ends or 1)
        if admitted and generation_of(old.revision) > level.generation:
            risen = Level(level.revision, risen.generation)
        counts = (member_count, head_ends) if admitted or level.generation >= old.generation else old_counts
        if (risen, counts) != (old.level, old_counts):
            _replace_durably(self.folder / MARK, files.packed_mark(risen, *counts))

    def _drop_released_data(self) -> None:
        """Renames first, so that a crash cannot leave half of it."""
        data, doomed = self.folder / RELEASED_DATA, self.folder / f"{RELEASED_DATA}.tmp"
        shutil.rmtree(doomed, ignore_errors=True)
        if data.exists():
            data.rename(doomed)
            shutil.rmtree(doomed)


def _replace_durably(path: Path, data: bytes) -> None:
    draft = path.with_suffix(".tmp")
    draft.write_bytes(data)
    sync(draft)
    draft.replace(path)
    sync(path.parent)


def _copy_tree(source: Path, destination: Path) -> None:
    """Unlike `shutil.copytree`, it stops at the first error and raises just that."""
    destination.mkdir(mode=0o700, exist_ok=True)
    for path in source.iterdir():
        if path.is_dir():
            _copy_tree(path, destination / path.name)
        elif path.suffix != ".tmp":
            shutil.copyfile(path, destination / path.name)
