"""A real hub and shard, with the test standing in for the conductor and for one relay."""

import asyncio

import pytest
from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.hub import run_hub
from lanterncast.emulator.air.loading import warm_up
from lanterncast.emulator.air.recorder import run_recorder
from lanterncast.emulator.air.shard import run_shard
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Address, Settings
from lanterncast.protocol.net.connections import dial
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel, framed
from tests.cluster.rig import PATIENCE_S

pytestmark = pytest.mark.real_time


def test_a_relay_that_stops_answering_is_left_behind_until_it_answers(ladder, tmp_path):
    mesh = load_mesh(ladder)

    async def story(cluster):
        heard = asyncio.Queue()
        hub = Channel(air.ToConductor, heard.put_nowait)

        async def next_news():
            while not isinstance(message := await heard.get(), air.RadioNews):
                hub.send(air.Allow(getattr(message, "frame", 0) + 50))
            return message.relay, message.news

        await hub.open(await dial(cluster.hub, cluster.secret, air.CONDUCTOR))
        assert await heard.get() == air.ShardNews(0, "joined")
        with await dial(cluster.groups[0].shard, cluster.secret, "relay 3 1@another run") as stale:
            assert await asyncio.get_running_loop().sock_recv(stale, 1) == b""
        with await dial(cluster.groups[0].shard, cluster.secret, "relay 3 1@this run") as radio:
            assert await next_news() == (3, "attached")
            hub.send(air.Apply([air.Switch(3, "boot", 1)], (), (), resting=("head-end 0",)))
            hub.send(air.Release())
            assert await next_news() == (3, "stalled")
            while (await heard.get()).frame < 10:
                pass
            radio.send(framed(b"no order at all") * 1000)
            assert await next_news() == (3, "answering")
        assert await next_news() == (3, "detached")

    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster:
        warm_up(mesh)
        everything = first_of(
            run_hub(
                replace(cluster, run_id="this run"), mesh, air.Physics("this run", mesh.digest, 1, 2, 20)
            ),
            run_shard(cluster, mesh, 0),
            run_recorder(replace(cluster, run_id="this run"), mesh, tmp_path, None),
            story(cluster),
        )
        asyncio.run(asyncio.wait_for(everything, PATIENCE_S))
    assert list((tmp_path / "sent").iterdir())


def test_a_far_shard_that_holds_the_air_up_is_given_a_lead_and_a_near_one_is_not(ladder, tmp_path):
    mesh = load_mesh(ladder)

    async def slow_shard(cluster, number, leads):
        """The near one answers after three frames, and the far one after six."""
        loop = asyncio.get_running_loop()

        def hear(message):
            if isinstance(message, air.Physics):
                hub.send(air.AskSnapshot())
            elif isinstance(message, air.Snapshot):
                hub.send(air.Batch(1, b""))
            elif isinstance(message, air.Lead):
                leads.append(message.frames)
            elif isinstance(message, air.Advance):
                loop.call_later(0.03 * (1 + number), hub.send, air.Batch(message.frame + 1, b""))

        hub = FecChannel(air.ToReplica, hear)
        await hub.open(await dial(cluster.hub, cluster.secret, f"shard {number}"))
        await hub.until_closed()

    async def conduct(cluster):
        heard = asyncio.Queue()
        hub = Channel(air.ToConductor, heard.put_nowait)
        await hub.open(await dial(cluster.hub, cluster.secret, air.CONDUCTOR))
        assert {(await heard.get()).shard for _ in range(2)} == {0, 1}
        for message in (air.Apply([], (), (), resting=("head-end 0",)), air.Allow(10**6), air.Release()):
            hub.send(message)
        while (await heard.get()).frame < 200:
            pass

    near_leads, far_leads = [], []
    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0, shards=2) as cluster:
        near, far = cluster.groups
        cluster = replace(cluster, groups=(near, replace(far, shard=Address("127.0.0.2", 1))))
        warm_up(mesh)
        everything = first_of(
            run_hub(
                replace(cluster, run_id="this run"), mesh, air.Physics("this run", mesh.digest, 1, 2, 20)
            ),
            run_recorder(replace(cluster, run_id="this run"), mesh, tmp_path, None),
            slow_shard(cluster, 0, near_leads),
            slow_shard(cluster, 1, far_leads),
            conduct(cluster),
        )
        asyncio.run(asyncio.wait_for(everything, PATIENCE_S))
    assert (near_leads, far_leads) == ([], [1, 2])
