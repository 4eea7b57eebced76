"""Who may connect, and what a connection lets through."""

import asyncio
import socket

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.net.config import Address
from lanterncast.net.connections import dial, dial_once, listen, serve
from lanterncast.net.transport import LENGTH, Channel, Deframer, framed, packed
from lanterncast.testbed import air_messages, keeper_messages
from lanterncast.wire.cable import Heartbeat, Message

SHAPES = [
    Message,
    air_messages.ToReplica,
    air_messages.FromShard,
    air_messages.FromConductor,
    air_messages.ToConductor,
    keeper_messages.ToKeeper,
    keeper_messages.FromKeeper,
]
SAMPLES = [
    Heartbeat(1, 2, 3),
    air_messages.Advance(7, b"batch", [air_messages.Switch(1, "boot"), air_messages.Cut(((1, 2),), True)]),
    air_messages.RadioNews((1, 2), "attached"),
    keeper_messages.Order("restart", (4,), "old"),
]


def pour(channel: Channel, data: bytes) -> None:
    channel.get_buffer(len(data))[: len(data)] = data
    channel.buffer_updated(len(data))


@given(st.lists(st.binary(max_size=50)), st.integers(1, 60))
def test_messages_come_out_whole_however_the_stream_is_cut(payloads, size):
    stream, deframer = b"".join(map(framed, payloads)), Deframer()
    pieces = [stream[start : start + size] for start in range(0, len(stream), size)]
    assert [payload for piece in pieces for payload in deframer.feed(piece)] == payloads


def test_a_length_past_the_limit_is_refused_before_its_bytes_arrive():
    with pytest.raises(ConnectionError):
        Deframer(max_bytes=100).feed(LENGTH.pack(101))


@given(st.sampled_from(SHAPES), st.sampled_from(SAMPLES), st.integers(0, 60), st.binary(max_size=12))
def test_a_mangled_message_does_not_stop_the_next_one(shape, sample, at, noise):
    heard = []
    channel = Channel(shape | int, heard.append)
    body = packed(sample)[LENGTH.size :]
    pour(channel, framed(body[:at] + noise + body[at + len(noise) :]) + packed(42))
    assert heard[-1] == 42


def test_a_dead_peers_last_words_are_heard_even_if_a_write_finds_it_dead_first():
    heard = []

    async def story():
        ours, theirs = socket.socketpair()
        channel = Channel(int, heard.append)
        await channel.open(ours)
        with theirs:
            theirs.sendall(packed(42))
        channel.send(1)
        await channel.until_closed()

    asyncio.run(story())
    assert heard == [42]


def test_only_a_holder_of_the_secret_is_admitted():
    admitted = []

    async def on_peer(name: str, connection: socket.socket) -> None:
        admitted.append(name)
        connection.close()

    async def story():
        listener = listen(Address("127.0.0.1", 0))
        address = Address(*listener.getsockname())
        server = asyncio.create_task(serve(listener, "right", on_peer))
        with pytest.raises(PermissionError):
            await dial_once(address, "wrong", "stranger")
        (await dial_once(address, "right", "friend")).close()
        await asyncio.sleep(0)
        server.cancel()

    asyncio.run(story())
    assert admitted == ["friend"]


def test_a_dialler_does_not_wait_out_a_connection_that_never_speaks(monkeypatch):
    monkeypatch.setattr("lanterncast.net.connections.HANDSHAKE_S", 3600)

    async def welcome(name, connection):
        connection.close()

    async def story():
        listener = listen(Address("127.0.0.1", 0))
        dialling = asyncio.create_task(dial(Address(*listener.getsockname()), "secret", "gateway 0"))
        mute, _ = await asyncio.get_running_loop().sock_accept(listener)
        serving = asyncio.create_task(serve(listener, "secret", welcome))
        with mute, await asyncio.wait_for(dialling, 60) as connection:
            assert connection.getsockname() != mute.getpeername()
        serving.cancel()

    asyncio.run(story())
