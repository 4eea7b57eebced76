"""The air's hub: it counts frames, paces them, and keeps every replica of the air in step.

Every replica gets the same batches and commands in the same order, and the borders of its districts. A frame
is played only when its wall-clock time has come, every shard has given its batch, every district has played
the frame before, the conductor allows it, and nobody who follows the air is too far behind. A batch is asked
for two frames before it is played, so the trip to the shards and back overlaps the frame between.

The air goes on without a shard that has gone. It joins again from snapshots of the other replicas, as a new
recorder does. A district that none of them plays begins with no memory. A hub that dies is
replaced (`takeover`), and so is one whose machine is lost (`deputy`).

Invariant: no node's time goes back. A hub that is cut off plays on, so nodes may return from a later frame
than this one's (`past`). The air then leaps to it. A record has no leaps, so one ends there.
"""

import asyncio
import logging
import math
import os
import socket
import time

from msgspec import msgpack
from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.air_messages import MAX_LEAD_FRAMES
from lanterncast.emulator.air.applies import Applies
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.air.exchange import is_far, recorders_districts, shards_districts
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.followers import Followers
from lanterncast.emulator.air.metronome import MAX_DEBT_S, Metronome
from lanterncast.emulator.air.replicas import Replicas
from lanterncast.emulator.air.shard_line import ShardLine
from lanterncast.emulator.air.takeover import Handout, Takeover
from lanterncast.emulator.air.waits import STEP_S, Waits
from lanterncast.emulator.machines.priority import go_foremost, is_crowded
from lanterncast.emulator.machines.stuck import is_busy
from lanterncast.model.districts import district_count
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.watchdog import continue_command, is_command_stopped
from lanterncast.protocol.messages.cable import HEAD_END
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import listen, serve
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.hub_voting import BEAT_S, LOST_BEATS, MAX_HUBS, VOTER, HubTerm
from lanterncast.protocol.net.inquiries import INQUIRER
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.ticks import Tick
from lanterncast.protocol.net.transport import Channel, packed

LEAP_S = 1
"""A node that comes from an air which is less far on waits for this one. Otherwise this one leaps."""

_DEPUTY_BEATS = 3 * (LOST_BEATS + 1)
"""For the hub to give up on its command, for the voters to miss the hub, and for a deputy to take over."""

log = logging.getLogger(__name__)


async def run_hub(cluster: Cluster, mesh: Mesh, physics: air.Physics, term: int = 0) -> None:
    """On the air's machine."""
    go_foremost(mesh)
    hub = Hub(cluster, mesh, physics, candidate := HubCandidate(cluster, 0), term)
    serving = serve(listen(cluster.hub), cluster.secret, hub.welcome)
    await first_of(serving, candidate.run(), hub.run(), _watch_the_command(hub, candidate))


async def _watch_the_command(hub: "Hub", candidate: HubCandidate) -> None:
    """One that holds the air up and does no work has been stopped or hangs, and is as good as dead.

    The hub is this command's watchdog. It gives a deputy time to take over first.
    """
    idle_beats = 0
    while True:
        await asyncio.sleep(BEAT_S)
        idle_beats = idle_beats + 1 if hub.awaits_conductor and not is_busy(os.getppid()) else 0
        candidate.is_vacant = idle_beats > LOST_BEATS
        if (
            candidate.is_vacant
            and (candidate.is_alone or idle_beats > _DEPUTY_BEATS)
            and is_command_stopped()
        ):
            continue_command()


