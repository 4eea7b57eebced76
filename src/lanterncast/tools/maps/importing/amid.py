"""Puts the sites that have no position amid those that they link to, of which some may be misplaced."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import fmean, median

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from lanterncast.model.mesh import Link
from lanterncast.tools.maps.importing.survey import Position, Survey

HORIZON_M = 25_000
"""How far two roofs of 10 m can see each other."""
_SWEEPS = 10

Places = dict[int, Position]


def place_among_neighbours(
    survey: Survey, places: Places, neighbours: list[list[int]], groups: Iterable[list[int]]
) -> None:
    """Adds each site that radio links lead to. A group is sites with no position that links join."""
    given, guessed = KDTree(list(places.values())), Places()
    for group in groups:
        if anchors := [other for site in group for other in neighbours[site] if other in places]:
            believed = {site: places[site] for site in _largest_crowd(anchors, places, given)}
            guessed |= _spread(believed, set(group), neighbours)
    places |= guessed
    for _ in range(_SWEEPS):
        if not [site for site in guessed if _join_the_most(site, places, neighbours[site])]:
            break
    if names := [survey.roofs[site].id for site in sorted(guessed)]:
        survey.note("assumed", "Sites with no usable position stand amid most that they link to", *names)


def note_links_too_long(survey: Survey, places: Places, links: Iterable[Link]) -> None:
    """They stay, since a map's positions are wrong far more often than its links."""
    text = f"Links of over {HORIZON_M // 1000} km, which no radio could span between roofs, stay; check"
    lengths = ((math.dist(places[a], places[b]), a, b) for a, b in links if a in places)
    for length_m, a, b in sorted((each for each in lengths if each[0] > HORIZON_M), reverse=True):
        label = f"{survey.roofs[a].id} to {survey.roofs[b].id} ({length_m / 1000:.0f} km)"
        survey.note("assumed", f"{text} their sites' positions", label)


def _largest_crowd(anchors: list[int], places: Places, given: KDTree) -> list[int]:
    """A horizon parts one crowd from the next. Of two with as many links, the one with more sites about."""
    points = np.array([places[site] for site in anchors])
    if np.hypot(*np.ptp(points, axis=0)) <= HORIZON_M:
        return anchors
    spots, spot_of = np.unique(points.round(-3), axis=0, return_inverse=True)
    near = KDTree(spots).query_pairs(HORIZON_M, output_type="ndarray").T
    joined = sparse.coo_array((np.ones(near.shape[1]), tuple(near)), shape=(len(spots),) * 2)
    crowd_of = connected_components(joined, directed=False)[1][spot_of.ravel()].tolist()
    links, point_in = Counter(crowd_of), dict(zip(crowd_of, points, strict=True))
    best = max(
        links, key=lambda crowd: (links[crowd], len(given.query_ball_point(point_in[crowd], HORIZON_M)))
    )
    return [site for site, crowd in zip(anchors, crowd_of, strict=True) if crowd == best]


def _spread(anchors: Places, group: set[int], neighbours: list[list[int]]) -> Places:
    """Outward from the anchors, each at the mean of its neighbours that are placed before it."""
    known, newest = dict(anchors), {site for site in group if anchors.keys() & neighbours[site]}
    while newest:
        known |= {site: _mean([known[n] for n in neighbours[site] if n in known]) for site in newest}
        newest = {n for site in newest for n in neighbours[site] if n in group and n not in known}
    return {site: known[site] for site in sorted(group)}


def _mean(points: list[Position]) -> Position:
    x, y = (round(fmean(axis), 1) for axis in zip(*points, strict=True))
    return x, y


def _join_the_most(site: int, places: Places, neighbours: list[int]) -> bool:
    """Moves it to its most central neighbour if that shortens its links, as where a few lie far off."""
    around = [places[other] for other in neighbours]
    middle = [median(axis) for axis in zip(*around, strict=True)]
    central = min(around, key=lambda point: math.dist(point, middle))
    is_shorter = sum(math.dist(places[site], point) - math.dist(central, point) for point in around) > 1
    if is_shorter:
        places[site] = central
    return is_shorter
