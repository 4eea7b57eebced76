"""The air's hub: it counts frames, paces them, and keeps every replica of the air in step.

Every replica gets the same batches and commands in the same order, so all compute the same physics. A frame
is played only when its wall-clock time has come, every shard has given its batch, the conductor allows it,
and nobody who follows the air is too far behind. A batch is asked for two frames before it is played, so
the trip to the shards and back overlaps the frame between.

The air goes on without a shard that has gone. It joins again from a snapshot of the recorder's replica, and
a new recorder from a shard's.
"""

import asyncio
import logging
import math
import socket
import time
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from lanterncast.air import air_messages as air
from lanterncast.air.feeds import Feed
from lanterncast.air.followers import STALL_S, Followers
from lanterncast.machines.tether import Tether
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.net.braid import Braid
from lanterncast.net.config import Cluster
from lanterncast.net.connections import listen, serve
from lanterncast.net.processes import first_of
from lanterncast.net.ticks import Tick
from lanterncast.net.transport import Channel, packed
from lanterncast.wire.cable import HEAD_END
from lanterncast.wire.leases import SENDER_ORDER_FRAMES

RECORDER_LAG_FRAMES = 100
MAX_DEBT_S = 0.5
"""How much of a hiccup is caught up afterwards."""
CATCH_UP_SPEED, CATCH_UP_FRAMES = 2, SENDER_ORDER_FRAMES
"""The speed is over so many frames. Senders wake together, so one of those is slow and the rest are quick."""
MAX_LEAD_FRAMES = 2
"""Each is a frame more for which the shard's relays think, and the leases allow for no more."""
LEAD_SETTLES_FRAMES = 50
LEAD_SPARE_FRAMES = 200

_PATIENCE_STEP_S = 0.25
_WAITS_EVERY_FRAMES = 100

log = logging.getLogger(__name__)


async def run_hub(cluster: Cluster, mesh: Mesh, physics: air.Physics) -> None:
    hub = Hub(cluster, mesh, physics)
    await first_of(serve(listen(cluster.hub), cluster.secret, hub.welcome), hub.followers.watch(), hub.run())


@dataclass
class _Shard:
    number: int
    feed: Feed
    far: bool
    answered: float = math.inf
    """The newest frame for which it has given a batch. Nobody waits for one that has yet to join."""
    batches: dict[int, bytes] = field(default_factory=dict)
    tether: Tether = field(default_factory=Tether)
    lead_frames: int = 0
    lead_since: int = 0
    """The frame in which its lead last changed."""
    needed_lead: int = 0
    """The last frame in which it had none to spare."""


