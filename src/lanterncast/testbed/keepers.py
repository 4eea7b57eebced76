"""The conductor's end of its lines to the keepers."""

import asyncio
import socket
from collections.abc import Callable

from lanterncast.net.config import Cluster
from lanterncast.net.transport import Channel
from lanterncast.testbed.keeper_messages import FromKeeper, ToKeeper, Welcome
from lanterncast.testbed.roles import Role, roles_of


class Keepers:
    def __init__(
        self,
        cluster: Cluster,
        on_message: Callable[[Role, FromKeeper], None],
        on_lost: Callable[[Role], None],
    ) -> None:
        self._roles = {str(role): role for role in roles_of(cluster) if role.kind != "shard"}
        self._on_message, self._on_lost = on_message, on_lost
        self._channels: dict[Role, Channel[FromKeeper]] = {}
        self._welcome: Welcome | None = None

    @property
    def absent(self) -> list[Role]:
        return [role for role in self._roles.values() if role not in self._channels]

    def welcome(self, welcome: Welcome) -> None:
        """Lets every keeper, now and from now on, start its nodes."""
        self._welcome = welcome
        self.send_all(welcome)

    def send(self, role: Role, message: ToKeeper) -> None:
        if role in self._channels:
            self._channels[role].send(message)

    def send_all(self, message: ToKeeper) -> None:
        for channel in self._channels.values():
            channel.send(message)

    async def until_all_left(self) -> None:
        await asyncio.gather(*(channel.until_closed() for channel in self._channels.values()))

    async def admit(self, name: str, connection: socket.socket) -> None:
        if name not in self._roles:
            connection.close()
            return
        role = self._roles[name]
        channel = Channel[FromKeeper](FromKeeper, lambda message: self._on_message(role, message))
        await channel.open(connection)
        if role in self._channels:
            self._channels[role].close()
        self._channels[role] = channel
        if self._welcome:
            channel.send(self._welcome)
        await channel.until_closed()
        if self._channels.get(role) is channel:
            del self._channels[role]
            if self._welcome:
                self._on_lost(role)
