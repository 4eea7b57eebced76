"""What loss costs in slots. The first plan, repairs and the search all pay this one price.

One repair mends a different loss at each child, so a sender pays for its worst child and not for their
number. It pools its slots, so it rounds up only once.
"""

import numpy as np

from lanterncast.planner.graphs import Floats, Ints

VIDEO_SHARE, LOSS_POWER = 0.87, 1.6
"""A sender of n ladder slots holds n * VIDEO_SHARE / (1 - q) ** LOSS_POWER, if its worst child loses q.
Both are fitted to the transport: journal/planning-for-loss.md says how."""


def slots_needed(ladder: Ints, loss: Floats) -> Ints:
    """The slots for so many layers. The last axis is the layer, and no layer lowers the extra slots."""
    extra = np.cumsum(ladder * (VIDEO_SHARE / (1 - loss) ** LOSS_POWER - 1), axis=-1)
    return np.cumsum(ladder) + np.maximum.accumulate(np.ceil(extra - 1e-9).clip(0), axis=-1).astype(np.int64)
