"""Where a role listens, whom a dialler tries, and what one peer can do to the others."""

import asyncio
import socket

import pytest

from lanterncast.emulator.machines.role_keepers import run_keeper
from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import LOOPBACK, Address, Cluster, Settings
from lanterncast.protocol.net.connections import bind, dial_once, listen, serve
from lanterncast.protocol.net.processes import adopt_orphans, run_loop
from lanterncast.tools.maps.generate import generate_city

FAR = "127.0.0.2"


@pytest.fixture
def hosts(monkeypatch):
    """This machine is alpha, and this is its /etc/hosts."""
    listed, resolve = {}, socket.getaddrinfo

    def getaddrinfo(host, *rest, **more):
        return [found for each in listed.get(host, [host]) for found in resolve(each, *rest, **more)]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(socket, "gethostname", lambda: "alpha")
    return listed


def admitted_by(listener, *dialled, near=False, on_peer=None):
    """How each dialler's connection travels."""

    async def hang_up(name, connection):
        connection.close()

    async def story():
        port, families = listener.getsockname()[1], []
        server = asyncio.create_task(serve(listener, "secret", on_peer or hang_up))
        await asyncio.sleep(0)
        for host in dialled:
            with await dial_once(Address(host, port), "secret", "peer", near=near) as connection:
                families.append(connection.family)
            await asyncio.sleep(0.01)
        assert not server.done()
        server.cancel()
        return families

    return asyncio.run(story())


@pytest.mark.parametrize(
    ("name", "listed_as"), [("alpha", "127.0.1.1"), ("Alpha.example", LOOPBACK), ("alias", "127.0.1.1")]
)
def test_t19_a_machine_whose_own_name_is_loopback_is_reached_at_its_other_addresses(hosts, name, listed_as):
    hosts[name] = [listed_as]
    assert admitted_by(listen(Address(name, 0)), FAR, name) == [socket.AF_INET] * 2
    assert admitted_by(listen(Address(name, 0)), name, near=True) == [socket.AF_UNIX]


@pytest.mark.parametrize("name", ["localhost", "private.test", LOOPBACK, "127.0.1.1"])
def test_what_is_meant_for_loopback_stays_there(hosts, name):
    hosts["localhost"] = hosts["private.test"] = [LOOPBACK]
    with bind(Address(name, 0)) as bound:
        assert bound.getsockname()[0].startswith("127.")


def test_t19_a_dialler_tries_each_address_of_a_name(hosts):
    hosts["beta"] = ["127.0.0.3", FAR]
    assert admitted_by(listen(Address(FAR, 0)), "beta") == [socket.AF_INET]


def test_t27_an_error_on_one_connection_does_not_end_the_server():
    async def fail(name, connection):
        raise ConnectionResetError

    assert len(admitted_by(listen(Address(FAR, 0)), FAR, FAR, on_peer=fail)) == 2


def test_t27_a_server_that_is_ended_just_as_a_caller_arrives_ends_cleanly():
    async def story(listener):
        server = asyncio.create_task(serve(listener, "secret", None))
        await asyncio.sleep(0.01)
        accepting = asyncio.all_tasks() - known - {server, asyncio.current_task()}
        with socket.create_connection(listener.getsockname()):
            await asyncio.sleep(0)  # The loop has now seen the caller, and runs this first.
            for task in (*accepting, server):
                task.cancel()
            await asyncio.wait([server])

    async def main():
        known.update(asyncio.all_tasks())
        await story(listen(Address(FAR, 0)))

    known = set()
    run_loop(main())


def test_t11_a_second_keeper_of_the_head_end_is_refused_before_it_calls_the_conductor(tmp_path):
    mesh, callers = generate_city(9, seed=1, shape="grid"), []

    async def story(listener):
        called = asyncio.Event()

        async def conductor(name, connection):
            callers.append(connection)
            called.set()

        at = Address(*listener.getsockname())
        cluster = Cluster(at, at, at, at, (), (), Settings(encoding="live"), secret="secret")
        server = asyncio.create_task(serve(listener, "secret", conductor))
        first = asyncio.create_task(run_keeper(cluster, mesh, Role("head-end"), tmp_path))
        await asyncio.wait_for(called.wait(), 60)
        with pytest.raises(UserError, match="head-end is already running"):
            await asyncio.wait_for(run_keeper(cluster, mesh, Role("head-end"), tmp_path), 10)
        assert len(callers) == 1 and not first.done()
        first.cancel()
        server.cancel()
        callers[0].close()

    try:
        asyncio.run(story(listen(Address(LOOPBACK, 0))))
    finally:
        adopt_orphans(False)
