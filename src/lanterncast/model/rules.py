"""The rules that every plan must keep, whoever made it."""

from collections.abc import Iterator, Sequence

import numpy as np

from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Conditions, Ladder, Plan, ladder_of
from lanterncast.model.row import Row
from lanterncast.model.score import all_unusable, layers_passed, reachable, received_layers


def broken_rules(mesh: Mesh, plan: Plan, since: Plan | None = None) -> list[str]:
    """One line for each breach; an empty list for a valid plan.

    If it follows a plan that is known to be valid, only what has changed `since` is looked at. A branch
    that has been cut off is then named only by its first senders.
    """
    if len(plan.rows) != len(mesh.relays):
        return [f"the plan has {len(plan.rows)} rows for {len(mesh.relays)} relays"]
    if not 1 <= plan.cycle_frames <= MAX_CYCLE_FRAMES:
        return [f"cycle_frames is {plan.cycle_frames}, not 1 to {MAX_CYCLE_FRAMES}"]
    ladder, whole = ladder_of(mesh, plan), mesh.whole_ladder
    thinned = len(ladder) == len(whole) and all(1 <= a <= b for a, b in zip(ladder, whole, strict=True))
    if not thinned or ladder[0] != whole[0]:
        return [f"the ladder {list(ladder)} is not {list(whole)} with layers above the base thinned"]
    changed, doubtful = _changed(mesh, plan, since)
    joined = mesh.hops() if not all(plan.rows[relay].turns for relay in changed) else {}
    received, broken = _received(mesh, plan, doubtful), []
    for relay in doubtful:
        site, row = mesh.relays[relay], plan.rows[relay]
        faults = list(_slot_faults(mesh, row, ladder, plan.cycle_frames))
        faults += _backhaul_faults(mesh, relay, row, ladder) if row.backhaul else ()
        if relay in joined and mesh.neighbours[relay] and not row.turns:
            faults.append("has no control turn")
        if row.parent is not None and site.gateway:
            faults.append("is a gateway, yet has a parent")
        elif row.parent is not None and not mesh.joins(row.parent, relay):
            faults.append("has no link to its parent")
        if row.drained and row.slots:
            faults.append("is drained, yet has stream slots")
        if row.drained and row.backhaul:
            faults.append("is drained, yet sends on backhaul")
        if row.most_layers > received[relay]:
            faults.append(f"sends {row.most_layers} layers but receives {received[relay]}")
        broken += [f"relay {site.id!r} {fault}" for fault in faults]
    pairs = ((mesh.relays[a].id, mesh.relays[b].id) for a, b in clashes(mesh, plan, changed))
    return broken + [f"relays {a!r} and {b!r} interfere and share a slot" for a, b in pairs]


def left_dark(mesh: Mesh, plan: Plan, conditions: Conditions) -> list[str]:
    """One line for each relay with a reachable access point that the tree brings no base layer."""
    received = received_layers(mesh, plan, all_unusable(mesh, conditions))
    return [
        f"relay {mesh.relays[relay].id!r} is reachable, but gets no base layer"
        for relay in reachable(mesh, conditions)
        if mesh.access_points_at[relay] and not received[relay]
    ]


def _changed(mesh: Mesh, plan: Plan, since: Plan | None) -> tuple[Sequence[int], Sequence[int]]:
    """The rows that differ, and all that may have come to break a rule of their own or of the tree."""
    rows, every = plan.rows, range(len(plan.rows))
    if since is None or (since.cycle_frames, len(since.rows)) != (plan.cycle_frames, len(rows)):
        return every, every
    pairs = enumerate(zip(since.rows, rows, strict=True))
    changed = {relay for relay, (old, new) in pairs if old is not new and old != new}
    sizes = enumerate(zip(ladder_of(mesh, since), ladder_of(mesh, plan), strict=True))
    doubtful = changed | {relay for relay in every if rows[relay].parent in changed}
    for layer, size in ((layer, new) for layer, (old, new) in sizes if new > old):
        doubtful.update(r for r in every for slots in rows[r].slots[layer : layer + 1] if len(slots) < size)
        doubtful.update(mesh.backhaul_at)
    return sorted(changed), sorted(doubtful)


def _received(mesh: Mesh, plan: Plan, relays: Sequence[int]) -> dict[int, int]:
    """As `received_layers`, for these relays and those above them."""
    received = dict.fromkeys(mesh.gateways, len(mesh.layers))
    for relay in relays:
        path = []
        while relay not in received:
            received[relay], parent = 0, plan.rows[relay].parent
            if parent is not None and mesh.joins(parent, relay):
                path.append((parent, relay))
                relay = parent
        for parent, child in reversed(path):
            received[child] = min(received[parent], layers_passed(mesh, plan, parent, child))
    return received


def _backhaul_faults(mesh: Mesh, relay: int, row: Row, ladder: Ladder) -> Iterator[str]:
    if len(dict(row.backhaul)) < len(row.backhaul):
        yield "lists a backhaul link twice"
    for far_end, layers in row.backhaul:
        name = repr(mesh.relays[far_end].id) if 0 <= far_end < len(mesh.relays) else f"relay {far_end}"
        if (carrier := mesh.backhaul_at.get(relay, {}).get(far_end)) is None:
            yield f"has no backhaul link to {name}"
        elif not 0 <= layers <= len(mesh.layers):
            yield f"sends {layers} layers to {name}, of {len(mesh.layers)}"
        elif (mbps := mesh.rates_mbps(ladder)[layers]) > carrier.mbps:
            yield f"sends {mbps:g} Mbps to {name}, on a backhaul link of {carrier.mbps:g}"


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


def clashes(mesh: Mesh, plan: Plan, relays: Sequence[int]) -> list[tuple[int, int]]:
    """These relays' interfering pairs that share a turn, or a slot in which either of them streams."""
    chosen = np.array(relays, np.int64)
    pairs, involved = mesh.interference[chosen].tocoo(), np.zeros(len(plan.rows), bool)
    involved[chosen] = True
    once = ~involved[pairs.col] | (chosen[pairs.row] < pairs.col)
    near, far, involved[pairs.col] = chosen[pairs.row[once]], pairs.col[once], True
    rows, place = [plan.rows[relay] for relay in np.flatnonzero(involved).tolist()], np.cumsum(involved) - 1
    stream = [[slot for slots in row.slots for slot in slots] for row in rows]
    busy = [slots + [slot for _, slot in row.turns] for slots, row in zip(stream, rows, strict=True)]
    turns = [row.turns for row in rows]
    columns: dict[object, int] = {}
    held = [
        [[columns.setdefault(item, len(columns)) for item in items] for items in table]
        for table in (stream, busy, turns)
    ]
    sends, uses, takes = (_bit_rows(table, len(columns)) for table in held)
    a, b = place[near], place[far]
    clash = np.zeros(len(a), dtype=bool)
    for send, use, take in zip(sends, uses, takes, strict=True):
        clash |= ((send[a] & use[b]) | (use[a] & send[b]) | (take[a] & take[b])) != 0
    return sorted(map(link, near[clash].tolist(), far[clash].tolist()))


def _bit_rows(columns_of: list[list[int]], width: int) -> np.ndarray:
    """Word w, relay r: which of the columns 64w to 64w + 63 the relay holds."""
    bits = np.zeros((len(columns_of), -(-width // 64) * 64), dtype=bool)
    relays = np.repeat(np.arange(len(columns_of)), [len(columns) for columns in columns_of])
    bits[relays, [column for columns in columns_of for column in columns]] = True
    return np.ascontiguousarray(np.packbits(bits, axis=1).view(np.uint64).T)
