"""The conductor's line to the hub. It remembers all that a new hub needs from this end (`air.takeover`).

Invariant: each `Apply` comes into force once, in its order, and each `Weather` in its frame, however often
the hub dies.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from lanterncast.emulator.air import air_messages as air
from lanterncast.model.errors import UserError
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.ticks import Pictures
from lanterncast.protocol.net.transport import Channel

TAKEOVER_S = 10
"""After so long, a new run would serve viewers better."""
_KEPT_APPLIES = 256
_KEPT_WEATHER = 512
"""Frames with any. It is more than the replicas may be behind, and the forecast ahead."""


class HubLine:
    def __init__(self, cluster: Cluster, on_message: Callable[[air.ToConductor], None]) -> None:
        self.deposed: air.Deposed | None = None
        self._cluster, self._on_message = cluster, on_message
        self._channel: Channel[air.ToConductor] | None = None
        self._began: air.Began | None = None
        self._applied = 0
        self._in_force = deque(air.Recall().in_force, maxlen=_KEPT_APPLIES)
        self._applies: deque[air.Apply] = deque()
        self._weather = deque[air.Weather](maxlen=_KEPT_WEATHER)
        self._allow = air.Allow(0)
        self._shards: set[int] = set()
        self._leaving: set[int] = set()
        self._pictures: dict[int, int] = {}

    @property
    def is_open(self) -> bool:
        return self._channel is not None and self._channel.is_open

    async def open(self, *, joins: bool = False) -> None:
        """`joins`: the air is running already, under another hub."""
        name = air.CONDUCTOR_AGAIN if joins or self._began else air.CONDUCTOR
        channel = Channel[air.ToConductor](air.ToConductor, self._hear)
        await channel.open(await dial(self._cluster.hub, self._cluster.secret, name, near=True))
        self._channel = channel
        if name == air.CONDUCTOR_AGAIN:
            shards = sorted(self._shards)
            recall = air.Recall(self._began, self._applied, list(self._in_force), shards, self._pictures)
            leaves = map(air.Leave, self._leaving)
            for message in (recall, *self._applies, *self._weather, *leaves, self._allow):
                channel.send(message)

    async def keep_open(self) -> None:
        """Never returns. Raises if the hub dies before the first frame, or no other takes over in time."""
        lost_at, deadline_s = None, 0.0
        while True:
            await asyncio.sleep(REDIAL_S)
            is_lost = self._channel is not None and not self.is_open
            if is_lost and self._began is not lost_at:
                lost_at, deadline_s = self._began, time.monotonic() + TAKEOVER_S
            if (is_lost or lost_at) and self._began is lost_at and time.monotonic() > deadline_s:
                self.close()
                raise UserError(
                    "the air's hub has died and no other could take over, so the run cannot go on"
                )
            if is_lost:
                await first_of(self.open(), asyncio.sleep(deadline_s - time.monotonic()))

    def send(self, message: air.FromConductor) -> None:
        match message:
            case air.Apply():
                self._applies.append(message)
            case air.Weather():
                self._weather.append(message)
            case air.Allow():
                self._allow = message
            case air.Leave(shard) if shard in self._shards:
                self._leaving.add(shard)
        if self._channel:
            self._channel.send(message)

    def close(self) -> None:
        if self._channel:
            self._channel.close()

    def _hear(self, message: air.ToConductor) -> None:
        match message:
            case air.Began():
                self._began, self._applied = message, self._applied + message.applied
                for _ in range(message.applied):
                    self._in_force.append(self._applies.popleft())
            case air.ShardNews(shard, "joined"):
                self._shards.add(shard)
            case air.ShardNews(shard):
                self._shards.discard(shard)
                self._leaving.discard(shard)
            case air.Deposed():
                self.deposed = message
            case Pictures():
                self._pictures[message.process] = message.number
        self._on_message(message)
