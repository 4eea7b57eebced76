"""What the access points' `least_mbps` ask of a plan.

A guarantee is met by the lowest rung that carries it: whole layers from the base up, and as much of the next
as it takes. So it is a number of slots, which fixes a relay's layers and the thinnest ladder.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Ladder, ladder_within, rungs
from lanterncast.model.score import guaranteed_mbps
from lanterncast.planner.graphs import Flags, Ints


@dataclass(frozen=True)
class Guarantees:
    mesh: Mesh
    slots: Ints
    """For each relay, how much of the stream it must hear. 0 for most."""

    @staticmethod
    def of(mesh: Mesh, conditions: Conditions, reachable: Flags, *, thin: bool) -> "Guarantees":
        slots = np.zeros(len(mesh.relays), np.int64)
        if owed := guaranteed_mbps(mesh, conditions):
            steps = rungs(mesh, 0, thin=thin)
            carried = [(mesh.rates_mbps(ladder)[layers], sum(ladder[:layers])) for ladder, layers in steps]
            for point, mbps in owed.items():
                relay = mesh.access_points[point].relay
                slots[relay] = max(slots[relay], next(size for rate, size in carried if rate >= mbps))
        return Guarantees(mesh, slots * reachable)

    def __bool__(self) -> bool:
        return bool(self.slots.any())

    def up_to(self, slots: int | Ints) -> "Guarantees":
        return Guarantees(self.mesh, np.minimum(self.slots, slots))

    def steps(self, *, thin: bool) -> list["Guarantees"]:
        """For when not all can be had: each rung above the base, up to these guarantees themselves."""
        sizes = (sum(ladder[:layers]) for ladder, layers in rungs(self.mesh, 1, thin=thin))
        return [self.up_to(size) for size in sizes if size <= self.slots.max()]

    def widen(self, ladder: Ladder) -> Ladder:
        return tuple(map(max, ladder, self.ladder))

    @cached_property
    def layers(self) -> Ints:
        """That each relay must hear."""
        return np.searchsorted(np.cumsum([0, *self.mesh.whole_ladder]), self.slots)

    @cached_property
    def ladder(self) -> Ladder:
        """The thinnest that will do."""
        return ladder_within(self.mesh, int(self.slots.max()))[0]
