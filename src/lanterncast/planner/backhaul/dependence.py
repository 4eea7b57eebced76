"""Who depends on whom where there is backhaul. A plan sends on it one way, so dominators do not tell."""

import numpy as np
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import all_unusable
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.reach import Links, flood


def usable_paths(mesh: Mesh) -> Links:
    """The usable links of both kinds."""
    pairs = {*mesh.links, *(each.name for each in mesh.backhaul)} - all_unusable(mesh, Conditions.of(mesh))
    return _links(mesh, [way for pair in pairs for way in (pair, pair[::-1])], len(mesh.relays))


def losses_by_each(mesh: Mesh, plan: Plan, gets: Ints) -> tuple[Ints, Ints]:
    """For each relay's death, the others' access points that would lose each layer, and any layer.

    `gets` counts them by their layers and their relay. Each sender's radio and each of its backhaul links is
    a node of its own, so that one flood follows both, and it is run once without each sender.
    """
    poor, top, size = all_unusable(mesh, Conditions.of(mesh)), len(mesh.layers), len(mesh.relays)
    on_air = set(mesh.links) - poor
    ways = [(relay, size + relay) for relay in range(size)]
    ways += [(size + a, b) for pair in on_air for a, b in (pair, pair[::-1])]
    levels = [top] * size + [len(row.slots) for row in plan.rows]
    for relay, row in enumerate(plan.rows):
        for far_end, layers in row.backhaul:
            if mesh.backhaul_at[relay][far_end].name not in poor:
                ways += [(relay, len(levels)), (len(levels), far_end)]
                levels.append(layers)
    links, level = _links(mesh, ways, len(levels)), np.array(levels)
    before, at_least = flood(links, level, top)[:size], np.cumsum(gets[::-1], axis=0)[::-1][1:]
    losing, hurt = np.zeros((top, size), np.int64), np.zeros(size, np.int64)
    for relay in (relay for relay, row in enumerate(plan.rows) if row.most_layers):
        level[relay] = 0
        after, level[relay] = flood(links, level, top)[:size], top
        struck = np.flatnonzero(after < before)
        lost = at_least[:, struck] * (np.arange(top)[:, None] >= after[struck])
        losing[:, relay], hurt[relay] = lost.sum(axis=1), lost.max(axis=0).sum()
    return losing, hurt


def _links(mesh: Mesh, ways: list[tuple[int, int]], size: int) -> Links:
    ends = np.array(ways, np.int64).reshape(-1, 2).T
    graph = sparse.csr_array((np.ones(len(ways)), tuple(ends)), shape=(size, size))
    return Links(
        graph.indptr.astype(np.int64), graph.indices.astype(np.int64), np.array(mesh.gateways, np.int64)
    )
