"""What a relay sends on each of its backhaul links: the plan's layers, unless the link cannot carry them.

A link may be thinner than the mesh file says, or shared with other traffic. Repairs turn any such *overrun*
into heavy loss, which no usable link has otherwise. So a far end that sees it says how much got through, and
the sender stops the layers that do not fit. It also stops its top layer if a queue stands.

Now and then it *probes*: it pads the link to the rate of one more layer, and asks what gets through. So it
takes a layer up again only once that fits, and a probe that fails changes nothing for viewers.

It reports what it finds, so that plans go round the link or ask no more of it. It goes on probing under such
a plan, since nobody else could tell that the link has recovered.

Invariant: it never stops the base layer, and always leaves room to mend that.
"""

from collections.abc import Sequence
from itertools import accumulate
from struct import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import MAX_LAYERS, USABLE_LOSS
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.radio import CALL, COUNT, HEARD, OUTLET, PADDED, STALE, item
from lanterncast.protocol.messages.notes import CARRIED, PROBE

PROBE_BODY, CARRIED_BODY = Struct("<H"), Struct("<H?III")
"""Each opens with its sender's number. The second then says whether it answers a probe, and how many packets
were heard and missed in how many frames."""
CATCH_UP, HEADROOM = 4.0, 1.5
"""An outlet sends at most so many times the rate of its layers. The second is for one that is held back."""
LOOK_S, LEAST_PACKETS = 0.4, 100
"""A link is judged so often, and an overrun only by so many packets."""
OVERRUN_LOSS, PASSING_LOSS = 2 * USABLE_LOSS, 1 - 1.1 / HEADROOM
"""A probe that loses no more than the second has carried its layers with a tenth to spare."""
BURST_FRAMES = 2
"""An overrun link carries something in nearly every frame. A longer gap is a burst or a cut."""
PROBE_LOOKS = 4
"""A probe asks at each look, and ends after so many if it has no answer."""
FIRST_HOLD_S, LONGEST_HOLD_S = 8.0, 64.0
"""Between probes. That doubles each time that a layer passes its probe, and then does not fit after all."""
QUEUE_SHARE = 0.4
"""Of the delay. A shorter queue is borne, since a failure leaves one that a tight link is slow to drain."""
_LONG_AGO = -(1 << 40)


class _Outlet:
    def __init__(self, far: int) -> None:
        self.far, self.planned, self.most = far, 0, MAX_LAYERS
        self.wanted = self.reported = 0
        """While it is held back: the most layers that a plan has asked of it, and those that it reported."""
        self.hold_frames = self.probe_frame = 0
        self.is_probing = False
        """It probes from `probe_frame` on."""
        self.lowered_frame = self.raised_frame = _LONG_AGO
        self.waiting = self.waited = 0
        """The packets that wait to be sent, now and at the last look."""
        self.looked_frame = self.packets = self.missed = 0
        """What has come from the far end since the last look."""
        self.had_burst = self.owes_answer = False
        self.probed_until = 0
        """Until then the far end may be probing."""

    @property
    def layers(self) -> int:
        return min(self.planned, self.most)

    @property
    def is_held_back(self) -> bool:
        return self.most < self.wanted

    def count_afresh(self, frame: int) -> None:
        self.looked_frame, self.packets, self.missed, self.had_burst = frame, 0, 0, False


