"""Who is without the base layer, for how long and why, whether reachable or not."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.world import Why, World

WHYS = tuple(Why)
AIR_STOPPED = "air stopped"
"""One more reason, which takes no air time and so adds to no total."""


class DarkGroup(Struct, frozen=True):
    """The access points that are dark now for one reason."""

    why: str
    count: int
    longest_s: float
    access_points: list[str]
    """Those dark for longest first."""


class Darkness:
    """Every array has an entry for each access point. Time is counted only while the run is."""

    def __init__(self, world: World, homes: NDArray[np.intp]) -> None:
        self.now = np.zeros(len(homes), dtype=bool)
        self.spell_s = np.zeros(len(homes))
        """How long each has been dark without a break."""
        self.added_s = np.zeros(len(homes))
        """What the last sample added to that."""
        self.why = np.zeros(len(homes), dtype=np.intp)
        """As a position in `WHYS`: why each is dark, or would be."""
        self.total_s = np.zeros(len(WHYS))
        """Access-point seconds so far, for each of `WHYS`."""
        self._lit_s = np.full(len(homes), np.inf)
        """The time since each was last counted as dark, before which no new spell can begin."""
        self._world, self._homes = world, homes
        self._explained: frozenset[int] | None = None

    @property
    def count(self) -> int:
        return int(self.now.sum())

    def sample(self, layers: NDArray[np.intp], counted_s: float, since_s: NDArray[np.float64]) -> None:
        """`since_s` is how long ago each began to get its `layers`, which is where a new spell starts."""
        world = self._world
        if world.reachable() is not self._explained:  # Every event makes a new one.
            self._explained, reasons = world.reachable(), world.why_unreachable()
            whys = [WHYS.index(reasons.get(relay, Why.OUTAGE)) for relay in range(len(world.relays))]
            self.why = np.array(whys, dtype=np.intp)[self._homes]
        was_dark, self.now = self.now, layers == 0
        self._lit_s = np.where(was_dark, 0, self._lit_s) + counted_s
        self.added_s = np.clip(since_s, counted_s, self._lit_s) * self.now
        self.spell_s = (self.spell_s + self.added_s) * self.now
        self.total_s += np.bincount(self.why, self.added_s, minlength=len(WHYS))

    def counts(self) -> NDArray[np.intp]:
        """How many are dark now for each of `WHYS`."""
        return np.bincount(self.why[self.now], minlength=len(WHYS))

    def groups(self, most_named: int | None = None) -> list[DarkGroup]:
        points, groups = self._world.mesh.access_points, []
        for position, why in enumerate(WHYS):
            dark = np.flatnonzero(self.now & (self.why == position))
            if len(dark):
                dark = dark[np.argsort(-self.spell_s[dark], kind="stable")]
                names = [points[point].id for point in dark[:most_named].tolist()]
                groups.append(DarkGroup(why.value, len(dark), round(float(self.spell_s[dark[0]]), 1), names))
        return groups
