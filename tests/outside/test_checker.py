"""The checker passes a sound run, and catches each breach that is planted in it."""

import copy
import json
import shutil

import numpy as np
import pytest

from tests.outside.commands import check_resumed
from tests.outside.crowd import Viewer
from tests.outside.hearing import Hearing
from tests.outside.lifeboat import check_lifeboat, check_relaunches
from tests.outside.orders import check_orders
from tests.outside.record import Record, World
from tests.outside.schedule import Schedule
from tests.outside.service import Service
from tests.outside.trial import play, simulate
from tests.outside.verdict import judge, judge_folder

RELAYS = ["gate", "a", "b", "c", "d"]
GATE, B, ROOFS = 0, 2, range(1, 5)
RING = {
    "name": "ring",
    "radio": {"frame_ms": 10, "slots": 120, "slot_bytes": 540, "guard_us": 8, "interference_m": 1200},
    "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}],
    "relays": [{"id": name, "x": 100 * i, "y": 0, "gateway": i == GATE} for i, name in enumerate(RELAYS)],
    "links": [[name, RELAYS[i - 1]] for i, name in enumerate(RELAYS)],
    "access_points": [{"id": f"at-{name}", "relay": name, "asks": 2} for name in RELAYS],
}


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside") / "ring"
    simulate(folder, RING, Schedule({"seconds": 14}, [{"at": 9, "do": "kill", "relays": ["busiest"]}]))
    assert judge_folder(folder)[0] == []
    return Record(folder / "record")


def video_row(record, frame=300):
    """A packet of video from a relay that passes on both layers."""
    sent = record.sent
    passed_on = (sent["relay"] != GATE) & (sent["layer"] == 2) & (sent["seq"] >= 0)
    return np.flatnonzero(passed_on & (sent["frame"] >= frame))[0]


def say_served(record, relay, *changes):
    for frame, layers in changes:
        for name, value in (("frame", frame), ("relay", relay), ("layers", layers)):
            record.served[name] = np.append(record.served[name], value)


def befall(record, *events):
    record.events = sorted([*record.events, *events], key=lambda event: event["frame"])


def keep_rows(table, kept):
    table.update({name: column[kept] for name, column in table.items()})


def silence_video(record, start, end):
    sent = record.sent
    keep_rows(sent, (sent["frame"] < start) | (sent["frame"] >= end) | (sent["seq"] < 0))


def clauses_of(record, trial=None):
    return {breach.clause for breach in judge(record, trial)[0]}


def an_epoch_goes_on_air_before_its_commit(record):
    record.commits[-1]["frame"] = record.last


def a_relay_mixes_epochs(record):
    record.sent["epoch"][video_row(record)] += 1


def a_relay_takes_the_gateways_slot(record):
    record.sent["slot"][video_row(record)] = record.plans[1]["relays"]["gate"]["slots"][0][0]


def a_clock_is_late(record):
    row = video_row(record)
    record.sent["error_ns"][row] = (record.sent["slot"][row + 1] - record.sent["slot"][row]) * 83_333 - 70_000


def a_clock_is_late_but_hits_nothing(record):
    record.sent["error_ns"][video_row(record)] = 4001


def a_plan_shares_a_slot(record):
    rows = record.plans[1]["relays"]
    rows["b"]["turns"] = rows["c"]["turns"]


def a_later_plan_moves_the_turns(record):
    plan = record.plans[max(record.plans)]
    plan["relays"]["b"]["turns"], plan["relays"]["c"]["turns"] = (plan["relays"][n]["turns"] for n in "cb")


def a_commit_goes_back(record):
    record.commits.append({"epoch": 1, "frame": record.last})


def a_commit_changes(record):
    record.second_versions.append("1.again")


def a_relay_returns_to_an_old_epoch(record):
    record.sent["epoch"][-1] = 1


def a_child_outdoes_its_parent(record):
    record.plans[1]["relays"]["gate"]["slots"].pop()


def a_relay_invents_video(record):
    record.sent["seq"][video_row(record)] += 50


def a_cut_off_relay_claims_to_serve(record):
    record.events.insert(0, {"frame": 300, "do": "cut", "links": [["a", "b"], ["b", "c"]]})


