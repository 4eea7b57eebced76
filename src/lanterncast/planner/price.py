"""What loss costs in slots. The first plan, repairs and the search all pay this one price.

One repair mends a different loss at each child, so a sender pays for its worst child and not for their
number. It pools its slots, so it rounds up only once.
"""

from typing import TypeVar

import numpy as np

from lanterncast.planner.graphs import Floats, Ints

Loss = TypeVar("Loss", float, Floats)

VIDEO_SHARE, LOSS_POWER = 0.8, 2.0
"""A sender of n ladder slots holds n * VIDEO_SHARE / (1 - q) ** LOSS_POWER, if its worst child loses q.
Both are fitted to the transport: journal/planning-for-loss.md says how."""


def price(slots: Ints, loss: Floats) -> Ints:
    """What a sender of so many ladder slots holds."""
    return _rounded(slots, slots * stretch(loss))


def price_by_layer(ladder: Ints, loss: Floats) -> Ints:
    """By sender and layer, the same for so many layers, if each has a worst child of its own."""
    slots = np.cumsum(ladder)
    extra = _rounded(slots, np.cumsum(ladder * stretch(loss), axis=1)) - slots
    return np.asarray(slots + np.maximum.accumulate(extra, axis=1))


def stretch(loss: Loss) -> Loss:
    """What a stream and its repairs take, as a share of the stream's budget."""
    share: Loss = VIDEO_SHARE / (1 - loss) ** LOSS_POWER
    return share


def _rounded(slots: Ints, load: Floats) -> Ints:
    return np.maximum(slots, np.ceil(load - 1e-9).astype(np.int64))
