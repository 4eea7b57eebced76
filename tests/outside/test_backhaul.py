"""The checker passes a sound run over backhaul, and catches each breach that is planted in it."""

import copy

import numpy as np
import pytest

from tests.outside.airtime import running_epoch
from tests.outside.backhaul import arrivals, check_backhaul
from tests.outside.hearing import Hearing
from tests.outside.orders import check_orders
from tests.outside.record import NEVER, Record, World
from tests.outside.ring import GATE, RING, B, befall, clauses_of, keep_rows
from tests.outside.schedule import Schedule
from tests.outside.service import Service
from tests.outside.trial import simulate
from tests.outside.verdict import judge_folder

A, C, D = 1, 3, 4
WIDE, THIN = [["a", "b"]], [["d", "gate"]]
WIRED = RING | {
    "links": [["gate", "a"], ["b", "c"]],
    "backhaul": [
        {"ends": ["a", "b"], "mbps": 100, "delay_ms": 25},
        {"ends": ["c", "d"], "mbps": 100},
        {"ends": ["d", "gate"], "mbps": 0.8},
    ],
}
HEADER = {"seconds": 16}
SCRIPT = [
    {"at": 6, "do": "cut", "backhaul": WIDE},
    {"at": 8, "do": "throttle", "backhaul": THIN, "mbps": 0.01},
]


