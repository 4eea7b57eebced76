"""Placing the roles: on this machine for `run`, or on several for `setup`."""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from itertools import chain, count, filterfalse

from msgspec.structs import replace

from lanterncast.emulator.cluster.viewer_ports import claim_among_runs, claim_viewer_ports
from lanterncast.model.districts import district_count, districts_of, share_out
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import nearest
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.machine import usable_cores
from lanterncast.protocol.net.config import (
    LOOPBACK,
    Address,
    Cluster,
    ControllerPlace,
    GroupPlace,
    RelayPlace,
    Settings,
    new_secret,
)
from lanterncast.protocol.net.connections import bind, listen

DEFAULT_PORT = 8800
RELAYS_PER_SHARD = 125
CORES_PER_SHARD = 3
ADDED_PORTS = 1000
"""So many are left to the roofs that `apply` may have added, when a cluster gets further roles."""


def shard_count(mesh: Mesh, cores: int) -> int:
    """One for each district. Those that share one repeat its physics, which pays only with cores to spare."""
    districts, wanted = district_count(mesh), math.ceil(len(mesh.relays) / RELAYS_PER_SHARD)
    return districts * max(1, min(wanted, cores // CORES_PER_SHARD) // districts)


@contextmanager
def on_this_machine(
    mesh: Mesh,
    controllers: int,
    settings: Settings,
    host: str,
    port: int | None,
    shards: int | None = None,
    *,
    head_ends: int = 1,
) -> Iterator[Cluster]:
    """Only the front and the viewers' sockets are on `host`. Every port is chosen here, and held."""
    with ExitStack() as held:

        def free() -> Address:
            return Address(*held.enter_context(bind(Address(LOOPBACK, 0))).getsockname())

        homes = share_out(mesh, shards or shard_count(mesh, usable_cores()))
        front = _front(host, port, held)
        front_port = held.enter_context(bind(front)).getsockname()[1]
        ports = claim_viewer_ports(front, [site.id for site in mesh.relays], held)
        yield Cluster(
            front=Address(host, front_port),
            hub=free(),
            conductor=free(),
            head_end=free(),
            standby=free() if head_ends > 1 else None,
            controllers=tuple(
                ControllerPlace(LOOPBACK, free().port, free().port) for _ in range(controllers)
            ),
            groups=tuple(GroupPlace(free(), LOOPBACK, host) for _ in range(max(homes) + 1)),
            settings=settings,
            secret=new_secret(),
            spares_masts=True,
            relay_groups=tuple(homes),
            relays={site.id: RelayPlace(homes[n], ports[site.id]) for n, site in enumerate(mesh.relays)},
            page_credential=new_secret(),
        )


def on_machines(
    mesh: Mesh,
    settings: Settings,
    *,
    air: str,
    head_ends: Sequence[str],
    controllers: Sequence[str],
    groups: Sequence[str],
    first_port: int | None,
    earlier: Cluster | None = None,
    reserved: Collection[int] = (),
) -> Cluster:
    """Ports run upward from `first_port`, and none is used twice, so any roles may share a machine.

    Of an `earlier` cluster, each machine keeps its place, since its store is kept by that number, and viewers
    keep their addresses. Without a `first_port` the page keeps its port too. No new port is a `reserved` one,
    and a relay on a head-end's machine gives such a port up.
    """
    if len(groups) > len(mesh.relays):
        raise UserError(f"{len(groups)} groups of relays are more than the mesh's {len(mesh.relays)} relays")
    before, old_groups = (_as_if_applied(mesh, earlier), earlier.groups) if earlier else ({}, ())
    controllers = in_earlier_order(
        controllers, [place.host for place in earlier.controllers] if earlier else []
    )
    head_ends = in_earlier_order(head_ends, [place.host for place in earlier.head_ends] if earlier else [])
    groups = in_earlier_order(groups, [place.host for place in old_groups])
    viewer_hosts = {place.host: place.viewer_host for place in old_groups}
    in_store = {
        (member_index, place.host): place.viewer_host for member_index, place in enumerate(old_groups)
    }
    front_port, others_from = (first_port, first_port) if first_port else _first_ports(earlier)
    given_up = {0, front_port, *range(_first_ports(earlier)[1], others_from)}
    kept = {name: place.viewer_port for name, place in before.items() if place.viewer_port not in given_up}
    homes = _groups_of_relays(mesh, len(groups), before if len(old_groups) == len(groups) else {})
    beside = {name for name, group in homes.items() if groups[group] in head_ends}
    kept = {name: port for name, port in kept.items() if name not in beside or port not in reserved}
    # With the same relays the store may still have roofs that were added, and they keep their ports too.
    added_from = (
        earlier.added_port(0) if earlier and kept.keys() == homes.keys() == earlier.relays.keys() else 0
    )
    taken = {
        front_port,
        *kept.values(),
        *reserved,
        *range(added_from, added_from + ADDED_PORTS * bool(added_from)),
    }
    ports = chain([front_port], filterfalse(taken.__contains__, count(others_from)))

    front, hub, conductor = (Address(air, next(ports)) for _ in range(3))
    source, *standby = [Address(host, next(ports)) for host in head_ends]
    members = tuple(ControllerPlace(host, next(ports), next(ports)) for host in controllers)
    places = tuple(
        GroupPlace(
            Address(host, next(ports)), host, in_store.get((member_index, host), viewer_hosts.get(host, host))
        )
        for member_index, host in enumerate(groups)
    )
    relays = {name: RelayPlace(group, kept.get(name) or next(ports)) for name, group in homes.items()}
    if next(ports) > 1 << 16:
        raise UserError(f"there are too few ports above --first-port for {len(mesh.relays)} relays")
    cluster = Cluster(
        front,
        hub,
        conductor,
        source,
        members,
        places,
        settings,
        new_secret(),
        relays=relays,
        spares_masts=earlier.spares_masts if earlier else True,
    )
    cluster = replace(cluster, standby=next(iter(standby), None)).placed(mesh)
    return cluster if cluster.added_port(0) == added_from else replace(cluster, first_added_port=added_from)


def _as_if_applied(mesh: Mesh, earlier: Cluster) -> dict[str, RelayPlace]:
    """The roofs that the mesh names as added are where `apply` put them, and other new relays at its end
    are where it would have put them next."""
    places, sites, ports = dict(earlier.relays), mesh.relays, earlier.added_ports()
    if all(name not in places and host in places for name, host in mesh.added_roofs):
        for (name, founder), port in zip(mesh.added_roofs, ports, strict=False):
            places[name] = RelayPlace(places[founder].group, port)
    first = sum(site.id in places for site in sites)
    if first and all(site.id in places for site in sites[:first]):
        for relay, port in zip(range(first, len(sites)), ports, strict=False):
            host = nearest(mesh, relay, [other for other in mesh.neighbours[relay] if other < relay])
            places[sites[relay].id] = RelayPlace(places[sites[host].id].group, port)
    return {name: at for name, at in places.items() if name in mesh.relay_index or name in earlier.relays}


def _first_ports(earlier: Cluster | None) -> tuple[int, int]:
    """The page's, and where the others begin. They do not follow one that has been edited, as to 80."""
    if not earlier:
        return DEFAULT_PORT, DEFAULT_PORT
    front, hub = earlier.front.port, earlier.hub.port
    return front, hub if earlier.conductor.port == hub + 1 else front


def in_earlier_order(hosts: Sequence[str], earlier: Sequence[str]) -> list[str]:
    """The same hosts. Each that had one of these members has it again, and the rest fill the others."""
    rest, kept = list(hosts), dict[int, str]()
    for member_index, host in enumerate(earlier[: len(hosts)]):
        if host in rest:
            kept[member_index] = rest.pop(rest.index(host))
    return [kept.get(member_index) or rest.pop(0) for member_index in range(len(hosts))]


def _groups_of_relays(mesh: Mesh, groups: int, before: Mapping[str, RelayPlace]) -> dict[str, int]:
    """A relay stays in its group, unless that would leave some group empty."""
    sectors = dict(zip((site.id for site in mesh.relays), _sectors(mesh, groups), strict=True))
    kept = {name: before[name].group if name in before else group for name, group in sectors.items()}
    return kept if set(kept.values()) == set(sectors.values()) else sectors


def moved_relays(cluster: Cluster, earlier: Cluster) -> list[str]:
    """Those whose viewers need another address."""

    def address(of: Cluster, name: str) -> tuple[str, int]:
        hosts = dict(enumerate(group.viewer_host for group in of.groups))
        return hosts.get(of.relays[name].group, ""), of.relays[name].viewer_port

    stayers = (name for name in cluster.relays if name in earlier.relays)
    return [name for name in stayers if address(cluster, name) != address(earlier, name)]


def hosts_of_gateways(cluster: Cluster, mesh: Mesh) -> set[str]:
    return {cluster.groups[cluster.group_of(r)].host for r, site in enumerate(mesh.relays) if site.gateway}


def _sectors(mesh: Mesh, groups: int) -> tuple[int, ...]:
    """Equal shares of as few districts as can be, since a shard plays each that it has a relay in.

    A district is cut in sectors around the gateways. Video flows outward, so each carries little for others.
    """
    gateways = [site for site in mesh.relays if site.gateway]

    def place(relay: int) -> tuple[int, int, float]:
        site = mesh.relays[relay]
        number, gateway = min(
            enumerate(gateways), key=lambda g: math.dist((g[1].x, g[1].y), (site.x, site.y))
        )
        return districts_of(mesh)[relay], number, math.atan2(site.y - gateway.y, site.x - gateway.x)

    ranks = {relay: rank for rank, relay in enumerate(sorted(range(len(mesh.relays)), key=place))}
    return tuple(ranks[relay] * groups // len(ranks) for relay in range(len(ranks)))


def _front(host: str, port: int | None, held: ExitStack) -> Address:
    """The port asked for; with none, the usual one if it is free, or else any."""
    if port in (None, DEFAULT_PORT) and not claim_among_runs(f"front-{DEFAULT_PORT}", held) and port is None:
        port = 0
    try:
        listen(Address(host, DEFAULT_PORT if port is None else port)).close()
    except UserError:
        if port is not None:
            raise
        return _front(host, 0, held)
    return Address(host, DEFAULT_PORT if port is None else port)
