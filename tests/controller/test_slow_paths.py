"""Paths so slow that a lease or the delay is at stake."""

from dataclasses import replace

import pytest

from lanterncast.model.mesh import Layer
from lanterncast.model.plan import Conditions
from lanterncast.nodes.controller.effects import PlanJob
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from lanterncast.nodes.controller.recovery import delay_warning
from lanterncast.planner.search.first_plan import find_plan
from tests.simulation.test_recovery import chain, ring


def test_f8_idle_slots_keep_a_deep_citys_lease_short_enough_for_the_rescue():
    mesh = replace(ring(100, 20), layers=(Layer(0.4, 1),))
    done = run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), PlannerOptions(first_steps=1))
    assert done.lease_frames <= mesh.radio.frames(1.2)


@pytest.mark.parametrize(
    ("hops", "frame_ms", "delay_s", "warned"),
    [(12, 10, 0.5, True), (12, 10, 1, True), (12, 10, 2.5, False), (3, 10, 1, False), (3, 50, 1, True)],
)
def test_f54_a_delay_that_bursts_on_the_path_outlast_is_warned_of(hops, frame_ms, delay_s, warned):
    mesh = chain(hops, frame_ms)
    assert bool(delay_warning(mesh, find_plan(mesh, steps=1), delay_s)) == warned


@pytest.mark.parametrize(("hops", "hopeless"), [(8, False), (14, True)])
def test_f54_the_warning_says_when_the_bursts_alone_outlast_the_delay(hops, hopeless):
    mesh = chain(hops)
    assert ("no plan or radio" in delay_warning(mesh, find_plan(mesh, steps=1), 0.5)) == hopeless
