"""Winning the folder for a run's record, without the broadcast waiting for its disk.

Invariant: no process of the run writes there until the folder has been found empty and is locked. A disk that
answers promptly gives its refusals before the run starts. Otherwise the rows wait in memory.
"""

import asyncio
import logging
import mmap
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from lanterncast.model.durable import in_time, make_folder
from lanterncast.model.errors import UserError
from lanterncast.model.record import check_unused
from lanterncast.model.scratch import held
from lanterncast.testbed import folders
from lanterncast.testbed.backlog import audit_in_turn, unaudited
from lanterncast.testbed.job import Job

PATIENCE_S = 3
_LOOK_S = 0.05
_TRYING, _OURS, _REFUSED = range(3)

log = logging.getLogger(__name__)


class RecordPlace:
    def __init__(self, job: Job, afterwards: ExitStack) -> None:
        """Make it before the recorder is forked. `kept` is good until `afterwards` is closed."""
        self.kept: Path | None = None
        """Leads to the record, even if the next run moves it. None until the folder is ours."""
        self.restarts: list[float] = []
        """Filled in once the disk has answered."""
        self.owes_audits = job.is_service or job.continues
        """False once it is known that no earlier record awaits one."""
        self._job, self._afterwards, self._found = job, afterwards, job.out
        self._lock, self._way_made = ExitStack(), threading.Event()
        self._state = mmap.mmap(-1, 1)
        """Shared with the recorder."""
        if not in_time(self._make_way, PATIENCE_S):
            log.warning("the disk of %s is held up; the run starts, and its record waits", job.out)
        self.out = self._found

    def _make_way(self) -> None:
        job = self._job
        try:
            self._found = folders.likely_place(job.out)
            self._found = out = folders.make_way_for_record(job.out)
            check_unused(out)
            if job.open_ended and job.cap_bytes:
                folders.cap_earlier_records(out, job.cap_bytes)
            self.restarts += folders.restarts_before(out) if job.open_ended else ()
            self.owes_audits = self.owes_audits and bool(unaudited(out))
        finally:
            self._way_made.set()

    def claim(self) -> None:
        """For the thread that saves the main share. After an error it may be tried again."""
        self._way_made.wait()
        try:
            if not self.kept:
                self._take_folder()
        finally:
            self._state[0] = _OURS if self.kept else _REFUSED

    def _take_folder(self) -> None:
        make_folder(self.out)
        with ExitStack() as taking:
            try:
                taking.enter_context(held(self.out))
            except BlockingIOError:
                raise folders.in_use(self.out) from None
            check_unused(self.out)
            self.kept = self._afterwards.enter_context(folders.followed(self.out))
            self._lock = taking.pop_all()

    def await_claim(self) -> None:
        """The same, for the air's share."""
        while self._state[0] == _TRYING:
            time.sleep(_LOOK_S)
        if self._state[0] == _REFUSED:
            raise UserError(f"it has no folder yet in {self.out}")

    async def audit_earlier(self) -> None:
        """For a process of its own. The last record may have yet to make way."""
        while self._state[0] == _TRYING:
            await asyncio.sleep(_LOOK_S)
        await audit_in_turn(unaudited(self.out))

    def release(self) -> None:
        """The next run may move the record."""
        self._lock.close()
