"""The changes that can be bought, and which of them could give somebody a first path or a second."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Conditions
from lanterncast.model.score import unusable_links
from lanterncast.planner.graphs import Flags
from lanterncast.tools.advice.changes import ONE_ROOF_M, Change, Kind, length_m
from lanterncast.tools.advice.paths import Paths

NEAREST = 4
"""The partners that are weighed for each relay's new link or roof."""
RANGE_PERCENTILE = 90
DISH_RANGE_M = 5000.0


@dataclass(frozen=True)
class Market:
    mesh: Mesh
    prices: Mapping[Kind, float]
    """A kind with no price is not for sale."""
    range_m: float
    """The longest new link."""
    budget: float = math.inf
    barred: frozenset[int] = frozenset()
    """The relays at which no work can be done."""
    dish_range_m: float = DISH_RANGE_M

    def price(self, *changes: Change) -> float:
        return round(sum(self.prices[change.kind] for change in changes), 6)

    def sells(self, change: Change) -> bool:
        return (
            change.kind in self.prices
            and self.price(change) <= self.budget
            and self.barred.isdisjoint(change.relays)
            and self._can_be_built(change)
        )

    def gateways(self) -> list[Change]:
        roofs = (Change("gateway", (r,)) for r, site in enumerate(self.mesh.relays) if not site.gateway)
        return list(filter(self.sells, roofs))

    def dish_to(self, relay: int) -> Change | None:
        """From the nearest gateway that one can be had from."""
        dishes = (Change("dish", link(relay, gateway)) for gateway in self.mesh.gateways)
        return min(
            filter(self.sells, dishes), key=lambda dish: length_m(self.mesh, dish.relays), default=None
        )

    def offers(self, paths: Paths) -> list[Change]:
        """Those that join two parts that are apart, or would be once the weakest relay had died."""
        part, side = paths.parts(), paths.parts(without=paths.reach.weakest)
        mends = (Change("mend", pair) for pair in sorted(unusable_links(Conditions.of(self.mesh))))

        def joins(change: Change) -> bool:
            a, b = paths.ends(change)
            return bool(part[a] != part[b] or (side[a] == 0) != (side[b] == 0))

        adrift, safe = part[:-1] != 0, side[:-1] == 0
        pairs = {*self._nearest(~safe, safe), *self._nearest(adrift, ~adrift)}
        for bit in range(int(part.max()).bit_length()):  # Any two islands differ in some bit of their labels.
            odd = part[:-1] >> bit & 1 == 1
            pairs.update(self._nearest(adrift & odd, adrift & ~odd))
        new = (
            Change("link" if length_m(self.mesh, pair) <= self.range_m else "roof", pair)
            for pair in sorted(pairs.difference(self.mesh.links))
        )
        dishes = (Change("dish", pair) for pair in sorted(pairs))
        return [
            each for each in (*mends, *new, *dishes, *self.gateways()) if self.sells(each) and joins(each)
        ]

    def _can_be_built(self, change: Change) -> bool:
        metres, (a, b) = length_m(self.mesh, change.relays), (change.relays[0], change.relays[-1])
        match change.kind:
            case "link":
                return ONE_ROOF_M <= metres <= self.range_m
            case "roof":
                return ONE_ROOF_M <= metres / 2 <= self.range_m
            case "dish":
                return metres <= self.dish_range_m and b not in self.mesh.backhaul_at.get(a, ())
        return True

    def _nearest(self, these: Flags, those: Flags) -> Iterator[Link]:
        """Each of these with the nearest of those that a link, a roof or a dish could join it to."""
        places = np.array([(site.x, site.y) for site in self.mesh.relays])
        allowed = ~np.isin(np.arange(len(places)), list(self.barred))
        starts, targets = np.flatnonzero(these & allowed), np.flatnonzero(those & allowed)
        metres, found = KDTree(places[targets]).query(places[starts], NEAREST)
        for row, column in np.argwhere(
            metres <= max(2 * self.range_m, self.dish_range_m * ("dish" in self.prices))
        ).tolist():
            yield link(int(starts[row]), int(targets[found[row, column]]))


def usual_range_m(mesh: Mesh) -> float:
    """What nine in ten of the usable links stay within."""
    unusable = unusable_links(Conditions.of(mesh))
    lengths = [length_m(mesh, pair) for pair in mesh.links if pair not in unusable]
    return float(math.ceil(np.percentile(lengths, RANGE_PERCENTILE))) if lengths else 0.0
