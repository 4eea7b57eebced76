"""For how long an order stands, and what wakes the relay sooner. A wake costs the same after any nap.

Invariant: no order outlasts the clock's bound, a sender's lease, or the time of the next picture.

With *long naps* a relay wakes two fifths less often (journal/long-naps.md). They are off by default, since
a changed ask or loss then waits for up to a cycle more, and a roof with a processor of its own gains nothing.
The emulator turns them on in a city so large that its relays crowd the machine.
"""

import math

from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.link_loss import SILENT_BEATS
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.nodes.relay.reports import Reports
from lanterncast.nodes.relay.streams import Streams
from lanterncast.nodes.relay.table_sync import ROUND_TRIP_FRAMES, TableSync
from lanterncast.nodes.relay.timetable import Timetable
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.messages.leases import Leases
from lanterncast.protocol.messages.site import SiteConfig

ASKING_FRAMES = 2 * ROUND_TRIP_FRAMES - 2
"""A sender that wakes so long before a switch can still ask for a row that the flood has not brought."""


class Stand:
    """The fields of an `Order` that follow from its length."""

    def __init__(self, frames: int, wake_on: int, first_steps: float, growth: float = 0.0) -> None:
        """Takes the clock's bound in its first frame, and what each further frame adds."""
        self.frames, self.wake_on = frames, wake_on
        self.flags = self.check_frames = self.next_lease = 0
        self.bound_growth = math.ceil(mac.BOUND_PARTS * growth)
        parts = math.ceil(mac.BOUND_PARTS * first_steps) + mac.BOUND_PARTS - 1
        self.bound, self.bound_parts = parts // mac.BOUND_PARTS, parts % mac.BOUND_PARTS


def _growing(frames: int, wake_on: int, clock: Clock, due: int, last_wait: int) -> Stand:
    """A bound grows ever faster, so it lies below the straight line between any two of its values."""
    first, last = clock.steps_before(due + 1), clock.steps_before(due + 1 + last_wait)
    return Stand(frames, wake_on, first, max(0.0, last - first) / max(1, last_wait))


