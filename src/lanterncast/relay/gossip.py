"""Spreading bulletins over the air, in chunks. Safety never depends on it; only speed does.

Three paths, from fastest to surest:

- *Push.* Every relay repeats each chunk that is news to it once, so a delta crosses a hop a frame.
- *Pull.* A relay that hears of an epoch that it does not hold asks a neighbour for it.
- *Offer.* A relay that has just booted cannot ask until it has a turn (`seats`). So while any neighbour is
  silent, a relay fills its turns with one chunk after another of everything that a newcomer needs.
"""

import zlib
from struct import Struct

from lanterncast.mac.radio import BEACON, EVERYONE, LINK_HEADER_BYTES, NOTE
from lanterncast.model.mesh import Radio
from lanterncast.wire.notes import CHUNK, MAX_BODY_BYTES, WANT, note
from lanterncast.wire.tables import Bulletin, Tables

CHUNK_HEAD = Struct("<IHHH")
"""Epoch, a checksum of the whole bulletin, this chunk's position, and how many there are."""
EPOCH_AND_CHECKSUM_BYTES = 6
HELD_EPOCH = Struct("<I")
MAX_QUEUED_CHUNKS = 1024
MAX_PARTIAL_BULLETINS = 64
PULL_AFTER_FRAMES = 6
CHUNK_FRAMES = 2
"""Each chunk that comes puts a pull off by this much: a push brings them faster, and offers more slowly."""


def split_bulletin(radio: Radio, bulletin: Bulletin) -> list[bytes]:
    """Chunks that fit one packet with a beacon, and leave a tenth of it for other notes."""
    epoch, data = bulletin
    room = (radio.slot_bytes - LINK_HEADER_BYTES - BEACON.size) * 9 // 10 - NOTE.size
    size = min(room, MAX_BODY_BYTES) - CHUNK_HEAD.size
    starts, checksum = range(0, len(data), size), zlib.crc32(data) & 0xFFFF
    return [
        CHUNK_HEAD.pack(epoch, checksum, position, len(starts)) + data[start : start + size]
        for position, start in enumerate(starts)
    ]


class Gossip:
    def __init__(self, radio: Radio, relay: int, tables: Tables) -> None:
        self.queued: dict[bytes, None] = {}
        """Chunks to push, oldest first."""
        self._radio = radio
        self._tables = tables
        self._partial: dict[tuple[int, int, int], dict[int, bytes]] = {}
        self._offered = relay  # so that neighbours start at different chunks
        self._backward = relay % 2 == 1
        self._pull_frame: int | None = None

    def hear_bulletin(self, data: bytes) -> None:
        """A whole one, from the head-end's cable."""
        held = self._tables.newest
        if self._tables.accept(data):
            self._queue(self._chunks(held))

    def hear_chunk(self, chunk: bytes) -> None:
        if len(chunk) < CHUNK_HEAD.size:
            return
        epoch, checksum, position, count = CHUNK_HEAD.unpack_from(chunk)
        if epoch <= self._tables.newest or position >= count:
            return
        parts = self._partial.setdefault((epoch, checksum, count), {})
        if position in parts:
            return
        parts[position] = chunk[CHUNK_HEAD.size :]
        self._pull_frame = self._pull_frame and self._pull_frame + CHUNK_FRAMES
        self._queue([chunk])
        if len(parts) == count and not self._tables.accept(b"".join(parts[k] for k in range(count))):
            parts.clear()
        elif len(parts) == count:
            self._pull_frame = None
            self._stagger(chunk[:EPOCH_AND_CHECKSUM_BYTES])
        keys = sorted(key for key in self._partial if key[0] > self._tables.newest)
        self._partial = {key: self._partial[key] for key in keys[-MAX_PARTIAL_BULLETINS:]}

    def retire(self, running: int, *, booting: bool) -> None:
        """Stops pushing what a snapshot that is now running has replaced.

        A relay that is `booting` was probably passing on the layout, so it pushes the new snapshot in full.
        """
        if (start := self._tables.fresh_start) <= running:
            kept = {chunk: None for chunk in self.queued if HELD_EPOCH.unpack_from(chunk)[0] >= start}
            dropped, self.queued = len(kept) < len(self.queued), kept
            if dropped and booting:
                self._queue(self._chunks(0))

    def hear_want(self, body: bytes) -> None:
        if len(body) == HELD_EPOCH.size:
            self._queue(self._chunks(*HELD_EPOCH.unpack(body)))

    def want(self, frame: int, neighbour: int) -> bytes:
        """Call while a stamp names an epoch that is not held. Asks unless chunks are coming fast."""
        if self._pull_frame is None:
            self._pull_frame = frame + PULL_AFTER_FRAMES
        if frame < self._pull_frame:
            return b""
        self._pull_frame = frame + 2 * PULL_AFTER_FRAMES
        return note(WANT, neighbour, HELD_EPOCH.pack(self._tables.newest))

    def push(self, room: int) -> bytes:
        notes = b""
        while self.queued and len(notes) + NOTE.size + len(chunk := next(iter(self.queued))) <= room:
            notes += note(CHUNK, EVERYONE, chunk)
            del self.queued[chunk]
        return notes

    def offer(self, room: int) -> bytes:
        notes, chunks = b"", self._chunks(0)
        for _ in chunks:
            chunk = chunks[self._offered % len(chunks)]
            if len(notes) + NOTE.size + len(chunk) > room:
                break
            notes += note(CHUNK, EVERYONE, chunk)
            self._offered += 1
        return notes

    def _stagger(self, bulletin: bytes) -> None:
        """Every other relay pushes a whole bulletin backward, so that two together take half the time."""
        waiting = [chunk for chunk in self.queued if chunk.startswith(bulletin)]
        waiting.sort(key=CHUNK_HEAD.unpack_from, reverse=self._backward)
        in_order = iter(waiting)
        self.queued = {next(in_order) if chunk.startswith(bulletin) else chunk: None for chunk in self.queued}

    def _chunks(self, held: int) -> list[bytes]:
        return [chunk for item in self._tables.catch_up(held) for chunk in split_bulletin(self._radio, item)]

    def _queue(self, chunks: list[bytes]) -> None:
        for chunk in chunks:
            self.queued[chunk] = None
        while len(self.queued) > MAX_QUEUED_CHUNKS:
            del self.queued[next(iter(self.queued))]
