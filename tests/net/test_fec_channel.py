"""Lines that must not wait for, or end with, one lost packet."""

import asyncio
import itertools
import random
import socket
from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest

from lanterncast.protocol.messages.cable import DRAINING, GATEWAY, HEAD_END, LEAN, Feed, Stamp
from lanterncast.protocol.net import fec_channel, fec_datagrams
from lanterncast.protocol.net.cables import Cables
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.transport import Channel, framed, packed, receive


def datagrams_of(number, message, most_bytes=1448):
    data, size = fec_datagrams.cut(number, message, most_bytes)
    assert size <= most_bytes
    return [data[at : at + size] for at in range(0, len(data), size)]


def put_together(datagrams):
    fec_datagram = fec_datagrams.FecDatagram(datagrams[0])
    return next(filter(None, map(fec_datagram.add, datagrams)), None)


@pytest.mark.parametrize("length", [1435, 2868, 9000, 12_907, 40_001])
def test_a_message_survives_one_lost_datagram_and_is_never_put_together_wrongly(length):
    draw = random.Random(length)
    message = draw.randbytes(length)
    datagrams = datagrams_of(7, message)
    assert sum(map(len, datagrams)) <= 1.2 * length + 1448
    for lost in itertools.combinations_with_replacement(datagrams, 2):
        rest = [datagram for datagram in datagrams if datagram not in lost]
        draw.shuffle(rest)
        assert put_together(rest) in ((message,) if lost[0] == lost[1] else (message, None))


@asynccontextmanager
async def two_ends():
    """Yields the sender, the receiver and what that hears, once they have each other's keys."""
    heard = asyncio.Queue()
    sender, receiver = FecChannel(bytes, print), FecChannel(bytes, heard.put_nowait)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        await sender.open(socket.create_connection(listener.getsockname()))
        await receiver.open(listener.accept()[0])
    sender.send(b"hello")
    assert await heard.get() == b"hello"
    yield sender, receiver, heard
    sender.close()
    await receiver.until_closed()
    assert heard.empty()


def test_messages_pass_a_connection_that_is_held_up_and_each_is_heard_once_and_in_order():
    async def story():
        async with two_ends() as (sender, receiver, heard):
            receiver._transport.pause_reading()
            for message in (b"short", b"long" * 20_000):
                sender.send(message)
                assert await heard.get() == message
            rest = [bytes(fec_datagrams.MAX_BYTES + 1), b"which must wait for the one that is too long"]
            for message in rest:
                sender.send(message)
            receiver._transport.resume_reading()
            assert [await heard.get() for _ in rest] == rest

    asyncio.run(asyncio.wait_for(story(), 60))


def test_the_connection_carries_long_messages_only_when_their_datagrams_fail(monkeypatch):
    async def story():
        async with two_ends() as (sender, receiver, heard):

            async def bytes_on_the_connection(messages):
                streamed.clear()
                for message in (number.to_bytes(20_000) for number in range(messages)):
                    sender.send(message)
                    assert await heard.get() == message
                return sum(streamed)

            streamed, cut, updated = [], fec_datagrams.cut, receiver.buffer_updated
            receiver.buffer_updated = lambda count: (streamed.append(count), updated(count))
            await bytes_on_the_connection(fec_channel.CREDIT)
            assert await bytes_on_the_connection(3 * fec_channel.CREDIT) < 20_000
            monkeypatch.setattr(fec_datagrams, "cut", lambda number, *rest: cut(number + 10**6, *rest))
            assert await bytes_on_the_connection(3 * fec_channel.CREDIT) > 3 * fec_channel.CREDIT * 20_000
            assert len(sender._kept) <= fec_channel.CREDIT

    asyncio.run(asyncio.wait_for(story(), 60))


