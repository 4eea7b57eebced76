"""The slot table: what relays need of a plan, and the chunks that carry it.

A row is a relay's stream slots, the layers that it sends on backhaul and, if it sends any, the parent that it
asks for what it lacks. Its turn is fixed. The table has a *page* for each ward (`wards`), and a row's *key*
is the ward and then the relay. A relay holds its ward's page.

A *chunk* says: "between these keys, here are the rows of epoch e that have changed since epoch b". With b = 0
it has all that are not empty. That one form serves for a new epoch, for a relay that has missed some, and for
one that has just booted. Each chunk is of use alone, so they may come in any order and from any neighbour.
It ends with the head-end's signature (`signing`), so relays can pass chunks on, but make none.
In any format but the first, its body begins with that format's number, which no list's first byte can be.

Invariant: a row that is held for an epoch is that epoch's row. A row that a chunk lists is epoch e's, whoever
hears it. One that it leaves out is carried on only if it is held for an epoch from b up to e. So "changed"
means in any epoch after b, even one that never ran: an earlier head-end may have flooded its rows.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterator, Sequence
from itertools import accumulate
from struct import Struct
from typing import NamedTuple, cast

import msgspec
from msgspec import Raw

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import Radio
from lanterncast.model.row import Row, Slots
from lanterncast.protocol.mac.radio import (
    FLOOD_HEAD,
    HEADER_BYTES,
    MAX_NOTE_BYTES,
    NOTE_HEADER_BYTES,
    STAMP_BYTES,
)
from lanterncast.protocol.messages.amendments import Amendment
from lanterncast.protocol.messages.formats import FIRST, SPOKEN
from lanterncast.protocol.messages.signing import CHUNK_USE, SIGNATURE_BYTES, is_genuine, signature_of

HEAD = Struct("<IIIIBBB")
"""The epoch and the base epoch; the first key and the one after the last. Then which part of how many, since
a chunk can be longer than a slow radio's packet. Last, the commit's `hops`."""
PAGE_KEYS = 1 << 16
LISTS_BYTES = 7
"""The most that msgpack adds for a chunk's two lists."""
OWN_ROWS_KEPT, MOST_PARTIAL_ROWS = 32, 256

Entry = tuple[int, int, Raw]
"""A key, an epoch since which its row has not changed, and the row."""
Stretch = tuple[int, int, int]
"""An epoch, and the first key and the end of the rows that are held for it."""


class TableRow(NamedTuple):
    slots: Slots = ()
    parent: int | None = None
    drained: bool = False
    amendment: Amendment | None = None
    guaranteed_layers: int = 0
    """The most that one of its access points needs for its guaranteed rate."""
    backhaul: tuple[tuple[int, int], ...] = ()
    """As in a plan's `Row`."""


_encode = msgspec.msgpack.encode
_decode_body = msgspec.msgpack.Decoder(tuple[list[int], list[Raw]]).decode
"""The steps from key to key, and the rows."""
_decode_row = msgspec.msgpack.Decoder(list[int | tuple[int, ...] | bytes | Amendment | None]).decode
"""The parent's place among the neighbours, each layer's slots, any backhaul, a nil for each guaranteed layer,
and any amendment."""
_SENT_ACROSS = Struct("<HB")
_NO_PARENT, _DRAINED = -1, -2
EMPTY_ROW = Raw(_encode(()))


def pack_row(
    row: Row, neighbours: Sequence[int], amendment: Amendment | None = None, guaranteed_layers: int = 0
) -> Raw:
    last = [*[None] * guaranteed_layers, *([] if amendment is None else [amendment])]
    if not (row.slots or row.backhaul):
        return (
            Raw(_encode([_DRAINED if row.drained else _NO_PARENT, *last]))
            if row.drained or last
            else EMPTY_ROW
        )
    parent = next((place for place, near in enumerate(neighbours) if near % ACROSS == row.parent), _NO_PARENT)
    across = [b"".join([_SENT_ACROSS.pack(*each) for each in row.backhaul])] if row.backhaul else []
    return Raw(_encode([parent, *[own[0] if len(own) == 1 else own for own in row.slots], *across, *last]))


def table_epoch(stamped: int) -> int:
    """The one whose table relays want. In a rescue it is the one before, to build on."""
    return max(0, stamped - 1) | 1


