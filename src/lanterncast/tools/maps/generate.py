"""Synthetic cities: the same arguments always draw the same mesh, and every relay is joined to a gateway."""

import math
from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse import csgraph
from scipy.spatial import KDTree

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import (
    DEFAULT_LAYERS,
    MAX_RELAYS,
    AccessPoint,
    Layer,
    Link,
    Losses,
    Mesh,
    Radio,
    Site,
    link,
)

Places = NDArray[np.float64]
"""One row of x and y for each relay."""
Pairs = NDArray[np.intp]

RANGE_M = 400.0
AREA_PER_RELAY_M2 = 43_000.0
ACCESS_POINTS_PER_RELAY = 8 / 3
MAX_ACCESS_POINTS = 250_000
BLOCKED_AT_FULL_RANGE = 0.25
"""The chance that a building hides two roofs a full range apart. It falls with the square of the distance."""
RIVER_WIDTH_M = 1.5 * RANGE_M
SPOKES_PER_HUB = 20


def _rectangle(random: Generator, relays: int, aspect: float) -> Places:
    height_m = math.sqrt(relays * AREA_PER_RELAY_M2 / aspect)
    return random.uniform(-0.5, 0.5, (relays, 2)) * (height_m * aspect, height_m)


def _town(random: Generator, relays: int) -> Places:
    return _rectangle(random, relays, aspect=1.45)


def _strip(random: Generator, relays: int) -> Places:
    return _rectangle(random, relays, aspect=8)


