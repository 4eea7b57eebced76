"""How long bursts on usable links hold a packet up along a path, whatever radios and planners do."""

import math

from lanterncast.model.mesh import USABLE_LOSS, Mesh

BURST_S = 0.1


def depth_of(mesh: Mesh) -> int:
    return max(mesh.hops().values(), default=0)


def waits_s(hops: int, sigmas: float) -> float:
    """So many deviations above the mean."""
    clear = 1 - USABLE_LOSS
    bursts = 1 / 2 + USABLE_LOSS / clear  # The rest of the one that a packet meets, and those that follow it.
    mean, square = USABLE_LOSS * bursts, USABLE_LOSS * (1 / 12 + USABLE_LOSS / clear**2 + bursts**2)
    return BURST_S * (hops * mean + sigmas * math.sqrt(hops * (square - mean**2)))
