"""How a new hub goes on from where the last one had come to, on the same machine or on another.

Each replica says which frame it has reached. Those that are ahead recount what the others have missed, and
all say their last words again. One that is too late or too far behind joins as if it were new. If no
replica has an air left, a deputy goes on from the last frame that anybody remembers.

Invariant: whatever any replica that goes on was given for a district, the others are given too.
"""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.packing import unpack
from lanterncast.model.errors import UserError

PATIENCE_S = 1.0
"""For the other replicas, once one is back from which the air could go on."""
_LOOK_S = 0.005


class Handout(NamedTuple):
    """All that the replicas are told as a frame begins."""

    advance: air.Advance
    played: Sequence[air.Played]

    def borders(self, districts: Sequence[int]) -> dict[int, bytes]:
        """Those that some replica has been given already stand."""
        given, wanted = self.advance.borders, (*districts, air.EVERY_DISTRICT)
        return air.join_borders(self.played, districts) | {to: given[to] for to in wanted if to in given}


@dataclass
class _Offer:
    resume: air.Resume
    shard: int | None
    has_recounted: bool = False
    missed: list[Handout] = field(default_factory=list)


class Takeover:
    def __init__(self, physics: air.Physics, districts: int, candidate: HubCandidate) -> None:
        self.is_decided = asyncio.Event()
        self.is_under_way = True
        self._run_id, self._districts, self._candidate = physics.run_id, districts, candidate
        self._agreement = physics.agreement
        self._recall: air.Recall | None = None
        self._orders: list[air.FromConductor] = []
        """What else the conductor has said meanwhile."""
        self._offers: dict[Feed, _Offer] = {}
        self._remains: dict[int | None, air.Remains] = {}
        self._advances: dict[int, air.Advance] = {}
        self._played: dict[tuple[int, int], air.Played] = {}

    def puts_off(self, message: air.FromConductor) -> bool:
        if isinstance(message, air.Recall):
            self._recall = message
        elif self.is_under_way and not (isinstance(message, air.Leave) and message.if_joined):
            self._orders.append(message)
        return self.is_under_way

    def finish(self) -> list[air.FromConductor]:
        """Returns what has been put off."""
        self.is_under_way = False
        self.is_decided.set()
        self._advances, self._played = {}, {}
        return self._orders

    def hear(self, feed: Feed, message: Any, shard: int | None = None) -> bool:
        """Whether the message was for this alone."""
        if self.is_decided.is_set():
            return isinstance(message, air.Resume | air.Remains | air.Recount | air.Advance)
        if isinstance(message, air.Resume) and message.physics.run_id == self._run_id:
            self._offers[feed] = _Offer(message, shard)
        elif isinstance(message, air.Remains) and message.physics.run_id == self._run_id:
            self._remains[shard] = message
        elif offer := self._offers.get(feed):
            offer.has_recounted |= isinstance(message, air.Recount)
            if isinstance(message, air.Advance | air.Played):
                self._note(message, far=offer.resume.physics.far)
        return True

    def _note(self, message: air.Advance | air.Played, *, far: bool) -> None:
        if isinstance(message, air.Played):
            self._played[message.frame, message.district] = message
        elif known := self._advances.get(message.frame):
            known.borders.update(message.borders)
        else:
            batch = unpack(message.batch) if far else message.batch
            self._advances[message.frame] = replace(message, batch=batch)

    async def decide(
        self, prepare: Callable[[air.Recall, air.Resume], None]
    ) -> tuple[air.Recall, dict[int, int]]:
        """Returns how many `Apply` were in force in each frame that the conductor has missed.

        Before any replica is answered, `prepare` is told of the one that is furthest.
        """
        patience_s = PATIENCE_S
        while not (self._recall and (self._keep_sound_offers(self._recall) or self._may_begin_anew())) or (
            self._awaits_others(self._recall) and (patience_s := patience_s - _LOOK_S) > 0
        ):
            await asyncio.sleep(_LOOK_S)
        if not (self._offers or self._candidate.number):  # That is left to a deputy, which has no record.
            self._candidate.deposed.set()
            await asyncio.Event().wait()
        await self._recount()
        recall, newest = self._recall, self._newest()
        applied = {f: count for offer in self._offers.values() for f, count in offer.resume.applied.items()}
        self._offers = {feed: offer for feed, offer in self._offers.items() if self._catch_up(offer, newest)}
        prepare(recall, newest)
        self.is_decided.set()
        while self._offers:
            await asyncio.sleep(0)
        if not recall.began:
            return recall, {newest.frame: 0}
        if min(applied) > recall.began.frame + 1 and applied[min(applied)] != recall.applied:
            raise UserError("the air's hub has died too far ahead of the scenario for another to take over")
        return recall, {
            f: applied.get(f, recall.applied) for f in range(recall.began.frame + 1, newest.frame + 1)
        }

    async def missed_by(self, feed: Feed) -> list[Handout] | None:
        """None for a replica that must join anew. Any other is told that it goes on."""
        try:
            await self.is_decided.wait()
        except asyncio.CancelledError:
            feed.channel.close()
            raise
        if feed not in self._offers:
            return None
        feed.channel.send(air.GoOn(not (self._recall and self._recall.began)))
        return self._offers.pop(feed).missed

    def _may_begin_anew(self) -> bool:
        return bool(self._all_remains() and self._recall and not self._recall.began)

    def _all_remains(self) -> list[air.Remains]:
        """If every shard's machine is new, only head-ends and controllers remember the run."""
        if self._remains or not (told := self._candidate.physics_reported_by_followers(self._run_id)):
            return list(self._remains.values())
        physics = msgpack.decode(told, type=air.Physics)
        return [air.Remains(physics, 0)] if physics.agreement == self._agreement else []

    def _newest(self) -> air.Resume:
        if not self._offers:
            last = max(self._all_remains(), key=lambda remains: remains.frame)
            return air.Resume(last.physics, max(last.frame, self._candidate.furthest_frame) + 1, 0, (), {})
        return max((offer.resume for offer in self._offers.values()), key=lambda at: (at.term, at.frame))

    def _keep_sound_offers(self, recall: air.Recall) -> int:
        """One that an earlier hub had left out may have been given other frames, or have no radios on."""
        self._offers = {feed: offer for feed, offer in self._offers.items() if feed.channel.is_open}
        if self._offers:
            newest, offers = self._newest(), self._offers.items()
            known = None, *(recall.shards if recall.began else newest.shards)
            self._offers = {f: o for f, o in offers if o.shard in known and o.resume.term == newest.term}
        return len(self._offers)

    def _awaits_others(self, recall: air.Recall) -> bool:
        if not self._offers:
            return sum(voter.startswith("shard") for voter in self._candidate.heard) > len(self._remains)
        expected = {None, *recall.shards} if recall.began else {*self._newest().shards}
        absent = expected - {offer.shard for offer in self._offers.values()} - self._remains.keys()
        return any(shard is None or self._candidate.hears(f"shard {shard}") for shard in absent)

    async def _recount(self) -> None:
        if len(frames := {offer.resume.frame for offer in self._offers.values()}) < 2:
            return
        oldest, patience_s = min(frames), PATIENCE_S
        for feed in (asked := dict(self._offers)):
            feed.channel.send(air.Recount(oldest))
        while any(f.channel.is_open and not o.has_recounted for f, o in asked.items()) and patience_s > 0:
            await asyncio.sleep(_LOOK_S)
            patience_s -= _LOOK_S
        self._offers = {f: o for f, o in asked.items() if o.has_recounted or o.resume.frame == oldest}

    def _catch_up(self, offer: _Offer, newest: air.Resume) -> bool:
        """Finds what it has missed. Rows that have died with their shard leave the recorder a gap."""
        present = {each.shard for each in self._offers.values()}
        for frame in range(offer.resume.frame + 1, newest.frame + 1):
            advance = self._advances.get(frame)
            if not advance or (offer.shard is None and not present.issuperset(advance.shards)):
                return False
            districts = range(self._districts if self._districts > 1 and frame > 1 else 0)
            played = [self._played.get((frame - 2, n)) or air.Played(n, frame - 2) for n in districts]
            offer.missed.append(Handout(advance, played))
        return True
