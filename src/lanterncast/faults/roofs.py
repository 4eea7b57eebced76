"""Where the roofs that `apply` adds are run, and what their machines must be told.

Invariant: a roof's group and its viewers' port follow from the cluster file and the revisions alone. So they
outlast any restart, though no machine's folder changes.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from lanterncast.controller.installation import install
from lanterncast.faults.desk import Desk
from lanterncast.faults.nodes import Node
from lanterncast.machines.keeper_messages import Added
from lanterncast.machines.roles import Role
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import handed_down
from lanterncast.model.mesh import Mesh
from lanterncast.model.world import World
from lanterncast.net.config import Cluster


class Roofs:
    def __init__(self, cluster: Cluster, world: World, desk: Desk) -> None:
        self.port_of: Callable[[int], int] = cluster.added_port
        """For the first roof that is added, the second, and so on. 0 if none is left."""
        self.viewer_ports: dict[int, dict[int, int]] = defaultdict(dict)
        """By group and relay."""
        self._world, self._desk = world, desk
        self._groups = [cluster.group_of(relay) for relay in range(len(world.mesh.relays))]
        """The founders'."""
        self._sites: dict[int, bytes] = {}
        world.admit = self._admit

    def place(self, first: int) -> list[Node]:
        """The world's relays from this one on. Each stays dead until it is ordered to start."""
        nodes = []
        for relay, group in enumerate(handed_down(self._world.mesh, self._groups)[first:], first):
            self.viewer_ports[group][relay] = self.port_of(relay - len(self._groups))
            nodes.append(node := Node(Role("relays", group), relay, killed=True))
            node.end_life()
        return nodes

    def news_for(self, keeper: Role, starting: Iterable[int] | None = None) -> list[Added]:
        """What a keeper needs before it starts these nodes, or without them, when it has just joined."""
        if keeper.kind != "relays" or keeper.number not in self.viewer_ports:
            return []
        mesh, ports = self._world.mesh, self.viewer_ports[keeper.number]
        new = [relay for relay in starting or () if relay in ports and relay not in self._sites]
        self._sites |= {relay: install(mesh).site(relay, self._desk.birth_of(relay)).pack() for relay in new}
        return [Added(mesh.revisions, dict(self._sites), dict(ports))] if new or starting is None else []

    def _admit(self, mesh: Mesh) -> Mesh:
        for relay in range(len(self._world.mesh.relays), len(mesh.relays)):
            if not self.port_of(relay - len(self._groups)):
                raise UserError(f"no port is left for the viewers of relay {mesh.relays[relay].id!r}")
        return install(self._world.mesh).admit(mesh)
