"""Wards: the parts of a city whose relays hold the same rows, so that none holds more in a larger city.

A ward is the relays that are fewest links from its centre. The gateways are the first centres, and a ward
that is too large gets another. A small city is one ward. Many gateways share wards.
"""

import heapq
from collections import Counter, deque
from functools import lru_cache

from lanterncast.model.lineage import founding, handed_down
from lanterncast.model.mesh import Mesh

WARD_RELAYS = 400
"""At most, in a new installation. Smaller wards have shorter tables, and more often ask the head-end for
them (journal/wards.md)."""
MANY_GATEWAYS, SHARED_RELAYS, SHARED_WARDS = 16, 50, 40
"""Among more gateways, neighbouring ones share a ward of up to so many relays, or up to such a part of the
city. Each page repeats its rim, and a flood tells only 63 wards apart (journal/many-gateways.md)."""

Wards = tuple[int, ...]
"""For each relay. One that no links join to a gateway is in ward 0."""


@lru_cache(maxsize=4)
def assign_wards(mesh: Mesh) -> Wards:
    """No revision moves a relay to another. A newcomer joins a neighbour's."""
    wards = _founding_wards(founding(mesh), mesh.shares_wards)
    return tuple(handed_down(mesh, wards)) if mesh.installed else wards


@lru_cache(maxsize=4)
def _founding_wards(mesh: Mesh, may_share: bool) -> Wards:
    """They are numbered along the paths from the gateways, so that those behind a relay are mostly a run."""
    hops = mesh.hops()
    if len(hops) <= WARD_RELAYS:
        return (0,) * len(mesh.relays)
    nearest: dict[int, tuple[int, int]] = {}
    _add_centres(mesh, mesh.gateways, nearest)
    while (relay := _next_centre(nearest)) is not None:
        _add_centres(mesh, (relay,), nearest)

    def path_to(relay: int) -> list[int]:
        path = [relay]
        while hops[path[-1]]:
            path.append(min(mesh.joined_to[path[-1]], key=hops.__getitem__))
        return path[::-1]

    if may_share and len(mesh.gateways) > MANY_GATEWAYS:
        nearest = _merged(mesh, nearest)
    centres = sorted({centre for _, centre in nearest.values()}, key=path_to)
    numbers = {centre: number for number, centre in enumerate(centres)}
    return tuple(numbers[nearest[relay][1]] if relay in hops else 0 for relay in range(len(mesh.relays)))


@lru_cache(maxsize=4)
def pages_of(mesh: Mesh, wards: Wards) -> list[list[int]]:
    """For each ward, the relays whose rows it holds: its own, and their neighbours."""
    pages: list[set[int]] = [set() for _ in range(max(wards) + 1)]
    for relay, ward in enumerate(wards):
        pages[ward].update((relay,), mesh.joined_to[relay])
    return list(map(sorted, pages))


def _merged(mesh: Mesh, nearest: dict[int, tuple[int, int]]) -> dict[int, tuple[int, int]]:
    """Again and again, the smallest ward joins the neighbour with room that it has the most links to."""
    sizes = Counter(centre for _, centre in nearest.values())
    most = min(max(SHARED_RELAYS, len(nearest) // SHARED_WARDS), WARD_RELAYS)
    links: dict[int, Counter[int]] = {centre: Counter() for centre in sizes}
    for relay, (_, centre) in nearest.items():
        links[centre].update(nearest[other][1] for other in mesh.joined_to[relay])
    joined, todo = (
        {centre: centre for centre in sizes},
        sorted((size, centre) for centre, size in sizes.items()),
    )

    def ward_of(centre: int) -> int:
        return centre if joined[centre] == centre else ward_of(joined[centre])

    while todo:
        size, centre = heapq.heappop(todo)
        if joined[centre] != centre or size != sizes[centre]:
            continue
        near = Counter[int]()
        for other, count in links[centre].items():
            near[ward_of(other)] += count
        roomy = [other for other in sorted(near) if other != centre and size + sizes[other] <= most]
        if roomy:
            joined[centre] = other = max(roomy, key=near.__getitem__)
            sizes[other], links[other] = sizes[other] + size, links[other] + links[centre]
            heapq.heappush(todo, (sizes[other], other))
    return {relay: (links_away, ward_of(centre)) for relay, (links_away, centre) in nearest.items()}


def _next_centre(nearest: dict[int, tuple[int, int]]) -> int | None:
    """Far out in the largest ward, unless that is a hub's neighbours, who are in its page in any case."""
    for centre, size in Counter(centre for _, centre in nearest.values()).most_common():
        if size > WARD_RELAYS:
            members = sorted((links, relay) for relay, (links, own) in nearest.items() if own == centre)
            links, relay = members[3 * size // 4]
            if links > 1:
                return relay
    return None


def _add_centres(mesh: Mesh, centres: tuple[int, ...], nearest: dict[int, tuple[int, int]]) -> None:
    """`nearest` has each relay's links from its centre, and that centre."""
    nearest |= {centre: (0, centre) for centre in centres}
    todo = deque(centres)
    while todo:
        links, centre = nearest[relay := todo.popleft()]
        for other in mesh.joined_to[relay]:
            if other not in nearest or links + 1 < nearest[other][0]:
                nearest[other] = links + 1, centre
                todo.append(other)
