import asyncio
import os
import signal
import time

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions, Plan
from lanterncast.nodes.controller import planner_worker
from lanterncast.nodes.controller.effects import PlanDone, PlanFailed, PlanJob
from lanterncast.nodes.controller.planner_worker import PlannerWorker

pytestmark = pytest.mark.real_time

ENDLESS, BUGGY, FATAL, IMPOSSIBLE = range(100, 104)


def job(seed, kind="repair"):
    return PlanJob(kind, None if kind == "first" else Plan(1, 1, ()), Conditions((), ()), seed)


def plan(job):
    if job.seed == ENDLESS:
        signal.pause()
    if job.seed == BUGGY:
        raise ZeroDivisionError
    if job.seed == FATAL:
        os.kill(os.getpid(), signal.SIGKILL)
    if job.seed == IMPOSSIBLE:
        raise UserError("nothing fits")
    return PlanDone(job, Plan(1, 1, ()), 60, (), 0, False)


async def answers_to(*lanes, plan=plan, count=1, **options):
    """Each lane is a worker of its own, which is given its jobs one after another."""
    answers = asyncio.Queue()
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        running = []
        for jobs in lanes:
            worker = PlannerWorker(plan, answers.put_nowait, **options)
            running.append(tasks.create_task(worker.run()))
            for each in jobs:
                worker.submit(each)
                await asyncio.sleep(0.1)
        got = [await answers.get() for _ in range(count)]
        for task in running:
            task.cancel()
    return {answer.job.seed: type(answer) for answer in got}


def test_a_repair_is_done_while_a_search_never_ends():
    assert asyncio.run(answers_to([job(ENDLESS, "improve")], [job(1)])) == {1: PlanDone}


@pytest.mark.parametrize("accident", [BUGGY, FATAL, ENDLESS])
def test_an_accident_is_reported_and_the_next_job_is_done(accident, monkeypatch):
    monkeypatch.setattr(planner_worker, "HUNG_S", 3)
    assert asyncio.run(answers_to([job(accident), job(1)], count=2)) == {accident: PlanFailed, 1: PlanDone}


def test_a_job_whose_process_is_killed_is_done_by_the_next(tmp_path):
    def plan_at_the_second_attempt(job):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return plan(job)

    first = job(1, "first")
    assert asyncio.run(answers_to([first], plan=plan_at_the_second_attempt)) == {1: PlanDone}


@pytest.mark.parametrize(
    ("hang", "may_wait"), [(lambda: os.kill(os.getpid(), signal.SIGSTOP), True), (signal.pause, False)]
)
def test_f103_a_repair_whose_process_stands_still_is_done_by_the_next(hang, may_wait, tmp_path, monkeypatch):
    def hang_at_first(job):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            hang()
        return plan(job)

    monkeypatch.setattr(planner_worker, "HUNG_S", 20)
    assert asyncio.run(answers_to([job(1)], plan=hang_at_first, may_wait=may_wait)) == {1: PlanDone}


def test_a_scheduler_that_waits_for_another_program_is_left_to_finish():
    def wait_and_plan(job):
        time.sleep(1)
        return plan(job)

    assert asyncio.run(answers_to([job(1)], plan=wait_and_plan)) == {1: PlanDone}


def test_a_first_plan_that_cannot_fit_ends_the_controller():
    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(answers_to([job(IMPOSSIBLE, "first")]))
    assert raised.group_contains(UserError, match="nothing fits")


@pytest.mark.parametrize(("niceness", "steps"), [(10, [25]), (0, [15]), (None, [])])
def test_t2056_only_a_repair_shares_its_controllers_priority(niceness, steps, monkeypatch):
    taken = []
    monkeypatch.setattr(os, "nice", lambda step: taken.append(step) if step else -15)

    def planned(job):
        return PlanDone(job, job.plan, 60, (), 0, False) if taken == steps else PlanFailed(job, str(taken))

    assert asyncio.run(answers_to([job(1)], plan=planned, niceness=niceness)) == {1: PlanDone}
