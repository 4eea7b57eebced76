"""Roles started one by one from a cluster folder, each on a loopback address of its own."""

import asyncio
import http.client
import json
import random
import shutil
import socket
import stat
import urllib.error
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.messages.cable import AskFact, Feed, Light, LinksFact, Report, Stamp
from lanterncast.protocol.net.config import load_cluster
from lanterncast.protocol.net.connections import dial
from lanterncast.protocol.net.transport import framed, packed
from tests.cluster.rig import QUICK, Command, eventually, still_running, write_scenario

MACHINES = (
    "head-end",
    "controller:0",
    "controller:1",
    "controller:2",
    "shard:0 relays:0",
    "shard:1 relays:1",
)
A_FAR_LATER_RELEASE = """
import functools
from lanterncast.protocol.net import releases
releases.own_release = functools.cache(lambda: releases.Release("9.0.0", 900, 901))
import lanterncast.__main__
"""


@pytest.fixture
def folder(start, ladder, tmp_path):
    """Its ports are below those that the system hands out, and its hosts are this test's alone."""
    net = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = ["--air", f"{net}.1", "--head-end", f"{net}.2", "--relays", f"{net}.3", f"{net}.4"]
    hosts += ["--controllers", f"{net}.5", f"{net}.6", f"{net}.7"]
    words = ("setup", ladder, "--out", tmp_path / "cluster", "--first-port", 12000, *hosts, *QUICK)
    assert start(*words, kind=Command).wait() == 0
    return tmp_path / "cluster"


def start_air(start, folder, *words, **options):
    front = load_cluster(folder).front
    air = start("node", folder, "air", *words, port=front.port, **options)
    air.url = f"http://{front}"
    return air


def start_all(start, folder, **options):
    machines = {names: start("node", folder, *names.split(), kind=Command) for names in MACHINES}
    for names, machine in machines.items():  # The run would start without one that is still compiling.
        for name in names.split():
            machine.named(f"lc {name}")
    return start_air(start, folder, **options).until_ready(), machines


def second_district(folder):
    """Its relays, none of which is the gateway."""
    mesh = load_mesh(folder / "mesh.json")
    return [mesh.relays[relay].id for relay in load_cluster(folder).relays_of(1, len(mesh.relays))]


def test_machines_are_lost_and_replaced_by_empty_ones(start, folder, tmp_path):
    air, machines = start_all(start, folder)
    leader = air.status()["leader"]
    stated = eventually(lambda: air.status()["releases"], "the nodes' releases")
    assert [each["refused"] for each in stated] == [False], "W2860"

    machines.pop(f"controller:{leader}").process.kill()
    air.until_recorded("pause", controllers=[leader], cause="outside")
    eventually(lambda: air.status().get("leader") not in (None, leader), "another leader")
    machines["new"] = start("node", folder, f"controller:{leader}", "--state", tmp_path / "new", kind=Command)
    air.until_recorded("restart", controllers=[leader], cause="outside")
    machines.pop("shard:1 relays:1").process.kill()
    air.let_frames_pass(100)
    with pytest.raises(urllib.error.HTTPError):
        air.act(do="resume", relays=second_district(folder))
    machines["newer"] = start("node", folder, "shard:1", "relays:1", kind=Command)
    back = air.until_recorded("restart", relays=second_district(folder), cause="outside")
    air.let_viewers_see(450)

    air.stop()
    assert [machine.wait() for machine in machines.values()] == [0] * len(MACHINES)
    served = pq.read_table(
        air.record / "served", filters=[("frame", ">=", back["frame"]), ("layers", ">", 0)]
    )
    assert set(served["relay"].to_pylist()) >= set(load_cluster(folder).relays_of(1, 6))
    assert stat.S_IMODE((folder / "secret").stat().st_mode) == 0o600