def _river(random: Generator, relays: int) -> Places:
    """Two banks out of each other's range, and up to three bridges that each carry one line of relays."""
    places = _town(random, relays)
    places[:, 0] += np.sign(places[:, 0]) * RIVER_WIDTH_M / 2
    bridges = min(3, relays // 20)
    span_m = np.ptp(places[:, 1])
    for bridge in range(bridges):
        y = span_m * ((bridge + 0.5) / bridges - 0.5)
        places[3 * bridge : 3 * bridge + 3] = [(side * RIVER_WIDTH_M / 2, y) for side in (-1, 0, 1)]
    places[:, 0] += RANGE_M * np.sin(places[:, 1] / (4 * RANGE_M))
    return places


def _grid(random: Generator, relays: int) -> Places:
    row, column = np.divmod(np.arange(relays), math.ceil(math.sqrt(relays)))
    corners = np.column_stack([column, row]) * math.sqrt(AREA_PER_RELAY_M2)
    return np.asarray(corners - corners.mean(axis=0) + random.uniform(-5, 5, (relays, 2)))


def _ring(random: Generator, relays: int) -> Places:
    inner = 0.65
    outer_m = math.sqrt(relays * AREA_PER_RELAY_M2 / (math.pi * (1 - inner**2)))
    radius_m = outer_m * np.sqrt(random.uniform(inner**2, 1, relays))
    angle = random.uniform(0, math.tau, relays)
    return np.column_stack([radius_m * np.cos(angle), radius_m * np.sin(angle)])


_LAYOUTS: dict[str, Callable[[Generator, int], Places]] = {
    "town": _town,
    "river": _river,
    "grid": _grid,
    "strip": _strip,
    "ring": _ring,
}
SHAPES = (*_LAYOUTS, "hub-and-spoke")


def generate_city(
    relays: int = 900,
    seed: int = 0,
    shape: str = "town",
    gateways: int = 1,
    access_points: int | None = None,
    *,
    hubs: int = 0,
    leaves: int = SPOKES_PER_HUB,
    lossy_share: float = 0,
    max_loss: float = 0.3,
    radio: Radio | None = None,
    layers: tuple[Layer, ...] = DEFAULT_LAYERS,
    name: str | None = None,
) -> Mesh:
    """Draws about 23 roofs to the square kilometre, with 8 access points to every 3 relays by default.

    Of the relays, `hubs` times `leaves` have one link, to their hub. A `lossy_share` of the links lose up to
    `max_loss` of their packets; those draws come last, so they change nothing else in the city.
    """
    if access_points is None:
        access_points = round(relays * ACCESS_POINTS_PER_RELAY)
    if shape not in SHAPES:
        raise UserError(f"no shape {shape!r}; there are {', '.join(SHAPES)}")
    core = relays - hubs * leaves
    for what, count, least, most in (
        ("relays", relays, 1, MAX_RELAYS),
        ("leaves at a hub", leaves, 1, MAX_RELAYS),
        (f"hubs of {leaves} leaves", hubs, 0, relays // (max(leaves, 1) + 1)),
        ("gateways", gateways, 1, core),
        ("access points", access_points, 1, MAX_ACCESS_POINTS),
        ("as its share of lossy links", lossy_share, 0, 1),
        ("as its highest loss", max_loss, 0, 1),
    ):
        if not least <= count <= most:
            raise UserError(f"this city can have {least} to {most} {what}, not {count}")
    random = np.random.default_rng(seed % 2**64)
    if shape in _LAYOUTS:
        places = _joined(random, _LAYOUTS[shape](random, core).round(1))
        pairs, candidates = _lines_of_sight(random, places), core
    else:
        places = _town(random, core).round(1)
        candidates = max(gateways, math.ceil(core / (SPOKES_PER_HUB + 1)))
        pairs = _hubs_and_spokes(random, places, hubs=candidates)
    cabled = _spread_out(places[:candidates], gateways)
    if hubs:
        places, pairs = _with_leaves(random, places, pairs, hubs, leaves)
    links = tuple(sorted({link(a, b) for a, b in pairs.tolist()}))
    return Mesh(
        name=name or f"{shape}-{relays}",
        radio=radio or Radio(),
        layers=layers,
        relays=tuple(
            Site(f"r{relay}", x, y, relay in cabled) for relay, (x, y) in enumerate(places.tolist())
        ),
        links=links,
        access_points=_access_points(random, access_points, relays, len(layers)),
        link_loss=_losses(random, links, lossy_share, max_loss),
    )


def _with_leaves(
    random: Generator, places: Places, pairs: Pairs, hubs: int, leaves: int
) -> tuple[Places, Pairs]:
    """Adds relays that stand within range of a hub, and aim at nothing else."""
    hub = np.repeat(random.permutation(len(places))[:hubs], leaves)
    away_m = RANGE_M * np.sqrt(random.uniform(0.01, 0.99, len(hub)))
    angle = random.uniform(0, math.tau, len(hub))
    added = places[hub] + np.column_stack([away_m * np.cos(angle), away_m * np.sin(angle)])
    spokes = np.column_stack([hub, len(places) + np.arange(len(hub))])
    return np.concatenate([places, added.round(1)]), np.concatenate([pairs, spokes])


def _losses(random: Generator, links: tuple[Link, ...], share: float, most: float) -> Losses:
    """Small losses are commoner than large ones: half are below a quarter of `most`."""
    rates = (most * random.random(len(links)) ** 2).round(4) * (random.random(len(links)) < share)
    return tuple((pair, rate) for pair, rate in zip(links, rates.tolist(), strict=True) if rate)


def _graph(places: Places, pairs: Pairs) -> sparse.csr_array:
    """Weighted by length, plus a metre because a zero would mean no link."""
    weights = _lengths_m(places, pairs) + 1
    return sparse.csr_array((weights, tuple(pairs.T.astype(np.int32))), shape=(len(places),) * 2)


def _lengths_m(places: Places, pairs: Pairs) -> NDArray[np.float64]:
    return np.asarray(np.hypot(*(places[pairs[:, 0]] - places[pairs[:, 1]]).T))


def _within(places: Places, range_m: float) -> Pairs:
    pairs: Pairs = KDTree(places).query_pairs(range_m, output_type="ndarray")
    return pairs[np.lexsort(pairs.T)]


def _shortest_tree(places: Places, pairs: Pairs) -> Pairs:
    return np.column_stack(csgraph.minimum_spanning_tree(_graph(places, pairs)).nonzero())


def _joined(random: Generator, places: Places) -> Places:
    """Bridges each gap with stepping stones, then drops as many dead ends to keep the count."""
    relays = len(places)
    while True:
        graph = _graph(places, _within(places, RANGE_M))
        parts, part_of = csgraph.connected_components(graph, directed=False)
        if parts == 1:
            break
        smallest = part_of == np.bincount(part_of).argmin()
        inside, outside = places[smallest], places[~smallest]
        gaps_m, nearest = KDTree(outside).query(inside)
        shore = gaps_m.argmin()
        steps = math.ceil(gaps_m[shore] / (0.9 * RANGE_M))
        stones = np.linspace(inside[shore], outside[nearest[shore]], steps + 1)[1:-1]
        places = np.concatenate([places, stones.round(1)])
    while len(places) > relays:
        tree = _shortest_tree(places, _within(places, RANGE_M))
        leaves = np.flatnonzero(np.bincount(tree.ravel()) == 1)
        places = np.delete(places, random.permutation(leaves)[: len(places) - relays], axis=0)
    return places


def _lines_of_sight(random: Generator, places: Places) -> Pairs:
    pairs = _within(places, RANGE_M)
    clear = random.random(len(pairs)) >= BLOCKED_AT_FULL_RANGE * (_lengths_m(places, pairs) / RANGE_M) ** 2
    return np.concatenate([pairs[clear], _shortest_tree(places, pairs)])


def _hubs_and_spokes(random: Generator, places: Places, hubs: int) -> Pairs:
    """The first relays are hubs, joined by long links. The others aim at the nearest, and a few at two."""
    tree = KDTree(places[:hubs])
    nearest = tree.query(places, k=[1, 2, 3])[1]
    relay = np.arange(len(places))
    is_hub = relay < hubs
    chosen = (~is_hub, is_hub | (random.random(len(places)) < 0.1), is_hub)
    pairs = [np.column_stack([relay, nearest[:, rank]])[chosen[rank]] for rank in range(min(3, hubs))]
    everything_m = math.hypot(*np.ptp(places, axis=0)) + 1
    reach_m = RANGE_M
    while len(trunk := _shortest_tree(places[:hubs], _within(places[:hubs], reach_m))) < hubs - 1:
        reach_m = min(2 * reach_m, everything_m)
    joined = np.concatenate([*pairs, trunk])
    return np.asarray(joined[joined[:, 0] != joined[:, 1]])


def _spread_out(places: Places, count: int) -> set[int]:
    """The relay nearest the middle of each of `count` districts, cut by halving along the longer side."""

    def middles(relays: NDArray[np.intp], wanted: int) -> set[int]:
        here = places[relays]
        if wanted == 1:
            return {int(relays[np.hypot(*(here - here.mean(axis=0)).T).argmin()])}
        ordered = relays[here[:, np.ptp(here, axis=0).argmax()].argsort(kind="stable")]
        half = wanted // 2
        cut = len(relays) * half // wanted
        return middles(ordered[:cut], half) | middles(ordered[cut:], wanted - half)

    return middles(np.arange(len(places)), count)


def _access_points(random: Generator, count: int, relays: int, layers: int) -> tuple[AccessPoint, ...]:
    """On random relays. The lower two fifths of the layers are asked for less often than the others."""
    weights = np.minimum(np.arange(1, layers + 1) / layers, 0.6) + 0.05
    asks = random.choice(np.arange(1, layers + 1), count, p=weights / weights.sum()).tolist()
    homes = random.integers(relays, size=count).tolist()
    return tuple(AccessPoint(f"ap{number}", homes[number], asks[number]) for number in range(count))
