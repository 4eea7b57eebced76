"""Two head-ends, as real processes. How long viewers wait is for `benchmarks/takeovers.py` to say."""

import asyncio
import json
import random
import shutil
import socket
import urllib.error

import pytest

from lanterncast.emulator.air.followers import Followers
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.emulator.faults.cable_watch import CableWatch
from lanterncast.emulator.faults.faults import Faults
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import Cable, State
from lanterncast.protocol.net.config import Settings
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.ticks import Tick
from tests.cluster.rig import QUICK, Command, eventually
from tests.cluster.test_machines import start_air

PROCESSES = ("head-end", "head-end 1")


def settled(run, avoiding=None):
    """The active head-end, once there is one other than `avoiding` and everybody has video."""

    def look():
        status = run.status()
        lit = status.get("active_head_end") not in (None, avoiding) and not status["dark_access_points"]
        return lit and [status["active_head_end"]]

    return eventually(look, "an active head-end")[0]


def test_the_standby_takes_over_however_the_active_one_goes(start, ladder):
    run = start("run", ladder, *QUICK, "--head-ends", 2).until_ready()
    for down, up in ("kill", "restart"), ("pause", "resume"), ("isolate", "rejoin"):
        [lost] = run.act(do=down, head_end=True)["head_ends"]
        settled(run, avoiding=lost)
        with pytest.raises(urllib.error.HTTPError, match="400"):
            run.act(do="hand_over")
        assert run.status()["health"]["state"] != "live"
        run.act(do=up, head_end=True)
        run.let_frames_pass(150)

    active = settled(run)
    eventually(lambda: run.act(do="hand_over") and run.status()["active_head_end"] != active, "a hand-over")
    active = settled(run)
    run.act(do="cut", cables=[[active, "a0"]])
    active = settled(run, avoiding=active)
    run.act(do="mend", cables=["all"])
    run.let_frames_pass(50)
    run.named(PROCESSES[active]).terminate()
    run.until_recorded("restart", head_ends=[active], cause="outside")
    settled(run)
    run.let_frames_pass(150)

    run.act(do="kill", head_end=True, controllers=["leader"])
    epoch = run.status()["epoch"]
    run.act(do="kill", relays=["busiest"])
    eventually(lambda: run.status()["epoch"] > epoch, "a commit that the other head-end witnesses")
    run.act(do="restart", relays=["all"])
    run.let_viewers_see(0)
    settled(run)
    run.let_frames_pass(150)
    last = settled(run)
    assert run.stop()["ok"]
    takeovers = [*map(json.loads, (run.record / "takeovers.jsonl").read_text().splitlines())]  # F107
    assert [row["head_end"] for row in takeovers[:7]] == [1, 0, 1, 0, 1, 0, 1]
    assert takeovers[-1]["frame"] > run.events()[0]["frame"] and takeovers[-1]["head_end"] == last