@pytest.mark.parametrize("names", ["shard:1 relays:1", "head-end", "controller:1"])
def test_a_frozen_machine_is_left_behind_and_comes_back(names, start, folder):
    air, machines = start_all(start, folder)
    frozen = [psutil.Process(machines[names].process.pid), *machines[names].family()]

    for process in frozen:
        process.suspend()
    air.until_recorded("pause")
    air.let_frames_pass(300)
    for process in reversed(frozen):
        process.resume()
    air.until_recorded("resume")
    air.let_viewers_see(450)

    air.stop()
    nodes = {"head-end": ["head-end"], "controller:1": [1]}.get(names, second_district(folder))
    assert air.story() == [(verb, *nodes, "outside") for verb in ("pause", "resume")]


def test_every_role_joins_a_scenarios_run_when_the_airs_machine_has_lost_power(start, folder):
    first, machines = start_all(start, folder)
    first.let_frames_pass(100)
    old_nodes = [machines["head-end"].named("head-end"), machines["shard:0 relays:0"].named("relay a0")]
    family = first.family()
    first.close()
    eventually(lambda: not still_running(family), "the air to end")
    commits = (first.record / "commits.jsonl").read_text()

    second = start_air(start, folder, "--scenario", write_scenario(folder.parent, 1), record=first.record)
    second.report()

    assert not still_running(old_nodes) and "joined_at" not in (second.record / "run.json").read_text()
    assert Path(f"{first.record}.1", "commits.jsonl").read_text() == commits
    ordinary, rescue = (json.loads(line)["epoch"] for line in commits.splitlines()[-2:])
    assert second.epochs()[0] >= rescue > ordinary
    assert (folder / "store" / "controller-0").is_dir()


def test_a_run_without_a_scenario_starts_without_a_machine_that_it_can_spare(start, folder):
    for names in MACHINES[:-1]:
        start("node", folder, *names.split(), kind=Command)
    script = (
        "import lanterncast.emulator.cluster.gathering as g; g.LATECOMERS_S = 0; import lanterncast.__main__"
    )
    air = start_air(start, folder, program=("-c", script)).until_ready()

    start("node", folder, *MACHINES[-1].split(), kind=Command)
    air.until_recorded("resume", relays=second_district(folder))
    air.let_viewers_see(450)

    air.stop()


def test_a_cluster_folder_of_release_0_1_0_runs_unchanged(start, tmp_path):
    folder = Path(shutil.copytree(Path(__file__).parent / "released-cluster", tmp_path / "cluster"))
    start("node", folder, *" ".join(MACHINES).split(), kind=Command)

    air = start_air(start, folder).until_ready()

    assert air.stop()["ok"]


def test_every_picture_that_was_sent_is_on_record_though_the_head_ends_machine_hangs_and_dies(start, folder):
    air, machines = start_all(start, folder)
    keeper = machines["head-end"].named("head-end").parent()
    watchdog = machines["head-end"].named("lc watchdog")

    (launcher := keeper.parent()).suspend()  # or it would continue the keeper
    watchdog.suspend()  # or it would continue the launcher
    keeper.suspend()
    air.let_frames_pass(30)
    keeper.kill()
    launcher.resume()
    air.until_recorded("pause", head_end=True)
    air.let_viewers_see(150)

    assert air.stop()["ok"]


def test_t1024_a_stopped_command_is_continued_and_heals_its_machine(start, folder):
    air, machines = start_all(start, folder)
    machine = machines["shard:1 relays:1"]
    server = machine.named("lc viewers:1.0")

    psutil.Process(machine.process.pid).suspend()
    server.kill()

    eventually(lambda: "so it is continued" in machine.stderr, "the watchdog")
    eventually(lambda: machine.named("lc viewers:1.0") != server, "another viewer server")
    eventually(lambda: air.status().get("dark_access_points") == 0, "video")


