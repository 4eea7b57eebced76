"""A deputy's share of the conductor's work: it follows the store, and says what should run (`net.ledger`).

Invariant: all that it says follows from the cluster's folder, the store and the epoch on the air. So a deputy
on an empty machine says the same as any other. It gives no order of its own.
"""

import asyncio
import socket
import time
from contextlib import aclosing

from msgspec import Struct
from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Command
from lanterncast.emulator.air.deputy import Deputy
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.roofs import Roofs, on_the_links
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, State, World
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.store.keys import KEPT_EPOCHS
from lanterncast.nodes.controller.store.reader import Sighting, sightings
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.hub_voting import BEAT_S
from lanterncast.protocol.net.inquiries import Show
from lanterncast.protocol.net.ledger import LEDGER, Ledger, Works
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.protocol.net.transport import Channel, packed


class Stored(Struct, frozen=True, array_like=True):
    run_id: str = ""
    orders: StandingOrders = StandingOrders()
    epochs: tuple[int, ...] = ()
    """The first and the last that were seen to have them."""
    commits: tuple[Sighting, ...] = ()
    """From the one on the air on, for a command that joins while the store cannot be read."""


class RoofSupervisor:
    """Matches the city to the stored mesh, for one term of a deputy."""

    def __init__(self, cluster: Cluster, mesh: Mesh, show: Show, founders: tuple[bytes, ...]) -> None:
        self.show = replace(show, voters=frozenset(), hung=frozenset())
        self._cluster, self._founders, self._world = cluster, founders, World(mesh)
        self._installer = Installer(self._world)
        self._installer.has_joined = True
        self._roofs = Roofs(cluster, self._world, self._installer)
        self._stored, self._running_epoch = Stored(), 0

    def look(self, stored: Stored, running_epoch: int, now_s: float) -> tuple[list[Command], Works]:
        """The air must have the commands before anybody hears of the works."""
        world, installer, commands = self._world, self._installer, list[Command]()
        running_epoch = self._running_epoch = max(self._running_epoch, running_epoch)
        for epoch in stored.epochs if stored is not self._stored else ():
            installer.hear_stored(epoch, stored.orders)
        if (goal := stored.orders.goal_in(world.mesh)) is not world.mesh:
            commands += self._take(Action("apply", mesh=goal))
        self._stored = stored
        commands += self._roofs.growth()
        for action in installer.works_due(running_epoch, now_s, is_current=False):
            commands += self._take(action)
        commands += self._roofs.growth()
        first, last = stored.epochs or (0, -1)
        return commands, Works(
            self.show,
            self._cluster.head_ends,
            self._cluster.groups,
            self._founders,
            dict(self._roofs.sites),
            {group: dict(ports) for group, ports in self._roofs.viewer_ports.items()},
            frozenset(r for r in stored.orders.mesh_in(world.mesh).retired if world.relays[r] is State.DEAD),
            is_current=0 < running_epoch <= last + 1,
            has_aired=running_epoch >= first,
        )

    def _take(self, action: Action) -> list[Command]:
        known = len(self._world.relays)
        self._world.apply(action)
        if action.mesh:
            self._roofs.place(known)
        if action.do == "restart":
            self._roofs.issue(action.relays)
        return on_the_links(action)


async def run_deputy_conductor(
    cluster: Cluster, mesh: Mesh, hub_index: int, kept: RestartMemory[Stored]
) -> None:
    """Together with its deputy."""
    await _DeputyConductor(cluster, mesh, hub_index, kept).run()


class _DeputyConductor:
    def __init__(self, cluster: Cluster, mesh: Mesh, hub_index: int, kept: RestartMemory[Stored]) -> None:
        self._cluster, self._mesh, self._kept = cluster, mesh, kept
        self._deputy = Deputy(cluster, mesh, hub_index, self._admit)
        self._stored = kept.load() or Stored()
        self._ledger = Ledger(hub_index, self._stored.run_id, self._stored.orders)
        self._readers: set[Channel[None]] = set()

    async def run(self) -> None:
        await first_of(self._deputy.run(), self._read_each_run(), self._keep_the_ledger())

    async def _admit(self, name: str, connection: socket.socket) -> None:
        await (line := Channel[None](None, lambda _: None)).open(connection)
        if name == LEDGER:
            line.send(self._ledger)
            self._readers.add(line)
        else:
            for sighting in self._stored.commits:
                line.send(sighting)
        await line.until_closed()
        self._readers.discard(line)

    async def _read_each_run(self) -> None:
        """Afresh, since the next may have another store."""

        async def until_another_than(run_id: str) -> None:
            while self._deputy.hub_index.run_id in ("", run_id):
                await asyncio.sleep(BEAT_S)

        while True:
            await until_another_than("")
            await first_of(self._read(run_id := self._deputy.hub_index.run_id), until_another_than(run_id))

    async def _read(self, run_id: str) -> None:
        async with aclosing(sightings(self._cluster)) as seen:
            async for sighting in seen:
                if sighting.entry.run_id == run_id:
                    self._keep(sighting)

    def _keep(self, sighting: Sighting) -> None:
        """Only new orders go to the disk, which a controller may share."""
        run_id, epoch = sighting.entry.run_id, sighting.entry.epoch
        known = self._stored_in(run_id)
        first, last = known.epochs or (epoch, 0)
        if epoch > last:
            orders, on_air = sighting.entry.commit().orders, self._deputy.hub_index.oldest_epoch(run_id)
            is_news = orders != known.orders
            commits = (*(each for each in known.commits if each.entry.epoch + 1 >= on_air), sighting)
            self._stored = Stored(
                run_id, orders, (epoch if is_news else first, epoch), commits[-KEPT_EPOCHS:]
            )
            self._kept.save(self._stored, to_disk=is_news)

    def _stored_in(self, run_id: str) -> Stored:
        return self._stored if self._stored.run_id == run_id else Stored(run_id)

    async def _keep_the_ledger(self) -> None:
        founders = await asyncio.to_thread(
            lambda: install(self._mesh, spares_masts=self._cluster.spares_masts).packed_sites()
        )
        hub_index, agreement, roof_supervisor = (
            self._deputy.hub_index,
            self._cluster.agreement(self._mesh),
            None,
        )
        while True:
            stored, works = self._stored, None
            if (show := self._deputy.show()) and show.agreement == agreement:
                if not roof_supervisor or roof_supervisor.show.hub_term != show.hub_term:
                    roof_supervisor = RoofSupervisor(self._cluster, self._mesh, show, founders)
                stored = self._stored_in(show.hub_term.run_id)
                commands, works = roof_supervisor.look(stored, hub_index.running_epoch, time.monotonic())
                if commands:
                    self._deputy.command(commands)
            if (ledger := Ledger(hub_index.number, stored.run_id, stored.orders, works)) != self._ledger:
                self._ledger, data = ledger, packed(ledger)
                for line in self._readers:
                    line.send_packed(data)
            await asyncio.sleep(BEAT_S)
