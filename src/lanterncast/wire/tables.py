"""The slot table: what relays need of a plan, and the chunks that carry it.

Every relay holds the whole table, so that any relay can start any neighbour with no help from upstream.
Parents are left out: a relay takes packets from whoever sends them first.

A *chunk* says: "in this stretch of the table, here are the rows of epoch e that have changed since epoch b".
With b = 0 it has them all. That one form serves for a new epoch, for a relay that has missed some, and for
one that has just booted. Each chunk is of use alone, so they may come in any order and from any neighbour.

Rows are in order of distance from a gateway. So a dark district gets them much as it needs them, and each
relay can start, and pass them on, long before it has them all.

Invariant: a row that is held for an epoch is that epoch's row. A chunk is taken only for the relays whose
rows are held for an epoch from b up to e.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import groupby
from struct import Struct
from typing import NamedTuple

import msgspec
from msgspec import Raw

from lanterncast.mac.radio import HEADER_BYTES, MAX_NOTE_BYTES, NOTE_HEADER_BYTES, STAMP_BYTES
from lanterncast.model.mesh import Mesh, Radio
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Plan, Slots, Turn

HEAD = Struct("<IHIHHBBB")
"""The epoch and the chunk's position in a flood; the base epoch; the first row and the one after the last;
the control cycle. Then which piece of how many, since one row can be longer than a slow radio's packet."""
LIST_BYTES = KEY_BYTES = 3
"""The most that msgpack adds for a list or map, and for a row's place."""
OWN_ROWS_KEPT, MOST_PARTIAL_ROWS = 32, 256

_decode_rows = msgspec.msgpack.Decoder(list[Raw] | dict[int, Raw]).decode
_decode_row = msgspec.msgpack.Decoder(int | tuple[int | tuple[int, ...], ...]).decode


class OwnRow(NamedTuple):
    slots: Slots
    turn: Turn | None
    cycle_frames: int


@lru_cache(maxsize=4)
def table_places(mesh: Mesh) -> tuple[int, ...]:
    """For each relay, where its row is."""
    places = {relay: place for place, relay in enumerate(mesh.hops())}
    return tuple(places.setdefault(relay, len(places)) for relay in range(len(mesh.relays)))


