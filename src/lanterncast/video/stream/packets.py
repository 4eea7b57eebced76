"""Pictures into packets.

Each layer is a stream of records, one for each picture: a `RECORD` header, then the layer's bytes. The
stream is cut into payloads, each opening with a `PREFIX`, so that a radio knows its age and a
receiver finds its place again after a gap. A record's header never straddles two payloads.

Invariant: a layer that is left out of one picture stays out, with all above it, until a keyframe. So
whatever is sent can be decoded by a relay that hears all of it.

Invariant: no two head-ends put one packet number on record. One that starts in frame `f` numbers a layer from
`f * SEQ_GRAIN`, which no earlier one can have sent. But a picture's row names its last packet as soon
as the first is taken, and in a head-end's first frame that can lie further ahead. So that packet waits
until no successor can begin that low. The other layers wait with it, so that a picture's layers stay
together. One that is handed its predecessor's `next_seqs` goes on from those, and one that holds its
predecessor's last base packets sends those again, and goes on from them.
"""

import math
import struct
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.stream.picture import PICTURES_PER_S, EncodedPicture

PREFIX = struct.Struct("<HH")
"""The low bits of the frame in which its newest picture left the encoder, plus `BEGINS_KEYFRAME` if a
keyframe's record starts in it. Then the offset of the first record that starts in it, or `NO_RECORD`."""
PREFIX_BYTES = PREFIX.size
BEGINS_KEYFRAME, NO_RECORD = 0x8000, 0xFFFF
RECORD = struct.Struct("<IIIBH")
"""Size, picture number, frame, two flags plus the picture's number of layers, and this layer's slots."""
KEYFRAME, HAS_BOARD, LAYER_COUNT = 0x80, 0x40, 0x3F

SEQ_GRAIN = 4096
"""A head-end begins at a multiple of this, so a radio that missed its first packets knows which to ask for.
With so many more numbers than packets, even a quick takeover is a jump that no radio takes for a loss."""

BUSY_SLOTS, OF_SLOTS = 11, 12
"""Even in a backlog some slots stay idle, for relays to resend what a neighbour lost."""
HASTE = 4
"""A `hasty` base layer leaves at so many times its slots' pace."""
MAX_BACKLOG_S = 0.7
"""At the running ladder's pace. The encoder keeps to half of it; the rest is for a ladder that shrinks."""
CARRIED_BACKLOG_S = 0.2
"""The most that a thinned layer starts with, at its new pace."""
ENCODER_S = 0.3
"""An encoder that has brought no picture for this long is not waited for."""
MAX_BASE_BACKLOG_S = 0.9
"""The encoder keeps the base far below this. Past it, a picture would be too late for any relay."""

Packet = tuple[int, int, bytes]
"""Layer, seq and payload."""


class PictureRow(NamedTuple):
    """A row of the record's `pictures` table."""

    frame: int
    picture: int
    layer: int
    first_seq: int
    last_seq: int
    bytes: int
    keyframe: bool
    slots: int
    shows: int


class Packetizer:
    def __init__(
        self, radio: Radio, layers: Sequence[Layer], first_frame: int, first_seqs: Sequence[int] = ()
    ) -> None:
        self.rows: list[PictureRow] = []
        """A row appears when its first packet is taken, so none is sent unrecorded. The caller drains it."""
        self.approved_picture = math.inf
        """No packet leaves that holds part of a later one."""
        self._whole = tuple(layer.slots for layer in layers)
        seqs = first_seqs or [first_frame * SEQ_GRAIN] * len(layers)
        self._queues = [_Queue(radio, at + 1, slots, seqs[at]) for at, slots in enumerate(self._whole)]
        self._carried_frames = radio.frames(CARRIED_BACKLOG_S)
        self._decodable = 0
        self._encoder_frames, self._frames_to_wait = radio.frames(ENCODER_S), 0
        self._encoded_for = self._whole
        """The last picture's ladder. Those still in the encoder may have it too."""

    @property
    def backlog_frames(self) -> float:
        """How long the fullest layer will take to send."""
        return max(queue.backlog_frames for queue in self._queues)

    @property
    def next_seqs(self) -> tuple[int, ...]:
        """While there is no backlog, the first number in each layer that no row names."""
        return tuple(queue.next_seq for queue in self._queues)

    def resume(self, rows: Sequence[PictureRow], payloads: Sequence[bytes]) -> None:
        """Call before `add`, with the last base pictures that any predecessor can have sent."""
        self._queues[0].resume(rows, payloads)

    def newest_base(self) -> tuple[PictureRow, tuple[bytes, ...]]:
        """Call after an `add` that had room. Its last packet stays so unless another picture joins it."""
        return self._queues[0].newest()

    def add(self, picture: EncodedPicture) -> bool:
        """Returns whether there was room for its base."""
        count = 0
        offered = picture.layers if picture.keyframe else picture.layers[: self._decodable]
        ladder = self._encoded_for = picture.ladder or self._whole
        self._frames_to_wait = self._encoder_frames
        for queue, data, slots in zip(self._queues, offered, ladder, strict=False):
            if not queue.has_room(len(data), slots):
                break
            count += 1
        self._decodable = count
        for queue, data, slots in zip(self._queues[:count], offered, ladder, strict=False):
            queue.add(picture, data, count, slots)
        return count > 0

    def can_shrink(self, running: Ladder, ladder: Ladder, notice_frames: int) -> bool:
        """Whether the backlog will be short at the pace of `ladder`, if that starts after so many frames.

        A queue has room for a keyframe made for twice its slots. A deeper shrink waits for the encoder too.
        """
        if self._frames_to_wait and any(
            old > 2 * new for old, new in zip(self._encoded_for, ladder, strict=False)
        ):
            return False
        return all(
            new >= old
            or queue.waiting
            <= (old - new) * notice_frames * BUSY_SLOTS / OF_SLOTS + new * self._carried_frames
            for queue, old, new in zip(self._queues, running, ladder, strict=True)
        )

    def take(
        self, frame: int, ladder: Ladder | None = None, *, paced: bool = True, hasty: bool = False
    ) -> list[Packet]:
        """This frame's packets, at the running `ladder`'s pace, or else all. Call at most once a frame."""
        packets: list[Packet] = []
        self._frames_to_wait = max(0, self._frames_to_wait - 1)
        if not any(queue.is_ahead_of(frame, paced) for queue in self._queues):
            for queue, slots in zip(self._queues, ladder or self._whole, strict=True):
                queue.speed = HASTE if hasty and queue is self._queues[0] else 1
                queue.take(frame, slots, packets, self.rows, paced, self.approved_picture)
        return packets


