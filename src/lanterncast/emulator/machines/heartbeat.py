"""Telling a machine that is cut off, in either direction, from one whose processes are slow or hung.

An empty message is sent at every beat, and that machine's kernel acknowledges it however busy it is. The
launchers' beats test only the paths to the air's machine, and also pass as datagrams. So a shard holds a line
from the keeper of its relays in this way, and the hub each far shard's connection.

The keeper also says on its line which relays are stopped.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

from lanterncast.emulator.machines.keeper_messages import BEAT_S, SILENT_BEATS
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel, framed

HEARTBEAT = "heartbeat"


class Heartbeat:
    def __init__(self) -> None:
        self.heard = False
        """Set it when anything comes from that machine. Each beat clears it."""
        self._acknowledged: dict[Channel[Any], int | None] = {}

    async def admit(self, connection: socket.socket, on_stopped: Callable[[frozenset[int]], None]) -> None:
        """The shard's end of `keep_heartbeat`."""
        await (line := Channel[frozenset[int]](frozenset[int], on_stopped)).open(connection)
        await self.hold(line)

    async def hold(self, line: Channel[Any]) -> None:
        """Until it closes."""
        self._acknowledged[line] = line.acknowledged_bytes
        await line.until_closed()
        del self._acknowledged[line]

    async def until_whole(self) -> None:
        self.heard = False
        while not await self._beat():
            pass

    async def until_cut(self, matters: Callable[[], bool] = lambda: True) -> None:
        """Counts its own steps, so that time for which this process was held up counts against nobody."""
        missed_beats = 0
        while missed_beats < SILENT_BEATS:
            missed_beats = missed_beats + 1 if not await self._beat() and matters() else 0

    async def _beat(self) -> bool:
        """Whether there was any sign of the other machine."""
        for line in self._acknowledged:
            line.send_packed(framed(b""))
        await asyncio.sleep(BEAT_S)
        answered, self.heard = self.heard, False
        for line, before in self._acknowledged.items():
            now = self._acknowledged[line] = line.acknowledged_bytes
            answered |= line.is_open and (now is None or now != before)
        return answered


async def keep_heartbeat(cluster: Cluster, group: int, stopped: Callable[[], frozenset[int]]) -> None:
    """For the keeper of a group's relays. Never returns."""

    async def tell_changes(line: Channel[None]) -> None:
        told = None
        while True:
            if (now := stopped()) != told:
                line.send(told := now)
            await asyncio.sleep(BEAT_S)

    place = cluster.groups[group]
    while True:
        line = Channel[None](None, lambda _: None)
        await line.open(
            await dial(place.shard, cluster.secret, HEARTBEAT, near=place.host == place.shard.host)
        )
        await first_of(line.until_closed(), tell_changes(line))
        await asyncio.sleep(REDIAL_S)
