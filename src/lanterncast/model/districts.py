"""The districts in which the air plays a city. A packet that crosses a border is heard in the next frame.

They follow from the mesh alone, so a seed gives the same record however many processes play it.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.lineage import founding, handed_down
from lanterncast.model.mesh import Mesh

DISTRICT_RELAYS = 500
"""At most. One core must play a district and wake its relays in under a frame. See journal/districts.md."""
CROWDED_DISTRICT_RELAYS = 320
"""In a city that needs more than two. Its relays crowd the machine's caches, so each radio costs more."""
_DIRECTIONS = (1, 0), (2, 1), (1, 1), (1, 2), (0, 1), (-1, 2), (-1, 1), (-2, 1)


@lru_cache(4)
def districts_of(mesh: Mesh) -> NDArray[np.int64]:
    """Each relay's, from 0. The city is halved, and its halves halved, until all are small enough."""
    if mesh.installed:
        return np.array(handed_down(mesh, districts_of(founding(mesh)).tolist()), np.int64)
    parts, crowded = [np.arange(len(mesh.relays))], min(DISTRICT_RELAYS, CROWDED_DISTRICT_RELAYS)
    while max(map(len, parts)) > (DISTRICT_RELAYS if len(parts) <= 2 else crowded):
        parts = [half for part in parts for half in _halves(mesh, part) if len(half)]
    homes = np.empty(len(mesh.relays), np.int64)
    for district, part in enumerate(parts):
        homes[part] = district
    return homes


def district_count(mesh: Mesh) -> int:
    return int(districts_of(mesh).max()) + 1


def districts_with(mesh: Mesh, relays: Sequence[int]) -> list[int]:
    """Those that hold any of these relays."""
    return sorted(set(districts_of(mesh)[list(relays)].tolist()))


def share_out(mesh: Mesh, groups: int) -> list[int]:
    """Each relay's group. Groups get whole districts, or if they are more, deal out one district's relays."""
    homes, count = districts_of(mesh), district_count(mesh)
    found = np.empty(len(homes), np.int64)
    for district in range(count):
        relays = np.flatnonzero(homes == district)
        first, end = district * groups // count, (district + 1) * groups // count
        found[relays] = first + np.arange(len(relays)) % max(end - first, 1)
    return list(np.unique(found, return_inverse=True)[1].tolist())  # None is left empty.


def _halves(mesh: Mesh, relays: NDArray[np.int64]) -> list[NDArray[np.int64]]:
    """On either side of the straight line that cuts the fewest links."""
    x, y = np.array([(mesh.relays[relay].x, mesh.relays[relay].y) for relay in relays]).T
    cuts = (np.array_split(relays[np.argsort(a * x + b * y, kind="stable")], 2) for a, b in _DIRECTIONS)
    return min(cuts, key=lambda cut: mesh.adjacency[cut[0]][:, cut[1]].nnz)
