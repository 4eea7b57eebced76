"""*Long naps*, with which a relay wakes two fifths less often (journal/long-naps.md).

They are off by default, since a changed ask or loss then waits for up to a cycle more, and a roof with a
processor of its own gains nothing. The emulator gives them to a city whose relays crowd the machine.

Invariant: as in `stands`. This class holds all that such a relay does differently.
"""

from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.stands import Stand, Stands
from lanterncast.nodes.relay.table_sync import ROUND_TRIP_FRAMES
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.messages.leases import Leases

ASKING_FRAMES = 2 * ROUND_TRIP_FRAMES - 2
"""A sender that wakes so long before a switch can still ask for a row that the flood has not brought."""


def _growing(frames: int, wake_on: int, clock: Clock, due: int, last_wait: int) -> Stand:
    """A bound grows ever faster, so it lies below the straight line between any two of its values."""
    first, last = clock.steps_before(due + 1), clock.steps_before(due + 1 + last_wait)
    return Stand(frames, wake_on, first, max(0.0, last - first) / max(1, last_wait))


class LongStands(Stands):
    def radio_flags(self) -> int:
        return mac.LONG_NAPS

    def listen(
        self, frame: int, due: int, clock: Clock, leases: Leases, lease_left: int, turn_wait: int
    ) -> Stand:
        """It sleeps through every second turn if its radio finds all calm.

        Its number says which, or news would leave all the city's listeners in the same ones.
        """
        cycle, longest = self._cycle_frames, self._streams.naps.longest
        self._streams.pictures.extra_lead_frames = max(0, 2 * cycle - longest) * (cycle <= longest)
        stand = super().listen(frame, due, clock, leases, lease_left, turn_wait)
        is_leased = lease_left > (cycle if leases.stamp.epoch > leases.epoch else 0)
        may_skip = not turn_wait and stand.frames == cycle and is_leased
        may_skip = may_skip and due // cycle % 2 == self._number % 2
        if may_skip and self._is_at_ease(frame) and clock.steps_before(due + 3 * cycle) <= BOUND_STEPS:
            stand = _growing(2 * cycle, stand.wake_on, clock, due, cycle)
            stand.check_frames = cycle
        return stand

    def _next_lease(self, due: int, leases: Leases, lease_left: int) -> int | None:
        """One whose row stays sleeps through the switch, which would wake all senders together."""
        stamp, timetable = leases.stamp, self._timetable
        if lease_left and due + lease_left == stamp.start and timetable.keeps_row and not timetable.backhaul:
            return min(stamp.horizon - stamp.start, mac.LONGEST_LEASE)
        return None

    def _frames_for_news(self, leased: int) -> int:
        """Nor does the news of an epoch wake them together."""
        return ASKING_FRAMES if leased >= 2 * ASKING_FRAMES else 0

    def _report_frame(self) -> int:
        return self._reports.alert_frame

    def _ageing(self) -> float:
        """Each packet has the bound of its own frame, and the hearer takes the mean."""
        return 1.5

    def _senders_stand(self, frames: int, wake_on: int, clock: Clock, due: int) -> Stand:
        return _growing(frames, wake_on, clock, due, frames - 1)

    def _must_watch_neighbours(self) -> bool:
        """A silent one matters only if it has a row to be offered."""
        silent = self._neighbours.silent
        is_owed = bool(silent) and (self._timetable.rescuing or self._sync.has_rows_for(silent))
        return is_owed or self._neighbours.is_in_doubt

    def _is_at_ease(self, frame: int) -> bool:
        """Whether a listener has nothing to do for two cycles. Viewers and notices cannot wait so long."""
        streams, pictures, end = self._streams, self._streams.pictures, frame + 2 * self._cycle_frames
        if pictures.on_picture is not None or streams.steadiness.has_notices:
            return False
        if self._timetable.rescuing or streams.kept or streams.is_strained or streams.is_dark(frame):
            return False
        return self._is_calm() and end <= min(pictures.next_frame, self._reports.alert_frame)
