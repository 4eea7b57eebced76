"""The keeper of each role: a group of relays, a controller or a head-end.

Each keeper imports only what it needs, once it has been forked: what the relays' keeper imports is mapped
into every relay.
"""

import math
import socket
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path

from lanterncast.emulator.machines.briefing import Briefing
from lanterncast.emulator.machines.heartbeat import keep_heartbeat
from lanterncast.emulator.machines.keeper import Keeper
from lanterncast.emulator.machines.keeper_messages import Added, Welcome
from lanterncast.emulator.machines.misconfiguring import misconfigured
from lanterncast.emulator.machines.naps import has_long_naps
from lanterncast.emulator.machines.priority import go_first
from lanterncast.emulator.machines.rehousing import as_installed, rehoused
from lanterncast.model.errors import Unavailable, UserError
from lanterncast.model.lineage import revised
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Disk
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.head_end.frozen_sources import FrozenSources
from lanterncast.nodes.hosting.roles import Role, with_encoding
from lanterncast.nodes.relay.compiled import shell_class
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END
from lanterncast.protocol.messages.cadence import feed_every_frames
from lanterncast.protocol.messages.site import SiteConfig
from lanterncast.protocol.net.cables import BulkSender
from lanterncast.protocol.net.clocks import HubTime
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import claim, listens_at, prepare_near
from lanterncast.protocol.net.ledger import Works
from lanterncast.protocol.net.processes import first_of, run_loop
from lanterncast.protocol.net.reporting import Housed
from lanterncast.protocol.net.ticks import LastTick
from lanterncast.protocol.net.watermark import Watermark, handed_on
from lanterncast.system.bare_fork import bare_fork
from lanterncast.system.garbage import fill_heap_holes, release_free_memory
from lanterncast.system.hosts import EVERY_HOST


async def run_keeper(
    cluster: Cluster,
    mesh: Mesh,
    role: Role,
    state_dir: Path,
    briefing: Briefing | None = None,
    *,
    apart: bool = False,
) -> None:
    """`apart`: some controller is another launcher's, so the next start may have to do without it."""
    if role.kind == "controller":
        with closing((controller := _ControllerKeeper(cluster, mesh, role, state_dir)).folder):
            await controller.run(briefing)
    else:
        keeper = _HeadEndKeeper(cluster, mesh, role, state_dir, watermark := Watermark())
        with handed_on(watermark, cluster, str(role), leave=apart):  # While the keeper has its claim.
            await keeper.run(briefing)


async def run_relays(
    cluster: Cluster, mesh: Mesh, role: Role, viewers_at: Mapping[int, Address], briefing: Briefing
) -> None:
    keeper = _RelayKeeper(cluster, mesh, role, viewers_at)
    await first_of(keeper.run(briefing), keep_heartbeat(cluster, role.number, keeper.stopped))


class _RelayKeeper(Keeper):
    def __init__(self, cluster: Cluster, mesh: Mesh, role: Role, viewers_at: Mapping[int, Address]) -> None:
        from lanterncast.nodes.relay.process import RelayProcess

        relays = role.nodes(cluster, mesh)
        super().__init__(cluster, mesh, str(role), relays, bare_fork)
        self._process = RelayProcess
        self._group, self._place = role.number, cluster.groups[role.number]
        self._hops, self._long_naps = mesh.hops(), has_long_naps(mesh)
        self._wanted_at: dict[int, float] = {}
        """When each relay was last to be started."""
        self._viewers_at = dict(viewers_at)
        self._grown, self._sites = mesh, dict[int, bytes]()
        self.viewer_ports = {relay: address.port for relay, address in viewers_at.items()}

    def title(self, node: int) -> str:
        return f"relay {self._grown.relays[node].id}"

    def add(self, added: Added) -> None:
        self._grown, self._sites = revised(self.mesh, added.revisions), self._sites | added.sites
        self._viewers_at |= {
            r: Address(self._place.viewer_host, port) for r, port in added.viewer_ports.items()
        }

    def news_in(
        self, orders: StandingOrders, works: Works, housed: Mapping[int, Housed]
    ) -> Iterator[Added | Housed]:
        mesh, ports = orders.settled_in(self.mesh), works.viewer_ports.get(self._group, {})
        if new := {
            relay: site for relay, site in works.issued.items() if relay in ports and relay not in self.issued
        }:
            yield Added(mesh.revisions, new, ports)
        for relay in (*self.viewer_ports, *ports) if works.is_current else ():
            if (now := rehoused(mesh, before := housed.get(relay) or as_installed(mesh, relay))) != before:
                yield now

    def switched_off(self, works: Works) -> frozenset[int]:
        return works.off.intersection(self._nodes)

    def check(self, welcome: Welcome) -> None:
        """A machine that serves on all its addresses can tell only by its name whether it is meant."""
        for told in welcome.groups[self._group : self._group + 1]:
            own, meant = self._place.viewer_host, told.viewer_host
            if own in EVERY_HOST or meant in EVERY_HOST:
                own, meant = self._place.host, told.host
            if not listens_at(Address(own, 0), Address(meant, 0)):
                raise UserError(
                    f"it would serve viewers on {own}, but the air has these relays on {meant}; "
                    "if they have moved, stop this command, or else copy the cluster's folder here again"
                )

    def in_starting_order(self, nodes: Iterable[int]) -> Iterable[int]:
        """Forks come one by one. No controller leads without a gateway, and the mesh lights up from there."""
        is_first = not self._wanted_at
        self._wanted_at |= (wanted := dict.fromkeys(nodes, time.monotonic()))
        # What is loaded or worked out before the forks is shared.
        shell_class(len(self.mesh.relays))
        for address in (self._place.shard, *(self._viewers_at[r] for r in wanted if r in self._viewers_at)):
            prepare_near(address, self.cluster.secret)
        release_free_memory()
        if is_first:
            fill_heap_holes()
        return sorted(wanted, key=lambda relay: self._hops.get(relay, math.inf))

    def main(self, node: int, life: int, welcome: Welcome, line: socket.socket) -> None:
        self._made(node, life, welcome)(line)

    def prepared(self, node: int, life: int, welcome: Welcome) -> Callable[[socket.socket], None]:
        """One that cannot be made tries again in its own process, so that nothing else crashes with it."""
        with suppress(Exception):
            return self._made(node, life, welcome)
        return super().prepared(node, life, welcome)

    def _made(self, node: int, life: int, welcome: Welcome) -> Callable[[socket.socket], None]:
        def site_of(relay: int) -> SiteConfig:
            is_founder = relay < len(welcome.sites)
            return SiteConfig.unpack(welcome.sites[relay] if is_founder else sites.get(relay, sites[node]))

        sites, mesh = self._sites, self._grown if node in self._sites else self.mesh
        site = misconfigured(mesh, node, site_of) if node in self.misconfigured else site_of(node)
        discipline, waited_s = self.cluster.settings.discipline, time.monotonic() - self._wanted_at[node]
        config = RelayConfig.of(
            mesh,
            site,
            delay_s=welcome.delay_s,
            discipline=discipline,
            long_naps=self._long_naps,
            waited_s=waited_s,
        )
        kind = shell_class(len(self.mesh.relays))
        return self._process(self.cluster, config, life, self._place, self._viewers_at[node], kind).run


