"""How well a relay hears each neighbour.

Invariant: silence counts against a neighbour only if it had promised to speak, and only while this relay is
itself in touch with a gateway. A beacon promises either the next few frames or just the sender's turns, so
leases that run out, and islands that lose the time, raise no false alarms.

Loss is judged by a cumulative sum: each missed beacon adds 1 and each expected one takes `TOLERATED_LOSS`
away. That ignores the 2% that a usable link may lose, and finds 20% within half a second.
"""

import math

from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.wire.cable import Quality

PROMISED_FRAMES = 5
"""A sender that misses this many beacons in a row is down."""
MISSED_TURNS = 4
GRACE_FRAMES = 40
"""After a boot or an absence, neighbours have this long and their turns to be heard."""

TOLERATED_LOSS = 0.06
LOSS_MEMORY_FRAMES = 100
POOR_SCORE, MAX_SCORE, FLAP_SCORE = 6.0, 12.0, 3.5

DOWN, POOR, GOOD = Quality.DOWN, Quality.POOR, Quality.GOOD


class _Neighbour:
    __slots__ = ("every_frames", "heard", "heard_frame", "missed", "quality", "score")

    def __init__(self, frame: int) -> None:
        self.heard_frame = frame
        self.every_frames = 1
        self.quality = GOOD
        self.score = self.heard = self.missed = 0.0


class Neighbours:
    def __init__(self) -> None:
        self.cycle_frames = MAX_CYCLE_FRAMES
        self.up = 0
        """How many are not down."""
        self.changes: dict[int, Quality] = {}
        """The caller drains it. Those first heard during the grace are left to the roster."""
        self.settled_frame: int | None = None
        """When the grace ends, or None while this relay is out of touch."""
        self._known: dict[int, _Neighbour] = {}
        self._excused_frame = self._judgement_frame = 0
        self._grace_frames = GRACE_FRAMES

    def hear(self, sender: int, beacons: int, frame: int, streaming: bool) -> bool:
        """Takes a count of beacons, the last of them from `frame`, and says whether the link is good."""
        neighbour = self._known.get(sender)
        if neighbour is None:
            neighbour = self._known[sender] = _Neighbour(frame)
            self.up += 1
            if self.settled_frame is not None and frame >= self.settled_frame - self.cycle_frames:
                self.changes[sender] = GOOD
        elif (
            frame - neighbour.heard_frame > beacons * neighbour.every_frames
            or neighbour.score
            or neighbour.quality is not GOOD
        ):
            self._score(sender, neighbour, beacons, frame, streaming)
        neighbour.heard += beacons
        neighbour.heard_frame = frame
        neighbour.every_frames = 1 if streaming else self.cycle_frames
        return neighbour.quality is GOOD

    def shorten_first_grace(self, frame: int, waited_frames: int, seating_frames: int) -> None:
        """Call when the first table comes. Neighbours have had that wait to boot, and need only a seat."""
        grace_frames = min(GRACE_FRAMES, max(GRACE_FRAMES - waited_frames, seating_frames))
        if self.settled_frame is None:
            self._grace_frames = grace_frames
        else:
            turns_frames = MISSED_TURNS * self.cycle_frames
            self.settled_frame = min(self.settled_frame, frame + grace_frames + turns_frames)

    def lose_touch(self) -> None:
        self.settled_frame = None

    def judge(self, frame: int) -> None:
        """Call while in touch with a gateway."""
        turns_frames = MISSED_TURNS * self.cycle_frames
        if self.settled_frame is None:
            self._excused_frame = frame
            self.settled_frame = frame + self._grace_frames + turns_frames
            self._grace_frames = GRACE_FRAMES
        elif frame < self._judgement_frame:
            return
        self._judgement_frame = frame + PROMISED_FRAMES
        for sender, neighbour in self._known.items():
            due = (
                neighbour.heard_frame + 1 + (PROMISED_FRAMES if neighbour.every_frames == 1 else turns_frames)
            )
            if neighbour.heard_frame < self._excused_frame:
                due = self.settled_frame
            if due > frame:
                if due < self._judgement_frame:
                    self._judgement_frame = due
            elif neighbour.quality is not DOWN:
                neighbour.quality = DOWN
                self.up -= 1
                self.changes[sender] = DOWN

    def least_loss(self, frames: int) -> float:
        """Lately, on the best link from a neighbour that streams. The last call was `frames` ago."""
        kept, losses = math.exp(-frames / LOSS_MEMORY_FRAMES), []
        for known in self._known.values():
            known.heard, known.missed = known.heard * kept, known.missed * kept
            if known.heard + known.missed >= LOSS_MEMORY_FRAMES / 2:
                losses.append(known.missed / (known.heard + known.missed))
        return min(losses, default=0)

    def quality(self, sender: int) -> Quality:
        return self._known[sender].quality if sender in self._known else DOWN

    def every_frames(self, sender: int | None) -> int:
        """How often it has promised to speak."""
        return self._known[sender].every_frames if sender is not None else 0

    def silent(self) -> list[int]:
        """Those that were heard once, and are down."""
        return [sender for sender, known in self._known.items() if known.quality is DOWN]

    def heard(self) -> dict[int, Quality]:
        """Those that are not down."""
        return {sender: known.quality for sender, known in self._known.items() if known.quality is not DOWN}

    def _score(self, sender: int, neighbour: _Neighbour, beacons: int, frame: int, streaming: bool) -> None:
        if neighbour.quality is DOWN:
            neighbour.score += FLAP_SCORE
            self.up += 1
        elif self.settled_frame is not None and neighbour.heard_frame >= self._excused_frame:
            every_frames = neighbour.every_frames if streaming else self.cycle_frames
            expected = max(beacons, (frame - neighbour.heard_frame) // every_frames)
            neighbour.missed += expected - beacons
            neighbour.score += expected - beacons - expected * TOLERATED_LOSS
        neighbour.score = max(0.0, min(MAX_SCORE, neighbour.score))
        poor = neighbour.score >= POOR_SCORE or (neighbour.quality is POOR and neighbour.score > 0)
        quality = POOR if poor else GOOD
        if quality is not neighbour.quality:
            neighbour.quality = quality
            self.changes[sender] = quality
