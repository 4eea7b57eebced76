"""How a mesh document differs, by id, from the mesh that a cluster was installed with.

Invariant: an altered mesh has every relay and link that the cluster ever had, in its place. What is new comes
as a revision (`lineage`), and what has been taken down is only marked as retired.
"""

import dataclasses
import hashlib
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from weakref import WeakValueDictionary, ref

from msgspec import Struct, msgpack, structs

from lanterncast.model.backhaul import Backhaul, is_backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, revised
from lanterncast.model.mesh import MAX_RELAYS, AccessPoint, Link, Mesh, Revision, Revisions, Way, link

MOST_NAMED = 8


class Alteration(Struct, frozen=True, cache_hash=True, dict=True):
    digest: str
    """Of the installed mesh. Once a cluster is set up from another, that one is in force as it is."""
    retired: frozenset[int]
    retired_links: frozenset[Link]
    removed_points: frozenset[str]
    points: tuple[AccessPoint, ...]
    """Those that differ or are new, in the altered mesh's order, so that one mesh has one alteration."""
    revisions: Revisions = ()
    losses: tuple[tuple[Way, float], ...] = ()
    """Where they are not those with which the link was installed or added."""
    uncabled: frozenset[int] = frozenset()
    rerated: tuple[Backhaul, ...] = ()
    """The backhaul links whose capacity, loss or delay has changed since they were installed or added."""


_in_use: WeakValueDictionary[tuple[Mesh, Alteration], Mesh] = WeakValueDictionary()


def alteration(mesh: Mesh, wanted: Mesh) -> Alteration | None:
    """From the `mesh` in force. None if `wanted` is the installed one.

    Whatever it adds comes as a last revision, which has yet to be admitted. Raises UserError, naming all that
    cannot be done live.
    """
    mesh = revised(mesh, mesh.revisions)
    if obstacles := list(_obstacles(mesh, wanted)):
        raise UserError(
            f"a running cluster cannot {'; nor '.join(obstacles)}. That takes `setup` and a restart"
        )
    if (revision := _revision(mesh, wanted)) != Revision():
        mesh = revised(mesh, (*mesh.revisions, revision))
    place = [mesh.relay_index[site.id] for site in wanted.relays]
    retired = frozenset(range(len(mesh.relays))) - {p for r, p in enumerate(place) if r not in wanted.retired}
    kept = {link(place[a], place[b]) for a, b in wanted.standing_links} | mesh.links_at(retired)
    backhaul = [_placed(each, place, mesh) for each in wanted.standing_backhaul]
    kept |= {each.name for each in backhaul}
    points, usual = (
        (structs.replace(p, relay=place[p.relay]) for p in wanted.access_points),
        set(mesh.access_points),
    )
    index = mesh.access_point_index
    then = mesh.way_loss
    now = {(place[a], place[b]): loss for (a, b), loss in wanted.way_loss.items()}
    changed = {way for way, _ in now.items() ^ then.items() if link(*way) in kept and retired.isdisjoint(way)}
    parts = (
        retired,
        frozenset(mesh.links).union(each.name for each in mesh.backhaul) - kept,
        frozenset(mesh.access_point_index.keys() - wanted.access_point_index.keys()),
        tuple(sorted((p for p in points if p not in usual), key=lambda p: index.get(p.id, len(index)))),
        mesh.revisions,
        tuple((way, now.get(way, 0.0)) for way in sorted(changed)),
        frozenset(mesh.gateways) - {place[relay] for relay in wanted.gateways} - retired,
        tuple(
            each for each in _rerated(mesh, backhaul) if each not in mesh.backhaul_at[each.ends[0]].values()
        ),
    )
    return Alteration(founding(mesh).digest, *parts) if any(parts) else None


def altered(mesh: Mesh, change: Alteration | None) -> Mesh:
    """The mesh in force: the same object for as long as anybody holds it. `mesh` may be an altered one."""
    mesh = founding(mesh)
    if not change or change.digest != mesh.digest:
        return mesh
    # Controllers ask in every frame, and to compare two large alterations takes longer than one.
    known: Mesh | None = vars(change).get("mesh", lambda: None)()
    if known is None or known.installed is not mesh:
        vars(change)["mesh"] = ref(known := _altered(mesh, change))
    return known


def check_new_ids(before: Mesh, after: Mesh) -> None:
    """Raises UserError for one that no link or order could name."""
    if "" in after.access_point_index.keys() - before.access_point_index.keys():
        raise UserError("a new access point needs an id that is not empty")
    for name in sorted({"", "all", "busiest"} & after.relay_index.keys() - before.relay_index.keys()):
        raise UserError(f"a new relay cannot have the id {name!r}, by which no order could name it")


