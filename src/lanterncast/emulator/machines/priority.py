"""The priority of the processes that every frame waits for: the hub, the shards and the head-end.

In a crowded city hundreds of relays wake in each frame, and these would queue for a core behind them.
So would the controllers, which no frame waits for. They would then miss each other's heartbeats, and call the
rescue for want of a leader. The conductor and the recorder may lag a little, so they come second. Behind the
relays they would hold the air up, and the record would have gaps.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from lanterncast.model.districts import district_count
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.config import Cluster

CROWDED_DISTRICTS = 8
FOREMOST_NICENESS, NICENESS, SECOND_NICENESS = -20, -15, -7


def is_crowded(mesh: Mesh) -> bool:
    return district_count(mesh) >= CROWDED_DISTRICTS


def go_first(mesh: Mesh, niceness: int = NICENESS) -> None:
    """Call before starting any thread. It takes root, `CAP_SYS_NICE` or a limit that allows it."""
    if is_crowded(mesh):
        with suppress(PermissionError):
            os.nice(niceness)


def go_foremost(mesh: Mesh) -> None:
    """For the hub and the shards, whose work in a frame is a chain. A limit may allow only the first step."""
    go_first(mesh)
    go_first(mesh, FOREMOST_NICENESS - NICENESS)


@contextmanager
def going_second(mesh: Mesh) -> Iterator[None]:
    """For the conductor, with the threads that it starts meanwhile: the page's and the record's.

    They share one interpreter, so a thread that waited behind the relays would hold up all the others.
    """
    usual = os.nice(0)
    go_first(mesh, SECOND_NICENESS)
    try:
        yield
    finally:
        go_back_to(usual)


def go_back_to(niceness: int) -> None:
    """Gives up any priority over that."""
    os.nice(max(0, niceness - os.nice(0)))


def keep_apart(cluster: Cluster, mesh: Mesh, shard: int) -> None:
    """Gives a shard cores that no other shard has, if there are enough. Anything else may run there too.

    All shards wake together. With no core idle, the kernel would leave two on one core to take turns.
    """
    host, cores = cluster.groups[shard].shard.host, sorted(os.sched_getaffinity(0))
    beside = [number for number, each in enumerate(cluster.groups) if each.shard.host == host]
    if is_crowded(mesh) and len(beside) <= len(cores):
        with suppress(OSError):
            os.sched_setaffinity(0, cores[beside.index(shard) :: len(beside)])
