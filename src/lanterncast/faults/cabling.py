"""Which roofs have a cable while `apply` moves one, and whether an old one is still needed.

Invariant: the cables change all at once, to those of a mesh that is stored. The desk says when.
"""

from collections.abc import Callable, Set

from lanterncast.model.lineage import Recabling, installed_gateways
from lanterncast.model.mesh import Mesh
from lanterncast.model.world import World


class Cabling:
    def __init__(self) -> None:
        self.recabling = Recabling()
        self.mesh: Mesh | None = None
        """What the air is to be told, and the last mesh for which that was settled."""
        self.unconnected: Callable[[], set[int]] = set
        """The gateways that no head-end reaches, even if the record shows no cut."""
        self._unfed_goal: Mesh | None = None

    def settle(self, mesh: Mesh, epoch: int, *, has_joined: bool) -> None:
        """One that has joined a show cannot know what its predecessor left undone."""
        self.mesh = mesh
        relays = installed_gateways(mesh).symmetric_difference(mesh.gateways) - mesh.retired
        if relays != self.recabling.relays or (has_joined and len(mesh.gateways_ever) > 1):
            self.recabling = Recabling(epoch, relays)

    def started(self, mesh: Mesh, waiting: Set[int]) -> frozenset[int]:
        """Those of its gateways that have their cables, and are not `waiting` to be switched on."""
        return self.recabling.plugged_in(mesh).intersection(mesh.gateways) - mesh.retired - waiting

    def needs_an_old_cable(self, world: World, bridge: Mesh, goal: Mesh, waiting: Set[int]) -> bool:
        """Whether the old path is all that feeds somebody, since a gateway that is to do so cannot yet."""
        unfed = self.unconnected() | world.down_relays() | world.unfed_gateways()
        if unfed.intersection(goal.gateways) <= goal.retired:
            return False
        if self._unfed_goal is goal:  # A failure of the old one, or of the head-end, has not mended that.
            return True
        now, then, hoped = (
            mesh.hops(mesh.retired_links, mesh.retired, without, world.drained_by_order).keys()
            for mesh, without in ((bridge, unfed), (goal, unfed), (goal, set()))
        )
        is_needed = any(goal.access_points_at[relay] for relay in (now & hoped) - then)
        if is_needed and self.started(goal, waiting).union(goal.retired).issuperset(goal.gateways):
            self._unfed_goal = goal
        return is_needed
