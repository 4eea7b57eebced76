"""How well a relay hears each neighbour, and which of them is the way to a gateway.

Invariant: silence counts against a neighbour only if it had promised to speak, and only while this relay is
itself in touch with a gateway. A packet promises either the next few frames or just the sender's turns, so
leases that run out, and islands that lose the time, raise no false alarms. A relay that streams renews its
neighbours' leases itself, so there a promise outlasts the lease, until the next epoch.

Senders count their packets, so `link_loss` knows exactly what was lost. A link is down once it has been
silent for longer than its loss, or the bursts that the relay has lately had on any link, would explain. Links
fail together, so loss does not excuse a listener that has been silent for as long as a link that is down.

A link must work both ways. Whoever hears this relay takes its stamps, so a neighbour that only repeats an old
one hears neither it nor anybody else in touch. Such a neighbour is deaf: it can forward, mend and report
nothing, and its packets count as silence.

Facts go to the neighbour that is most often first with new stamps. Stamps come only from gateways, so the
route needs no tree and soon mends itself. To prefer clean links would make loops, since they lead down too.
"""

import math
from collections.abc import Callable, Sequence

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import WEAK_LOSS, Radio
from lanterncast.nodes.relay.link_loss import SILENT_BEATS, LinkLoss, beats_at
from lanterncast.protocol.mac.radio import HEARD, NOBODY, SHUNNED, STALE, nearest
from lanterncast.protocol.messages.cable import LinkState

JOIN_FRAMES = 24
"""A sender that has just booted beside one that streams has joined it by then."""
NEWS_S = 1.0
"""Within this long, every neighbour of a failure has noticed it and been heard."""
REVIEW_FRAMES, MOST_PATIENCE_FRAMES = 30, 64
BURSTS_IN_A_ROW, FIRST_PATIENCE_S, PATIENCE_S = 3, 0.3, 20
"""A silence may last as long as so many bursts, until the last of these after the latest. One burst may have
been a failure, so it excuses only the second of these, and each further one at most doubles that."""
COPIES_MISS, MOST_COPIES = 0.003, 5
"""A flood is sent often enough to miss a hop only so often."""
WORST_SERVED_LOSS = 0.3
DEAF_BEATS = beats_at(WEAK_LOSS)
"""Not even a weak link misses so many of a sender's frames. A relay cannot measure its own way out."""
GAP_S, GAP_MEMORY_S, MANY_GAPS = 0.2, 3.0, 1.2
"""A link is *choppy* while it has lately had so many gaps of so long. Each ends the sample of its loss, or
counts as a cut, so that may read as anything."""
FADING, LOYALTY = 0.93, 1.5
"""What a frame leaves of having been first with a stamp, and by what factor a new next hop must lead."""


class _Link(LinkLoss):
    __slots__ = (
        "due_frame",
        "firsts",
        "gap_frame",
        "gaps",
        "heard_frame",
        "is_deaf",
        "promised",
        "shunned",
        "stale_frame",
        "state",
        "up",
    )

    def __init__(self, radio: Radio, due_frame: int = 0) -> None:
        super().__init__(radio)
        self.due_frame = due_frame
        self.up, self.heard_frame, self.promised = False, -(1 << 40), 0
        self.state: LinkState | None = None
        """As last reported."""
        self.shunned = self.is_deaf = False
        self.stale_frame = 0
        """Since when it has only repeated an old stamp, or 0."""
        self.firsts = 0.0
        """How often it had lately been first with a stamp, when it was last heard."""
        self.gaps, self.gap_frame = 0.0, 0
        """How many long gaps it had lately had, when the last of them ended."""

    def firsts_by(self, frame: int) -> float:
        return self.firsts * FADING ** max(0, frame - self.heard_frame)


