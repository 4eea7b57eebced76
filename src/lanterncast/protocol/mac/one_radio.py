"""One radio by itself: bytes in, with the local time of their arrival, and bytes out for each of its slots.

It runs the compiled code that the emulator runs for a whole district, on a district of one (`alone`).
Around that it does what the emulator spares itself: it encodes packets, and checks and makes their tags.

Invariant: a packet changes nothing but a count in `dropped`, unless it is sound, fresh, and tagged with
the network's key.
"""

import ctypes
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple, Protocol

import numpy as np

from lanterncast.model.backhaul import ACROSS, Backhaul
from lanterncast.model.mesh import Layer, Radio
from lanterncast.protocol.mac import alone, state
from lanterncast.protocol.mac.alone import AHEAD_NS, FRAME, IS_TIMED
from lanterncast.protocol.mac.authentication import Authenticator, BadPacketError, Heading, Timely, Witness
from lanterncast.protocol.mac.inboxes import start_listening
from lanterncast.protocol.mac.keyring import FIRST_LAP, Lap
from lanterncast.protocol.mac.layout import TAG_BYTES
from lanterncast.protocol.mac.radio import ENVELOPE, ITEM, ORDER, SLOT, VIDEO, Order
from lanterncast.system import linked

ADDED_LINKS = 64
"""It hears so many roofs besides those that it was installed with, since the mesh may have grown."""


def load_code() -> None:
    """Loads the compiled code before the first frame, which could not wait for it."""
    linked.load(alone)


class Slot(NamedTuple):
    start_ns: int
    """By the local clock."""
    slot: int
    layer: int
    """0 in a turn."""


@dataclass(frozen=True, match_args=False)
class Fitting(Protocol):
    """What a radio reads of its relay's configuration."""

    radio: Radio
    layers: tuple[Layer, ...]
    gateway: bool
    neighbours: tuple[int, ...]
    delay_s: float

    @property
    def index(self) -> int: ...


