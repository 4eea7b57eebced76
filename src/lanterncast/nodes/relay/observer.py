"""What a relay finds of its own video, links and table, gathered into the facts that it reports."""

from lanterncast.nodes.relay.account import Account
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.nodes.relay.outlets import Outlets
from lanterncast.nodes.relay.reports import Reports
from lanterncast.nodes.relay.streams import Streams
from lanterncast.nodes.relay.timetable import Timetable
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.messages.formats import SECOND


class Observer:
    def __init__(
        self,
        reports: Reports,
        streams: Streams,
        neighbours: Neighbours,
        timetable: Timetable,
        outlets: Outlets,
    ) -> None:
        self._reports, self._streams, self._neighbours = reports, streams, neighbours
        self._timetable, self._table, self._outlets = timetable, timetable.table, outlets
        self.key_serial = 0

    def look(self, frame: int, *, has_rebooted: bool) -> None:
        reports, streams, timetable = self._reports, self._streams, self._timetable
        pictures, held = streams.pictures, self._table.whole_epoch
        blank = held < timetable.epoch - 1 if timetable.rescuing else has_rebooted and not held
        reports.note_refusal(frame, self._table.unread_format > 0)
        while self._outlets.findings:
            far, (layers, delay_ms) = self._outlets.findings.popitem()
            reports.note_capacity(frame, far, layers, delay_ms)
        reports.note_strain(frame, streams.is_strained, streams.failing_feeder)
        reports.look(frame, dark=streams.is_dark(frame), serving=not pictures.is_seeking, blank=blank)
        pictures.playout.is_lossy = pictures.is_seeking and self._neighbours.is_lossy
        pictures.is_hurried = pictures.is_seeking and (pictures.is_hurried or reports.is_overdue)

    def take_facts(self, frame: int, account: Account | None) -> list[tuple[int, int, bytes]]:
        """Returns those that are due, each with its route and kind."""
        streams = self._streams
        if self.key_serial:
            self._reports.note_key(frame, self.key_serial if self._table.format >= SECOND else 0)
        facts = self._reports.take(frame)
        if account is not None and self._table.format >= SECOND:
            if frame >= account.due_frame:
                near, feeder = self._neighbours.relays, mac.FEEDERS.unpack(streams.feeders)[0]
                base_age = -1 if streams.is_dark(frame) else streams.base_age
                facts += account.take(
                    frame,
                    near.index(feeder) if feeder in near else -1,
                    base_age,
                    self._neighbours.bursty_losses(),
                )
            self._reports.due_frame = min(self._reports.due_frame, account.due_frame)
        return facts
