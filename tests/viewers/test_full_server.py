"""Who gets in at a viewer server that is full or has a queue, when all are behind one address."""

import asyncio
import socket
from contextlib import ExitStack, suppress

import pytest

from lanterncast.nodes.relay.viewers import door
from tests.viewers.rooftop import Rooftop, eventually
from tests.viewers.test_server import connect

PLACES = 4


@pytest.fixture
def crowd(monkeypatch):
    """Nobody is dropped for the mere passing of time."""
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.door.MAX_CONNECTIONS", PLACES)
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.door.REQUEST_S", 1000)
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.audience.DROP_AFTER_S", 1000)
    with ExitStack() as crowd:
        crowd.roof = Rooftop(speed=4)
        crowd.callback(crowd.roof.stop)
        yield crowd


def gets_in(crowd):
    with suppress(ConnectionError):
        return crowd.enter_context(connect(crowd.roof)).recv(12).endswith(b" 200")


def test_g4_connections_that_ask_for_nothing_give_way_to_viewers(crowd):
    for _ in range(PLACES):
        crowd.enter_context(connect(crowd.roof, b"GET /wat"))
    assert [gets_in(crowd) for _ in range(PLACES)] == [True] * PLACES


def test_g4_streams_that_nobody_reads_give_way_to_viewers(crowd):
    assert [gets_in(crowd) for _ in range(PLACES)] == [True] * PLACES
    eventually(lambda: gets_in(crowd))


def test_g4_a_full_server_refuses_says_where_ends_no_stream_and_admits_again_by_itself(crowd, monkeypatch):
    """A client that takes every stream cannot be told from a crowd."""
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.audience.SKIP_AFTER_S", 1000)
    held = [crowd.enter_context(connect(crowd.roof)) for _ in range(PLACES)]
    assert all(each.recv(12).endswith(b" 200") for each in held) and not crowd.roof.times_full

    answer = crowd.enter_context(connect(crowd.roof)).recv(1000)
    assert answer.startswith(b"HTTP/1.1 503") and b"Retry-After" in answer and b"is full" in answer
    assert crowd.roof.times_full == 1
    eventually(lambda: sum(crowd.roof.counts.get(0, ())) == PLACES)

    held[0].close()
    eventually(lambda: gets_in(crowd))


def test_t14_those_who_gave_up_in_the_queue_take_no_turn_from_one_who_waits(monkeypatch):
    monkeypatch.setattr(door, "ACCEPT_BURST", 0)
    monkeypatch.setattr(door, "ACCEPTS_PER_S", 0.01)

    async def first_words(listener):
        heard = asyncio.Queue()

        class Http(asyncio.Protocol):
            data_received = staticmethod(heard.put_nowait)

        with (entrance := door.Door(1)):
            admitting = asyncio.create_task(entrance.admit(listener, Http, lambda: None))
            try:
                return await asyncio.wait_for(heard.get(), 30)
            finally:
                admitting.cancel()
                await asyncio.wait([admitting])

    with socket.create_server(("127.0.0.1", 0), backlog=100) as listener:
        for _ in range(2 * door.ACCEPTS_AT_A_TIME):
            socket.create_connection(listener.getsockname()).close()
        with socket.create_connection(listener.getsockname()) as waiting:
            waiting.sendall(b"still here")
            assert asyncio.run(first_words(listener)) == b"still here"