def a_relay_is_dark_for_just_too_long(record):
    say_served(record, B, (300, 0), (601, 2))


def relays_report_a_long_outage_as_a_short_one(record):
    """Their rows are within what a sleeping relay is allowed."""
    hearing = Hearing(record, World(record))
    keyframe = np.flatnonzero(hearing.keyframe & (hearing.made > 600))[0]
    back = hearing.ready[:, 0, keyframe].max()
    silence_video(record, back - 308, hearing.made[keyframe])
    for relay in ROOFS:
        say_served(record, relay, (back - 298, 0), (back, 1))


def relays_date_a_break_from_a_keyframe_that_they_held(record):
    made = record.pictures["frame"][(record.pictures["keyframe"] > 0) & (record.pictures["frame"] > 300)][0]
    silence_video(record, made + 20, record.frames)
    keep_rows(record.served, record.served["frame"] < 300)
    for relay in ROOFS:
        say_served(record, relay, (made - 50, 1), (made + 55, 2), (made + 56, 0))


def resumed_relays_never_take_back_their_claims(record):
    roofs = [RELAYS[relay] for relay in ROOFS]
    befall(
        record,
        {"frame": 300, "do": "pause", "relays": roofs},
        {"frame": 320, "do": "resume", "relays": roofs},
    )
    silence_video(record, 300, record.frames)
    keep_rows(record.served, record.served["frame"] < 300)


def the_encoder_stalls_and_numbers_on(record):
    pictures = record.pictures
    keep_rows(pictures, (pictures["frame"] < 300) | (pictures["frame"] >= 700))
    pictures["picture"] = np.unique(pictures["picture"], return_inverse=True)[1]


def a_picture_is_larger_than_its_packets(record):
    record.pictures["bytes"][100] += 1000


def a_relay_streams_an_old_epoch_just_after_a_failure(record):
    sent = record.sent
    switch = sent["frame"][sent["epoch"] > 1].min()
    befall(record, {"frame": int(switch) - 1, "do": "pause", "controllers": [0]})
    sent["epoch"][(sent["relay"] == GATE) & (sent["frame"] < switch + 10)] = 1


def quality_flaps(record):
    say_served(record, B, *((200 + 50 * i, 1 + i % 2) for i in range(6)))


def quality_flaps_behind_a_falling_ask(record, ask_frame=220):
    """Asking for less does not make the way back up a first step."""
    for frame, counts in ((60, [0, 1]), (ask_frame, [1, 0])):
        befall(record, {"frame": frame, "do": "viewers", "ap": "at-b", "counts": counts})
    say_served(record, B, (200, 0), (250, 1), (300, 0), (350, 1), (400, 0), (910, 1))


def quality_flaps_in_step_with_the_ask(record):
    quality_flaps_behind_a_falling_ask(record, ask_frame=250)


def the_report_flatters(record):
    record.report["worst_served_mbps"] += 0.02


def a_repair_hides_its_outage(record):
    say_served(record, B, (record.report["repairs"][0]["frame"] + 200, 0), (record.last - 100, 2))


PLANTED = [
    (an_epoch_goes_on_air_before_its_commit, {"1 epoch-is-committed"}),
    (a_relay_mixes_epochs, {"1 one-epoch-a-frame", "1 switch-together"}),
    (a_relay_takes_the_gateways_slot, {"1 slot-is-given", "1 no-shared-slot"}),
    (a_clock_is_late, {"1 no-overlap", "report collisions"}),
    (a_clock_is_late_but_hits_nothing, {"clock within-half-the-guard"}),
    (a_plan_shares_a_slot, {"1 valid-plan"}),
    (a_later_plan_moves_the_turns, {"1 turns-stay"}),
    (a_commit_goes_back, {"2 commits-rise"}),
    (a_commit_changes, {"2 commits-stay"}),
    (a_relay_returns_to_an_old_epoch, {"2 relay-epoch-rises"}),
    (a_child_outdoes_its_parent, {"3 layers-never-rise"}),
    (a_relay_invents_video, {"3 sends-what-it-heard"}),
    (a_cut_off_relay_claims_to_serve, {"3 serves-what-it-heard"}),
    (a_relay_is_dark_for_just_too_long, {"4 base-in-3-s", "report longest_outage_s"}),
    (relays_report_a_long_outage_as_a_short_one, {"4 base-in-3-s"}),
    (relays_date_a_break_from_a_keyframe_that_they_held, {"3 serves-what-it-heard"}),
    (resumed_relays_never_take_back_their_claims, {"3 serves-what-it-heard"}),
    (the_encoder_stalls_and_numbers_on, {"model picture-rate", "4 base-in-3-s"}),
    (a_picture_is_larger_than_its_packets, {"model pictures-fit-their-packets"}),
    (a_relay_streams_an_old_epoch_just_after_a_failure, {"1 one-plan-on-the-air"}),
    (quality_flaps, {"steady-quality"}),
    (quality_flaps_behind_a_falling_ask, {"steady-quality"}),
    (quality_flaps_in_step_with_the_ask, {"steady-quality"}),
    (the_report_flatters, {"report worst_served_mbps"}),
    (a_repair_hides_its_outage, {"report repairs"}),
]


