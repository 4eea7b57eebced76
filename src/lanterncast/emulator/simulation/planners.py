"""The controllers' planning jobs, which run in other processes while the simulation goes on.

A job's answer is due after `costs.planning_s`, which only grows with the work that the job counts. Its
process shows that count as it goes, so the simulation waits only once it has caught up with the charge so far
(journal/planning-beside-the-simulation.md).

Invariant: an answer is handled at the same tick, and in the same place among that tick's tasks, as if its job
had run at once.
"""

import mmap
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec import structs

from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda, Booking
from lanterncast.emulator.simulation.shared_pipe import SharedPipe
from lanterncast.emulator.simulation.workers import Worker
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.effects import PlanDone, PlanFailed, PlanJob
from lanterncast.planner import work

MOST_PROCESSES = 4
"""A leader seldom has more jobs under way."""
LOOK_S = 0.001
"""A simulation that waits looks at the count so often."""
ROUNDING_S = 1e-6
"""The same charges may sum to a little less in another order."""
_PLACES = {kind: place for place, kind in enumerate(costs.WORK_S)}

Outcome = PlanDone | PlanFailed
Planner = Callable[[PlanJob], Outcome]


@dataclass
class _Errand:
    job: PlanJob
    booking: Booking
    on_done: Callable[[Outcome], None]
    earliest_tick: int = 0


class Planners:
    def __init__(self, mesh: Mesh, agenda: Agenda, plan: Planner, processes: int = 0) -> None:
        """With any `processes`, `plan` must be a pure function. A job that finds none idle runs at once."""
        self._mesh, self._agenda, self._plan = mesh, agenda, plan
        self._processes = [_Process(plan) for _ in range(min(processes, MOST_PROCESSES))]
        self._busy: dict[_Process, _Errand] = {}

    def submit(self, job: PlanJob, on_done: Callable[[Outcome], None]) -> None:
        errand = _Errand(job, self._agenda.book(), on_done)
        for process in [each for each in self._busy if each.worker.has_answered(0)]:
            self._collect(process)
        idle = next((each for each in self._processes if each not in self._busy), None)
        if idle and job.plan:  # Everything waits for the first plan.
            self._busy[idle] = errand
            idle.begin(job)
        else:
            self._schedule(errand, self._plan(job))

    def catch_up(self) -> None:
        """Call before each tick. It waits until no job that is still running can be due in it."""
        for process, errand in list(self._busy.items()):
            wait_s = 0.0
            while errand.earliest_tick <= self._agenda.now + 1:
                if process.worker.has_answered(wait_s):
                    self._collect(process)
                    break
                least_s = costs.planning_s(self._mesh, process.so_far(errand.job)) - ROUNDING_S
                errand.earliest_tick, wait_s = errand.booking.tick + self._agenda.ticks(least_s), LOOK_S

    def finish(self) -> None:
        """Waits for every job, so that one that raises is noticed on any number of cores."""
        for process in list(self._busy):
            self._collect(process)

    def close(self) -> None:
        processes, self._processes, self._busy = self._processes, [], {}
        for process in processes:
            process.worker.close()

    def _collect(self, process: "_Process") -> None:
        errand = self._busy.pop(process)
        self._schedule(errand, process.outcome(errand.job))

    def _schedule(self, errand: _Errand, done: Outcome) -> None:
        self._agenda.after(costs.planning_s(self._mesh, done), partial(errand.on_done, done), errand.booking)


class _Process:
    def __init__(self, plan: Planner) -> None:
        self._counts = memoryview(mmap.mmap(-1, 8 * len(_PLACES))).cast("q")
        self.worker = Worker(partial(self._serve, plan))

    def begin(self, job: PlanJob) -> None:
        for kind in _PLACES:
            self._show(kind, 0)
        self.worker.send(job)

    def so_far(self, job: PlanJob) -> PlanDone:
        """The cheapest outcome that the job can still have."""
        assert job.plan
        return PlanDone(job, job.plan, 0, (), 0, False, work=dict(zip(_PLACES, self._counts, strict=True)))

    def outcome(self, job: PlanJob) -> Outcome:
        done: Outcome = structs.replace(self.worker.answer(), job=job)
        return structs.replace(done, plan=done.plan or job.plan) if isinstance(done, PlanDone) else done

    def _show(self, kind: work.Kind, count: int) -> None:
        self._counts[_PLACES[kind]] = count

    def _serve(self, plan: Planner, line: SharedPipe) -> None:
        """What the simulation has already is not sent back."""
        with work.shown(self._show):
            while True:
                done = plan(job := line.recv())
                known = {"plan": None} if isinstance(done, PlanDone) and done.plan is job.plan else {}
                line.send(structs.replace(done, job=None, **known))
