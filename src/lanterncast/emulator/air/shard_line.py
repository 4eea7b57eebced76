"""What the hub knows of one shard, and how early it asks that shard's relays for their orders."""

import math
from dataclasses import dataclass, field

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.machines.heartbeat import Heartbeat

LEAD_SETTLES_FRAMES = 50
LEAD_SPARE_FRAMES = 200


@dataclass
class ShardLine:
    number: int
    feed: Feed
    far: bool
    is_crowded: bool = False
    """It is one of so many that their relays wait for cores whenever an epoch wakes them all."""
    answered: float = math.inf
    """The newest frame for which it has given a batch. Nobody waits for one that has yet to join."""
    past: air.AskSnapshot = field(default_factory=air.AskSnapshot)
    """Until the air has taken it in."""
    joins_from: int = 0
    batches: dict[int, bytes] = field(default_factory=dict)
    heartbeat: Heartbeat = field(default_factory=Heartbeat)
    lead_frames: int = 0
    lead_since: int = 0
    """The frame in which its lead last changed."""
    needed_lead: int = 0
    """The last frame in which it had none to spare."""
    told_first: int = -1
    """The last frame in which its word on a district was the one that counted."""

    def adjust_lead(self, frame: int, *, behind: bool) -> None:
        """A far or crowded shard that keeps the air behind the clock is given another frame to answer."""
        if self.answered <= frame:
            self.needed_lead = frame
        lead_frames, settled = self.lead_frames, frame - self.lead_since > LEAD_SETTLES_FRAMES
        if (self.far or self.is_crowded) and behind and settled and self.answered < frame:
            lead_frames = min(lead_frames + 1, air.MAX_LEAD_FRAMES)
        elif frame - max(self.needed_lead, self.lead_since) > LEAD_SPARE_FRAMES:
            lead_frames = max(lead_frames - 1, 0)
        if lead_frames != self.lead_frames:
            self.lead_frames, self.lead_since = lead_frames, frame
            self.feed.channel.send(air.Lead(lead_frames))

    def urgency(self, frame: int) -> tuple[bool, int]:
        """The next frame waits for the same shards' borders, and then for the slowest one's batch."""
        return self.told_first == frame - 1, self.needed_lead

    def ask_to_join(self, past: air.AskSnapshot, term: int) -> None:
        """Relays that come from another air wait out its leases."""
        self.feed.wants_snapshot, self.past = True, past
        self.joins_from = max(past.not_before, 0 if past.term in (0, term) else past.leased_until)
