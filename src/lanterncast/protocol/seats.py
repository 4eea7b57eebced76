"""Telling a newcomer its control turn, so that it can speak before it has the whole slot table.

The table takes many turns to come from a neighbour that has no stream slots, and longer still while epochs
keep changing it. But the controller sends such a newcomer video only once it has been heard. Turns never
change, so they are handed over apart: by name to a neighbour that has fallen silent, and a page at a time
for one never heard.
"""

from collections.abc import Sequence
from struct import Struct
from typing import NamedTuple

from lanterncast.model.mesh import MAX_RELAYS, Radio
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.protocol.notes import MAX_BODY_BYTES, WELCOME, note
from lanterncast.protocol.radio import EVERYONE
from lanterncast.protocol.tables import Layout

PAGE = Struct("<BH")
"""The cycle, and the first of the relays whose turns follow."""
TURN = Struct("<bH")
MOST_NAMED = 4
"""In one turn. These fit beside a chunk of the table."""


class Seat(NamedTuple):
    """One relay's share of the layout."""

    cycle_frames: int
    phase: int
    slot: int
    degree: int = MAX_RELAYS
    """Until the table comes, more neighbours than could be heard."""


def seat_in(layout: Layout, relay: int) -> Seat | None:
    if relay >= len(layout.degrees):
        return None
    return Seat(
        layout.cycle_frames, layout.turn_phases[relay], layout.turn_slots[relay], layout.degrees[relay]
    )


def read_seat(body: bytes, relay: int) -> Seat | None:
    if len(body) < PAGE.size:
        return None
    cycle_frames, first = PAGE.unpack_from(body)
    at = PAGE.size + (relay - first) * TURN.size
    if relay < first or at + TURN.size > len(body) or not 1 <= cycle_frames <= MAX_CYCLE_FRAMES:
        return None
    return Seat(cycle_frames, *TURN.unpack_from(body, at))


class Usher:
    def __init__(self, radio: Radio) -> None:
        self._page_relays = min(radio.payload_bytes * 3 // 4, MAX_BODY_BYTES - PAGE.size) // TURN.size
        self._named = self._paged = self._turns = 0

    def round_frames(self, layout: Layout) -> int:
        """How long it takes to offer every page."""
        return 2 * -(-len(layout.degrees) // self._page_relays) * layout.cycle_frames

    def notes(self, layout: Layout, silent: Sequence[int], strangers: bool) -> bytes:
        """For one turn. Pages take every other turn, and leave the rest to the table."""
        self._turns += 1
        if strangers and self._turns % 2:
            first = self._paged if self._paged < len(layout.degrees) else 0
            self._paged = first + self._page_relays
            return _page(layout, first, self._page_relays, EVERYONE)
        chosen = [silent[(self._named + k) % len(silent)] for k in range(min(len(silent), MOST_NAMED))]
        self._named += len(chosen)
        return b"".join(_page(layout, relay, 1, relay) for relay in chosen)


def _page(layout: Layout, first: int, count: int, addressee: int) -> bytes:
    span = slice(first, first + count)
    turns = b"".join(map(TURN.pack, layout.turn_phases[span], layout.turn_slots[span]))
    return note(WELCOME, addressee, PAGE.pack(layout.cycle_frames, first) + turns)