def chunks_of(
    radio: Radio,
    entries: Sequence[Entry],
    stretch: Stretch,
    base: int,
    hops: int,
    plan_key: bytes | None,
    in_format: int = FIRST,
) -> list[bytes]:
    """What brings a stretch from epoch `base` up to its `entries`. It is whole if that is no longer."""
    whole = [(key, row) for key, _, row in entries if row != EMPTY_ROW]
    changes = [(key, row) for key, changed, row in entries if changed > base]
    if base and len(changes) < len(whole):
        return _cut(radio, changes, stretch, base, hops, plan_key, in_format)
    return _cut(radio, whole, stretch, 0, hops, plan_key, in_format)


class Table:
    """A relay's page. Its own row and its neighbours' are kept apart as well, since they may come sooner."""

    def __init__(
        self,
        radio: Radio,
        layer_count: int,
        ward: int,
        owner: int,
        near: Sequence[int],
        plan_key: bytes | None = None,
    ) -> None:
        self.refused = 0
        """How many chunks were not the head-end's."""
        self._plan_key = plan_key
        self.spoken = SPOKEN[0], SPOKEN[-1]
        """The oldest and the newest format that it reads."""
        self.format, self._format_epoch = FIRST, 0
        """That of the newest epoch of which a chunk has come."""
        self.whole_epoch = 0
        """The whole page is held for this epoch or a later one."""
        self.hops = 0
        """From the last chunk that was of use."""
        self.low, self.high = ward * PAGE_KEYS, (ward + 1) * PAGE_KEYS
        self._radio, self._layer_count, self._owner, self._neighbours = radio, layer_count, owner, near
        self._stretches: list[Stretch] = [(0, self.low, self.high)]
        self._rows: dict[int, Raw] = {}
        """By key, since any relay in the page may become a neighbour."""
        self._near = dict.fromkeys([relay % ACROSS for relay in (owner, *near)], (0, EMPTY_ROW))
        """The newest epoch for which each of their rows is known, and the row."""
        self._layers: dict[int, int] = {}
        """What each sends the owner, by the owner's name for it."""
        self.drained: set[int] = set()
        """Those of them whose newest row says so."""
        self.guaranteed_layers = 0
        """By the owner's newest row."""
        self.turnless: set[int] = set()
        """Those that have their turn only from their row, and so cannot ask for it."""
        self.amendment: Amendment | None = None
        self.amended_epoch = 0
        """The owner's newest, and the first epoch for which it is known."""
        self.listed_since: dict[int, int] = {}
        """For each whose row is not empty, the base of the last chunk that listed it."""
        self._own: deque[tuple[int, int, TableRow]] = deque(maxlen=OWN_ROWS_KEPT)
        """The first and the last epoch for which the owner is known to have each row."""
        self._parts: dict[tuple[int, ...], dict[int, bytes]] = {}

    @property
    def is_drained(self) -> bool:
        """By the owner's newest row."""
        return self._owner in self.drained

    @property
    def unread_format(self) -> int:
        return 0 if not self._format_epoch or self._speaks(self.format) else self.format

    @property
    def first_epoch(self) -> int:
        """For which the owner's row is held."""
        return min((first for first, _, _ in self._own), default=0)

    def has_own_row(self, epoch: int) -> bool:
        return any(first <= epoch <= last for first, last, _ in self._own)

    def own_row(self, epoch: int) -> TableRow:
        """An empty one for an epoch whose row is unknown."""
        for first, last, row in self._own:
            if first <= epoch <= last:
                return row
        return TableRow()

    def most_own_layers(self, since_epoch: int) -> int:
        return max((len(row.slots) for _, last, row in self._own if last >= since_epoch), default=0)

    def layers_of(self, neighbour: int) -> int:
        """In the newest epoch for which its row is known."""
        return self._layers.get(neighbour, 0)

    def gaps(self, epoch: int) -> list[Stretch]:
        return [stretch for stretch in self._stretches if stretch[0] < epoch]

    def accept(self, chunk: bytes, offered: bool = False) -> bool:
        """Says whether the chunk is news for the page. One that is `offered` may be from another page."""
        if len(chunk) <= HEAD.size:
            return False
        epoch, base, low, high, part, parts, hops = HEAD.unpack_from(chunk)
        if not offered and self._is_elsewhere(low, high):
            return False
        behind = [stretch for stretch in self._within(low, high) if stretch[0] < epoch]
        if epoch <= self.whole_epoch or part >= parts or not (behind or offered):
            return False
        due, body = [stretch for stretch in behind if stretch[0] >= base], chunk[HEAD.size :]
        if parts > 1:
            if len(self._parts) > MOST_PARTIAL_ROWS:
                del self._parts[next(iter(self._parts))]
            have = self._parts.setdefault((epoch, base, low, high, parts, hops), {})
            new, have[part] = part not in have, body
            if any(place not in have for place in range(parts)):
                return new and bool(due)
            body = b"".join(have[place] for place in range(parts))
            del self._parts[epoch, base, low, high, parts, hops]
        body, signature = body[:-SIGNATURE_BYTES], body[-SIGNATURE_BYTES:]
        if not is_genuine(_words((epoch, low, high), base, hops, body), signature, self._plan_key):
            self.refused += 1
            return False
        in_format = body[0] if body and body[0] < 0x80 else FIRST
        if epoch >= self._format_epoch:
            self.format, self._format_epoch = in_format, epoch
        if not self._speaks(in_format):
            return False
        try:
            steps, rows = _decode_body(body[in_format != FIRST :])
        except (msgspec.DecodeError, RecursionError):
            self.refused += 1
            return False
        listed = {low + step: row.copy() for step, row in zip(accumulate(steps), rows, strict=False)}
        self.hops = hops
        self._take_near({key % PAGE_KEYS: row for key, row in listed.items()}, epoch, base, low, high)
        for _, first, end in due:
            self._take_stretch(listed, epoch, base, first, end)
        for relay in self.amendment.neighbours if self.amendment is not None else ():
            if relay % ACROSS not in self._near:
                self._add_near(relay % ACROSS)
        return bool(due)

    def is_early(self, chunk: bytes) -> bool:
        """Whether it starts from an epoch that some of its rows in this page have not reached."""
        if len(chunk) <= HEAD.size:
            return False
        epoch, base, low, high, _, _, _ = HEAD.unpack_from(chunk)
        if not base or self._is_elsewhere(low, high):
            return False
        return any(held < base < epoch for held, _, _ in self._within(low, high))

    def _speaks(self, in_format: int) -> bool:
        return self.spoken[0] <= in_format <= self.spoken[1]

    def _is_elsewhere(self, low: int, high: int) -> bool:
        """Most chunks that a large city's relay hears are for other wards."""
        return high <= self.low or low >= self.high

    def _take_near(self, listed: dict[int, Raw], epoch: int, base: int, low: int, high: int) -> None:
        for relay, (known, before) in self._near.items():
            if not (relay in listed or low <= self.low + relay < high):
                continue
            row = listed.get(relay, None if base else EMPTY_ROW)
            if known < epoch and (row is not None or known >= base):
                self._near[relay] = epoch, before if row is None else row
                if row == EMPTY_ROW:
                    self.listed_since.pop(relay, None)
                elif row is not None:
                    self.listed_since[relay] = base
                if row is not None and row != before:
                    self._read_near(relay, epoch, row)
            if relay == self._owner:
                self._take_own(row, epoch, base)

    def _read_near(self, relay: int, epoch: int, data: Raw) -> None:
        self._layers[relay] = len((row := self._parse(data)).slots)
        if row.backhaul or relay + ACROSS in self._layers:
            self._layers[relay + ACROSS] = dict(row.backhaul).get(self._owner, 0)
        (self.drained.add if row.drained else self.drained.discard)(relay)
        if relay == self._owner:
            self.guaranteed_layers = row.guaranteed_layers
        if row.amendment is not None and row.amendment.turn:
            self.turnless.add(relay)
        if relay == self._owner and row.amendment is not None and row.amendment != self.amendment:
            self.amendment, self.amended_epoch = row.amendment, epoch

    def _add_near(self, relay: int) -> None:
        self._near[relay], self._layers[relay], key = (0, EMPTY_ROW), 0, self.low + relay
        if key in self._rows:
            self._near[relay] = self._within(key, key + 1)[0][0], self._rows[key]
            self._read_near(relay, *self._near[relay])
            self.listed_since[relay] = 0

    def _take_own(self, row: Raw | None, epoch: int, base: int) -> None:
        if row is None:
            for place, (first, last, same) in enumerate(list(self._own)):
                if base <= last < epoch:
                    self._own[place] = first, epoch, same
        elif not self.has_own_row(epoch):
            self._own.append((epoch, epoch, self._parse(row)))

    def _take_stretch(self, listed: dict[int, Raw], epoch: int, base: int, low: int, high: int) -> None:
        if not base:
            keys = sorted(self._rows)
            for stale in keys[bisect_left(keys, low) : bisect_left(keys, high)]:
                del self._rows[stale]
        self._rows |= {key: row for key, row in listed.items() if low <= key < high}
        merged: list[Stretch] = []
        for held, first, end in (*self._within(0, low), (epoch, low, high), *self._within(high, self.high)):
            merged.append((held, merged.pop()[1] if merged and merged[-1][0] == held else first, end))
        self._stretches, self.whole_epoch = merged, min(merged)[0]

    def _within(self, low: int, high: int) -> list[Stretch]:
        cut = [(held, max(low, first), min(high, end)) for held, first, end in self._stretches]
        return [stretch for stretch in cut if stretch[1] < stretch[2]]

    def _parse(self, data: Raw) -> TableRow:
        """A row that makes no sense gives no slots."""
        try:
            place, *layers = _decode_row(data) or [_NO_PARENT]
        except msgspec.DecodeError:
            return TableRow()
        amendment = next((each for each in layers if isinstance(each, Amendment)), None)
        slots = tuple([(s,) if isinstance(s, int) else s for s in layers if isinstance(s, int | tuple)])
        near = self._neighbours if amendment is None else [*self._neighbours, *amendment.neighbours]
        known = isinstance(place, int) and 0 <= place < len(near)
        across = next((each for each in layers if isinstance(each, bytes)), b"")
        if len(across) % _SENT_ACROSS.size:
            return TableRow()
        parent, backhaul = (
            near[cast(int, place)] % ACROSS if known else None,
            tuple(_SENT_ACROSS.iter_unpack(across)),
        )
        row = TableRow(slots, parent, place == _DRAINED, amendment, layers.count(None), backhaul)
        used, frame_slots = [slot for layer in slots for slot in layer], self._radio.slots
        fits = len(slots) <= self._layer_count and len(used) <= frame_slots
        fits &= all(sent <= self._layer_count for _, sent in backhaul)
        fits &= amendment is None or amendment.fits(frame_slots)
        return row if fits and all(0 <= slot < frame_slots for slot in used) else TableRow()