def test_each_planted_breach_is_caught_in_a_record_that_was_sound(sound):
    assert judge(sound)[0] == []
    for plant, clauses in PLANTED:
        record = copy.deepcopy(sound)
        plant(record)
        assert clauses <= clauses_of(record), plant.__name__


def test_a_break_that_a_relay_had_no_time_to_report_counts_from_when_it_was_due(sound):
    record = copy.deepcopy(sound)
    silence_video(record, 300, 400)
    befall(record, {"frame": 350, "do": "kill", "relays": ["b"]})
    world = World(record)
    hearing = Hearing(record, world)
    due = max(frame for frame in hearing.ready[B, 0] if frame < 350) + 4
    layers = Service(record, world, hearing).layers[B]
    assert layers[due - 1] > 0 and not layers[due:].any()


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
    befall(
        record,
        *({"frame": frame, "do": verb, "controllers": who, "disk": disk} for frame, verb, who, disk in story),
        {"frame": 290, "do": "kill", "head_end": True},
        {"frame": 300, "do": "restart", "head_end": True},
    )
    silence_video(record, 290, 700)
    assert ("4 base-in-3-s" in clauses_of(record)) == owed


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
    ("faults", "clauses"),
    [
        ([], {"lifeboat has-a-cause", "lifeboat is-left"}),
        ([(90, "loss", {"rate": 0.02})], {"lifeboat is-left"}),
        ([(90, "loss", {"rate": 0.2})], set()),
        ([(90, "loss", {"rate": 0.2}), (150, "loss", {"rate": 0})], {"lifeboat is-left"}),
        ([(90, "loss", {"rate": 0.2}), (600, "loss", {"rate": 0})], set()),
        ([(90, "kill", {"controllers": [0]})], {"lifeboat is-left"}),
        ([(90, "kill", {"controllers": [0, 1]})], set()),
    ],
)
def test_a_lifeboat_needs_a_cause_and_a_reason_to_stay(sound, faults, clauses):
    record = copy.deepcopy(sound)
    record.events = [{"frame": frame, "do": verb, **fields} for frame, verb, fields in faults]
    record.plans[99] = {"relays": {name: {"slots": [[slot]]} for slot, name in enumerate(RELAYS)}}
    record.sent["epoch"][record.sent["frame"] >= 100] = 99
    assert {breach.clause for breach in check_lifeboat(record, World(record))} == clauses


@pytest.mark.parametrize(
    ("links", "unlit", "blamed"),
    [
        ([["a", "b"], ["b", "c"]], [B], True),
        ([["a", "b"], ["c", "d"]], [B], False),
        ([["a", "b"], ["b", "c"]], [B, B + 1], False),
    ],
)
def test_one_relay_alone_may_not_launch_the_lifeboat_twice(sound, links, unlit, blamed):
    record = copy.deepcopy(sound)
    record.events = [{"frame": 90, "do": "loss", "rate": 0.8, "links": links}]
    world, frame = World(record), record.sent["frame"]
    for epoch, start, layers in ((97, 200, 1), (98, 400, 2), (99, 600, 1)):
        record.plans[epoch] = {"relays": {"gate": {"slots": [[0], [1, 2]][:layers]}}}
        record.sent["epoch"][frame >= start] = epoch
    dark = np.zeros_like(world.live)
    dark[unlit, 150:250] = True
    assert bool(list(check_relaunches(record, world, dark))) == blamed


