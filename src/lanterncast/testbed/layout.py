"""Placing the roles: on this machine for `run`, or on several for `setup`."""

import math
import socket
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import count

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.net.config import (
    LOOPBACK,
    Address,
    Cluster,
    ControllerPlace,
    GroupPlace,
    Settings,
    new_secret,
)
from lanterncast.net.connections import bind, listen
from lanterncast.testbed.machine import passing_ports, usable_cores

DEFAULT_PORT = 8800
RELAYS_PER_SHARD = 125
CORES_PER_SHARD = 3
VIEWER_PORTS = range(20_000, 65_500)
PORTS_PER_CLAIM = 100


def shard_count(relays: int, cores: int) -> int:
    """Each shard repeats the physics, so more of them pay only while cores are left for their relays."""
    return max(1, min(math.ceil(relays / RELAYS_PER_SHARD), cores // CORES_PER_SHARD))


@contextmanager
def on_this_machine(
    mesh: Mesh, controllers: int, settings: Settings, host: str, port: int | None, shards: int | None = None
) -> Iterator[Cluster]:
    """Only the front and the viewers' sockets are on `host`. Other ports are free ones, and held."""
    with ExitStack() as held:

        def free() -> Address:
            return Address(*held.enter_context(bind(Address(LOOPBACK, 0))).getsockname())

        groups = min(shards or shard_count(len(mesh.relays), usable_cores()), len(mesh.relays))
        front = _front(host, port)
        held.enter_context(bind(front))  # or one of the relays may be given it as a free one
        first_viewer_port, size = (
            _claim_viewer_ports(front, len(mesh.relays) + groups, held),
            math.ceil(len(mesh.relays) / groups),
        )
        yield Cluster(
            front=front,
            hub=free(),
            conductor=free(),
            head_end=free(),
            controllers=tuple(
                ControllerPlace(LOOPBACK, free().port, free().port) for _ in range(controllers)
            ),
            groups=tuple(
                GroupPlace(free(), LOOPBACK, host, first_viewer_port and first_viewer_port + n * size)
                for n in range(groups)
            ),
            settings=settings,
            secret=new_secret(),
        )


def on_machines(
    mesh: Mesh,
    settings: Settings,
    *,
    air: str,
    head_end: str,
    controllers: Sequence[str],
    groups: Sequence[str],
    first_port: int,
) -> Cluster:
    """Ports run upward from `first_port`, and none is used twice, so any roles may share a machine."""
    if len(groups) > len(mesh.relays):
        raise UserError(f"{len(groups)} groups of relays are more than the mesh's {len(mesh.relays)} relays")
    ports = count(first_port)
    front, hub, conductor = (Address(air, next(ports)) for _ in range(3))
    source = Address(head_end, next(ports))
    members = tuple(ControllerPlace(host, next(ports), next(ports)) for host in controllers)
    shards = [Address(host, next(ports)) for host in groups]
    first_viewer_port, size = next(ports), math.ceil(len(mesh.relays) / len(groups))
    if first_viewer_port + size * len(groups) > 1 << 16:
        raise UserError(f"there are too few ports above {first_port} for {len(mesh.relays)} relays")
    places = tuple(
        GroupPlace(at, at.host, at.host, first_viewer_port + n * size) for n, at in enumerate(shards)
    )
    districts = _districts(mesh, len(groups))
    return Cluster(front, hub, conductor, source, members, places, settings, new_secret(), "", districts)


def hosts_of_gateways(cluster: Cluster, mesh: Mesh) -> set[str]:
    return {cluster.groups[cluster.group_of(r)].host for r, site in enumerate(mesh.relays) if site.gateway}


def _districts(mesh: Mesh, groups: int) -> tuple[int, ...]:
    """Equal sectors around the gateways. Video flows outward, so a sector carries little for the rest."""
    gateways = [site for site in mesh.relays if site.gateway]

    def place(relay: int) -> tuple[int, float]:
        site = mesh.relays[relay]
        number, gateway = min(
            enumerate(gateways), key=lambda g: math.dist((g[1].x, g[1].y), (site.x, site.y))
        )
        return number, math.atan2(site.y - gateway.y, site.x - gateway.x)

    ranks = {relay: rank for rank, relay in enumerate(sorted(range(len(mesh.relays)), key=place))}
    return tuple(ranks[relay] * groups // len(ranks) for relay in range(len(ranks)))


def _claim_viewer_ports(front: Address, wanted: int, held: ExitStack) -> int:
    """The first of a block that depends on the page's port, so that viewers' addresses outlast the run.

    Another run's block is passed over, and so is one with a port in use. With none left it is 0.
    """
    blocks = VIEWER_PORTS[: max(len(VIEWER_PORTS) - wanted + 1, 0) : PORTS_PER_CLAIM]
    passing = passing_ports()
    starts = [first for first in blocks if first + wanted <= passing.start or first >= passing.stop]
    favourite = zlib.crc32(str(front.port).encode())
    for attempt in range(len(starts)):
        first = starts[(favourite + attempt) % len(starts)]
        with suppress(OSError, UserError), ExitStack() as claims:
            for port in range(first, first + wanted):
                if port == front.port:
                    raise UserError("that is the page's")
                if port % PORTS_PER_CLAIM == 0:  # Holding a port does not keep another run from holding it.
                    claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0lanterncast-ports-{port}")
                bind(Address(front.host, port)).close()
            held.enter_context(claims.pop_all())
            return first
    return 0


def _front(host: str, port: int | None) -> Address:
    """The port asked for; with none, the usual one if it is free, or else any."""
    try:
        listen(Address(host, DEFAULT_PORT if port is None else port)).close()
    except UserError:
        if port is not None:
            raise
        return _front(host, 0)
    return Address(host, DEFAULT_PORT if port is None else port)
