"""What a relay sends on each of its backhaul links: the plan's layers, unless the link cannot carry them.

A link may be thinner than the mesh file says, or shared with other traffic. Repairs turn any such overrun
into heavy loss, which no usable link has otherwise. So a far end that sees it says how much got through. The
sender then keeps below that, and stops the layers that do not fit. It also stops its top layer if a queue
stands. After a while it tries the plan's layers again, and waits twice as long if that fails.

Invariant: it never stops the base layer, and always leaves room to mend that.
"""

from collections.abc import Sequence
from itertools import accumulate
from struct import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import MAX_LAYERS, USABLE_LOSS
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.radio import CALL, COUNT, HEARD, OUTLET, STALE, item
from lanterncast.protocol.messages.notes import OVERRUN

CARRIED = Struct("<HI")
"""The body of an `OVERRUN`: the far end's number, and the bytes that it has heard in each frame."""
CATCH_UP = 4
"""An outlet sends at most so many times the rate of its layers."""
LOOK_S, OVERRUN_LOSS, LEAST_PACKETS = 0.4, 2 * USABLE_LOSS, 100
"""A link is judged so often. It is overrun if it has lost this share of at least so many packets."""
BURST_FRAMES = 2
"""An overrun link carries something in nearly every frame. A longer gap is a burst or a cut."""
SPARED = 0.05
"""Of what an overrun link has carried."""
FIRST_HOLD_S, LONGEST_HOLD_S = 4.0, 64.0
_UNLIMITED = 1 << 31


class _Outlet:
    def __init__(self, hold_frames: int) -> None:
        self.planned, self.most_layers, self.most_bytes = 0, MAX_LAYERS, _UNLIMITED
        self.hold_frames, self.held_from = hold_frames, -(1 << 40)
        self.waiting = self.waited = 0
        """The packets that wait to be sent, now and at the last look."""
        self.packets = self.missed = 0
        """From the far end, since the last look."""
        self.had_burst = False

    @property
    def layers(self) -> int:
        return min(self.planned, self.most_layers)


class Outlets:
    def __init__(self, config: RelayConfig, outbox: list[bytes]) -> None:
        radio = config.radio
        self.is_empty = True
        self._number, self._outbox, self._slot_bytes = config.index, outbox, radio.slot_bytes
        self._packets = [0, *accumulate(layer.slots for layer in config.layers)]
        """That 0, 1, 2, ... whole layers take in a frame."""
        self._look_frames, self._looked_frame = max(1, radio.frames(LOOK_S)), 0
        self._first_hold, self._longest_hold = radio.frames(FIRST_HOLD_S), radio.frames(LONGEST_HOLD_S)
        self._outlets: dict[int, _Outlet] = {}
        self._items: dict[bool, bytes] = {}
        self.add(config.neighbours)

    def add(self, neighbours: Sequence[int]) -> None:
        """Takes those that are across backhaul, and new."""
        for far in neighbours:
            if far >= ACROSS and far not in self._outlets:
                self._outlets[far], self.is_empty = _Outlet(self._first_hold), False
                self._items.clear()

    def use(self, layers: dict[int, int]) -> None:
        """Takes what the running epoch has it send to each neighbour."""
        for far, outlet in self._outlets.items():
            outlet.planned = layers.get(far, 0)
        self._items.clear()

    def items(self, streams: bool) -> bytes:
        """Returns its part of an order. Unless it `streams`, that allows only control."""
        if streams not in self._items:
            self._items[streams] = b"".join(
                [
                    item(OUTLET, outlet.layers * streams, far, COUNT.pack(self._frame_bytes(outlet)))
                    for far, outlet in self._outlets.items()
                ]
            )
        return self._items[streams]

    def hear(self, records: bytes, frame: int) -> None:
        """Takes an inbox's `HEARD` records. A link that only a row names may be the only way to that row."""
        if frame >= self._looked_frame + self._look_frames:
            self._look(frame)
        for outlet in self._outlets.values():
            outlet.waiting = 0
        for far, packets, missed, _, _, _, _, run_frames in HEARD.iter_unpack(records):
            if far >= ACROSS:
                self.add((far,))
                outlet = self._outlets[far]
                outlet.packets, outlet.missed = outlet.packets + packets, outlet.missed + missed
                outlet.had_burst |= run_frames % STALE > BURST_FRAMES

    def note_waiting(self, far: int, body: bytes) -> None:
        if far in self._outlets:
            (self._outlets[far].waiting,) = COUNT.unpack(body)

    def hear_overrun(self, body: bytes, frame: int) -> None:
        """Word that was on its way when the sender last backed off is passed over."""
        if len(body) != CARRIED.size:
            return
        far, carried_bytes = CARRIED.unpack(body)
        outlet = self._outlets.get(far + ACROSS)
        if outlet is not None and frame >= outlet.held_from + 2 * self._look_frames:
            outlet.most_bytes = int((1 - SPARED) * carried_bytes)
            fitting = [count for count in self._packets[1:] if count * self._slot_bytes <= outlet.most_bytes]
            self._hold(outlet, len(fitting), frame)

    def _look(self, frame: int) -> None:
        frames, self._looked_frame = frame - self._looked_frame, frame
        for far, outlet in self._outlets.items():
            sent = outlet.packets + outlet.missed
            if sent >= LEAST_PACKETS and outlet.missed > OVERRUN_LOSS * sent and not outlet.had_burst:
                carried = CARRIED.pack(self._number, outlet.packets * self._slot_bytes // frames)
                self._outbox.append(item(CALL, OVERRUN, far, carried))
            if outlet.waiting >= outlet.waited > self._look_frames * self._packets[outlet.layers]:
                self._hold(outlet, outlet.layers - 1, frame)
                outlet.waiting = 0
            elif outlet.most_layers < MAX_LAYERS and frame >= outlet.held_from + outlet.hold_frames:
                outlet.most_layers, outlet.most_bytes = MAX_LAYERS, _UNLIMITED
                self._items.clear()
            outlet.waited, outlet.packets, outlet.missed, outlet.had_burst = outlet.waiting, 0, 0, False

    def _hold(self, outlet: _Outlet, layers: int, frame: int) -> None:
        if outlet.most_layers == MAX_LAYERS:
            recurs = frame < outlet.held_from + 2 * outlet.hold_frames
            outlet.hold_frames = (
                min(2 * outlet.hold_frames, self._longest_hold) if recurs else self._first_hold
            )
        outlet.most_layers, outlet.held_from = max(1, min(layers, outlet.most_layers, MAX_LAYERS - 1)), frame
        self._items.clear()

    def _frame_bytes(self, outlet: _Outlet) -> int:
        most = CATCH_UP * self._slot_bytes * self._packets[outlet.layers]
        return max(min(most, outlet.most_bytes), CATCH_UP * self._slot_bytes * self._packets[1])
