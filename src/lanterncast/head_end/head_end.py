"""The head-end: it feeds the gateways with packets, slot tables and stamps.

It is the only authority on which epoch runs when (`leases`), so the stream outlives the controllers.
Invariant: it stamps only committed epochs, in rising order, starting from one that was the newest after
this process began.
"""

from collections import deque

from msgspec.structs import replace

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Ladder, Plan, ladder_of
from lanterncast.relay.beacons import PULSE_FRAMES
from lanterncast.relay.gossip import split_bulletin
from lanterncast.relay.relay import LONGEST_SLEEP_FRAMES
from lanterncast.video.packets import Packetizer
from lanterncast.video.picture import EncodedPicture, spaces_keyframes_evenly, tick_at
from lanterncast.wire.cable import Commit, Committed, Feed, HeadEndStatus
from lanterncast.wire.leases import Lessor
from lanterncast.wire.tables import Delta, Layout, Snapshot, Tables, encode

STATUS_EVERY_FRAMES = 5
CHECKPOINT_EVERY_FRAMES = 100
SHORTEST_EPOCH_FRAMES = LONGEST_SLEEP_FRAMES + 2 * PULSE_FRAMES
"""A sleeping relay hears only its neighbours' last beacons, and must still hear a stamp for every epoch."""
IDLE_S = 0.5
"""An epoch that changes nothing on the air waits this long for a newer one, so as not to delay it."""
LIGHTING_S = 2
"""After its start, or the lifeboat's, relays join one by one, so for this long keyframes are frequent."""
ENCORE_S = 0.45
"""A district that has rebooted joins an epoch hop by hop, as the slot table arrives, and its far end can miss
the epoch's keyframe. So one that brings links back asks again this much later."""


