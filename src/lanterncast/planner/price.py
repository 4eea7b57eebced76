"""What loss costs in slots. The first plan, repairs and the search all pay this one price.

One repair mends a different loss at each of a few children, so a sender pays for its worst child. That fails
where dozens lack each packet, as round a mast, whose links are priced as if they lost more (`as_shared`).
A sender pools its slots, so it rounds up only once.
"""

from typing import TypeVar

import numpy as np

from lanterncast.planner.graphs import Floats, Ints

Loss = TypeVar("Loss", float, Floats)

VIDEO_SHARE, LOSS_POWER = 0.8, 2.0
"""A sender of n ladder slots holds n * VIDEO_SHARE / (1 - q) ** LOSS_POWER, if its worst child loses q.
Both are fitted to the transport: journal/planning-for-loss.md says how."""
AUDIENCE_COST = 0.8
"""Repairs for many children take this share of the ladder's slots, times the root of the sum of their squared
losses. Steady loss needs 0.65, and the rest is for drift (journal/pricing-an-audience.md)."""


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


def as_shared(sender: Ints, loss: Floats, weight: Floats) -> Floats:
    """For each link, the loss of a lone child that would cost its sender as much as the link does.

    A sender that pays for a link also serves all its better ones. Each counts with its `weight`.
    """
    order = np.lexsort((loss, sender))
    squares = np.append(0, np.cumsum((weight * loss**2)[order]))
    audience = np.empty_like(loss)
    audience[order] = squares[1:] - squares[np.searchsorted(sender[order], sender[order])]
    shared = 1 - (1 + AUDIENCE_COST * np.sqrt(audience) / VIDEO_SHARE) ** (-1 / LOSS_POWER)
    return np.asarray(np.maximum(loss, shared.round(3)))


def _rounded(slots: Ints, load: Floats) -> Ints:
    return np.maximum(slots, np.ceil(load - 1e-9).astype(np.int64))
