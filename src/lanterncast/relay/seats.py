"""Telling a newcomer its control turn, so that it can speak before it has the whole slot table.

The table takes many turns to come from a neighbour that has no stream slots, and longer still while epochs
keep changing it. But the controller sends such a newcomer video only once it has been heard. Turns never
change, so they are handed over apart: by name to a neighbour that has fallen silent, and a page at a time
for one never heard.
"""

from collections.abc import Sequence
from struct import Struct
from typing import NamedTuple

from lanterncast.mac.radio import EVERYONE
from lanterncast.model.mesh import MAX_RELAYS, Radio
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.wire.notes import MAX_BODY_BYTES, WELCOME, note
from lanterncast.wire.tables import Layout

PAGE = Struct("<BHHB")
"""The cycle, the first of the relays whose turns follow, the highest slot of any, and the bytes for each.

A turn is 1, plus its phase, plus a cycle for each slot below the highest; or 0 for none."""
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
    cycle_frames, first, highest, width = PAGE.unpack_from(body)
    at = PAGE.size + (relay - first) * width
    if relay < first or not at < at + width <= len(body) or not 1 <= cycle_frames <= MAX_CYCLE_FRAMES:
        return None
    below, phase = divmod(int.from_bytes(body[at : at + width], "little") - 1, cycle_frames)
    return Seat(cycle_frames, phase, highest - below) if 0 <= below <= highest else None


class Usher:
    def __init__(self, radio: Radio, layout: Layout) -> None:
        turns = list(zip(layout.turn_phases, layout.turn_slots, strict=True))
        self._cycle_frames, self._highest = layout.cycle_frames, max(layout.turn_slots, default=0)
        codes = [
            (phase >= 0) * (1 + phase + (self._highest - slot) * layout.cycle_frames) for phase, slot in turns
        ]
        self._relays, self._width = len(codes), -(-max([1, *codes]).bit_length() // 8)
        self._codes = b"".join(code.to_bytes(self._width, "little") for code in codes)
        self._page_relays = min(radio.payload_bytes * 3 // 4, MAX_BODY_BYTES - PAGE.size) // self._width
        self._named = self._paged = self._turns = 0

    def round_frames(self) -> int:
        """How long it takes to offer every page."""
        return 2 * -(-self._relays // self._page_relays) * self._cycle_frames

    def notes(self, silent: Sequence[int], strangers: bool) -> bytes:
        """For one turn. Pages take every other turn, and leave the rest to the table."""
        self._turns += 1
        if strangers and self._turns % 2:
            first = self._paged if self._paged < self._relays else 0
            self._paged = first + self._page_relays
            return self._page(first, self._page_relays, EVERYONE)
        chosen = [silent[(self._named + k) % len(silent)] for k in range(min(len(silent), MOST_NAMED))]
        self._named += len(chosen)
        return b"".join(self._page(relay, 1, relay) for relay in chosen)

    def _page(self, first: int, count: int, addressee: int) -> bytes:
        codes = self._codes[first * self._width : (first + count) * self._width]
        return note(
            WELCOME, addressee, PAGE.pack(self._cycle_frames, first, self._highest, self._width) + codes
        )
