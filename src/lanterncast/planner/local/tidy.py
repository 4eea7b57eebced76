"""Giving back the airtime that past repairs left in use."""

import numpy as np

from lanterncast.planner.local.draft import Draft

MISSES = 25


def tidy(draft: Draft, reserve: bool) -> int:
    """Retires base senders that serve nobody, guard against no failure, and do not shorten the longest path.

    Draws idle senders at random until `MISSES` of them have proved useful. Returns how many it retired.
    """

    def burden() -> tuple[int, ...]:
        hops = draft.standbys(1).hops(draft.level, 1)
        return draft.gaps() if reserve else 0, int(hops.max()), int(draft.unlit().sum())

    idle = draft.live & (draft.level == 1) & (draft.dependants(1) == 0)
    before, retired, misses = burden(), 0, MISSES
    for relay in np.random.default_rng(draft.seed).permutation(np.flatnonzero(idle)).tolist():
        if not (idle[relay] and misses):
            continue
        draft.level[relay] = 0
        after = burden()
        draft.level[relay] = 1
        if all(now <= then for now, then in zip(after, before, strict=True)):
            retired += 1
            draft.cut(np.array([relay]), 0)
            idle &= draft.dependants(1) == 0
        else:
            misses -= 1
    return retired
