"""The head-end: it feeds the gateways with packets, slot tables and stamps.

It is the only authority on which epoch runs when (`leases`), so the stream outlives the controllers.
Invariant: it stamps only committed epochs, in rising order, starting from one that was the newest after
this process began.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder, ladder_of
from lanterncast.video.keyframes import KeyframeRequest
from lanterncast.video.packets import Packetizer
from lanterncast.video.picture import PICTURES_PER_S, EncodedPicture, tick_at
from lanterncast.wire.cable import Commit, Committed, Feed, HeadEndStatus
from lanterncast.wire.leases import Lessor
from lanterncast.wire.tables import Table, table_places

STATUS_EVERY_FRAMES = 5
SHORTEST_EPOCH_FRAMES = 4
"""A radio keeps only the greatest stamp, and its relay must still be handed one for every epoch."""
IDLE_S = 0.5
"""An epoch that changes nothing on the air waits this long for a newer one, so as not to delay it."""
LIGHTING_TICKS, LIGHTING_EVERY_TICKS = 2 * PICTURES_PER_S, PICTURES_PER_S // 3
"""After its start, or a fallback's, relays join one by one, so for this long keyframes are frequent."""
ENCORE_TICKS = 13
"""A dark district joins an epoch hop by hop, and its far end can miss the epoch's keyframe. So another
follows this much later."""


class HeadEnd:
    def __init__(self, mesh: Mesh, nonce: int, first_frame: int) -> None:
        self.packetizer = Packetizer(mesh.radio, mesh.layers, first_frame)
        self.epoch = 0
        """The newest that it holds."""
        self.running_epoch = 0
        self._mesh = mesh
        self._nonce = nonce
        self._frame = self._first_frame = first_frame
        self._table = Table(mesh.radio, table_places(mesh), len(mesh.layers))
        self._chunks: tuple[bytes, ...] = ()
        self._lessor: Lessor | None = None
        self._waiting: Commit | None = None
        self._announced: Commit | None = None
        """Its rows are on their way, and its stamp follows in `_switch_frame`."""
        self._announce_frame = self._switch_frame = 0
        self._last_announced: Commit | None = None
        self._starts: list[tuple[int, Commit]] = []
        """The epochs that are stamped but not yet running, each after its first frame."""
        self._keyframe_requests: list[KeyframeRequest] = []
        self._status_polls = self._settled_epoch = 0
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
        if self._waiting and not self._announced and frame >= max(self._announce_frame, self._switch_frame):
            self._announce(self._waiting, frame)
        if self._announced and frame >= self._switch_frame and self._has_drained(self._announced, frame):
            self._switch(self._announced, frame)
        if self._lessor is None:
            return None
        self._lessor.renew(frame)
        if self._lessor.has_settled(frame):
            self._settled_epoch = self._lessor.stamp.epoch
        while self._starts and self._starts[0][0] <= frame:
            _, commit = self._starts.pop(0)
            self.running_epoch, self._running_ladder = commit.plan.epoch, commit.plan.ladder
        return Feed(self._lessor.stamp, self._chunks, packets)

    def take_status(self) -> HeadEndStatus | None:
        """Call once a tick."""
        self._status_polls += 1
        if self.epoch and self._status_polls % STATUS_EVERY_FRAMES:
            return None
        start = self._frame + 1
        if self._lessor is not None:
            stamp = self._lessor.stamp
            start = stamp.start if stamp.epoch == self.epoch else stamp.horizon
        return HeadEndStatus(self._nonce, self.epoch, start, self._settled_epoch)

    def take_keyframe_requests(self) -> list[KeyframeRequest]:
        """They are made as an epoch is stamped, well before it starts."""
        requests, self._keyframe_requests = self._keyframe_requests, []
        return requests

    def _has_drained(self, commit: Commit, frame: int) -> bool:
        """A keyframe that was encoded for wider slots would be late in thinner ones, so it goes first."""
        if self._lessor is None:
            return True
        running, ladder = self._running_ladder or self._mesh.whole_ladder, ladder_of(self._mesh, commit.plan)
        return self.packetizer.can_shrink(running, ladder, max(0, self._lessor.stamp.horizon - frame))

    def _is_idle(self, commit: Commit) -> bool:
        """Whether it changes only parents, which relays do not use."""
        last = self._last_announced
        if last is None or commit.keyframe or commit.lease_frames > last.lease_frames:
            return False
        same_slots = all(
            new.slots == old.slots for new, old in zip(commit.plan.rows, last.plan.rows, strict=True)
        )
        return same_slots and commit.plan.ladder == last.plan.ladder

    def _announce(self, commit: Commit, frame: int) -> None:
        """The whole table goes too, for a gateway that has just booted."""
        table, held = self._table, self._table.whole_epoch
        table.set_plan(commit.plan)
        changes = table.chunks(held) if held else []
        whole = table.chunks(0, position=len(changes))
        if len(changes) >= len(whole):
            changes = []
        self._chunks = (*changes, *whole)
        self._waiting, self._announced, self._last_announced = None, commit, commit
        self._switch_frame = frame + len(changes or whole) - 1 if self._lessor else frame

    def _switch(self, commit: Commit, frame: int) -> None:
        epoch = commit.plan.epoch
        first = self._lessor is None
        if self._lessor is None:
            self._lessor = Lessor(epoch, self._first_frame, commit.lease_frames, commit.longest_lease_frames)
        else:
            self._lessor.switch(epoch, frame, commit.lease_frames)
        self._starts.append((self._lessor.stamp.start, commit))
        self._announced, self._switch_frame = None, frame + SHORTEST_EPOCH_FRAMES
        now, start = (
            tick_at(self._mesh.radio, at - 1) + 1 for at in (frame, max(frame, self._lessor.stamp.start))
        )
        if commit.keyframe and not first:
            self._keyframe_requests.append(KeyframeRequest(start, urgent=True))
        ticks: Iterable[int] = [start + ENCORE_TICKS] * commit.keyframe
        if first or commit.district:
            ticks = range(now + -now % LIGHTING_EVERY_TICKS, start + LIGHTING_TICKS, LIGHTING_EVERY_TICKS)
        self._keyframe_requests += [KeyframeRequest(tick, urgent=False) for tick in ticks]
