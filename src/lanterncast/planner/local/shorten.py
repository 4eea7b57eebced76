"""Cutting short a tree that repairs have made too deep.

A branch whose trunk has failed may be fed from its far end, round a ring. That costs no slot, so no search
follows it, but every hop delays the video and the reports.
"""

import numpy as np

from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import sender_costs
from lanterncast.planner.local.judge import Judge, Standing
from lanterncast.planner.local.rearrange import NEAR, rearrange
from lanterncast.planner.local.rebuild import buy_standbys
from lanterncast.planner.search.depth import BEARABLE_HOPS, short_cut


def shorten(judge: Judge) -> bool:
    """Lays a short cut to the deepest relay, if that costs nobody a layer."""
    draft, before = judge.draft, judge.standing
    if not before.excess_hops:
        return False

    def change() -> bool:
        laid = _lay_short_cut(draft, int((draft.depth * draft.counted).argmax()))
        return laid and (not judge.reserve or buy_standbys(draft, before.gaps))

    def worth(now: Standing) -> bool:
        return judge.is_as_fair(now) and now.excess_hops < before.excess_hops

    pinned = draft.pinned
    kept, draft.pinned = judge.keeps(change, draft.top, worth=worth), pinned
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
