"""F8: repairs for a district that a crowded frame's rescue cannot reach."""

import dataclasses
from functools import partial

import pytest
from msgspec.structs import replace

from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from lanterncast.nodes.controller.watch import Watch
from lanterncast.protocol.messages.cable import Light, LinksFact, LinkState
from tests.controller import control_room
from tests.controller.facts import DOWN, about, page
from tests.controller.test_controller import settled
from tests.simulation.stories import sketch

MESH = sketch("gabcdefh", "gxb", "gyb")
B, C = (MESH.relay_index[name] for name in "bc")
WAYS_IN = {MESH.relay_index[name] for name in "axy"}


@pytest.fixture
def room(monkeypatch):
    """The district behind b has just lost the only one of its ways in that has rescue slots."""
    monkeypatch.setattr(control_room, "PlannerOptions", partial(PlannerOptions, reserve=False))
    way_in = settled(mesh=MESH, method="greedy-backbone").newest.plan.rows[B].parent
    roomy = install(MESH)
    rows = [
        replace(row, slots=()) if r in WAYS_IN - {way_in} else row for r, row in enumerate(roomy.rescue.rows)
    ]
    crowded = dataclasses.replace(roomy, rescue=replace(roomy.rescue, rows=tuple(rows)))
    monkeypatch.setattr(control_room, "install", lambda mesh: crowded)
    room = settled(mesh=MESH, method="greedy-backbone")
    room.facts.append(about(MESH, way_in, B, room.frame, DOWN))
    room.commits.clear()
    return room


def test_f8_a_change_of_loss_waits_until_the_district_has_had_time_to_light(room):
    room.wait(30)
    room.facts.append(LinksFact(C, room.frame, 0, (LinkState(0.5, 1000),), Light.DARK))
    room.wait(60)
    assert len(room.commits) == 1
    room.wait(250)
    before, after = (sum(map(len, commit.plan.rows[B].slots)) for commit in (room.commits[0], room.newest))
    assert after > before


def test_f8_a_repair_for_those_who_are_left_out_again_does_not_wait(room):
    room.wait(30)
    room.facts.append(about(MESH, room.newest.plan.rows[B].parent, B, room.frame, DOWN))
    room.wait(30)
    assert len({commit.plan.rows[B].parent for commit in room.commits}) == 2


def test_f8_a_repair_is_dropped_if_later_news_shows_that_it_would_light_nobody(room):
    tried = []

    def cut_meanwhile(mesh, job, options):
        room.planner, done = run_job, run_job(mesh, job, options)
        tried.append(done.plan.rows[B].parent)
        room.facts.append(about(mesh, tried[0], B, room.frame, DOWN))
        return done

    room.planner = cut_meanwhile
    room.wait(50)
    assert room.commits and tried[0] not in {commit.plan.rows[B].parent for commit in room.commits}


@pytest.mark.parametrize("dark", [True, False])
def test_f8_keyframes_are_asked_for_while_the_district_is_dark(room, monkeypatch, dark):
    room.facts.append(page(MESH, C, room.frame, dark=dark))
    room.wait(30)
    alarms, take = [], Watch.take_alarm
    monkeypatch.setattr(Watch, "take_alarm", lambda *args: alarms.append(take(*args)))
    room.wait(30)
    assert sum(bool(alarm and not alarm.rescue) for alarm in alarms) == 3 * dark