@pytest.fixture(scope="module")
def wired(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside") / "wired"
    simulate(folder, WIRED, Schedule(HEADER, SCRIPT))
    assert judge_folder(folder)[0] == []
    return Record(folder / "record")


@pytest.fixture
def record(wired):
    return copy.deepcopy(wired)


def video_rows(record, sender=A, hearer=B, layer=2):
    """Those of the counted span."""
    table = record.backhaul
    between = (table["relay"] == sender) & (table["to"] == hearer) & (table["frame"] >= record.first)
    return np.flatnonzero(between & (table["layer"] == layer))


def happens(record, verb, **fields):
    befall(record, {"frame": record.first + 50, "do": verb, **fields})


@pytest.mark.parametrize(
    ("column", "value", "clauses"),
    [
        ("epoch", 99, {"1 one-epoch-a-frame", "1 epoch-is-committed"}),
        ("epoch", 0, {"2 relay-epoch-rises", "1 switch-together"}),
        ("bytes", 541, {"1 packet-fits"}),
        ("layer", 0, {"1 no-video-in-a-turn"}),
        ("to", D, {"model backhaul-joins-its-ends"}),
        ("seq", 50_000, {"3 sends-what-it-heard"}),
        ("lost", 1, {"1 nothing-lost-without-loss", "3 sends-what-it-heard"}),
    ],
)
def test_one_false_row_is_caught(record, column, value, clauses):
    record.backhaul[column][video_rows(record)[20]] = value
    assert clauses <= clauses_of(record)


@pytest.mark.parametrize(
    ("verb", "fields", "clause"),
    [
        ("cut", {"backhaul": WIDE}, "model dead-backhaul-carries-nothing"),
        ("cut", {"backhaul": WIDE}, "report repairs"),
        ("pause", {"relays": ["d"]}, "model dead-backhaul-carries-nothing"),
        ("pause", {"relays": ["d"]}, "model the-dead-are-silent"),
        ("throttle", {"backhaul": WIDE, "mbps": 1}, "model backhaul-capacity"),
        ("loss", {"backhaul": WIDE, "rate": 0.1}, "model backhaul-loss-rate"),
        ("drain", {"relays": ["d"]}, "drain sends-no-video"),
        ("apply", {"mesh": WIRED | {"backhaul": WIRED["backhaul"][:2]}}, "apply in-force-in-3-s"),
    ],
)
def test_so_is_an_event_that_had_no_effect(record, verb, fields, clause):
    happens(record, verb, **fields)
    assert clause in clauses_of(record)


@pytest.mark.parametrize(
    ("relay", "row", "clauses"),
    [
        ("a", {"backhaul": {"b": 1}}, {"3 layers-never-rise", "1 backhaul-layer-is-given"}),
        ("d", {"parent": "gate", "backhaul": {"c": 2}}, {"3 layers-never-rise"}),
        ("gate", {"backhaul": {"d": 2}}, {"1 valid-plan"}),
        ("gate", {"backhaul": {"d": 1, "b": 1}}, {"1 valid-plan"}),
        ("d", {"parent": "a"}, {"1 valid-plan"}),
        ("c", {"turns": []}, {"1 valid-plan"}),
    ],
)
def test_so_is_a_false_plan(record, relay, row, clauses):
    record.plans[1]["relays"][relay] |= row
    assert clauses <= clauses_of(record)


def test_video_of_an_old_epoch_is_caught_once_its_sender_has_heard_of_a_newer_one(record):
    row = video_rows(record, sender=D, hearer=3, layer=1)[-1]
    assert record.backhaul["epoch"][row] > 1
    record.backhaul["epoch"][row] = 1
    assert "1 backhaul-plan-is-confirmed" in clauses_of(record)


def test_so_is_that_of_two_relays_that_hear_only_each_other_for_ever(record):
    table = record.backhaul
    keep_rows(table, ~np.isin(table["to"], (3, D)) | np.isin(table["relay"], (3, D)))
    table["epoch"][np.isin(table["to"], (3, D))] = 1
    assert "1 backhaul-plan-is-confirmed" in clauses_of(record)


def test_a_packet_is_heard_a_frame_and_the_delay_later_and_no_sooner(record):
    row = video_rows(record)[0]
    assert arrivals(record, World(record))[row] == record.backhaul["frame"][row] + 4
    record.launch_backhaul[0]["delay_ms"] = 31
    assert "3 sends-what-it-heard" in clauses_of(record)


def test_a_relay_that_dies_while_a_packet_is_on_its_way_never_hears_it(record):
    row = video_rows(record)[0]
    befall(record, {"frame": int(record.backhaul["frame"][row]) + 2, "do": "kill", "relays": ["b"]})
    assert arrivals(record, World(record))[row] == NEVER


@pytest.mark.parametrize(("mbps", "is_owed"), [(0.79, False), (0.8, True)])
def test_the_base_layer_is_owed_over_a_link_that_carries_twice_as_much(record, mbps, is_owed):
    next(event for event in record.events if event["do"] == "throttle")["mbps"] = mbps
    expected = {"4 base-in-3-s", "4 starvation"}
    assert clauses_of(record) & expected == (expected if is_owed else set())


@pytest.mark.parametrize(
    ("loss", "is_reachable"),
    [
        ({"rate": 0.9}, True),
        ({"rate": 0.2, "backhaul": THIN}, True),
        ({"rate": 0.21, "backhaul": THIN, "one_way": True}, False),
    ],
)
def test_only_its_own_loss_makes_a_backhaul_link_unusable(record, loss, is_reachable):
    happens(record, "loss", **loss)
    assert World(record).reachable[D, record.first + 700] == is_reachable


@pytest.mark.parametrize(("frames", "is_usable"), [(95, True), (105, False)])
def test_bursts_that_block_it_for_over_a_second_count_as_a_cut(record, frames, is_usable):
    happens(record, "loss", backhaul=WIDE, rate=0.1, burst_ms=500)
    table, start = record.backhaul, record.first + 100
    table["lost"][(table["to"] == B) & (table["frame"] >= start) & (table["frame"] < start + frames)] = 1
    assert World(record).usable[record.backhaul_number[A, B], start + 50] == is_usable


@pytest.mark.parametrize("is_bridged", [False, True])
def test_with_no_majority_a_relay_may_wait_only_if_no_plan_sends_to_it(record, is_bridged):
    for plan in record.plans.values():
        plan["relays"]["gate"]["backhaul"] = {"d": 1} if is_bridged else {}
    happens(record, "kill", relays=["c"], controllers=[0, 1])
    world = World(record)
    assert Service(record, world, Hearing(record, world)).excused[D, record.first + 60] != is_bridged


def test_what_was_never_sent_on_it_was_never_heard(record):
    table = record.backhaul
    keep_rows(table, (table["relay"] != GATE) | (table["frame"] < record.first))
    assert {"4 starvation", "3 serves-what-it-heard"} <= clauses_of(record)


@pytest.mark.parametrize(("place", "change"), [(0, {"backhaul": THIN}), (1, {"mbps": 0.2})])
def test_a_fault_that_is_not_the_one_ordered_excuses_nothing(record, place, change):
    record.events[place] |= change
    found = {breach.clause for breach in check_orders(record, World(record), HEADER, SCRIPT, [])}
    assert found == {"run plays-the-scenario", "run nothing-fails-by-itself"}


def test_w2446_backhaul_may_carry_packets_to_a_roof_that_runs_misconfigured(tmp_path):
    back = {"at": 2, "do": "restart", "relays": ["c"], "misconfigured": True}
    simulate(
        tmp_path / "run", WIRED, Schedule({"seconds": 6}, [{"at": 1, "do": "kill", "relays": ["c"]}, back])
    )
    record = Record(tmp_path / "run" / "record")
    assert not clauses_of(record)
    befall(record, {"frame": record.first + 400, "do": "pause", "relays": ["c"]})
    assert "model dead-backhaul-carries-nothing" in clauses_of(record)


def lags(record, relays, frames):
    """These miss the first switch of the counted span, and go on for so long. Returns the switch's frame."""
    running = running_epoch(record)
    switch = int(running.searchsorted(running[record.first], "right"))
    for table in record.tables():
        is_late = np.isin(table["relay"], relays) & (switch <= table["frame"])
        table["epoch"][is_late & (table["frame"] < switch + frames)] = running[switch - 1]
    return switch


def unconfirmed(record):
    return "1 backhaul-plan-is-confirmed" in {each.clause for each in check_backhaul(record, World(record))}


@pytest.mark.parametrize(("frames", "is_breach"), [(15, False), (60, True)])
def test_w2551_two_relays_that_lag_excuse_each_other_no_longer_in_a_larger_city(record, frames, is_breach):
    switch = lags(record, (C, D), frames)
    table = record.backhaul
    keep_rows(
        table, (table["frame"] < switch) | ~np.isin(table["to"], (C, D)) | np.isin(table["relay"], (C, D))
    )
    befall(record, {"frame": switch - 20, "do": "cut", "links": [["b", "c"]]})
    assert unconfirmed(record) == is_breach


@pytest.mark.parametrize(("is_cut", "is_breach"), [(True, False), (False, True)])
def test_w2551_a_newer_epoch_that_is_heard_on_the_air_ends_a_lag_too(record, is_cut, is_breach):
    switch, table = lags(record, (GATE, D, C), 45), record.backhaul
    is_lone = np.isin(table["to"], (GATE, D, C)) & ~np.isin(table["relay"], (GATE, D, C))
    assert not is_lone.any()
    if is_cut:
        befall(record, {"frame": switch - 1, "do": "cut", "links": WIRED["links"]})
    assert unconfirmed(record) == is_breach


@pytest.mark.parametrize(("is_cut", "is_breach"), [(False, False), (True, True)])
def test_w2551_a_neighbour_that_is_not_heard_confirms_nothing(record, is_cut, is_breach):
    switch, table = lags(record, (GATE, A), 25), record.backhaul
    keep_rows(table, (table["to"] != GATE) & (table["relay"] != A))
    if is_cut:
        befall(record, {"frame": switch - 20, "do": "cut", "links": [["gate", "a"]]})
    assert unconfirmed(record) == is_breach
