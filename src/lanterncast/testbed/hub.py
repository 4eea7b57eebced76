"""The air's hub: it counts frames, paces them, and keeps every replica of the air in step.

Every replica gets the same batches and commands in the same order, so all compute the same physics. A frame
begins only when its wall-clock time has come, every shard has answered for the frame before, the conductor
allows it, and nobody who follows the air is too far behind. A shard or head-end that stops answering is left
behind, and reported.
"""

import asyncio
import socket
import time
from collections.abc import Callable

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.net.cables import HEAD_END
from lanterncast.net.config import Cluster
from lanterncast.net.connections import listen, serve
from lanterncast.net.processes import first_of
from lanterncast.net.ticks import Pictures, Tick
from lanterncast.net.transport import Channel, packed
from lanterncast.testbed import air_messages as air

HEAD_END_LAG_FRAMES = 5
RECORDER_LAG_FRAMES = 100
STALL_S = 6
"""Longer than a shard waits for a relay."""
MAX_DEBT_S = 0.5
"""How much of a hiccup is caught up afterwards."""
CATCH_UP_SPEED = 2
MAX_UNSENT_TICK_BYTES = 4096

_PATIENCE_STEP_S = 0.25


async def run_hub(cluster: Cluster, mesh: Mesh, physics: air.Physics) -> None:
    hub = Hub(cluster, mesh, physics)
    await first_of(serve(listen(cluster.hub), cluster.secret, hub.welcome), hub.run())


