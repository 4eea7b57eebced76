"""Room for new roofs: turns and rescue slots among those that are installed, none of which moves.

Invariant: what is returned is free of collisions in the grown mesh, and has every installed turn and rescue
slot where it was. Otherwise `NoRoom` names the relays that would have to be installed afresh.
"""

import dataclasses
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from itertools import chain

import numpy as np
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row, Turn
from lanterncast.model.score import heard_layers
from lanterncast.planner.rescue import rescue_plan, site_turns
from lanterncast.planner.turns import LONG_CYCLE_FRAMES, Turns

SPARE_TURNS, SPARE_BASES = 16, 2
"""Around any place, the rescue leaves room for so many more turns, and for so many more of its senders."""
NAMED_RELAYS = 8
REACH = 1.4
"""Of the median link: how far a new roof's links are expected to go."""


class NoRoom(UserError):
    def __init__(self, mesh: Mesh, cause: str, relays: Iterable[int]) -> None:
        self.relays = sorted(set(relays))
        """Those that stand in the way."""
        names = ", ".join(repr(mesh.relays[relay].id) for relay in self.relays[:NAMED_RELAYS])
        more = f" and {len(self.relays) - NAMED_RELAYS} more" * (len(self.relays) > NAMED_RELAYS)
        super().__init__(f"{cause}; in the way: {names}{more}")


@lru_cache(maxsize=4)
def foreseen(mesh: Mesh) -> Mesh:
    """With interference between any two relays that one new roof could well be linked to.

    It is `mesh` itself unless `interference_m` is shorter than that, as where only links interfere.
    """
    places = np.array([(site.x, site.y) for site in mesh.relays])[np.array(mesh.links or [(0, 0)])]
    metres = 2 * REACH * float(np.median(np.hypot(*(places[:, 0] - places[:, 1]).T)))
    if metres <= mesh.radio.interference_m:
        return mesh
    wider = dataclasses.replace(mesh, radio=replace(mesh.radio, interference_m=metres))
    with suppress(UserError):  # It may have too many pairs.
        if wider.interference.nnz > mesh.interference.nnz:
            return wider
    return mesh


def keeps_apart(mesh: Mesh, turns: Turns) -> bool:
    pairs, own = mesh.interference.tocoo(), turns.of_relay
    return all(set(own[a]).isdisjoint(own[b]) for a, b in zip(pairs.row, pairs.col, strict=True))


@lru_cache(maxsize=4)
def roomy_turns(mesh: Mesh) -> Turns:
    """Those for the `foreseen` mesh, if they cost no slot."""
    turns, wider = site_turns(mesh), foreseen(mesh)
    if wider is not mesh and not keeps_apart(wider, turns):
        with suppress(UserError):
            if _first_slot(roomy := site_turns(wider)) >= _first_slot(turns):
                return roomy if roomy.cycle_frames <= LONG_CYCLE_FRAMES else turns
    return turns


def roomy_rescue(mesh: Mesh, rescue: Plan, most_slots: int, spares_masts: bool) -> Plan:
    """That for the `foreseen` mesh, if it leaves nobody fewer slots."""
    turns, wider = Turns.of(rescue), foreseen(mesh)
    if (
        wider is not mesh
        and keeps_apart(wider, turns)
        and (roomy := rescue_plan(wider, turns, most_slots, spares_masts))
    ):
        pairs = zip(roomy.rows, rescue.rows, strict=True)
        if all(len(_streams(new)) >= len(_streams(old)) for new, old in pairs):
            return with_room(wider, roomy)
    return with_room(mesh, rescue)


