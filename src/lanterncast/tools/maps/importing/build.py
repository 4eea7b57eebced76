"""From files to a mesh that can be planned and run, with notes on what was dropped, changed or assumed."""

from collections import Counter, deque
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct, structs
from scipy.spatial import KDTree

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import DEFAULT_LAYERS, MAX_RELAYS, AccessPoint, Link, Mesh, Radio, Site
from lanterncast.tools.maps.generate import MAX_ACCESS_POINTS, RANGE_M
from lanterncast.tools.maps.importing.amid import note_links_too_long, place_among_neighbours
from lanterncast.tools.maps.importing.backhaul import IP_RADIO, Capacities, backhaul_of, slow_links
from lanterncast.tools.maps.importing.headings import plain
from lanterncast.tools.maps.importing.joining import LongIds, settle_ids
from lanterncast.tools.maps.importing.linking import Links, OneWay
from lanterncast.tools.maps.importing.placing import place, sketch
from lanterncast.tools.maps.importing.reading import read_files
from lanterncast.tools.maps.importing.routers import IpVersion
from lanterncast.tools.maps.importing.survey import MAX_LINKS, Note, Position, Roof, Survey
from lanterncast.tools.maps.importing.words import is_radio_type

INTERFERENCE_RANGES = 3
LINKS_ONLY_M = 1
"""An interference range that leaves only the rule of two links."""


class ImportOptions(Struct, frozen=True, kw_only=True):
    name: str | None = None
    gateways: tuple[str, ...] = ()
    range_m: float | None = None
    interference_m: float | None = None
    access_points: int | None = None
    asks: int | None = None
    islands: Literal["keep", "drop", "feed"] = "keep"
    wired_types: tuple[str, ...] = ()
    min_quality: float = 0.05
    keep_offline: bool = False
    swap: bool = False
    units: str = ""
    """Of x and y, where a file does not say."""
    radio_types: tuple[str, ...] = ()
    columns: tuple[tuple[str, str], ...] = ()
    """A field, and the heading that holds it."""
    statuses: tuple[tuple[str, bool], ...] = ()
    """A status, and whether it means in service."""
    infer_gateways: bool = True
    records: tuple[tuple[str, str], ...] = ()
    """Whether it holds sites or links, and the path of a list in a JSON file."""
    one_way: OneWay | None = None
    long_ids: LongIds | None = None
    scale: str = ""
    """A perfect link's quality or cost, or `255/tq`."""
    ip_version: IpVersion | None = None
    capacity_unit: str = ""
    """Of capacities that name none."""
    backhaul_mbps: float | None = None
    """Of a backhaul link that states no capacity."""
    over_ip: bool = False
    """Every link is backhaul."""


