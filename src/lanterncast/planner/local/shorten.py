"""Cutting short a tree that repairs have made too deep.

A branch whose trunk has failed may be fed from its far end, round a ring. That costs no slot, so no search
follows it, but every hop delays the video and the reports.
"""

import numpy as np

from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import sender_costs
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.rearrange import NEAR, rearrange
from lanterncast.planner.local.rebuild import buy_standbys
from lanterncast.planner.local.tree import walk_down
from lanterncast.planner.search.depth import BEARABLE_HOPS, most_hops, short_cut

TOO_DEEP = 1.2
"""Times the depth that a search allows. A first plan's tree may pass that a little, to save frames."""


def shorten(judge: Judge) -> bool:
    """Lays a short cut to the deepest relay, if that costs nobody a layer or a standby."""
    draft = judge.draft
    depth = draft.depth * draft.counted
    if depth.max() <= TOO_DEEP * BEARABLE_HOPS or depth.max() <= TOO_DEEP * (most := most_hops(draft.links)):
        return False

    def excess() -> float:
        hops = walk_down(draft.links, draft.parent, draft.level, draft.top)[1]
        return float((hops - most).clip(0).sum())

    def change() -> bool:
        laid = _lay_short_cut(draft, int(depth.argmax()))
        return laid and (not judge.reserve or buy_standbys(draft, judge.standing.gaps))

    before, pinned = excess(), draft.pinned
    kept = judge.keeps(change, draft.top, worth=lambda now: judge.is_as_fair(now) and excess() < before)
    draft.pinned = pinned
    return kept


def _lay_short_cut(draft: Draft, relay: int) -> bool:
    needs = draft.heard() * draft.counted
    new = draft.level < (layer := needs[relay])
    toll = np.where(draft.counted, new * sender_costs(draft, layer), np.inf)
    draft.pinned = new & np.isin(np.arange(len(new)), short_cut(draft.links, relay, toll))
    draft.level[draft.pinned], draft.air.touched[draft.pinned] = layer, True
    if laid := rearrange(draft, needs, NEAR):
        draft.grow_tree(shortcuts=BEARABLE_HOPS)
    return laid
