"""Cities that are built as real ones are: round masts, along streets, or from roof to roof."""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from random import Random
from typing import NamedTuple

from lanterncast.model.mesh import Link

Place = tuple[float, float]


class Layout(NamedTuple):
    places: Sequence[Place]
    links: set[Link]
    gateways: list[int]
    interference_m: float


def masts(chance: Random, relays: int) -> Layout:
    """A few masts see each other, and most roofs have one link, to a mast."""
    side = max(2, round(math.sqrt(relays / 45)))
    places = [
        (2200 * (k % side + chance.uniform(-0.2, 0.2)), 2200 * (k // side + chance.uniform(-0.2, 0.2)))
        for k in range(side * side)
    ]
    tops, sizes = range(len(places)), [min(3, chance.paretovariate(1.2)) for _ in places]
    links = set(_pairs_within(places, 3150, tops))
    for top in chance.choices(tops, sizes, k=relays - len(tops)):
        away, turn = 900 * math.sqrt(chance.random()), chance.uniform(0, math.tau)
        links.add((top, len(places)))
        places.append((places[top][0] + away * math.cos(turn), places[top][1] + away * math.sin(turn)))
    links |= {pair for pair in _pairs_within(places, 170, range(len(tops), relays)) if chance.random() < 0.5}
    return Layout(places, links, chance.sample(tops, 1 + len(tops) // 8), 600)


def streets(chance: Random, relays: int) -> Layout:
    """Lamp posts stand round whole blocks, so their number only comes near `relays`."""
    side = 3 * max(2, round(math.sqrt(relays / 5))) + 1
    spots = [(x, y) for x in range(side) for y in range(side) if x % 3 == 0 or y % 3 == 0]
    number = {spot: k for k, spot in enumerate(spots)}
    links = {
        (k, number[spot])
        for (x, y), k in number.items()
        for spot in ((x + 1, y), (x, y + 1))
        if spot in number
    }
    corners = [k for (x, y), k in number.items() if x % 3 == y % 3 == 0]
    gateways = chance.sample(corners, 1 + len(spots) // 70)
    return Layout([(120 * x, 120 * y) for x, y in spots], links, gateways, 300)


def omnis(chance: Random, relays: int) -> Layout:
    """Every roof hears all others within 400 m."""
    side = 230 * math.sqrt(relays)
    places = [(chance.uniform(0, side), chance.uniform(0, side)) for _ in range(relays)]
    links = set(_pairs_within(places, 400, range(relays)))
    return Layout(places, links, chance.sample(range(relays), 1 + relays // 120), 1000)


def _pairs_within(places: Sequence[Place], reach_m: float, among: Iterable[int]) -> Iterator[Link]:
    """Their order is part of what a seed fixes."""
    cells: dict[Place, list[int]] = {}
    for k in among:
        cells.setdefault((places[k][0] // reach_m, places[k][1] // reach_m), []).append(k)
    for (x, y), here in cells.items():
        there = [k for dx, dy in product((-1, 0, 1), repeat=2) for k in cells.get((x + dx, y + dy), ())]
        yield from (
            (a, b) for a in here for b in there if a < b and math.dist(places[a], places[b]) <= reach_m
        )
