"""The steps that rebuild the reserve, in order.

They are: standbys; the base layer through relays that are cut off now, so that they relight by themselves;
the floor for those who may yet ask for it; and its rings.
"""

from functools import partial

import numpy as np

from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import grant, open_path
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.room import Effort

GENTLY = Effort(failures=4, tries=6)
QUICKLY = Effort(failures=3, tries=2)
STANDBY_MISSES, RING_MISSES = 8, 2


def rebuild_reserve(judge: Judge, like: Draft | None) -> bool:
    """If the reserve need only be `like` that of another plan, a failure changes no rows far from itself."""
    draft, floor = judge.draft, judge.draft.floor
    if not judge.reserve:
        return False
    unasked = draft.has_access_point * (np.arange(draft.top + 1) <= floor)[:, None].astype(np.int64)
    draft.keep, draft.seed = draft.keep_asked(draft.top) + unasked, 0
    gaps, enough = judge.standing.gaps, like.gaps() if like else 0
    guard = partial(buy_standbys, draft, enough, take_rings=True)
    bought = gaps > enough and judge.keeps(guard, draft.top, worth=lambda now: now.gaps < gaps)

    ringed = range(floor, 1, -1)  # Where the whole floor has no room for a ring, its lower layers may.

    def lacks() -> tuple[int, ...]:
        rings = (draft.gaps(layer) for layer in ringed)
        return int(draft.unlit().sum()), int(unasked[floor] @ (draft.heard() < floor)), *rings

    def spread() -> bool:
        draft.pinned = ~draft.live  # Nobody takes the slots that they are given.
        grant(draft, 1, draft.unlit(), GENTLY._replace(failures=STANDBY_MISSES), links=draft.all_links)
        grant(draft, floor, unasked[floor], GENTLY)
        for layer in ringed:
            _guard(draft, layer, QUICKLY, RING_MISSES, like.gaps(layer) if like else 0)
        return True

    before = lacks()
    return (
        judge.keeps(spread, draft.top, worth=lambda now: judge.is_as_fair(now) and lacks() < before) or bought
    )


def buy_standbys(draft: Draft, enough: int, *, take_rings: bool = False) -> bool:
    """Until only `enough` gaps are left, with idle slots and those of the layers above the floor."""
    protected = draft.usual_floor(draft.heard())
    buying = GENTLY._replace(take_idle=True, take_rings=take_rings, take_above=protected)
    return _guard(draft, 1, buying, STANDBY_MISSES, enough)


def _guard(draft: Draft, layer: int, effort: Effort, misses: int, enough: int) -> bool:
    """Adds senders, for the worst failures first, until `misses` of them have found no room."""

    def lacks_room(bridge: list[int]) -> bool:
        air = draft.air
        return bool((air.need[bridge, : layer + 1].sum(axis=1) > air.held[bridge] + air.free[bridge]).any())

    def build(bridges: list[list[int]]) -> bool:
        tried = sorted(bridges, key=lacks_room)[: effort.failures]
        return any(open_path(draft, np.array(bridge), layer, effort) is None for bridge in tried)

    guarded = draft.standbys(layer).guard(draft, layer, build)
    while misses and draft.gaps(layer) > enough:
        if (mended := next(guarded, None)) is None:
            break
        misses -= not mended
    return True
