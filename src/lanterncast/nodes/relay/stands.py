"""For how long an order stands, and what wakes the relay sooner. A wake costs the same after any nap.

Invariant: no order outlasts the clock's bound, a sender's lease, or the time of the next picture.
"""

import math

from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.link_loss import SILENT_BEATS
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.nodes.relay.reports import Reports
from lanterncast.nodes.relay.streams import Streams
from lanterncast.nodes.relay.table_sync import TableSync
from lanterncast.nodes.relay.timetable import Timetable
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.messages.leases import Leases
from lanterncast.protocol.messages.site import SiteConfig


class Stand:
    """The fields of an `Order` that follow from its length."""

    def __init__(self, frames: int, wake_on: int, first_steps: float, growth: float = 0.0) -> None:
        """Takes the clock's bound in its first frame, and what each further frame adds."""
        self.frames, self.wake_on = frames, wake_on
        self.flags = self.check_frames = self.next_lease = 0
        self.bound_growth = math.ceil(mac.BOUND_PARTS * growth)
        parts = math.ceil(mac.BOUND_PARTS * first_steps) + mac.BOUND_PARTS - 1
        self.bound, self.bound_parts = parts // mac.BOUND_PARTS, parts % mac.BOUND_PARTS


class Stands:
    """`LongStands` changes the methods that come after `send`."""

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
        self._number, self._troubled = site.relay, streams.naps.troubled

    def listen(
        self, frame: int, due: int, clock: Clock, leases: Leases, lease_left: int, turn_wait: int
    ) -> Stand:
        """A listener wakes for its turn.

        One that is to send wakes in time. No epoch starts within the lease, so news of one can wait for an
        order that ends there. Otherwise all the city's listeners would think in the same few frames.
        """
        streams, cycle = self._streams, self._cycle_frames
        nap_frames = streams.longest_nap_frames(frame)
        if streams.pictures.is_seeking:
            nap_frames = max(1, nap_frames // 2)
        frames = min(turn_wait or cycle, nap_frames)
        switching = streams.kept and leases.stamp.epoch > leases.epoch
        if switching:
            frames = min(frames, lease_left or max(1, leases.stamp.start - due))
        wake_on = mac.ON_STAMP if streams.kept and not switching else 0
        wake_on |= mac.ON_NEWS * (frames > lease_left)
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
        """
        self._streams.pictures.extra_lead_frames = flags = 0
        stamp, is_calm = leases.stamp, self._is_calm()
        is_switching, next_lease = stamp.epoch > leases.epoch, 0
        if is_calm and (later := self._next_lease(due, leases, lease_left)) is not None:
            is_switching, next_lease = False, later
        leased = lease_left + next_lease
        frames = min(self._troubled, leased or turn_wait or 1)
        if is_switching and not leased:  # Its outlets are to switch on time.
            frames = min(frames, max(1, stamp.start - due))
        spare, growth = BOUND_STEPS - clock.steps_before(due + 1), clock.steps_per_frame
        share = spare / (self._ageing() * self._timetable.hops)
        by_clock = int(min(share / growth if growth else math.inf, mac.MAX_ORDER_FRAMES))
        wake_on = mac.ON_NEWS | mac.ON_TROUBLE
        if is_young:
            frames, flags = 1, mac.FILL
        elif by_clock < frames:
            frames, flags = max(1, by_clock), mac.FILL
        elif frames == self._troubled and is_calm:
            kept_frames = 0 if is_switching else SILENT_BEATS
            if not is_switching and (for_news := self._frames_for_news(leased)):
                kept_frames, wake_on = for_news, mac.ON_TROUBLE
            by_duties = min(self._streams.longest_nap_frames(frame), self._report_frame() - frame)
            frames = max(frames, min(leased - kept_frames, by_clock, by_duties))
        stand = self._senders_stand(frames, wake_on, clock, due)
        stand.next_lease = next_lease * (frames > lease_left)
        stand.flags = flags | mac.PROMISE * (spare > (frames + 3 * SILENT_BEATS) * growth)
        return stand

    def radio_flags(self) -> int:
        """For every order."""
        return 0

    def _next_lease(self, due: int, leases: Leases, lease_left: int) -> int | None:
        """The coming epoch's, if a calm sender leaves the switch to its radio."""
        return None

    def _frames_for_news(self, leased: int) -> int:
        """The lease that a calm sender keeps in hand, if news of an epoch is not to wake it."""
        return 0

    def _report_frame(self) -> int:
        """Of the next report that a calm sender wakes for."""
        return self._reports.due_frame

    def _ageing(self) -> float:
        """The naps by which a hop is allowed to age the time.

        It takes one and a half: a reading is half a nap old, and the bound is that of the order's end.
        """
        return 3.0

    def _senders_stand(self, frames: int, wake_on: int, clock: Clock, due: int) -> Stand:
        return Stand(frames, wake_on, clock.steps_before(due + frames))

    def _must_watch_neighbours(self) -> bool:
        return bool(self._neighbours.silent)

    def _is_calm(self) -> bool:
        """Whether it has nothing to do but renew its order, unless its radio sees trouble."""
        if self._must_watch_neighbours():
            return False
        return not (self._neighbours.idle or self._timetable.lacking or self._streams.pictures.is_seeking)
