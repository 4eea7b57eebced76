"""T2056: a node with hundreds of gateways reads them all at once, and no report wakes it."""

import asyncio
import socket

import pytest

from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.polling import Poller


def far_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


async def polled_line(poller, pair, heard):
    sender, receiver = FecChannel(bytes, print), FecChannel(bytes, heard.append)
    for channel, end in zip((sender, receiver), pair(), strict=True):
        await channel.open(end)
    poller.adopt(receiver)
    return sender, receiver


async def read_until(poller, is_done):
    async with asyncio.timeout(30):
        while not is_done():
            poller.read()
            await asyncio.sleep(0.001)


@pytest.mark.parametrize("pair", [socket.socketpair, far_pair])
def test_t2056_messages_and_the_end_are_heard_only_when_they_are_read(pair):
    async def story():
        poller, words = Poller(), [b"short", b"long" * 20_000, b"last"]
        for _ in range(2):  # The second line has the descriptors of the first.
            sender, receiver = await polled_line(poller, pair, heard := [])
            for word in words:
                sender.send(word)
            await asyncio.sleep(0.02)
            assert not heard
            await read_until(poller, lambda heard=heard: heard == words)
            sender.close()
            await read_until(poller, lambda receiver=receiver: not receiver.is_open)

    asyncio.run(story())


def test_a_polled_line_is_heard_by_its_datagrams_while_its_connection_is_held_up():
    async def story():
        sender, receiver = await polled_line(poller := Poller(), far_pair, heard := [])
        sender.send(b"hello")
        await read_until(poller, lambda: heard)
        sender._note = lambda *_: None
        sender.send(b"news")
        await read_until(poller, lambda: heard == [b"hello", b"news"])
        sender.close()
        receiver.close()
        await receiver.until_closed()

    asyncio.run(story())