def import_mesh(paths: Sequence[Path], options: ImportOptions | None = None) -> tuple[Mesh, list[Note]]:
    options = options or ImportOptions()
    survey = Survey(
        wired_types=frozenset(kind.lower() for kind in options.wired_types),
        radio_types=frozenset(kind.lower() for kind in options.radio_types),
        columns={plain(heading): name for name, heading in options.columns},
        statuses={plain(status): in_service for status, in_service in options.statuses},
        keep_offline=options.keep_offline,
        records={plain(path): holds for holds, path in options.records},
        units=options.units,
        by_range=bool(options.range_m),
        scale=options.scale,
    )
    for name, heading in options.columns:
        survey.unheeded[plain(heading)] = f"--column: no file has a heading like {heading!r}, for {name}"
    for holds, path in options.records:
        survey.unheeded[plain(path)] = f"--records: no file has a list at {path!r}, for {holds}"
    read_files(survey, paths, options.ip_version)
    names, roofs = settle_ids(survey, options.long_ids), survey.roofs
    found = Links(survey, names, options.min_quality, options.one_way)
    wired = set(found.cables)
    working = _working(survey, {end for pair in (*found.radio, *wired) for end in pair}, options)
    if not working:
        raise UserError(f"{paths[0]}: every site is offline or planned; --keep-offline keeps them")

    places, origin = place(survey, working, swap=options.swap)
    _note_shared(survey, places)
    by_range = options.range_m or not survey.spans
    radio = _within_range(survey, places, options.range_m, paths[0]) - found.weak if by_range else found.radio
    found.note_dropped(radio)
    if not (radio or by_range or (wired and (options.over_ip or _is_all_backhaul(survey)))):
        raise _no_radio_link(survey, paths[0])
    neighbours = _neighbours(len(roofs), radio)
    parts = _parts(working, neighbours)
    interference_m = _interference_m(survey, options, has_positions=bool(places))
    if places:
        among_unplaced = _neighbours(len(roofs), (pair for pair in radio if places.keys().isdisjoint(pair)))
        groups = _parts(sorted(working.keys() - places.keys()), among_unplaced)
        place_among_neighbours(survey, places, neighbours, groups)
        note_links_too_long(survey, places, () if by_range else radio)
    else:
        places = sketch([_middle(part, neighbours) for part in parts], neighbours)
    for site in sorted(working.keys() - places.keys()):
        survey.note("dropped", "Sites with no usable position and no radio link to one", roofs[site].id)

    for name in options.gateways:
        named = names.find(survey, name, "--gateway")
        if named is None or named not in places:
            raise UserError(f"--gateway: no site {name!r} is in service and has a position")
        roofs[named].gateway = True
    kept = _feed(survey, parts, places, neighbours, wired, options)
    if len(kept) > MAX_RELAYS:
        raise UserError(f"{paths[0]}: {len(kept):,} relays are over the limit of {MAX_RELAYS:,}")
    index = {site: relay for relay, site in enumerate(kept)}
    links = [(a, b) for a, b in sorted(radio) if a in index]
    if options.over_ip:
        survey.note("assumed", "Every link carries IP, and none takes a slot on the air (--over-ip)")
        found.take_off_the_air(links)
        links = []
    ways = (way for pair in links for way in (pair, pair[::-1]) if way in found.losses)
    capacities = Capacities(options.capacity_unit, options.backhaul_mbps)
    slow = slow_links(survey, found, links, capacities)
    mesh = Mesh(
        name=options.name or paths[0].name.lstrip(".").partition(".")[0],
        radio=structs.replace(IP_RADIO if options.over_ip else Radio(), interference_m=interference_m),
        layers=DEFAULT_LAYERS,
        relays=tuple(Site(roofs[site].id, *places[site], roofs[site].gateway) for site in kept),
        links=tuple((index[a], index[b]) for a, b in links),
        access_points=_access_points(survey, kept, options),
        origin=origin,
        slow_links=tuple(((index[a], index[b]), mbps) for (a, b), mbps in slow.items()),
        backhaul=tuple(backhaul_of(survey, found, index, capacities)),
    ).with_way_loss({(index[a], index[b]): found.losses[a, b] for a, b in ways})
    return mesh, list(survey.notes.values())


def _working(survey: Survey, linked: set[int], options: ImportOptions) -> dict[int, Roof]:
    """Lists of applicants leave the status blank, and so do lists that only mark what is broken."""
    marks_service = any(roof.status and roof.online for roof in survey.roofs)
    blank_needs_link = marks_service and survey.spans and not options.range_m and "" not in survey.statuses
    working = {}
    for site, roof in enumerate(survey.roofs):
        vouched = roof.status or roof.gateway or site in linked or roof.id in options.gateways
        if not roof.online and not options.keep_offline:
            survey.note("dropped", "Sites that are offline or planned (--keep-offline keeps them)", roof.id)
        elif blank_needs_link and not vouched and not options.keep_offline:
            survey.note(
                "dropped", "Sites with neither a status nor a link (--status =up keeps them)", roof.id
            )
        else:
            working[site] = roof
            if roof.gateway_because and options.infer_gateways and not roof.gateway:
                roof.gateway = True
                survey.note("assumed", f"{roof.gateway_because} (--no-inferred-gateways)", roof.id)
    return working