class Stands:
    def __init__(
        self,
        site: SiteConfig,
        streams: Streams,
        neighbours: Neighbours,
        timetable: Timetable,
        sync: TableSync,
        reports: Reports,
    ) -> None:
        self._streams, self._neighbours, self._timetable = streams, neighbours, timetable
        self._sync, self._reports, self._cycle_frames = sync, reports, site.cycle_frames
        self._parity = site.relay % 2
        """Of the cycles in which a listener wakes. Or news would leave all the city's in the same ones."""
        self.has_long_naps = False
        self._troubled, longest = streams.naps.troubled, streams.naps.longest
        self._extra_frames = max(0, 2 * site.cycle_frames - longest) * (site.cycle_frames <= longest)
        """By which a listener's two cycles are longer than any other nap."""

    def listen(
        self, frame: int, due: int, clock: Clock, leases: Leases, lease_left: int, turn_wait: int
    ) -> Stand:
        """A listener wakes for its turn. With long naps it sleeps through one if its radio finds all calm.

        One that is to send wakes in time. No epoch starts within the lease, so news of one can wait for an
        order that ends there. Otherwise all the city's listeners would think in the same few frames.
        """
        streams, cycle = self._streams, self._cycle_frames
        streams.pictures.extra_lead_frames = self._extra_frames * self.has_long_naps
        nap_frames = streams.longest_nap_frames(frame)
        if streams.pictures.is_seeking:
            nap_frames = max(1, nap_frames // 2)
        frames = min(turn_wait or cycle, nap_frames)
        switching = streams.kept and leases.stamp.epoch > leases.epoch
        if switching:
            frames = min(frames, lease_left or max(1, leases.stamp.start - due))
        wake_on = mac.ON_STAMP if streams.kept and not switching else 0
        wake_on |= mac.ON_NEWS * (frames > lease_left)
        is_leased = lease_left > (cycle if leases.stamp.epoch > leases.epoch else 0)
        may_skip = self.has_long_naps and not turn_wait and frames == cycle and is_leased
        may_skip = may_skip and due // cycle % 2 == self._parity
        if may_skip and self._is_at_ease(frame) and clock.steps_before(due + 3 * cycle) <= BOUND_STEPS:
            stand = _growing(2 * cycle, wake_on, clock, due, cycle)
            stand.check_frames = cycle
            return stand
        return Stand(frames, wake_on, clock.steps_before(due + 1))

    def send(
        self,
        frame: int,
        due: int,
        clock: Clock,
        leases: Leases,
        lease_left: int,
        turn_wait: int,
        is_young: bool,
    ) -> Stand:
        """An order ages the time that it passes on, so a poor clock or a deep city makes for short ones.

        A calm sender's stands for as long as it safely can, since its radio cuts it short at any trouble.
        One whose lease has lapsed wakes for its turn, like a listener.

        A hop ages the time by one and a half naps: a reading is half a nap old, and the bound is that of the
        order's end. With long naps each packet has the bound of its own frame, which makes it one nap.
        Nor does an epoch then wake all senders together, either as news or as it starts.
        """
        self._streams.pictures.extra_lead_frames = flags = 0
        stamp, is_calm = leases.stamp, self._is_calm()
        is_switching, next_lease = stamp.epoch > leases.epoch, 0
        if is_calm and lease_left and due + lease_left == stamp.start and self._may_sleep_through_switch():
            is_switching, next_lease = False, min(stamp.horizon - stamp.start, mac.LONGEST_LEASE)
        leased = lease_left + next_lease
        frames = min(self._troubled, leased or turn_wait or 1)
        if is_switching and not leased:  # Its outlets are to switch on time.
            frames = min(frames, max(1, stamp.start - due))
        spare, growth = BOUND_STEPS - clock.steps_before(due + 1), clock.steps_per_frame
        share = spare / ((1.5 if self.has_long_naps else 3.0) * self._timetable.hops)
        by_clock = int(min(share / growth if growth else math.inf, mac.MAX_ORDER_FRAMES))
        wake_on = mac.ON_NEWS | mac.ON_TROUBLE
        if is_young:
            frames, flags = 1, mac.FILL
        elif by_clock < frames:
            frames, flags = max(1, by_clock), mac.FILL
        elif frames == self._troubled and is_calm:
            kept_frames = 0 if is_switching else SILENT_BEATS
            if self.has_long_naps and not is_switching and leased >= 2 * ASKING_FRAMES:
                kept_frames, wake_on = ASKING_FRAMES, mac.ON_TROUBLE
            report_frame = self._reports.alert_frame if self.has_long_naps else self._reports.due_frame
            by_duties = min(self._streams.longest_nap_frames(frame), report_frame - frame)
            frames = max(frames, min(leased - kept_frames, by_clock, by_duties))
        if self.has_long_naps:
            stand = _growing(frames, wake_on, clock, due, frames - 1)
        else:
            stand = Stand(frames, wake_on, clock.steps_before(due + frames))
        stand.next_lease = next_lease * (frames > lease_left)
        stand.flags = flags | mac.PROMISE * (spare > (frames + 3 * SILENT_BEATS) * growth)
        return stand

    def _may_sleep_through_switch(self) -> bool:
        return self.has_long_naps and self._timetable.keeps_row and not self._timetable.backhaul

    def _is_calm(self) -> bool:
        """Whether it has nothing to do but renew its order, unless its radio sees trouble."""
        neighbours, timetable = self._neighbours, self._timetable
        offers_all = timetable.rescuing or not self.has_long_naps
        if neighbours.silent and (offers_all or self._sync.has_rows_for(neighbours.silent)):
            return False
        if self.has_long_naps and neighbours.is_in_doubt:
            return False
        return not (neighbours.idle or timetable.lacking or self._streams.pictures.is_seeking)

    def _is_at_ease(self, frame: int) -> bool:
        """Whether a listener has nothing to do for two cycles. Viewers and notices cannot wait so long."""
        streams, pictures, end = self._streams, self._streams.pictures, frame + 2 * self._cycle_frames
        if pictures.on_picture is not None or streams.steadiness.has_notices:
            return False
        if self._timetable.rescuing or streams.kept or streams.is_strained or streams.is_dark(frame):
            return False
        return self._is_calm() and end <= min(pictures.next_frame, self._reports.alert_frame)