class Hub:
    def __init__(
        self, cluster: Cluster, mesh: Mesh, physics: air.Physics, candidate: HubCandidate, term: int
    ) -> None:
        """One that takes over goes by the replicas' `physics`."""
        self._cluster, self._mesh, self._candidate, self._term = cluster, mesh, candidate, term or MAX_HUBS
        self.physics = replace(
            physics,
            agreement=cluster.agreement(mesh),
            recorders_districts=recorders_districts(cluster, mesh),
            packs_borders=any(is_far(cluster, shard) for shard in range(len(cluster.groups))),
        )
        self._frame_s = mesh.radio.frame_ms / 1000
        self._frame = 0
        self._waits = Waits()
        self._has_conductor = asyncio.Event()
        self._released = self.has_begun = self._halting = False

        self._conductor = Channel[air.FromConductor](air.FromConductor, self._hear_conductor)
        self._replicas = Replicas(district_count(mesh), self._conductor.send)
        self._shards, self._record = self._replicas.shards, self._replicas.record
        self._allowed_frame = 0
        self._applies, self._weather = Applies(), dict[int, list[air.Command]]()
        self.followers = Followers(self._conductor.send, self._waits.look_again, len(cluster.head_ends))
        self._takeover = Takeover(self.physics, district_count(mesh), candidate)
        self._conductor_at, self._owed = -1, list[air.Command]()
        """A frame that an earlier hub has told the conductor of, and its commands that reached no replica."""

    async def run(self) -> None:
        await self._has_conductor.wait()
        self._candidate.claim(HubTerm(self.physics.run_id, self._term * self._takeover.is_under_way))
        await first_of(self._play(), self.followers.watch(), self._watch_the_candidate())

    @property
    def awaits_conductor(self) -> bool:
        return self.has_begun and self._frame >= self._allowed_frame

    async def _watch_the_candidate(self) -> None:
        backed_in = None
        while not self._candidate.deposed.is_set():
            backed_in = self._frame if self._candidate.is_backed and self.has_begun else backed_in
            await asyncio.sleep(BEAT_S)
        self._conductor.send(air.Deposed(backed_in))
        if self._takeover.is_under_way:
            self._conductor.send(air.Halt())
        await asyncio.Event().wait()

    async def _play(self) -> None:
        has_begun = self._takeover.is_under_way
        due_s = await (self._take_over() if has_begun else self._await_release())
        self.followers.physics = msgpack.encode(self.physics)
        batch, metronome = b"", Metronome(self._frame_s, due_s)
        while not self._halting:
            began_s = time.monotonic()
            if not has_begun:
                self._begin(batch, began_s)
            has_begun = False
            if (furthest := self._furthest_frame()) > self._frame + LEAP_S / self._frame_s:
                self._leap(furthest)
                if self._halting:
                    break
            if self._candidate.number:
                self._replicas.pack_ahead(self._frame)
            await asyncio.sleep(metronome.next_after(began_s) - time.monotonic())
            behind = metronome.is_behind(time.monotonic())
            for shard in self._shards.values():
                shard.adjust_lead(self._frame, behind=behind)
            batch = await self._replicas.gather(self._frame, self._waits)
            await self._waits.wait_for(
                lambda: None if self.followers.keep_up_with(self._frame, self._frame_s) else HEAD_END
            )
            if self._candidate.number:
                await self._record.wait_for_the_copy(self._frame, self._replicas.exchange, self._waits)
            else:
                await self._wait_for_the_record()
            self._replicas.exchange.close_frame()
            self._find_donors()
            if not (self._candidate.number or any(feed.can_give for feed in self._replicas.feeds())):
                raise UserError(
                    "the recorder has died while no shard was in step, so the air's state is lost"
                )
            self._frame += 1
            self._waits.log_if_due(self._frame)
        else:
            if self._frame:
                self._replicas.advance_recorder(self._handout(batch, []), self.physics)
        await self._halt()

    def _furthest_frame(self) -> int:
        """Of any node that has turned to this hub."""
        return max(
            [self._candidate.furthest_frame, *(shard.past.not_before for shard in self._shards.values())]
        )

    def _leap(self, frame: int) -> None:
        """Call once a frame has begun."""
        log.warning("nodes are back from frame %d, so the air leaps there from %d", frame, self._frame)
        feeds = self._replicas.feeds()
        if not self._candidate.number:
            self._conductor.send(air.Deposed(self._frame))
            self._halting = True
            feeds.remove(self._record.feed)
        self._frame = frame
        self._replicas.stand_at(frame)
        for shard in self._shards.values():
            shard.batches.clear()
        for feed in feeds:
            self._send_leap(feed, [])
        self.followers.tick(frame)

    def _send_leap(self, feed: Feed, commands: list[air.Command]) -> None:
        feed.send_frame(packed(air.Leap(self._handout(b"", commands).advance)))

    async def _await_release(self) -> float:
        while not (self._halting or (self._released and self.followers.may_start)):
            self.followers.tick(0)
            await asyncio.sleep(self._frame_s)
        self._candidate.claim(HubTerm(self.physics.run_id, self._term))
        return time.monotonic()

    async def _take_over(self) -> float:
        """In the midst of a frame. Returns when the last began that the conductor has heard of."""
        recall, missed = await self._takeover.decide(self._stand_at)
        known = recall.shards if recall.began else range(len(self._cluster.groups))
        for number in set(known).difference(self._replicas.joined()):
            self._conductor.send(air.ShardNews(number, "left"))
        for message in (replace(recall.in_force[-1], excused=()), *self._takeover.finish()):
            self._hear_conductor(message)
        in_force = [
            self._applies.waiting.popleft() for _ in range(1 + self._applies.in_force - recall.applied)
        ]
        if not self._applies.waiting:
            self.followers.rest(in_force[-1].resting, and_no_others=True)
        before = recall.applied
        wall_s = (
            recall.began.wall_s
            if recall.began
            else time.monotonic() - MAX_DEBT_S * bool(self._candidate.number)
        )
        for frame, applied in missed.items():
            self._conductor.send(air.Began(frame, wall_s, applied - before, self._record.recorded))
            before = applied
        return wall_s

    def _stand_at(self, recall: air.Recall, newest: air.Resume) -> None:
        self._frame = frame = newest.frame
        self.physics, self.has_begun = replace(newest.physics, far=False), True
        self._replicas.stand_at(frame)
        self._owed += self._applies.take_over(recall, newest)
        self._record.recorded, self.followers.pictures = air.Recorded(frame, 0, 0), recall.pictures
        if recall.began:
            self._record.recorded, self._conductor_at = recall.began.recorded, recall.began.frame

    async def welcome(self, name: str, connection: socket.socket) -> None:
        role, _, number = name.partition(" ")
        if role == "shard" and number.isdecimal() and int(number) < len(self._cluster.groups):
            await self._serve_shard(int(number), connection)
        elif (
            (name == air.COPY)
            if self._candidate.number
            else (self._cluster.name_in_run(name) == air.RECORDER)
        ):
            await self._serve_recorder(connection)
        elif role == VOTER:
            await self._candidate.admit(number, connection)
        elif name == INQUIRER:
            await self._candidate.answer(connection)
        elif name in (air.CONDUCTOR, air.CONDUCTOR_AGAIN) and not self._has_conductor.is_set():
            if name == air.CONDUCTOR:
                self._takeover.finish()
            await self._conductor.open(connection)
            self._has_conductor.set()
            await self._conductor.until_closed()
            self._halting = True
        elif follower := self._cluster.name_in_run(name):
            await self._takeover.is_decided.wait()
            await self.followers.serve(follower, connection)
        else:
            connection.close()
        self._waits.look_again()

    def _begin(self, batch: bytes, wall_s: float) -> None:
        is_news = self._frame > self._conductor_at
        applies, self.has_begun = self._applies.take(self._frame) if is_news else [], True
        commands = [
            *self._replicas.exchange.take_commands(),
            *self._owed,
            *(c for apply in applies for c in apply.commands),
            *self._weather.pop(self._frame, ()),
        ]
        handout, self._owed = self._handout(batch, commands), []
        if applies and not self._applies.waiting:
            # Not before: the conductor wakes a paused head-end only once this frame has begun.
            self.followers.rest(applies[-1].resting, and_no_others=True)
        if self._record.feed.districts:  # The next frame waits for its borders.
            self._replicas.advance_recorder(handout, self.physics)
        self._replicas.advance_shards(handout)
        self.followers.tick(self._frame)
        if not self._record.feed.districts:
            self._replicas.advance_recorder(handout, self.physics)
        if is_news:
            self._conductor.send(air.Began(self._frame, wall_s, len(applies), self._record.recorded))

    def _handout(self, batch: bytes, commands: list[air.Command]) -> Handout:
        advance = air.Advance(
            self._frame, batch, commands, {}, self._term, self._applies.in_force, self._replicas.joined()
        )
        return Handout(advance, self._replicas.exchange.played)

    async def _wait_for_the_record(self) -> None:
        progress, silent_s = (self._record.feed, self._record.recorded), 0.0
        while not await self._waits.wait_for(self._late_for_the_record, STEP_S):
            before, progress = progress, (self._record.feed, self._record.recorded)
            is_silent = progress == before and self._late_for_the_record() == air.RECORDER
            if silent_s := (silent_s + STEP_S) * is_silent:
                self._conductor.send(air.RecorderLate(silent_s))

    def _late_for_the_record(self) -> str | None:
        if self._halting:
            return None
        if self._record.holds_up(self._frame, self._replicas.exchange):
            return air.RECORDER
        return air.CONDUCTOR if self._frame >= self._allowed_frame else None

    async def _halt(self) -> None:
        self._candidate.claim(None)
        recorder = self._record.feed.channel
        recorder.send(air.Halt())
        await self._waits.wait_for(lambda: air.RECORDER if recorder.is_open else None)
        self._conductor.send(air.Halt())
        await self._conductor.until_closed()

    async def _serve_shard(self, number: int, connection: socket.socket) -> None:
        await self._has_conductor.wait()
        far, districts = is_far(self._cluster, number), shards_districts(self._cluster, self._mesh, number)
        channel = FecChannel[air.FromShard](air.FromShard, lambda told: self._hear_shard(number, shard, told))
        shard = ShardLine(number, Feed(channel, districts), far, is_crowded(self._mesh))
        await channel.open(connection)
        missed = await self._takeover.missed_by(shard.feed)
        if not channel.is_open:  # It may have dialled again since.
            return
        self._replicas.leave(number)
        self._shards[number] = shard
        if missed is not None:
            shard.feed.in_step, shard.answered = True, self._frame - 1
            self._conductor.send(air.ShardNews(number, "joined"))
            for handout in missed:
                self._replicas.advance(shard.feed, handout, far=far)
        else:
            channel.send(replace(self.physics, districts=districts, far=far))
        cut_off = (
            [shard.heartbeat.until_cut(lambda: self._replicas.awaits(shard, self._frame))]
            if far or self._candidate.number
            else []
        )
        await first_of(shard.heartbeat.hold(channel), shard.feed.run(), *cut_off)
        if self._shards.get(number) is shard:
            self._replicas.leave(number)

    async def _serve_recorder(self, connection: socket.socket) -> None:
        channel = FecChannel[air.FromRecorder](air.FromRecorder, lambda told: self._hear_recorder(feed, told))
        feed = Feed(channel, self.physics.recorders_districts)
        await channel.open(connection)
        missed = await self._takeover.missed_by(feed)
        self._record.feed.channel.close()
        self._record.feed = feed
        feed.in_step = missed is not None or not self.has_begun
        feed.wants_snapshot = not feed.in_step
        for handout in missed or ():
            self._replicas.advance_recorder(handout, self.physics)
        if missed is None:
            channel.send(replace(self.physics, districts=feed.districts))
        self._find_donors()
        await first_of(channel.until_closed(), feed.run())

    def _find_donors(self) -> None:
        donors = [feed for feed in self._replicas.feeds() if feed.can_give]
        frame = self._frame + 1 + MAX_LEAD_FRAMES
        for shard in self._shards.values():
            if shard.past.clocks and shard.joins_from <= frame:  # Its snapshot must have them already.
                self._owed += shard.past.growth, shard.past.clocks
                shard.past, shard.joins_from = air.AskSnapshot(), frame + (not self._is_blank())
        due = (shard.feed for shard in self._shards.values() if shard.joins_from <= frame)
        for feed in (
            self._record.feed,
            *(due if self._record.feed.can_give or self._candidate.number else ()),
        ):
            if feed.needs_donor and donors:
                lacking = feed.take_from(donors)
                self._replicas.exchange.forget(lacking if self.has_begun else ())
                self._record.first_frame = (
                    self._frame if feed is self._record.feed else self._record.first_frame
                )
            elif feed.needs_donor and feed is not self._record.feed and self._is_blank():
                log.warning("every copy of the air has been lost, so its radios begin with no memory")
                feed.do_without_snapshot()
                self._send_leap(feed, self._owed)
                self._owed, donors = [], [feed]

    def _is_blank(self) -> bool:
        """Only a deputy goes on from there, since it has no record to keep true."""
        return bool(self._candidate.number) and not any(f.has_air for f in self._replicas.feeds())

    def _hear_shard(self, number: int, shard: ShardLine, message: air.FromShard) -> None:
        if self._takeover.hear(shard.feed, message, number) or self._shards.get(number) is not shard:
            return
        shard.heartbeat.heard = True
        match message:
            case air.Batch(frame, orders) if shard.feed.in_step:
                if shard.answered == math.inf:
                    self._conductor.send(air.ShardNews(number, "joined"))
                shard.answered = frame
                if frame >= self._frame:
                    shard.batches[frame] = orders
                    if self._candidate.number and frame == self._frame:
                        self._replicas.pack_ahead(frame)
                    self._waits.look_again()
            case air.Played():
                shard.told_first = (
                    self._frame if self._replicas.exchange.awaits(message) else shard.told_first
                )
                self._hear_played(message)
            case air.RadioNews():
                self._conductor.send(message)
            case air.AskSnapshot():
                shard.ask_to_join(message, self._term)
                self._find_donors()
            case air.Snapshot():
                shard.feed.pass_on(message)

    def _hear_recorder(self, feed: Feed, message: air.FromRecorder) -> None:
        if self._takeover.hear(feed, message):
            return
        if isinstance(message, air.Recorded):
            self._record.hear(message)
            self._waits.look_again()
        elif isinstance(message, air.Played):
            self._hear_played(message)
        elif isinstance(message, air.Snapshot):
            self._record.feed.pass_on(message)

    def _hear_played(self, played: air.Played) -> None:
        self._replicas.exchange.hear(played)
        self._waits.look_again()

    def _hear_conductor(self, message: air.FromConductor) -> None:
        if self._takeover.puts_off(message):
            return
        match message:
            case air.Allow():
                self._allowed_frame = message.frame
            case air.Weather(frame, commands) if frame > self._frame:  # Or an earlier hub has given it out.
                self._weather[frame] = commands
            case air.Release():
                self._released = True
            case air.Halt():
                self._halting = True
            case air.Leave():
                self._replicas.leave(message.shard)
            case air.Apply():
                self._applies.waiting.append(message)
                self.followers.news = Tick(0, message.isolated, message.cut, message.hand_overs)
                self.followers.rest(message.resting, and_no_others=False)
                for shard in self._shards.values() if message.excused else ():
                    shard.feed.channel.send(air.Excuse(message.excused))
        self._waits.look_again()