class Outlets:
    def __init__(self, config: RelayConfig, outbox: list[bytes]) -> None:
        radio = config.radio
        self.is_empty = True
        self._number, self._outbox, self._slot_bytes = config.index, outbox, radio.slot_bytes
        self._packets = [0, *accumulate(layer.slots for layer in config.layers)]
        """What 0, 1, 2, ... whole layers take in a frame."""
        self._look_frames = max(1, radio.frames(LOOK_S))
        self._queue_frames = max(self._look_frames, radio.frames(QUEUE_SHARE * config.delay_s))
        self._first_hold, self._longest_hold = radio.frames(FIRST_HOLD_S), radio.frames(LONGEST_HOLD_S)
        self._outlets: dict[int, _Outlet] = {}
        self._items: dict[bool, bytes] = {}
        self.findings: dict[int, int] = {}
        """By far end, the `layers` of a `CapacityFact` that is news. The caller drains it."""
        self.add(config.neighbours)

    def add(self, neighbours: Sequence[int]) -> None:
        """Takes those that are across backhaul, and new."""
        for far in neighbours:
            if far >= ACROSS and far not in self._outlets:
                self._outlets[far], self.is_empty = _Outlet(far), False
                self._items.clear()

    def use(self, layers: dict[int, int]) -> None:
        """Takes what the running epoch has it send to each neighbour."""
        for far, outlet in self._outlets.items():
            outlet.planned = layers.get(far, 0)
            outlet.wanted = max(outlet.planned, outlet.wanted * (outlet.most < MAX_LAYERS))
        self._items.clear()

    def items(self, streams: bool) -> bytes:
        """Returns its part of an order. Unless it `streams`, that allows only control."""
        if streams not in self._items:
            self._items[streams] = b"".join(
                [self._item(far, each, streams) for far, each in self._outlets.items()]
            )
        return self._items[streams]

    def hear(self, records: bytes, frame: int) -> bytes:
        """Takes an inbox's `HEARD` records, and returns them without the losses that probes have caused."""
        excused: list[int] = []
        for far, packets, missed, _, _, _, _, run_frames in HEARD.iter_unpack(records):
            if far >= ACROSS:
                if far not in self._outlets:  # It may be the only way to the row that names it.
                    self.add((far,))
                outlet = self._outlets[far]
                outlet.packets, outlet.missed = outlet.packets + packets, outlet.missed + missed
                outlet.had_burst |= run_frames % STALE > BURST_FRAMES
                if frame < outlet.probed_until:
                    excused.append(far)
        for far, outlet in self._outlets.items():
            if frame >= outlet.looked_frame + self._look_frames:
                self._judge_hearing(far, outlet, frame)
                self._judge_sending(far, outlet, frame)
            outlet.waiting = 0
        if not excused:
            return records
        heard = HEARD.iter_unpack(records)
        return b"".join(
            [HEARD.pack(*each[:2], each[2] * (each[0] not in excused), *each[3:]) for each in heard]
        )

    def note_waiting(self, far: int, body: bytes) -> None:
        if far in self._outlets:
            (self._outlets[far].waiting,) = COUNT.unpack(body)

    def hear_note(self, kind: int, body: bytes, frame: int) -> None:
        if len(body) != (PROBE_BODY if kind == PROBE else CARRIED_BODY).size:
            return
        outlet = self._outlets.get(PROBE_BODY.unpack_from(body)[0] + ACROSS)
        if outlet is None:
            return
        if kind == PROBE:
            if not outlet.owes_answer:
                outlet.count_afresh(frame)
            outlet.owes_answer, outlet.probed_until = True, frame + PROBE_LOOKS * self._look_frames
            return
        _, is_answer, packets, missed, frames = CARRIED_BODY.unpack(body)
        if is_answer and outlet.is_probing:
            sent = packets + missed
            fits = missed <= PASSING_LOSS * sent
            if not fits or sent >= frames * self._packets[outlet.most]:  # Or it is from before the padding.
                self._end_probe(outlet, frame, fits=fits)
        elif not (is_answer or outlet.is_probing) and frame >= outlet.lowered_frame + 2 * self._look_frames:
            self._lower(outlet, sum([count * frames <= packets for count in self._packets[1:]]), frame)

    def _judge_hearing(self, far: int, outlet: _Outlet, frame: int) -> None:
        sent = outlet.packets + outlet.missed
        is_heavy = sent >= LEAST_PACKETS and outlet.missed > OVERRUN_LOSS * sent
        if outlet.owes_answer or (is_heavy and not outlet.had_burst and frame >= outlet.probed_until):
            counts = outlet.packets, outlet.missed, max(0, frame - outlet.looked_frame)
            self._outbox.append(
                item(CALL, CARRIED, far, CARRIED_BODY.pack(self._number, outlet.owes_answer, *counts))
            )
        outlet.owes_answer = False
        outlet.count_afresh(frame)

    def _judge_sending(self, far: int, outlet: _Outlet, frame: int) -> None:
        if outlet.waiting >= outlet.waited > self._queue_frames * self._packets[outlet.layers]:
            self._lower(outlet, outlet.layers - 1, frame)
        elif outlet.is_probing and frame >= outlet.probe_frame + PROBE_LOOKS * self._look_frames:
            self._end_probe(outlet, frame, fits=False)
        elif outlet.is_held_back and outlet.planned and not outlet.is_probing and frame >= outlet.probe_frame:
            outlet.is_probing, outlet.probe_frame = True, frame
            self._items.clear()
        if outlet.is_probing:
            self._outbox.append(item(CALL, PROBE, far, PROBE_BODY.pack(self._number)))
        outlet.waited = outlet.waiting

    def _lower(self, outlet: _Outlet, layers: int, frame: int) -> None:
        if max(1, layers) >= outlet.layers:
            return
        was_in_vain = outlet.lowered_frame < outlet.raised_frame > frame - self._longest_hold
        if was_in_vain:
            outlet.hold_frames = min(2 * outlet.hold_frames, self._longest_hold)
        elif frame > outlet.lowered_frame + self._longest_hold:
            outlet.hold_frames = self._first_hold
        outlet.most, outlet.lowered_frame, outlet.waiting = max(1, layers), frame, 0
        self._end_probe(outlet, frame, fits=False)

    def _end_probe(self, outlet: _Outlet, frame: int, *, fits: bool) -> None:
        """One that fits is followed by the next at once. Only the last is reported, which saves plans."""
        outlet.is_probing, outlet.probe_frame = False, frame + (0 if fits else outlet.hold_frames)
        if fits:
            outlet.most = outlet.most + 1 if outlet.most + 1 < outlet.wanted else MAX_LAYERS
            outlet.raised_frame = frame
        found = outlet.most * outlet.is_held_back
        if found != outlet.reported and not (fits and found):
            self.findings[outlet.far - ACROSS] = outlet.reported = found
        self._items.clear()

    def _item(self, far: int, outlet: _Outlet, streams: bool) -> bytes:
        is_padded = outlet.is_probing and outlet.is_held_back
        packets = self._packets[outlet.most + 1 if is_padded else outlet.layers] * (
            HEADROOM if outlet.is_held_back else CATCH_UP
        )
        frame_bytes = int(self._slot_bytes * max(packets, CATCH_UP * self._packets[1]))
        return item(OUTLET, (outlet.layers | PADDED * is_padded) * streams, far, COUNT.pack(frame_bytes))
