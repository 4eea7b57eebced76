"""Keeping a relay's slot table up to date, and its neighbours'. Safety never depends on it; only speed does.

Radios flood each new epoch's chunks by themselves. A relay that a flood has missed asks a neighbour for the
rows that it lacks, and passes the answer on, since those beyond it lack them too. Where the neighbour has the
flood's own chunks it answers with these, and the flood goes on: relays would pass them on too slowly to beat
the switch. A sender without its row can ask only in its turn, so every neighbour that says less than its row
allows is offered the row.
"""

from collections import deque
from collections.abc import Sequence
from itertools import islice
from struct import Struct

from lanterncast.mac.radio import CALL, EVERYONE, FLOOD, TABLE, item
from lanterncast.wire.notes import CHUNK, WANT_ROWS
from lanterncast.wire.tables import HEAD, Table

WANT = Struct("<IHH")
"""The epoch that is held, for a first row and up to an end."""
MOST_WANTS, MOST_OFFERS = 8, 12
"""In one order."""
MOST_EARLY = 32
UNFLOODED = 0x8000
"""The first position of chunks that belong to no flood."""
ROUND_TRIP_FRAMES = 5
"""Each end thinks for a frame."""


class TableSync:
    def __init__(self, table: Table, outbox: list[bytes]) -> None:
        self.sending = False
        """The radio still has chunks to send, which may well be those that a neighbour asks for."""
        self._table, self._outbox = table, outbox
        self._want_frame: int | None = None
        self._fed: Sequence[bytes] = ()
        self._flood: list[bytes] = []
        """The chunks of the newest flood, as they came."""
        self._early: deque[bytes] = deque(maxlen=MOST_EARLY)
        """Changes that overtook the rows which they change."""
        self._offered = 0
        self._offers: dict[int, list[bytes]] = {}

    def hear_feed(self, chunks: Sequence[bytes]) -> None:
        """At a gateway: the newest epoch's changes, and then its whole table."""
        if chunks != self._fed:
            self._fed = chunks
            for chunk in filter(self._accept, chunks):
                self._keep(chunk)
                self._outbox.append(item(FLOOD, CHUNK, EVERYONE, chunk))

    def hear_chunk(self, route: int, chunk: bytes) -> None:
        if self._accept(chunk) and route in (FLOOD, TABLE):
            self.sending = True
            if flooded := HEAD.unpack_from(chunk)[1] < UNFLOODED:
                self._keep(chunk)
            if route == TABLE:
                self._outbox.append(item(FLOOD if flooded else TABLE, CHUNK, EVERYONE, chunk))

    def hear_want(self, body: bytes, asked: set[bytes]) -> None:
        """`asked` holds the wants that were answered from the same inbox."""
        if len(body) == WANT.size and not self.sending and body not in asked:
            asked.add(body)
            self._outbox += [
                item(TABLE, CHUNK, EVERYONE, chunk) for chunk in self._answer(*WANT.unpack(body))
            ]

    def want(self, frame: int, epoch: int, neighbour: int) -> None:
        """Call when about to send, while the table is behind `epoch`. Asks unless chunks are coming."""
        if self._want_frame is None:
            self._want_frame = frame + ROUND_TRIP_FRAMES // 2
        elif frame >= self._want_frame:
            self._want_frame = frame + ROUND_TRIP_FRAMES
            gaps = islice(self._table.gaps(epoch), MOST_WANTS)
            self._outbox += [item(CALL, WANT_ROWS, neighbour, WANT.pack(*gap)) for gap in gaps]

    def offer(self, route: int, relays: Sequence[int]) -> None:
        """Gives the next few of these neighbours their rows."""
        for _ in relays[:MOST_OFFERS]:
            self._offered += 1
            relay = relays[self._offered % len(relays)]
            if relay not in self._offers:
                self._offers[relay] = self._table.row_of(relay)
            self._outbox += [item(route, CHUNK, relay, chunk) for chunk in self._offers[relay]]

    def _keep(self, chunk: bytes) -> None:
        epoch, kept = (HEAD.unpack_from(each)[0] for each in (chunk, (self._flood or [chunk])[0]))
        if epoch >= kept:
            self._flood = [*self._flood, chunk] if epoch == kept else [chunk]

    def _answer(self, held: int, first: int, end: int) -> list[bytes]:
        """The flood's chunks if they bring all of these rows up to date, and otherwise new ones."""
        chunks, rows = [], set(range(first, end))
        for chunk in self._flood:
            epoch, _, base, low, high, _, pieces, *_ = HEAD.unpack_from(chunk)
            if base <= held < epoch >= self._table.whole_epoch and pieces == 1 and low < end and first < high:
                chunks.append(chunk)
                rows.difference_update(range(low, high))
        return self._table.chunks(held, first, end, UNFLOODED) if rows else chunks

    def _accept(self, chunk: bytes) -> bool:
        if not self._table.accept(chunk):
            if self._table.is_early(chunk):
                self._early.append(chunk)
            return False
        self._want_frame = None
        self._offers.clear()
        for early in sorted(self._early, key=HEAD.unpack_from):
            self._table.accept(early)
        self._early = deque(filter(self._table.is_early, self._early), MOST_EARLY)
        return True
