"""One radio by itself: bytes in, with the local time of their arrival, and bytes out for each of its slots.

It runs the compiled code that the emulator runs for a whole district, on a district of one. Around that it
does what the emulator spares itself: it checks and makes tags, and mixes and unmixes XORs.

Invariant: a packet changes nothing but a count in `dropped`, unless it is sound, fresh, and tagged with
the network's key.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple, Protocol

import numpy as np

from lanterncast.model.backhaul import ACROSS, Backhaul
from lanterncast.model.mesh import Layer, Radio
from lanterncast.protocol.mac import state
from lanterncast.protocol.mac.authentication import Authenticator, Timely, Witness
from lanterncast.protocol.mac.codec import BadPacketError, Video, decode, encode
from lanterncast.protocol.mac.fields import Octets
from lanterncast.protocol.mac.hearing import RECEPTION, hear
from lanterncast.protocol.mac.inboxes import (
    list_wakes,
    new_inboxes,
    note_naps,
    start_listening,
    write_inboxes,
)
from lanterncast.protocol.mac.keyring import FIRST_LAP, Lap
from lanterncast.protocol.mac.layout import HEADER, SEQ_BITS, TAG_BYTES
from lanterncast.protocol.mac.orders import make_batch, take_batch
from lanterncast.protocol.mac.outlets import date_by_arrival, fill_outlet
from lanterncast.protocol.mac.radio import ENVELOPE, FASTEST_DRIFT, ITEM, ORDER, SLOT, VIDEO, Order, nearest
from lanterncast.protocol.mac.records import packet_of, record_of
from lanterncast.protocol.mac.sending import fill_packet
from lanterncast.protocol.mac.xors import take_video

ADDED_LINKS = 64
"""It hears so many roofs besides those that it was installed with, since the mesh may have grown."""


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
        self._backhaul = {
            row: each for each in backhaul for far, row in self._outlets.items() if far in each.ends
        }
        self._is_timed_across = not (self._links or config.gateway)
        self._timed_ns: int | None = None if self._is_timed_across else 0
        """When backhaul last gave it the time, if that is where it takes it from."""
        self._inboxes = new_inboxes(self._radios, radio.frame_ns, np.array([0]))
        self._addresses = np.zeros(radio.frames(state.KEPT_S), np.int64)
        self._frame = self._ahead_ns = 0
        state.power_on(self._radios, 0)
        self._radios.each["live"], self._radios.each["boot"] = True, boot % state.BOOTS
        start_listening(self._inboxes, 0, booted=True)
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
        return self._ahead_ns

    def begin_frame(self, local_ns: int, order: bytes = b"") -> bytes | None:
        """Puts in force the relay's answer to the last inbox. Returns the next, if the relay is to wake."""
        batch, videos = self._split(order)
        self._frame = round((local_ns - self._ahead_ns) / self._radio.frame_ns)
        note_naps(self._radios, self._inboxes, batch, self._frame)
        inbox = self._wake(local_ns)
        state.expire_notes(self._radios, self._addresses, self._frame)
        take_batch(self._radios, batch, self._frame)
        for video in videos:
            take_video(self._radios, video, self._frame)
        return inbox

    def expect(self, order: bytes) -> None:
        """If the relay answers before the frame is over, what is to wake it holds at once."""
        note_naps(self._radios, self._inboxes, self._split(order)[0], self._frame + 1)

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
        radios, record = self._radios, np.zeros(1, state.PACKET)[0]
        record["frame"] = nearest(int(radios.each["order"]["frame"][0]), self._frame)
        record["clock_ns"], record["slot"], record["layer"] = slot
        if not fill_packet(radios, record):
            return b""
        packet = packet_of(radios, record, self._number)
        return self.authenticator.tagged(packet, encode(packet))

    def hear(
        self, data: bytes, arrival_ns: int, is_timely: Timely | None = None, witness: Witness | None = None
    ) -> None:
        """`arrival_ns` is when the packet began."""
        radios, data, tag = self._radios, data[:-TAG_BYTES], data[-TAG_BYTES:]
        near = int(radios.each["heard_frame"][0]), int(radios.each["heard_epoch"][0])
        try:
            packet = decode(data, self._radio, radios.layer_count, *near)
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
        record = record_of(radios, packet, self._radio)
        self._ahead_ns = arrival_ns - packet.frame * self._radio.frame_ns - int(record["nominal_ns"])
        if packet.video:
            take_video(radios, packet.video, packet.frame)
        hear(radios, self._inboxes, record, np.array([(0, link, arrival_ns)], RECEPTION))

    def send_across(self, overhead_bytes: int = 0) -> Iterator[tuple[int, bytes]]:
        """Gives this frame's packets for the backhaul links, each after its far end. Call once in a frame.

        Each takes `overhead_bytes` more of its link than its own size.
        """
        radios, record = self._radios, np.zeros(1, state.PACKET)[0]
        credit_bytes = radios.each["credit_bytes"]
        for far, row in self._outlets.items():
            for nth in count():
                if not fill_outlet(radios, row, self._frame, nth, record):
                    break
                credit_bytes[row] -= overhead_bytes
                packet = packet_of(radios, record, self._number)
                if data := self.authenticator.tagged(packet, encode(packet), far):
                    yield far, data

    def hear_across(self, data: bytes, arrival_ns: int) -> None:
        """Takes a packet from any backhaul link. It counts as heard as this frame began, if it is older.

        So a link may be slower than the mesh file says, or uneven, and yet not seem silent.
        """
        radios, data, tag = self._radios, data[:-TAG_BYTES], data[-TAG_BYTES:]
        row = self._outlets.get(HEADER.unpack(data[: HEADER.size])["sender"], 0)
        near = int(radios.each["heard_frame"][row]), int(radios.each["heard_epoch"][row])
        try:
            packet = decode(data, self._radio, radios.layer_count, *near)
            if not row:
                raise BadPacketError("no neighbour")
            self.authenticator.admit_across(packet, data, tag, self._number, arrival_ns)
        except BadPacketError as error:
            self.dropped[str(error)] += 1
            return
        self.taken += 1
        record = record_of(radios, packet, self._radio)
        link = self._backhaul[row]
        sent_ns, stated = arrival_ns - round(link.delay_ms * 1e6), link.delay_frames(self._radio.frame_ms)
        late_frames = stated if self._timed_ns is None else max(0, self._frame - packet.frame - 1)
        date_by_arrival(record, late_frames)
        # The far end's clock lags by any delay that is not stated, so its packets are late by a round trip's.
        radios.each["delay_frames"][row] = max(
            stated, min(late_frames + stated + 1, radios.delay_frames) // 2
        )
        arrival_ns = sent_ns + (int(record["frame"]) - packet.frame) * self._radio.frame_ns
        if self._is_timed_across and packet.stamped and packet.stamped[:2] > self._stamp():
            self._frame = self._frame if self._timed_ns is not None else int(record["frame"])
            self._take_time(packet.frame, sent_ns)
        if packet.video:
            take_video(radios, packet.video, int(record["frame"]), row)
        hear(radios, self._inboxes, record, np.array([(row, radios.first_link[row], arrival_ns)], RECEPTION))

    def _take_time(self, frame: int, sent_ns: int) -> None:
        """A packet can only be late, so the earliest counts, for as long as no drift could explain more."""
        ahead_ns = sent_ns - frame * self._radio.frame_ns
        if self._timed_ns is not None:
            ahead_ns = min(ahead_ns, self._ahead_ns + round(abs(sent_ns - self._timed_ns) * FASTEST_DRIFT))
        self._ahead_ns, self._timed_ns = ahead_ns, sent_ns

    def _stamp(self) -> tuple[int, int]:
        return int(self._radios.each["stamp"][0]), int(self._radios.each["stamp_rest"][0])

    def _count_links(self) -> None:
        """The outlets' links follow the air's, which must then keep its spare ones."""
        self._radios.first_link[1] = self._most_links if self._outlets else len(self._links)

    def _split(self, order: bytes) -> tuple[Octets, list[Video]]:
        """A batch, which is empty if the order is unsound, and the video from a gateway's cable."""
        data, ends = np.frombuffer(order, np.uint8), np.array([len(order)])
        room, videos = np.empty(ENVELOPE.size + len(order), np.uint8), []
        if not make_batch(self._radios, data, self._radios.numbers[:1], ends, room):
            return data[:0], []
        at = ORDER.size + Order(*ORDER.unpack_from(order)).slot_count * SLOT.size
        kept = order[:at]
        while at < len(order):
            route, layer, seq, size = ITEM.unpack_from(order, at)
            whole = order[at : (at := at + ITEM.size + size)]
            if route == VIDEO:
                videos.append(Video(((layer, seq % (1 << SEQ_BITS)),), size, whole[ITEM.size :]))
            else:
                kept += whole
        return np.frombuffer(ENVELOPE.pack(self._number, len(kept)) + kept, np.uint8), videos

    def _wake(self, local_ns: int) -> bytes | None:
        radios, frame, woken, end = self._radios, self._frame, np.array([0]), np.array([0])
        count, size = list_wakes(radios, self._inboxes, frame, frame + 1, woken)
        if not count:
            return None
        inbox = np.zeros(size, np.uint8)
        write_inboxes(radios, self._inboxes, woken, np.array([local_ns]), frame, 1, inbox, end)
        return inbox[: end[0]].tobytes()
