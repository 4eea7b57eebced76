"""Slots that nothing else wants, lent to hubs for resending their upper layers.

Invariant: a loan costs nobody a layer or a standby. The planner is given its plan `without_loans`, so it
sees those slots as free, and only what it leaves free is lent again.
"""

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, Slots
from lanterncast.planner.local.airtime import fill, put, slots_of
from lanterncast.planner.local.headroom import slots_to_resend, sole_listeners
from lanterncast.planner.local.table import copy_of, links_of, table_of, without


def without_loans(mesh: Mesh, plan: Plan) -> Plan:
    """`plan` itself if it has none."""
    sizes = [layer.slots for layer in mesh.layers]

    def own(slots: Slots) -> Slots:
        return slots[0], *(held[:size] for held, size in zip(slots[1:], sizes[1:], strict=False))

    return _with_slots(plan, {hub: own(plan.rows[hub].slots) for hub in _hubs(mesh, plan)})


def with_loans(mesh: Mesh, plan: Plan, conditions: Conditions, before: Plan | None = None) -> Plan:
    """Lends free slots, for the lowest layers first. To spare rows, hubs keep those they had `before`."""
    if not (hubs := _hubs(mesh, plan)):
        return plan
    table, links = table_of(mesh, plan.rows), without(links_of(mesh), conditions.down_links)
    air, level = copy_of(table.air), table.level
    for hub in hubs:
        had = before.rows[hub].slots if before else ()
        for layer, slots in enumerate(had[1 : level[hub]], 2):
            for slot in slots:
                if (air.layer[hub] == layer).sum() < len(slots) and not air.blocked[hub, slot]:
                    put(air, hub, slot, layer)
    for layer in range(2, len(mesh.layers) + 1):
        listeners = sole_listeners(links, level >= layer)[hubs]
        wanted = slots_to_resend(mesh.layers[layer - 1].slots, listeners)
        for index in np.argsort(-listeners, kind="stable")[: np.count_nonzero(listeners)].tolist():
            needs = np.where(np.arange(1, layer + 1) == layer, wanted[index], 0)
            fill(air, hubs[index], needs, 0, np.zeros(1, np.int64))
    return _with_slots(plan, {hub: slots_of(air, hub, level[hub]) for hub in hubs})


def _hubs(mesh: Mesh, plan: Plan) -> list[int]:
    """The senders that `with_headroom` has given extra base slots."""
    usual = mesh.layers[0].slots
    return [relay for relay, row in enumerate(plan.rows) if row.slots and len(row.slots[0]) > usual]


def _with_slots(plan: Plan, slots: dict[int, Slots]) -> Plan:
    rows = list(plan.rows)
    changed = [relay for relay, held in slots.items() if held != rows[relay].slots]
    for relay in changed:
        rows[relay] = replace(rows[relay], slots=slots[relay])
    return replace(plan, rows=tuple(rows)) if changed else plan
