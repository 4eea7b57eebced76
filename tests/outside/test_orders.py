"""events.jsonl may show no less, and no more, than was ordered or signalled."""

import copy

import pytest

from tests.outside.orders import check_named, check_orders
from tests.outside.record import World


def clauses_of_orders(sound, orders, events, signals=()):
    record = copy.copy(sound)
    record.events = [{"at": 1, "frame": record.first + 100, **event} for event in events]
    script = [{"at": 1, **order} for order in orders]
    breaches = check_orders(record, World(record), {"seconds": 14}, script, list(signals))
    return {breach.clause for breach in breaches}


@pytest.mark.parametrize(
    ("at", "frame", "on_time"),
    [(1.225, 121, False), (1.225, 122, True), (1.225, 123, True), (1.225, 148, False), (1.226, 122, False)],
)
def test_an_order_halfway_between_two_frames_may_come_in_either(sound, at, frame, on_time):
    order = {"at": at, "do": "viewers", "ap": "at-b", "counts": [1, 0]}
    clauses = clauses_of_orders(sound, [order], [{**order, "frame": sound.first + frame}])
    assert clauses == (set() if on_time else {"run plays-the-scenario"})


@pytest.mark.parametrize(
    ("order", "shown"),
    [
        ({"do": "kill", "relays": ["b"]}, {"relays": ["b", "c"]}),
        ({"do": "kill", "relays": ["busiest"]}, {"relays": ["b", "c"]}),
        ({"do": "kill", "relays": ["busiest"]}, {"relays": ["gate"]}),
        ({"do": "kill", "relays": ["b"]}, {"head_end": True}),
        ({"do": "pause", "controllers": ["leader"]}, {"controllers": [1, 2]}),
        ({"do": "cut", "links": [["a", "b"]]}, {"links": [["b", "a"], ["b", "c"]]}),
        ({"do": "loss", "rate": 0.5, "links": [["a", "b"]]}, {"links": None}),
        ({"do": "restart", "relays": ["b"]}, {"misconfigured": True}),
        ({"do": "loss", "rate": 0.1, "burst_ms": 50}, {"burst_ms": 500}),
    ],
)
def test_a_failure_that_the_launcher_adds_to_an_order_is_no_excuse(sound, order, shown):
    assert clauses_of_orders(sound, [order], [order | shown]) == {"run nothing-fails-by-itself"}


@pytest.mark.parametrize(
    ("change", "paused", "blamed"),
    [
        ({}, [(["b"], None), (["c"], "outside")], False),
        ({}, [(["b", "c"], None)], True),
        ({}, [(["b"], None), (["c"], None)], True),
        ({}, [(["b"], None), (["c"], "outside"), (["c"], "outside")], True),
        ({}, [(["b"], None), (["c", "d"], "outside")], True),
        ({"node": "relay d"}, [(["b"], None), (["c"], "outside")], True),
        ({"signal": "SIGCONT"}, [(["b"], None), (["c"], "outside")], True),
        ({"frame": 900}, [(["b"], None), (["c"], "outside")], True),
    ],
)
def test_a_signal_in_the_frame_of_an_order_excuses_only_itself(sound, change, paused, blamed):
    order = {"do": "pause", "relays": ["b"]}
    signal = {"frame": sound.first + 100, "signal": "SIGSTOP", "node": "relay c"} | change
    events = [order | {"relays": names, "cause": cause} for names, cause in paused]
    assert ("run nothing-fails-by-itself" in clauses_of_orders(sound, [order], events, [signal])) == blamed