class OneRadio:
    def __init__(
        self,
        config: Fitting,
        keys: Mapping[int, bytes],
        boot: int,
        not_before_frame: int = 0,
        lap: Lap = FIRST_LAP,
        backhaul: Sequence[Backhaul] = (),
    ) -> None:
        """`keys` are by their first frames, and `boot` differs from the last time. `backhaul` is its own."""
        self.dropped: Counter[str] = Counter()
        """Bad packets, by reason."""
        self.taken = 0
        """How many good ones it has heard."""
        self._radio, self._number = radio, number = config.radio, config.index
        self._frame_ns = radio.frame_ns
        self._links = {other: link for link, other in enumerate(n for n in config.neighbours if n < ACROSS)}
        self._most_links = len(self._links) + ADDED_LINKS if self._links or not backhaul else 0
        exact, outlets = (
            config.gateway or bool(self._links and backhaul),
            [(number, each) for each in backhaul],
        )
        self.authenticator = Authenticator(radio, keys, not_before_frame, lap, exact=exact)
        self._radios = state.radios_for(
            radio, config.layers, config.delay_s, np.array([number]), [self._most_links], number + 1, outlets
        )
        self._outlets = {
            far - ACROSS: row for row, far in enumerate(self._radios.each["far"].tolist()) if far
        }
        self._kit = kit = alone.new_kit(self._radios, radio)
        self._code, self._out, self._time = linked.Linked(alone, kit), kit.out.data, kit.time.data
        self._time[IS_TIMED] = bool(self._links or config.gateway)
        self._inbox_room = ctypes.create_string_buffer(0)
        self._addresses = np.zeros(radio.frames(state.KEPT_S), np.int64)
        state.power_on(self._radios, 0)
        self._radios.each["live"], self._radios.each["boot"] = True, boot % state.BOOTS
        start_listening(kit.inboxes, 0, booted=True)
        self._count_links()

    @property
    def is_spent(self) -> bool:
        """It hears and sends no more, and must boot again with its relay (`authentication`)."""
        return self.authenticator.is_spent

    @property
    def not_before_frame(self) -> int:
        """For its next boot. All that it has heard or sent is older."""
        return self.authenticator.not_before_frame

    @property
    def ahead_ns(self) -> int:
        """The local clock is about so far ahead of true time."""
        return self._time[AHEAD_NS]

    @property
    def frame(self) -> int:
        """The one that it takes the present to be."""
        return self._time[FRAME]

    def keep_time(self, ahead_ns: int) -> None:
        """One with only backhaul goes by its first packet, until its relay's clock says this."""
        self._time[AHEAD_NS], self._time[IS_TIMED] = ahead_ns, True

    def begin_frame(self, local_ns: int, order: bytes = b"") -> bytes | None:
        """Puts in force the relay's answer to the last inbox. Returns the next, if the relay is to wake."""
        batch, videos = self._split(order) if order else (b"", [])
        self._time[FRAME] = frame = round((local_ns - self.ahead_ns) / self._frame_ns)
        if batch:
            self._code.take_naps(batch, frame)
        inbox = self._wake(local_ns)
        state.expire_notes(self._radios, self._addresses, frame)
        self._code.take_batch(batch)
        for video in videos:
            self._code.take_from_cable(video)
        return inbox

    def expect(self, order: bytes) -> None:
        """If the relay answers before the frame is over, what is to wake it holds at once."""
        self._code.take_naps(self._split(order)[0], self.frame + 1)

    def slots(self) -> list[Slot]:
        """Those of this frame in which to `send`, in order."""
        order = self._radios.each["order"][0]
        own = self._radios.slots[0, : order["slot_count"]].tolist()
        own += [(int(order["turn_slot"]), 0)] if order["turn_wait"] == 0 else []
        start_ns, slot_ns = int(order["start_ns"]), int(order["length_ns"]) / self._radio.slots
        return [
            Slot(start_ns + round(at * slot_ns), at, layer) for at, layer in sorted(own) if order["frames"]
        ]

    def is_sure_of(self, slot: Slot) -> bool:
        """Whether it is this radio's, whatever is heard. Under a lapsed lease a stream slot may not be."""
        return not (slot.layer and self._radios.each["order"]["lapsed"][0])

    def send(self, slot: Slot) -> bytes:
        """Nothing, if the radio stays silent."""
        size = self._code.write_for_slot(*slot)
        return self.authenticator.tagged(self._heading(), self._out[:size].tobytes()) if size else b""

    def hear(
        self, data: bytes, arrival_ns: int, is_timely: Timely | None = None, witness: Witness | None = None
    ) -> None:
        """`arrival_ns` is when the packet began."""
        data, tag = data[:-TAG_BYTES], data[-TAG_BYTES:]
        try:
            _, packet = self._read(data, is_across=False)
            link = self._links.get(packet.sender, len(self._links))
            if link == self._most_links or packet.sender == self._number not in self._links:
                raise BadPacketError("no neighbour")
            self.authenticator.admit(packet, data, tag, arrival_ns, is_timely, witness)
        except BadPacketError as error:
            self.dropped[str(error)] += 1
            return
        self.taken += 1
        self._links[packet.sender] = link
        self._count_links()
        self._code.hear_on_air(data, link, arrival_ns)

    def send_across(self, overhead_bytes: int = 0) -> Iterator[tuple[int, bytes]]:
        """Gives this frame's packets for the backhaul links, each after its far end. Call once in a frame.

        Each takes `overhead_bytes` more of its link than its own size.
        """
        for far, row in self._outlets.items():
            for nth in count():
                if not (size := self._code.write_for_outlet(row, nth, overhead_bytes)):
                    break
                if data := self.authenticator.tagged(self._heading(), self._out[:size].tobytes(), far):
                    yield far, data

    def hear_across(self, data: bytes, arrival_ns: int) -> None:
        """Takes a packet from any backhaul link. It counts as heard as this frame began."""
        data, tag = data[:-TAG_BYTES], data[-TAG_BYTES:]
        try:
            row, packet = self._read(data, is_across=True)
            if not row:
                raise BadPacketError("no neighbour")
            self.authenticator.admit_across(packet, data, tag, self._number, arrival_ns)
        except BadPacketError as error:
            self.dropped[str(error)] += 1
            return
        self.taken += 1
        self._code.hear_across(data, row, arrival_ns)

    def _read(self, data: bytes, *, is_across: bool) -> tuple[int, Heading]:
        if (row := self._code.read(data, is_across)) < 0:
            raise BadPacketError("malformed")
        return row, self._heading()

    def _heading(self) -> Heading:
        return Heading._make(self._kit.heading.tolist())

    def _count_links(self) -> None:
        """The outlets' links follow the air's, which must then keep its spare ones."""
        self._radios.first_link[1] = self._most_links if self._outlets else len(self._links)

    def _split(self, order: bytes) -> tuple[bytes, list[bytes]]:
        """A batch, which is empty if the order is unsound, and the items of video from a gateway's cable."""
        if not self._code.is_sound(order):
            return b"", []
        at = ORDER.size + Order(*ORDER.unpack_from(order)).slot_count * SLOT.size
        kept, videos = order[:at], []
        while at < len(order):
            route, _, _, size = ITEM.unpack_from(order, at)
            whole = order[at : (at := at + ITEM.size + size)]
            if route == VIDEO:
                videos.append(whole)
            else:
                kept += whole
        return ENVELOPE.pack(self._number, len(kept)) + kept, videos

    def _wake(self, local_ns: int) -> bytes | None:
        if not (size := self._code.inbox_room()):
            return None
        if size > len(self._inbox_room):
            self._inbox_room = ctypes.create_string_buffer(1 << size.bit_length())
        ctypes.memset(self._inbox_room, 0, size)
        return ctypes.string_at(self._inbox_room, self._code.write_inbox(self._inbox_room, local_ns))
