"""What later revisions add to a relay's installation. Its row of the slot table says so in every epoch.

A relay has no disk, so it learns this afresh after each boot, and does without it until then.

Invariant: an amendment only adds, and one that comes with an epoch's row holds in that epoch and all later.
"""

from collections import Counter
from functools import lru_cache

from msgspec import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.lineage import neighbours_by_age, newcomers
from lanterncast.model.mesh import MAX_RELAYS, Mesh
from lanterncast.model.row import Row, Turn


class Amendment(Struct, frozen=True, omit_defaults=True, rename=lambda name: name[0]):
    neighbours: tuple[int, ...] = ()
    """After those that it was installed with."""
    rescuers: tuple[int, ...] = ()
    """More of its neighbours that send it the base layer in the rescue."""
    turn: Turn | None = None
    slots: tuple[int, ...] = ()
    """In the rescue. Both are for a relay that was installed with none."""

    def fits(self, frame_slots: int) -> bool:
        slots = (*self.slots, *(self.turn or ())[1:])
        numbered = all(0 <= relay < 2 * ACROSS and relay % ACROSS < MAX_RELAYS for relay in self.neighbours)
        return numbered and len(slots) <= frame_slots and all(0 <= slot < frame_slots for slot in slots)


@lru_cache(maxsize=4)
def amendments_of(mesh: Mesh) -> dict[int, Amendment]:
    rows = {r: row for each, added in newcomers(mesh) for r, row in each.rows if r not in added}
    promoted = {relay for relay, row in rows.items() if row.slots}
    rescuers, listed = promoted.union(*(each.rescuers for each in mesh.revisions)), neighbours_by_age(mesh)
    linked = Counter(r for each, added in newcomers(mesh) for r, _ in each.new_neighbours if r not in added)

    def amendment(relay: int) -> Amendment:
        later, row = listed[relay][len(listed[relay]) - linked[relay] :], rows.get(relay, Row())
        on_air = (n for n in listed[relay] if n in (rescuers if n in later else promoted))
        return Amendment(
            later,
            (*on_air, *(far + ACROSS for far, _ in row.backhaul)),
            next(iter(row.turns), None),
            next(iter(row.slots), ()),
        )

    return {
        relay: amendment(relay)
        for relay in {*rows, *linked, *(n for r in promoted for n in mesh.neighbours[r])}
    }
