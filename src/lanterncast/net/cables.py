"""The cables between the head-end, the gateways and the controllers.

Gateways dial the head-end and every controller; a controller dials the head-end and those numbered below
it. A message for a peer that is away, or too far behind, is dropped: the protocol sends it again.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Literal

from lanterncast.net.config import Address, Cluster
from lanterncast.net.connections import REDIAL_S, dial, listen, serve
from lanterncast.net.transport import Channel, packed
from lanterncast.wire.cable import Message

MAX_BACKLOG_BYTES = 256 << 10
HEAD_END = "head-end"

Role = Literal["head-end", "controller", "gateway"]


class Cables:
    def __init__(
        self, cluster: Cluster, role: Role, index: int, on_message: Callable[[Message], None]
    ) -> None:
        self.isolated = False
        """While set, nothing goes in or out."""
        self._cluster = cluster
        self._role = role
        self._index = index
        self._on_message = on_message
        self._peers: dict[str, Channel[Message]] = {}

    async def run(self) -> None:
        """Keeps every cable of this node connected, until cancelled."""
        cluster = self._cluster
        dialled = {f"controller {index}": place.cable for index, place in enumerate(cluster.controllers)}
        listener = None
        if self._role == HEAD_END:
            listener, dialled = listen(cluster.head_end), {}
        else:
            if self._role == "controller":
                listener = listen(cluster.controllers[self._index].cable)
                dialled = dict(list(dialled.items())[: self._index])
            dialled[f"{HEAD_END} 0"] = cluster.head_end
        async with asyncio.TaskGroup() as tasks:
            if listener:
                tasks.create_task(serve(listener, cluster.secret, self._admit))
            for name, address in dialled.items():
                tasks.create_task(self._keep_dialling(name, address))

    def send(self, role: Role, message: Message) -> None:
        """To every connected peer that has this role."""
        if self.isolated:
            return
        data = packed(message)
        for name, channel in self._peers.items():
            if name.startswith(role) and channel.unsent_bytes < MAX_BACKLOG_BYTES:
                channel.send_packed(data)

    async def _keep_dialling(self, name: str, address: Address) -> None:
        own_name = self._cluster.caller_name(f"{self._role} {self._index}")
        while True:
            await self._carry(name, await dial(address, self._cluster.secret, own_name))
            await asyncio.sleep(REDIAL_S)  # A dying peer's port can outlast its connections.

    async def _admit(self, caller_name: str, connection: socket.socket) -> None:
        if name := self._cluster.name_in_run(caller_name):
            await self._carry(name, connection)
        else:
            connection.close()

    async def _carry(self, name: str, connection: socket.socket) -> None:
        channel = Channel[Message](Message, self._receive)
        await channel.open(connection)
        if name in self._peers:
            self._peers[name].close()
        self._peers[name] = channel
        await channel.until_closed()
        if self._peers.get(name) is channel:
            del self._peers[name]

    def _receive(self, message: Message) -> None:
        if not self.isolated:
            self._on_message(message)