def test_f24_a_lean_feed_goes_once_and_in_its_turn(monkeypatch):
    async def story():
        async with two_ends() as (sender, _, heard):
            cables, cut = Cables(Mock(), HEAD_END, 0, print), Mock(wraps=fec_datagrams.cut)
            cables.plug("gateway 0", sender, near=False)
            monkeypatch.setattr(fec_datagrams, "cut", cut)
            monkeypatch.setattr(
                "lanterncast.protocol.net.cables.packed", lambda feed: packed(b"%d" % feed.frame)
            )
            for frame, cap in enumerate((None, LEAN, LEAN + 1)):
                cables.send(GATEWAY, Feed(Stamp(1, 0, 9, 0), (), [], 0, frame, cap))
            assert [await heard.get() for _ in range(3)] == [b"0", b"1", b"2"]
            assert [call.args[0] for call in cut.call_args_list] == [2, 4]

    asyncio.run(asyncio.wait_for(story(), 60))


def test_f24_a_line_that_drains_does_not_send_its_lost_flood_again(monkeypatch):
    async def story():
        async with two_ends() as (sender, _, heard):
            cables, sender._may_send = Cables(Mock(), HEAD_END, 0, print), fec_channel.CREDIT
            cables.plug("gateway 0", sender, near=False)
            cut = fec_datagrams.cut
            monkeypatch.setattr(fec_datagrams, "cut", lambda number, *rest: cut(number + 10**6, *rest))
            monkeypatch.setattr("lanterncast.protocol.net.cables.packed", lambda feed: packed(b"stamp"))
            sender.send(bytes(20_000))
            cables.send(GATEWAY, Feed(Stamp(1, 0, 9, 0), (), [], 0, 0, DRAINING))
            assert await heard.get() == b"stamp"

    asyncio.run(asyncio.wait_for(story(), 60))


def test_a_line_works_where_datagrams_do_not(monkeypatch):
    async def story():
        async with two_ends() as (sender, _, heard):
            sender.send(b"more")
            assert await heard.get() == b"more"

    monkeypatch.setattr(fec_channel, "_beside", lambda _: None)
    asyncio.run(asyncio.wait_for(story(), 60))


def test_damaged_and_unsealed_datagrams_are_not_heard():
    async def story():
        async with two_ends() as (sender, _, heard):
            draw = random.Random(0)
            unsealed = datagrams_of(2, packed(b"unsealed" * 400)[4:])
            heads = (fec_datagrams.HEAD.pack(2, draw.randrange(99), draw.randrange(9)) for _ in range(50))
            for datagram in (b"", *unsealed, *(head + draw.randbytes(draw.randrange(40)) for head in heads)):
                sender._datagrams.send(datagram)
            sender.send(b"true")
            assert await heard.get() == b"true"

    asyncio.run(asyncio.wait_for(story(), 60))


def test_an_idle_channel_between_machines_sends_empty_messages_that_nobody_hears():
    async def story():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            await (channel := Channel(int, print)).open(socket.create_connection(listener.getsockname()))
            reader, writer = await asyncio.open_connection(sock=listener.accept()[0])
        assert await reader.readexactly(4) == framed(b"")
        asyncio.get_running_loop().call_later(1.2, channel.send, 7)
        assert await receive(reader, int) == 7
        writer.close()
        await channel.until_closed()

    asyncio.run(asyncio.wait_for(story(), 60))


@pytest.mark.parametrize("is_0_5_0", [False, True])
def test_f2621_what_goes_once_is_deflated_unless_the_other_end_could_not_read_that(is_0_5_0, monkeypatch):
    async def story():
        async with two_ends() as (sender, receiver, heard):
            streamed, updated = [], receiver.buffer_updated
            receiver.buffer_updated = lambda count: (streamed.append(count), updated(count))
            for message in (random.Random(1).randbytes(200) + bytes([frame]) for frame in range(50)):
                sender.send_once(packed(message))
                assert await heard.get() == message
            assert (sum(streamed) > 50 * 200) == is_0_5_0 and sum(streamed) < 50 * (230 if is_0_5_0 else 40)

    note = FecChannel._note
    if is_0_5_0:
        monkeypatch.setattr(
            FecChannel, "_note", lambda end, kind, n, *body: note(end, kind, kind and n, *body)
        )
    asyncio.run(asyncio.wait_for(story(), 60))
