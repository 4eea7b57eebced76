"""Roles started one by one from a cluster folder, each on a loopback address of its own."""

import asyncio
import random
import socket
import stat

import pytest

from lanterncast.net.config import load_cluster
from lanterncast.net.connections import dial
from lanterncast.net.transport import framed, packed
from lanterncast.wire.cable import AskFact, Feed, LinkFact, Report, Stamp
from tests.testbed.rig import QUICK, Command, eventually

ROLES = (
    "head-end",
    "controller:0",
    "controller:1",
    "controller:2",
    "shard:0",
    "relays:0",
    "shard:1",
    "relays:1",
)


@pytest.fixture
def folder(start, ladder, tmp_path):
    """Its ports are below those that the system hands out, and its hosts are this test's alone."""
    net = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = ["--air", f"{net}.1", "--head-end", f"{net}.2", "--relays", f"{net}.3", f"{net}.4"]
    hosts += ["--controllers", f"{net}.5", f"{net}.6", f"{net}.7"]
    words = ("setup", ladder, "--out", tmp_path / "cluster", "--first-port", 12000, *hosts, *QUICK)
    assert start(*words, kind=Command).wait() == 0
    return tmp_path / "cluster"


def start_all(start, folder):
    machines = {role: start("node", folder, role, kind=Command) for role in ROLES}
    front = load_cluster(folder).front
    air = start("node", folder, "air", port=front.port)
    air.url = f"http://{front}"
    return air.until_ready(), machines


def test_the_leaders_machine_is_lost_and_replaced_by_an_empty_one(start, folder):
    air, machines = start_all(start, folder)
    leader = air.status()["leader"]

    machines.pop(f"controller:{leader}").process.kill()
    air.until_recorded("pause", controllers=[leader])
    eventually(lambda: air.status().get("leader") not in (None, leader), "another leader")
    machines["new"] = start("node", folder, f"controller:{leader}", kind=Command)
    air.until_recorded("restart", controllers=[leader])
    machines.pop("relays:1").process.kill()
    air.until_recorded("kill", relays=["b2"])
    machines["newer"] = start("node", folder, "relays:1", kind=Command)
    air.until_recorded("restart", relays=["b0", "b1", "b2"])
    air.let_frames_pass(450)

    air.stop()
    assert [machine.wait() for machine in machines.values()] == [0] * len(ROLES)
    assert stat.S_IMODE((folder / "secret").stat().st_mode) == 0o600


def test_every_picture_that_was_sent_is_on_record_though_the_head_ends_machine_hangs_and_dies(start, folder):
    air, machines = start_all(start, folder)
    keeper = machines["head-end"].named("head-end").parent()

    keeper.suspend()
    air.let_frames_pass(30)
    keeper.kill()
    air.until_recorded("pause", head_end=True)
    air.let_frames_pass(150)

    assert air.stop()["ok"]


def test_malformed_messages_crash_nothing(start, folder):
    air, machines = start_all(start, folder)
    cluster, draw = load_cluster(folder), random.Random(1)
    doors = [(cluster.hub, "controller 7"), (cluster.hub, "shard 0"), (cluster.hub, "conductor")]
    doors += [(cluster.conductor, "relays:9"), (cluster.head_end, "gateway 99")]
    doors += [(group.shard, "relay 99") for group in cluster.groups]
    doors += [(at, "gateway 99") for place in cluster.controllers for at in (place.cable, place.store)]
    nonsense = [
        Report(99, -5, [LinkFact(-1, 0, 99, 3, (500,), ()), AskFact(10**9, 0, (-1,) * 40, -1)]),
        Feed(Stamp(-1, 0, 0, 9), (b"x",), [(99, -1, b"")]),
    ]

    async def pester():
        for address, name in doors:
            with socket.create_connection((address.host, address.port)) as stranger:
                stranger.sendall(draw.randbytes(200))
            with await dial(address, cluster.secret, name) as member:
                data = b"".join(framed(draw.randbytes(draw.randrange(40))) for _ in range(200))
                member.send(b"".join(map(packed, nonsense)) + data + b"\xff" * 8)

    asyncio.run(pester())
    air.let_frames_pass(250)

    air.stop()
    assert air.events() == []
    assert not [machine.stderr for machine in machines.values() if "Traceback" in machine.stderr]
