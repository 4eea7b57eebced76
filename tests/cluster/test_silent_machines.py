"""When the conductor gives up on a machine, and how long the air waits for one."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.followers import Followers, _Follower
from lanterncast.emulator.cluster.launchers import Launchers, _Launcher
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.machines.keeper_messages import Beat, ToLauncher
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.protocol.net.fec_channel import FecChannel


def test_a_machines_beat_is_heard_while_its_connection_waits_for_a_lost_packet(ladder):
    """T23."""

    async def story(launchers, ours, theirs):
        admitting = asyncio.create_task(launchers.admit(ours))
        await (machine := FecChannel(ToLauncher, Mock())).open(theirs)

        async def until_heard(*roles):
            while not any(each.roles == roles for each in launchers._launchers):
                machine.send(Beat(roles))
                await asyncio.sleep(0.01)

        await until_heard("shard:0")
        for each in launchers._launchers:
            each.channel._transport.pause_reading()
        await until_heard("shard:0", "relays:0")
        machine.close(), admitting.cancel()

    with (
        on_this_machine(load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster,
        socket.create_server((LOOPBACK, 0)) as door,
    ):
        theirs = socket.create_connection(door.getsockname())
        asyncio.run(asyncio.wait_for(story(Launchers(cluster, Mock(), Mock()), door.accept()[0], theirs), 60))


@pytest.mark.parametrize("is_deaf", [False, True])
def test_t68_a_machine_that_beats_and_hears_nothing_is_given_up(ladder, monkeypatch, is_deaf):
    gone, sent = Mock(), []

    async def beat(_):
        if len(sent) > 20 or gone.called:
            raise asyncio.CancelledError
        launchers._hear(launcher, Beat(("shard:0",), call=min(len(sent), 3) if is_deaf else len(sent)))

    with on_this_machine(load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        launchers, launcher = Launchers(cluster, gone, Mock()), _Launcher(Mock(send=sent.append), False)
    launchers._launchers.add(launcher)
    monkeypatch.setattr(asyncio, "sleep", beat)
    with pytest.raises(asyncio.CancelledError):
        launchers.watch().send(None)
    assert gone.called == is_deaf


@pytest.mark.parametrize(("round_trip_s", "lag_frames"), [(0.001, 4), (0.085, 10), (30, 52)])
def test_t67_the_air_waits_for_a_head_ends_work_and_not_for_its_cable(round_trip_s, lag_frames):
    followers = Followers(Mock(), Mock(), head_ends=2)
    followers._followers["head-end 1"] = _Follower(Mock(round_trip_s=round_trip_s), done_frame=100)
    assert followers.keep_up_with(100 + lag_frames - 1, 0.01)
    assert not followers.keep_up_with(100 + lag_frames, 0.01)


def test_t67_a_line_knows_its_round_trip():
    async def measured(connection):
        await (line := FecChannel(int, Mock())).open(connection)
        round_trip_s = line.round_trip_s
        line.close()
        return round_trip_s

    with socket.create_server((LOOPBACK, 0)) as door:
        assert 0 < asyncio.run(measured(socket.create_connection(door.getsockname()))) < 60
