"""A hub in waiting on a shard's machine. It keeps the air going while the air's own machine is away.

It stands in for the conductor only so far as to keep each radio on while its relay answers, and to say
which nodes hang. Keepers restart those by themselves, and its deputy's conductor (`faults.deputy_conductor`)
tells them what should run. It records nothing, and plays no scenario.

In the recorder's place it has a copy of every district beside it, so that no frame waits for its borders to
cross the network.
"""

import asyncio
import gc
import logging
import socket
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.air.hub import Hub
from lanterncast.emulator.air.record_line import COPY_LAG_FRAMES
from lanterncast.emulator.air.replica import Replica
from lanterncast.model.districts import districts_of
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.store.peers import READER
from lanterncast.nodes.hosting.machine import usable_cores
from lanterncast.nodes.hosting.restarts import BackOff
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import listen, serve
from lanterncast.protocol.net.hub_voting import BEAT_S, VOTER, hub_addresses
from lanterncast.protocol.net.inquiries import INQUIRER, Show
from lanterncast.protocol.net.ledger import LEDGER
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel
from lanterncast.system.durable import FOREVER

REBIND_S = 5
_REPORT_EVERY_FRAMES = COPY_LAG_FRAMES // 10

log = logging.getLogger(__name__)


def hubs_beside(cluster: Cluster, shards: Collection[int]) -> list[int]:
    """Each deputy goes with the first shard of its machine."""
    hosts = [group.shard.host for group in cluster.groups]
    return [
        n for n, hub_index in enumerate(hub_addresses(cluster)) if n and hosts.index(hub_index.host) in shards
    ]


async def run_copy(cluster: Cluster, mesh: Mesh, number: int) -> None:
    """It rests on its line until its deputy takes over."""
    host, spread, back_off = (
        hub_addresses(cluster)[number].host,
        ThreadPoolExecutor(usable_cores()).map,
        BackOff(),
    )
    beside = replace(cluster, hub=replace(cluster.hub, host=host))
    while True:
        await _Copy(mesh, [], spread).follow(beside, air.COPY, host)
        gc.collect()
        await asyncio.sleep(back_off.next_wait_s())


class _Copy(Replica):
    def restored(self) -> None:
        log.info("this machine now plays a copy of every district")

    def played(self) -> None:
        if self.air.frame % _REPORT_EVERY_FRAMES == 0:
            self.hub.send(air.Recorded(self.air.frame, 0, 0))


class Deputy:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        number: int,
        admit_reader: Callable[[str, socket.socket], Awaitable[None]],
    ) -> None:
        """`admit_reader` serves those who follow its ledger, or ask what it has read in the store."""
        self.hub_index = hub_index = HubCandidate(cluster, number)
        self._cluster, self._mesh, self._admit_reader = cluster, mesh, admit_reader
        self._hub: Hub | None = None
        self._steward = _Steward(cluster, mesh, hub_index)
        self._over = asyncio.Event()

    async def run(self) -> None:
        districts_of(self._mesh)  # So that no takeover waits for it.
        address = hub_addresses(self._cluster)[self.hub_index.number]
        await first_of(self._serve(address), self.hub_index.run(), self._stand_by())

    def command(self, commands: list[air.Command]) -> None:
        self._steward.command(commands)

    async def _serve(self, address: Address) -> None:
        warned = False
        while True:
            try:
                await serve(listen(address), self._cluster.secret, self._welcome)
            except UserError as error:
                if not warned:
                    log.warning("%s; until it can, this machine cannot stand in for the air's", error)
                warned = True
                await asyncio.sleep(REBIND_S)

    async def _welcome(self, name: str, connection: socket.socket) -> None:
        role, _, voter = name.partition(" ")
        if role == VOTER:
            await self.hub_index.admit(voter, connection)
        elif name == INQUIRER:
            await self.hub_index.answer(connection, self.show())
        elif name in (LEDGER, READER):
            await self._admit_reader(name, connection)
        elif name == air.COPY:
            while not (self._hub and self._hub.has_begun):
                await asyncio.sleep(BEAT_S)
            await first_of(self._hub.welcome(name, connection), self._over.wait())
        elif self._hub:
            await first_of(self._hub.welcome(name, connection), self._over.wait())
        else:
            connection.close()

    def show(self) -> Show | None:
        if self._hub and self._hub.has_begun and self.hub_index.hub_term:
            hung = frozenset(self._hub.followers.stalled | {f"relay {r}" for r in self._steward.stalled})
            physics = self._hub.physics
            return Show(
                self.hub_index.hub_term, physics.agreement, physics.delay_s, self.hub_index.heard, hung
            )
        return None

    async def _stand_by(self) -> None:
        hub_index = self.hub_index
        while hub_term := await hub_index.until_elected():
            log.warning("the air's hub is lost, so this machine keeps the air going, unrecorded")
            cluster = replace(self._cluster, run_id=hub_term.run_id)
            unknown = air.Physics(hub_term.run_id, self._mesh.digest, 0, 0, 0)
            self._hub, self._over = (
                Hub(cluster, self._mesh, unknown, hub_index, hub_term.term),
                asyncio.Event(),
            )
            hub_index.claim(hub_term)
            self._steward = _Steward(cluster, self._mesh, hub_index)
            steward = self._steward.conduct(self._hub)
            await first_of(self._hub.run(), steward, hub_index.deposed.wait(), hub_index.until_elected())
            log.info("another hub has taken the air over")
            self._hub = None
            self._over.set()
            hub_index.claim(None)


class _Steward:
    def __init__(self, cluster: Cluster, mesh: Mesh, hub_index: HubCandidate) -> None:
        self._cluster, self._mesh, self._hub_index = cluster, mesh, hub_index
        self._line = Channel[air.ToConductor](air.ToConductor, self._hear)
        self.stalled: set[int] = set()
        self._growth: list[air.Command] = []
        self._links: list[air.Command] = []
        """With the last growth, all that an air lacks if it has begun again, or had no shard to take them."""

    async def conduct(self, hub: Hub) -> None:
        ours, theirs = socket.socketpair()
        await self._line.open(ours)
        self._line.send(air.Recall())
        self._line.send(air.Allow(FOREVER))
        await first_of(hub.welcome(air.CONDUCTOR_AGAIN, theirs), self._line.until_closed(), self._watch())

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(BEAT_S)
            for shard in range(len(self._cluster.groups)):
                if not self._hub_index.hears(f"shard {shard}"):
                    self._line.send(air.Leave(shard, if_joined=True))

    def _hear(self, message: air.ToConductor) -> None:
        if isinstance(message, air.RadioNews):
            (self.stalled.add if message.news == "stalled" else self.stalled.discard)(message.relay)
        match message:
            case air.ShardNews(_, "joined") if self._growth or self._links:
                self._line.send(air.Apply([*self._growth, *self._links], (), (), ()))
            case air.ShardNews(shard, "left" | "stalled"):
                self.command([air.Desert(self._cluster.relays_of(shard, len(self._mesh.relays)))])
            case air.RadioNews(relay, life, "attached" | "answering"):
                self.command([air.Switch(relay, "boot", life)])
            case air.RadioNews(relay):
                self.command([air.Switch(relay, "silence")])

    def command(self, commands: list[air.Command]) -> None:
        self._growth = [each for each in commands if isinstance(each, air.Grow)] or self._growth
        self._links += (each for each in commands if isinstance(each, air.Cut | air.Loss))
        self._line.send(air.Apply(commands, (), (), ()))