def _words(stretch: Stretch, base: int, hops: int, body: bytes) -> bytes:
    """What is signed."""
    return CHUNK_USE + HEAD.pack(stretch[0], base, stretch[1], stretch[2], 0, 0, hops) + body


def _cut(
    radio: Radio,
    rows: list[tuple[int, Raw]],
    stretch: Stretch,
    base: int,
    hops: int,
    plan_key: bytes | None,
    in_format: int,
) -> list[bytes]:
    """In small packets a chunk has several parts, so that its signature is at most a quarter of it."""
    note_bytes = min(MAX_NOTE_BYTES, radio.slot_bytes - HEADER_BYTES - STAMP_BYTES - NOTE_HEADER_BYTES)
    room = note_bytes * 24 // 25 - FLOOD_HEAD.size - HEAD.size  # The rest is for an alert.
    chunks, most = [], room * -(-4 * SIGNATURE_BYTES // room) - SIGNATURE_BYTES
    opening = b"" if in_format == FIRST else bytes([in_format])
    for low, high, listed in _bodies(rows, stretch[1], stretch[2], most - len(opening)):
        bare = opening + listed
        body = bare + signature_of(_words((stretch[0], low, high), base, hops, bare), plan_key)
        starts = range(0, len(body), room)
        for part, at in enumerate(starts):
            head = HEAD.pack(stretch[0], base, low, high, part, len(starts), hops)
            chunks.append(head + body[at : at + room])
    return chunks


def _bodies(rows: list[tuple[int, Raw]], low: int, high: int, room: int) -> Iterator[tuple[int, int, bytes]]:
    """Each range of keys that fills a chunk, with its body. A row that is too long is alone."""
    steps: list[int] = []
    taken: list[Raw] = []
    last, size = low, LISTS_BYTES
    for key, row in rows:
        if taken and size + len(_encode(key - last)) + len(row) > room:
            yield low, key, _encode((steps, taken))
            low, last, size, steps, taken = key, key, LISTS_BYTES, [], []
        steps.append(key - last)
        taken.append(row)
        last, size = key, size + len(_encode(key - last)) + len(row)
    yield low, high, _encode((steps, taken))
