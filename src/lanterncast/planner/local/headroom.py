"""Gives every sender the slots that its children's losses need, and pays by thinning."""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import grant
from lanterncast.planner.local.room import Effort, make_room

FIRMLY = Effort(6, 4, take_idle=True, take_rings=True, thin_from=2, take_standbys=True, take_above=1)
MOST_ROUNDS = 4
"""A sender that gives way leaves its listeners to others, whose needs then rise."""


def with_headroom(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool = False) -> Plan:
    """Completes a first plan: serves the relays beyond weak links, and hands out the idle slots."""
    if not conditions.losses:
        return plan
    draft = Draft(mesh, plan, conditions, whole_layers=whole_layers)
    light_faint(draft)
    fit(draft)
    return draft.finish(afresh=True)


def light_faint(draft: Draft) -> None:
    """Access points beyond weak links get the base before anybody gets more. Others get free slots."""
    if draft.faint.any():
        grant(draft, 1, ((draft.asks > 0) & draft.faint & ~draft.network.hopeless).astype(np.int64), FIRMLY)
        grant(draft, 1, draft.faint.astype(np.int64), Effort(FIRMLY.failures, FIRMLY.tries))


def fit(draft: Draft, effort: Effort = FIRMLY, shortcuts: int = 0) -> None:
    """Completes a draft: grows its tree, and finds the slots that the losses in that tree need.

    Where even the thinnest ladder leaves no room, senders lose layers. One that cannot have what the base
    layer needs goes on with the slots that it has.
    """
    draft.grow_tree(shortcuts)
    refused: set[int] = set()
    for _ in range(MOST_ROUNDS):
        draft.weigh_losses()
        lacking = [relay for relay in draft.lacking().tolist() if relay not in refused]
        if not lacking:
            return
        refused.update(relay for relay in lacking if not _find_headroom(draft, relay, effort))
        draft.grow_tree()
    draft.weigh_losses()


def _find_headroom(draft: Draft, relay: int, effort: Effort) -> bool:
    if draft.find_slots(relay, 0):
        return True
    before = draft.checkpoint()
    if not (found := make_room(draft, relay, 1, effort)):
        draft.restore(before)
    return found
