"""The running plan, made to fit a mesh that has grown.

New turns, and relays that have come to interfere, take slots from a few senders. Those get others, if need be
by rearranging the senders round them. Newcomers are served in the same way, since a repair would take
them for waiting viewers, and thin the ladder to be quick.
"""

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.rules import clashes
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.headroom import fit
from lanterncast.planner.local.rearrange import CLOSE, NEAR, rearrange
from lanterncast.planner.local.repair import GENTLY


def widened(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool) -> Plan:
    """A valid plan with the turns of all its revisions. `plan` has a row for each relay."""
    if (stripped := _without_clashes(mesh, plan)) == plan:
        return plan
    draft = Draft(mesh, stripped, conditions, whole_layers=whole_layers)
    is_new = np.array([a.turns != b.turns for a, b in zip(plan.rows, stripped.rows, strict=True)])
    asked, heard = np.maximum(draft.asks, draft.floor * draft.has_access_point).clip(1), draft.heard()
    needs, untouched = (
        np.where(is_new, np.minimum(asked, draft.usual_floor(heard)), np.minimum(asked, heard))
        * draft.counted,
        draft.checkpoint(),
    )
    is_easy = (needs <= heard).all() and all(
        draft.find_slots(r, GENTLY.tries) for r in draft.lacking().tolist()
    )
    if not is_easy and heard[draft.counted & ~is_new].all():  # Or else the dark are waiting.
        for width in (CLOSE, NEAR, None):
            draft.restore(untouched)
            if width and rearrange(draft, needs, width):
                break
    fit(draft)
    carried = (draft.air.holds >= draft.ladder)[:, 1:].cumprod(axis=1).sum(axis=1)
    draft.cut(short := np.flatnonzero(draft.level > carried), carried[short])
    draft.grow_tree()
    rows = list((plan := draft.finish()).rows)
    emptied = (relay for relay, row in enumerate(rows) if not all(row.slots))
    for relay in {*short.tolist(), *emptied}:  # If a layer had lost all its slots, the draft saw no change.
        rows[relay] = replace(rows[relay], slots=rows[relay].slots[: draft.level[relay]])
    return replace(plan, rows=tuple(rows))


def _without_clashes(mesh: Mesh, plan: Plan) -> Plan:
    """Of two senders that share a slot, the one with more layers gives it up."""
    rows = list(plan.rows)
    for relay, row in (each for revision in mesh.revisions for each in revision.rows):
        rows[relay] = replace(rows[relay], turns=row.turns)
    for pair in clashes(mesh, replace(plan, rows=tuple(rows)), range(len(rows))):
        a, b = sorted(pair, key=lambda relay: -len(rows[relay].slots))
        for relay, other in ((a, b), (b, a)):
            taken = {slot for _, slot in rows[other].turns}.union(*rows[other].slots)
            kept = tuple(tuple(slot for slot in layer if slot not in taken) for layer in rows[relay].slots)
            rows[relay] = replace(rows[relay], slots=kept)
    return replace(plan, rows=tuple(rows))
