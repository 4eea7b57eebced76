"""Scenarios played on real processes."""

import json
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pyarrow.parquet as pq

from lanterncast.video.stream.picture import DELAY_S
from tests.cluster.rig import LEAN, PATIENCE_S, QUICK, Command, eventually, still_running, write_scenario

CITIES = Path(__file__).parents[2] / "benchmarks" / "cities"


def test_old_towns_festival_keeps_every_promise(start):
    run = start("run", CITIES / "old-town.json", "--scenario", CITIES / "old-town.festival.jsonl", *QUICK)
    report = run.report()

    events = run.events()
    assert [event["do"] for event in events] == ["cut", "kill", "restart", "pause", "resume", "mend"]
    assert all(event["frame"] >= report["first_frame"] + round(100 * event["at"]) for event in events)
    assert len(events[1]["relays"]) == len(events[1]["controllers"]) == 1
    commits = map(json.loads, (run.record / "commits.jsonl").read_text().splitlines())
    assert any(events[1]["frame"] < commit["frame"] < events[2]["frame"] for commit in commits), "no failover"
    assert report["collisions"] == 0
    assert report["last_frame"] - report["first_frame"] == 2999


def test_the_air_waits_for_a_conductor_that_stalls_before_an_event(start, ladder, tmp_path):
    asks = [{"at": n / 10, "do": "viewers", "ap": "at-b2", "counts": [n]} for n in range(60)]
    run = start("run", ladder, "--scenario", write_scenario(tmp_path, 6, *asks), *QUICK).until_ready()
    conductor = psutil.Process(run.process.pid)
    conductor.suspend()
    time.sleep(1.5)
    conductor.resume()
    first_frame = run.report()["first_frame"]

    events = map(json.loads, (run.record / "events.jsonl").read_text().splitlines())
    late = [event["frame"] - first_frame - round(100 * event["at"]) for event in events]
    assert len(late) == 60 and 0 <= min(late) <= max(late) <= 5


def test_the_conductors_collector_does_not_walk_the_libraries(ladder, tmp_path):
    script = """
import gc, sys
from lanterncast.cli.main import main
from lanterncast.record.record import RecordWriter

def start_counting(record, frame, start=RecordWriter.start_counting):
    print(len(gc.get_objects()), flush=True)
    start(record, frame)

RecordWriter.start_counting = start_counting
sys.exit(main())
"""
    words = ("run", ladder, "--scenario", write_scenario(tmp_path, 1), "--out", tmp_path / "record", *QUICK)
    command = [sys.executable, "-c", script, *words, "--port", "0"]
    printed = subprocess.run(command, capture_output=True, check=True, timeout=PATIENCE_S).stdout
    assert int(printed.split()[0]) < 20_000


def test_faults_are_real_signals_and_a_silenced_relay_sends_nothing(start, ladder, tmp_path):
    scenario = write_scenario(
        tmp_path,
        3600,
        {"at": 0.5, "do": "pause", "relays": ["b1"]},
        {"at": 0.5, "do": "kill", "relays": ["b2"]},
    )
    run = start("run", ladder, "--scenario", scenario, *QUICK)
    paused, killed = run.named("relay b1"), run.named("relay b2")
    run.until_ready()
    eventually(
        lambda: paused.status() == psutil.STATUS_STOPPED and not still_running([killed]), "the signals"
    )
    run.let_frames_pass(200)
    run.process.terminate()
    run.report(exit_code=130)

    frame = run.events()[0]["frame"]
    before, after = (
        set(pq.read_table(run.record / "sent", filters=[("frame", side, frame)])["relay"].to_pylist())
        for side in ("<", ">=")
    )
    assert (before, after) == ({0, 1, 2, 3, 4, 5}, {0, 1, 2, 4})


def test_relays_are_started_from_the_gateway_outward(start, ladder):
    mesh = json.loads(ladder.read_text())
    ladder.write_text(json.dumps(mesh | {"relays": mesh["relays"][::-1]}))
    run = start("run", ladder, *LEAN).until_ready()

    keeper, pids = run.named("lc relays:0"), int(Path("/proc/sys/kernel/pid_max").read_text())
    relays = sorted(keeper.children(), key=lambda relay: (relay.pid - keeper.pid) % pids)
    names = [relay.name().removeprefix("relay ") for relay in relays]
    assert (names[0], set(names[1:4]), set(names[4:])) == ("a0", {"b0", "a1", "b1"}, {"a2", "b2"})


def test_the_head_end_and_controllers_come_back_from_every_fault(start, ladder, tmp_path):
    scenario = write_scenario(
        tmp_path,
        12 + DELAY_S,
        {"at": 0.5, "do": "kill", "controllers": ["leader"], "head_end": True},
        {"at": 1.5, "do": "restart", "controllers": ["all"], "head_end": True, "disk": "old"},
        {"at": 5, "do": "isolate", "controllers": ["leader"]},
        {"at": 5.5, "do": "kill", "relays": ["busiest"]},
        {"at": 7, "do": "pause", "head_end": True},
        {"at": 8, "do": "resume", "head_end": True},
        {"at": 8, "do": "rejoin", "controllers": ["all"]},
    )
    run = start("run", ladder, "--scenario", scenario, *QUICK)
    report = run.report()

    assert [event["do"] for event in run.events()] == [
        "kill", "restart", "isolate", "kill", "pause", "resume", "rejoin",
    ]  # fmt: skip
    assert 0 < report["longest_outage_s"] <= 3


def test_relays_that_trust_their_own_clocks_collide(start, ladder):
    """Z4: a mesh that collides may never bring everyone video, so this does not wait for the count."""
    run = start("run", ladder, "--no-clock-discipline", *LEAN)
    eventually(lambda: run.status().get("collisions"), "a collision")
    run.let_frames_pass(250)  # The last 2 s of a run that never counted are not judged.
    run.process.terminate()
    run.wait()

    audit = start("audit", run.record, "--json", kind=Command)
    assert audit.wait() == 1
    report = json.loads(audit.stdout)
    assert report["collisions"] > 0 and report["verdicts"]["1"] == "broken"


def test_a_second_run_on_the_same_state_goes_on_from_its_epoch(start, ladder, tmp_path):
    """D23: its record opened one epoch below the first run's last."""
    scenario = write_scenario(tmp_path, 2, {"at": 0, "do": "kill", "relays": ["busiest"]})
    words = ("run", ladder, "--scenario", scenario, "--state", tmp_path / "state", *QUICK)
    first = start(*words)
    first.report()
    second = start(*words)
    second.report()

    assert second.epochs()[0] >= first.epochs()[-1] > 1


def test_the_demo_prints_where_to_watch(start):
    demo = start("demo", "--relays", 8, "--seconds", 1, *QUICK)
    demo.report()

    assert f"Open {demo.url}/" in demo.stdout


def test_a_commit_is_not_dated_late_by_a_conductor_that_is_busy_when_it_comes(start, ladder, tmp_path):
    script = """
import asyncio, time
import lanterncast.nodes.controller.store.reader as reader

async def receive(*line, receive=reader.receive):
    message = await receive(*line)
    time.sleep(0.5)
    await asyncio.sleep(0.5)
    return message

reader.receive = receive
import lanterncast.__main__
"""
    scenario = write_scenario(tmp_path, 5, {"at": 0.5, "do": "kill", "relays": ["busiest"]})
    run = start("run", ladder, "--scenario", scenario, *QUICK, program=("-c", script))

    assert run.report()["epochs"] > 1