def test_a_later_run_on_the_same_store_may_neither_go_back_nor_change_the_last_plan(sound):
    later, last = copy.deepcopy(sound), max(sound.plans)
    assert [breach.clause for breach in check_resumed(sound, later)] == ["2 state-goes-on"]
    later.plans, later.sent["epoch"][:] = {last: later.plans[last]}, last
    assert list(check_resumed(sound, later)) == []
    later.plans[last]["relays"]["gate"]["slots"].pop()
    assert [breach.clause for breach in check_resumed(sound, later)] == ["2 state-goes-on"]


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
    ],
)
def test_a_failure_that_the_launcher_adds_to_an_order_is_no_excuse(sound, order, shown):
    assert clauses_of_orders(sound, [order], [order | shown]) == {"run nothing-fails-by-itself"}


@pytest.mark.parametrize(
    ("change", "paused", "blamed"),
    [
        ({}, [["b"], ["c"]], False),
        ({}, [["b", "c"]], True),
        ({}, [["b"], ["c"], ["c"]], True),
        ({}, [["b"], ["c"], ["d"]], True),
        ({"node": "relay d"}, [["b"], ["c"]], True),
        ({"signal": "SIGCONT"}, [["b"], ["c"]], True),
        ({"frame": 900}, [["b"], ["c"]], True),
    ],
)
def test_a_signal_in_the_frame_of_an_order_excuses_only_itself(sound, change, paused, blamed):
    order = {"do": "pause", "relays": ["b"]}
    signal = {"frame": sound.first + 100, "signal": "SIGSTOP", "node": "relay c"} | change
    clauses = clauses_of_orders(sound, [order], [order | {"relays": names} for names in paused], [signal])
    assert ("run nothing-fails-by-itself" in clauses) == blamed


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
        ({"do": "viewers", "ap": "at-b", "counts": [0, 3]}, {"counts": [3, 0]}),
    ],
)
def test_an_order_that_the_launcher_softens_is_caught(sound, order, shown):
    event = order | ({"relays": ["b"]} if "relays" in order else {})
    assert clauses_of_orders(sound, [order], [event]) == set()
    assert "run plays-the-scenario" in clauses_of_orders(sound, [order], [event | shown])


def test_a_real_run_is_believed_only_as_far_as_its_viewers_agree(tmp_path):
    trial = tmp_path / "trial"
    schedule = Schedule(
        {"seconds": 9},
        events=[{"at": 2, "do": "cut", "links": [["gate", "d"]]}, {"at": 3, "do": "mend", "links": ["all"]}],
        signals=[{"at": 6, "signal": "SIGKILL", "target": "relay a"}],
    )
    crowd = [Viewer("at-gate", 2, 0, 9), Viewer("at-b", 2, 0, 9), Viewer("at-d", 1, 1, 8)]
    play(trial, RING, schedule, crowd, ["--encoding", "replay"])
    breaches, figures = judge_folder(trial)
    assert breaches == []
    assert figures["signals"] == 1
    assert figures["decoded"] > 400

    record = Record(trial / "record")
    keep_rows(record.pictures, record.pictures["picture"] % 8 > 0)
    record.report["real_time_factor"] = figures["real_time_factor"] + 0.05
    assert {"model layer-budget", "report real_time_factor"} <= clauses_of(record, trial)

    forged = shutil.copytree(trial, tmp_path / "forged")
    seen = json.loads((forged / "witness.json").read_text())
    at_gate, at_b, at_d = (viewer["connections"][0]["pictures"] for viewer in seen["viewers"])
    at_b[70][-1] ^= 1
    del at_gate[100:221]
    at_d[:] = at_gate
    seen["signals"] = []
    seen["plans"]["1.json"] ^= 1
    (forged / "witness.json").write_text(json.dumps(seen))
    assert {breach.clause for breach in judge_folder(forged)[0]} >= {
        "2 commits-stay",
        "watch same-bytes",
        "watch gets-what-is-served",
        "watch up-to-k-layers",
        "4 viewer-base-in-3-s",
        "run nothing-fails-by-itself",
    }
