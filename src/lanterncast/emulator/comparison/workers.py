"""Plays runs side by side, each in a process of its own, within the machine's cores and memory.

Invariant: every run that begins ends in a result, however its process ends, unless the comparison is stopped.
No process outlives the comparison. A user's scheduler is loaded only in the processes of its own runs, so
nothing that it imports or sets can reach another method's.
"""

import multiprocessing
import os
import shutil
import signal
import sys
import time
import traceback
from collections import deque
from collections.abc import Callable, Generator, Sequence
from contextlib import suppress
from multiprocessing.connection import wait
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from lanterncast.emulator.comparison import provenance
from lanterncast.emulator.comparison.playing import play
from lanterncast.emulator.comparison.results import Result
from lanterncast.emulator.comparison.runs import Run
from lanterncast.emulator.simulation.recorded import load_native_code, relays_to_compile_for
from lanterncast.model.errors import UserError
from lanterncast.nodes.relay.compiled import relay_class
from lanterncast.planner.methods import METHODS
from lanterncast.planner.own_scheduler import load_scheduler
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.record import tables

BYTES_PER_RUN, BYTES_PER_RELAY, BYTES_PER_RELAY_S = 500_000_000, 1_500_000, 5_000
"""They cover the peaks that journal/comparing.md lists."""
_LOOK_S = 0.25
_FORK = multiprocessing.get_context("fork")


def memory_needed(run: Run) -> float:
    return BYTES_PER_RUN + run.case.relays * (BYTES_PER_RELAY + BYTES_PER_RELAY_S * run.case.seconds)


class _Answer(Struct):
    result: Result
    late_files: list[str]
    """The modules that the run loaded itself."""


class _Worker:
    def __init__(self, run: Run, folder: Path, alone: bool) -> None:
        self.run, self.folder, self.alone = run, folder, alone
        self.had_company = False
        self.done = _FORK.RawValue("d", 0)
        folder.mkdir()
        self.process = _FORK.Process(target=self._work, args=(os.getpid(),))
        self.process.start()

    def _work(self, parent: int) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        die_with_parent()
        if os.getppid() != parent:
            return
        with (self.folder / "log").open("w", errors="backslashreplace", buffering=1) as log:
            sys.stdout = sys.stderr = log
            for descriptor in (1, 2):
                os.dup2(log.fileno(), descriptor)
            loaded = provenance.loaded_files()
            try:
                if self.run.method.planner not in METHODS:
                    load_scheduler(self.run.method.planner)
                result = play(
                    self.run, self.folder / "record", lambda share: setattr(self.done, "value", share)
                )
            except Exception as error:
                traceback.print_exc()
                result = Result.of(self.run, "crashed", _cause(error))
            answer = _Answer(result, sorted(provenance.loaded_files() - loaded))
            (self.folder / "answer.json").write_bytes(msgspec.json.encode(answer))
        os._exit(0)  # Threads that a user's scheduler has left would hold the process.

    def answer(self) -> _Answer:
        self.process.join()
        try:
            return msgspec.json.decode((self.folder / "answer.json").read_bytes(), type=_Answer)
        except (OSError, msgspec.DecodeError):
            code = self.process.exitcode or 0
            how = f"by signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"with exit code {code}"
            hint = ", perhaps for want of memory" * (code == -signal.SIGKILL)
            return _Answer(Result.of(self.run, "crashed", f"its process ended {how}{hint}"), [])


class Workers:
    def __init__(self, cores: int, memory_bytes: float, schedulers: Sequence[str]) -> None:
        """Tries the user's schedulers, so that a wrong one is refused before anything runs."""
        self._cores, self._memory_bytes, self._began_ns = cores, memory_bytes, time.time_ns()
        self._busy: list[_Worker] = []
        for scheduler in schedulers:
            _check_loads(scheduler)

    def at_once(self, runs: Sequence[Run]) -> int:
        """How many of the largest of these run together."""
        return max(1, min(self._cores, len(runs), int(self._memory_bytes // max(map(memory_needed, runs)))))

    def prepare(self, runs: Sequence[Run]) -> None:
        """Loads once the code that each run would."""
        sizes = [(run.case.relays, run.case.seconds) for run in runs]
        relays = relays_to_compile_for(sizes) or max(sizes)[0]
        load_native_code(runs[0].case.draw(runs[0].seed).mesh, relays)
        relay_class(relays)
        tables.warm_up()

    def play(
        self, runs: Sequence[Run], scratch: Path, progress: Callable[[float], None]
    ) -> Generator[tuple[Run, Result, Path]]:
        """Yields each result with the folder that holds its `record` and `log`, which is then removed.

        `progress` is told the sum of the shares done of the runs in play. A run that is killed among others
        is played again alone, since they may have taken its memory.
        """
        waiting = deque((run, False) for run in runs)
        try:
            while waiting or self._busy:
                while waiting and self._has_room(*waiting[0]):
                    run, alone = waiting.popleft()
                    self._busy.append(_Worker(run, scratch / run.key, alone))
                    for worker in self._busy:
                        worker.had_company |= len(self._busy) > 1
                wait([worker.process.sentinel for worker in self._busy], _LOOK_S)
                for worker in [worker for worker in self._busy if worker.process.exitcode is not None]:
                    self._busy.remove(worker)
                    if worker.process.exitcode == -signal.SIGKILL and worker.had_company:
                        waiting.append((worker.run, True))
                    else:
                        yield worker.run, self._result(worker), worker.folder
                    shutil.rmtree(worker.folder)
                progress(sum(worker.done.value for worker in self._busy))
        finally:
            for worker in self._busy:
                worker.process.kill()
            while self._busy:
                self._busy.pop().process.join()

    def _has_room(self, run: Run, alone: bool) -> bool:
        if not self._busy:
            return True
        needed = sum(memory_needed(each) for each in (run, *(worker.run for worker in self._busy)))
        is_shared = not (alone or self._busy[0].alone)
        return is_shared and len(self._busy) < self._cores and needed <= self._memory_bytes

    def _result(self, worker: _Worker) -> Result:
        answer = worker.answer()
        for file in provenance.changed_since(answer.late_files, self._began_ns):
            raise UserError(f"{file} was changed while the runs went on; give the same command again")
        if worker.run.method.planner in METHODS:
            return answer.result
        return structs.replace(answer.result, sources=provenance.users_sources(answer.late_files))


def _check_loads(scheduler: str) -> None:
    """Loads it in a process of its own, and raises what went wrong there."""
    ours, theirs = _FORK.Pipe(duplex=False)

    def load() -> None:
        die_with_parent()
        try:
            load_scheduler(scheduler)
            theirs.send("")
        except UserError as error:
            theirs.send(str(error))
        os._exit(0)

    process, problem = _FORK.Process(target=load), f"scheduler {scheduler} ended its process as it loaded"
    with ours:
        with theirs:
            process.start()
        try:
            with suppress(EOFError):
                problem = ours.recv()
        finally:
            process.kill()
            process.join()
    if problem:
        raise UserError(problem)


def _cause(error: Exception) -> str:
    if isinstance(error, UserError):
        return str(error)
    place = traceback.extract_tb(error.__traceback__)[-1]
    return f"{error!r} at {Path(place.filename).name}:{place.lineno}"
