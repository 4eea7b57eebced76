"""Keeping a relay's page up to date, and its neighbours'. Safety never depends on it; only speed does.

Radios flood the head-end's chunks by themselves, each as a *piece* of a flood. A relay that a flood has
missed asks a neighbour for the rows that it lacks, and passes the answer on, since those beyond it lack them
too. The neighbour answers with `Pieces` that it has kept, and those of the newest flood go on as a flood:
relays would pass them on too slowly to beat the switch. If it cannot answer it asks the head-end, as a
gateway does. A sender without its row can ask only in its turn, so every neighbour that says less than its
row allows is offered the row.
"""

from collections import deque
from collections.abc import Sequence
from struct import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.nodes.relay.pieces import UNFLOODED, Name, Pieces
from lanterncast.protocol.mac.radio import (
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
from lanterncast.protocol.messages.cable import Feed
from lanterncast.protocol.messages.leases import SLACK_FRAMES
from lanterncast.protocol.messages.notes import CHUNK, WANT_ROWS
from lanterncast.protocol.messages.tables import HEAD, PAGE_KEYS, Table, table_epoch

WANT = Struct("<III")
"""The epoch that is held, for a first key and up to an end. With no keys it is only for the head-end."""
WARD_WANT = Struct(FACT_HEAD.format + "I")
"""A fact whose origin is a ward, with the epoch that is held."""
WARD_SUBJECTS = 32
"""Its subject is among the last so many, where no relay's own is, and tells epochs apart."""
MOST_WANTS, MOST_OFFERS = 8, 4
"""In one order."""
MOST_EARLY = 32
ROUND_TRIP_FRAMES = 5
"""Each end thinks for a frame."""
ASK_EVERY_FRAMES = 3 * ROUND_TRIP_FRAMES


class TableSync:
    def __init__(self, table: Table, outbox: list[bytes], *, gateway: bool = False) -> None:
        self.sending = False
        """The radio still has chunks to send, which may well be those that a neighbour asks for."""
        self.wants: dict[int, int] = {}
        """At a gateway, for the head-end: the epoch that each ward holds."""
        self._table, self._outbox, self.is_gateway = table, outbox, gateway
        self._ward = table.low // PAGE_KEYS
        self._want_frame: int | None = None
        self._ask_frames: dict[int, int] = {}
        """By ward: when the head-end may next be asked."""
        self._pieces = Pieces(table.low, table.high)
        self._offers: dict[int, list[Name]] = {}
        """By neighbour: what proves its row."""
        self._early: deque[bytes] = deque(maxlen=MOST_EARLY)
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
        if len(body) <= FLOOD_HEAD.size + HEAD.size:
            return
        refused, offered = self._table.refused, route not in (FLOOD, TABLE)
        news = self._accept(body[FLOOD_HEAD.size :], offered)
        if refused == self._table.refused:
            news |= self._pieces.keep(body)
            self._offers.clear()
        self.sending |= news and not offered
        if news and route == TABLE:
            self._outbox.append(item(TABLE if body.startswith(UNFLOODED) else FLOOD, CHUNK, EVERYONE, body))

    def hear_want(self, frame: int, body: bytes, asked: set[bytes]) -> None:
        """`asked` holds the wants that were answered from the same inbox."""
        if len(body) == WARD_WANT.size and self.is_gateway:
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

    def has_rows_for(self, relays: list[int]) -> bool:
        """Whether any of these neighbours has a row that is not empty, and so could be offered it."""
        return any(relay % ACROSS in self._table.listed_since for relay in relays)

    def offer(self, route: int, relays: Sequence[int], frame: int = 0) -> None:
        """Gives the next few of these neighbours their rows. A `CALL` costs video, and has only the news."""
        takers: dict[Name, int] = {}
        for _ in relays:
            self._offered += 1
            relay = relays[self._offered % len(relays)]
            if not (proof := self._proof(relay % ACROSS)) and relay % ACROSS in self._table.turnless:
                self._ask_head_end(frame, self._ward, 0)
            for name in proof[-1 if route == CALL else 0 :]:
                takers[name] = EVERYONE if name in takers else relay
            if len(takers) >= MOST_OFFERS:
                break
        for name in sorted(takers):
            for piece in self._pieces.of([name]):
                self._outbox.append(item(route, CHUNK, takers[name], UNFLOODED + piece[FLOOD_HEAD.size :]))

    def _proof(self, relay: int) -> list[Name]:
        table, key = self._table, self._table.low + relay
        if relay not in self._offers and relay in table.listed_since:
            self._offers[relay] = self._pieces.chain(
                table.listed_since[relay], key, key + 1, table.whole_epoch
            )
        return self._offers.get(relay, [])

    def _answer(self, frame: int, held: int, first: int, end: int) -> list[bytes]:
        """If it has too few pieces, it gives those of the newest epoch, whose rows are of use at once."""
        pieces, is_own = self._pieces, first // PAGE_KEYS == self._ward and first < end
        least_epoch = self._table.whole_epoch if is_own else pieces.epoch
        chain = pieces.chain(held, first, end, least_epoch) if first < end else []
        if chain or (is_own and held >= least_epoch):
            return pieces.of(chain)
        is_due = self._ask_head_end(frame, first // PAGE_KEYS, held) and held < pieces.epoch
        return pieces.of(pieces.newest(first, end)) if is_due else []

    def _ask_head_end(self, frame: int, ward: int, held: int) -> bool:
        """Says whether it was time to."""
        if frame < self._ask_frames.get(ward, 0):
            return False
        self._ask_frames[ward] = frame + ASK_EVERY_FRAMES
        subject = (0xFFFF >> SUBJECT_SHIFT) - held % WARD_SUBJECTS
        body = WARD_WANT.pack(ward, frame & 0xFFFF, subject << SUBJECT_SHIFT | FOREMOST, held)
        if self.is_gateway:
            self.hear_want(frame, body, set())
        else:
            self._outbox.append(item(ALERT, WANT_ROWS, 0, body))
        return True

    def _accept(self, chunk: bytes, offered: bool) -> bool:
        if not self._table.accept(chunk, offered):
            if self._table.is_early(chunk) and chunk not in self._early:
                self._early.append(chunk)
            return False
        self._want_frame = None
        for early in sorted(self._early, key=HEAD.unpack_from):
            self._table.accept(early)
        self._early = deque(filter(self._table.is_early, self._early), MOST_EARLY)
        return True
