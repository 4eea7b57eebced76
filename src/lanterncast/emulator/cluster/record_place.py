"""Winning the folder for a run's record and giving it up, without any broadcast waiting for its disk.

Invariant: no process of the run writes there until the folder has been found empty and is locked, and it
stays locked until they have all finished. A disk that answers promptly gives its refusals before the run
starts. Otherwise the rows wait in memory.
"""

import asyncio
import errno
import logging
import mmap
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

from lanterncast.emulator.cluster import folders
from lanterncast.emulator.cluster.backlog import audit_in_turn, unaudited
from lanterncast.emulator.cluster.folder_lock import FolderLocks
from lanterncast.emulator.cluster.job import Job
from lanterncast.protocol.net.processes import open_to_children
from lanterncast.record.record import check_unused
from lanterncast.system.durable import in_time, make_folder

PATIENCE_S = 3
_LOOK_S = 0.05
_TRYING, _OURS, _REFUSED = range(3)

log = logging.getLogger(__name__)


class RecordPlace:
    def __init__(self, job: Job, afterwards: ExitStack) -> None:
        """Make it before the recorder is forked. `path` is good until `afterwards` is closed."""
        open_to_children()
        self._descriptor = os.open(os.devnull, os.O_PATH)
        afterwards.callback(os.close, self._descriptor)
        self.path = Path("/proc/self").resolve() / f"fd/{self._descriptor}"
        """Once the folder is ours, this leads any process of the run there, however it is renamed."""
        self.writers = ExitStack()
        """Closed by `leave`."""
        self.restarts: list[float] = []
        """Filled in once the disk has answered."""
        self.owes_audits = job.is_service or job.continues
        """False once it is known that no earlier record awaits one."""
        self._job, self._found = job, job.out
        self._lock, self._locks, self._way_made = ExitStack(), FolderLocks(), threading.Event()
        self._closed: Future[None] | None = None
        self._state = mmap.mmap(-1, 1)
        """Shared with the recorder."""
        if not in_time(self._make_way, PATIENCE_S):
            held_up = "the records before" if self._way_made.is_set() else "the disk of"
            log.warning("the run starts without waiting for %s %s", held_up, job.out)
        self.out = self._found

    @property
    def kept(self) -> Path | None:
        """`path`, if the folder has been ours."""
        return self.path if self._state[0] == _OURS else None

    def _make_way(self) -> None:
        try:
            self._found = folders.likely_place(self._job.out)
            self._found = folders.make_way_for_record(self._job.out, self._locks)
            check_unused(self._found)
        finally:
            self._way_made.set()
        try:
            self._look_after_earlier(self._found)
        except OSError as error:
            log.warning("cannot look after the earlier records: %s", error)

    def _look_after_earlier(self, out: Path) -> None:
        job = self._job
        if job.open_ended and job.cap_bytes:
            folders.cap_earlier_records(out, job.cap_bytes)
        self.restarts += folders.restarts_before(out) if job.open_ended else ()
        self.owes_audits = self.owes_audits and bool(unaudited(out))

    def claim(self) -> None:
        """For the thread that saves the main share. After an error it may be tried again."""
        self._way_made.wait()
        if not self.kept:
            try:
                self._take_folder()
            except BaseException:
                self._state[0] = _REFUSED
                raise
            self._state[0] = _OURS

    def _take_folder(self) -> None:
        """Other runs may have waited for the same disk, so it goes on until it has a folder or is refused."""
        while True:
            try:
                if folders.is_record(self.out):
                    self.out = folders.make_way_for_record(self._job.out, self._locks)
                if self._lock_folder(self.out):
                    return
            except folders.InUse:
                if not self._locks.is_leaving:
                    raise
                if self._take_beside():
                    return

    def _take_beside(self) -> bool:
        """Where the run's successor would have moved its record."""
        with suppress(folders.InUse):
            if self._lock_folder(beside := folders.next_beside(self.out)):
                self.out = beside
                with suppress(OSError):
                    (self.path / folders.numbered_mark(beside)).touch()
                return True
        return False

    def _lock_folder(self, folder: Path) -> bool:
        """False if another run has filled or moved it meanwhile."""
        make_folder(folder)
        with ExitStack() as taking:
            try:
                descriptor = taking.enter_context(self._locks.hold(folder))
            except BlockingIOError:
                raise folders.InUse(folder) from None
            except FileNotFoundError:
                return False
            if folders.is_record(folder):
                return False
            check_unused(folder)
            unlocked = os.open(".", os.O_PATH, dir_fd=descriptor)
            os.dup2(unlocked, self._descriptor, inheritable=False)
            os.close(unlocked)
            self._lock = taking.pop_all()
        return True

    def await_claim(self) -> None:
        """The same, for the air's share."""
        while self._state[0] == _TRYING:
            time.sleep(_LOOK_S)
        if self._state[0] == _REFUSED:
            raise OSError(errno.ENOENT, "it has no folder yet")

    async def audit_earlier(self) -> None:
        """For a process of its own. The last record may have yet to make way."""
        while self._state[0] == _TRYING:
            await asyncio.sleep(_LOOK_S)
        await audit_in_turn(unaudited(self.out))

    def leave(self) -> None:
        """Begins to close the writers. From now on the next run waits for the folder, and is not refused."""
        self._locks.leave()
        closer = ThreadPoolExecutor(1)
        self._closed = closer.submit(self.writers.close)
        closer.shutdown(wait=False)

    def release(self, await_recorder: Callable[[], None] = lambda: None) -> None:
        """Waits for the disk without limit. Then the next run may move the record."""
        closed, self._closed = self._closed, None
        try:
            if closed:
                if wait([closed], PATIENCE_S).not_done:
                    log.warning("the end of the record waits for its disk; the next run may start meanwhile")
                closed.result()
        finally:
            await_recorder()
            self._lock.close()
