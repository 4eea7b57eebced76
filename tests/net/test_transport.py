"""Who may connect, and what a connection lets through."""

import asyncio
import random
import socket
import ssl
from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.emulator.air import air_messages
from lanterncast.emulator.machines import keeper_messages
from lanterncast.protocol.messages.cable import Heartbeat, Message
from lanterncast.protocol.net import connections
from lanterncast.protocol.net.config import LOOPBACK, Address
from lanterncast.protocol.net.connections import dial, dial_once, listen, serve
from lanterncast.protocol.net.transport import LENGTH, Channel, Deframer, framed, packed

FAR = "127.0.0.2"
"""Only 127.0.0.1 is taken to be this machine."""
SHAPES = [
    Message,
    air_messages.ToReplica,
    air_messages.FromShard,
    air_messages.FromConductor,
    air_messages.ToConductor,
    keeper_messages.ToKeeper,
    keeper_messages.FromKeeper,
    keeper_messages.ToLauncher,
    keeper_messages.FromLauncher,
    air_messages.FromRecorder,
]
SAMPLES = [
    Heartbeat(1, 2, 3),
    air_messages.Advance(7, b"batch", [air_messages.Switch(1, "boot"), air_messages.Cut(((1, 2),), True)]),
    air_messages.RadioNews(1, 2, "attached"),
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


@pytest.mark.parametrize("host", [LOOPBACK, FAR])
def test_only_a_holder_of_the_secret_is_admitted(host):
    admitted = []

    async def on_peer(name: str, connection: socket.socket) -> None:
        admitted.append(name)
        connection.close()

    async def story():
        listener = listen(Address(host, 0))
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
    monkeypatch.setattr("lanterncast.protocol.net.connections.HANDSHAKE_S", 3600)

    async def welcome(name, connection):
        connection.close()

    async def story():
        listener = listen(Address(FAR, 0))
        dialling = asyncio.create_task(dial(Address(*listener.getsockname()), "secret", "gateway 0"))
        mute, _ = await asyncio.get_running_loop().sock_accept(listener)
        serving = asyncio.create_task(serve(listener, "secret", welcome))
        with mute, await asyncio.wait_for(dialling, 60) as connection:
            assert connection.getsockname() != mute.getpeername()
        serving.cancel()

    asyncio.run(story())


def test_a_dialler_waits_for_a_slow_listener_on_its_own_machine(monkeypatch):
    monkeypatch.setattr("lanterncast.protocol.net.connections.FIRST_HANDSHAKE_S", 0.001)
    monkeypatch.setattr("lanterncast.protocol.net.connections.HANDSHAKE_S", 60)
    accepted = []
    admit = connections._admit

    async def admit_late(connection, secret):
        accepted.append(connection)
        await asyncio.sleep(0.1)
        return await admit(connection, secret)

    async def welcome(name, connection):
        connection.close()

    async def story():
        listener = listen(Address(FAR, 0))
        address = Address(*listener.getsockname())
        serving = asyncio.create_task(serve(listener, "secret", welcome))
        (await dial(address, "secret", "conductor", near=True)).close()
        serving.cancel()

    monkeypatch.setattr(connections, "_admit", admit_late)
    asyncio.run(story())
    assert len(accepted) == 1


def test_a_dialler_without_the_clusters_certificate_is_not_admitted():
    admitted = []

    async def on_peer(name, connection):
        admitted.append(name)

    async def story():
        listener = listen(Address(FAR, 0))
        serving = asyncio.create_task(serve(listener, "secret", on_peer))
        trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        reader, writer = await asyncio.open_connection(*listener.getsockname(), ssl=trusting)
        writer.write(b"conductor".ljust(64))
        with suppress(OSError):
            assert await reader.read() == b""
        serving.cancel()

    asyncio.run(story())
    assert admitted == []


def test_messages_of_any_size_cross_the_network_whole_and_unreadable():
    draw = random.Random(1)
    messages = [
        b"lantern " * size for size in (1, 2047, 2048, 4096, 1 << 20, *draw.choices(range(9000), k=200))
    ]
    heard, on_the_wire = [], bytearray()

    async def echo(name, connection):
        channel = Channel(bytes, lambda message: channel.send(message))
        await channel.open(connection)
        await channel.until_closed()

    async def copy(reader, writer):
        while data := await reader.read(draw.randrange(1, 50_000)):
            on_the_wire.extend(data)
            writer.write(data)
            await writer.drain()

    async def story():
        listener = listen(Address(FAR, 0))
        serving = asyncio.create_task(serve(listener, "secret", echo))

        async def tap(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(*listener.getsockname())
            await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer), return_exceptions=True)

        tapped = await asyncio.start_server(tap, FAR, 0)
        channel = Channel(bytes, heard.append)
        await channel.open(await dial(Address(*tapped.sockets[0].getsockname()), "secret", "lantern"))
        for message in messages:
            channel.send(message)
        while len(heard) < len(messages) and channel.is_open:
            await asyncio.sleep(0.01)
        serving.cancel()

    asyncio.run(asyncio.wait_for(story(), 300))
    assert heard == messages
    assert len(on_the_wire) > 2 * sum(map(len, messages)) and b"lantern" not in on_the_wire


def dial_across_a_long_line(dialler, monkeypatch):
    monkeypatch.setattr(connections, "DEAD_PEER_S", 30)

    async def story():
        loop = asyncio.get_running_loop()
        connect = loop.sock_connect

        async def far_away(*arguments):
            await asyncio.sleep(0.7)
            await connect(*arguments)

        monkeypatch.setattr(loop, "sock_connect", far_away)
        listener = listen(Address(FAR, 0))
        server = asyncio.create_task(serve(listener, "secret", lambda *_: asyncio.sleep(0)))
        (await asyncio.wait_for(dialler(Address(*listener.getsockname()), "secret", "gateway"), 30)).close()
        server.cancel()

    asyncio.run(story())


def test_a_line_with_a_long_round_trip_can_be_dialled(monkeypatch):
    """Bug T72."""
    dial_across_a_long_line(dial, monkeypatch)


def test_a_controller_can_dial_another_across_a_long_line(monkeypatch):
    dial_across_a_long_line(dial_once, monkeypatch)


def test_t72_refusals_are_paced_while_an_older_try_is_silent(monkeypatch):
    monkeypatch.setattr(connections, "CONNECT_S", 0.001)
    monkeypatch.setattr(connections, "REDIAL_S", 3600)
    tries = []

    async def refused_but_for_the_first(place):
        tries.append(place)
        if len(tries) == 1:
            await asyncio.Event().wait()

    async def story():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(dial(Address(FAR, 1), "secret", "gateway"), 0.2)

    monkeypatch.setattr(connections, "_try_to_connect", refused_but_for_the_first)
    asyncio.run(story())
    assert len(tries) < 10
