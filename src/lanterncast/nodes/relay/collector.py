"""A gateway's end of the reports: the facts that have come up over the air, and how its cable is doing.

A gateway whose cable is silent while the air brings new stamps has lost its uplink. Until it is fed again it
is an ordinary relay: it adds no pulse to the stamps, so facts pass through it to a gateway that has one.

Invariant: the gateway that brought the newest stamp has its uplink, so facts always have somewhere to go.
"""

from collections import defaultdict, deque

from lanterncast.nodes.relay.feed_timing import FeedTiming
from lanterncast.nodes.relay.streams import TIMELY_SHARE
from lanterncast.protocol.messages.accounts import BurstsFact, HoldingFact, ServedFact
from lanterncast.protocol.messages.cable import (
    REPORT_EVERY_FRAMES,
    CapacityFact,
    Claim,
    Fact,
    Feed,
    Intake,
    KeyFact,
    LinksFact,
    Report,
)
from lanterncast.protocol.messages.cadence import report_every_frames
from lanterncast.protocol.messages.facts import read_fact
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.messages.leases import CABLE_FRAMES, SLACK_FRAMES
from lanterncast.protocol.messages.tenure import is_usable

REPLAY_FRAMES = 100
"""All that it knows goes again in so many feeds, or in so many frames for a node that has just connected."""
NAPS_A_DELAY = 8
"""Its own viewers' video waits for a wake on the cable, and for another in the radio."""
KEPT_GAPS = 8
STEADY_CLAIMS, LATELY_CLAIMS = 20, 300
"""The first is more than a cut or a pause can hold up for less than a term."""
GONE_TERMS = 3
"""A line whose delay has just grown is silent for over a term."""
_SECOND_FORMATS: tuple[type, ...] = (ServedFact, HoldingFact, BurstsFact, KeyFact)


class _Claims:
    """How late one head-end's claims are. One that is too late to be of use only shows that it is there."""

    def __init__(self) -> None:
        self.gone_frame = 0
        self._lags = deque([0], maxlen=STEADY_CLAIMS)
        self._steady_lags = deque([0], maxlen=LATELY_CLAIMS)

    @property
    def lag(self) -> int:
        """No less than it has lately been for a while, since each change may cost a commit."""
        return max(self._lags[-1], *self._steady_lags)

    def note(self, lag: int, frame: int, term_frames: int) -> None:
        self.gone_frame = frame + GONE_TERMS * term_frames
        if is_usable(lag, term_frames):
            self._lags.append(lag)
            least = min(self._lags)
            # A long line that wanders gets whole terms at once, and not by a commit for each step on the way.
            wanders = least > 2 * CABLE_FRAMES and max(self._lags) > least + CABLE_FRAMES
            most = max(self._lags) + -max(self._lags) % term_frames
            self._steady_lags.append(most if wanders else least)


def _part_of(fact: Fact) -> int:
    """Tells apart one relay's facts of one kind."""
    if isinstance(fact, LinksFact):
        return fact.first
    if isinstance(fact, CapacityFact):
        return fact.far
    return -2 - _SECOND_FORMATS.index(type(fact)) if isinstance(fact, _SECOND_FORMATS) else -1


