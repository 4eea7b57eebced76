"""A standalone relay's radio, with what its media share: the local clock, and the mark against replays."""

import asyncio
import logging
from typing import Protocol

from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.standalone.network import SiteFile
from lanterncast.nodes.standalone.precedence import Precedence
from lanterncast.nodes.standalone.replay_mark import STALE_S, Mark, ReplayMark
from lanterncast.protocol.mac.keyring import Lap
from lanterncast.protocol.mac.one_radio import OneRadio
from lanterncast.protocol.net.own_time import STEP_NS, OwnTime, steady_ns

TALLY_S = 10
"""What has gone wrong with packets is logged so often."""

log = logging.getLogger(__name__)


class Medium(Protocol):
    """The air, or UDP. In each frame the relay's loop calls the last three methods, in their order."""

    lead_ns: int
    """The loop must work so far ahead of a frame."""
    behind_at_most_ns: int
    """Frames that the loop has missed by longer than this are skipped."""

    @property
    def ahead_ns(self) -> int:
        """The local clock is about so far ahead of this medium's."""

    @property
    def is_sure(self) -> bool:
        """What it hears is known to be no recording."""

    async def run(self) -> None:
        """Does its chores until it is cancelled."""

    def end_frame(self) -> None:
        """The radio is about to write the relay's inbox."""

    def begin_frame(self, start_ns: int) -> None:
        """The radio has the frame's order, and the relay is about to think."""

    async def finish_frame(self, start_ns: int) -> None:
        """The relay has thought."""


class RoofRadio:
    def __init__(self, site: SiteFile, relay: Relay, mark: ReplayMark, drift: float) -> None:
        self.site, self.relay, self.mark, config = site, relay, mark, site.config
        self.left = left = mark.newest
        """The frame that its last process left, and the last time that either was sure of."""
        self.time = _own_time(site, left)
        self._shift_ns, self._drift = (self.time.at(0), 0.0) if self.time else (0, drift)
        self.precedence = Precedence(config, site.peers, self.now_ns(), left.frame, left.lap)
        self.boot(left.frame, left.lap)
        if config.gateway:
            self.precedence.is_in_step = left.vouches(steady_ns(), -self._shift_ns, STEP_NS)
        is_stale = config.gateway and left.frame > 0 and not self.precedence.is_in_step
        self._unmarked_frames = config.radio.frames(STALE_S) * is_stale
        """By another clock than this, its last process may have gone on for so long after that mark."""

    @property
    def has_taken_old_time(self) -> bool:
        """Its relay has counted frames by another, so it must start afresh, from its mark."""
        return self.time is not None and self.time.at(0) != self._shift_ns

    def boot(self, not_before_frame: int, lap: Lap) -> None:
        site, backhaul = self.site, [far.link for far in self.site.far_ends]
        self.left = self.left._replace(boots=self.left.boots + 1)
        self.radio = OneRadio(site.config, site.keys, self.left.boots, not_before_frame, lap, backhaul)

    def wanted_lap(self, frame: int) -> Lap:
        """Returns the first lap in which that frame is new. A relay that has the true time enters it."""
        wanted, own = self.left.lap_for(frame - self._unmarked_frames), self.radio.authenticator
        if self.time and frame >= wanted.key_frame and wanted > own.lap:
            log.warning("the clocks may have been set back, so the radios change to a fresh key")
            own.enter(wanted)
        return wanted

    def mark_now(self) -> Mark:
        left, own, precedence = self.left, self.radio.authenticator, self.precedence
        left = left._replace(totals=self.relay.totals_to_keep(left.totals))
        if self.relay.epoch or not self.time:
            lap, frame = max((left.lap, left.frame), (own.lap, own.not_before_frame))
            left = left._replace(lap=lap, frame=frame)
        if self.time and self.has_taken_old_time:
            return left._replace(sure_ns=steady_ns(), ahead_ns=-self.time.at(0))
        if self.time:
            is_sure = precedence.is_in_step and not (precedence.is_overtaken or self.time.is_given_up)
            return left._replace(sure_ns=steady_ns() * is_sure, ahead_ns=-self._shift_ns)
        return left

    def now_ns(self) -> int:
        """By the local clock."""
        return self.local(steady_ns())

    def local(self, steady_ns: int) -> int:
        return steady_ns + round(steady_ns * self._drift) + self._shift_ns

    def steady(self, local_ns: int) -> int:
        since_ns = local_ns - self._shift_ns
        return since_ns - round(since_ns * self._drift / (1 + self._drift))

    async def until(self, local_ns: int, lead_ns: int) -> None:
        """Returns so long before that time. Slots that are close together share a wake."""
        wait_ns = self.steady(local_ns) - lead_ns - steady_ns()
        await asyncio.sleep(wait_ns / 1e9 if wait_ns > lead_ns // 2 else 0)


def _own_time(site: SiteFile, left: Mark) -> OwnTime | None:
    """A gateway takes its last process's if the air may still keep that. Any other must await silence."""
    if not site.config.gateway:
        return OwnTime(site.config.radio, site.began_s) if site.config.has_true_time else None
    own = OwnTime(site.config.radio, site.began_s, -left.ahead_ns if left.is_recent(steady_ns()) else None)
    if own.is_off:
        log.warning("this machine's clock has been set; the gateway tries the time that it had on the air")
    return own
