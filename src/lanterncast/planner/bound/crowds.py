"""The evidence for a bound: crowds, which are sets of relays that all interfere, and what they must carry."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.system.native import native

IDLE_PULL = 0.01
"""A relay without load still has a control turn, so larger crowds win ties."""


class Load(NamedTuple):
    slots: float = 0
    """In every plan with the floor in question, one of the crowds needs at least so many slots."""
    crowds: tuple[tuple[int, ...], ...] = ()
    """Those that the proof rests on, the weightiest first."""


def turn_slots(relays: int) -> int:
    """The fewest slots that the control turns of a crowd can take."""
    return math.ceil(relays / MAX_CYCLE_FRAMES)


@native
def heavy_crowds(clash: NDArray[np.bool_], loads: NDArray[np.float64]) -> NDArray[np.bool_]:
    """A crowd for each relay, one a row, grown by always adding whoever keeps the most load within reach."""
    size = len(loads)
    members = np.zeros((size, size), np.bool_)
    for seed in range(size):
        candidates, pull = clash[seed].copy(), loads.copy()
        for relay in np.flatnonzero(candidates):
            _pull_toward(pull, clash[relay], loads[relay] + IDLE_PULL)
        members[seed, seed] = True
        while candidates.any():
            chosen = np.where(candidates, pull, -1.0).argmax()
            members[seed, chosen] = True
            for relay in np.flatnonzero(candidates & ~clash[chosen]):
                candidates[relay] = False
                _pull_toward(pull, clash[relay], -loads[relay] - IDLE_PULL)
    return members


@native
def _pull_toward(pull: NDArray[np.float64], interferers: NDArray[np.bool_], load: float) -> None:
    for relay in range(len(pull)):
        pull[relay] += load * interferers[relay]
