"""A real hub and shard, with the test standing in for the conductor and for one relay."""

import asyncio

from lanterncast.model.mesh import load_mesh
from lanterncast.net.config import LOOPBACK, Settings
from lanterncast.net.connections import dial
from lanterncast.net.processes import first_of
from lanterncast.net.transport import Channel, framed
from lanterncast.testbed import air_messages as air
from lanterncast.testbed.hub import run_hub
from lanterncast.testbed.layout import on_this_machine
from lanterncast.testbed.recorder import run_recorder
from lanterncast.testbed.replica import warm_up
from lanterncast.testbed.shard import run_shard
from tests.testbed.rig import PATIENCE_S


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
            hub.send(air.Apply([air.Switch(3, "boot", 1)], (), (), resting=("head-end",)))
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
            run_hub(cluster, mesh, air.Physics("this run", mesh.fingerprint, 1, 2, 20)),
            run_shard(cluster, mesh, 0),
            run_recorder(cluster, mesh, tmp_path, None),
            story(cluster),
        )
        asyncio.run(asyncio.wait_for(everything, PATIENCE_S))
    assert list((tmp_path / "sent").iterdir())