def test_machines_hand_over_as_they_are_stopped_and_one_at_a_new_address_is_refused(start, ladder, tmp_path):
    """The refusal is part of T10."""
    net, folder = f"127.{random.randrange(1, 255)}.{random.randrange(255)}", tmp_path / "cluster"
    hosts = ["--air", f"{net}.1", "--relays", f"{net}.4", "--controllers", f"{net}.4", *QUICK]
    words = ("setup", ladder, "--out", folder, "--first-port", 12000, *hosts, "--head-end", f"{net}.2")
    for more in (), (f"{net}.3",):
        setup = start(*words, *more, kind=Command)
        assert setup.wait() == 0 and ("two hosts" in setup.stderr) == (not more)
    roles = ("head-end", "head-end:1", "controller:0 shard:0 relays:0")
    machines = [start("node", folder, *names.split(), kind=Command) for names in roles]
    for machine, names in zip(machines, roles, strict=True):
        machine.named(f"lc {names.split()[0]}")
    air = start_air(start, folder).until_ready()
    air.let_frames_pass(100)

    first = settled(air)
    machines[first].process.terminate()
    assert machines[first].wait() == 0
    settled(air, avoiding=first)

    moved = shutil.copytree(folder, tmp_path / "moved", ignore=shutil.ignore_patterns("store"))
    cluster = json.loads((moved / "cluster.json").read_text())
    cluster["standby" if first else "head_end"]["host"] = f"{net}.9"
    (moved / "cluster.json").write_text(json.dumps(cluster))
    stray = start("node", moved, roles[first], kind=Command)
    assert stray.wait() != 0 and f"the gateways dial {net}.{2 + first}" in stray.stderr

    start("node", folder, roles[first], kind=Command)
    air.until_recorded("restart", head_ends=[first], cause="outside")
    air.let_frames_pass(150)
    machines[1 - first].process.kill()
    settled(air, avoiding=1 - first)
    air.let_viewers_see(0)
    settled(air, avoiding=1 - first)
    air.let_frames_pass(150)
    assert air.stop()["ok"]


@pytest.mark.parametrize(
    ("host", "meanwhile", "story"),
    [
        ("roof", None, ["cut", "mend"]),
        ("roof", "it dials again", []),
        ("roof", "the gateway dies", []),
        ("studio", None, []),
    ],
)
def test_only_a_connection_that_is_lost_between_live_machines_is_a_cut(ladder, host, meanwhile, story):
    mesh, due, recorded = load_mesh(ladder), [], []
    places = {"air": "air", "head_ends": ["studio"], "controllers": ["air"], "groups": [host]}
    cluster = on_machines(mesh, Settings(), **places, first_port=9000)
    faults = Faults(
        cluster,
        mesh,
        to_hub=lambda apply: due.append(lambda: faults.in_force(0, 1)),
        to_keeper=None,
        on_event=lambda frame, action, cause: recorded.append((action.do, action.cables, cause)),
        later=None,
    )
    watch = CableWatch(cluster, faults, lambda seconds, call: due.append(call))

    def hear(*peers):
        watch.hear(0, frozenset(peers))

    def wait():
        while due:
            due.pop(0)()

    hear()
    wait()
    hear("gateway 0")
    hear()
    if meanwhile == "it dials again":
        hear("gateway 0")
    elif meanwhile:
        faults.world.relays[0] = State.DEAD
    wait()
    assert bool(faults.world.unfed_gateways()) == bool(story)
    hear("gateway 0")
    wait()
    assert recorded == [(verb, (Cable(0, 0),), "outside") for verb in story]


@pytest.mark.parametrize("head_ends", [1, 2])
def test_the_air_leaves_a_hung_head_end_behind_only_if_another_answers(head_ends):
    assert asyncio.run(air_goes_on_when_one_hangs(head_ends)) == (head_ends == 2)


async def air_goes_on_when_one_hangs(head_ends):
    changed = asyncio.Event()
    followers = Followers(lambda news: None, changed.set, head_ends)
    async with asyncio.TaskGroup() as tasks:
        running, lines = [tasks.create_task(followers.watch())], []
        for head_end_index in range(head_ends):
            ours, theirs = socket.socketpair()
            running.append(tasks.create_task(followers.serve(f"head-end {head_end_index}", theirs)))
            lines.append(FecChannel(Tick, lambda tick: None))
            await lines[-1].open(ours)
            lines[-1].send(0)
        while not followers.may_start:
            await asyncio.sleep(0.01)
        followers.tick(10)
        assert not followers.keep_up_with(10, 0.01)
        for line in lines[1:]:
            line.send(10)
            while followers._followers["head-end 1"].done_frame != 10:
                await asyncio.sleep(0.01)
        changed.clear()
        await changed.wait()
        goes_on = followers.keep_up_with(10, 0.01)
        for task in running:
            task.cancel()
        for line in lines:
            line.close()
    return goes_on