def check_rescue(before: Mesh, after: Mesh) -> None:
    """Raises UserError if access points would be left with only gateways that send nothing in a rescue.

    Whether a backhaul link carries the base layer in a rescue is settled as it is installed.
    """
    base = after.layers[0].mbps
    for was, now in zip(revised(after, after.revisions).backhaul, after.backhaul, strict=True):
        if (was.mbps < base) != (now.mbps < base):
            raise UserError(
                f"the backhaul from {_link_name([after.relays[end].id for end in now.ends])} cannot change "
                f"from one side of the base layer's {base:g} Mbps to the other without `setup`"
            )
    if not (silent := after.revisions[-1].crowded_out if after.revisions else frozenset()):
        return
    had, has = (mesh.hops(mesh.retired_links, mesh.retired, silent).keys() for mesh in (before, after))
    left = (had - has) & after.hops(after.retired_links, after.retired).keys()
    if points := sum(len(after.access_points_at[relay]) for relay in left):
        names = named(after.relays[relay].id for relay in silent.intersection(after.gateways) - after.retired)
        raise UserError(
            f"no rescue slot is free for {names}, so every rescue would darken {points:,} of the access "
            "points. Keep the old gateway, or cable a roof that sends in the rescue"
        )


def new_links(before: Mesh, after: Mesh) -> set[Link]:
    """Those that have been added, put back, or surveyed to lose less."""
    surveyed = dict(after.link_loss)
    mended = {ends for ends, loss in before.link_loss if loss > surveyed.get(ends, 0)}
    rated = {each.name: each for each in after.backhaul}
    for each in before.backhaul:
        now = rated.get(each.name, each)
        mended.update([each.name] * (now.worse_loss < each.worse_loss or now.mbps > each.mbps))
    return set(after.all_standing).difference(set(before.all_standing) - mended)


def adds_a_way(before: Mesh, after: Mesh) -> bool:
    """Whether it has a link or a cable that may not work yet."""
    had, has = (set(mesh.gateways) - mesh.retired for mesh in (before, after))
    return not has <= had or bool(new_links(before, after))


def bridged(mesh: Mesh, last: Mesh) -> Mesh:
    """With all that stands in the `last` mesh left standing. It is `mesh` if that removes nothing."""
    change = alteration(mesh, mesh) or Alteration(mesh.digest, frozenset(), frozenset(), frozenset(), ())
    held = {relay for relay in mesh.retired - last.retired if relay < len(last.relays)}
    links = (mesh.retired_links | mesh.links_at(held)) - {*last.all_standing}
    retired = mesh.retired - held
    uncabled = mesh.uncabled - (set(last.gateways) - last.retired)
    uncabled |= held.intersection(mesh.gateways).difference(last.gateways)
    change = structs.replace(change, retired=retired, retired_links=links - mesh.links_at(retired))
    kept = altered(mesh, structs.replace(change, uncabled=uncabled))
    return altered(kept, alteration(kept, kept))  # It may be `mesh`, or the installed one.


def with_revisions(mesh: Mesh, revisions: Revisions) -> Mesh:
    """They add the same relays and links as its own."""
    change = alteration(mesh, mesh)
    return altered(mesh, change and structs.replace(change, revisions=revisions))


@lru_cache(maxsize=4)
def _altered(installed: Mesh, change: Alteration) -> Mesh:
    mesh = revised(installed, change.revisions)
    points = {p.id: p for p in mesh.access_points + change.points if p.id not in change.removed_points}
    new = dataclasses.replace(
        mesh.with_gateways(set(mesh.gateways) - change.uncabled),
        uncabled=change.uncabled,
        access_points=tuple(points.values()),
        retired=change.retired,
        retired_links=change.retired_links,
        installed=installed,
        backhaul=_rerated(mesh, change.rerated),
    )
    new = new.with_way_loss(mesh.way_loss | dict(change.losses)) if change.losses else new
    vars(new).update(
        (k, v) for k, v in vars(mesh).items() if k in ("adjacency", "neighbours", "interference")
    )
    return _in_use.setdefault((installed, change), new)


def _revision(mesh: Mesh, wanted: Mesh) -> Revision:
    sites = tuple(site for site in wanted.relays if site.id not in mesh.relay_index)
    index = mesh.relay_index | {site.id: relay for relay, site in enumerate(sites, len(mesh.relays))}
    place, known = [index[site.id] for site in wanted.relays], set(mesh.links)
    new = [
        wanted.as_listed((a, b)) for a, b in wanted.standing_links if link(place[a], place[b]) not in known
    ]
    lossy = (way for ends in new for way in (ends, ends[::-1]) if way in wanted.way_loss)
    gateways = sorted(place[relay] for relay in wanted.gateways if place[relay] < len(mesh.relays))
    backhaul = [_placed(each, place, mesh) for each in wanted.standing_backhaul]
    return Revision(
        sites,
        tuple((place[a], place[b]) for a, b in new),
        tuple(((place[a], place[b]), wanted.way_loss[a, b]) for a, b in lossy),
        cabled=tuple(relay for relay in gateways if not mesh.relays[relay].gateway),
        backhaul=tuple(
            each for each in backhaul if each.ends[1] not in mesh.backhaul_at.get(each.ends[0], ())
        ),
    )


def _rerated(mesh: Mesh, links: Iterable[Backhaul]) -> tuple[Backhaul, ...]:
    """Returns the mesh's backhaul, with these in place of their namesakes."""
    return tuple({each.name: each for each in (*mesh.backhaul, *links)}.values())


