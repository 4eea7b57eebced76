"""The slot table: what relays need of a plan, and the bulletins that carry it.

Every relay holds the whole table, so that any relay can start any neighbour with no help from upstream.
Parents are left out: a relay takes packets from whoever sends them first.

A *bulletin* is a snapshot of one epoch, or a delta from one epoch to a later one. A snapshot for a relay that
already holds some table leaves out the layout, and the lifeboat's then fits one packet. Relays answer a
newcomer with the snapshot of the last *checkpoint* that has started to run, then the deltas since. The
head-end marks the checkpoints, so neighbours offer the same bytes and a newcomer can take some from each.
"""

import zlib
from collections import Counter
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.mesh import MAX_LAYERS
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Slots, Turn

MAX_DELTAS = 32
MAX_BULLETIN_BYTES = 4 << 20

_Epoch = Annotated[int, Meta(ge=1, lt=1 << 32)]
_Slot = Annotated[int, Meta(ge=0, lt=1 << 16)]
_Slots = Annotated[
    tuple[Annotated[tuple[_Slot, ...], Meta(min_length=1, max_length=4096)], ...], Meta(max_length=MAX_LAYERS)
]


class Layout(Struct, frozen=True, array_like=True):
    """What no epoch changes. Each list has an entry for each relay."""

    cycle_frames: Annotated[int, Meta(ge=1, le=MAX_CYCLE_FRAMES)]
    turn_phases: list[Annotated[int, Meta(ge=-1, lt=MAX_CYCLE_FRAMES)]]
    """-1 for a relay with no turn."""
    turn_slots: list[_Slot]
    degrees: list[int]


class Snapshot(Struct, frozen=True):
    epoch: _Epoch
    layout: Layout
    rows: list[_Slots]


class _PackedSnapshot(Struct, frozen=True, array_like=True, tag=0):
    """Relays with the same turn mostly have the same slots: none, or in the lifeboat those of the turn."""

    epoch: _Epoch
    layout: Layout | None
    """None for relays that have it already."""
    usual: list[_Slots]
    """For each turn that is held, in order."""
    rows: list[_Slots | None]
    """None for a relay whose slots are usual."""


class Delta(Struct, frozen=True, array_like=True, tag=1):
    epoch: _Epoch
    base: int
    checkpoint: bool
    rows: dict[int, _Slots]


Bulletin = tuple[int, bytes]
"""An epoch, and its encoded snapshot or delta."""

_decoder = msgspec.msgpack.Decoder(_PackedSnapshot | Delta)


def encode(content: Snapshot | Delta, *, with_layout: bool = True) -> bytes:
    # Short blocks give each list its own Huffman code, and these lists have few repeats worth seeking.
    deflater = zlib.compressobj(9, zlib.DEFLATED, -zlib.MAX_WBITS, memLevel=3, strategy=zlib.Z_FILTERED)
    data = msgspec.msgpack.encode(_pack(content, with_layout) if isinstance(content, Snapshot) else content)
    return deflater.compress(data) + deflater.flush()


def _decode(data: bytes) -> _PackedSnapshot | Delta | None:
    try:
        inflated = zlib.decompressobj(-zlib.MAX_WBITS).decompress(data, MAX_BULLETIN_BYTES)
        content: _PackedSnapshot | Delta = _decoder.decode(inflated)
    except (zlib.error, msgspec.DecodeError):
        return None
    return content


def _pack(snapshot: Snapshot, with_layout: bool) -> _PackedSnapshot:
    turns = _turns(snapshot.layout)
    counts: dict[Turn, Counter[Slots]] = {turn: Counter() for turn in sorted(set(turns))}
    for turn, row in zip(turns, snapshot.rows, strict=True):
        counts[turn][row] += 1
    usual = {turn: max(rows, key=lambda row: (rows[row], not row)) for turn, rows in counts.items()}
    unusual = [None if row == usual[turn] else row for turn, row in zip(turns, snapshot.rows, strict=True)]
    return _PackedSnapshot(
        snapshot.epoch, snapshot.layout if with_layout else None, list(usual.values()), unusual
    )