def _is_all_backhaul(survey: Survey) -> bool:
    """Whether each link in service says so. A format's word for the rest, such as `other`, may hide radio."""
    return all(
        span.wired and (not span.kind or span.kind in survey.wired_types or is_radio_type(span.kind) is False)
        for span in survey.spans
        if span.online
    )


def _no_radio_link(survey: Survey, path: Path) -> UserError:
    """Without one, a plan would promise everything to a few gateways and nothing to the rest."""
    if all(span.wired for span in survey.spans):
        kinds = Counter(span.kind for span in survey.spans).most_common(5)
        listed = ", ".join(f"{count:,} of type {kind!r}" for kind, count in kinds)
        return UserError(
            f"{path}: no link is marked as radio ({listed}); --radio TYPE makes those of a type so,"
            " and --range-m links sites by distance"
        )
    reasons = "; ".join(
        f"{note.text}: {len(note.items):,}, such as {note.items[0]!r}"
        for note in survey.notes.values()
        if note.kind == "dropped" and note.text.startswith(("Links", "Lines"))
    )
    return UserError(
        f"{path}: no radio link is left, though --range-m would link sites by distance. {reasons}"
    )


def _note_shared(survey: Survey, places: dict[int, Position]) -> None:
    crowds = Counter(places.values())
    for site in (site for site, position in places.items() if crowds[position] > 1):
        survey.note("assumed", "Sites that share a position are separate relays", survey.roofs[site].id)


def _within_range(
    survey: Survey, places: dict[int, Position], range_m: float | None, path: Path
) -> set[Link]:
    if not places:
        raise UserError(f"{path}: no field was taken for a position (--column), from which to work out links")
    why = "in place of the files' radio links" if survey.spans else "as nothing read is a link (--range-m)"
    range_m = range_m or RANGE_M
    survey.note("assumed", f"Sites within {range_m:g} m of each other are linked, {why}")
    sites, tree = list(places), KDTree(list(places.values()))
    if (tree.count_neighbors(tree, range_m) - len(sites)) // 2 > MAX_LINKS:
        raise UserError(
            f"{path}: a range of {range_m:g} m makes more than {MAX_LINKS:,} links; lower --range-m"
        )
    return {(sites[a], sites[b]) for a, b in tree.query_pairs(range_m)}


def _interference_m(survey: Survey, options: ImportOptions, *, has_positions: bool) -> float:
    if not has_positions:
        survey.note("assumed", "The map is a sketch of the links, as no field read is a position (--column)")
    if options.interference_m:
        return options.interference_m
    if not has_positions:
        survey.note("assumed", "Only relays within two links interfere, so plans will be optimistic")
        return LINKS_ONLY_M
    reach_m = INTERFERENCE_RANGES * (options.range_m or RANGE_M)
    survey.note("assumed", f"Relays interfere within {reach_m:g} m (--interference-m)")
    return reach_m


def _neighbours(sites: int, links: Iterable[Link]) -> list[list[int]]:
    neighbours: list[list[int]] = [[] for _ in range(sites)]
    for a, b in sorted(links):
        neighbours[a].append(b)
        neighbours[b].append(a)
    return neighbours


def _outward(start: int, neighbours: list[list[int]]) -> dict[int, int]:
    """Each site that links lead to, nearest first, with the one before it."""
    before, todo = {start: start}, deque([start])
    while todo:
        site = todo.popleft()
        for other in neighbours[site]:
            if other not in before:
                before[other] = site
                todo.append(other)
    return before


def _parts(sites: Iterable[int], neighbours: list[list[int]]) -> list[list[int]]:
    """The groups that radio links join, largest first."""
    parts, seen = [], set[int]()
    for site in sites:
        if site not in seen:
            parts.append(list(_outward(site, neighbours)))
            seen.update(parts[-1])
    return sorted(parts, key=len, reverse=True)


