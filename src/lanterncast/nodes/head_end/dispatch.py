"""The whole slot table, which only the head-end holds, and how its chunks get to the wards that need them.

Each chunk goes to the gateways once, as a piece of a flood. A few pieces at a time go everywhere, which finds
a way round any failure. More go only along their wards' *corridors*: the wards on the paths by which the last
two plans, and the fewest links, lead there. A ward that asks is sent what it lacks in the same way.

Invariant: a piece that is lost or goes astray costs only time, since a ward asks until it has its page.
"""

import math
from collections import Counter, deque
from collections.abc import Mapping, Sequence, Set
from functools import reduce
from operator import or_

from lanterncast.model.lineage import links_since, neighbours_by_age
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan, children_of, padded
from lanterncast.protocol.mac.radio import EVERY_WARD, FLOOD_HEAD, FLOOD_POSITIONS, FLOODS, WARD_BITS
from lanterncast.protocol.messages.amendments import amendments_of
from lanterncast.protocol.messages.cable import PROMISE_S
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.messages.leases import CABLE_FRAMES
from lanterncast.protocol.messages.tables import EMPTY_ROW, HEAD, PAGE_KEYS, Entry, chunks_of, pack_row
from lanterncast.protocol.messages.wards import Wards, assign_wards, pages_of

FEW_PIECES = 8
"""So many may go everywhere for an epoch, and so many more in each lease for the wards that ask."""
MOST_EPOCHS_BACK = 6
CROSSING_FRAMES = 2 * CABLE_FRAMES
"""A want that comes so soon after a chunk has left may have crossed it."""


