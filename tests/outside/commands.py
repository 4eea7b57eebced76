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
from .forgeries import FORGERIES
from .launch import COMMAND, Launch, write_inputs
from .orders import check_orders
from .record import Breach, Record, World
from .schedule import EPISODES, draw_schedule
from .verdict import judge

PATIENCE_S, PLAY_S = 180, 15
SCENARIO = ("city.json", "--scenario", "scenario.jsonl")


def check_commands(folder: Path, seed: int) -> Iterator[Breach]:
    mesh = draw_city(seed, 30)
    schedule = draw_schedule(seed, mesh, 22, EPISODES)
    write_inputs(folder, mesh, schedule.header, schedule.events)
    yield from _simulate_plan_and_audit(folder, schedule)
    for stop in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
        yield from _run_until(folder, mesh, stop)
    yield from _run_twice_on_one_store(folder / "resumed", mesh)
    yield from _demo(folder)


def check_resumed(earlier: Record, later: Record) -> Iterator[Breach]:
    """`later` ran on the store that `earlier` left."""
    last = max(earlier.plans)
    if (lowest := min(*later.plans, later.sent["epoch"].min())) < last:
        yield Breach("2 state-goes-on", f"epoch {lowest} follows a run that reached {last}")
    elif later.plans.get(last, earlier.plans[last]) != earlier.plans[last]:
        yield Breach("2 state-goes-on", f"epoch {last} has another plan in the later run")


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
    for command in ("simulate", "run"):
        code = _call(folder, command, *SCENARIO, "--out", "first").returncode
        if code != 2 or _contents(folder / "first") != before:
            yield Breach(f"{command} never-overwrites", f"exit code {code}")

    for reserve in ([], ["--no-reserve"]):
        out = f"plan{''.join(reserve)}.json"
        _call(folder, "plan", "city.json", "--out", out, "--seconds", "2", *reserve).check_returncode()
        yield from plan_faults(first, json.loads((folder / out).read_text()))

    if code := _call(folder, "audit", "second").returncode:
        yield Breach("audit exit-code", f"{code} for the record as it was written")
    for forge in FORGERIES:
        forge(shutil.copytree(folder / "second", folder / forge.__name__), second)
        if (code := _call(folder, "audit", forge.__name__).returncode) != 1:
            yield Breach("audit exit-code", f"{code} after {forge.__name__}")


def _contents(record):
    return {path: path.read_bytes() for path in record.rglob("*") if path.is_file()}


def _run_until(folder, mesh, stop):
    with Launch(folder, "--encoding", "replay", record=stop.name) as launch:
        status = _wait_until_ready(launch)
        if not (type(status.get("frame")) is type(status.get("epoch")) is int and status["ready"] is True):
            yield Breach("status keys", f"{status} in {launch.record}")
            return
        if stop == signal.SIGINT:
            yield from _watch(folder, launch, mesh)
        names = {process.name() for process in launch.descendants()}
        if (
            missing := {"head-end", "controller 2", *(f"relay {relay['id']}" for relay in mesh["relays"])}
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


def _demo(folder):
    words = "demo", "--relays", "40", "--seconds", "5", "--encoding", "replay", "--out", "demo"
    if (ended := _call(folder, *words)).returncode:
        yield Breach("demo exit-code", f"{ended.returncode}: {ended.stderr[-300:]}")
    else:
        yield from judge(Record(folder / "demo"))[0]


def _get(url):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30)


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
