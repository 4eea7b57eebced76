"""T2054: a planner's process seldom collects cycles, so its jobs must leave none."""

import gc
from collections import Counter

import pytest

from lanterncast.emulator.simulation.planners import Planners
from lanterncast.emulator.simulation.swarm import run_seed


@pytest.mark.parametrize(
    "options", [{"lossy": True, "maintenance": True}, {"backhaul": True, "growth": True}]
)
def test_t2054_no_job_leaves_a_cycle_behind(monkeypatch, options):
    def submit(self, job, on_done):
        jobs.append((self._plan, job))
        plain_submit(self, job, on_done)

    jobs, plain_submit = [], Planners.submit
    monkeypatch.setattr(Planners, "submit", submit)
    run_seed(3, 12, **options)
    assert {"first", "repair", "improve"} <= {job.kind for _, job in jobs}
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        for plan, job in jobs:
            plan(job)
        gc.collect()
        left = Counter(type(each) for each in gc.garbage if type(each).__module__.startswith("lanterncast"))
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert not left
