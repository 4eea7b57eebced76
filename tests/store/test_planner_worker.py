import asyncio
import os
import signal

import pytest

from lanterncast.controller.effects import PlanDone, PlanJob
from lanterncast.controller.planner_worker import PlannerWorker
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions, Plan

ENDLESS, BUGGY, FATAL, IMPOSSIBLE = range(100, 104)


def job(seed, kind="repair"):
    return PlanJob(kind, None, Conditions((), ()), seed)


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


async def first_answer(*lanes, plan=plan):
    """Each lane is a worker of its own, which is given its jobs one after another."""
    answers = asyncio.Queue()
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        running = []
        for jobs in lanes:
            worker = PlannerWorker(plan, answers.put_nowait)
            running.append(tasks.create_task(worker.run()))
            for each in jobs:
                worker.submit(each)
                await asyncio.sleep(0.1)
        answer = await answers.get()
        for task in running:
            task.cancel()
    return answer.job


def test_a_repair_is_done_while_a_search_never_ends():
    assert asyncio.run(first_answer([job(ENDLESS, "improve")], [job(1)])) == job(1)


@pytest.mark.parametrize("accident", [BUGGY, FATAL])
def test_the_job_after_an_accident_is_done(accident):
    assert asyncio.run(first_answer([job(accident), job(1)])) == job(1)


def test_a_job_whose_process_is_killed_is_done_by_the_next(tmp_path):
    def plan_at_the_second_attempt(job):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return plan(job)

    first = job(1, "first")
    assert asyncio.run(first_answer([first], plan=plan_at_the_second_attempt)) == first


def test_a_first_plan_that_cannot_fit_ends_the_controller():
    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(first_answer([job(IMPOSSIBLE, "first")]))
    assert raised.group_contains(UserError, match="nothing fits")
