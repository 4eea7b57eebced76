"""W116: viewers who stay connected to a dead relay still count. The test stands in for their server."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from lanterncast.emulator.cluster.waiting_viewers import count_waiting_viewers
from lanterncast.emulator.machines.keeper_messages import Obeyed
from lanterncast.model.scenario import Event
from lanterncast.protocol.net.reporting import Watching
from tests.cluster.test_live_run import recording
from tests.faults.test_faults import KEEPER
from tests.faults.test_orders import city  # noqa: F401


def test_w116_a_dead_relays_viewers_count_for_as_long_as_its_server_has_them(city):  # noqa: F811
    async def story():
        (live, orders), viewers = await recording(city), {"0": [2, 0]}

        async def answer(_):
            return web.json_response({server.port: {"layers": 0, "viewers": viewers}})

        async def counted(expected):
            async with asyncio.timeout(30):
                while list(live.watching.values()) != expected:
                    await asyncio.sleep(0.01)

        live._hear_keeper(KEEPER, Watching(1, 0, (3, 0)))
        await live.perform(Event(0, "kill", relays=("b0",)))
        live._hear_keeper(KEEPER, Obeyed(orders[-1].number))
        async with RawTestServer(answer) as server:
            task = asyncio.create_task(
                count_waiting_viewers(live._notes, lambda _: (server.host, server.port))
            )
            await counted([(2, 0)])
            viewers.clear()
            await counted([])
            task.cancel()
        assert not live._notes.waiting

    asyncio.run(story())
