"""What the reports from a link's two ends amount to.

Invariant: a link counts as unusable only when chance and rounding cannot explain its loss, since the promises
cover the others. A mistake costs its relay the upper layers, and not the base (`planner.local.losses`).
"""

import math
from collections.abc import Iterable

from lanterncast.model.world import USABLE_LOSS
from lanterncast.wire.cable import LinkState
from lanterncast.wire.facts import LOSS_STEP

BAND = 0.25
"""Of a rate, each way: a smaller change is no news. Reports are rounded to steps of about as much."""
SURVEY_PACKETS = 50
"""The weight of what the mesh file says, until the link's ends have measured as many."""


def pooled(ends: Iterable[LinkState], surveyed: float) -> LinkState | None:
    """None if neither end has measured it. Only an unusable link's loss is above the usable loss."""
    samples = [(end.loss, end.packets) for end in ends if end.packets > 0 and 0 <= end.loss < 1]
    measured = sum(packets for _, packets in samples)
    if not measured:
        return None
    samples.append((surveyed, max(0, SURVEY_PACKETS - measured)))
    total = max(measured, SURVEY_PACKETS)
    rate = sum(loss * packets for loss, packets in samples) / total
    if rate > max(USABLE_LOSS + 3 * sigma(USABLE_LOSS, total), USABLE_LOSS * LOSS_STEP):
        return LinkState(math.ceil(100 * rate) / 100, total)
    return LinkState(min(round(rate, 2), USABLE_LOSS), total)


def sigma(rate: float, packets: int) -> float:
    return math.sqrt(rate * (1 - rate) / max(packets, 1))
