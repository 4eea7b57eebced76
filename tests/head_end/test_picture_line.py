"""The record gets a row for each picture whose packets went to the gateways."""

import asyncio
import socket

from lanterncast.emulator.air.followers import Followers
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.ticks import PictureLine, Tick


def row(picture):
    return picture, 1, 0, 0, 0, 0, False, 0, 0


def test_w4_rows_that_were_lost_with_the_line_to_the_air_arrive_once_on_the_next():
    recorded = asyncio.Queue()
    hub = Followers(lambda pictures: recorded.put_nowait(*pictures.rows), lambda: None, head_ends=1)

    async def connect(line):
        ours, theirs = socket.socketpair()
        serving = asyncio.create_task(hub.serve("head-end 0", theirs))
        await (channel := FecChannel(Tick, print)).open(ours)
        line.use(channel)
        return channel, serving

    async def story():
        line = PictureLine()
        channel, serving = await connect(line)
        line.send([row(0)])
        assert await recorded.get() == row(0)
        channel.send_packed = lambda data: None  # The cable is cut, and neither end knows yet.
        line.send([row(1)])
        channel.close()
        await serving
        channel, serving = await connect(line)
        line.send([row(2)])
        assert [await recorded.get(), await recorded.get()] == [row(1), row(2)]
        channel.close()
        await serving

        channel, serving = await connect(restarted := PictureLine())
        restarted.send([row(9)])
        assert await recorded.get() == row(9)
        channel.close()
        await serving

    asyncio.run(asyncio.wait_for(story(), 30))
