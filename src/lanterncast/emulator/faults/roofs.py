"""Where the roofs that `apply` adds are run, and what their machines must be told.

Invariant: a roof's group and its viewers' port follow from the cluster file and the revisions alone. So they
outlast any restart, though no machine's folder changes.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import partial

from lanterncast.emulator.air.air_messages import Command, Cut, Grow, Loss, Rerate, Throttle
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.nodes import Node
from lanterncast.emulator.machines.keeper_messages import Added
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import handed_down
from lanterncast.model.mesh import Mesh, Way
from lanterncast.model.world import Action, World
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster


class Roofs:
    def __init__(self, cluster: Cluster, world: World, installer: Installer) -> None:
        self.port_of: Callable[[int, str], int] = lambda number, _: cluster.added_port(number)
        """For the first roof that is added, the second, and so on, with its id. 0 if none is left."""
        self.viewer_ports: dict[int, dict[int, int]] = defaultdict(dict)
        """By group and relay."""
        self._world, self._installer = world, installer
        self._install = partial(install, spares_masts=cluster.spares_masts)
        self._groups = [cluster.group_of(relay) for relay in range(len(world.mesh.relays))]
        """The founders'."""
        self.sites: dict[int, bytes] = {}
        """Those that have been issued."""
        self._grown = Grow((), ())
        world.admit = self._admit

    def place(self, first: int) -> list[Node]:
        """The world's relays from this one on. Each stays dead until it is ordered to start."""
        nodes = []
        for relay, group in enumerate(handed_down(self._world.mesh, self._groups)[first:], first):
            self.viewer_ports[group][relay] = self.port_of(
                relay - len(self._groups), self._world.mesh.relays[relay].id
            )
            nodes.append(node := Node(Role("relays", group), relay, killed=True))
            node.end_life()
        return nodes

    def why_they_cannot_start(self, mesh: Mesh, out_of_reach: Mapping[Role, str]) -> str | None:
        """The roofs that this mesh would add, or put back."""
        now, groups = self._world.mesh, handed_down(mesh, self._groups)
        coming = sorted(now.retired.union(range(len(now.relays), len(mesh.relays))) - mesh.retired)
        for role, why in out_of_reach.items():
            off = [mesh.relays[relay].id for relay in coming if groups[relay] == role.number]
            if off and role.kind in ("relays", "shard"):
                return f"{', '.join(off)} cannot be started, since {role} is out of reach ({why})"
        return None

    def news_for(self, keeper: Role, starting: Iterable[int] | None = None) -> list[Added]:
        """What a keeper needs before it starts these nodes, or without them, when it has just joined."""
        if keeper.kind != "relays" or keeper.number not in self.viewer_ports:
            return []
        mesh, ports = self._world.mesh, self.viewer_ports[keeper.number]
        is_news = self.issue(starting or ()) or starting is None
        return [Added(mesh.revisions, dict(self.sites), dict(ports))] if is_news else []

    def issue(self, relays: Iterable[int]) -> bool:
        """Returns whether any of them had yet to be given its site configuration."""
        mesh, new = self._world.mesh, [r for r in relays if r >= len(self._groups) and r not in self.sites]
        self.sites |= {
            relay: self._install(mesh).site(relay, self._installer.birth_of(relay)).pack() for relay in new
        }
        return bool(new)

    def growth(self) -> list[Command]:
        """What the air has yet to be told."""
        before, self._grown = (
            self._grown,
            Grow(self._world.mesh.revisions, self._installer.births, self._installer.recabling),
        )
        return [] if self._grown == before else [self._grown]

    def _admit(self, mesh: Mesh) -> Mesh:
        for relay in range(len(self._world.mesh.relays), len(mesh.relays)):
            if not self.port_of(relay - len(self._groups), mesh.relays[relay].id):
                raise UserError(f"no port is left for the viewers of relay {mesh.relays[relay].id!r}")
        return self._install(self._world.mesh).admit(mesh)


def on_the_links(action: Action) -> list[Command]:
    if action.do in ("cut", "mend"):
        return [Cut(action.links or (), action.do == "cut")]
    if action.mesh and action.mesh.backhaul:
        return [Rerate(action.mesh.standing_backhaul)]
    if action.do == "loss":
        return [Loss(action.rate, action.links, action.burst_ms, action.ways, action.backhaul_ways)]
    return [Throttle(action.links or (), action.mbps)] if action.do == "throttle" else []


def as_in_the_file(mesh: Mesh, since: Mesh | None = None) -> list[Command]:
    """Mends its links, or those that it has gained `since` an earlier mesh, and gives them its losses."""
    links, ways = mesh.links[len(since.links) if since else 0 :], defaultdict[float, list[Way]](list)
    backhaul, across = (
        mesh.backhaul[len(since.backhaul) if since else 0 :],
        defaultdict[float, list[Way]](list),
    )
    for each in backhaul:
        for way in (each.ends, each.ends[::-1]):
            across[each.loss_from(way[0])].append(way)
    names = tuple(each.name for each in backhaul)
    for way in (way for ends in links for way in (ends, ends[::-1])):
        ways[mesh.way_loss.get(way, 0)].append(way)
    return [
        Cut(links + names, False),
        *(Loss(rate, None, ways=tuple(some)) for rate, some in ways.items()),
        *(Loss(rate, None, backhaul_ways=tuple(some)) for rate, some in across.items()),
        *((Rerate(backhaul), Throttle(names, None)) if names else ()),
    ]