def with_room(mesh: Mesh, rescue: Plan) -> Plan:
    """Without the last few slots below the turns, where a relay can spare them.

    For a turn's sake it keeps only the base layer's slots, and for a new sender's as many again for repairs.
    Ordinary plans may use those until a new roof does, so room costs no video.
    """
    base, for_turns = mesh.layers[0].slots, _turn_slots(rescue.cycle_frames)
    count = for_turns + SPARE_BASES * base
    if len(set().union(*map(_uses, rescue.rows))) + count <= mesh.radio.slots:
        return rescue
    end = min(slot for row in rescue.rows for _, slot in row.turns)

    def thinned(row: Row) -> Row:
        own = _streams(row)
        for slot in sorted(own.intersection(range(end - count, end)), reverse=True):
            if len(own) > (base if slot >= end - for_turns else 2 * base):
                own.remove(slot)
        return replace(row, slots=(tuple(sorted(own)),)) if own else row

    return replace(rescue, rows=tuple(map(thinned, rescue.rows)))


def extended(before: Mesh, installed: Plan, mesh: Mesh, most_slots: int) -> Plan:
    """`installed` has the turns, and the rescue slots if there are any, of the mesh `before`.

    A relay that has come to be of use to the rescue gets the base layer's slots, if so many are free and
    within `most_slots`: a newcomer, a new gateway, a leaf with a new link, or the neighbour of a relay that
    hears no sender.
    """
    rows = [*installed.rows, *[Row()] * (len(mesh.relays) - len(before.relays))]
    installed_rows = tuple(rows)
    _check_new_interferers(before, rows, mesh)
    on_air = (relay for relay in mesh.hops() if mesh.neighbours[relay] or relay not in mesh.backhaul_at)
    newcomers, cycle = [relay for relay in on_air if not rows[relay].turns], installed.cycle_frames
    for relay in newcomers:
        try:
            rows[relay] = Row(turns=(_free_turn(foreseen(mesh), rows, relay, cycle),))
        except NoRoom:
            rows[relay] = Row(turns=(_free_turn(mesh, rows, relay, cycle),))

    def feeder_of(relay: int) -> int | None:
        senders = (other for other in mesh.neighbours[relay] if rows[other].slots)
        return next(chain(senders, _lit_across(mesh, rows, relay) if most_slots else ()), None)

    for relay in mesh.hops():
        gateway, near = mesh.relays[relay].gateway, mesh.neighbours[relay]
        had = () if relay in newcomers or relay >= len(before.relays) else before.neighbours[relay]
        if is_cabled_anew := gateway and relay not in before.gateways:
            rows[relay] = replace(rows[relay], parent=None)
        was_lit = gateway or installed_rows[relay].parent is not None or not mesh.backhaul
        if rows[relay].slots or (had == near and relay not in newcomers and not is_cabled_anew and was_lit):
            continue
        parent = installed_rows[relay].parent if relay in before.backhaul_at and was_lit else feeder_of(relay)
        parent = None if gateway else parent
        is_wanted = len(had) < 2 or any(feeder_of(other) is None for other in near)
        forwards = gateway or (parent is not None and len(mesh.joined_to[relay]) > 1 and is_wanted)
        forwards &= bool(rows[relay].turns)
        free = (
            _free_slots(each, rows, relay, _turn_slots(cycle)) for each in (foreseen(mesh), mesh) if forwards
        )
        slots = next(filter(None, free), ())
        slots *= len(slots) <= most_slots
        rows[relay] = replace(rows[relay], parent=parent, slots=(slots,) if slots else ())
    for relay in mesh.backhaul_at if most_slots else ():
        if mesh.relays[relay].gateway or rows[relay].parent is not None:
            rows[relay] = replace(
                rows[relay], backhaul=tuple((far, 1) for far in _lit_across(mesh, rows, relay))
            )
    return replace(installed, rows=tuple(rows))


def _lit_across(mesh: Mesh, rows: list[Row], relay: int) -> list[int]:
    """Returns the relays that have the base layer in the rescue, across backhaul that can carry it."""
    wide = (far for far, each in mesh.backhaul_at.get(relay, {}).items() if each.mbps >= mesh.layers[0].mbps)
    return sorted(far for far in wide if mesh.relays[far].gateway or rows[far].parent is not None)


