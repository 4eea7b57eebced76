"""Filling a relay's slots: video first, and notes in the bytes that it leaves.

The one exception is a chunk of a new slot table, which borrows a slot of the relay's top layer. The packet
that it displaces follows in that layer's headroom. A relay that has only just caught up has nobody's
picture to protect, so there the table takes every slot. A pile of facts takes a slot too, but only a spare.
"""

from lanterncast.mac.radio import BEACON, ENTRY, FORWARD, LINK_HEADER_BYTES, SEND
from lanterncast.model.mesh import HEADER_BYTES, Radio
from lanterncast.model.plan import Slots
from lanterncast.relay.gossip import Gossip
from lanterncast.relay.stream import LayerStream
from lanterncast.relay.uplink import BY_PRIORITY, UNHURRIED_FACTS, URGENT, Uplink

PIGGYBACK_BYTES = HEADER_BYTES - LINK_HEADER_BYTES
MAX_REQUESTS = 16


class Transmitter:
    def __init__(self, radio: Radio, streams: list[LayerStream], gossip: Gossip, uplink: Uplink) -> None:
        self.slot_count = 0
        self.next_hop: int | None = None
        self.tempo = b""
        """A note that is true only of the order being filled, and goes in it if there is room."""
        self.filler = b""
        """While there is one, every stream slot of every frame is sent, if only with this note."""
        self._requests: list[bytes] = []
        self._whole_bytes = radio.slot_bytes - LINK_HEADER_BYTES
        self._streams, self._gossip, self._uplink = streams, gossip, uplink
        self._layers: list[tuple[int, LayerStream, list[int], list[bytes]]] = []
        """For each layer sent: its slots, and for each of them the entries that forward from there on."""

    def use(self, row: Slots) -> None:
        self._layers = []
        for layer, (stream, unsorted) in enumerate(zip(self._streams, row, strict=False), 1):
            slots = sorted(unsorted)
            entries = [ENTRY.pack(slot, layer, FORWARD, 0, 0, 0) for slot in slots]
            self._layers.append((layer, stream, slots, [b"".join(entries[k:]) for k in range(len(slots))]))
        self.slot_count = sum(len(slots) for _, _, slots, _ in self._layers)

    def request(self, note: bytes) -> None:
        """Queues a note that asks a neighbour for something."""
        if note and note not in self._requests:
            self._requests = [*self._requests[1 - MAX_REQUESTS :], note]

    def fill_stream(self, parts: list[bytes], *, table_first: bool) -> None:
        """Appends an entry for each stream slot; the first goes with the beacon."""
        beacon_bytes, top = BEACON.size, len(self._layers)
        talking = bool(self._requests or self.tempo) or (
            self._uplink.waiting > 0 and self.next_hop is not None
        )
        for layer, stream, slots, forward_from in self._layers:
            for position, slot in enumerate(slots):
                if self._gossip.queued and (layer == top or table_first):
                    notes = self._gossip.push(self._whole_bytes - beacon_bytes)
                    notes += self._notes(self._whole_bytes - beacon_bytes - len(notes))
                    parts += ENTRY.pack(slot, layer, SEND, 0, len(notes), 0), notes
                elif position == stream.slots and talking and self._swamped(stream):
                    notes = self._notes(self._whole_bytes)
                    parts += ENTRY.pack(slot, layer, SEND, 0, len(notes), 0), notes
                elif stream.queue or talking or self.filler:
                    notes = self._notes(PIGGYBACK_BYTES - beacon_bytes) if talking else b""
                    talking = bool(notes or (talking and beacon_bytes))
                    notes = notes or self.filler
                    seq, payload = stream.next_to_send() if stream.queue else (0, b"")
                    action = SEND if payload else FORWARD
                    parts += ENTRY.pack(slot, layer, action, seq, len(notes), len(payload)), notes, payload
                else:
                    parts.append(forward_from[position])
                    beacon_bytes = 0
                    break
                beacon_bytes = 0

    def _swamped(self, stream: LayerStream) -> bool:
        """Facts are piling up, and no video waits for a slot that is only there for resending."""
        return self._uplink.waiting > UNHURRIED_FACTS and self.next_hop is not None and not stream.queue

    def behind(self) -> bool:
        """Whether something still waits that the next frame's stream slots could carry."""
        waiting = (
            self._requests or self._gossip.queued or (self.next_hop is not None and self._uplink.pressing())
        )
        return bool(waiting or self.filler) or any(stream.queue for stream in self._streams)

    def fill_turn(
        self, parts: list[bytes], slot: int, seats: bytes, *, with_beacon: bool, offer: bool
    ) -> None:
        room = self._whole_bytes - BEACON.size * with_beacon
        notes = self._notes(room, kinds=URGENT)
        notes += seats if len(notes) + len(seats) <= room else b""
        notes += self._gossip.push(room - len(notes))
        notes += self._notes(room - len(notes))
        if offer:
            notes += self._gossip.offer(room - len(notes))
        parts += ENTRY.pack(slot, 0, SEND, 0, len(notes), 0), notes

    def _notes(self, room: int, kinds: tuple[int, ...] = BY_PRIORITY) -> bytes:
        """Alerts, then requests, then other facts."""
        carrying = self._uplink.waiting > 0
        notes = (
            self._uplink.take(room, self.next_hop, URGENT) if carrying and self.next_hop is not None else b""
        )
        while self._requests and len(notes) + len(self._requests[0]) <= room:
            notes += self._requests.pop(0)
        if self.tempo and len(notes) + len(self.tempo) <= room:
            notes, self.tempo = notes + self.tempo, b""
        if carrying and self.next_hop is not None:
            notes += self._uplink.take(room - len(notes), self.next_hop, kinds)
        return notes
