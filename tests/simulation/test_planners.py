"""Planning jobs that run in other processes, beside the simulation."""

import multiprocessing
from functools import partial

import pytest
from msgspec import structs

from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda
from lanterncast.emulator.simulation.planners import Planners
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.planner import work
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import unaudited

TOWN = generate_city(20, gateways=2)
JOB = PlanJob("repair", Plan(1, 1, (Row(),) * len(TOWN.relays)), Conditions.of(TOWN), seed=0)


def plan_with_windows(job, before_answering=lambda: None):
    """It counts as many windows as its seed says, and some work that is no part of it."""
    with work.counting() as tally:
        with work.counting():
            work.count("windows", 1000)
        for _ in range(job.seed):
            work.count("windows")
        before_answering()
    return PlanDone(job, job.plan, 0, (), 0, False, work=dict(tally))


@pytest.fixture
def open_planners():
    opened = []

    def open_planners(plan, processes):
        opened.append(Planners(TOWN, agenda := Agenda(TOWN.radio), plan, processes))
        return opened[-1], agenda

    yield open_planners
    for planners in opened:
        planners.close()
    assert not multiprocessing.active_children()


def play(planners, agenda, ticks):
    for _ in range(ticks):
        planners.catch_up()
        agenda.advance()


def test_answers_come_at_the_same_ticks_and_in_the_same_order_with_any_number_of_processes(open_planners):
    def story(processes):
        (planners, agenda), heard = open_planners(plan_with_windows, processes), []
        for windows in (40, 3, 3, 0, 17, 1):
            job = structs.replace(JOB, seed=windows)
            planners.submit(
                job, lambda done: heard.append((agenda.now, done.job.seed, done.plan is JOB.plan))
            )
            agenda.after(costs.planning_s(TOWN, plan_with_windows(job)), partial(heard.append, "after it"))
            play(planners, agenda, 2)
        play(planners, agenda, 60)
        return heard

    assert story(0) == story(1) == story(4)
    assert story(0)[1::2] == ["after it"] * 6


def test_the_simulation_goes_on_for_as_long_as_a_job_has_already_been_charged(open_planners):
    may_answer, heard = multiprocessing.get_context("fork").Event(), []
    planners, agenda = open_planners(partial(plan_with_windows, before_answering=may_answer.wait), 1)
    planners.submit(job := structs.replace(JOB, seed=100), heard.append)
    play(planners, agenda, agenda.ticks(costs.planning_s(TOWN, plan_with_windows(job))) - 1)
    may_answer.set()
    assert not heard
    play(planners, agenda, 1)
    assert heard == [plan_with_windows(job)]


@pytest.mark.parametrize("ticks", [0, 50])
def test_a_job_that_raises_ends_the_simulation_even_if_it_would_never_have_been_due(open_planners, ticks):
    planners, agenda = open_planners(lambda job: 1 / job.seed, 1)
    planners.submit(JOB, print)
    with pytest.raises(RuntimeError, match="ZeroDivisionError"):
        play(planners, agenda, ticks)
        planners.finish()


def test_the_death_of_a_planner_ends_the_simulation_and_says_so(open_planners):
    planners, agenda = open_planners(plan_with_windows, 1)
    multiprocessing.active_children()[0].kill()
    with pytest.raises(UserError, match="was killed"):
        planners.submit(JOB, print)
        play(planners, agenda, 50)


def test_the_record_is_the_same_with_any_number_of_planners(tmp_path):
    def record(processes):
        with unaudited(TOWN, folder := tmp_path / str(processes), planner_processes=processes) as city:
            city.do("loss", rate=0.05)
            city.do("kill", relays=["busiest"])
            city.wait(1)
            city.do("kill", controllers=["leader"])
            city.do("restart", relays=["all"])
            city.wait(2)
        assert len(city.commits) > 1
        return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    assert record(0) == record(3)
    assert not multiprocessing.active_children()
