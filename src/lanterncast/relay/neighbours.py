"""How well a relay hears each neighbour, and which of them is the way to a gateway.

Invariant: silence counts against a neighbour only if it had promised to speak, and only while this relay is
itself in touch with a gateway. A packet promises either the next few frames or just the sender's turns, so
leases that run out, and islands that lose the time, raise no false alarms.

Senders count their packets, so loss is known exactly, and kept as two rates: over about a second, to follow
changes, and since the last report, to settle. Bursts show as scatter from one review to the next, and make
both less sure. A link is down once it has been silent for longer than its loss, or its recent silences,
would explain.

Facts go to the neighbour that is first with new stamps. Stamps come only from gateways, so the route needs
no tree, has no loops that last, and mends itself as fast as stamps travel.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from lanterncast.mac.radio import HEARD, NOBODY
from lanterncast.model.mesh import Radio
from lanterncast.model.world import USABLE_LOSS
from lanterncast.wire.cable import LinkState

SILENT_BEATS, BEATS_PER_LOSS = 4, 40
"""A lossless link is down after so many frames or turns. With loss it has more, so chance does it under once
in 100,000."""
JOIN_FRAMES = 24
"""A sender that has just booted beside one that streams has joined it by then."""
REVIEW_FRAMES = 16
LOSS_MEMORY_S, LEAST_MEMORY_PACKETS = 1.0, 50
SILENCE_MEMORY_S = 20
LEAST_CHANGE, LEAST_CHANGE_SHARE, SIGMAS = 0.004, 0.25, 3
"""A rate is news if it has moved by all of these."""
SCATTER_REVIEWS, BURSTY = 8, 3
"""Scatter is averaged over so many reviews. Chance, or one change of rate, seldom lifts it to `BURSTY`."""
COPIES_MISS, MOST_COPIES = 0.003, 5
"""A note is sent often enough to miss a hop only so often."""
WORST_SERVED_LOSS = 0.3


@dataclass(slots=True)
class _Sample:
    packets: float = 0
    missed: float = 0
    """Of those."""

    @property
    def loss(self) -> float:
        return self.missed / self.packets if self.packets else 0

    def differs_from(self, loss: float, clumping: float = 1) -> bool:
        own = self.loss if self.packets else loss
        larger = max(own, loss)
        doubt = SIGMAS * math.sqrt(clumping * larger * (1 - larger) / (self.packets + 1))
        return abs(own - loss) > max(LEAST_CHANGE, LEAST_CHANGE_SHARE * min(larger, USABLE_LOSS / 2), doubt)

    def scatter(self, other: "_Sample") -> float:
        """How far apart two samples are. It averages 1 if packets are lost one by one, at one rate."""
        both = (self.missed + other.missed) / (self.packets + other.packets)
        return (self.loss - other.loss) ** 2 / (both * (1 - both) * (1 / self.packets + 1 / other.packets))


@dataclass(slots=True)
class _Link:
    up: bool = False
    state: LinkState | None = None
    """As last reported."""
    heard_frame: int = -(1 << 40)
    promised: int = 0
    packets: int = 0
    missed: int = 0
    """Since the last review."""
    recent: _Sample = field(default_factory=_Sample)
    since_report: _Sample = field(default_factory=_Sample)
    loss: float = 0
    silence_frames: float = 0
    latest: _Sample = field(default_factory=_Sample)
    """The last review's."""
    spiked: bool = False
    """It lost much more than those before."""
    scatter: float = 1

    @property
    def clumping(self) -> float:
        """So many packets tell as much as one would if losses did not come in bursts."""
        return self.scatter if self.scatter > BURSTY else 1

    def count(self, kept: float) -> bool:
        """Takes the packets since the last review into the samples, and says whether any loss is in sight.

        One spike may be a burst. After two in a row, what came before them is forgotten.
        """
        recent, sent, missed = self.recent, self.packets + self.missed, self.missed
        self.packets = self.missed = 0
        if sent and (missed or self.latest.missed):
            before, latest = self.latest, _Sample(sent, missed)
            spiked = latest.loss > 2 * self.loss and latest.differs_from(self.loss, self.clumping)
            if spiked and self.spiked:
                recent, self.recent, spiked = before, before, False
            elif before.packets:
                scatter = min(latest.scatter(before), SCATTER_REVIEWS * self.scatter)
                self.scatter = max(1, self.scatter + (scatter - self.scatter) / SCATTER_REVIEWS)
            self.latest, self.spiked = latest, spiked
        elif sent:
            self.latest.packets = sent
        if recent.packets > (least := LEAST_MEMORY_PACKETS * self.clumping):
            share = max(kept, least / recent.packets)
            recent.packets, recent.missed = recent.packets * share, recent.missed * share
        for sample in (recent, self.since_report):
            sample.packets += sent
            sample.missed += missed
        self.loss = recent.loss
        return bool(recent.missed or (self.state and self.state.loss))

    def news(self, reported: float) -> LinkState | None:
        """Bursts may raise a rate as far as usable, but neither lower it nor put the link out of use."""
        for sample in (self.recent, self.since_report):
            loss, clumping = sample.loss, self.clumping
            if clumping > 1 and loss > USABLE_LOSS and not sample.differs_from(USABLE_LOSS, clumping):
                loss = USABLE_LOSS
            rising = reported < loss <= USABLE_LOSS
            if loss != reported and sample.differs_from(reported, 1 if rising else clumping):
                return LinkState(loss, round(sample.packets))
        return None


