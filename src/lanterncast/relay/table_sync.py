"""Keeping a relay's page up to date, and its neighbours'. Safety never depends on it; only speed does.

Radios flood the head-end's chunks by themselves, each as a *piece* of a flood. A relay that a flood has
missed asks a neighbour for the rows that it lacks, and passes the answer on, since those beyond it lack them
too. Where the neighbour has the flood's own pieces it answers with these, and the flood goes on: relays would
pass them on too slowly to beat the switch. A neighbour in another ward that cannot answer asks the head-end,
as a gateway does. A sender without its row can ask only in its turn, so every neighbour that says less than
its row allows is offered the row.
"""

from collections import deque
from collections.abc import Sequence
from struct import Struct

from lanterncast.mac.radio import (
    ALERT,
    CALL,
    EVERYONE,
    FACT_HEAD,
    FLOOD,
    FLOOD_HEAD,
    FOREMOST,
    NOBODY,
    SUBJECT_SHIFT,
    TABLE,
    WARD_BITS,
    item,
)
from lanterncast.wire.cable import Feed
from lanterncast.wire.leases import SLACK_FRAMES
from lanterncast.wire.notes import CHUNK, WANT_ROWS
from lanterncast.wire.tables import HEAD, PAGE_KEYS, Table, table_epoch

WANT = Struct("<III")
"""The epoch that is held, for a first key and up to an end. With no keys it is only for the head-end."""
WARD_WANT = Struct(FACT_HEAD.format + "I")
"""A fact whose origin is a ward, with the epoch that is held."""
WARD_SUBJECTS = 32
"""Its subject is among the last so many, where no relay's own is, and tells epochs apart."""
MOST_WANTS, MOST_OFFERS = 8, 12
"""In one order."""
MOST_KEPT = 32
UNFLOODED = FLOOD_HEAD.pack(0, 0, 0)
ROUND_TRIP_FRAMES = 5
"""Each end thinks for a frame."""
ASK_EVERY_FRAMES = 3 * ROUND_TRIP_FRAMES


