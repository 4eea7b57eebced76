"""T2056: a thread sends the feed to all the gateways on the head-end's machine."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from lanterncast.emulator.machines import fan_out as fan_out_module
from lanterncast.emulator.machines.fan_out import FanOut
from lanterncast.protocol.net.polling import Poller
from lanterncast.protocol.net.transport import Channel, packed


async def line(heard):
    ours, theirs = Channel(bytes, print), Channel(bytes, heard.append)
    for channel, end in zip((ours, theirs), socket.socketpair(), strict=True):
        await channel.open(end)
    Poller().adopt(ours)
    return ours, theirs


@pytest.mark.parametrize("size", [100, 3 << 20], ids=["small", "more than a line holds"])
def test_each_hears_all_in_order_whatever_is_sent_meanwhile_and_whoever_has_gone(size):
    async def story():
        heard, fan_out, feeds = [[] for _ in range(5)], FanOut(), [bytes([n]) * size for n in range(2)]
        lines = [await line(own) for own in heard]
        lines[4][1].close()
        await asyncio.sleep(0)
        for number, data in enumerate(map(packed, feeds)):
            for ours, _ in lines:
                if not fan_out.add(ours, data):
                    assert number
                    ours.send_packed(data)
            fan_out.start()
            lines[0][0].send(b"claim")
        fan_out.finish()
        async with asyncio.timeout(60):
            while sum(map(len, heard)) < 10:
                await asyncio.sleep(0.001)
        assert heard == [[feeds[0], b"claim", feeds[1], b"claim"], feeds, feeds, feeds, []]
        assert not lines[4][0].is_open
        for ends in lines:
            for end in ends:
                end.close()

    asyncio.run(story())


def test_t2056_a_feed_and_a_claim_go_in_one_write_and_nobody_gets_anothers(monkeypatch):
    async def story():
        heard, fan_out, feed, claim = [[] for _ in range(3)], FanOut(), packed(b"feed"), packed(b"claim")
        lines = [await line(own) for own in heard]
        for data, takers in ((feed, lines), (claim, lines[:2])):
            assert all(fan_out.add(ours, data) for ours, _ in takers)
        fan_out.finish()
        for ours, theirs in lines:
            ours.close()
            await theirs.until_closed()
        assert heard == [[b"feed", b"claim"], [b"feed", b"claim"], [b"feed"]]

    monkeypatch.setattr(fan_out_module, "_sent_bytes", calls := Mock(wraps=fan_out_module._sent_bytes))
    asyncio.run(story())
    assert [len(call.args[0]) for call in calls.call_args_list] == [2, 1]


def test_a_channel_closes_only_once_the_thread_has_done_with_it():
    async def story():
        heard, fan_out = [], FanOut()
        ours, theirs = await line(heard)
        assert fan_out.add(ours, packed(b"feed"))
        ours.close()
        await theirs.until_closed()
        assert heard == [b"feed"]

    asyncio.run(story())