class Neighbours:
    def __init__(self, radio: Radio, relays: Sequence[int]) -> None:
        self.relays = relays
        self.silent = list(relays)
        self.idle: list[int] = []
        """Senders that are heard, but not in their stream slots."""
        self.changes: dict[int, bool] = {}
        """The places whose state is news, and whether it is urgent. The caller drains it."""
        self.next_hop = NOBODY
        self.up_copies = self.flood_copies = 1
        self._links = [_Link() for _ in relays]
        self._by_relay = dict(zip(relays, self._links, strict=True))
        self._upstream = _Link()
        self._loss_frames, self._silence_frames = radio.frames(LOSS_MEMORY_S), radio.frames(SILENCE_MEMORY_S)
        self._excused_frame = self._streaming_frame = self._review_frame = 0

    def states(self, first: int, end: int) -> list[LinkState | None]:
        return [link.state for link in self._links[first:end]]

    def heard(self) -> list[int]:
        return [relay for relay, link in zip(self.relays, self._links, strict=True) if link.up]

    def loss_of(self, relay: int) -> float:
        return self._by_relay[relay].loss

    def hear(self, records: bytes, now: int) -> None:
        links, best = self._links, 0.0
        for place, packets, missed, low_bits, promised, firsts in HEARD.iter_unpack(records):
            link, frame = links[place], now - (now - low_bits & 0xFFFF)
            link.packets += packets
            link.missed += missed
            if not link.up:
                self._revive(place, link, frame - link.heard_frame if missed else 0)
            link.heard_frame, link.promised = frame, promised
            if firsts and (merit := firsts * (1 - link.loss) ** 8 * (8 if promised else 1)) > best:
                best, self.next_hop, self._upstream = merit, self.relays[place], link

    def excuse(self, frame: int) -> None:
        """Call while this relay is out of touch, or silent."""
        self._excused_frame = self._streaming_frame = frame

    def judge(self, frame: int, cycle_frames: int, streaming: bool, layers_of: Callable[[int], int]) -> None:
        """Call while it is neither. All before `frame` has been heard."""
        if not streaming:
            self._streaming_frame = frame
        if frame - self._review_frame >= REVIEW_FRAMES:
            self._review(frame)
        self.idle.clear()
        for place, link in enumerate(self._links):
            silent_frames = frame - link.heard_frame
            if silent_frames <= SILENT_BEATS or (link.state and not link.up):
                continue
            if streaming and link.up and layers_of(self.relays[place]):
                self.idle.append(self.relays[place])
            elif link.up and not link.promised and silent_frames <= SILENT_BEATS * cycle_frames:
                continue  # a listener between turns, which is most links on most wakes
            beats = SILENT_BEATS + int(BEATS_PER_LOSS * link.loss)
            steady = link.promised >= min(beats, 2 * SILENT_BEATS)
            due = link.heard_frame + 1 + (beats if steady else beats * cycle_frames + link.promised)
            due = max(due, link.heard_frame + int(2 * link.silence_frames))
            if link.heard_frame < self._excused_frame:
                due = self._excused_frame + JOIN_FRAMES + (beats + 2) * cycle_frames
                if frame >= self._streaming_frame + JOIN_FRAMES and layers_of(self.relays[place]):
                    due = frame
            if due <= frame:
                self._bury(place, link)

    def _revive(self, place: int, link: _Link, lossy_silence_frames: int) -> None:
        link.up, link.silence_frames = True, max(link.silence_frames, lossy_silence_frames)
        self.changes[place] = link.state is not None
        link.state = LinkState(link.loss, round(link.recent.packets) + link.packets)
        self.silent.remove(self.relays[place])

    def _bury(self, place: int, link: _Link) -> None:
        if link.up:
            self.silent.append(self.relays[place])
        if link is self._upstream:
            self.next_hop = NOBODY
        link.up, link.state, self.changes[place] = False, LinkState(1, 0), True

    def _review(self, frame: int) -> None:
        frames, self._review_frame, worst = frame - self._review_frame, frame, 0.0
        kept = math.exp(-frames / self._loss_frames)
        for place, link in enumerate(self._links):
            lossy = link.count(kept)
            if lossy and link.up and link.state:
                link.silence_frames *= math.exp(-frames / self._silence_frames)
                worst = max(worst, link.loss * (link.loss <= WORST_SERVED_LOSS))
                if news := link.news(reported := link.state.loss):
                    link.state, link.since_report = news, _Sample()
                    self.changes[place] = (
                        self.changes.get(place, False) or reported <= USABLE_LOSS < news.loss
                    )
        self.up_copies, self.flood_copies = _copies(self._upstream.loss), _copies(worst)


def _copies(loss: float) -> int:
    return min(MOST_COPIES, math.ceil(math.log(COPIES_MISS, loss))) if COPIES_MISS < loss < 1 else 1
