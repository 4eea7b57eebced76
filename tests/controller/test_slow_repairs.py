"""Bugs F2055 and T1682: in a large city a repair takes a second, and the dark do not wait for it."""

import pytest

from lanterncast.emulator.simulation.costs import JOB_S
from lanterncast.nodes.controller.jobs import run_job
from lanterncast.protocol.messages.cable import Light, LinksFact
from tests.controller.control_room import GRID, ControlRoom
from tests.controller.facts import DOWN, about


@pytest.fixture
def room(monkeypatch):
    room = ControlRoom(method="greedy-backbone")
    room.light_up()
    room.wait(300)
    monkeypatch.setitem(JOB_S, "repair", (1.0, 0))
    return room


def listeners(room):
    """Those with neighbours that only listen too."""
    rows = room.newest.plan.rows
    silent = {relay for relay, row in enumerate(rows) if not row.slots}
    return [r for r in sorted(silent) if GRID.access_points_at[r] and silent & set(GRID.neighbours[r])]


def cut_off(room, relay):
    senders = [near for near in GRID.neighbours[relay] if room.newest.plan.rows[near].slots]
    room.facts += [about(GRID, relay, near, room.frame, DOWN) for near in senders]


def say(room, relay, light, frames):
    for _ in range(frames // 10):
        room.facts.append(LinksFact(relay, room.frame, 0, (), light))
        room.wait(10)


def is_patched(room, relay):
    return all(room.newest.plan.rows[near].slots for near in GRID.neighbours[relay])


def test_f2055_a_relay_that_goes_dark_during_a_slow_repair_is_patched_before_that_ends(room):
    first, *_, last = listeners(room)
    cut_off(room, first)
    room.wait(20)
    say(room, last, Light.DARK, 50)
    assert is_patched(room, last)


def test_f2055_a_slow_repair_calls_no_rescue_for_a_relay_that_a_patch_serves(room, monkeypatch):
    monkeypatch.setitem(JOB_S, "repair", (2.0, 0))
    first, *_, last = listeners(room)
    cut_off(room, first)
    room.wait(20)
    say(room, last, Light.DARK, 60)
    say(room, last, Light.OVERDUE, 100)
    assert is_patched(room, last) and not room.alarms


def test_the_next_job_sets_out_from_an_overtaken_repair_and_the_patch_is_lifted_in_the_end(room):
    first, *_, last = listeners(room)
    before, results = room.newest.plan.rows, []
    room.planner = lambda *asked: results.append(run_job(*asked)) or results[-1]
    cut_off(room, first)
    room.wait(20)
    say(room, last, Light.DARK, 60)
    say(room, last, Light.LIT, 500)
    overtaken, following, *_ = (done for done in results if done.job.kind == "repair")
    assert following.job.plan.rows == overtaken.plan.rows != before
    assert room.newest.plan.rows == overtaken.plan.rows


def test_a_quick_repair_brings_its_own_patch(room, monkeypatch):
    monkeypatch.setitem(JOB_S, "repair", (0.1, 0))
    last = listeners(room)[-1]
    say(room, last, Light.DARK, 50)
    assert is_patched(room, last) and all(job.kind != "patch" for _, job in room.jobs)


def test_a_patch_that_fails_is_not_tried_again_and_whoever_it_left_dark_calls_for_the_rescue(room):
    room.planner = lambda mesh, job, options: 1 / 0 if job.kind == "patch" else run_job(mesh, job, options)
    first, *_, last = listeners(room)
    cut_off(room, first)
    room.wait(10)
    say(room, last, Light.OVERDUE, 80)
    assert [job.kind for _, job in room.jobs].count("patch") == 1
    room.planner = lambda *asked: 1 / 0
    say(room, last, Light.OVERDUE, 200)
    assert room.alarms