class TableSync:
    def __init__(self, table: Table, outbox: list[bytes], *, gateway: bool = False) -> None:
        self.sending = False
        """The radio still has chunks to send, which may well be those that a neighbour asks for."""
        self.wants: dict[int, int] = {}
        """At a gateway, for the head-end: the epoch that each ward holds."""
        self._table, self._outbox, self._gateway = table, outbox, gateway
        self._ward = table.low // PAGE_KEYS
        self._want_frame: int | None = None
        self._ask_frames: dict[int, int] = {}
        """By ward: when the head-end may next be asked."""
        self._flood: deque[bytes] = deque(maxlen=MOST_KEPT)
        """The newest epoch's latest pieces, as they came."""
        self._flood_epoch = 0
        self._early: deque[bytes] = deque(maxlen=MOST_KEPT)
        """Changes that overtook the rows which they change."""
        self._offered = 0

    def hear_feed(self, frame: int, feed: Feed) -> None:
        """At a gateway. Its first page can wait until it may send, since radios soon forget a flood."""
        for piece in feed.chunks:
            if FLOOD_HEAD.unpack_from(piece)[2] >> self._ward % WARD_BITS & 1:
                self.hear_chunk(TABLE, piece)
        held = self._table.whole_epoch
        if held < table_epoch(feed.stamp.epoch) and (held or frame + SLACK_FRAMES >= feed.stamp.start):
            self._ask_head_end(frame, self._ward, held)

    def hear_chunk(self, route: int, body: bytes) -> None:
        if route not in (FLOOD, TABLE):
            self._accept(body)
        elif len(body) > FLOOD_HEAD.size + HEAD.size:
            news = self._accept(body[FLOOD_HEAD.size :])
            if flooded := not body.startswith(UNFLOODED):
                news |= self._keep(body)
            self.sending |= news
            if news and route == TABLE:
                self._outbox.append(item(FLOOD if flooded else TABLE, CHUNK, EVERYONE, body))

    def hear_want(self, frame: int, body: bytes, asked: set[bytes]) -> None:
        """`asked` holds the wants that were answered from the same inbox."""
        if len(body) == WARD_WANT.size and self._gateway:
            ward, _, _, held = WARD_WANT.unpack(body)
            self.wants[ward] = min(held, self.wants.get(ward, held))
        elif len(body) == WANT.size and not self.sending and body not in asked:
            asked.add(body)
            pieces = self._answer(frame, *WANT.unpack(body))
            self._outbox += [item(TABLE, CHUNK, EVERYONE, piece) for piece in pieces]

    def want(self, frame: int, epoch: int, neighbour: int) -> None:
        """Call when about to send, while the page is behind `epoch`. Asks unless chunks are coming."""
        if self._want_frame is None:
            self._want_frame = frame + ROUND_TRIP_FRAMES // 2
        elif frame >= self._want_frame:
            self._want_frame = frame + ROUND_TRIP_FRAMES
            gaps = self._table.gaps(epoch)[:MOST_WANTS]
            self._outbox += [item(CALL, WANT_ROWS, neighbour, WANT.pack(*gap)) for gap in gaps]

    def take_wants(self, neighbour: int) -> tuple[tuple[int, int], ...]:
        """A gateway that the head-end may not hear names a neighbour, which is to ask as well."""
        wants, self.wants = self.wants, {}
        for ward, held in wants.items() if neighbour != NOBODY else ():
            want = WANT.pack(held, ward * PAGE_KEYS, ward * PAGE_KEYS)
            self._outbox.append(item(CALL, WANT_ROWS, neighbour, want))
        return tuple(wants.items())

    def offer(self, route: int, relays: Sequence[int]) -> None:
        """Gives the next few of these neighbours their rows."""
        for _ in relays[:MOST_OFFERS]:
            self._offered += 1
            relay = relays[self._offered % len(relays)]
            self._outbox += [item(route, CHUNK, relay, chunk) for chunk in self._table.row_of(relay)]

    def _keep(self, piece: bytes) -> bool:
        """Says whether it is new."""
        epoch = HEAD.unpack_from(piece, FLOOD_HEAD.size)[0]
        if epoch > self._flood_epoch:
            self._flood_epoch = epoch
            self._flood.clear()
        if new := epoch == self._flood_epoch and piece not in self._flood:
            self._flood.append(piece)
        return bool(new)

    def _answer(self, frame: int, held: int, first: int, end: int) -> list[bytes]:
        """The flood's pieces if they bring all of these rows up to date, and otherwise new ones.

        For another ward it has only the pieces, whose rows are of use at once.
        """
        is_newest = held < self._flood_epoch >= self._table.whole_epoch
        heads = {piece: HEAD.unpack_from(piece, FLOOD_HEAD.size) for piece in self._flood if is_newest}
        inside = [piece for piece, head in heads.items() if max(first, head[2]) < min(end, head[3])]
        cover, covered = [], first
        for piece in sorted(inside, key=lambda piece: (heads[piece][2], -heads[piece][3])):
            _, base, low, high, _, parts, _ = heads[piece]
            if base <= held and parts == 1 and low <= covered < min(end, high):
                cover.append(piece)
                covered = high
        if cover and covered >= end:
            return cover
        if first // PAGE_KEYS == self._ward and first < end:
            return [UNFLOODED + chunk for chunk in self._table.chunks(held, first, end)]
        return inside if self._ask_head_end(frame, first // PAGE_KEYS, held) else []

    def _ask_head_end(self, frame: int, ward: int, held: int) -> bool:
        """Says whether it was time to."""
        if frame < self._ask_frames.get(ward, 0):
            return False
        self._ask_frames[ward] = frame + ASK_EVERY_FRAMES
        subject = (0xFFFF >> SUBJECT_SHIFT) - held % WARD_SUBJECTS
        body = WARD_WANT.pack(ward, frame & 0xFFFF, subject << SUBJECT_SHIFT | FOREMOST, held)
        if self._gateway:
            self.hear_want(frame, body, set())
        else:
            self._outbox.append(item(ALERT, WANT_ROWS, 0, body))
        return True

    def _accept(self, chunk: bytes) -> bool:
        if not self._table.accept(chunk):
            if self._table.is_early(chunk) and chunk not in self._early:
                self._early.append(chunk)
            return False
        self._want_frame = None
        for early in sorted(self._early, key=HEAD.unpack_from):
            self._table.accept(early)
        self._early = deque(filter(self._table.is_early, self._early), MOST_KEPT)
        return True
