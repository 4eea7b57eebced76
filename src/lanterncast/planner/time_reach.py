"""How far the gateways' time gets through a plan's senders.

A relay sends only while the bound on its clock's error is within half the guard. Each hop adds the noise of
reading the sender's packets, in quadrature, and more packets a frame average it down. The constants are
fitted to simulated rows of relays with guards of 0.2 to 4 microseconds, which they match within `MISFIT`.
"""

import math

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.backhaul.ports import timekeepers
from lanterncast.planner.graphs import Floats
from lanterncast.planner.local.table import links_of, without

ONE_READING_GUARD_US = 0.8
"""The guard that the noise of one packet uses up."""
READINGS_PER_SLOT = 0.7
MISFIT = 1.3
"""In hops, either way."""


def guard_shares(mesh: Mesh, plan: Plan, conditions: Conditions) -> Floats:
    """For each sender, its hops as a share of those that the time can cross. 0 for other relays."""
    slots = np.array([sum(map(len, row.slots)) for row in plan.rows])
    start, to, _ = without(links_of(mesh), conditions.down_links)
    noise = np.repeat(np.where(slots > 0, 1 / (1 + READINGS_PER_SLOT * slots), np.inf), np.diff(start))
    graph = sparse.csr_array((noise, to, start), shape=(len(slots),) * 2)
    summed = (
        dijkstra(graph, indices=timekeepers(mesh), min_only=True)
        / (mesh.radio.guard_us / ONE_READING_GUARD_US) ** 2
    )
    return np.where((slots > 0) & (summed < np.inf), summed, 0)


def guard_warning(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> str | None:
    """If some sender may never know the time well enough to send."""
    shares = guard_shares(mesh, plan, conditions or Conditions.of(mesh))
    if (most := float(shares.max())) * MISFIT <= 1:
        return None
    guard_us = mesh.radio.guard_us
    return (
        f"With guard_us {guard_us:g}, relay {mesh.relays[int(shares.argmax())].id!r} "
        f"{'is' if most > MISFIT else 'may be'} too far from a gateway to keep time, and then passes on no "
        f"video. A guard of {math.ceil(10 * guard_us * math.sqrt(most * MISFIT)) / 10:g} microseconds, or a "
        "gateway near it, would cure that."
    )
