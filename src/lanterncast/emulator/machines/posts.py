"""Sharing a group's relays among the processes that serve their viewers."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from lanterncast.emulator.machines.keeper_messages import Posts
from lanterncast.emulator.machines.servers import Server
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.relay.viewers.socket_store import SocketStore
from lanterncast.protocol.messages.signing import public_key, video_key
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import bind
from lanterncast.protocol.net.ledger import Ledger
from lanterncast.protocol.net.restart_memory import RestartMemory

RELAYS_PER_SERVER = 40
"""More share the work of making WebM. Fewer use more cores for a large crowd."""


def viewer_addresses(cluster: Cluster, mesh: Mesh, group: int, held: ExitStack) -> dict[int, Address]:
    """By relay. A port that is left to the system is chosen here, and `held`."""
    place, addresses = cluster.groups[group], {}
    for relay in cluster.relays_of(group, len(mesh.relays)):
        port = cluster.relays[mesh.relays[relay].id].viewer_port
        port = port or held.enter_context(bind(Address(place.viewer_host, 0))).getsockname()[1]
        addresses[relay] = Address(place.viewer_host, port)
    return addresses


def viewer_servers(
    cluster: Cluster, mesh: Mesh, addresses: Mapping[int, Address], held: ExitStack
) -> Iterator[Server]:
    async def serve(relays: Sequence[int], socket_store: SocketStore, on_full: Callable[[int], None]) -> None:
        from lanterncast.nodes.relay.viewers.process import Post, run_viewers

        posts = [
            Post(
                addresses[relay],
                [mesh.access_points[p].id for at in mesh.access_points_at[relay : relay + 1] for p in at],
                cluster.front,
                partial(on_full, position),
            )
            for position, relay in enumerate(relays)
        ]
        key = public_key(video_key(b"", cluster.secret))
        await run_viewers(posts, mesh.layers, cluster.secret, key, socket_store, cluster.settings.signage)

    servers = math.ceil(len(addresses) / RELAYS_PER_SERVER)
    for first in range(servers):
        share, socket_store = list(addresses)[first::servers], held.enter_context(closing(SocketStore()))
        yield Server(partial(serve, share, socket_store), share, socket_store.ends, socket_store.end_show)


class AddedServers:
    """Roofs that `apply` adds get servers of their own, so that no viewer of another is disturbed.

    Their relays tell them their access points.
    """

    def __init__(
        self, cluster: Cluster, mesh: Mesh, groups: Sequence[int], held: ExitStack, file: Path | None = None
    ) -> None:
        self._kept = RestartMemory[tuple[str, Posts]](tuple[str, Posts], file)
        self._cluster, self._mesh, self._groups, self._held = cluster, mesh, groups, held
        self._batches: list[tuple[dict[int, Address], list[str], ExitStack]] = []
        """Those of one `apply`: their relays, their names and their vaults."""

    def recall(self) -> Posts | None:
        """Those from before a reboot."""
        kept = self._kept.load()
        return kept[1] if kept and kept[0] == self._cluster.agreement(self._mesh) else None

    def with_a_deputys(self, ledger: Ledger, posts: Posts | None) -> Posts | None:
        """None if it adds nothing. It takes nothing away, since it may have been deposed."""
        if not (works := ledger.works) or works.show.agreement != self._cluster.agreement(self._mesh):
            return None
        old = {group: posts.viewer_ports.get(group, {}) if posts else {} for group in self._groups}
        new = {
            group: ports
            | {r: at for r, at in works.viewer_ports.get(group, {}).items() if r not in works.off}
            for group, ports in old.items()
        }
        return Posts(new) if new != old else None

    def __call__(self, posts: Posts) -> Iterator[tuple[str, Server]]:
        self._kept.save((self._cluster.agreement(self._mesh), posts))
        for group in self._groups:
            host, ports = self._cluster.groups[group].viewer_host, posts.viewer_ports.get(group, {})
            served = {at for addresses, *_ in self._batches for at in addresses.values()}
            if new := {r: at for r, port in ports.items() if (at := Address(host, port)) not in served}:
                vaults = self._held.enter_context(ExitStack())
                names = (f"viewers:{group}+{relay - len(self._mesh.relays)}" for relay in new)
                servers = dict(
                    zip(names, viewer_servers(self._cluster, self._mesh, new, vaults), strict=False)
                )
                self._batches.append((new, list(servers), vaults))
                yield from servers.items()

    def take_spent(self, posts: Posts) -> Iterator[str]:
        """The names of those whose roofs have all been removed. Their ports close once they have ended."""
        posted = {relay for ports in posts.viewer_ports.values() for relay in ports}
        for batch in [batch for batch in self._batches if posted.isdisjoint(batch[0])]:
            self._batches.remove(batch)
            _, names, vaults = batch
            vaults.close()
            yield from names
