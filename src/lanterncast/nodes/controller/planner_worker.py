"""A process that plans for a controller, so that planning never holds up the controller's own loop."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from collections.abc import Callable

import msgspec
import psutil
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions
from lanterncast.nodes.controller.effects import PlanDone, PlanFailed, PlanJob
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.protocol.net.transport import LENGTH, packed, receive
from lanterncast.system.garbage import collect_rarely

RESTART_S = 0.1
HUNG_S = 60.0
"""Any job but the first plan's is given up after this long."""
LOOK_S, STILL_LOOKS = 0.1, 5
"""A process that has stood still for so many looks in a row is replaced at once, since the dark may wait."""

Outcome = PlanDone | PlanFailed | str
"""Text is why there can be no first plan."""
_THE_SAME = PlanJob("first", None, Conditions((), ()), seed=-1)
"""In an outcome it stands for the job that was given, which is longer than all the rest."""

log = logging.getLogger(__name__)


async def _kill_if_still(process: psutil.Process, *, may_wait: bool) -> None:
    """One that only waits for a core or a disk is not still."""
    states = {psutil.STATUS_STOPPED} if may_wait else {psutil.STATUS_STOPPED, psutil.STATUS_SLEEPING}
    with contextlib.suppress(psutil.NoSuchProcess):
        looks, used = 0, None
        while looks < STILL_LOOKS:
            await asyncio.sleep(LOOK_S)
            before, used = used, process.cpu_times()
            looks = looks + 1 if used == before and process.status() in states else 0
        process.kill()


class PlannerWorker:
    """Runs one job at a time, and answers each."""

    def __init__(
        self,
        plan: Callable[[PlanJob], PlanDone],
        on_done: Callable[[PlanDone | PlanFailed], None],
        niceness: int | None = 0,
        *,
        may_wait: bool = True,
    ) -> None:
        """A user's own scheduler `may_wait` for another program. One that only computes hangs if it waits."""
        self._plan, self._may_wait = plan, may_wait
        self._on_done = on_done
        self._niceness = niceness
        self._next: asyncio.Queue[PlanJob] = asyncio.Queue()
        self._retried: PlanJob | None = None

    def submit(self, job: PlanJob) -> None:
        self._next.put_nowait(job)

    async def run(self) -> None:
        """Until cancelled, or the first plan fails. A process that dies or hangs is replaced."""
        while True:
            near, far = socket.socketpair()
            with far:
                pid = self._fork(far)
            try:
                await self._feed(near, psutil.Process(pid))
            except OSError:
                log.warning("a planner process has died or hung; starting another")
            finally:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
            await asyncio.sleep(RESTART_S)

    async def _feed(self, connection: socket.socket, process: psutil.Process) -> None:
        reader, writer = await asyncio.open_connection(sock=connection)
        with contextlib.closing(writer):
            while True:
                job = await self._next.get()
                writer.write(packed(job))
                watch = asyncio.create_task(_kill_if_still(process, may_wait=self._may_wait or not job.plan))
                try:
                    async with asyncio.timeout(HUNG_S if job.plan else None):
                        outcome = await receive(reader, Outcome)
                except OSError as error:
                    # Only once more, in case it is the job that kills the process.
                    if job is self._retried or isinstance(error, TimeoutError):
                        self._answer(PlanFailed(job, "its process died or hung"))
                    else:
                        self._retried = job
                        self.submit(job)
                    raise
                finally:
                    watch.cancel()
                if not isinstance(outcome, str) and outcome.job == _THE_SAME:
                    outcome = replace(outcome, job=job)
                self._answer(outcome)

    def _answer(self, outcome: Outcome) -> None:
        if isinstance(outcome, str):
            raise UserError(outcome)
        if isinstance(outcome, PlanFailed) and outcome.job.kind == "first":
            raise RuntimeError(f"the search for the first plan failed: {outcome.error}")
        self._on_done(outcome)

    def _fork(self, connection: socket.socket) -> int:
        """The child stays in the controller's process group, and holds none of its sockets open."""
        if pid := os.fork():
            return pid
        try:
            die_with_parent()
            signal.set_wakeup_fd(-1)
            os.closerange(3, connection.fileno())
            os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
            collect_rarely()
            if self._niceness is not None:
                os.nice(self._niceness - min(0, os.nice(0)))
            with connection.makefile("rb") as jobs:
                while header := jobs.read(LENGTH.size):
                    job = msgspec.msgpack.decode(jobs.read(*LENGTH.unpack(header)), type=PlanJob)
                    connection.sendall(packed(self._outcome(job)))
        finally:
            os._exit(0)

    def _outcome(self, job: PlanJob) -> Outcome:
        try:
            done = self._plan(job)
            return replace(done, job=_THE_SAME) if done.job == job else done
        except Exception as error:
            if isinstance(error, UserError) and job.kind == "first":
                return str(error)
            log.exception("a planner job (%s) failed", job.kind)
            return PlanFailed(job, repr(error))