def _placed(wanted: Backhaul, place: Sequence[int], mesh: Mesh) -> Backhaul:
    """Returns a link by the mesh's numbers, and with its ends in the mesh's order if that has it."""
    a, b = (place[end] for end in wanted.ends)
    if (had := mesh.backhaul_at.get(a, {}).get(b)) and had.ends != (a, b):
        return structs.replace(wanted, ends=had.ends, loss=wanted.loss_back, loss_back=wanted.loss)
    return structs.replace(wanted, ends=(a, b))


@lru_cache(maxsize=2)
def edition(mesh: Mesh) -> str:
    """Returns a name for it that any `apply` changes."""
    change = msgpack.encode(
        (founding(mesh).digest, mesh.installed and alteration(mesh, mesh)), order="deterministic"
    )
    return hashlib.sha256(change).hexdigest()[:16]


def differences(before: Mesh, after: Mesh) -> list[str]:
    """In words, by id."""
    (sites, links, points), (new_sites, new_links, new_points) = map(_by_id, (before, after))
    both = points.keys() & new_points.keys()
    moved = {name for name in both if points[name][0] != new_points[name][0]}
    recabled = [name for name, is_gateway in sites.items() if new_sites.get(name, is_gateway) != is_gateway]
    backhaul, new_backhaul = map(_backhaul_by_id, (before, after))
    kinds = (
        ("add the relays", new_sites.keys() - sites),
        ("remove the relays", sites.keys() - new_sites),
        ("make gateways of", {name for name in recabled if new_sites[name]}),
        ("make ordinary relays of", {name for name in recabled if sites[name]}),
        ("add the links", new_links.keys() - links),
        ("remove the links", links.keys() - new_links),
        (
            "change the link_loss of",
            {name for name, losses in links.items() if new_links.get(name, losses) != losses},
        ),
        ("add the backhaul links", new_backhaul.keys() - backhaul),
        ("remove the backhaul links", backhaul.keys() - new_backhaul),
        ("change the backhaul links", {n for n, was in backhaul.items() if new_backhaul.get(n, was) != was}),
        ("add the access points", new_points.keys() - both),
        ("remove the access points", points.keys() - both),
        ("move the access points", {f"{name} to {new_points[name][0]}" for name in moved}),
        ("change the asks or least_mbps of", {n for n in both if points[n][1:] != new_points[n][1:]}),
    )
    return [f"{what} {named(names)}" for what, names in kinds if names]


def paths_by_id(mesh: Mesh) -> set[object]:
    """Returns its roofs, links and cables."""
    ids = [site.id for site in mesh.relays]
    roofs = set(range(len(ids))) - mesh.retired
    links = {(is_backhaul((a, b)), frozenset((ids[a], ids[b]))) for a, b in mesh.all_standing}
    return {*(ids[r] for r in roofs), *(("cable", ids[r]) for r in roofs.intersection(mesh.gateways)), *links}


def _by_id(
    mesh: Mesh,
) -> tuple[dict[str, bool], dict[str, dict[str, float]], dict[str, tuple[str, int, float]]]:
    ids, loss = [site.id for site in mesh.relays], mesh.way_loss.get
    return (
        {site.id: site.gateway for relay, site in enumerate(mesh.relays) if relay not in mesh.retired},
        {
            _link_name((ids[a], ids[b])): {ids[a]: loss((a, b), 0), ids[b]: loss((b, a), 0)}
            for a, b in mesh.standing_links
        },
        {point.id: (ids[point.relay], point.asks, point.least_mbps) for point in mesh.access_points},
    )


def _backhaul_by_id(mesh: Mesh) -> dict[str, tuple[float, float, dict[str, float]]]:
    """Returns each link's Mbps, its delay, and its loss from each end."""
    losses = [
        {mesh.relays[end].id: each.loss_from(end) for end in each.ends} for each in mesh.standing_backhaul
    ]
    pairs = zip(mesh.standing_backhaul, losses, strict=True)
    return {_link_name(list(loss)): (each.mbps, each.delay_ms, loss) for each, loss in pairs}


def _obstacles(mesh: Mesh, wanted: Mesh) -> Iterator[str]:
    if (wanted.radio, wanted.layers) != (mesh.radio, mesh.layers):
        yield "change the radio or the layers"
    places = {site.id: (site.x, site.y) for site in mesh.relays}
    if len(places.keys() | wanted.relay_index.keys()) > MAX_RELAYS:
        yield f"number more than {MAX_RELAYS:,} relays, with those that it has removed"
    if moved := [at.id for at in wanted.relays if places.get(at.id, (at.x, at.y)) != (at.x, at.y)]:
        yield f"change the place of {named(moved)}"


def _link_name(ends: Sequence[str]) -> str:
    return " to ".join(sorted(ends))


def named(names: Iterable[str]) -> str:
    listed = sorted(names)
    return ", ".join(listed[:MOST_NAMED]) + f" and {len(listed) - MOST_NAMED:,} more" * (
        len(listed) > MOST_NAMED
    )
