"""The checker passes a sound run, and catches each breach that is planted in it."""

import copy

import pytest

from tests.outside.commands import check_resumed
from tests.outside.hearing import Hearing
from tests.outside.plants import PLANTED, UNDELAYED, a_change_of_ladder_costs_a_picture
from tests.outside.record import World
from tests.outside.ring import (
    B,
    befall,
    clauses_of,
    keep_rows,
    silence_video,
    stop_the_stream,
)
from tests.outside.service import Service
from tests.outside.verdict import judge


@pytest.mark.parametrize(("plant", "clauses"), PLANTED, ids=[plant.__name__ for plant, _ in PLANTED])
def test_a_planted_breach_is_caught_in_a_record_that_was_sound(sound, plant, clauses):
    record = copy.deepcopy(sound)
    plant(record)
    assert clauses <= clauses_of(record)


@pytest.mark.parametrize(("plant", "clauses"), UNDELAYED, ids=[plant.__name__ for plant, _ in UNDELAYED])
def test_so_is_one_that_only_a_record_with_no_delay_can_have(undelayed, plant, clauses):
    record = copy.deepcopy(undelayed)
    plant(record)
    assert clauses <= clauses_of(record)


def test_a_record_without_a_witness_is_as_slow_as_its_report_says(sound):
    record = copy.deepcopy(sound)
    record.report |= {"real_time_factor": 0.5, "verdicts": {"4": "not shown"}}
    assert judge(record)[1]["real_time_factor"] == 0.5


def test_a_relay_may_send_any_of_its_layers_in_any_of_its_stream_slots(sound):
    record = copy.deepcopy(sound)
    for plan in record.plans.values():
        slots = plan["relays"]["gate"]["slots"]
        slots[0][0], slots[-1][0] = slots[-1][0], slots[0][0]
    keep_rows(record.sent, (record.sent["seq"] >= 0) | (record.sent["layer"] == 0))
    assert clauses_of(record) == set()


def test_a_relay_that_is_killed_and_restarted_in_one_frame_is_not_blamed_on_the_ladder(sound):
    record = copy.deepcopy(sound)
    a_change_of_ladder_costs_a_picture(record)
    befall(
        record,
        *({"frame": 410 + 2 * record.delay, "do": verb, "relays": ["b"]} for verb in ("kill", "restart")),
    )
    assert "ladder costs-no-picture" not in clauses_of(record)


def test_a_break_that_a_relay_had_no_time_to_report_counts_from_when_it_was_due(undelayed):
    record = copy.deepcopy(undelayed)
    silence_video(record, 300, 400)
    befall(record, {"frame": 350, "do": "kill", "relays": ["b"]})
    world = World(record)
    hearing = Hearing(record, world)
    due = max(frame for frame in hearing.ready[B, 0] if frame < 350) + 4
    layers = Service(record, world, hearing).layers[B]
    assert layers[due - 1] > 0 and not layers[due:].any()


def test_a_picture_that_a_relay_fetched_after_a_restart_does_not_bridge_a_break_before_it(undelayed):
    record = copy.deepcopy(undelayed)
    befall(record, *({"frame": f, "do": do, "relays": ["b"]} for f, do in ((320, "kill"), (330, "restart"))))
    world = World(record)
    hearing = Hearing(record, world)
    hearing.ready[B, :, (hearing.made >= 290) & (hearing.made < 340)] = 360
    due = hearing.ready[B, 0, hearing.made < 290][-1] + 4
    layers = Service(record, world, hearing).layers[B]
    assert layers[due - 1] > 0 and not layers[due:330].any()


@pytest.mark.parametrize(
    ("story", "owed"),
    [
        ([(100, "kill", [0, 1], "kept")], False),
        ([(100, "kill", [0, 1, 2], "kept"), (150, "restart", [1, 2], "kept")], True),
        ([(100, "kill", [0, 1], "kept"), (150, "restart", [1], "old")], False),
        ([(100, "kill", [0, 1], "kept"), (150, "restart", [0, 1], "empty")], True),
        ([(100, "kill", [1], "kept"), (150, "restart", [1], "empty"), (160, "kill", [0], "kept")], False),
        ([(100, "kill", [1], "kept"), (150, "restart", [1], "empty"), (260, "kill", [0], "kept")], True),
    ],
)
def test_a_restarted_head_end_may_wait_only_while_those_that_count_are_no_majority(sound, story, owed):
    record = copy.deepcopy(sound)
    record.has_rescues = False  # or its gateway could vouch for it
    befall(
        record,
        *({"frame": frame, "do": verb, "controllers": who, "disk": disk} for frame, verb, who, disk in story),
        {"frame": 290, "do": "kill", "head_end": True},
        {"frame": 300, "do": "restart", "head_end": True},
    )
    stop_the_stream(record, 290, 700)
    assert ("4 base-in-3-s" in clauses_of(record)) == owed


@pytest.mark.parametrize("restarted", [[], ["gate"]])
def test_w63_since_0_3_0_a_lone_one_may_wait_only_if_a_gateway_has_not_stayed_up(sound, restarted):
    record = copy.deepcopy(sound)
    befall(
        record,
        {"frame": 290, "do": "kill", "head_end": True, "relays": restarted, "controllers": [0, 1]},
        {"frame": 300, "do": "restart", "head_end": True, "relays": restarted},
    )
    silence_video(record, 290, 700)
    world = World(record)
    assert Service(record, world, Hearing(record, world)).excused[B, 300:700].mean() == bool(restarted)


def test_a_restarted_head_end_has_no_excuse_once_its_video_has_been_on_the_air(sound):
    record = copy.deepcopy(sound)
    befall(
        record,
        {"frame": 290, "do": "kill", "head_end": True},
        {"frame": 300, "do": "restart", "head_end": True},
        {"frame": 330, "do": "kill", "controllers": [0, 1]},
    )
    silence_video(record, 340, 700)
    assert "4 base-in-3-s" in clauses_of(record)


@pytest.mark.parametrize(
    ("controllers", "rescue_reaches", "excused"),
    [([0, 1], True, False), ([0, 1], False, True), ([0, 1, 2], True, False)],
)
def test_f15_an_outage_that_the_rescue_can_end_does_not_wait_for_a_majority(
    sound, controllers, rescue_reaches, excused
):
    record = copy.deepcopy(sound)
    for epoch, plan in record.plans.items():
        if epoch % 2 or not rescue_reaches:
            plan["relays"]["c"]["slots"] = []
    befall(record, {"frame": 290, "do": "kill", "relays": ["a"], "controllers": controllers})
    world = World(record)
    assert Service(record, world, Hearing(record, world)).excused[B, 300] == excused


def test_a_later_run_on_the_same_store_may_neither_go_back_nor_change_the_last_plan(sound):
    later, last = copy.deepcopy(sound), max(sound.plans)
    assert [breach.clause for breach in check_resumed(sound, later)] == ["2 state-goes-on"]
    later.plans, later.sent["epoch"][:] = {last: later.plans[last]}, last
    assert list(check_resumed(sound, later)) == []
    rescued = copy.deepcopy(sound)
    rescued.sent["epoch"][-1], later.sent["epoch"][0] = last, last - 1
    assert [breach.clause for breach in check_resumed(rescued, later)] == ["2 state-goes-on"]
    later.plans[last]["relays"]["gate"]["slots"].pop()
    assert [breach.clause for breach in check_resumed(sound, later)] == ["2 state-goes-on"]
