"""The commands' own promises, tried as a user would on one small city."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from .airtime import plan_faults
from .city import draw_city
from .figures import STALL_S
from .forgeries import FORGERIES
from .launch import COMMAND, Launch, free_port, write_inputs
from .orders import check_orders
from .record import Breach, Record, World
from .schedule import EPISODES, Schedule, draw_schedule
from .trial import metric, play
from .verdict import judge

PATIENCE_S, PLAY_S, SOURCE_DOWN_S = 180, 15, 3
SCENARIO = ("city.json", "--scenario", "scenario.jsonl")
LEAD_S = 0.5
"""For which the air runs on when its launcher has been stopped."""


def check_commands(folder: Path, seed: int) -> Iterator[Breach]:
    mesh = draw_city(seed, 30)
    schedule = draw_schedule(seed, mesh, 22, EPISODES)
    write_inputs(folder, mesh, schedule.header, schedule.events)
    yield from _simulate_plan_and_audit(folder, schedule)
    for stop in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
        yield from _run_until(folder, mesh, stop)
    yield from _run_twice_on_one_store(folder / "resumed", mesh)
    yield from _run_into_an_earlier_record(folder / "resumed")
    yield from _own_faults(folder / "own-faults", mesh)
    yield from _viewer_server_crashes(folder / "viewer-server", mesh)
    yield from _slow_air(folder / "slow-air", mesh)
    yield from _source_stops(folder)
    yield from _demo(folder)


def check_resumed(earlier: Record, later: Record) -> Iterator[Breach]:
    """`later` ran on the store that `earlier` left."""
    last, aired = max(earlier.plans), later.sent["epoch"].min()
    if (lowest := min(*later.plans, aired)) < last or aired < earlier.sent["epoch"].max():
        yield Breach("2 state-goes-on", f"epoch {lowest} follows a run that reached {last}")
    elif changed := [epoch for epoch, plan in later.plans.items() if earlier.plans.get(epoch, plan) != plan]:
        yield Breach("2 state-goes-on", f"epochs {changed} have other plans in the later run")


def _call(folder, *words, program=COMMAND):
    return subprocess.run(
        [program, *words],
        cwd=folder,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )


def _simulate_plan_and_audit(folder, schedule):
    for out in ("first", "second"):
        if code := _call(folder, "simulate", *SCENARIO, "--out", out).returncode:
            yield Breach("simulate exit-code", str(code))
    first, second = Record(folder / "first"), Record(folder / "second")
    yield from judge(first)[0]
    yield from check_orders(first, World(first), schedule.header, schedule.events, [])
    for part in ("events", "commits", "plans", "report", "sent", "lost", "pictures", "served"):
        try:
            np.testing.assert_equal(getattr(first, part), getattr(second, part))
        except AssertionError:
            yield Breach("simulate same-record", f"{part} differs")

    before = _contents(folder / "first")
    code = _call(folder, "simulate", *SCENARIO, "--out", "first").returncode
    if code != 2 or _contents(folder / "first") != before:
        yield Breach("simulate never-overwrites", f"exit code {code}")

    for reserve in ([], ["--no-reserve"], ["--whole-layers"]):
        out = f"plan{''.join(reserve)}.json"
        _call(folder, "plan", "city.json", "--out", out, "--seconds", "2", *reserve).check_returncode()
        plan = json.loads((folder / out).read_text())
        yield from plan_faults(first, plan)
        if reserve == ["--whole-layers"] and first.ladder(plan) != first.whole_slots.tolist():
            yield Breach("plan whole-layers", f"the ladder is {plan['ladder']}")
    boastful = first.mesh | {"radio": first.radio | {"slot_bytes": first.radio["slot_bytes"] - 20}}
    (folder / "boastful.json").write_text(json.dumps(boastful))
    if (code := _call(folder, "plan", "boastful.json", "--out", "boastful-plan.json").returncode) != 2:
        yield Breach("plan refuses-too-small-slots", f"exit code {code}")

    if code := _call(folder, "audit", "second").returncode:
        yield Breach("audit exit-code", f"{code} for the record as it was written")
    for forge in FORGERIES:
        forge(shutil.copytree(folder / "second", folder / forge.__name__), second)
        if (code := _call(folder, "audit", forge.__name__).returncode) != 1:
            yield Breach("audit exit-code", f"{code} after {forge.__name__}")


def _contents(record):
    return {path.relative_to(record): path.read_bytes() for path in record.rglob("*") if path.is_file()}


def _run_until(folder, mesh, stop):
    head_ends = ["head-end", "head-end 1"][: 1 + (stop == signal.SIGTERM)]
    options = ["--head-ends", "2"] if len(head_ends) > 1 else []
    with Launch(folder, "--encoding", "replay", *options, record=stop.name) as launch:
        status = _wait_until_ready(launch)
        if not (type(status.get("frame")) is type(status.get("epoch")) is int and status["ready"] is True):
            yield Breach("status keys", f"{status} in {launch.record}")
            return
        if stop == signal.SIGINT:
            yield from _watch(folder, launch, mesh)
            yield from _act(launch, mesh)
        names = {process.name() for process in launch.descendants()}
        if (
            missing := {*head_ends, "controller 2", *(f"relay {relay['id']}" for relay in mesh["relays"])}
            - names
        ):
            yield Breach("run one-process-a-node", f"none for {sorted(missing)}")
        for name in ("relay n1", "controller 1"):  # a frozen process must not outlive the run either
            launch.node(name).suspend()
        if stop == signal.SIGINT:
            os.killpg(launch.launcher.pid, stop)  # as a terminal does
        else:
            launch.launcher.send_signal(stop)
        code = launch.launcher.wait(PATIENCE_S)
        if left := launch.left_behind():
            yield Breach("run stops-everything", f"after {stop.name}: {left[:3]}")
        if stop != signal.SIGKILL and (code != 0 or not (launch.record / "report.json").exists()):
            yield Breach("run exit-code", f"{code} after {stop.name}")


def _run_twice_on_one_store(folder, mesh):
    """Heavy loss makes the first run commit more than its first plan."""
    write_inputs(folder, mesh, {"seconds": 8}, [{"at": 1, "do": "loss", "rate": 0.3}])
    records = []
    for out in ("earlier", "later"):
        with Launch(folder, *SCENARIO[1:], "--state", "store", "--encoding", "replay", record=out) as launch:
            if code := launch.launcher.wait(PATIENCE_S):
                yield Breach("run exit-code", f"{code} for {launch.record}")
                return
        records.append(Record(launch.record))
        yield from judge(records[-1])[0]
    if len(records[0].plans) < 2:
        yield Breach("checker needs a second epoch", "a store that began afresh would look the same")
    yield from check_resumed(*records)


def _run_into_an_earlier_record(folder):
    before = _contents(folder / "earlier")
    with Launch(folder, *SCENARIO[1:], "--encoding", "replay", record="earlier") as launch:
        launch.launcher.wait(PATIENCE_S)
    if not before or _contents(folder / "earlier.1") != before:
        yield Breach("run never-overwrites", "the earlier record is not whole in earlier.1")


def _own_faults(folder, mesh):
    """A crash, and air that stands still, must each show in the record and fail the run."""
    signals = [
        {"at": 1, "signal": "SIGSEGV", "target": "sender"},
        {"at": 5, "signal": "SIGSTOP", "target": "launcher", "for_s": STALL_S + 1 + LEAD_S},
    ]
    play(folder, mesh, Schedule({"seconds": 9}, [], signals), [], ["--encoding", "replay"])
    record, seen = Record(folder / "record"), json.loads((folder / "witness.json").read_text())
    crashes = [event["do"] for event in record.events if event.get("cause") == "crash"]
    if crashes != ["kill", "restart"] or "crash" not in record.report["breach_counts"]:
        yield Breach("run owns-up-to-a-crash", f"the record shows {crashes}")
    if record.report["longest_stall_s"] < STALL_S + 0.9 or seen["exit_code"] != 1:
        yield Breach(
            "run owns-up-to-a-stall", f"{record.report['longest_stall_s']} s; exit {seen['exit_code']}"
        )


def _viewer_server_crashes(folder, mesh):
    """Its viewers lose their streams, though their relays go on."""
    crash = {"at": 1, "signal": "SIGSEGV", "target": "lc viewers:0.0"}
    play(folder, mesh, Schedule({"seconds": 5}, [], [crash]), [], ["--encoding", "replay"])
    seen = json.loads((folder / "witness.json").read_text())
    if not seen["signals"] or seen["exit_code"] != 1:
        yield Breach("run owns-up-to-a-crash", f"exit {seen['exit_code']} after {seen['signals']}")


def _slow_air(folder, mesh):
    """The air stands still for too short a time to break promise 4, but too long to show it."""
    stop = {"at": 2, "signal": "SIGSTOP", "target": "launcher", "for_s": 1.5 + LEAD_S}
    play(folder, mesh, Schedule({"seconds": 8}, [], [stop]), [], ["--encoding", "replay"])
    said = [line for line in _call(folder, "audit", "record").stdout.splitlines() if "4. Base layer" in line]
    if not (said and said[0].lower().startswith("not shown")):
        yield Breach("audit says-not-shown", f"it says {said}")


def _source_stops(folder):
    """ffmpeg feeds the run, stops, and feeds it again."""
    if not shutil.which("ffmpeg"):
        yield Breach("checker needs ffmpeg", "it is not on PATH")
        return
    address = f"tcp://127.0.0.1:{free_port()}"
    feed = (
        f"ffmpeg -v quiet -re -f lavfi -i testsrc2=s=320x180:r=30 -c:v mpeg2video -f mpegts {address}".split()
    )
    with Launch(folder, "--video", f"listen:{address}", record="source") as launch:
        _wait_until_ready(launch)
        for _ in range(2):
            with subprocess.Popen(feed, stdin=subprocess.DEVNULL) as feeder:
                up = _source_turns(launch, 1, PLAY_S)
                feeder.kill()
            if not (up and _source_turns(launch, 0, SOURCE_DOWN_S)):
                yield Breach("metrics source-up", f"it stays {int(up)} though the feed has changed")
                return


def _source_turns(launch, wanted, within_s):
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        with _get(f"{launch.url}/metrics") as response:
            if metric(response.read().decode(), "source_up") == wanted:
                return True
        time.sleep(0.2)
    return False


def _demo(folder):
    words = "demo", "--relays", "40", "--seconds", "5", "--encoding", "replay", "--out", "demo"
    if (ended := _call(folder, *words)).returncode:
        yield Breach("demo exit-code", f"{ended.returncode}: {ended.stderr[-300:]}")
    else:
        yield from judge(Record(folder / "demo"))[0]


def _get(request):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30)


def _act(launch, mesh):
    order = {"do": "cut", "links": mesh["links"][:1]}
    body, headers = json.dumps(order).encode(), {"Content-Type": "application/json"}
    _get(urllib.request.Request(f"{launch.url}/actions", body, headers)).close()
    deadline = time.monotonic() + 10
    while '"cut"' not in (events := (launch.record / "events.jsonl").read_text()):
        if time.monotonic() > deadline:
            yield Breach("actions are-carried-out", f"{order} is not in {events}")
            return
        time.sleep(0.2)


def _wait_until_ready(launch):
    status, deadline = {}, time.monotonic() + PATIENCE_S
    while not status.get("ready") and launch.launcher.poll() is None and time.monotonic() < deadline:
        time.sleep(0.2)
        try:
            with _get(f"{launch.url}/status") as response:
                status = json.load(response)
        except OSError:
            continue
    return status


def _watch(folder, launch, mesh):
    with _get(launch.url) as page:
        if page.headers.get_content_type() != "text/html":
            yield Breach("page opens", page.headers.get_content_type())
    gateways = {relay["id"] for relay in mesh["relays"] if relay["gateway"]}
    fed = gateways.union(*(link for link in mesh["links"] if gateways.intersection(link)))
    spot = next(spot["id"] for spot in mesh["access_points"] if spot["relay"] in fed)
    url = f"{launch.url}/watch/{spot}?layers=2"
    if not (shutil.which("ffprobe") and shutil.which("ffplay")):
        yield Breach("checker needs ffmpeg", "ffprobe or ffplay is not on PATH")
        return
    probed = _call(folder, url, program="ffprobe")
    if probed.returncode or "Video: vp9" not in probed.stderr:
        yield Breach("watch opens-in-ffprobe", probed.stderr[-300:])
    # ffplay never leaves a live stream by itself. Its status line starts with the time that it is showing.
    played = _call(
        folder, "SDL_VIDEODRIVER=dummy", "timeout", str(PLAY_S), "ffplay", "-an", url, program="env"
    )
    shown_s = [float(clock) for clock in re.findall(r"(\d+\.\d+) M-V", played.stderr)]
    if not shown_s or shown_s[-1] - shown_s[0] < 1:
        yield Breach("watch opens-in-ffplay", played.stderr[-300:])
