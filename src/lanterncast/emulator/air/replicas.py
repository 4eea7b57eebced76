"""The hub's lines to the shards and the recorder: what they are handed in a frame, and what is awaited.

Invariant: every replica is handed the same batch and commands, and the borders of its own districts.
"""

import math
from collections.abc import Callable, Iterator
from functools import lru_cache

from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.exchange import Exchange
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.followers import STALL_S
from lanterncast.emulator.air.packing import pack
from lanterncast.emulator.air.record_line import RecordLine
from lanterncast.emulator.air.shard_line import ShardLine
from lanterncast.emulator.air.takeover import Handout
from lanterncast.emulator.air.waits import Waits
from lanterncast.protocol.net.transport import packed

_pack_once = lru_cache(1)(pack)


class Replicas:
    def __init__(self, districts: int, to_conductor: Callable[[object], None]) -> None:
        self.shards: dict[int, ShardLine] = {}
        self.record, self.exchange = RecordLine(), Exchange(districts)
        self._districts, self._to_conductor = districts, to_conductor

    def stand_at(self, frame: int) -> None:
        """After a leap or a takeover, in the midst of that frame."""
        self.record.first_frame, self.exchange = frame, Exchange(self._districts, frame - 1)

    def joined(self) -> list[int]:
        return [number for number, shard in self.shards.items() if shard.answered < math.inf]

    def feeds(self) -> list[Feed]:
        """The recorder's, and then the shards', with the near ones first."""
        near_first = sorted(self.shards.values(), key=lambda shard: shard.far)
        return [self.record.feed, *(shard.feed for shard in near_first)]

    def leave(self, number: int, *, stalled: bool = False) -> None:
        if shard := self.shards.pop(number, None):
            shard.feed.channel.close()
            self._to_conductor(air.ShardNews(number, "stalled" if stalled else "left"))

    def advance(self, feed: Feed, handout: Handout, *, far: bool = False) -> None:
        batch, borders = handout.advance.batch, handout.borders(feed.districts)
        if far:
            batch = _pack_once(batch)
        feed.send_frame(packed(replace(handout.advance, batch=batch, borders=borders)))

    def advance_shards(self, handout: Handout) -> None:
        frame = handout.advance.frame
        for shard in sorted(self.shards.values(), key=lambda shard: shard.urgency(frame), reverse=True):
            if shard.feed.takes_frames:
                self.advance(shard.feed, handout, far=shard.far)

    def advance_recorder(self, handout: Handout, physics: air.Physics) -> None:
        """The rows go first, so that one which has reached a frame lacks none."""
        for played in handout.played:
            if played.district not in physics.recorders_districts:
                self.record.feed.send_frame(packed(replace(played, borders={})))
        self.advance(self.record.feed, handout)

    async def gather(self, frame: int, waits: Waits) -> bytes:
        """Returns the frame's batch. It goes on without any shard that has stalled."""

        def late() -> Iterator[int]:
            return (n for n, each in self.shards.items() if self.awaits(each, frame) or each.feed.is_swamped)

        def who_is_late() -> str | None:
            for number in late():
                return f"{'orders' if self.shards[number].answered < frame else 'borders'} of {number}"
            return None

        if not await waits.wait_for(who_is_late, STALL_S):
            for number in list(late()):
                self.leave(number, stalled=True)
        return b"".join(self.shards[number].batches.pop(frame, b"") for number in sorted(self.shards))

    def pack_ahead(self, frame: int) -> None:
        """A deputy has the whole batch while the borders are still on their way."""
        if all(shard.answered >= frame for shard in self.shards.values()):
            _pack_once(b"".join(self.shards[n].batches.get(frame, b"") for n in sorted(self.shards)))

    def awaits(self, shard: ShardLine, frame: int) -> bool:
        has_joined = shard.answered < math.inf
        owes_borders = has_joined and not self.exchange.missing.isdisjoint(shard.feed.districts)
        return shard.answered < frame or owes_borders
