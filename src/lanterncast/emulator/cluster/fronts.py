"""The conductor's end of its lines to the front ports: the air's own, and one on each relay machine."""

import asyncio
import socket
from collections.abc import Callable

from lanterncast.protocol.net.transport import Channel, packed
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.operator.run import RunView

LOOK_S = 0.05


class Fronts:
    def __init__(self, run: RunView, mesh_is_stored: Callable[[], bool]) -> None:
        self.port: int | None = None
        """Of the air's own, once that listens."""
        self._run, self._mesh_is_stored = run, mesh_is_stored
        self._channels: set[Channel[None]] = set()
        self._told = b""
        self._stale = asyncio.Event()

    def look_again(self) -> None:
        """The ways to the relays may have changed."""
        self._stale.set()

    async def admit(self, port: str, connection: socket.socket) -> None:
        channel = Channel[None](None, lambda _: None)
        await channel.open(connection)
        channel.send_packed(self._told)
        self._channels.add(channel)
        if port.isdecimal():
            self.port = int(port)
        await channel.until_closed()
        self._channels.discard(channel)

    async def keep_told(self) -> None:
        while await self._stale.wait():
            self._stale.clear()
            if (ways := packed(Ways.of(self._run, is_stored=self._mesh_is_stored()))) != self._told:
                self._told = ways
                for channel in self._channels:
                    channel.send_packed(ways)
            await asyncio.sleep(LOOK_S)
