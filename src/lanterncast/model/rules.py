"""The rules that every plan must keep, whoever made it."""

from collections.abc import Iterator

import numpy as np
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Conditions, Ladder, Plan, Row, ladder_of
from lanterncast.model.score import reachable, received_layers, unusable_links


def broken_rules(mesh: Mesh, plan: Plan) -> list[str]:
    """One line for each breach; an empty list for a valid plan."""
    if len(plan.rows) != len(mesh.relays):
        return [f"the plan has {len(plan.rows)} rows for {len(mesh.relays)} relays"]
    if not 1 <= plan.cycle_frames <= MAX_CYCLE_FRAMES:
        return [f"cycle_frames is {plan.cycle_frames}, not 1 to {MAX_CYCLE_FRAMES}"]
    ladder, whole = ladder_of(mesh, plan), mesh.whole_ladder
    thinned = len(ladder) == len(whole) and all(1 <= a <= b for a, b in zip(ladder, whole, strict=True))
    if not thinned or ladder[0] != whole[0]:
        return [f"the ladder {list(ladder)} is not {list(whole)} with layers above the base thinned"]
    joined, received = mesh.hops(), received_layers(mesh, plan)
    broken = []
    for relay, (site, row) in enumerate(zip(mesh.relays, plan.rows, strict=True)):
        faults = list(_slot_faults(mesh, row, ladder, plan.cycle_frames))
        if relay in joined and not row.turns:
            faults.append("has no control turn")
        if row.parent is not None and site.gateway:
            faults.append("is a gateway, yet has a parent")
        elif row.parent is not None and row.parent not in mesh.neighbours[relay]:
            faults.append("has no link to its parent")
        if len(row.slots) > received[relay]:
            faults.append(f"sends {len(row.slots)} layers but receives {received[relay]}")
        broken += [f"relay {site.id!r} {fault}" for fault in faults]
    ids = [site.id for site in mesh.relays]
    return broken + [
        f"relays {ids[a]!r} and {ids[b]!r} interfere and share a slot" for a, b in _clashes(mesh, plan)
    ]


def left_dark(mesh: Mesh, plan: Plan, conditions: Conditions) -> list[str]:
    """One line for each relay with a reachable access point that the tree brings no base layer."""
    received = received_layers(mesh, plan, unusable_links(conditions))
    return [
        f"relay {mesh.relays[relay].id!r} is reachable, but gets no base layer"
        for relay in reachable(mesh, conditions)
        if mesh.access_points_at[relay] and not received[relay]
    ]


def _slot_faults(mesh: Mesh, row: Row, ladder: Ladder, cycle_frames: int) -> Iterator[str]:
    if len(row.slots) > len(mesh.layers):
        yield f"has slots for {len(row.slots)} layers, of {len(mesh.layers)}"
    for number, (slots, needed) in enumerate(zip(row.slots, ladder, strict=False), 1):
        if len(slots) < needed:
            yield f"has {len(slots)} slots for layer {number}, which needs {needed}"
    used = [slot for slots in row.slots for slot in slots] + list({slot for _, slot in row.turns})
    if len(set(used)) < len(used):
        yield "uses a slot twice"
    if not all(0 <= slot < mesh.radio.slots for slot in used):
        yield "has a slot outside the frame"
    if not all(0 <= phase < cycle_frames for phase, _ in row.turns):
        yield "has a turn outside the cycle"


def _clashes(mesh: Mesh, plan: Plan) -> list[tuple[int, int]]:
    """Interfering pairs that send at once: in a stream slot that the other uses at all, or in one turn."""
    stream = [[slot for slots in row.slots for slot in slots] for row in plan.rows]
    busy = [slots + [slot for _, slot in row.turns] for slots, row in zip(stream, plan.rows, strict=True)]
    turns = [row.turns for row in plan.rows]
    columns: dict[object, int] = {}
    held = [
        [[columns.setdefault(item, len(columns)) for item in items] for items in table]
        for table in (stream, busy, turns)
    ]
    sends, uses, takes = (_bit_rows(table, len(columns)) for table in held)
    pairs = sparse.triu(mesh.interference, k=1, format="coo")
    a, b = pairs.row, pairs.col
    clash = np.zeros(len(a), dtype=bool)
    for send, use, take in zip(sends, uses, takes, strict=True):
        clash |= ((send[a] & use[b]) | (use[a] & send[b]) | (take[a] & take[b])) != 0
    return sorted(zip(a[clash].tolist(), b[clash].tolist(), strict=True))


def _bit_rows(columns_of: list[list[int]], width: int) -> np.ndarray:
    """Word w, relay r: which of the columns 64w to 64w + 63 the relay holds."""
    bits = np.zeros((len(columns_of), -(-width // 64) * 64), dtype=bool)
    relays = np.repeat(np.arange(len(columns_of)), [len(columns) for columns in columns_of])
    bits[relays, [column for columns in columns_of for column in columns]] = True
    return np.ascontiguousarray(np.packbits(bits, axis=1).view(np.uint64).T)
