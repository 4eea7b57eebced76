"""When a gateway may put its time on the air.

Two gateways whose clocks differ would collide. So one that finds air joins it only if it keeps the same time,
and otherwise waits for silence. Silence proves little while another gateway's air may still be on its way. So
it also waits for that to cross, and of those that start together the first in the mesh file goes first.
That wait ends early if the others' reports show that their air has stopped spreading, as at a dead roof.

A roof with both radio and backhaul has the true time too, and joins in the same way. But no head-end checks
its clock, so it waits out any other time at all, and goes first only once a stamp has borne its clock out.

Invariant: nobody without the key can hold a gateway back for longer than relays outlast their gateway,
except with a recording made since it left the air, and while another gateway is on the cables.
"""

from collections.abc import Mapping, Set

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.keyring import FIRST_LAP, Lap
from lanterncast.protocol.messages.cable import (
    DARK_S,
    GATEWAY,
    PROMISE_S,
    Light,
    LinksFact,
    Report,
)
from lanterncast.protocol.messages.cadence import feed_frames_among, report_every_frames
from lanterncast.protocol.net.own_time import TOLERANCE_S

LISTENING_CYCLES = 2
HOP_CYCLES = 4
"""A relay that has just booted hears two turns, and then needs one for its challenge and one to send in."""


def listening_ns(config: RelayConfig) -> int:
    """Any neighbour that is on the air is heard within this."""
    return (LISTENING_CYCLES * config.site.cycle_frames + 1) * config.radio.frame_ns


def lost_s(config: RelayConfig) -> float:
    """With no word from a gateway for so long, a relay has no video left to lose, and forgets the time."""
    return max(PROMISE_S, config.delay_s)


class _Spread:
    """Between which frames another gateway is known to have been fed, with no relay joining its air."""

    def __init__(self, every_frames: int) -> None:
        """It reports so often."""
        self.first = self.last = -2 * every_frames
        self._every_frames = every_frames

    def hear(self, report: Report, unfed_frames: int) -> None:
        """A relay that has just joined lacks video or a table, or has not judged every neighbour yet."""
        missed_some = not 0 <= report.frame - self.last < 2 * self._every_frames
        if missed_some or not report.epoch or report.frame - report.fed_frame > unfed_frames:
            self.first = report.frame
        self.last = report.frame
        for fact in report.facts:
            if isinstance(fact, LinksFact) and (fact.light is not Light.LIT or None in fact.links):
                self.first = max(self.first, fact.frame)


class Precedence:
    """All its times are by the gateway's own clock."""

    def __init__(
        self,
        config: RelayConfig,
        peers: Mapping[int, int],
        boot_ns: int,
        mark_frame: int,
        lap: Lap = FIRST_LAP,
    ) -> None:
        """`peers` has the hops to each other gateway. It was on the air until `mark_frame` of that `lap`."""
        self.is_in_step = False
        """The air keeps its time, or it has put that there."""
        self.is_overtaken = False
        """It has since heard air that is ahead of its own, which no delay or recording can be."""
        self._config, self._peers, self._is_borne_out = config, peers, False
        self._newest = lap, mark_frame * config.radio.frame_ns - 1
        self._clear_ns = boot_ns + listening_ns(config)
        self._faded_ns = boot_ns + round(lost_s(config) * 1e9)
        """The air that its last process or another gateway kept going has died away by then."""
        self._silent_ns = self._clear_ns
        """From then it has heard no other time at all, not even what may be a recording."""
        self._cabled_ns: int | None = None
        self._fed_ns: int | None = None
        every_frames = report_every_frames(feed_frames_among(len(peers) + 1, config.radio))
        self._spreads = {peer: _Spread(every_frames) for peer in peers}

    def hear_report(self, report: Report) -> None:
        """That of another gateway, which is on the air."""
        if spread := self._spreads.get(report.gateway):
            spread.hear(report, self._config.radio.frames(DARK_S))

    def hear(self, nominal_ns: int, arrival_ns: int, lap: Lap = FIRST_LAP) -> None:
        """For every packet of its own lap or a later one, since the radio refuses those of another time."""
        late_ns, guard_ns = arrival_ns - nominal_ns, self._config.radio.guard_us * 1000
        if abs(late_ns) <= guard_ns / 2:
            self.is_in_step = True
        elif (lap, nominal_ns) > self._newest:
            self._newest, self._silent_ns = (lap, nominal_ns), arrival_ns + listening_ns(self._config)
            self.is_overtaken |= self.is_in_step and -late_ns > guard_ns
            may_be_live = late_ns <= 2e9 * TOLERANCE_S or arrival_ns < self._faded_ns
            if may_be_live or not self._config.gateway:  # No head-end feeds a gateway that is later.
                self._clear_ns = self._silent_ns

    def hear_stamp(self, frame: int, pulse: int, horizon: int) -> None:
        """A roof's newest, in that frame. A gateway that has only backhaul may be a little ahead."""
        self._is_borne_out |= pulse - self._config.radio.frames(2 * TOLERANCE_S) <= frame < horizon

    def may_join(self, now_ns: int) -> bool:
        """For a roof that is no gateway."""
        return self.is_in_step or (self._is_borne_out and now_ns >= self._clear_ns)

    def is_unopposed(self, now_ns: int, reached: Set[str] = frozenset()) -> bool:
        """Call with each message from a head-end, and the nodes on the cables."""
        if self._rivals(reached):
            self._clear_ns, self._faded_ns = self._silent_ns, now_ns + round(lost_s(self._config) * 1e9)
        self._cabled_ns = now_ns if self._cabled_ns is None else self._cabled_ns
        return self.is_in_step or now_ns >= self._clear_ns

    def may_lead(self, now_ns: int, reached: Set[str]) -> bool:
        """Call with each feed while unopposed, and the nodes on the cables. Once it may, it always may."""
        config = self._config
        self._fed_ns = now_ns if self._fed_ns is None else self._fed_ns
        hop_ns = HOP_CYCLES * config.site.cycle_frames * config.radio.frame_ns
        rivals = {peer: hops * hop_ns for peer, hops in self._rivals(reached).items()}
        # A later one can have begun only before it saw this one on the cables. An earlier one waits so too.
        begun_ns = (self._cabled_ns or 0) + max(rivals.values(), default=0)
        elders_ns = sum(crossing_ns for peer, crossing_ns in rivals.items() if peer < config.index)
        self.is_in_step |= now_ns >= max(begun_ns, self._fed_ns + 2 * elders_ns)
        self.is_in_step |= all(map(self._has_stopped, rivals))
        return self.is_in_step

    def _has_stopped(self, peer: int) -> bool:
        """Its air has had the time of two hops to take one, and news of that a turn for each hop back."""
        spread, cycles = self._spreads[peer], 2 * HOP_CYCLES + self._peers[peer]
        return spread.last - spread.first >= cycles * self._config.site.cycle_frames

    def _rivals(self, reached: Set[str]) -> dict[int, int]:
        return {peer: hops for peer, hops in self._peers.items() if f"{GATEWAY} {peer}" in reached}
