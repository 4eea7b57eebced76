"""Breaches that only two head-ends can commit, planted in the ring's record as if it had had a standby."""

import copy

import numpy as np
import pytest

from tests.outside.orders import check_orders
from tests.outside.record import World
from tests.outside.ring import GATE, B, befall, clauses_of, silence_video, stop_the_stream
from tests.outside.takeover import check_takeovers


@pytest.fixture
def record(sound):
    record = copy.deepcopy(sound)
    record.head_ends, record.events = 2, []
    return record


def hit(frame, verb, *head_ends):
    return {"frame": frame, "do": verb, "head_end": True, "head_ends": list(head_ends)}


def cables(frame, verb, *ends):
    return {"frame": frame, "do": verb, "links": [], "cables": list(ends)}


NO_MAJORITY = {"frame": 100, "do": "kill", "controllers": [0, 1]}


@pytest.mark.parametrize(
    ("events", "owed"),
    [
        ([hit(290, "kill", 0)], True),
        ([hit(290, "pause", 1)], True),
        ([hit(290, "isolate", 0)], True),
        ([hit(290, "isolate", 0), hit(290, "kill", 1)], False),
        ([cables(290, "cut", [0, "gate"], [0, 1])], True),
        ([cables(290, "cut", [0, "gate"]), hit(290, "kill", 1)], False),
        ([cables(200, "cut", [0, "gate"], [1, "gate"])], False),
        ([cables(200, "cut", [0, "gate"], [1, "gate"]), cables(290, "mend", [1, "gate"])], True),
        ([NO_MAJORITY, hit(290, "kill", 0)], True),
        ([NO_MAJORITY, hit(280, "kill", 1), hit(290, "restart", 1)], True),
        ([NO_MAJORITY, hit(150, "kill", 1), hit(200, "restart", 1), hit(290, "kill", 0)], False),
    ],
)
def test_the_base_layer_is_owed_while_either_head_end_has_a_cable_to_a_gateway(record, events, owed):
    befall(record, *events)
    stop_the_stream(record, 290, 700)
    assert ("4 base-in-3-s" in clauses_of(record)) == owed


def test_w930_a_restarted_head_end_that_feeds_a_gateway_is_not_waiting(record):
    befall(record, NO_MAJORITY, hit(150, "kill", 1), hit(200, "restart", 1), hit(290, "kill", 0))
    silence_video(record, 290, 700)
    assert "4 base-in-3-s" in clauses_of(record)


@pytest.mark.parametrize("frames_more", [0, 1])
@pytest.mark.parametrize(
    ("event", "frames"),
    [
        (hit(600, "kill", 0), 150),
        (hit(600, "isolate", 0) | {"controllers": [0]}, 150),
        (cables(600, "cut", [0, "gate"]), 150),
        ({"frame": 600, "do": "hand_over"}, 50),
    ],
)
def test_a_takeover_freezes_nobody_for_over_its_limit(record, event, frames, frames_more):
    befall(record, event)
    world = World(record)
    dark = np.zeros_like(world.live)
    dark[B, 590 : 590 + frames + frames_more] = True
    assert len(list(check_takeovers(record, world, dark))) == frames_more


def test_no_seq_names_a_packet_of_each_head_end(record):
    befall(record, hit(600, "pause", 0))
    pictures = record.pictures
    pictures["picture"][pictures["frame"] >= 600] += 1000
    for layer in (1, 2):
        first = np.flatnonzero((pictures["frame"] >= 600) & (pictures["layer"] == layer))[0]
        pictures["first_seq"][first] = pictures["last_seq"][:first][pictures["layer"][:first] == layer][-1]
    assert "2 seq-never-repeats" in clauses_of(record)


def test_no_number_names_a_picture_of_each_head_end(record):
    record.pictures = {name: np.append(column, column[200]) for name, column in record.pictures.items()}
    assert "2 seq-never-repeats" in clauses_of(record)


def test_a_gateway_may_not_follow_both_head_ends_in_one_frame(record):
    befall(record, hit(1190 + record.delay, "isolate", 0))
    sent = record.sent
    sent["epoch"][np.flatnonzero((sent["relay"] == GATE) & (sent["frame"] == 1200 + record.delay))[0]] = 1
    assert "1 one-epoch-a-frame" in clauses_of(record)


@pytest.mark.parametrize(
    ("order", "shown", "clauses"),
    [
        ({"do": "isolate", "head_end": True}, hit(0, "isolate", 1), set()),
        ({"do": "isolate", "head_end": True}, {"do": "isolate"}, {"run plays-the-scenario"}),
        ({"do": "kill", "head_end": True}, hit(0, "kill", 0, 1), {"run nothing-fails-by-itself"}),
        ({"do": "kill", "head_ends": ["all"]}, hit(0, "kill", 0), {"run plays-the-scenario"}),
        (
            {"do": "cut", "cables": [[0, "gate"]], "links": []},
            cables(0, "cut", [0, "gate"], [1, "gate"]),
            {"run nothing-fails-by-itself"},
        ),
    ],
)
def test_the_record_shows_the_head_ends_and_cables_that_were_ordered_lost(record, order, shown, clauses):
    record.events = [shown | {"at": 1, "frame": record.first + 100}]
    breaches = check_orders(record, World(record), {"seconds": 14}, [order | {"at": 1}], [])
    assert {breach.clause for breach in breaches} == clauses


def test_a_cable_that_broke_for_no_reason_is_no_excuse(record):
    befall(record, cables(300, "cut", [0, "gate"]) | {"cause": "outside"})
    breaches = check_orders(record, World(record), {"seconds": 14}, [], [])
    assert {breach.clause for breach in breaches} == {"run nothing-fails-by-itself"}
