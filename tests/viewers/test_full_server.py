"""Who gets a place at a full viewer server, when a hog and the crowd are behind one address."""

from contextlib import ExitStack, suppress

import pytest

from tests.viewers.rooftop import Rooftop, eventually
from tests.viewers.test_server import connect

PLACES = 4


@pytest.fixture
def crowd(monkeypatch):
    """Nobody is dropped for the mere passing of time."""
    monkeypatch.setattr("lanterncast.relay.viewers.door.MAX_CONNECTIONS", PLACES)
    monkeypatch.setattr("lanterncast.relay.viewers.door.REQUEST_S", 1000)
    monkeypatch.setattr("lanterncast.relay.viewers.audience.DROP_AFTER_S", 1000)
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


@pytest.mark.xfail(strict=True, reason="G4: a client that takes every stream cannot be told from a crowd")
def test_g4_a_client_that_keeps_up_with_every_stream_leaves_a_place(crowd, monkeypatch):
    monkeypatch.setattr("lanterncast.relay.viewers.audience.SKIP_AFTER_S", 1000)
    assert all(gets_in(crowd) for _ in range(PLACES + 1))
