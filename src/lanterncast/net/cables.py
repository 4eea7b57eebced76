"""The cables between the head-ends, the controllers and the gateways.

Each node dials those that come before it in that order, and by number, except that gateways have no cables
to each other. A message for a peer that is away, or too far behind, is dropped: the protocol sends it again.
"""

import asyncio
import socket
from collections.abc import Callable
from functools import partial
from itertools import takewhile

from lanterncast.net.braid import Braid
from lanterncast.net.config import Address, Cluster
from lanterncast.net.connections import REDIAL_S, dial, listen, serve
from lanterncast.net.reporting import Cabled, tell_conductor
from lanterncast.net.transport import Channel, packed
from lanterncast.wire.cable import CONTROLLER, GATEWAY, HEAD_END, Message, is_among

MAX_BACKLOG_BYTES = 256 << 10


class Cables:
    def __init__(
        self, cluster: Cluster, kind: str, index: int, on_message: Callable[[Message], None]
    ) -> None:
        self.isolated = False
        """While set, nothing goes in or out."""
        self.cut: frozenset[str] = frozenset()
        """The same for these peers, or kinds of peer."""
        self._cluster = cluster
        self._name = f"{kind} {index}"
        self._on_message = on_message
        self._peers: dict[str, Channel[Message]] = {}

    async def run(self) -> None:
        """Keeps every cable of this node connected, until cancelled."""
        cluster = self._cluster
        self._tell_peers()
        places = {f"{HEAD_END} {seat}": address for seat, address in enumerate(cluster.head_ends)}
        places |= {f"{CONTROLLER} {index}": place.cable for index, place in enumerate(cluster.controllers)}
        dialled = dict(takewhile(lambda place: place[0] != self._name, places.items()))
        listener = listen(places[self._name]) if self._name in places else None
        async with asyncio.TaskGroup() as tasks:
            if listener:
                tasks.create_task(serve(listener, cluster.secret, self._admit))
            for name, address in dialled.items():
                tasks.create_task(self._keep_dialling(name, address))

    def send(self, to: str, message: Message) -> None:
        """To the peer of that name, or to every connected peer of that kind."""
        if self.isolated:
            return
        data = packed(message)
        for name, channel in self._peers.items():
            wanted = is_among(name, (to,)) and not is_among(name, self.cut)
            if wanted and channel.unsent_bytes < MAX_BACKLOG_BYTES:
                channel.send_packed(data)

    async def _keep_dialling(self, name: str, address: Address) -> None:
        own_name = self._cluster.caller_name(self._name)
        while True:
            await self._carry(name, await dial(address, self._cluster.secret, own_name))
            await asyncio.sleep(REDIAL_S)  # A dying peer's port can outlast its connections.

    async def _admit(self, caller_name: str, connection: socket.socket) -> None:
        if name := self._cluster.name_in_run(caller_name):
            await self._carry(name, connection)
        else:
            connection.close()

    async def _carry(self, name: str, connection: socket.socket) -> None:
        channel = Braid[Message](Message, partial(self._receive, name))
        await channel.open(connection)
        if name in self._peers:
            self._peers[name].close()
        self._peers[name] = channel
        self._tell_peers()
        await channel.until_closed()
        if self._peers.get(name) is channel:
            del self._peers[name]
            self._tell_peers()

    def _tell_peers(self) -> None:
        if not self._name.startswith(GATEWAY):
            tell_conductor(Cabled(frozenset(self._peers)))

    def _receive(self, name: str, message: Message) -> None:
        if not (self.isolated or is_among(name, self.cut)):
            self._on_message(message)
