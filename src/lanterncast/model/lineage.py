"""How a mesh grows while its relays stay as they were installed.

A *lineage* is a founding mesh and its *revisions*, each of which adds relays, links and cables. What is taken
down stays in the mesh, since a retired roof may be switched on again.

Invariant: within a lineage a relay keeps its number, and each of its neighbours keeps its place in
`neighbours_by_age`.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import takewhile

from msgspec import Struct

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import AddedRoofs, Link, Mesh, Revision, Revisions, link
from lanterncast.model.mesh_file import mesh_json


class Recabling(Struct, frozen=True, array_like=True):
    """The relays whose cable is plugged in though they were installed with none, or the other way round."""

    epoch: int = 0
    """Whose mesh calls for that. Of two, the later holds."""
    relays: frozenset[int] = frozenset()

    def plugged_in(self, mesh: Mesh) -> frozenset[int]:
        return installed_gateways(mesh) ^ self.relays


def founding(mesh: Mesh) -> Mesh:
    return mesh.installed or mesh


def descends_from(mesh: Mesh, earlier: Mesh) -> bool:
    return mesh.revisions[: len(earlier.revisions)] == earlier.revisions


def shared_revisions(mesh: Mesh, other: Mesh) -> int:
    """Returns how many the two begin with alike."""
    pairs = zip(mesh.revisions, other.revisions, strict=False)
    return len([*takewhile(lambda pair: pair[0] == pair[1], pairs)])


def revised(mesh: Mesh, revisions: Revisions) -> Mesh:
    """The founding mesh with just these, and nothing taken down."""
    return _revised(founding(mesh), revisions) if revisions else founding(mesh)


@lru_cache(maxsize=4)
def _revised(mesh: Mesh, revisions: Revisions) -> Mesh:
    ways = [way for revision in revisions for way in revision.links]
    grown = replace(
        mesh,
        backhaul=(*mesh.backhaul, *(each for revision in revisions for each in revision.backhaul)),
        relays=(*mesh.relays, *(site for revision in revisions for site in revision.relays)),
        links=(*mesh.links, *(link(*way) for way in ways)),
        listed_backward=mesh.listed_backward | {(b, a) for a, b in ways if a > b},
        installed=mesh,
        revisions=revisions,
    ).with_way_loss(mesh.way_loss | {way: loss for revision in revisions for way, loss in revision.losses})
    return grown.with_gateways([*grown.gateways, *(relay for each in revisions for relay in each.cabled)])


def links_since(mesh: Mesh, earlier: Mesh) -> list[Link]:
    """Returns the links of either kind that the mesh has gained since an earlier one of its lineage."""
    backhaul = mesh.backhaul[len(earlier.backhaul) :]
    return [*mesh.links[len(earlier.links) :], *(each.name for each in backhaul)]


def installed_gateways(mesh: Mesh) -> frozenset[int]:
    """Those that had their cables from the first."""
    return frozenset(mesh.gateways_ever).difference(*(revision.cabled for revision in mesh.revisions))


def newcomers(mesh: Mesh) -> Iterator[tuple[Revision, range]]:
    """Each revision, with the relays that it adds."""
    first = len(founding(mesh).relays)
    for revision in mesh.revisions:
        yield revision, range(first, first := first + len(revision.relays))


def revisions_until(mesh: Mesh, relay: int) -> Revisions:
    """Those with which a relay was installed."""
    return tuple(revision for revision, added in newcomers(mesh) if added.start <= relay)


@lru_cache(maxsize=4)
def neighbours_by_age(mesh: Mesh) -> tuple[tuple[int, ...], ...]:
    """For each relay, the founders by number and then the rest as linked. Reports and sites list them so.

    Those across backhaul have `ACROSS` added.
    """
    listed = [*founding(mesh).neighbours]
    for relay, links in founding(mesh).backhaul_at.items():
        listed[relay] += tuple(far + ACROSS for far in sorted(links))
    listed += [()] * (len(mesh.relays) - len(listed))
    for relay, neighbour in (each for revision in mesh.revisions for each in revision.new_neighbours):
        listed[relay] += (neighbour,)
    return tuple(listed)


def installed_neighbours(mesh: Mesh, relay: int) -> tuple[int, ...]:
    """Those that it knows when it boots."""
    later = mesh.revisions[len(revisions_until(mesh, relay)) :]
    listed = neighbours_by_age(mesh)[relay]
    return listed[: len(listed) - sum(near == relay for each in later for near, _ in each.new_neighbours)]


def handed_down(mesh: Mesh, founders: Sequence[int]) -> list[int]:
    """Each relay's group, given the founders'. A newcomer joins its nearest neighbour's, for good."""
    groups = list(founders)
    for revision, added in newcomers(mesh):
        earlier = defaultdict(list)
        for way in (*revision.links, *(each.ends for each in revision.backhaul)):
            earlier[max(way)].append(min(way))
        for relay in added:
            groups.append(groups[nearest(mesh, relay, earlier[relay])])
    return groups


def added_roofs(mesh: Mesh) -> AddedRoofs:
    founders, ids = len(founding(mesh).relays), [site.id for site in mesh.relays]
    hosts = (ids[founder] for founder in handed_down(mesh, range(founders)))
    return tuple(zip(ids, hosts, strict=True))[founders:]


def file_for_setup(mesh: Mesh) -> bytes:
    """However it is edited, a cluster that is set up from it keeps nothing else of what was applied."""
    follows = mesh.installed.digest if mesh.installed else mesh.follows
    return mesh_json(replace(mesh, follows=follows), added_roofs(mesh))


def nearest(mesh: Mesh, relay: int, earlier: Sequence[int]) -> int:
    """Of these relays, or with none, of all that come before it."""
    sites, own = mesh.relays, mesh.relays[relay]
    return min((math.hypot(sites[n].x - own.x, sites[n].y - own.y), n) for n in earlier or range(relay))[1]
