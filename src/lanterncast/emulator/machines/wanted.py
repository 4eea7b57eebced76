"""Which roofs and links should be on. The conductor, its deputies and the simulator all go by this.

Invariant: a roof or link is taken down only once a plan runs that was made without it, and a new roof is
switched on only once a plan has been on the air that was made with it.
"""

from typing import NamedTuple

from lanterncast.model.lineage import newcomers
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.standing_orders import StandingOrders


class Wanted(NamedTuple):
    running: frozenset[int]
    """The roofs that should run. One that is neither here nor `stopped` is left as it is."""
    uncounted: frozenset[int]
    """The gateways among them that must not be put back until the others count them (`messages.tenure`)."""
    removed: frozenset[int]
    """The roofs that no plan to come will use."""
    stopped: frozenset[int]
    cut: frozenset[Link]


def wanted(stored: StandingOrders, newest: Mesh, *, is_aired: bool, aired_revisions: int) -> Wanted:
    """`newest` is the last mesh that was applied, which the store may not have yet.

    The last two say whether the stored mesh has been on the air, and how many revisions have.
    """
    mesh = stored.mesh_in(newest)
    old_path = stored.goal_in(newest).retired - mesh.retired
    unborn = (relay for _, added in list(newcomers(newest))[aired_revisions:] for relay in added)
    running = frozenset(range(len(newest.relays))).difference(newest.retired - old_path, unborn)
    counted = set(mesh.gateways) - mesh.retired if is_aired else set()
    removed = mesh.retired & newest.retired
    return Wanted(
        running,
        running.intersection(newest.gateways) - counted,
        removed,
        removed if is_aired else frozenset(),
        mesh.retired_links & newest.retired_links if is_aired else frozenset(),
    )
