"""Keeping a relay's slot table up to date, and its neighbours'. Safety never depends on it; only speed does.

Radios flood each new epoch's chunks by themselves. A relay that a flood has missed asks a neighbour for the
rows that it lacks, and passes the answer on, since those beyond it lack them too. A relay that has just
booted cannot ask until it knows its turn, so every silent neighbour is offered its own row.
"""

from collections.abc import Sequence
from itertools import islice
from struct import Struct

from lanterncast.mac.radio import CALL, EVERYONE, FLOOD, OFFER, TABLE, item
from lanterncast.wire.notes import CHUNK, WANT_ROWS
from lanterncast.wire.tables import Table

WANT = Struct("<IHH")
"""The epoch that is held, for a first relay and up to an end."""
MOST_WANTS, MOST_OFFERS = 8, 12
"""In one order."""
ROUND_TRIP_FRAMES = 5
"""Each end thinks for a frame."""


class TableSync:
    def __init__(self, table: Table, outbox: list[bytes]) -> None:
        self.sending = False
        """The radio still has chunks to send, which may well be those that a neighbour asks for."""
        self._table, self._outbox = table, outbox
        self._want_frame: int | None = None
        self._fed: Sequence[bytes] = ()
        self._offered = 0
        self._offers: dict[int, bytes] = {}

    def hear_feed(self, chunks: Sequence[bytes]) -> None:
        """At a gateway: the newest epoch's changes, and then its whole table."""
        if chunks != self._fed:
            self._fed = chunks
            self._outbox += [item(FLOOD, CHUNK, EVERYONE, chunk) for chunk in chunks if self._accept(chunk)]

    def hear_chunk(self, route: int, chunk: bytes) -> None:
        if self._accept(chunk) and route != OFFER:
            self.sending = True
            if route == TABLE:
                self._outbox.append(item(TABLE, CHUNK, EVERYONE, chunk))

    def hear_want(self, body: bytes, asked: set[bytes]) -> None:
        """`asked` holds the wants that were answered from the same inbox."""
        if len(body) == WANT.size and not self.sending and body not in asked:
            asked.add(body)
            self._outbox += [
                item(TABLE, CHUNK, EVERYONE, chunk) for chunk in self._table.chunks(*WANT.unpack(body))
            ]

    def want(self, frame: int, epoch: int, neighbour: int) -> None:
        """Call when about to send, while the table is behind `epoch`. Asks unless chunks are coming."""
        if self._want_frame is None:
            self._want_frame = frame + ROUND_TRIP_FRAMES // 2
        elif frame >= self._want_frame:
            self._want_frame = frame + ROUND_TRIP_FRAMES
            gaps = islice(self._table.gaps(epoch), MOST_WANTS)
            self._outbox += [item(CALL, WANT_ROWS, neighbour, WANT.pack(*gap)) for gap in gaps]

    def offer(self, silent: Sequence[int]) -> None:
        """Gives the next few of these neighbours their rows."""
        for _ in silent[:MOST_OFFERS]:
            self._offered += 1
            relay = silent[self._offered % len(silent)]
            if relay not in self._offers:
                chunks = self._table.chunks(0, relay, relay + 1)
                self._offers[relay] = b"".join(item(OFFER, CHUNK, relay, chunk) for chunk in chunks)
            self._outbox.append(self._offers[relay])

    def _accept(self, chunk: bytes) -> bool:
        if news := self._table.accept(chunk):
            self._want_frame = None
            self._offers.clear()
        return news