class Neighbours:
    def __init__(self, radio: Radio, relays: Sequence[int]) -> None:
        self.relays = list(relays)
        self.silent = list(relays)
        """Those that may be waiting for their rows."""
        self.idle: list[int] = []
        """Senders that are heard, but not in their stream slots."""
        self.is_in_doubt = False
        """A link that is served has broken its promise, though not yet for long enough to be down."""
        self.changes: dict[int, bool] = {}
        """The places whose state is news, and whether it is urgent. The caller drains it."""
        self.turned = False
        """A link has gone down or come up. The caller clears it."""
        self.next_hop = NOBODY
        self.flood_copies, self.worst_loss = 1, 0.0
        self.deaf_until = -(1 << 41)
        """When this relay was last woken from a stop. What it missed meanwhile is no link's loss."""
        self._links = [_Link(radio) for _ in relays]
        self._places = {relay: place for place, relay in enumerate(relays)}
        self._radio, self._upstream = radio, _Link(radio)
        self._first_patience, self._patience_frames = radio.frames(FIRST_PATIENCE_S), radio.frames(PATIENCE_S)
        self._burst_frame = self._silence_frames = 0
        """When a burst last ended, and how long a silence bursts explain."""
        self._excused_frame = self._summoned_frame = self._streaming_frame = self._review_frame = 0
        self.switched_frame = 0
        """When the running epoch began. The caller sets it."""
        self._judged_frame, self._word_frames = 0, radio.frames(NEWS_S)
        self._gap_frames, self._gap_memory_frames = radio.frames(GAP_S), radio.frames(GAP_MEMORY_S)
        self._failed_frame = -(1 << 41)
        """When the latest link to go down was last heard."""
        self._worst_beats = SILENT_BEATS
        """Of the links that are served. A listener's few packets may hide as much."""

    @property
    def silence_frames(self) -> int:
        """No shorter silence counts against any link."""
        return SILENT_BEATS + self._silence_frames

    def add(self, relays: Sequence[int], due_frame: int) -> None:
        """Those that are new take the next places. None is missed before `due_frame`, unless it was heard."""
        for relay in relays:
            if relay not in self._places:
                self._places[relay] = len(self.relays)
                self.relays.append(relay)
                self.silent.append(relay)
                self._links.append(_Link(self._radio, due_frame))

    @property
    def is_lossy(self) -> bool:
        return any(link.up and (link.loss or link.latest.missed) for link in self._links)

    def states(self, first: int, end: int, failing: int = NOBODY) -> list[LinkState | None]:
        """One that is not down, but long silent or shunned, is unjudged. Its other end may know better.

        A `failing` feeder is often shunned for the very loss that has to be reported.
        """
        since = self._judged_frame - self._word_frames
        return [
            None
            if link.up and ((link.shunned and relay != failing) or link.heard_frame < since)
            else link.state
            for relay, link in zip(self.relays[first:end], self._links[first:end], strict=True)
        ]

    def heard(self) -> list[int]:
        """Without those whose stamps are so stale that they can have no video to give."""
        return [
            self.relays[place]
            for place, link in enumerate(self._links)
            if link.up and self._stale_frames(link, 0) < DEAF_BEATS
        ]

    def loss_of(self, relay: int) -> float:
        return self._links[self._places[relay]].loss

    def bursty_losses(self) -> list[tuple[int, float]]:
        """Returns the place and real loss of each link that is reported to lose, and does so in bursts."""
        found = [
            (link.state.loss - link.bursty_loss, place, link.bursty_loss)
            for place, link in enumerate(self._links)
            if link.up and link.state and link.state.loss and link.bursty_loss
        ]
        return [(place, loss) for _, place, loss in sorted(found, reverse=True)]

    def choppy(self, frame: int) -> list[int]:
        return [
            self.relays[place]
            for place, link in enumerate(self._links)
            if link.gaps > MANY_GAPS and self._gaps(link, frame) > MANY_GAPS
        ]

    def _gaps(self, link: _Link, frame: int) -> float:
        return link.gaps * math.exp(min(0, link.gap_frame - frame) / self._gap_memory_frames)

    def hear(self, records: bytes, now: int) -> None:
        links, best, best_place = self._links, 0.0, 0
        for near, packets, missed, low_bits, promised, firsts, runs, run_frames in HEARD.iter_unpack(records):
            if (place := self._places.get(near, -1)) < 0:  # It may be the only way to the row that names it.
                if firsts > LOYALTY * self._upstream.firsts_by(now):
                    self.next_hop, self._upstream = near, _Link(self._radio)
                continue
            link, frame = links[place], min(now, nearest(low_bits, now))
            if link.shunned != (run_frames >= SHUNNED):
                link.shunned, self.changes[place] = not link.shunned, True
            if not run_frames & STALE:
                link.stale_frame, link.is_deaf = 0, False
            elif link.is_deaf:
                continue
            elif not link.stale_frame:
                link.stale_frame = frame
            run_frames %= STALE
            if missed and run_frames >= self._gap_frames and link.promised:
                link.gaps, link.gap_frame = self._gaps(link, frame) + 1, frame
            latest, was_cut = link.latest, not (link.up or 0 < run_frames <= MOST_PATIENCE_FRAMES)
            missed *= not was_cut and link.heard_frame >= self.deaf_until
            if missed and run_frames <= MOST_PATIENCE_FRAMES:
                missed = link.unwrapped(missed, runs, run_frames)
            latest.packets += packets + missed
            if missed:
                latest.missed, latest.runs = latest.missed + missed, latest.runs + runs
                if (
                    run_frames > SILENT_BEATS
                    and 2 * run_frames > link.beats
                    and link.loss <= WORST_SERVED_LOSS
                ):
                    self._note_burst(frame, run_frames)
            if not link.up:
                self._revive(place, link)
            link.firsts = firsts + link.firsts_by(frame)
            link.heard_frame, link.promised = frame, promised
            if firsts and (lately := link.firsts_by(now)) > best:
                best, best_place = lately, place
        if best and (self.next_hop == NOBODY or best > LOYALTY * self._upstream.firsts_by(now)):
            self.next_hop, self._upstream = self.relays[best_place], links[best_place]

    def excuse(self, frame: int) -> None:
        """Call while this relay is out of touch, or silent."""
        self._excused_frame = self._summoned_frame = self._streaming_frame = frame

    def summon(self, frame: int) -> None:
        """Call as a rescue starts. Listeners then owe a packet in every frame, and no silence is forgiven."""
        self._summoned_frame = self._streaming_frame = frame

    def judge(self, frame: int, cycle_frames: int, streaming: bool, layers_of: Callable[[int], int]) -> None:
        """Call while it is neither. All before `frame` has been heard."""
        self._judged_frame = frame
        if not streaming:
            self._streaming_frame = frame
        if frame - self._review_frame >= REVIEW_FRAMES:
            self._review(frame)
        self.idle.clear()
        self.is_in_doubt = False
        for place, link in enumerate(self._links):
            if link.stale_frame and link.up and self._is_deaf(link, self.relays[place], cycle_frames):
                link.is_deaf = True
                self._bury(place, link)
            silent_frames = frame - link.heard_frame
            if silent_frames > SILENT_BEATS and link.promised and link.up and link.loss <= WORST_SERVED_LOSS:
                self.is_in_doubt = True
            if silent_frames <= link.beats or (link.state and not link.up):
                continue
            if streaming and link.up and layers_of(self.relays[place]):
                self.idle.append(self.relays[place])
            elif link.up and not link.promised and silent_frames <= SILENT_BEATS * cycle_frames:
                continue  # a listener between turns, which is most links on most wakes
            beats = link.beats
            steady = link.promised >= min(beats, 2 * SILENT_BEATS)
            is_together = link.heard_frame <= self._failed_frame and link.loss <= WORST_SERVED_LOSS
            turns = SILENT_BEATS if is_together else max(beats, self._worst_beats)
            silence_frames = beats if steady else turns * cycle_frames + link.promised
            if link.promised and link.heard_frame > max(self._streaming_frame, self.switched_frame):
                silence_frames = min(silence_frames, link.promised + max(beats, DEAF_BEATS))
            due = link.heard_frame + 1 + silence_frames + self._silence_frames
            if link.heard_frame < self._excused_frame:
                due = self._excused_frame + JOIN_FRAMES + (beats + 2) * cycle_frames
            has_joined = frame >= self._streaming_frame + JOIN_FRAMES
            if link.heard_frame < self._summoned_frame and has_joined and layers_of(self.relays[place]):
                due = frame
            if due <= frame and (link.up or link.due_frame <= frame):
                self._bury(place, link)

    def _is_deaf(self, link: _Link, relay: int, cycle_frames: int) -> bool:
        """Whether it has missed more of this relay's frames of video, or of its turns, than loss explains."""
        if relay >= ACROSS:  # It is sent a stamp in every frame.
            return self._stale_frames(link, self._excused_frame) >= DEAF_BEATS
        turns = self._stale_frames(link, self._excused_frame) // cycle_frames
        return self._stale_frames(link, self._streaming_frame) >= DEAF_BEATS or turns > max(
            link.beats, self._worst_beats
        )

    def _stale_frames(self, link: _Link, since: int) -> int:
        """Less those that bursts explain."""
        return link.stale_frame and link.heard_frame - max(link.stale_frame, since) - self._silence_frames

    def _note_burst(self, frame: int, frames: int) -> None:
        most = min(max(2 * self._silence_frames, self._first_patience), MOST_PATIENCE_FRAMES)
        self._burst_frame = frame
        self._silence_frames = max(self._silence_frames, min(BURSTS_IN_A_ROW * frames, most))

    def _revive(self, place: int, link: _Link) -> None:
        link.up, self.changes[place] = True, link.state is not None
        link.state, self.turned = link.report(), True
        if self.relays[place] in self.silent:
            self.silent.remove(self.relays[place])

    def _bury(self, place: int, link: _Link) -> None:
        if link.up and link.loss <= WEAK_LOSS:
            self.silent.append(self.relays[place])
            self._failed_frame = max(self._failed_frame, link.heard_frame)
        self.turned = True
        if link is self._upstream:
            self.next_hop = NOBODY
        waited_frames = self._silence_frames * (link.up and not link.is_deaf)
        link.up, link.state, self.changes[place] = False, LinkState(1, 0, waited_frames), True

    def _review(self, frame: int) -> None:
        frames, self._review_frame = frame - self._review_frame, frame
        self._silence_frames *= frame - self._burst_frame < self._patience_frames
        worst = 0.0
        for place, link in enumerate(self._links):
            if link.review(frames) and link.up:
                link.state, self.changes[place] = link.report(), self.changes.get(place, False)
            if link.up and worst < link.loss <= WORST_SERVED_LOSS:
                worst = link.loss
        self.worst_loss = worst
        self._worst_beats, self.flood_copies = beats_at(worst), _copies(worst)


def _copies(loss: float) -> int:
    return min(MOST_COPIES, math.ceil(math.log(COPIES_MISS, loss))) if COPIES_MISS < loss < 1 else 1