def test_t1026_a_machine_of_the_wrong_release_is_refused_by_name(start, folder):
    air, machines = start_all(start, folder)
    machines["controller:2"].close()
    air.until_recorded("pause", controllers=[2])

    newer = start("node", folder, "controller:2", kind=Command, program=("-c", A_FAR_LATER_RELEASE))

    eventually(lambda: "refused, because it runs 9.0.0" in str(air.status()), "the page to say so")
    eventually(lambda: "which cannot work with 9.0.0" in newer.stderr, "the machine to say so")
    assert [event for event in air.events() if event["do"] in ("resume", "restart")] == []


def test_malformed_messages_crash_nothing(start, folder):
    script = "import secrets; secrets.token_hex = lambda size: 'known'; import lanterncast.__main__"
    air, machines = start_all(start, folder, program=("-c", script))
    cluster, draw = replace(load_cluster(folder), run_id="known"), random.Random(1)
    doors = [
        (cluster.hub, cluster.caller_name("controller 7")),
        (cluster.hub, "shard 9"),
        (cluster.hub, "conductor"),
    ]
    doors += [
        (cluster.conductor, "relays:9"),
        (cluster.conductor, "launcher"),
        (cluster.head_end, cluster.caller_name("gateway 99")),
    ]
    doors += [(group.shard, cluster.caller_name("relay 99 1")) for group in cluster.groups]
    doors += [
        (at, cluster.caller_name("gateway 99"))
        for place in cluster.controllers
        for at in (place.cable, place.store)
    ]
    nonsense = [
        Report(
            99, -5, [LinksFact(-1, 0, 99, (None,) * 500, Light.OVERDUE), AskFact(10**9, 0, (-1,) * 40, -1)]
        ),
        Feed(Stamp(-1, 0, 0, 9), (b"x",), [(99, -1, b"")], 0),
    ]

    async def pester():
        for address, name in doors:
            with socket.create_connection((address.host, address.port)) as stranger:
                stranger.sendall(draw.randbytes(200))
            with await dial(address, cluster.secret, name) as member:
                data = b"".join(framed(draw.randbytes(draw.randrange(40))) for _ in range(200))
                member.send(b"".join(map(packed, nonsense)) + data + b"\xff" * 8)

    asyncio.run(pester())
    air.let_viewers_see(250)

    air.stop()
    assert air.events() == []
    assert not [machine.stderr for machine in machines.values() if "Traceback" in machine.stderr]


def test_relays_on_another_machine_than_their_shard_reach_it_through_tls(start, folder):
    cluster = json.loads((folder / "cluster.json").read_text())
    cluster["groups"][1]["shard"]["host"] = cluster["hub"]["host"]
    (folder / "cluster.json").write_text(json.dumps(cluster))
    air, _ = start_all(start, folder)
    air.let_frames_pass(300)

    assert air.stop()["dark_ap_s"] == 0


def test_every_relay_machine_directs_every_viewer_even_without_the_airs_machine(start, folder):
    air, _ = start_all(start, folder)
    cluster, points = load_cluster(folder), load_mesh(folder / "mesh.json").access_points

    def ways(host):
        lines = [http.client.HTTPConnection(host, cluster.front.port, timeout=30) for _ in points]
        for line, point in zip(lines, points, strict=True):
            line.request("GET", f"/watch/{point.id}")
        return [line.getresponse().headers["Location"] for line in lines]

    by_the_air = ways(cluster.front.host)
    air.close()

    assert len(set(by_the_air) - {None}) == len(points)
    assert [ways(group.viewer_host) for group in cluster.groups] == [by_the_air] * 2


def test_the_airs_service_stops_without_an_audit_and_the_next_run_makes_it(start, folder):
    """T22."""
    first, machines = start_all(start, folder)
    first.let_frames_pass(100)
    first.process.terminate()
    assert first.wait() == 0 and not (first.record / "report.json").exists()

    second = start_air(start, folder, record=first.record).until_ready()
    eventually(lambda: "no promise was broken" in second.stderr, "the audit")

    assert json.loads(Path(f"{first.record}.1", "report.json").read_text())["ok"]
    assert [machine.process.poll() for machine in machines.values()] == [None] * len(MACHINES)
    second.stop()