class Hub:
    def __init__(self, cluster: Cluster, mesh: Mesh, physics: air.Physics) -> None:
        self._cluster, self._physics = cluster, physics
        self._frame_s = mesh.radio.frame_ms / 1000
        self._frame = 0
        self._changed = asyncio.Event()
        self._has_conductor = asyncio.Event()
        self._released = self._begun = self._halting = False
        self._waited_s: dict[str, float] = defaultdict(float)

        self._shards: dict[int, _Shard] = {}
        self._recorder = Feed(Braid[air.FromRecorder](air.FromRecorder, self._hear_recorder))
        self._recorded, self._recorder_from = air.Recorded(0, 0, 0), 0
        """A new recorder is not behind by the frames that it was never sent."""

        self._conductor = Channel[air.FromConductor](air.FromConductor, self._hear_conductor)
        self._allowed_frame = 0
        self._applies: deque[air.Apply] = deque()
        self._boot_frames: dict[int, int] = {}
        self.followers = Followers(self._conductor.send, self._changed.set, len(cluster.head_ends))

    async def run(self) -> None:
        while not (self._halting or (self._released and self.followers.may_start)):
            self.followers.tick(0)
            await asyncio.sleep(self._frame_s)
        due_s = time.monotonic()
        batch, beginnings_s = b"", deque[float](maxlen=CATCH_UP_FRAMES)
        while not self._halting:
            began_s = time.monotonic()
            self._begin(batch, began_s)
            due_s = max(due_s, began_s - MAX_DEBT_S) + self._frame_s
            beginnings_s.append(began_s)
            soonest_s = beginnings_s[0] + len(beginnings_s) * self._frame_s / CATCH_UP_SPEED
            await asyncio.sleep(max(due_s, soonest_s) - time.monotonic())
            self._adjust_leads(behind=time.monotonic() - due_s > self._frame_s)
            batch = await self._gather()
            await self._wait_for(
                lambda: None if self.followers.keep_up_with(self._frame, self._frame_s) else HEAD_END
            )
            await self._wait_for_the_record()
            self._find_donors()
            if not any(feed.can_give for feed in (self._recorder, *self._feeds())):
                raise UserError(
                    "the recorder has died while no shard was in step, so the air's state is lost"
                )
            self._frame += 1
            if self._frame % _WAITS_EVERY_FRAMES == 0 and self._waited_s:
                waits = (
                    f"{s * 1000:.0f} ms for {who}"
                    for who, s in sorted(self._waited_s.items(), key=lambda w: -w[1])[:4]
                )
                log.debug("frame %d: the air has waited %s", self._frame, ", ".join(waits))
                self._waited_s.clear()
        await self._halt(batch)

    async def welcome(self, name: str, connection: socket.socket) -> None:
        role, _, number = name.partition(" ")
        if role == "shard" and number.isdecimal() and int(number) < len(self._cluster.groups):
            await self._serve_shard(int(number), connection)
        elif self._cluster.name_in_run(name) == air.RECORDER:
            await self._serve_recorder(connection)
        elif name == air.CONDUCTOR and not self._has_conductor.is_set():
            await self._conductor.open(connection)
            self._has_conductor.set()
            await self._conductor.until_closed()
            self._halting = True
        elif follower := self._cluster.name_in_run(name):
            await self.followers.serve(follower, connection)
        else:
            connection.close()
        self._changed.set()

    def _begin(self, batch: bytes, wall_s: float) -> None:
        applies, self._begun = self._take_applies(), True
        commands = [command for apply in applies for command in apply.commands]
        whole = packed(air.Advance(self._frame, batch, commands))
        deflated = whole
        if any(shard.far for shard in self._shards.values()):
            deflated = packed(air.Advance(self._frame, zlib.compress(batch, 1), commands, deflated=True))
        if applies and not self._applies:
            # Not before: the conductor wakes a paused head-end only once this frame has begun.
            self.followers.rest(applies[-1].resting, and_no_others=True)
        for shard in sorted(self._shards.values(), key=lambda shard: -shard.needed_lead):  # slowest first
            if shard.feed.takes_frames:
                shard.feed.send_frame(deflated if shard.far else whole)
        self.followers.tick(self._frame)
        self._recorder.send_frame(whole)
        self._conductor.send(air.Began(self._frame, wall_s, len(applies), self._recorded))

    def _take_applies(self) -> list[air.Apply]:
        """A radio is not booted while an order of its last process may be on its way."""
        taken: list[air.Apply] = []
        while self._applies:
            switches = [command for command in self._applies[0].commands if isinstance(command, air.Switch)]
            if any(s.do == "boot" and self._frame < self._boot_frames.get(s.relay, 0) for s in switches):
                break
            silenced = (switch.relay for switch in switches if switch.do == "silence")
            self._boot_frames.update(dict.fromkeys(silenced, self._frame + 1 + MAX_LEAD_FRAMES))
            taken.append(self._applies.popleft())
        return taken

    def _adjust_leads(self, *, behind: bool) -> None:
        """A far shard that keeps the air behind the clock is given another frame for the round trip."""
        for shard in self._shards.values():
            if shard.answered <= self._frame:
                shard.needed_lead = self._frame
            lead_frames, settled = shard.lead_frames, self._frame - shard.lead_since > LEAD_SETTLES_FRAMES
            if shard.far and behind and settled and shard.answered < self._frame:
                lead_frames = min(lead_frames + 1, MAX_LEAD_FRAMES)
            elif self._frame - max(shard.needed_lead, shard.lead_since) > LEAD_SPARE_FRAMES:
                lead_frames = max(lead_frames - 1, 0)
            if lead_frames != shard.lead_frames:
                shard.lead_frames, shard.lead_since = lead_frames, self._frame
                shard.feed.channel.send(air.Lead(lead_frames))

    async def _gather(self) -> bytes:
        def late() -> list[int]:
            return [n for n, s in self._shards.items() if s.answered < self._frame or s.feed.is_swamped]

        if not await self._wait_for(lambda: next((f"shard {number}" for number in late()), None), STALL_S):
            for number in late():
                self._leave(number, stalled=True)
        return b"".join(self._shards[number].batches.pop(self._frame, b"") for number in sorted(self._shards))

    async def _wait_for_the_record(self) -> None:
        progress, silent_s = (self._recorder, self._recorded), 0.0
        while not await self._wait_for(self._late_for_the_record, _PATIENCE_STEP_S):
            before, progress = progress, (self._recorder, self._recorded)
            is_silent = progress == before and self._late_for_the_record() == air.RECORDER
            if silent_s := (silent_s + _PATIENCE_STEP_S) * is_silent:
                self._conductor.send(air.RecorderLate(silent_s))

    def _late_for_the_record(self) -> str | None:
        if self._halting:
            return None
        reached = max(self._recorded.frame, self._recorder_from)
        lags = self._recorder.can_give and self._frame >= reached + RECORDER_LAG_FRAMES
        if lags or self._recorder.is_swamped:
            return air.RECORDER
        return air.CONDUCTOR if self._frame >= self._allowed_frame else None

    async def _wait_for(self, who_is_late: Callable[[], str | None], seconds: float = math.inf) -> bool:
        """Counts short steps, so that time for which the hub itself was stopped counts against nobody."""
        while who := who_is_late():
            if seconds <= 0:
                return False
            self._changed.clear()
            began_s = time.monotonic()
            try:
                async with asyncio.timeout(_PATIENCE_STEP_S):
                    await self._changed.wait()
            except TimeoutError:
                seconds -= _PATIENCE_STEP_S
            self._waited_s[who] += time.monotonic() - began_s
        return True

    async def _halt(self, batch: bytes) -> None:
        if self._frame:
            self._recorder.send_frame(packed(air.Advance(self._frame, batch, [])))
        recorder = self._recorder.channel
        recorder.send(air.Halt())
        await self._wait_for(lambda: air.RECORDER if recorder.is_open else None)
        self._conductor.send(air.Halt())
        await self._conductor.until_closed()

    async def _serve_shard(self, number: int, connection: socket.socket) -> None:
        await self._has_conductor.wait()
        far = self._cluster.groups[number].shard.host != self._cluster.hub.host
        channel = Braid[air.FromShard](air.FromShard, lambda told: self._hear_shard(number, shard, told))
        shard = _Shard(number, Feed(channel), far)
        await channel.open(connection)
        self._leave(number)
        self._shards[number] = shard
        channel.send(self._physics)
        cut_off = [shard.tether.until_cut(lambda: shard.answered < self._frame)] if far else []
        await first_of(shard.tether.hold(channel), shard.feed.run(), *cut_off)
        if self._shards.get(number) is shard:
            self._leave(number)

    async def _serve_recorder(self, connection: socket.socket) -> None:
        channel = Braid[air.FromRecorder](air.FromRecorder, self._hear_recorder)
        await channel.open(connection)
        self._recorder.channel.close()
        self._recorder = feed = Feed(channel)
        feed.in_step, feed.wants_snapshot = not self._begun, self._begun
        channel.send(self._physics)
        self._find_donors()
        await first_of(channel.until_closed(), feed.run())

    def _feeds(self) -> Iterator[Feed]:
        return (shard.feed for shard in self._shards.values())

    def _find_donors(self) -> None:
        if self._recorder.needs_donor:
            donors = [shard for shard in self._shards.values() if shard.feed.can_give]
            if donor := min(donors, key=lambda shard: shard.far, default=None):
                self._recorder.take_from(donor.feed)
                self._recorder_from = self._frame
        elif self._recorder.can_give:
            for feed in self._feeds():
                if feed.needs_donor:
                    feed.take_from(self._recorder)

    def _leave(self, number: int, *, stalled: bool = False) -> None:
        if shard := self._shards.pop(number, None):
            shard.feed.channel.close()
            self._conductor.send(air.ShardNews(number, "stalled" if stalled else "left"))

    def _hear_shard(self, number: int, shard: _Shard, message: air.FromShard) -> None:
        if self._shards.get(number) is not shard:
            return
        shard.tether.heard = True
        match message:
            case air.Batch(frame, orders) if shard.feed.in_step:
                if shard.answered == math.inf:
                    self._conductor.send(air.ShardNews(number, "joined"))
                shard.answered = frame
                if frame >= self._frame:
                    shard.batches[frame] = orders
                    self._changed.set()
            case air.RadioNews():
                self._conductor.send(message)
            case air.AskSnapshot():
                shard.feed.wants_snapshot = True
                self._find_donors()
            case air.Snapshot():
                shard.feed.pass_on(message)

    def _hear_recorder(self, message: air.FromRecorder) -> None:
        if isinstance(message, air.Recorded):
            self._recorded = replace(message, epoch=max(message.epoch, self._recorded.epoch))
            self._changed.set()
        else:
            self._recorder.pass_on(message)

    def _hear_conductor(self, message: air.FromConductor) -> None:
        match message:
            case air.Allow():
                self._allowed_frame = message.frame
            case air.Release():
                self._released = True
            case air.Halt():
                self._halting = True
            case air.Leave():
                self._leave(message.shard)
            case air.Apply():
                self._applies.append(message)
                self.followers.news = Tick(0, message.isolated, message.cut, message.hand_overs)
                self.followers.rest(message.resting, and_no_others=False)
                for shard in self._shards.values() if message.excused else ():
                    shard.feed.channel.send(air.Excuse(message.excused))
        self._changed.set()