def _unpack(packed: _PackedSnapshot, layout: Layout) -> list[Slots] | None:
    """The rows, unless the lists do not match."""
    try:
        turns = _turns(layout)
        usual = dict(zip(sorted(set(turns)), packed.usual, strict=True))
        entries = zip(turns, packed.rows, layout.degrees, strict=True)
        return [usual[turn] if row is None else row for turn, row, _ in entries]
    except ValueError:
        return None


def _turns(layout: Layout) -> list[Turn]:
    return list(zip(layout.turn_phases, layout.turn_slots, strict=True))


class Tables:
    """The tables of the running epoch and of those to come."""

    def __init__(self) -> None:
        self.layout: Layout | None = None
        self.rows: dict[int, list[Slots]] = {}
        self.newest = 0
        self.fresh_start = 0
        """The epoch of the last snapshot that was taken. Once it runs, nobody needs an earlier bulletin."""
        self._checkpoints: list[int] = []
        self._snapshots: dict[bool, Bulletin] = {}
        """The last that was encoded, with the layout and without."""
        self._unreadable: _PackedSnapshot | None = None
        """The newest that came before the layout."""
        self._deltas: dict[int, Bulletin] = {}
        """By base, oldest first."""
        self._early: dict[int, tuple[Delta, bytes]] = {}

    def accept(self, data: bytes) -> int:
        """Takes a bulletin in any order. Returns its epoch if that is news, or else 0."""
        content = _decode(data)
        if content is None or content.epoch <= self.newest:
            return 0
        if isinstance(content, _PackedSnapshot):
            if content.layout is None and self.layout is None:
                self._unreadable = max(content, self._unreadable or content, key=lambda held: held.epoch)
            elif not self._start_afresh(content, data):
                return 0
        elif content.base < content.epoch:
            self._early[content.base] = (content, data)
        while self.newest in self._early and self.layout is not None:
            self._apply(*self._early.pop(self.newest))
        bases = sorted(base for base in self._early if base > self.newest)
        self._early = {base: self._early[base] for base in bases[-MAX_DELTAS:]}
        return content.epoch

    def retire(self, running: int) -> None:
        """Forgets what is no use once `running` has started."""
        while len(self._checkpoints) > 1 and self._checkpoints[1] <= running:
            del self._checkpoints[0]
        kept = {self.newest, *self._checkpoints}
        self.rows = {epoch: rows for epoch, rows in self.rows.items() if epoch >= running or epoch in kept}
        for base in list(self._deltas)[:-MAX_DELTAS]:
            if base < self._checkpoints[0]:
                del self._deltas[base]

    def catch_up(self, held: int) -> list[Bulletin]:
        """What brings a relay from epoch `held` (0: nothing) to the newest."""
        bulletins: list[Bulletin] = []
        if self.layout is not None and held < self.newest and held not in self._deltas:
            blank, held = not held, self._checkpoints[0]
            if blank not in self._snapshots or self._snapshots[blank][0] != held:
                snapshot = Snapshot(held, self.layout, self.rows[held])
                self._snapshots[blank] = (held, encode(snapshot, with_layout=blank))
            bulletins.append(self._snapshots[blank])
        while held in self._deltas:
            bulletins.append(self._deltas[held])
            held = bulletins[-1][0]
        return bulletins

    def _start_afresh(self, packed: _PackedSnapshot, data: bytes | None) -> bool:
        layout = packed.layout or self.layout
        if layout is None or (rows := _unpack(packed, layout)) is None:
            return False
        self.layout, self.rows[packed.epoch] = layout, rows
        self.newest = self.fresh_start = packed.epoch
        self._checkpoints, self._deltas = [packed.epoch], {}
        if data is not None:
            self._snapshots[packed.layout is not None] = (packed.epoch, data)
        later, self._unreadable = self._unreadable, None
        if later is not None and later.epoch > self.newest:
            self._start_afresh(later, None)
        return True

    def _apply(self, delta: Delta, data: bytes) -> None:
        rows = self.rows[self.newest].copy()
        for relay, slots in delta.rows.items():
            if 0 <= relay < len(rows):
                rows[relay] = slots
        self._deltas[self.newest] = (delta.epoch, data)
        self.rows[delta.epoch], self.newest = rows, delta.epoch
        if delta.checkpoint:
            self._checkpoints.append(delta.epoch)
