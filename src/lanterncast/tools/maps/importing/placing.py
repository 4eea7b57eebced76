"""Puts sites on the mesh's plane, whatever is wrong with their coordinates."""

import math

import numpy as np
from scipy.spatial import KDTree

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Origin
from lanterncast.tools.maps.earth import Points, in_space, to_metres
from lanterncast.tools.maps.importing.survey import UNREADABLE, Position, Roof, Survey

NEAR_M = 50_000
"""No site this near the middle of the others is far-off."""
FARTHEST_M = 1_000_000
COMPANY_M = 5_000
"""A distant site with another this near it is a village, and no mistake."""
ANTARCTIC_LAT = -60
RING_M = 300
UTM_EASTINGS_M = (100_000, 900_000)
STRETCHED_M = 2_000_000
"""From this far north or south, Web Mercator is wrong by over 5%."""


def place(survey: Survey, roofs: dict[int, Roof], *, swap: bool) -> tuple[dict[int, Position], Origin | None]:
    """Metres east and north of the origin, for each site whose own position can be believed."""
    given = {site: roof.position for site, roof in roofs.items() if roof.position}
    if len(units := {roofs[site].unit != "degrees" for site in given}) > 1:
        raise UserError("some sites have x and y, and others latitude and longitude; use one or the other")
    if UNREADABLE in survey.notes and len(unread := survey.notes[UNREADABLE].items) > len(given):
        raise UserError(f"{unread[0]}: this position, like most, is not two numbers such as 52.52 and 13.405")
    if not given:
        return {}, None
    points = np.array(list(given.values()))[:, :: -1 if swap else 1]
    if units == {True}:
        is_stated = all(roofs[site].unit == "metres" for site in given)
        if is_stated or not _look_like_degrees(points):
            if not is_stated:
                _presume_metres(survey, points, roofs[next(iter(given))].where)
            return dict(zip(given, map(tuple, points.tolist()), strict=True)), None
        survey.note("assumed", "x and y are longitude and latitude, being too close together for metres")
    sites, ids = np.array(list(given)), np.array([roofs[site].id for site in given], dtype=object)
    unset = ~points.any(axis=1)
    if unset.any():
        survey.note("dropped", "Positions of 0, 0, which maps use for none", *ids[unset])
    if unset.all():
        return {}, None
    points, believed = _corrected(survey, points[~unset], ids[~unset], may_swap_all=not swap)
    lon, lat = points[believed][_middle(points[believed])].round(4).tolist()
    metres = to_metres(points[believed], Origin(lat, lon)).round(1).tolist()
    return dict(zip(sites[~unset][believed].tolist(), map(tuple, metres), strict=True)), Origin(lat, lon)


def sketch(roots: list[int], neighbours: list[list[int]]) -> dict[int, Position]:
    """For a file with no positions: each root's part in rings around it, and the parts in rows."""
    parts = [_rings(root, neighbours) for root in roots]
    radii_m = [max(math.hypot(*position) for position in part.values()) + RING_M / 2 for part in parts]
    row_m = 3 * math.hypot(*radii_m)
    places: dict[int, Position] = {}
    left_m = top_m = height_m = 0.0
    for radius_m, part in sorted(zip(radii_m, parts, strict=True), key=lambda pair: -pair[0]):
        if left_m + 2 * radius_m > row_m:
            left_m, top_m, height_m = 0, top_m - height_m, 0
        for site, (x, y) in part.items():
            places[site] = round(left_m + radius_m + x, 1), round(top_m - radius_m + y, 1)
        left_m, height_m = left_m + 2 * radius_m, max(height_m, 2 * radius_m)
    return places


def _rings(root: int, neighbours: list[list[int]]) -> dict[int, Position]:
    """A ring for each hop from the root, and for each branch a wedge as wide as it has leaves."""
    order, children = [root], {root: list[int]()}
    for site in order:
        children[site] = [other for other in neighbours[site] if other not in children]
        children.update((child, []) for child in children[site])
        order += children[site]
    leaves: dict[int, int] = {}
    for site in reversed(order):
        leaves[site] = sum(leaves[child] for child in children[site]) or 1
    wedges, places = {root: (0, 0)}, {}
    for site in order:
        hops, start = wedges[site]
        angle = math.tau * (start + leaves[site] / 2) / leaves[root]
        places[site] = hops * RING_M * math.cos(angle), hops * RING_M * math.sin(angle)
        for child in children[site]:
            wedges[child], start = (hops + 1, start), start + leaves[child]
    return places


def _presume_metres(survey: Survey, points: Points, where: str) -> None:
    """Coordinates far from 0 are on some projection, and the web maps' one stretches distances."""
    x, y = np.median(points, axis=0).tolist()
    if abs(y) > STRETCHED_M and not UTM_EASTINGS_M[0] <= x <= UTM_EASTINGS_M[1]:
        raise UserError(
            f"{where}: x and y near {x:.0f} and {y:.0f} could be Web Mercator, whose metres are not true;"
            " give --units mercator, --units m or --units ft"
        )
    doubt = ", though this far out they may be feet or Mercator" * (math.hypot(x, y) > UTM_EASTINGS_M[0])
    survey.note("assumed", f"x and y are metres{doubt} (--units)")


def _look_like_degrees(points: Points) -> bool:
    typical = np.median(np.abs(points - np.median(points, axis=0)), axis=0)
    return bool(np.median(np.abs(points)) <= 180 and typical.max() < 1 and (points != points.round(1)).any())


def _valid(points: Points) -> np.ndarray:
    return np.asarray((np.abs(points) <= (180, 90)).all(axis=1))


def _middle(points: Points) -> int:
    space = in_space(points)
    return int(np.linalg.norm(space - np.median(space, axis=0), axis=1).argmin())


def _corrected(
    survey: Survey, points: Points, ids: np.ndarray, *, may_swap_all: bool
) -> tuple[Points, np.ndarray]:
    """The coordinates with swaps undone, and which of them to believe."""

    def habitable(candidates: Points) -> int:
        return int((_valid(candidates) & (candidates[:, 1] > ANTARCTIC_LAT)).sum())

    if may_swap_all and habitable(points) < len(points) / 2 <= habitable(points[:, ::-1]):
        survey.note("changed", "Latitude and longitude swapped throughout: as given, they are no city's")
        points = points[:, ::-1]
    valid = _valid(points)
    if 2 * valid.sum() < len(points):
        raise UserError("most positions are not degrees of latitude and longitude; save the map as WGS 84")
    middle = in_space(points[valid])[_middle(points[valid])]

    def away_m(candidates: Points) -> Points:
        return np.where(_valid(candidates), np.linalg.norm(in_space(candidates) - middle, axis=1), np.inf)

    limit_m = np.clip(10 * np.quantile(away_m(points), 0.5, method="lower"), NEAR_M, FARTHEST_M)
    swapped = (away_m(points) > limit_m) & (away_m(points[:, ::-1]) <= limit_m)
    if swapped.any():
        survey.note(
            "changed", "Latitude and longitude swapped, which puts them among the others", *ids[swapped]
        )
        points = np.where(swapped[:, None], points[:, ::-1], points)
    company_m = KDTree(in_space(np.unique(points, axis=0))).query(in_space(points), k=[2])[0][:, 0]
    believed = away_m(points) <= np.where(company_m <= COMPANY_M, FARTHEST_M, limit_m)
    if not believed.all():
        text = f"Positions that are not on Earth, or stray over {limit_m / 1000:.0f} km from the others"
        survey.note("dropped", text, *ids[~believed])
    return points, believed