class _Queue:
    """One layer's packets, waiting for slots."""

    def __init__(self, radio: Radio, layer: int, slots: int, first_seq: int) -> None:
        self.speed = 1
        self._layer, self._slots = layer, slots
        self._body_bytes = radio.payload_bytes - PREFIX_BYTES
        self._running_slots = slots
        backlog_frames = radio.frames(MAX_BASE_BACKLOG_S if layer == 1 else MAX_BACKLOG_S)
        self._max_packets_a_slot = backlog_frames * BUSY_SLOTS / OF_SLOTS
        self._hold_frames = radio.frames(1 / PICTURES_PER_S) + 2
        self._seq = first_seq
        self._own_seq = 0
        """Earlier packets are a predecessor's, which leave at once."""
        self._credit = 0
        self._full: deque[bytes] = deque()
        self._rows: deque[PictureRow] = deque()
        self._open = bytearray()
        self._open_offset = NO_RECORD
        self._open_frame = self._open_born = 0

    @property
    def waiting(self) -> int:
        return len(self._full)

    @property
    def backlog_frames(self) -> float:
        return (len(self._full) + bool(self._open)) / self._running_slots

    @property
    def next_seq(self) -> int:
        return self._seq

    def has_room(self, size: int, slots: int) -> bool:
        """A picture is encoded for more `slots` than the last packets had only once those are there."""
        most_packets = self._max_packets_a_slot * max(slots, self._running_slots)
        return len(self._full) - max(0, self._own_seq - self._seq) + size / self._body_bytes <= most_packets

    def resume(self, rows: Sequence[PictureRow], payloads: Sequence[bytes]) -> None:
        self._rows, self._full = deque(rows), deque(payloads)
        self._seq, self._own_seq = rows[0].first_seq, rows[-1].last_seq + 1

    def newest(self) -> tuple[PictureRow, tuple[bytes, ...]]:
        row = self._rows[-1]
        full = tuple(self._full)[row.first_seq - self._seq :]
        return row, (*full, self._payload()) if self._open else full

    def is_ahead_of(self, frame: int, paced: bool) -> bool:
        """Whether a row that may begin now names a packet that a head-end starting now would use."""
        due = (row for row in self._rows if not paced or row.first_seq < self._seq + self._slots)
        return any(row.last_seq >= frame * SEQ_GRAIN for row in due)

    def add(self, picture: EncodedPicture, data: bytes, layer_count: int, slots: int) -> None:
        if len(self._open) + RECORD.size > self._body_bytes:
            self._close()
        if self._open_offset == NO_RECORD:
            self._open_offset = len(self._open)
        first_seq = self._seq + len(self._full)
        if not self._open:
            self._open_frame = picture.frame
        flags = KEYFRAME * picture.keyframe | HAS_BOARD * (picture.has_board and self._layer == 1)
        self._open += RECORD.pack(len(data), picture.number, picture.frame, flags | layer_count, slots)
        self._open += data
        keyframe = self._open_born & BEGINS_KEYFRAME | BEGINS_KEYFRAME * picture.keyframe
        self._open_born = picture.frame % BEGINS_KEYFRAME | keyframe
        while len(self._open) >= self._body_bytes:
            self._close()
            self._open_frame = picture.frame
        last_seq = self._seq + len(self._full) - (not self._open)
        self._rows.append(
            PictureRow(
                picture.frame,
                picture.number,
                self._layer,
                first_seq,
                last_seq,
                len(data),
                picture.keyframe,
                slots,
                picture.shows,
            )
        )

    def take(
        self,
        frame: int,
        slots: int,
        packets: list[Packet],
        rows: list[PictureRow],
        paced: bool,
        approved: float,
    ) -> None:
        self._running_slots = slots
        unfilled = not self._full and frame - self._open_frame >= self._hold_frames
        if self._open and (unfilled or not paced):
            self._close()
        pace = slots * self.speed
        self._credit = min(self._credit + pace * BUSY_SLOTS, (pace + 1) * OF_SLOTS - 1)
        if not paced:
            self._credit = len(self._full) * OF_SLOTS
        ready = len(self._full)
        if self._rows and self._rows[-1].picture > approved:
            ready = min(
                ready, next(row.first_seq for row in self._rows if row.picture > approved) - self._seq
            )
        for _ in range(min(ready, self._credit // OF_SLOTS)):
            packets.append((self._layer, self._seq, self._full.popleft()))
            self._seq += 1
            self._credit -= OF_SLOTS
        while self._rows and self._rows[0].first_seq < self._seq:
            rows.append(self._rows.popleft())

    def _payload(self) -> bytes:
        return PREFIX.pack(self._open_born, self._open_offset) + self._open[: self._body_bytes]

    def _close(self) -> None:
        self._full.append(self._payload())
        self._open_born &= ~BEGINS_KEYFRAME
        del self._open[: self._body_bytes]
        self._open_offset = NO_RECORD
