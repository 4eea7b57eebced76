"""Sharing a group's relays among the processes that serve their viewers."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing
from functools import partial

from lanterncast.machines.servers import Server
from lanterncast.model.mesh import Mesh
from lanterncast.net.config import Address, Cluster
from lanterncast.net.connections import bind
from lanterncast.relay.viewers.vault import Vault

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
    async def serve(relays: Sequence[int], vault: Vault, on_full: Callable[[int], None]) -> None:
        from lanterncast.relay.viewers.process import Post, run_viewers

        posts = [
            Post(
                addresses[relay],
                [mesh.access_points[point].id for point in mesh.access_points_at[relay]],
                cluster.front,
                partial(on_full, position),
            )
            for position, relay in enumerate(relays)
        ]
        await run_viewers(posts, mesh.layers, cluster.secret, vault)

    servers = math.ceil(len(addresses) / RELAYS_PER_SERVER)
    for first in range(servers):
        share, vault = list(addresses)[first::servers], held.enter_context(closing(Vault()))
        yield Server(partial(serve, share, vault), share, vault.ends)
