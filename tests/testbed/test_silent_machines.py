"""When the conductor gives up on a machine."""

import asyncio
import socket
from unittest.mock import Mock

from lanterncast.model.mesh import load_mesh
from lanterncast.net.braid import Braid
from lanterncast.net.config import LOOPBACK, Settings
from lanterncast.testbed.keeper_messages import Beat, ToLauncher
from lanterncast.testbed.launchers import Launchers
from lanterncast.testbed.layout import on_this_machine


def test_a_machines_beat_is_heard_while_its_connection_waits_for_a_lost_packet(ladder):
    """T23."""

    async def story(launchers, ours, theirs):
        admitting = asyncio.create_task(launchers.admit(ours))
        await (machine := Braid(ToLauncher, Mock())).open(theirs)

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