class Table:
    def __init__(self, radio: Radio, places: Sequence[int], layer_count: int, owner: int = 0) -> None:
        self.whole_epoch = 0
        """Every row is held for this epoch or a later one."""
        self._radio, self._layer_count, self._owner = radio, layer_count, places[owner]
        self._places, relays = places, len(places)
        room = min(MAX_NOTE_BYTES, radio.slot_bytes - HEADER_BYTES - STAMP_BYTES - NOTE_HEADER_BYTES)
        self._room = room * 24 // 25 - HEAD.size  # The rest is for an alert.
        self._cycle_frames = 1
        self._rows = [Raw(b"\0")] * relays
        self._epochs = [0] * relays
        self._changed = [0] * relays
        """No row has changed since."""
        self._own: deque[tuple[int, int, OwnRow]] = deque(maxlen=OWN_ROWS_KEPT)
        """The first and the last epoch for which the owner is known to have each row."""
        self._layers: dict[int, int] = {}
        self._pieces: dict[tuple[int, int], dict[int, bytes]] = {}

    def set_plan(self, plan: Plan) -> None:
        self._cycle_frames, self.whole_epoch = plan.cycle_frames, plan.epoch
        self._epochs, self._layers = [plan.epoch] * len(self._rows), {}
        for place, row in zip(self._places, plan.rows, strict=True):
            turn = 0
            for phase, slot in row.turns[:1]:
                turn = 1 + phase + (self._radio.slots - 1 - slot) * plan.cycle_frames
            data = Raw(msgspec.msgpack.encode((turn, *row.slots) if row.slots else turn))
            if data != self._rows[place]:
                self._rows[place], self._changed[place] = data, plan.epoch

    def own_row(self, epoch: int) -> OwnRow | None:
        """Turns never change, so for an epoch whose row is unknown there is still the turn."""
        for first, last, row in self._own:
            if first <= epoch <= last:
                return row
        return self._own[-1][2]._replace(slots=()) if self._own else None

    def most_own_layers(self, since_epoch: int) -> int:
        return max((len(row.slots) for _, last, row in self._own if last >= since_epoch), default=0)

    def layers_of(self, relay: int) -> int:
        """In the newest epoch for which its row is held."""
        if relay not in self._layers:
            row = self._parse(self._rows[self._places[relay]])
            self._layers[relay] = len(row.slots) if row else 0
        return self._layers[relay]

    def row_of(self, relay: int) -> list[bytes]:
        """The chunks that hold just that relay's row."""
        return self.chunks(0, self._places[relay], self._places[relay] + 1)

    def gaps(self, epoch: int) -> Iterator[tuple[int, int, int]]:
        """Each run of rows that are held for an earlier epoch: that epoch, the first and the end."""
        return (run for run in self._runs(0, len(self._rows)) if run[0] < epoch)

    def chunks(self, base: int, low: int = 0, high: int | None = None, position: int = 0) -> list[bytes]:
        """What brings rows `low` to `high - 1` from epoch `base` up to those held here."""
        chunks: list[bytes] = []
        for epoch, start, end in self._runs(low, len(self._rows) if high is None else high):
            for first, last, body in self._pages(base, start, end) if epoch > base else ():
                starts = range(0, len(body), self._room)
                for piece, at in enumerate(starts):
                    place = (position + len(chunks)) & 0xFFFF
                    head = HEAD.pack(epoch, place, base, first, last, self._cycle_frames, piece, len(starts))
                    chunks.append(head + body[at : at + self._room])
        return chunks

    def accept(self, chunk: bytes) -> bool:
        """Says whether the chunk is news."""
        if len(chunk) <= HEAD.size:
            return False
        epoch, _, base, low, high, cycle_frames, piece, pieces = HEAD.unpack_from(chunk)
        if epoch <= self.whole_epoch or not (1 <= cycle_frames <= MAX_CYCLE_FRAMES and piece < pieces):
            return False
        held, body = self._epochs[low:high], chunk[HEAD.size :]
        after = [epoch if base <= before < epoch else before for before in held]
        if after == held:
            return False
        if pieces > 1:
            if len(self._pieces) > MOST_PARTIAL_ROWS:
                del self._pieces[next(iter(self._pieces))]
            parts = self._pieces.setdefault((epoch, low), {})
            new, parts[piece] = piece not in parts, body
            if any(place not in parts for place in range(pieces)):
                return new
            body = b"".join(parts[place] for place in range(pieces))
            del self._pieces[epoch, low]
        try:
            rows = _decode_rows(body)
        except (msgspec.DecodeError, RecursionError):
            return False
        self._cycle_frames, own = cycle_frames, self._owner - low
        for place, data in enumerate(rows, low) if isinstance(rows, list) else rows.items():
            if low <= place < low + len(held) and after[place - low] != held[place - low]:
                self._rows[place], self._changed[place] = data, epoch
        self._epochs[low:high], self._layers = after, {}
        self.whole_epoch = min(self._epochs)
        if 0 <= own < len(held) and after[own] != held[own] and (row := self._parse(self._rows[self._owner])):
            unchanged = self._own and self._changed[self._owner] <= self._own[-1][1]
            self._own.append((self._own.pop()[0] if unchanged else epoch, epoch, row))
        return True

    def is_early(self, chunk: bytes) -> bool:
        """Whether it starts from an epoch that some rows have not reached."""
        return len(chunk) > HEAD.size and HEAD.unpack_from(chunk)[2] > self.whole_epoch

    def _runs(self, low: int, high: int) -> Iterator[tuple[int, int, int]]:
        for epoch, run in groupby(self._epochs[low:high]):
            start, low = low, low + len(list(run))
            yield epoch, start, low

    def _pages(self, base: int, low: int, high: int) -> Iterator[tuple[int, int, bytes]]:
        """Each range of rows that fills a chunk, with its body. One that is too long is alone."""
        rows: dict[int, Raw] = {}
        size = LIST_BYTES
        for place in range(low, high):
            changed = not base or self._changed[place] > base
            needed = len(self._rows[place]) + KEY_BYTES * bool(base) if changed else 0
            if place > low and size + needed > self._room:
                yield low, place, _encode_rows(rows, place - low)
                low, rows, size = place, {}, LIST_BYTES
            if changed:
                rows[place] = self._rows[place]
                size += needed
        yield low, high, _encode_rows(rows, high - low)

    def _parse(self, data: Raw) -> OwnRow | None:
        try:
            fields = _decode_row(data)
            turn, *layers = fields if isinstance(fields, tuple) else (fields,)
        except (msgspec.DecodeError, ValueError):
            return None
        slots, frame_slots = tuple(layer for layer in layers if isinstance(layer, tuple)), self._radio.slots
        used = [slot for layer in slots for slot in layer]
        if not (isinstance(turn, int) and 0 <= turn <= frame_slots * self._cycle_frames):
            return None
        if (
            len(slots) > self._layer_count
            or len(used) > frame_slots
            or not all(0 <= s < frame_slots for s in used)
        ):
            return None
        below, phase = divmod(turn - 1, self._cycle_frames)
        return OwnRow(slots, (phase, frame_slots - 1 - below) if turn else None, self._cycle_frames)


def _encode_rows(rows: dict[int, Raw], count: int) -> bytes:
    return msgspec.msgpack.encode(list(rows.values()) if len(rows) == count else rows)