class Dispatch:
    def __init__(self, mesh: Mesh, wards: Wards, plan_key: bytes | None = None) -> None:
        self._plan_key, self._format = plan_key, FIRST
        self._mesh, self._wards, self._pages = mesh, wards, pages_of(mesh, wards)
        self._rows = [EMPTY_ROW] * len(wards)
        self._changed = [0] * len(wards)
        """No row has changed since."""
        self._entries: list[list[Entry]] = []
        """The same, by ward."""
        self._heard: list[tuple[Plan, Mesh, Mapping[int, int]]] = []
        """Since the last that was announced."""
        self._entered: Plan | None = None
        self._guaranteed: Mapping[int, int] = {}
        """Layers, by relay."""
        self._announced: deque[Plan] = deque(maxlen=2)
        self._replaced: deque[tuple[int, int]] = deque(maxlen=MOST_EPOCHS_BACK)
        """The last few epochs, each after the frame in which the next was announced."""
        self._corridors: list[int] = []
        self._epoch = self._base = self._hops = self._lease_frames = self._serial = self._position = 0
        self._flood: list[bytes] = []
        """The pieces that bring the city from epoch `_base` up to the newest."""
        self._repeated: set[int] = set()
        """The gateways that have been sent those again."""
        self._answered: dict[int, tuple[int, int]] = {}
        """By ward: the epoch from which its last answer started, and until when that may be on its way."""
        self._whole: list[bytes] = []
        """The newest table's chunks, once a gateway has needed them."""
        self._whole_sent: dict[bytes, int] = {}
        """When each of those last went to a gateway that had just booted."""
        self._everywhere: deque[int] = deque()
        """When each of the last lease's answers went there."""
        self._due: list[bytes] = []
        self._down: Set[Link] = frozenset()
        self._returned = set[int]()
        """The ends of the links that have come back since the last announcement."""

    def note(
        self,
        plan: Plan,
        mesh: Mesh | None = None,
        guaranteed: Mapping[int, int] | None = None,
        down_links: Set[Link] = frozenset(),
    ) -> None:
        """Call with each ordinary epoch. Any row may have differed in one that is left out.

        A sender whose link has come back is told its row, even if that is unchanged. It has missed the epochs
        that would carry the row on, and has only its turn in which to ask for them.
        """
        self._heard.append((plan, mesh or self._mesh, guaranteed or {}))
        self._returned.update(*(self._down - down_links))
        self._down = down_links

    def announce(self, frame: int, hops: int, lease_frames: int, in_format: int = FIRST) -> int:
        """Floods the newest plan's changes. Returns the most pieces that any relay has to pass on.

        The city may well hold a head-end's first table already, so that waits for a gateway to ask.
        """
        self._base, self._hops, self._lease_frames = self._epoch, min(hops, 0xFF), lease_frames
        for plan, mesh, guaranteed in self._heard:
            if len(mesh.revisions) > len(self._mesh.revisions):
                self._grow(mesh, plan.epoch)
            elif len(mesh.revisions) == len(self._mesh.revisions) and mesh.uncabled != self._mesh.uncabled:
                self._mesh = mesh
            self._enter(plan, guaranteed)
        for relay, row in enumerate(self._entered.rows) if self._entered and self._returned else ():
            if relay in self._returned and row.slots:
                self._changed[relay] = self._epoch
        self._returned.clear()
        if in_format != self._format:  # The table goes whole, so that no row needs a chunk of the old format.
            self._format, self._changed = in_format, [self._epoch] * len(self._rows)
        self._entries = [
            [(ward * PAGE_KEYS + relay, self._changed[relay], self._rows[relay]) for relay in page]
            for ward, page in enumerate(self._pages)
        ]
        self._announced += [plan for plan, *_ in self._heard[-1:]]
        self._heard, self._corridors, self._repeated, self._answered = [], [], set(), {}
        self._whole, self._whole_sent = [], {}
        chunks = self._changes(frame)
        self._position = FLOOD_POSITIONS
        self._flood = self._pieces(frame, chunks, everywhere=len(chunks) <= FEW_PIECES)
        if self._base:
            self._due += self._flood
        self._base = HEAD.unpack_from(chunks[0])[1]
        scopes = Counter(FLOOD_HEAD.unpack_from(piece)[2] for piece in self._flood)
        return max(sum(n for scope, n in scopes.items() if scope >> bit & 1) for bit in range(WARD_BITS))

    def answer(self, frame: int, gateway: int, ward: int, held: int, gateway_held: int = 0) -> None:
        """A gateway that lacks its own page has missed the flood, and so have the wards behind it.

        One that has just booted is sent their pages too, since they may have booted with it.
        """
        if held >= self._epoch or not (0 <= ward < len(self._pages) and gateway < len(self._wards)):
            return
        since, until = self._answered.get(ward, (0, 0))
        own = self._wards[gateway] == ward and gateway_held < self._epoch
        if own and held >= self._base and gateway not in self._repeated:
            self._repeated.add(gateway)
            self._due += self._flood
        elif held < since or frame >= until:
            while self._everywhere and self._everywhere[0] <= frame - self._lease_frames:
                self._everywhere.popleft()
            chunks = (
                self._chunks_behind(frame, ward)
                if own and not gateway_held and not held
                else self._chunks(range(ward, ward + 1), held)
            )
            if everywhere := len(self._everywhere) < FEW_PIECES:
                self._everywhere += [frame] * len(chunks)
            self._due += self._pieces(frame, chunks, everywhere=everywhere)
        else:
            return
        self._answered[ward] = held, frame + self._lease_frames

    def take(self) -> tuple[bytes, ...]:
        """The pieces for this frame's feed."""
        due, self._due = self._due, []
        return tuple(dict.fromkeys(due))

    def _grow(self, mesh: Mesh, epoch: int) -> None:
        """The ends of a new link come into each other's pages, so their rows count as changed."""
        gained = len(mesh.relays) - len(self._rows)
        self._rows += [EMPTY_ROW] * gained
        self._changed += [epoch] * gained
        for a, b in links_since(mesh, self._mesh):
            self._changed[a] = self._changed[b] = epoch
        self._mesh, self._wards, self._entered = mesh, assign_wards(mesh), None
        self._pages = pages_of(mesh, self._wards)

    def _enter(self, plan: Plan, guaranteed: Mapping[int, int]) -> None:
        marked_anew = {relay for relay, _ in guaranteed.items() ^ self._guaranteed.items()}
        self._guaranteed = guaranteed
        before, missed = self._entered, plan.epoch > self._epoch + 2
        self._entered, self._epoch = plan, plan.epoch
        neighbours, amendments = neighbours_by_age(self._mesh), amendments_of(self._mesh)
        alike = before.rows if before else None
        for relay, row in enumerate(plan.rows):
            if not (alike and row == alike[relay]) or relay in marked_anew:
                data = pack_row(row, neighbours[relay], amendments.get(relay), guaranteed.get(relay, 0))
                if data != self._rows[relay]:
                    self._rows[relay], self._changed[relay] = data, plan.epoch
        if missed:
            self._changed = [plan.epoch] * len(self._rows)

    def _changes(self, frame: int) -> list[bytes]:
        """A district that is dark has missed the last few floods. So this one has their changes too, as far
        as that makes it longer by no more than half."""
        everywhere = range(len(self._pages))
        chunks = shortest = self._chunks(everywhere, self._base)
        for replaced_frame, epoch in reversed(self._replaced):
            if replaced_frame < frame - self._mesh.radio.frames(PROMISE_S):
                break
            if sum(map(len, longer := self._chunks(everywhere, epoch))) > sum(map(len, shortest)) * 3 // 2:
                break
            chunks = longer
        self._replaced.append((frame, self._base))
        return chunks

    def _chunks(self, wards: range, base: int) -> list[bytes]:
        entries = [entry for ward in wards for entry in self._entries[ward]]
        stretch = self._epoch, wards.start * PAGE_KEYS, wards.stop * PAGE_KEYS
        return chunks_of(self._mesh.radio, entries, stretch, base, self._hops, self._plan_key, self._format)

    def _chunks_behind(self, frame: int, ward: int) -> list[bytes]:
        """Gateways that boot together share them. Every gateway is sent every chunk."""
        self._whole = self._whole or self._chunks(range(len(self._pages)), 0)
        stale = (
            each for each in self._whole if self._whole_sent.get(each, -math.inf) < frame - CROSSING_FRAMES
        )
        chunks = [chunk for chunk in stale if self._corridor(chunk) >> ward % WARD_BITS & 1]
        self._whole_sent |= dict.fromkeys(chunks, frame)
        return chunks

    def _pieces(self, frame: int, chunks: Sequence[bytes], *, everywhere: bool) -> list[bytes]:
        """A flood's serial is about its frame, so it is above any earlier head-end's.

        Radios tell the last few floods apart by their serials' remainders, so those take turns.
        """
        pieces = []
        for chunk in chunks:
            if self._position == FLOOD_POSITIONS:
                least = max(frame, self._serial + 1)
                self._serial, self._position = least + (self._serial + 1 - least) % FLOODS, 0
            scope = EVERY_WARD if everywhere else self._corridor(chunk)
            pieces.append(FLOOD_HEAD.pack(self._serial, self._position, scope) + chunk)
            self._position += 1
        return pieces

    def _corridor(self, chunk: bytes) -> int:
        """To the wards of its keys, as in a `FLOOD_HEAD`."""
        low, high = HEAD.unpack_from(chunk)[2:4]
        if not self._corridors:
            self._corridors = [1 << ward % WARD_BITS for ward in range(len(self._pages))]
            trees = (children_of(padded(plan, self._mesh)) for plan in self._announced)
            for children in (*trees, self._mesh.joined_to):
                self._widen_corridors(children)
        return reduce(or_, self._corridors[low // PAGE_KEYS : (high - 1) // PAGE_KEYS + 1])

    def _widen_corridors(self, children: Sequence[Sequence[int]]) -> None:
        todo = deque((gateway, 0) for gateway in self._mesh.gateways)
        seen = set(self._mesh.gateways)
        while todo:
            relay, path = todo.popleft()
            path |= 1 << self._wards[relay] % WARD_BITS
            self._corridors[self._wards[relay]] |= path
            for child in children[relay]:
                if child not in seen:
                    seen.add(child)
                    todo.append((child, path))
