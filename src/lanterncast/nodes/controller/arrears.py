"""What each relay has lately gone without, and so whether the whole city should pay for it.

On lossy links most needs pass within seconds, or a search meets them at nobody's cost. A thinner ladder would
meet them at once, but every access point would pay for every such need. The worst-served rate is an average
over time, so a few relays may go without upper layers until their rate is `MOST_MEGABITS` behind the floor's.

Invariant: a relay that goes without a layer of the floor is *pressing* after a bounded time, and stays so
until it has lacked nothing for a minute.
"""

from collections.abc import Set

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder, Patience
from lanterncast.planner.local.draft import ASKED_SHARE
from lanterncast.protocol.messages.cable import PROMISE_S, STEADY_S

MOST_MEGABITS = 10.0
"""A sixth of a Mbps over a minute, which is less than a restart costs a relay."""


class Arrears:
    def __init__(self, mesh: Mesh) -> None:
        self.patience = Patience(0, frozenset())
        self.usual_mbps = 0.0
        """What the layers of the floor carry."""
        self._present: Set[int] = frozenset(range(len(mesh.relays)))
        self._mesh, self._frame, self._is_present = mesh, 0, np.ones(len(mesh.relays), bool)
        self._megabits, self._lacking_mbps = np.zeros((2, len(mesh.relays)))
        self._lacked_at, self._raised_until = np.zeros((2, len(mesh.relays)), np.int64)

    def note_present(self, relays: Set[int]) -> None:
        """Those that usable links reach. No other is owed an upper layer."""
        if relays is not self._present:
            self._present, self._is_present[:] = relays, False
            self._is_present[list(relays)] = True

    def note_service(self, ladder: Ladder, asks: NDArray[np.uint8], received: NDArray[np.uint8]) -> None:
        """By relay: the most layers that it is asked for, and those that the newest plan gives it."""
        lit, layers = (received > 0) & self._is_present, 1
        while layers < len(ladder) and _is_usual(layers + 1, asks[lit], received[lit]):
            layers += 1
        rates = np.array(self._mesh.rates_mbps(ladder))
        is_short = lit & (received < np.minimum(asks, layers))
        self._lacking_mbps = (rates[layers] - rates[received]) * is_short
        self.patience, self.usual_mbps = self.patience._replace(layers=layers), float(rates[layers])

    def press(self, relays: NDArray[np.int64]) -> None:
        """Somebody there is waiting for a raise."""
        self._raised_until[relays] = self._frame + self._mesh.radio.frames(PROMISE_S)

    def advance(self, frame: int) -> bool:
        """Says whether any relay has become pressing."""
        radio = self._mesh.radio
        self._megabits += self._lacking_mbps * (frame - self._frame) / radio.frames(1)
        self._frame = self._lacked_at[self._lacking_mbps > 0] = frame
        self._megabits[self._lacked_at < frame - radio.frames(STEADY_S)] = 0
        before = self.patience.pressing
        pressing = frozenset(
            np.flatnonzero((self._megabits >= MOST_MEGABITS) | (frame < self._raised_until)).tolist()
        )
        self.patience = self.patience._replace(pressing=pressing)
        return not pressing <= before


def _is_usual(layer: int, asks: NDArray[np.uint8], received: NDArray[np.uint8]) -> bool:
    served = received[asks >= layer] >= layer
    return bool(len(served) and served.mean() >= ASKED_SHARE)
