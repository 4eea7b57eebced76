"""The five things that money can do to a mesh."""

import math
from collections.abc import Iterable
from dataclasses import replace
from itertools import count
from typing import Literal, NamedTuple, get_args

from msgspec import structs

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, Site, link
from lanterncast.nodes.controller.installation import install

Kind = Literal["mend", "link", "roof", "dish", "gateway"]
KINDS: tuple[Kind, ...] = get_args(Kind)
"""The least work first."""
DISH_MBPS = 100.0
ONE_ROOF_M = 25
"""Relays that stand closer are on one building. They take a cable, and no radio link."""


class Change(NamedTuple):
    """A link that is mended or new loses nothing. A new roof stands halfway, and is linked to both ends.

    A dish is a new backhaul link.
    """

    kind: Kind
    relays: tuple[int, ...]
    """The one that becomes a gateway, or the two ends, the lower first."""


def changed(mesh: Mesh, changes: Iterable[Change]) -> Mesh:
    """Relays keep their positions in the file, and new ones follow them."""
    sites, links, losses = list(mesh.relays), list(mesh.links), dict(mesh.way_loss)
    backhaul = list(mesh.backhaul)
    names = (name for number in count(1) if (name := f"new-roof-{number}") not in mesh.relay_index)
    for kind, relays in changes:
        a, b = relays[0], relays[-1]
        if kind == "gateway":
            sites[a] = structs.replace(sites[a], gateway=True)
        elif kind == "mend":
            losses[a, b] = losses[b, a] = 0
        elif kind == "dish":
            backhaul.append(Backhaul((a, b), DISH_MBPS))
        elif kind == "link":
            links.append(link(a, b))
        else:
            links += [(a, len(sites)), (b, len(sites))]
            sites.append(Site(next(names), (sites[a].x + sites[b].x) / 2, (sites[a].y + sites[b].y) / 2))
    return replace(mesh, relays=tuple(sites), links=tuple(links), backhaul=tuple(backhaul)).with_way_loss(
        losses
    )


def can_be_applied(mesh: Mesh, change: Change) -> bool:
    """Whether a cluster that was set up from the mesh has room for it among its turns and rescue slots."""
    try:
        if (new := altered(mesh, alteration(mesh, changed(mesh, [change])))).revisions:
            install(mesh).admit(new)
    except UserError:
        return False
    return True


def length_m(mesh: Mesh, relays: tuple[int, ...]) -> float:
    a, b = mesh.relays[relays[0]], mesh.relays[relays[-1]]
    return math.hypot(a.x - b.x, a.y - b.y)


def effort(mesh: Mesh, change: Change) -> tuple[int, float, float]:
    """Of two changes that gain alike, the one with less is chosen: by kind, loss to mend, and length."""
    ways = change.relays, change.relays[::-1]
    loss = max(mesh.way_loss.get((way[0], way[-1]), 0) for way in ways)
    return KINDS.index(change.kind), loss, length_m(mesh, change.relays)


def in_words(mesh: Mesh, change: Change) -> str:
    a, b = change.relays[0], change.relays[-1]
    first, second, metres = mesh.relays[a].id, mesh.relays[b].id, length_m(mesh, change.relays)
    if change.kind == "gateway":
        return f"Cable {first} as a gateway"
    if change.kind == "mend":
        return f"Mend the link from {first} to {second}, which loses {dict(mesh.link_loss)[a, b]:.0%}"
    if change.kind == "dish" and metres < ONE_ROOF_M:
        return f"Join {first} and {second}, which stand together, by a cable as backhaul"
    if change.kind == "dish":
        return (
            f"Add a dish link of {metres:,.0f} m from {first} to {second}, as {DISH_MBPS:g} Mbps of backhaul"
        )
    if change.kind == "link":
        return f"Add a link of {metres:,.0f} m from {first} to {second}"
    return f"Add a relay on a roof halfway between {first} and {second}, {metres / 2:,.0f} m from each"