class Collector:
    """It keeps replaying what it knows, for controllers that were away, as fast as its line allows."""

    def __init__(self, gateway: int, layer_count: int, delay_frames: int = 0) -> None:
        self._gateway, self._layer_count = gateway, layer_count
        self._known: dict[tuple[int, int, int], Fact] = {}
        self._news: list[Fact] = []
        self.is_urgent = False
        """Some news cannot wait for the next report of one among many gateways."""
        self.spare_facts: int | None = None
        """As `WayUp.spare_facts`. Unless it is None, other news waits too."""
        self.feed_timing = FeedTiming()
        self._replay: deque[tuple[int, int, int]] = deque()
        self._hurried = 0
        """How many facts are still to be replayed for such a node."""
        self._report_frame, self._awake_since = -REPORT_EVERY_FRAMES, 0
        self._feed_lag: int | None = None
        self._feed_cap: int | None = None
        self._fed_horizon = self._wanted_from = 0
        self._delay_frames, self._bridged_frames = delay_frames, TIMELY_SHARE * delay_frames
        """A longer break could not be made good in time, and trying would hold up what follows."""
        self._newest_feed: int | None = None
        self._gaps: deque[tuple[int, int]] = deque(maxlen=KEPT_GAPS)
        self._claims: defaultdict[int, _Claims] = defaultdict(_Claims)
        """By head-end."""

    def note_claim(self, claim: Claim, frame: int, term_frames: int) -> None:
        self._claims[claim.head_end_index].note(frame - claim.frame, frame, term_frames)

    def nap_frames(self, frame: int, idle_frames: int) -> int:
        """One that passes no video on for so many frames lets feeds wait, unless it has claims to answer."""
        timing = self.feed_timing
        if timing.every_frames == 1:
            return 1
        if any(frame <= each.gone_frame for each in self._claims.values()):
            idle_frames = 0
        by_reports = report_every_frames(timing.every_frames) + timing.every_frames // 2
        return timing.nap_frames(frame, min(idle_frames, by_reports, self._delay_frames // NAPS_A_DELAY))

    def replay_soon(self) -> None:
        self._hurried = len(self._known)

    def has_uplink(self, horizon: int) -> bool:
        """`horizon` is that of the newest stamp, from the cable or the air."""
        return horizon - self._fed_horizon <= SLACK_FRAMES - CABLE_FRAMES

    def note_feed(self, feed: Feed, frame: int, horizon: int) -> None:
        """A copy that has been overtaken by another way says nothing of the way that is in use."""
        self._fed_horizon, newest = horizon, feed.frame if self._newest_feed is None else self._newest_feed
        if feed.frame < newest <= frame + CABLE_FRAMES:
            return
        expected_frames = min(self.feed_timing.every_frames, feed.every_frames)
        self.feed_timing.note(feed, frame)
        self._feed_cap, lag_frames = feed.cap, frame - feed.frame
        self._feed_lag = max(0, lag_frames if self._feed_lag is None else min(lag_frames, self._feed_lag))
        if feed.frame - newest > self._bridged_frames:
            self._wanted_from = feed.frame
        elif feed.frame - newest > expected_frames:
            if len(self._gaps) == KEPT_GAPS:  # A burst of lean feeds must not push out word of a loss.
                self._gaps.appendleft((self._gaps.popleft()[0], self._gaps.popleft()[1]))
            self._gaps.append((newest, feed.frame))
        self._newest_feed = max(newest, feed.frame)

    def hear(self, kind: int, body: bytes, frame: int, is_urgent: bool = False) -> None:
        if fact := read_fact(kind, body, frame, self._layer_count):
            key = (fact.origin, kind, _part_of(fact))
            if key not in self._known or fact.frame > self._known[key].frame:
                self._known[key] = fact
                self._news.append(fact)
                self.is_urgent |= is_urgent

    def report(self, frame: int, fed_frame: int, epoch: int = 0, in_format: int = FIRST) -> Report | None:
        feed_frames, since = self.feed_timing.every_frames, frame - self._report_frame
        every = report_every_frames(feed_frames)
        if feed_frames > 1 and self.feed_timing.is_late(frame):
            every = REPORT_EVERY_FRAMES
        is_due = since >= every - feed_frames // 2  # Its wakes are not evenly spaced.
        is_bundling = feed_frames > 1 or self.spare_facts is not None
        if not (is_due or (self.is_urgent if is_bundling else self._news)):
            return None
        facts, self._news, self.is_urgent, feed_lag = self._news, [], False, None
        if since > 2 * report_every_frames(feed_frames):
            self._awake_since = frame
        if is_due:
            self._report_frame, feed_lag, self._feed_lag = frame, self._feed_lag, None
            self._replay = self._replay or deque(self._known)
            round_frames = REPLAY_FRAMES * (1 if self._hurried > 0 else feed_frames)
            share = min(len(self._replay), len(self._known) * every // round_frames + 1)
            if self.spare_facts is not None:
                share = min(share, self.spare_facts if self._hurried > 0 else min(self.spare_facts, 1))
            self._hurried -= share
            facts += [self._known[self._replay.popleft()] for _ in range(share)]
        if in_format == FIRST:  # It may have been lowered since they came.
            facts = [fact for fact in facts if not isinstance(fact, _SECOND_FORMATS)]
        awake_since, feed_cap = self._awake_since, self._feed_cap
        claim_lag = max((each.lag for each in self._claims.values() if frame <= each.gone_frame), default=0)
        return Report(
            self._gateway,
            frame,
            facts,
            fed_frame,
            awake_since,
            epoch,
            feed_lag,
            feed_cap,
            claim_lag,
            self._intake(frame),
            delay_frames=self._delay_frames,
        )

    def _intake(self, frame: int) -> Intake | None:
        if self._newest_feed is None:
            return None
        wanted_from = max(self._wanted_from, frame - self._delay_frames)
        return Intake(
            self._newest_feed, tuple(gap for gap in self._gaps if gap[1] > wanted_from), wanted_from
        )