@pytest.mark.parametrize(
    ("node", "story", "clauses"),
    [
        ("relay c", [(0, "kill"), (5, "restart")], set()),
        ("relay c", [(0, "kill")], {"run restarts-the-dead"}),
        ("relay c", [], {"run records-signals"}),
        ("lc shard:0", [(0, "pause"), (200, "resume")], set()),
        ("lc shard:0", [(0, "pause")], {"run restarts-the-dead"}),
        ("lc shard:0", [(0, "kill"), (5, "restart")], {"run records-signals", "run nothing-fails-by-itself"}),
        ("lc relays:0", [(0, "pause"), (50, "kill"), (60, "restart")], set()),
    ],
)
def test_what_is_killed_from_outside_must_be_recorded_and_brought_back(sound, node, story, clauses):
    events = [
        {"frame": 300 + after, "do": verb, "relays": ["c"], "cause": "outside"} for after, verb in story
    ]
    signal = {"frame": 300, "signal": "SIGKILL", "node": node}
    assert clauses_of_orders(sound, [], events, [signal]) == clauses


def test_a_failure_with_neither_an_order_nor_a_cause_is_caught(sound):
    assert clauses_of_orders(sound, [], [{"do": "kill", "relays": ["c"]}]) == {"run nothing-fails-by-itself"}


def test_many_trunks_that_are_ordered_dead_are_not_made_one(sound):
    order = {"do": "kill", "relays": ["busiest"] * 2}
    assert clauses_of_orders(sound, [order], [order | {"relays": ["a", "d"]}]) == set()
    assert clauses_of_orders(sound, [order], [order | {"relays": ["a"]}]) == {"run plays-the-scenario"}


def test_a_change_to_other_links_in_the_same_frame_does_not_excuse_an_order(sound):
    orders = [{"do": "cut", "links": [["a", "b"]]}, {"do": "cut", "links": [["b", "c"]]}]
    assert clauses_of_orders(sound, orders, orders) == set()
    assert clauses_of_orders(sound, orders, [orders[0], orders[1] | {"links": []}]) == {
        "run plays-the-scenario"
    }


@pytest.mark.parametrize(
    ("order", "shown"),
    [
        ({"do": "kill", "relays": ["b"]}, {"relays": []}),
        ({"do": "kill", "relays": ["busiest"]}, {"relays": []}),
        ({"do": "pause", "controllers": [1]}, {"controllers": [2]}),
        ({"do": "cut", "links": [["a", "b"]]}, {"links": [["b", "c"]]}),
        ({"do": "loss", "rate": 0.02}, {"rate": 0.01}),
        ({"do": "restart", "controllers": [1], "disk": "old"}, {"disk": "kept"}),
        ({"do": "restart", "relays": ["b"], "misconfigured": True}, {"misconfigured": False}),
        ({"do": "viewers", "ap": "at-b", "counts": [0, 3]}, {"counts": [3, 0]}),
    ],
)
def test_an_order_that_the_launcher_softens_is_caught(sound, order, shown):
    event = order | ({"relays": ["b"]} if "relays" in order else {})
    assert clauses_of_orders(sound, [order], [event]) == set()
    assert "run plays-the-scenario" in clauses_of_orders(sound, [order], [event | shown])


@pytest.mark.parametrize(("named", "right"), [("", False), ("b", True), ("c", False), ("b and c", False)])
def test_the_log_names_a_misconfigured_relay_and_no_other(sound, named, right):
    record = copy.copy(sound)
    record.events = [{"frame": 300, "do": "restart", "relays": ["b"], "misconfigured": True}]
    assert (not list(check_named(record, World(record), f"restart b\nrelay {named} stays silent"))) == right


def test_a_kill_may_find_a_relay_dead_that_is_restarted_in_the_same_frame(sound):
    orders = [
        {"at": 0.5, "do": "kill", "relays": ["b"]},
        *({"do": do, "relays": ["b"]} for do in ("kill", "restart")),
    ]
    events = [orders[0] | {"frame": sound.first + 50}, orders[1] | {"relays": []}, orders[2]]
    assert clauses_of_orders(sound, orders, events) == set()
    assert "run plays-the-scenario" in clauses_of_orders(sound, orders[1:], events[1:])
