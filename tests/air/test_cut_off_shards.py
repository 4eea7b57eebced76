"""T74: a real hub and a shard on an address of its own, with the test as the conductor and as a relay.

A socket filter makes a connection deaf, as a cut does: its kernel takes in nothing, and says nothing of it.
"""

import asyncio
import ctypes
import socket
import struct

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
from lanterncast.protocol.net.connections import bind, dial
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel
from tests.cluster.rig import PATIENCE_S

pytestmark = pytest.mark.real_time

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))


def deafen(connection):
    connection.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
    )


class Conductor:
    async def dial(self, cluster):
        self._heard = asyncio.Queue()
        self.hub = Channel(air.ToConductor, self._heard.put_nowait)
        await self.hub.open(await dial(cluster.hub, cluster.secret, air.CONDUCTOR))
        return self

    def release(self, *commands):
        for message in (air.Apply([*commands], (), (), ("head-end 0",)), air.Allow(10**6), air.Release()):
            self.hub.send(message)

    async def next(self, kind=air.RadioNews | air.ShardNews):
        while not isinstance(message := await self._heard.get(), kind):
            pass
        return message


@pytest.fixture
def play(ladder, tmp_path):
    mesh = load_mesh(ladder)

    def play(story, *, with_shard):
        with (
            on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster,
            bind(Address("127.0.0.2", 0)) as held,
        ):
            cluster = replace(
                cluster, groups=(replace(cluster.groups[0], shard=Address(*held.getsockname())),)
            )
            in_run = replace(cluster, run_id="run")
            warm_up(mesh)
            everything = first_of(
                run_hub(in_run, mesh, air.Physics("run", mesh.digest, 1, 2, 20)),
                run_recorder(in_run, mesh, tmp_path, None),
                *([run_shard(cluster, mesh, 0)] if with_shard else []),
                story(cluster),
            )
            asyncio.run(asyncio.wait_for(everything, PATIENCE_S))

    return play


@pytest.mark.parametrize("is_cut", [True, False])
def test_t74_a_relay_that_is_cut_off_from_its_shard_is_not_taken_for_hung(play, is_cut):
    async def story(cluster):
        conductor, shard = await Conductor().dial(cluster), cluster.groups[0].shard
        with await dial(shard, cluster.secret, "heartbeat") as heartbeat:
            assert await conductor.next() == air.ShardNews(0, "joined")
            with await dial(shard, cluster.secret, "relay 3 1@run") as radio:
                assert await conductor.next() == air.RadioNews(3, 1, "attached")
                if is_cut:
                    deafen(heartbeat), deafen(radio)
                conductor.release(air.Switch(3, "boot", 1))
                news = await conductor.next()
        assert news == (air.ShardNews(0, "left") if is_cut else air.RadioNews(3, 1, "stalled"))
        if is_cut:
            with await dial(shard, cluster.secret, "heartbeat"):
                assert await conductor.next() == air.ShardNews(0, "joined")

    play(story, with_shard=True)


@pytest.mark.parametrize(("is_cut", "news"), [(True, "left"), (False, "stalled")])
def test_t74_a_shard_whose_connection_alone_is_cut_is_not_taken_for_hung(play, is_cut, news):
    async def story(cluster):
        def hear(message):
            if isinstance(message, air.Physics):
                shard.send(air.AskSnapshot())
            elif isinstance(message, air.Snapshot):
                shard.send(air.Batch(1, b""))

        conductor, shard = await Conductor().dial(cluster), FecChannel(air.ToReplica, hear)
        by_network = replace(cluster.hub, host="localhost")
        await shard.open(connection := await dial(by_network, cluster.secret, "shard 0"))
        assert await conductor.next() == air.ShardNews(0, "joined")
        if is_cut:
            deafen(connection)
        conductor.release()
        assert await conductor.next() == air.ShardNews(0, news)
        shard.close()

    play(story, with_shard=False)