def with_lifelines(before: Mesh, rescue: Plan, mesh: Mesh, most_slots: int) -> Plan:
    """The room that is kept for later turns goes to any relay that the rescue cannot do without.

    That is a gateway, or one that leads to an installed relay which the rescue would else no longer reach.
    """
    rows, tried, gone = list(rescue.rows), set[int](), mesh.retired_links | mesh.links_at(mesh.retired)
    while True:
        silent = {relay for relay, row in enumerate(rows) if row.turns and not row.slots}
        heard = heard_layers(mesh, replace(rescue, rows=tuple(rows)), gone, most=1, unfed=mesh.retired)
        reached = {relay for relay, layers in enumerate(heard) if layers}
        ways = (way for ends in mesh.standing_links for way in (ends, ends[::-1]))
        needed = {a for a, b in ways if b not in reached and b < len(before.relays)}.union(mesh.gateways)
        if (relay := min((needed & silent & reached) - tried, default=None)) is None:
            return replace(rescue, rows=tuple(rows))
        tried.add(relay)
        if 0 < len(slots := _free_slots(mesh, rows, relay, 0)) <= most_slots:
            feeders = (near for near in mesh.neighbours[relay] if near in reached and rows[near].slots)
            kept = rows[relay].parent if relay in mesh.backhaul_at else next(feeders, None)
            parent = None if mesh.relays[relay].gateway else kept
            rows[relay] = replace(rows[relay], parent=parent, slots=(slots,))


def _check_new_interferers(before: Mesh, rows: list[Row], mesh: Mesh) -> None:
    """A new link can bring two installed relays within two links of each other."""
    old = len(before.relays)
    pairs = (mesh.interference[:old, :old] > before.interference).tocoo()
    clashing = [
        relay
        for a, b in zip(pairs.row.tolist(), pairs.col.tolist(), strict=True)
        if _streams(rows[a]) & _uses(rows[b]) or set(rows[a].turns) & set(rows[b].turns)
        for relay in (a, b)
    ]
    if clashing:
        raise NoRoom(
            mesh, "the new links would make relays interfere that share a turn or rescue slot", clashing
        )


def _free_turn(mesh: Mesh, rows: list[Row], relay: int, cycle_frames: int) -> Turn:
    """The latest in the frame, where the other turns are, so that it seldom takes a slot from video."""
    holders: dict[Turn, list[int]] = {}
    for other in _interferers(mesh, relay):
        streamed = ((phase, slot) for slot in _streams(rows[other]) for phase in range(cycle_frames))
        for turn in (*rows[other].turns, *streamed):
            holders.setdefault(turn, []).append(other)
    turns = ((phase, slot) for slot in reversed(range(mesh.radio.slots)) for phase in range(cycle_frames))
    if (free := next((turn for turn in turns if turn not in holders), None)) is None:
        cause = f"no control turn is free for relay {mesh.relays[relay].id!r}"
        fewest = min(holders.values(), key=len)
        raise NoRoom(mesh, cause, fewest)
    return free


def _free_slots(mesh: Mesh, rows: list[Row], relay: int, spared: int) -> tuple[int, ...]:
    """So many are `spared` for turns, without which later roofs could not come at all."""
    taken = set().union(*(_uses(rows[other]) for other in (relay, *_interferers(mesh, relay))))
    free = [slot for slot in range(mesh.radio.slots) if slot not in taken]
    base = mesh.layers[0].slots
    return tuple(free[:base]) if base + spared <= len(free) else ()


def _first_slot(turns: Turns) -> int:
    return min(slot for own in turns.of_relay for _, slot in own)


def _turn_slots(cycle_frames: int) -> int:
    return -(-SPARE_TURNS // cycle_frames)


def _interferers(mesh: Mesh, relay: int) -> list[int]:
    matrix = mesh.interference
    return list(np.asarray(matrix.indices[matrix.indptr[relay] : matrix.indptr[relay + 1]]).tolist())


def _streams(row: Row) -> set[int]:
    return {slot for slots in row.slots for slot in slots}


def _uses(row: Row) -> set[int]:
    return _streams(row) | {slot for _, slot in row.turns}
