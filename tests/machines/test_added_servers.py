"""The viewer servers of roofs that `apply` adds and removes."""

import asyncio
from contextlib import ExitStack, closing
from unittest.mock import AsyncMock

import psutil

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.machines import supervisor as supervisor_module
from lanterncast.emulator.machines.keeper_messages import Posts
from lanterncast.emulator.machines.posts import AddedServers
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Address, Settings
from lanterncast.protocol.net.connections import bind
from lanterncast.protocol.net.processes import first_of
from tests.cluster.rig import eventually


def test_l112_the_viewer_server_of_a_removed_roof_ends_and_starts_again_with_it(ladder, monkeypatch):
    monkeypatch.setattr(supervisor_module, "FAREWELL_S", 0)
    mesh, own = load_mesh(ladder), psutil.Process()

    async def story():
        async def after(*relays):
            supervisor._obey(Posts({0: {relay: ports[relay] for relay in relays}}))
            await asyncio.sleep(0.01)
            return len(set(own.children()) - children), len(set(own.net_connections("unix")) - lines)

        children, lines = set(own.children()), set(own.net_connections("unix"))
        return [await after(*relays) for relays in ([6], [6, 7], [7], [], [6])]

    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster, ExitStack() as held:
        ports = {relay: held.enter_context(bind(Address(LOOPBACK, 0))).getsockname()[1] for relay in (6, 7)}
        supervisor = held.enter_context(closing(supervisor_module.Supervisor()))
        supervisor.servers_for = AddedServers(cluster, mesh, [0], held)
        assert asyncio.run(story()) == [(1, 3), (2, 6), (1, 3), (0, 0), (1, 3)]


def test_t460_a_machine_that_reboots_under_a_deputy_serves_its_added_roofs(ladder, tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor_module, "show_after", AsyncMock())
    mesh, file = load_mesh(ladder), tmp_path / "viewers.show"
    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster, ExitStack() as held:
        port = held.enter_context(bind(Address(LOOPBACK, 0))).getsockname()[1]
        before = dict(AddedServers(cluster, mesh, [0], held, file)(Posts({0: {6: port}})))
        eventually(file.exists, "the disk")
        supervisor = held.enter_context(closing(supervisor_module.Supervisor()))
        supervisor.servers_for = AddedServers(cluster, mesh, [0], held, file)
        asyncio.run(first_of(supervisor.run(cluster, lambda _: False, near=True), asyncio.sleep(0.1)))
        assert [part.name for part, _ in supervisor._running.values()] == [*before] == ["viewers:0+0"]
