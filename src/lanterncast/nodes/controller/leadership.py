"""Which controller leads, and its one line to the store.

Invariant: a commit is written only by a swap of the head at the revision at which its writer last saw it.
Taking the lead is such a swap too, so a deposed leader's writes are refused and each epoch follows the one
before. Heartbeats and suspicion only decide when to try: a wrong guess costs time, never safety.

A controller whose swap fails stops leading, since it cannot know whether the swap happened. It reads the
head again, and if that still names it, retakes the lead at once, which also fences the doubtful write.
"""

from msgspec import structs

from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.effects import (
    Effect,
    Head,
    ReadStore,
    StoreFailed,
    StoreRead,
    StoreSwapped,
    SwapStore,
)
from lanterncast.nodes.controller.store.keys import generation_of
from lanterncast.protocol.messages.cable import Commit, Heartbeat

HEARTBEAT_S = 0.03
"""Each follower in line also waits this much longer than the one before, so that they seldom race."""
MISSED_HEARTBEATS = 5
RELAYS_PER_HEARTBEAT = 600
"""Followers bear one more missed for each so many past the first. A large city's plan holds up its leader's
whole process as it is packed, and a takeover there costs far more than this wait."""
RECONNECT_S = 0.45
"""How long a cable or the store may take to find its way back. A controller that has been away waits so much
longer to stand. A leader whose swap takes longer falls silent, in case only it cannot reach the store."""


def suspicion_frames(radio: Radio) -> int:
    """A leader that has been silent for so long may be gone."""
    return MISSED_HEARTBEATS * heartbeat_frames(radio)


def heartbeat_frames(radio: Radio) -> int:
    return max(1, radio.frames(HEARTBEAT_S))


class Leadership:
    def __init__(self, index: int, count: int, run_id: str, radio: Radio, relays: int = 0) -> None:
        self.leading = False
        self.commit: Commit | None = None
        """The newest, while leading. A follower's may be stale."""
        self.reaches_majority = True
        """Of the controllers. Without one, the leader's silence says nothing about the leader."""
        self.has_slow_disk = False
        """Nor does it then, since the leader may only be waiting for the same write."""
        self.stretch = 1.0
        """By how much longer a swap may take, between controllers that are far apart."""
        self.store_idle_at = 0
        """When the store last had nothing to answer. A long step may have held a request up until then."""
        self._index, self._count, self._run_id = index, count, run_id
        self._heartbeat_frames, self._suspicion_frames = heartbeat_frames(radio), suspicion_frames(radio)
        self._reconnect_frames = radio.frames(RECONNECT_S)
        self._spare_heartbeats = max(relays // RELAYS_PER_HEARTBEAT - 1, 0)
        self._revision = 0
        self._head: Head | None = None
        self._newest = Heartbeat(controller=0, term=0, epoch=0)
        """The latest claim to lead, from a heartbeat or from the store."""
        self._under_way: ReadStore | SwapStore | None = None
        self._idle_at = 0
        self._must_read = True
        self._patient_until = 0
        self._next_heartbeat = self._led_until = 0
        self._last_frame: int | None = None

    @property
    def can_swap(self) -> bool:
        return self.leading and self._under_way is None

    @property
    def generation(self) -> int:
        """The store's, which rises with each founding, even from a backup (`store.ancestry`)."""
        return generation_of(self._revision)

    @property
    def standing(self) -> bool:
        """Whether it is taking the lead."""
        return not self.leading and isinstance(self._under_way, SwapStore)

    def is_unled(self, frame: int) -> bool:
        """Whether no other controller is heard to lead, though this one has been listening for a while."""
        return self.leading or frame >= self._led_until

    def swap(self, commit: Commit | None = None) -> SwapStore:
        """Commits the next epoch or, with none, proves that this controller still leads."""
        assert self.can_swap and self._head is not None
        head = structs.replace(self._head, epoch=commit.plan.epoch) if commit else self._head
        self._under_way = SwapStore(self._revision, head, commit)
        return self._under_way

    def hear(self, frame: int, heartbeat: Heartbeat) -> None:
        if heartbeat.term >= self._newest.term and heartbeat.controller != self._index:
            self._follow(frame, heartbeat)
            self._led_until = frame + self._suspicion_frames
            self._must_read |= self._head is None or heartbeat.epoch > self._head.epoch

    def answer(
        self, frame: int, answer: StoreRead | StoreSwapped | StoreFailed, cabled: bool
    ) -> list[Effect]:
        asked, self._under_way, self._idle_at = self._under_way, None, frame
        if isinstance(answer, StoreFailed):
            self.leading, self._must_read = False, True
        elif isinstance(answer, StoreSwapped):
            assert isinstance(asked, SwapStore)
            self._revision, self._head = answer.revision, asked.head
            self.commit = asked.commit or self.commit
            if asked.head.term >= self._newest.term:
                self._newest = Heartbeat(self._index, asked.head.term, asked.head.epoch)
                self.leading, self._next_heartbeat = True, frame
        else:
            self._revision, self._head, self.commit = answer.revision, answer.head, answer.commit
            self._must_read = False
            if (head := answer.head) and head.term > self._newest.term:
                self._follow(frame, Heartbeat(head.leader, head.term, head.epoch))
            if cabled and self._vacant(frame):
                return [self._take_over()]
        return []

    def tick(self, frame: int, cabled: bool) -> list[Effect]:
        """`cabled`: some gateway is heard. A controller that hears none neither leads nor stands."""
        was_away = self._last_frame is None or frame - self._last_frame > self._suspicion_frames
        self._last_frame = frame
        if was_away:
            self._led_until = frame + self._reconnect_frames
        spare_frames = self._spare_heartbeats * self._heartbeat_frames
        can_judge = self.reaches_majority and not self.has_slow_disk
        if was_away or not cabled:
            self._wait(frame + self._reconnect_frames)
        elif not can_judge and self._patient_until < frame + 2 * self._suspicion_frames + spare_frames:
            # A swap asked for now would lie in wait, and depose the leader as soon as the cut is mended.
            self._wait(frame + self._suspicion_frames)
        if self.leading and not cabled:
            self.leading = False
        if self._under_way is None:
            self._idle_at = frame
        overdue_frame = max(self._idle_at, self.store_idle_at) + self._reconnect_frames * self.stretch
        if self.leading and self._next_heartbeat <= frame <= overdue_frame:
            self._next_heartbeat = frame + self._heartbeat_frames
            return [self._newest]
        if (
            not self.leading
            and self._under_way is None
            and (self._must_read or (cabled and self._vacant(frame)))
        ):
            self._under_way = ReadStore()
            return [self._under_way]
        return []

    def _follow(self, frame: int, claim: Heartbeat) -> None:
        self.leading, self._newest = False, claim
        self._wait(frame)

    def _wait(self, frame: int) -> None:
        place_in_line = (self._index - self._newest.controller - 1) % self._count
        more_heartbeats = self._spare_heartbeats + place_in_line
        self._patient_until = frame + self._suspicion_frames + more_heartbeats * self._heartbeat_frames

    def _vacant(self, frame: int) -> bool:
        head = self._head
        if head is None or head.run_id != self._run_id:
            return self._newest.term <= (head.term if head else 0) or frame >= self._patient_until
        return self._newest.controller == self._index or frame >= self._patient_until

    def _take_over(self) -> SwapStore:
        term, epoch = self._newest.term + 1, self._head.epoch if self._head else 0
        self._under_way = SwapStore(self._revision, Head(self._run_id, term, self._index, epoch))
        return self._under_way
