"""Placing the roles: on this machine for `run`, or on several for `setup`."""

import math
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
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
from lanterncast.testbed.machine import usable_cores

DEFAULT_PORT = 8800
RELAYS_PER_SHARD = 125
CORES_PER_SHARD = 2


def shard_count(relays: int, cores: int) -> int:
    """Each shard repeats the physics, so more of them pay only while cores are left for their relays."""
    return max(1, min(math.ceil(relays / RELAYS_PER_SHARD), cores // CORES_PER_SHARD))


@contextmanager
def on_this_machine(
    mesh: Mesh, controllers: int, settings: Settings, host: str, port: int | None, shards: int | None = None
) -> Iterator[Cluster]:
    """Only the front and the viewers' sockets are on `host`. Other ports are free ones. All are held."""
    with ExitStack() as held:

        def free() -> Address:
            return Address(*held.enter_context(bind(Address(LOOPBACK, 0))).getsockname())

        groups = min(shards or shard_count(len(mesh.relays), usable_cores()), len(mesh.relays))
        front = _front(host, port)
        held.enter_context(bind(front))  # or one of the relays may be given it as a free one
        yield Cluster(
            front=front,
            hub=free(),
            conductor=free(),
            head_end=free(),
            controllers=tuple(
                ControllerPlace(LOOPBACK, free().port, free().port) for _ in range(controllers)
            ),
            groups=tuple(GroupPlace(free(), LOOPBACK, host) for _ in range(groups)),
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
    return Cluster(front, hub, conductor, source, members, places, settings, new_secret())


def _front(host: str, port: int | None) -> Address:
    """The port asked for; with none, the usual one if it is free, or else any."""
    try:
        listen(Address(host, DEFAULT_PORT if port is None else port)).close()
    except UserError:
        if port is not None:
            raise
        return _front(host, 0)
    return Address(host, DEFAULT_PORT if port is None else port)