def _middle(part: list[int], neighbours: list[list[int]]) -> int:
    """Halfway along the longest path that two sweeps find."""
    before = _outward(part[-1], neighbours)
    path = [next(reversed(before))]
    while before[path[-1]] != path[-1]:
        path.append(before[path[-1]])
    return path[len(path) // 2]


def _feed(
    survey: Survey,
    parts: list[list[int]],
    places: dict[int, Position],
    neighbours: list[list[int]],
    wired: set[Link],
    options: ImportOptions,
) -> list[int]:
    """Marks the gateways that the files imply, and returns the sites to keep.

    Backhaul feeds a part as radio does. But if it comes from a site that is dropped, such as a server with no
    position, the roof where it lands is a gateway.
    """
    roofs, cables = survey.roofs, _neighbours(len(survey.roofs), wired)
    part_of = {site: number for number, part in enumerate(parts) for site in part}
    placed = [number for number, part in enumerate(parts) if part[0] in places]
    fed = set[int]()

    def make_gateway(site: int, why: str) -> None:
        if site in places:
            roofs[site].gateway = True
            survey.note("assumed", why, roofs[site].id)

    def follow_cables(newest: set[int]) -> None:
        while newest:
            fed.update(newest)
            ways = [(site, end) for number in newest for site in parts[number] for end in cables[site]]
            ways = [(site, end) for site, end in ways if part_of[end] not in fed]
            outside = {end for site, end in ways if site not in places}
            best_last = sorted(outside, key=lambda site: (len(neighbours[site]), -site))
            for site in sorted({part_of[site]: site for site in best_last}.values()):
                make_gateway(site, "Gateways, where a cable or tunnel lands from a site that is dropped")
            newest = {part_of[end] for _, end in ways}

    follow_cables({part_of[site] for site in part_of if roofs[site].gateway})
    if not fed.intersection(placed):
        why = "The gateway, as no field read marks one, is the middle of the largest part (--gateway ID)"
        make_gateway(_middle(parts[placed[0]], neighbours), why)
        follow_cables({placed[0]})
    for number in (number for number in placed if number not in fed):
        ids = [roofs[site].id for site in sorted(parts[number])]
        if options.islands == "feed":
            make_gateway(
                _middle(parts[number], neighbours), "Gateways, in the middle of each part without one"
            )
            follow_cables({number})
        elif options.islands == "drop":
            survey.note("dropped", "Sites with no path to a gateway", *ids)
        else:
            survey.note("assumed", "Sites with no path to a gateway stay, and get no video (--islands)", *ids)
    return sorted(site for site in places if part_of[site] in fed or options.islands == "keep")


def _access_points(survey: Survey, kept: list[int], options: ImportOptions) -> tuple[AccessPoint, ...]:
    top, points = len(DEFAULT_LAYERS), list[AccessPoint]()
    for relay, roof in enumerate(survey.roofs[site] for site in kept):
        count = next((n for n in (roof.access_points, options.access_points) if n is not None), None)
        asks = next((n for n in (roof.asks, options.asks) if n is not None), None)
        if count is None:
            survey.note(
                "assumed", "A site has one access point, ap-ID, unless its file says (--access-points)"
            )
        if asks is None and count != 0:
            survey.note("assumed", f"An access point asks for {top} layers, unless its file says (--asks)")
        elif asks is not None and not 1 <= asks <= top and count != 0:
            raise UserError(f"{roof.where}: an access point asks for 1 to {top} layers, not {asks}")
        for number in range(1, 2 if count is None else count + 1):
            points.append(AccessPoint(f"ap{number if number > 1 else ''}-{roof.id}", relay, asks or top))
        if len(points) > MAX_ACCESS_POINTS:
            raise UserError(f"{roof.where}: past the limit of {MAX_ACCESS_POINTS:,} access points")
    return tuple(points)
