"""How a mesh document differs, by id, from the mesh that a cluster was installed with.

Invariant: an altered mesh has every relay and link of the installed one, in its place, and the same
interference. What has been taken down is only marked as retired. So turns, rescue slots and plans fit both.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache

from msgspec import Struct, structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint, Link, Mesh, link

MOST_NAMED = 8


class Alteration(Struct, frozen=True):
    digest: str
    """Of the installed mesh. Once a cluster is set up from another, that one is in force as it is."""
    retired: frozenset[int]
    retired_links: frozenset[Link]
    removed_points: frozenset[str]
    points: tuple[AccessPoint, ...]
    """Those that are new, or differ."""


def alteration(mesh: Mesh, wanted: Mesh) -> Alteration | None:
    """None if `wanted` is the installed mesh. Raises UserError, naming all that cannot be done live."""
    mesh = mesh.installed or mesh
    if obstacles := list(_obstacles(mesh, wanted)):
        raise UserError(
            f"a running cluster cannot {'; nor '.join(obstacles)}. That takes `setup` and a restart"
        )
    place = [mesh.relay_index[site.id] for site in wanted.relays]
    retired = frozenset(range(len(mesh.relays))) - {p for r, p in enumerate(place) if r not in wanted.retired}
    kept = {link(place[a], place[b]) for a, b in wanted.standing_links} | mesh.links_at(retired)
    points, usual = (
        (structs.replace(p, relay=place[p.relay]) for p in wanted.access_points),
        set(mesh.access_points),
    )
    parts = (
        retired,
        frozenset(mesh.links) - kept,
        frozenset(mesh.access_point_index.keys() - wanted.access_point_index.keys()),
        tuple(point for point in points if point not in usual),
    )
    return Alteration(mesh.digest, *parts) if any(parts) else None


def altered(mesh: Mesh, change: Alteration | None) -> Mesh:
    """The mesh in force. `mesh` may itself be an altered one."""
    mesh = mesh.installed or mesh
    return _altered(mesh, change) if change and change.digest == mesh.digest else mesh


@lru_cache(maxsize=4)
def _altered(mesh: Mesh, change: Alteration) -> Mesh:
    points = {p.id: p for p in mesh.access_points + change.points if p.id not in change.removed_points}
    new = dataclasses.replace(
        mesh,
        access_points=tuple(points.values()),
        retired=change.retired,
        retired_links=change.retired_links,
        installed=mesh,
    )
    vars(new).update(
        (k, v) for k, v in vars(mesh).items() if k in ("adjacency", "neighbours", "interference")
    )
    return new


def differences(before: Mesh, after: Mesh) -> list[str]:
    """In words, by id."""
    (sites, links, points), (new_sites, new_links, new_points) = map(_by_id, (before, after))
    both = points.keys() & new_points.keys()
    moved = {name for name in both if points[name][0] != new_points[name][0]}
    kinds = (
        ("add the relays", new_sites - sites),
        ("remove the relays", sites - new_sites),
        ("add the links", new_links - links),
        ("remove the links", links - new_links),
        ("add the access points", new_points.keys() - both),
        ("remove the access points", points.keys() - both),
        ("move the access points", {f"{name} to {new_points[name][0]}" for name in moved}),
        ("change the asks or least_mbps of", {n for n in both if points[n][1:] != new_points[n][1:]}),
    )
    return [f"{what} {_named(names)}" for what, names in kinds if names]


def _by_id(mesh: Mesh) -> tuple[set[str], set[str], dict[str, tuple[str, int, float]]]:
    ids = [site.id for site in mesh.relays]
    return (
        {name for relay, name in enumerate(ids) if relay not in mesh.retired},
        {_link_name((ids[a], ids[b])) for a, b in mesh.standing_links},
        {point.id: (ids[point.relay], point.asks, point.least_mbps) for point in mesh.access_points},
    )


def _obstacles(mesh: Mesh, wanted: Mesh) -> Iterator[str]:
    if (wanted.radio, wanted.layers) != (mesh.radio, mesh.layers):
        yield "change the radio or the layers"
    sites, index, links = {site.id: site for site in mesh.relays}, mesh.relay_index, set(mesh.links)
    new_links, lossy = [], []
    for ends in wanted.standing_links:
        names = [wanted.relays[end].id for end in ends]
        a, b = (index.get(name, -1) for name in names)
        if link(a, b) not in links:
            new_links.append(_link_name(names))
        elif [*map(wanted.way_loss.get, (ends, ends[::-1]))] != [*map(mesh.way_loss.get, ((a, b), (b, a)))]:
            lossy.append(_link_name(names))
    kinds = (
        ("add the relays", [site.id for site in wanted.relays if site.id not in sites]),
        (
            "change the place or cable of",
            [site.id for site in wanted.relays if sites.get(site.id, site) != site],
        ),
        ("add the links", new_links),
        ("change the link_loss of", lossy),
    )
    yield from (f"{what} {_named(names)}" for what, names in kinds if names)


def _link_name(ends: Sequence[str]) -> str:
    return " to ".join(sorted(ends))


def _named(names: Iterable[str]) -> str:
    listed = sorted(names)
    return ", ".join(listed[:MOST_NAMED]) + f" and {len(listed) - MOST_NAMED:,} more" * (
        len(listed) > MOST_NAMED
    )
