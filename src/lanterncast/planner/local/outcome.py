"""What a valid plan gives each relay, as `model.score` would say, but from its table and so much sooner."""

from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import FORWARD_SLOTS, Conditions, Plan, ladder_of
from lanterncast.model.score import Shortfall, unusable_links
from lanterncast.planner.demand import asking, rank
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.reach import flood
from lanterncast.planner.local.table import links_of, table_of, without
from lanterncast.planner.local.tree import walk_down


class Outcome(NamedTuple):
    received: Ints
    """The layers that reach each relay down the tree."""
    heard: Ints
    """Those that reach it from any neighbour."""
    used: Ints
    """Those of them that its access points ask for."""
    rates: Shortfall
    floor_mbps: float


def outcome(mesh: Mesh, plan: Plan, conditions: Conditions) -> Outcome:
    table, top, every = table_of(mesh, plan.rows), len(mesh.layers), links_of(mesh)
    up, usable = without(every, conditions.down_links), without(every, unusable_links(conditions))
    received, clear = (walk_down(links, table.parent, table.level, top)[0] for links in (up, usable))
    forwards = np.ones_like(received)
    forwards[list(conditions.drained | conditions.dead_relays)] = 0
    asked, heard = asking(mesh, conditions), flood(up, table.level, top)
    reachable = asked * flood(usable, forwards, 1)
    (rates,) = rank(mesh, ladder_of(mesh, plan), np.maximum(clear, received > 0), reachable)
    floor_mbps = -rates[0][0] if rates else mesh.layers[-1].mbps * bool(reachable.any())
    return Outcome(received, heard, np.minimum(heard, np.count_nonzero(asked[1:], axis=0)), rates, floor_mbps)


def base_wraps(mesh: Mesh, plan: Plan, conditions: Conditions) -> int:
    table, up = table_of(mesh, plan.rows), without(links_of(mesh), conditions.down_links)
    parent, first = table.parent, (table.air.layer == 1).argmax(axis=1)
    depth = walk_down(up, parent, table.level, len(mesh.layers))[1]
    wraps = ((first < first[parent] + FORWARD_SLOTS) & (depth * table.level > 0)).astype(np.int64)
    for hops in range(1, depth.max() + 1):
        wraps[depth == hops] += wraps[parent[depth == hops]]
    return int(wraps.max())
