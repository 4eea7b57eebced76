"""Serving every need on the draft's own ladder, by rearranging the senders wherever slots lack.

Paths are laid first, as if there were room. Then each place where a sender lacks slots is cut out as a
window, and searched until it fits. Rows far from those places stay as they are.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.planner.graphs import Flags, Ints, new_dice
from lanterncast.planner.local.airtime import give_back
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import sender_costs
from lanterncast.planner.local.reach import best_path
from lanterncast.planner.local.window import Window
from lanterncast.planner.search.budget import Budget

SLOTS_PER_ROW = 3
"""In a full frame, another row must move for about every so many slots that lack."""


class Width(NamedTuple):
    hops: int
    """From a sender that lacks slots, to the last relays that may change their levels."""
    rows: int | None
    """As in `Window`."""
    steps: int
    """For all places together."""

    def suits(self, shortage: Ints) -> bool:
        """Whether its rows could do for senders that each lack so many slots."""
        return self.rows is None or bool(
            np.count_nonzero(shortage) + shortage.sum() / SLOTS_PER_ROW <= self.rows
        )


CLOSE, NEAR, FURTHER, WIDE = Width(3, 40, 2), Width(6, 80, 7), Width(14, 120, 8), Width(40, None, 12)


def rearrange(draft: Draft, needs: Ints, width: Width, budget: Budget | None = None) -> bool:
    """Says if each relay now hears the layers that it `needs`, from senders with all their slots.

    If not, the draft must be restored. Each window takes at least a step.
    """
    budget = budget or Budget.of(width.steps)
    parent, dice = draft.parent.copy(), new_dice(draft.seed, budget.taken)
    end = min(1, (budget.taken + width.steps) / budget.steps)
    if not _lay_paths(draft, needs):
        return False
    while True:
        draft.parent[:] = parent
        draft.grow_tree()
        draft.weigh_losses()
        lacking = np.isin(np.arange(len(needs)), draft.lacking()) & draft.counted
        if not lacking.any():
            keep_old_senders(draft)
            draft.parent[:] = parent
            return True
        inside = _first_place(draft, lacking, width.hops)
        if not width.suits(draft.shortage()[inside]) or budget.spent >= end:
            return False
        window, budget.taken = Window(draft, inside, needs, width.rows, dice), budget.taken + 1
        if not (found := window.search(budget.until(end))):
            return False
        window.put_back(found)


def keep_old_senders(draft: Draft) -> None:
    """A search retires whoever is not needed. They are the reserve, so they stay where slots are free."""
    for layer in range(1, draft.top + 1):
        retired = np.flatnonzero(draft.live & (draft.level == layer - 1) & (draft.old.level >= layer))
        for relay in retired[np.argsort(draft.depth[retired], kind="stable")].tolist():
            if draft.air.free[relay] >= draft.air.need[relay, layer]:
                draft.level[relay] = layer
                give_back(draft.air, draft.old.air, np.array([relay]), draft.level)
                if not draft.find_slots(relay, 0):
                    draft.cut(np.array([relay]), layer - 1)


def _lay_paths(draft: Draft, needs: Ints) -> bool:
    for layer in range(int(needs.max()), 0, -1):
        worth = (needs >= layer).astype(np.int64)
        while worth @ ~(lit := draft.heard() >= layer):
            costs = np.where(draft.counted, sender_costs(draft, layer), np.inf)
            if not len(path := best_path(draft.links, lit, draft.level >= layer, costs, worth, draft.depth)):
                return False
            draft.level[path], draft.air.touched[path] = layer, True
    return True


def _first_place(draft: Draft, lacking: Flags, hops: int) -> Flags:
    """The relays near one lacking sender, and near all others that share the air with those."""
    mesh, centres = draft.mesh, np.arange(len(lacking)) == lacking.argmax()
    while True:
        inside = centres
        for _ in range(hops):
            inside = inside | mesh.adjacency @ inside
        if np.array_equal(more := lacking & (inside | mesh.interference @ inside), centres):
            return np.asarray(inside & draft.counted)
        centres = more
