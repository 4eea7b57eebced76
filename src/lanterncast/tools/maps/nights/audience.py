"""A night's viewers. Few may ask for the top layers, until a crowd comes."""

import math
from collections.abc import Iterator, Sequence
from random import Random

from lanterncast.model.mesh import AccessPoint, Mesh
from lanterncast.model.scenario import Event
from lanterncast.tools.maps.scenarios import ROUND_S, SECONDS_BETWEEN_CHANGES

EVEN, MODEST, LOW = (20, 20, 20, 20, 20), (40, 28, 18, 10, 4), (62, 24, 9, 4, 1)
"""Demands: the percentage of access points that ask for 1, 2, ... layers."""


def draw_ask(chance: Random, demand: Sequence[int]) -> int:
    return chance.choices(range(1, len(demand) + 1), demand)[0]


def viewers(chance: Random, mesh: Mesh, demand: Sequence[int], start_s: float) -> Iterator[Event]:
    """One minute of them. From its 20th to its 40th second, large screens gather in one place."""
    points = mesh.access_points

    def change(at: float, point: AccessPoint, asks: int) -> Event:
        size = math.ceil(3 * chance.paretovariate(1.3))
        counts = tuple(min(400, -(-size // k)) * (k <= asks) for k in range(1, len(demand) + 1))
        return Event(start_s + at, "viewers", ap=point.id, counts=counts)

    def place(point: AccessPoint) -> tuple[float, float]:
        return mesh.relays[point.relay].x, mesh.relays[point.relay].y

    for _ in range(len(points) * ROUND_S // SECONDS_BETWEEN_CHANGES):
        yield change(chance.uniform(0, ROUND_S), chance.choice(points), draw_ask(chance, demand))
    stage = place(chance.choice(points))
    for point in sorted(points, key=lambda point: math.dist(place(point), stage))[: len(points) // 12]:
        yield change(chance.uniform(20, 22), point, chance.randint(4, 5))
        yield change(chance.uniform(38, 40), point, point.asks)