class Hub:
    def __init__(self, cluster: Cluster, mesh: Mesh, physics: air.Physics) -> None:
        self._cluster, self._mesh, self._physics = cluster, mesh, physics
        self._frame_s = mesh.radio.frame_ms / 1000
        self._frame = 0
        self._changed = asyncio.Event()
        self._joined: set[str] = set()
        self._released = self._started = self._halting = False

        self._shards: dict[int, Channel[air.FromShard]] = {}
        self._batches: dict[int, bytes] = {}
        self._recorder = Channel[air.Recorded](air.Recorded, self._hear_recorder)
        self._recorded = air.Recorded(0, 0, 0)

        self._conductor = Channel[air.FromConductor](air.FromConductor, self._hear_conductor)
        self._allowed_frame = 0
        self._applies: list[air.Apply] = []
        self._isolated: tuple[int, ...] = ()

        self._ticked: dict[str, Channel[int | Pictures]] = {}
        self._head_end_frame: int | None = None
        """The last that it has finished; None unless the air may wait for it."""
        self._head_end_live = True
        self._head_end_stalled = False

    async def run(self) -> None:
        while not (self._halting or self._may_start()):
            self._tick()
            await asyncio.sleep(self._frame_s)
        self._started = True
        due_s = time.monotonic()
        batch = b""
        while not self._halting:
            began_s = time.monotonic()
            self._begin(batch, began_s)
            batch = await self._gather()
            await self._let_followers_catch_up()
            due_s = max(due_s, began_s - MAX_DEBT_S) + self._frame_s
            await asyncio.sleep(max(due_s, began_s + self._frame_s / CATCH_UP_SPEED) - time.monotonic())
            self._frame += 1
        await self._halt(batch)

    async def welcome(self, name: str, connection: socket.socket) -> None:
        role, _, number = name.partition(" ")
        if role == "shard" and number.isdecimal():
            await self._serve_shard(int(number), connection)
        elif name in (air.RECORDER, air.CONDUCTOR) and name in self._joined:
            connection.close()
        elif name == air.RECORDER:
            self._joined.add(name)
            await self._recorder.open(connection)
            self._recorder.send(self._physics)
            await self._recorder.until_closed()
        elif name == air.CONDUCTOR:
            self._joined.add(name)
            await self._conductor.open(connection)
            await self._conductor.until_closed()
            self._halting = True
        else:
            await self._serve_ticks(name, connection)
        self._changed.set()

    def _may_start(self) -> bool:
        return (
            self._released
            and len(self._shards) == len(self._cluster.groups)
            and self._recorder.is_open
            and (self._head_end_frame is not None or not self._head_end_live)
        )

    def _begin(self, batch: bytes, wall_s: float) -> None:
        applies, self._applies = self._applies, []
        commands = [command for apply in applies for command in apply.commands]
        advance = packed(air.Advance(self._frame, batch, commands))
        if applies:
            # Not before: the conductor wakes a paused head-end only once this frame has begun.
            self._head_end_live = applies[-1].head_end_live
        self._batches.clear()
        for shard in self._shards.values():
            shard.send_packed(advance)
        self._tick()
        self._recorder.send_packed(advance)
        self._conductor.send(air.Began(self._frame, wall_s, len(applies), self._recorded))

    def _tick(self) -> None:
        tick = packed(Tick(self._frame, self._isolated))
        for name, channel in self._ticked.items():
            paused = name == HEAD_END and not (self._head_end_live or self._head_end_stalled)
            if not paused and channel.unsent_bytes < MAX_UNSENT_TICK_BYTES:
                channel.send_packed(tick)

    async def _gather(self) -> bytes:
        if not await self._within(STALL_S, lambda: self._batches.keys() >= self._shards.keys()):
            for shard in self._shards.keys() - self._batches.keys():
                self._shards[shard].close()
        return b"".join(self._batches[shard] for shard in sorted(self._batches))

    async def _let_followers_catch_up(self) -> None:
        if not await self._within(STALL_S, self._head_end_keeps_up):
            self._head_end_frame, self._head_end_stalled = None, True
            self._conductor.send(air.HeadEndNews(stalled=True))
        while not await self._within(STALL_S, self._record_keeps_up):
            pass
        if not self._recorder.is_open:
            raise UserError("the recorder has died, so the record would be incomplete")

    def _head_end_keeps_up(self) -> bool:
        done = self._head_end_frame
        return done is None or not self._head_end_live or self._frame - done < HEAD_END_LAG_FRAMES

    def _record_keeps_up(self) -> bool:
        return (
            self._halting
            or not self._recorder.is_open
            or self._frame < min(self._recorded.frame + RECORDER_LAG_FRAMES, self._allowed_frame)
        )

    async def _within(self, seconds: float, holds: Callable[[], bool]) -> bool:
        """Counts short steps, so that time for which the hub itself was stopped counts against nobody."""
        steps = seconds / _PATIENCE_STEP_S
        while not holds():
            if steps <= 0:
                return False
            self._changed.clear()
            try:
                async with asyncio.timeout(_PATIENCE_STEP_S):
                    await self._changed.wait()
            except TimeoutError:
                steps -= 1
        return True

    async def _halt(self, batch: bytes) -> None:
        if self._frame:
            self._recorder.send(air.Advance(self._frame, batch, []))
        self._recorder.send(air.Halt())
        while not await self._within(STALL_S, lambda: not self._recorder.is_open):
            pass
        self._conductor.send(air.Halt())
        await self._conductor.until_closed()

    async def _serve_shard(self, shard: int, connection: socket.socket) -> None:
        def hear(message: air.FromShard) -> None:
            if isinstance(message, air.RadioNews):
                self._conductor.send(message)
            elif message.frame == self._frame:
                self._batches[shard] = message.orders
                if len(self._batches) >= len(self._shards):
                    self._changed.set()

        if self._started or shard in self._shards or shard >= len(self._cluster.groups):
            connection.close()
            return
        channel = Channel(air.FromShard, hear)
        await channel.open(connection)
        channel.send(self._physics)
        self._shards[shard] = channel
        await channel.until_closed()
        del self._shards[shard]
        relays = self._cluster.relays_of(shard, len(self._mesh.relays))
        self._conductor.send(air.RadioNews(tuple(relays), "lost"))

    async def _serve_ticks(self, name: str, connection: socket.socket) -> None:
        hear = self._hear_head_end if name == HEAD_END else lambda _: None
        channel = Channel[int | Pictures](int | Pictures, hear)
        await channel.open(connection)
        if name in self._ticked:
            self._ticked[name].close()
        self._ticked[name] = channel
        await channel.until_closed()
        if self._ticked.get(name) is channel:
            del self._ticked[name]
            if name == HEAD_END:
                self._head_end_frame = None

    def _hear_head_end(self, message: int | Pictures) -> None:
        if isinstance(message, Pictures):
            self._conductor.send(message)
            return
        if self._head_end_stalled:
            self._head_end_stalled = False
            self._conductor.send(air.HeadEndNews(stalled=False))
        self._head_end_frame = message
        self._changed.set()

    def _hear_recorder(self, recorded: air.Recorded) -> None:
        self._recorded = recorded
        self._changed.set()

    def _hear_conductor(self, message: air.FromConductor) -> None:
        match message:
            case air.Allow():
                self._allowed_frame = message.frame
            case air.Release():
                self._released = True
            case air.Halt():
                self._halting = True
            case air.Apply():
                self._applies.append(message)
                self._isolated = message.isolated
                self._head_end_live &= message.head_end_live
                for shard in self._shards.values() if message.excused else ():
                    shard.send(air.Excuse(message.excused))
        self._changed.set()
