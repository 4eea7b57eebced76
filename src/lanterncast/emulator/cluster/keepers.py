"""The conductor's end of its lines to the keepers."""

import asyncio
import socket
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from lanterncast.emulator.machines.keeper_messages import FromKeeper, Roster, Taken, ToKeeper, Welcome
from lanterncast.nodes.hosting.roles import Role, roles_of
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import DEAD_PEER_S, REDIAL_S
from lanterncast.protocol.net.reporting import Scripted
from lanterncast.protocol.net.transport import Channel, packed

GATHER_S = 0.05
"""Scripted viewers that follow others within this time go to their keeper together, at its end. A large
city has a thousand changes a second, and after each write the conductor must wait for the page's thread."""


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
        self._processes: dict[Role, str] = {}
        self._heard = Counter[Role]()
        self._welcome: Welcome | None = None
        self._gathered: dict[Channel[FromKeeper], bytearray] = {}

    @property
    def absent(self) -> list[Role]:
        return [role for role in self._roles.values() if role not in self._channels]

    def welcome(self, welcome: Welcome) -> None:
        """Asks every keeper, now and from now on, for its roster."""
        self._welcome = welcome
        self.send_all(welcome)

    def send(self, role: Role, message: ToKeeper) -> None:
        if not (channel := self._channels.get(role)):
            return
        if not isinstance(message, Scripted):
            self._send_gathered(channel)
            channel.send(message)
        elif channel in self._gathered:
            self._gathered[channel] += packed(message)
        else:
            channel.send(message)
            self._gather(channel)

    def send_all(self, message: ToKeeper) -> None:
        for role in self._channels:
            self.send(role, message)

    def _gather(self, channel: Channel[FromKeeper]) -> None:
        def end() -> None:
            if self._send_gathered(channel):
                self._gather(channel)
            else:
                del self._gathered[channel]

        self._gathered[channel] = bytearray()
        asyncio.get_running_loop().call_later(GATHER_S, end)

    def _send_gathered(self, channel: Channel[FromKeeper]) -> bool:
        """Returns whether there was anything."""
        if data := bytes(self._gathered.get(channel, b"")):
            self._gathered[channel].clear()
            channel.send_packed(data)
        return bool(data)

    def hang_up(self, role: Role) -> None:
        """A keeper that still runs will dial again."""
        if channel := self._channels.pop(role, None):
            channel.close()
            if self._welcome:
                self._on_lost(role)

    async def until_all_left(self) -> None:
        await asyncio.gather(*(channel.until_closed() for channel in self._channels.values()))

    async def admit(self, name: str, connection: socket.socket) -> None:
        name, _, process = name.partition(" ")
        if name not in self._roles:
            connection.close()
            return
        role = self._roles[name]

        def hear(message: FromKeeper) -> None:
            if self._channels.get(role) is channel:
                self._heard[role] = message.told if isinstance(message, Roster) else self._heard[role] + 1
                self._on_message(role, message)

        channel = Channel[FromKeeper](FromKeeper, hear)
        await channel.open(connection)
        if not await self._comes_free(role, process):
            channel.send(Taken())
            await channel.until_closed()
            return
        self.hang_up(role)
        if self._processes.get(role) != process:
            self._processes[role], self._heard[role] = process, 0
        self._channels[role] = channel
        if self._welcome:
            channel.send(replace(self._welcome, heard=self._heard[role]))
        await channel.until_closed()
        if self._channels.get(role) is channel:
            self.hang_up(role)

    async def _comes_free(self, role: Role, process: str) -> bool:
        """The line to a keeper that has died closes by itself, so one that stays open is not taken over."""
        for _ in range(round(2 * DEAD_PEER_S / REDIAL_S)):
            if role not in self._channels or self._processes[role] == process:
                return True
            await asyncio.sleep(REDIAL_S)
        return False
