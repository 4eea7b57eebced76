"""How a mesh grows while its relays stay as they were installed.

A *lineage* is a founding mesh and its *revisions*. Each appends relays and links, and may change any access
point or loss. What is taken down stays in the mesh, since a retired roof may be switched on again.

Invariant: within a lineage a relay keeps its number, and each of its neighbours keeps its place in
`neighbours_by_age`.
"""

from dataclasses import dataclass, fields
from functools import lru_cache

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh


@dataclass(frozen=True, eq=False, kw_only=True)
class Revision(Mesh):
    before: Mesh
    epoch: int
    """The first whose plan is for this mesh."""


def revision_of(before: Mesh, grown: Mesh, epoch: int) -> Revision:
    """Raises UserError unless `grown` has the earlier mesh's relays, in their places, and its links."""
    if (grown.radio, grown.layers) != (before.radio, before.layers):
        raise UserError("the radio and the layers cannot change while relays stay installed")
    for place, site in enumerate(before.relays):
        if grown.relays[place : place + 1] != (site,):
            raise UserError(f"relay {site.id!r} must stay as it is, and in its place in the list")
    for a, b in sorted(set(before.links) - set(grown.links)):
        raise UserError(f"the link from {before.relays[a].id!r} to {before.relays[b].id!r} must stay")
    return Revision(
        **{each.name: getattr(grown, each.name) for each in fields(Mesh)}, before=before, epoch=epoch
    )


def lineage_of(mesh: Mesh) -> tuple[Mesh, list[Revision]]:
    """The founding mesh, and each revision up to this one."""
    revisions = []
    while isinstance(mesh, Revision):
        revisions.append(mesh)
        mesh = mesh.before
    return mesh, revisions[::-1]


@lru_cache(maxsize=4)
def neighbours_by_age(mesh: Mesh) -> tuple[tuple[int, ...], ...]:
    """For each relay, by the revision that linked them and then by number. Reports and sites list them so."""
    founding, revisions = lineage_of(mesh)
    listed = founding.neighbours
    for revision in revisions:
        pairs = zip(listed + revision.neighbours[len(listed) :], revision.neighbours, strict=True)
        listed = tuple(old if len(old) == len(new) else tuple(dict.fromkeys(old + new)) for old, new in pairs)
    return listed
