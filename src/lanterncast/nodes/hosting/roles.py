"""The roles that a machine can take. Each is a process of its own."""

from collections.abc import Sequence
from typing import Literal, NamedTuple, get_args

import msgspec

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.machine import usable_cores
from lanterncast.protocol.net.config import Cluster

LIVE_ENCODING_CORES = 4

Kind = Literal["head-end", "controller", "shard", "relays"]


class Role(NamedTuple):
    kind: Kind
    number: int = 0

    def __str__(self) -> str:
        return self.kind if self == ("head-end", 0) else f"{self.kind}:{self.number}"

    def host(self, cluster: Cluster) -> str:
        if self.kind == "head-end":
            return cluster.head_ends[self.number].host
        if self.kind == "controller":
            return cluster.controllers[self.number].host
        group = cluster.groups[self.number]
        return group.shard.host if self.kind == "shard" else group.host

    def nodes(self, cluster: Cluster, mesh: Mesh) -> Sequence[int]:
        if self.kind in ("shard", "relays"):
            return cluster.relays_of(self.number, len(mesh.relays))
        return range(self.number, self.number + 1)


def roles_of(cluster: Cluster) -> list[Role]:
    counts = {"head-end": len(cluster.head_ends), "controller": len(cluster.controllers)}
    return [Role(kind, n) for kind in get_args(Kind) for n in range(counts.get(kind, len(cluster.groups)))]


def cabled_roles(cluster: Cluster) -> list[Role]:
    return [role for role in roles_of(cluster) if role.kind in ("head-end", "controller")]


def with_encoding(cluster: Cluster) -> Cluster:
    """With `auto` settled for this machine."""
    if cluster.settings.encoding != "auto":
        return cluster
    encoding = "live" if usable_cores() >= LIVE_ENCODING_CORES else "replay"
    settings = msgspec.structs.replace(cluster.settings, encoding=encoding)
    return msgspec.structs.replace(cluster, settings=settings)
