"""A relay's backhaul links: what comes in on each (`inflow`), what it sends there (`backoff`), and the notes
by which the two ends of one tell each other that."""

from collections.abc import Sequence
from struct import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.nodes.relay.backoff import Backoff
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.inflow import CARRIED_BODY, DOUBT_BODY, Inflow
from lanterncast.nodes.relay.link_delay import LinkDelay
from lanterncast.protocol.mac.radio import CALL, COUNT, HEARD, OUTLET, OUTLET_STATE, PADDED, STALE, item
from lanterncast.protocol.messages.facts import NO_LAYER
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.messages.notes import CARRIED, PROBE

PROBE_BODY, TEST_BODY = Struct("<H"), Struct("<Hx")
"""Each has its sender's number. A note's length tells it from the others of its kind."""


class _Outlet:
    def __init__(self, config: RelayConfig) -> None:
        self.inflow, self.backoff, self.delay = Inflow(config), Backoff(config), LinkDelay(config)
        self.reported = 0, 0


class Outlets:
    def __init__(self, config: RelayConfig, outbox: list[bytes]) -> None:
        self.is_empty = True
        self._config, self._outbox, self._speaks_second = config, outbox, False
        self._outlets: dict[int, _Outlet] = {}
        self.findings: dict[int, tuple[int, int]] = {}
        """By far end, the `layers` and `delay_ms` of a `CapacityFact` that is news. The caller drains it."""
        self.add(config.neighbours)

    def add(self, neighbours: Sequence[int]) -> None:
        """Takes those that are across backhaul, and new."""
        for far in neighbours:
            if far >= ACROSS and far not in self._outlets:
                self._outlets[far], self.is_empty = _Outlet(self._config), False

    def use(self, layers: dict[int, int], in_format: int) -> None:
        """Takes what the running epoch has it send to each neighbour."""
        self._speaks_second = in_format >= SECOND
        for far, outlet in self._outlets.items():
            outlet.backoff.use(layers.get(far, 0))

    def items(self, streams: bool) -> bytes:
        """Returns its part of an order. Unless it `streams`, that allows only control."""
        return b"".join([self._item(far, each.backoff, streams) for far, each in self._outlets.items()])

    def hear(self, records: bytes, frame: int) -> bytes:
        """Takes an inbox's `HEARD` records, and returns them without the losses that probes have caused."""
        excused: list[int] = []
        for far, packets, missed, _, _, _, _, run_frames in HEARD.iter_unpack(records):
            if far >= ACROSS:
                if far not in self._outlets:  # It may be the only way to the row that names it.
                    self.add((far,))
                inflow = self._outlets[far].inflow
                inflow.count(packets, missed, run_frames % STALE)
                if frame < inflow.excused_until:
                    excused.append(far)
        if not excused:
            return records
        heard = HEARD.iter_unpack(records)
        return b"".join(
            [HEARD.pack(*each[:2], each[2] * (each[0] not in excused), *each[3:]) for each in heard]
        )

    def hear_state(self, far: int, body: bytes, frame: int) -> None:
        """Takes an `OUTLET_STATE`. Every inbox has one for each link, after the `HEARD` records."""
        if (outlet := self._outlets.get(far)) is None:
            return
        waiting, link_bytes, heard_bytes, trip_frames, queue_in, queue_out = OUTLET_STATE.unpack(body)
        inflow, backoff = outlet.inflow, outlet.backoff
        inflow.measure(heard_bytes, queue_in)
        if note := inflow.judge(frame, may_doubt=self._speaks_second):
            self._outbox.append(item(CALL, CARRIED, far, note))
        backoff.measure(waiting, link_bytes / self._config.radio.slot_bytes, trip_frames, queue_out)
        backoff.tend(frame)
        if backoff.layers or outlet.delay.ms:
            outlet.delay.measure(frame, trip_frames, queue_in, queue_out)
        if backoff.is_probing:
            probe = TEST_BODY if backoff.is_testing else PROBE_BODY
            self._outbox.append(item(CALL, PROBE, far, probe.pack(self._config.index)))
        self._report(far, outlet)

    def hear_note(self, kind: int, body: bytes, frame: int) -> None:
        if len(body) < PROBE_BODY.size:
            return
        far = PROBE_BODY.unpack_from(body)[0] + ACROSS
        if (outlet := self._outlets.get(far)) is None:
            return
        if kind == PROBE and len(body) <= TEST_BODY.size:
            outlet.inflow.hear_probe(frame, is_test=len(body) == TEST_BODY.size)
        elif kind == CARRIED and len(body) == DOUBT_BODY.size and self._speaks_second:
            outlet.backoff.hear_doubt(frame)
        elif kind == CARRIED and len(body) == CARRIED_BODY.size:
            _, is_answer, packets, missed, frames = CARRIED_BODY.unpack(body)
            if is_answer:
                outlet.backoff.hear_answer(frame, packets, missed, frames)
            else:
                outlet.backoff.hear_overrun(frame, packets, missed, frames)
        self._report(far, outlet)

    def _report(self, far: int, outlet: _Outlet) -> None:
        layers = NO_LAYER if outlet.backoff.is_too_thin and self._speaks_second else outlet.backoff.found
        found = layers, outlet.delay.ms * self._speaks_second
        if found != outlet.reported:
            self.findings[far - ACROSS] = outlet.reported = found

    def _item(self, far: int, backoff: Backoff, streams: bool) -> bytes:
        frame_bytes = COUNT.pack(int(self._config.radio.slot_bytes * backoff.frame_packets))
        return item(OUTLET, (backoff.layers | PADDED * backoff.is_padded) * streams, far, frame_bytes)
