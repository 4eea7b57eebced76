"""What the access points ask for, added up by layer and relay."""

from weakref import WeakKeyDictionary

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Ladder
from lanterncast.model.score import Shortfall, rate_table, shortfall
from lanterncast.planner.graphs import Ints

_homes: WeakKeyDictionary[Mesh, Ints] = WeakKeyDictionary()


def asking(mesh: Mesh, conditions: Conditions, weights: tuple[int, ...] | None = None) -> Ints:
    """By layer (from 0) and relay: the access points that ask for it or more, or their total weight."""
    if mesh not in _homes:
        _homes[mesh] = np.array([point.relay for point in mesh.access_points], np.int64)
    top, size = len(mesh.layers), len(mesh.relays)
    asks = np.fromiter(conditions.asks, np.int64, len(conditions.asks)).clip(0, top)
    counts = (
        np.bincount(asks * size + _homes[mesh], weights, (top + 1) * size).astype(np.int64).reshape(-1, size)
    )
    counts[:, list(conditions.dead_relays)] = 0
    for layer in range(top, 0, -1):
        counts[layer - 1] += counts[layer]
    return counts


def rank(mesh: Mesh, ladder: Ladder, received: Ints, *tables: Ints) -> tuple[Shortfall, ...]:
    """As `Score.rank`, for each table from `asking`: smaller is better."""
    hears, rates = (
        received[:, None] == np.arange(len(ladder) + 1),
        np.ravel(rate_table(mesh, ladder)).tolist(),
    )
    exactly = (-np.diff(table @ hears, axis=0, append=0) for table in tables)
    return tuple(shortfall(mesh, zip(rates, n.ravel().tolist(), strict=True)) for n in exactly)