class _HeadEndKeeper(Keeper):
    def __init__(
        self, cluster: Cluster, mesh: Mesh, role: Role, state_dir: Path, watermark: Watermark
    ) -> None:
        from lanterncast.nodes.head_end import launch
        from lanterncast.nodes.head_end import process as head_end

        cluster = with_encoding(cluster)
        super().__init__(cluster, mesh, str(role), role.nodes(cluster, mesh))
        self._run_head_end = head_end.run_head_end
        self._watermark, self._last_tick = watermark, LastTick()
        self._frozen = FrozenSources(state_dir / f"frozen-{role.number}")
        self._head_end_index, self._address = role.number, cluster.head_ends[role.number]
        self._claim = claim(self._address, cluster.secret, str(role))
        self.retiring_s = head_end.RETIRING_S * (len(cluster.head_ends) > 1)
        self._clip = launch.prepare(cluster, mesh, role.number, state_dir)
        self._new_bulk: Callable[[], BulkSender | None] = lambda: None
        if feed_every_frames(mesh) > 1:
            from lanterncast.emulator.machines import fan_out

            fan_out.load_code()
            self._new_bulk = fan_out.FanOut

    def title(self, node: int) -> str:
        return f"head-end {node}" if node else "head-end"

    def check(self, welcome: Welcome) -> None:
        if not listens_at(self._address, dialled := welcome.head_ends[self._head_end_index]):
            raise UserError(
                f"it would listen on {self._address}, but the gateways dial {dialled}; give this machine "
                "that name or address, or run `lanterncast setup` again and restart every machine"
            )

    def main(self, node: int, life: int, welcome: Welcome, line: socket.socket) -> None:
        go_first(self.mesh)
        hub = HubTime(self.cluster, HEAD_END, node, self._last_tick)
        run_loop(
            self._run_head_end(
                self.cluster,
                self.mesh,
                node,
                self._watermark,
                self._clip,
                hub,
                hub.filter,
                self._frozen,
                hub.pictures,
                bulk=self._new_bulk(),
            )
        )


class _ControllerKeeper(Keeper):
    def __init__(self, cluster: Cluster, mesh: Mesh, role: Role, state_dir: Path) -> None:
        from lanterncast.emulator.machines import disks
        from lanterncast.nodes.controller import process as controller
        from lanterncast.nodes.hosting.controller_folder import ControllerFolder

        super().__init__(cluster, mesh, str(role), role.nodes(cluster, mesh))
        self._run_controller, self._disks = controller.run_controller, disks
        self.folder = ControllerFolder(state_dir / f"controller-{role.number}")
        self._watermark = Watermark()
        with suppress(OSError, Unavailable):  # Each start tries again, and tells the conductor.
            self.check_disk("kept")

    def title(self, node: int) -> str:
        return f"controller {node}"

    def main(self, node: int, life: int, welcome: Welcome, line: socket.socket) -> None:
        go_first(self.mesh)
        hub, path = HubTime(self.cluster, CONTROLLER, node), self.folder.path
        run_loop(self._run_controller(self.cluster, self.mesh, node, path, self._watermark, hub, hub.filter))

    def check_disk(self, disk: Disk) -> None:
        self.folder.check(disk)

    def save_disk(self) -> None:
        self._disks.keep_copy(self.folder.path)

    def swap_disk(self, disk: Disk) -> None:
        self._disks.swap(self.folder.path, disk)