class HeadEnd:
    def __init__(self, mesh: Mesh, nonce: int, first_frame: int) -> None:
        self.packetizer = Packetizer(mesh.radio, mesh.layers, first_frame)
        self.epoch = 0
        """The newest that it holds."""
        self.running_epoch = 0
        self._mesh = mesh
        self._nonce = nonce
        self._frame = self._first_frame = first_frame
        self._tables = Tables()
        self._bulletins: tuple[bytes, ...] = ()
        self._lessor: Lessor | None = None
        self._waiting: Commit | None = None
        self._announced: Commit | None = None
        """Its bulletin is on its way, and its stamp follows in `_switch_frame`."""
        self._announce_frame = self._switch_frame = self._checkpoint_frame = 0
        self._last_announced: Commit | None = None
        self._starts: list[tuple[int, Commit]] = []
        """The epochs that are stamped but not yet running, each after its first frame."""
        self._wants_keyframe = False
        self._lighting = range(0)
        self._down_links: frozenset[Link] = frozenset()
        self._encore_frames: deque[int] = deque()
        self._status_polls = 0
        self._running_ladder: Ladder | None = None

    @property
    def ladder(self) -> Ladder:
        """What to encode for. It shrinks before the slots do and grows after them, so no queue builds."""
        coming = (self._waiting, self._announced, *(commit for _, commit in self._starts))
        ladders = [ladder_of(self._mesh, commit.plan) for commit in coming if commit]
        return tuple(map(min, zip(self._running_ladder or self._mesh.whole_ladder, *ladders, strict=True)))

    def hear(self, committed: Committed) -> None:
        commit = committed.commit
        proven = self.epoch > 0 or committed.nonce == self._nonce
        if proven and commit.plan.epoch > self.epoch and commit.mesh_fingerprint == self._mesh.fingerprint:
            skipped_keyframe = self._waiting is not None and self._waiting.keyframe
            self._waiting = replace(commit, keyframe=commit.keyframe or skipped_keyframe)
            self.epoch = commit.plan.epoch
            wait_s = IDLE_S if self._is_idle(self._waiting) else 0
            self._announce_frame = self._frame + self._mesh.radio.frames(wait_s)

    def add_picture(self, picture: EncodedPicture) -> None:
        self.packetizer.add(picture)

    def tick(self, frame: int) -> Feed | None:
        self._frame = frame
        packets = self.packetizer.take(frame, self._running_ladder)
        if self._waiting and not self._announced and frame >= self._announce_at(self._waiting):
            self._announce(self._waiting, frame)
        if self._announced and frame >= self._switch_frame:
            self._switch(self._announced, frame)
        if self._lessor is None:
            return None
        self._lessor.renew(frame)
        while self._starts and self._starts[0][0] <= frame:
            _, commit = self._starts.pop(0)
            if commit.ashore:
                self._lighting = range(frame, frame + self._mesh.radio.frames(LIGHTING_S))
            self.running_epoch, self._running_ladder = commit.plan.epoch, commit.plan.ladder
            self._wants_keyframe |= commit.keyframe
            self._tables.retire(self.running_epoch)
        while self._encore_frames and self._encore_frames[0] <= frame:
            self._encore_frames.popleft()
            self._wants_keyframe = True
        return Feed(self._lessor.stamp, self._bulletins, packets)

    def take_status(self) -> HeadEndStatus | None:
        """Call once a tick."""
        self._status_polls += 1
        if self.epoch and self._status_polls % STATUS_EVERY_FRAMES:
            return None
        start = self._frame + 1
        if self._lessor is not None:
            stamp = self._lessor.stamp
            start = stamp.start if stamp.epoch == self.epoch else stamp.horizon
        return HeadEndStatus(self._nonce, self.epoch, start)

    def take_keyframe_request(self) -> bool:
        """While the mesh lights up, all have waited equally long, so a request keeps to the even spacing."""
        wanted = self._wants_keyframe
        if self._frame in self._lighting:
            tick, following = (tick_at(self._mesh.radio, self._frame + ahead) for ahead in (0, 1))
            wanted = following > tick and spaces_keyframes_evenly(following)
        self._wants_keyframe &= not wanted
        return wanted

    def _announce_at(self, commit: Commit) -> int:
        """The lifeboat waits only for the senders. Something has failed, so a sleeper may switch late."""
        return max(self._switch_frame - LONGEST_SLEEP_FRAMES * bool(commit.ashore), self._announce_frame)

    def _is_idle(self, commit: Commit) -> bool:
        """Whether it changes only parents, which relays do not use."""
        last = self._last_announced
        if last is None or commit.keyframe or commit.lease_frames > last.lease_frames:
            return False
        if commit.plan.ladder != last.plan.ladder:
            return False
        return [row.slots for row in commit.plan.rows] == self._tables.rows[self._tables.newest]

    def _announce(self, commit: Commit, frame: int) -> None:
        plan, tables = commit.plan, self._tables
        rows = [row.slots for row in plan.rows]
        last, self._last_announced = self._last_announced, commit
        # Entering or leaving the lifeboat changes every row, and any relay may be behind.
        if last is None or bool(last.ashore) != bool(commit.ashore):
            bulletin = encode(Snapshot(plan.epoch, self._layout(plan), rows))
        else:
            checkpoint = frame - self._checkpoint_frame >= CHECKPOINT_EVERY_FRAMES
            self._checkpoint_frame = frame if checkpoint else self._checkpoint_frame
            old = tables.rows[tables.newest]
            changed = {relay: slots for relay, slots in enumerate(rows) if slots != old[relay]}
            bulletin = encode(Delta(plan.epoch, tables.newest, checkpoint, changed))
        held = tables.newest
        tables.accept(bulletin)
        self._bulletins = tuple(data for _, data in tables.catch_up(0))
        chunks = len(split_bulletin(self._mesh.radio, tables.catch_up(held)[-1]))
        self._waiting, self._announced = None, commit
        self._switch_frame = frame + chunks - 1 if self._lessor else frame

    def _switch(self, commit: Commit, frame: int) -> None:
        epoch = commit.plan.epoch
        keyframe = commit.keyframe or self._lessor is None
        if self._lessor is None:
            self._lessor = Lessor(epoch, self._first_frame, commit.lease_frames, commit.longest_lease_frames)
            # Relays that hold this epoch already resume at once, and the others when it starts.
            start = max(frame, self._lessor.stamp.start)
            self._lighting = range(frame, start + self._mesh.radio.frames(LIGHTING_S))
        else:
            self._lessor.switch(epoch, frame, commit.lease_frames)
        self._starts.append((self._lessor.stamp.start, replace(commit, keyframe=keyframe)))
        self._announced, self._switch_frame = None, frame + SHORTEST_EPOCH_FRAMES
        if keyframe and self._down_links - commit.down_links:
            self._encore_frames.append(self._lessor.stamp.start + self._mesh.radio.frames(ENCORE_S))
        self._down_links = commit.down_links

    def _layout(self, plan: Plan) -> Layout:
        turns = [row.turns[0] if row.turns else (-1, 0) for row in plan.rows]
        degrees = [len(near) for near in self._mesh.neighbours]
        return Layout(plan.cycle_frames, [turn[0] for turn in turns], [turn[1] for turn in turns], degrees)
