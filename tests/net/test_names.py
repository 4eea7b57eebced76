"""Machines' names, while the name server fails (T70)."""

import asyncio
import socket
import threading
from types import SimpleNamespace

import pytest

from lanterncast.emulator.machines import keeper
from lanterncast.protocol.net import names
from lanterncast.protocol.net.config import LOOPBACK, Address
from lanterncast.protocol.net.connections import dial_blocking, dial_once, listen, serve


@pytest.fixture
def server(monkeypatch):
    """It knows every name as `address`, unless that is None. It answers only while `awake` is set."""
    state, resolve = SimpleNamespace(address=LOOPBACK, awake=threading.Event(), asked=0), socket.getaddrinfo

    def getaddrinfo(host, port, family=0, type=0, proto=0, flags=0):
        if host.endswith(".test") and not flags:
            state.asked += 1
            state.awake.wait()
            if not (host := state.address):
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return resolve(host, port, family, type, proto, socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(names, "_known", {})
    monkeypatch.setattr(names, "LEARNING_S", None)
    state.awake.set()
    yield state
    state.awake.set()
    names.learn(list(names._questions))


@pytest.mark.parametrize("silent", [False, True])
def test_a_node_listens_and_dials_at_the_last_known_address(server, silent):
    async def hang_up(name, connection):
        connection.close()

    async def story():
        listener = listen(Address("peer.test", 0))
        address = Address("peer.test", listener.getsockname()[1])
        serving = asyncio.create_task(serve(listener, "secret", hang_up))
        (await dial_once(address, "secret", "controller")).close()
        (await asyncio.to_thread(dial_blocking, address, "secret", "relay", near=False)).close()
        serving.cancel()

    names.learn(["peer.test"])
    server.address = None
    if silent:
        server.awake.clear()
    asyncio.run(story())
    assert not silent or server.asked <= 2


def test_a_name_that_has_moved_is_followed_and_one_that_was_never_found_is_an_error(server, monkeypatch):
    monkeypatch.setattr(names, "PROMPT_S", 60)
    names.learn(["peer.test"])
    server.address = "127.0.0.2"
    assert asyncio.run(names.places(Address("peer.test", 7))) == [(socket.AF_INET, ("127.0.0.2", 7))]
    server.address = None
    with pytest.raises(socket.gaierror):
        asyncio.run(names.places(Address("other.test", 7)))


def test_t79_a_keeper_learns_a_name_that_appears_or_moves_after_its_start(server, monkeypatch):
    """Its children inherit what it knows."""
    monkeypatch.setattr(names, "LEARNING_S", 0.001)
    monkeypatch.setattr(keeper, "adopt_orphans", lambda _: None)
    monkeypatch.setattr(keeper.Keeper, "_stay_in_touch", lambda _: asyncio.Event().wait())

    async def story():
        server.address = None
        running = asyncio.create_task(keeper.Keeper(SimpleNamespace(hosts=["peer.test"]), None, "", ()).run())
        async with asyncio.timeout(30):
            while not server.asked:
                await asyncio.sleep(0.001)
            for server.address in (LOOPBACK, "127.0.0.2"):
                while names._known.get("peer.test") != [(socket.AF_INET, (server.address, 0))]:
                    await asyncio.sleep(0.001)
        running.cancel()

    asyncio.run(story())
