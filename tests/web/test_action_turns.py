"""The front port's lane for actions, with the test standing in for the conductor."""

import asyncio
import socket

from lanterncast.tools.web.front.snapshots import Snapshots


def test_t73_an_action_that_waits_for_a_disk_is_overtaken_and_still_answered():
    async def story():
        asked = asyncio.Queue()

        async def dial():
            ours, theirs = socket.socketpair()
            asked.put_nowait(theirs)
            return ours

        front = Snapshots(dial, {}, {})
        waiting, later = (asyncio.create_task(front._ask("POST", "/actions")) for _ in range(2))
        with await asked.get() as first, await asked.get() as second:
            second.send(b"HTTP/1.0 200 OK\r\n\r\n")
            assert (await later)[0] == 200 and not waiting.done()
            first.send(b"HTTP/1.0 400 Bad Request\r\n\r\n")
            assert (await waiting)[0] == 400

    asyncio.run(asyncio.wait_for(story(), 20))
