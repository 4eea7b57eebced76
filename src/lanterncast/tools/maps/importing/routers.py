"""One relay for each router, however many addresses and dumps name it."""

import re
from collections import Counter, defaultdict
from typing import Literal

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.names import Names
from lanterncast.tools.maps.importing.survey import Span, Survey

IpVersion = Literal["4", "6", "both"]
"""Which of a network's two descriptions the user wants."""

_IP = re.compile(r"(?:id_)?(?:(\d{1,3}(?:\.\d{1,3}){3})|(?=.*::|(?:.*:){7})[\da-fA-F:]{2,39})")


def is_default_route(name: str) -> bool:
    """olsrd2 puts the announcing router's id before the range."""
    return name.rpartition("_")[2] in ("0.0.0.0/0", "::/0")


def merge_routers(survey: Survey) -> None:
    """Makes all the names of each of `survey.routers` mean one site."""
    if not (main_of := _main_names(survey.routers)):
        return
    names_of, holders = defaultdict[str, list[str]](list), defaultdict[str, set[int]](set)
    for name, main in main_of.items():
        names_of[main].append(name)
    for site, roof in enumerate(survey.roofs):
        for name in (roof.id, *roof.addresses):
            holders[name.lower()].add(site)
    known, merged = Names(survey.roofs), set[int]()
    for main, names in names_of.items():
        sites = {site for name in names for site in holders.get(name.lower()) or known.meant(name)} - merged
        if sites:
            merged |= _merge(survey, sites, main, names)
            for name in names:
                del main_of[name]
    survey.roofs = [roof for site, roof in enumerate(survey.roofs) if site not in merged]
    for span in survey.spans:
        if span.ends:
            span.ends = main_of.get(span.ends[0], span.ends[0]), main_of.get(span.ends[1], span.ends[1])
    survey.uplinks = [main_of.get(name, name) for name in survey.uplinks]


def _main_names(routers: list[tuple[str, ...]]) -> dict[str, str]:
    """An address that several routers have, such as a LAN's, names none of them."""
    claims = Counter(name for _, name in {(main, name) for main, *others in routers for name in others})
    main_of: dict[str, str] = {}
    for main, *others in sorted(routers, key=lambda names: (not names[1:], _version(names[0]) == "6")):
        first = main_of.setdefault(main, main)
        for name in others:
            if claims[name] == 1:
                main_of.setdefault(name, first)
    return main_of


def _merge(survey: Survey, sites: set[int], main: str, names: list[str]) -> set[int]:
    """Returns the sites that go. Two that stand in different places both stay."""
    roofs = survey.roofs
    best, *others = sorted(sites, key=lambda site: (not roofs[site].position, roofs[site].id != main, site))
    kept, gone = (
        roofs[best],
        {site for site in others if roofs[site].position in (None, roofs[best].position)},
    )
    for roof in (roofs[site] for site in sorted(gone)):
        kept.aliases += (roof.id, *roof.aliases)
        kept.addresses += roof.addresses
        kept.gateway |= roof.gateway
        kept.gateway_because = kept.gateway_because or roof.gateway_because
        kept.online &= roof.online
        kept.status = kept.status or roof.status
        kept.asks = roof.asks if kept.asks is None else kept.asks
        kept.access_points = roof.access_points if kept.access_points is None else kept.access_points
        if roof.id != kept.id:
            survey.note("changed", "Addresses of one router are one relay", f"{roof.id} is {kept.id}")
    if len(gone) == len(others):
        kept.aliases = tuple(dict.fromkeys((*kept.aliases, *names)))
    return gone


def mark_uplinks(survey: Survey) -> None:
    known = Names(survey.roofs if survey.uplinks else [])
    for site in (site for name in survey.uplinks for site in known.meant(name)):
        survey.roofs[site].gateway_because = "Gateways, as each announces a route to the internet"


def settle_ip_versions(survey: Survey, wanted: IpVersion | None) -> None:
    """A daemon may describe its routers once by IPv4 and again by IPv6, and pair off only its neighbours."""
    versions = {end: _version(end) for end in {end for span in survey.spans for end in span.ends or ()}}
    if wanted == "both" or not {"4", "6"} <= set(versions.values()):
        return
    by_version = defaultdict[str, list[Span]](list)
    for span in survey.spans:
        by_version["".join({versions[end] for end in span.ends or ()})].append(span)
    if by_version["46"] or by_version["64"]:
        return  # The two kinds of address are mixed in one description.
    known = Names(survey.roofs)
    four, six = (_degrees(known, by_version[version]) for version in "46")
    if not wanted and (four.keys() <= six.keys() or six.keys() <= four.keys()):
        return
    if not wanted and sorted(four.values()) != sorted(six.values()):
        raise UserError(
            f"{by_version['6'][0].where}: links join {len(four):,} routers by IPv4 and {len(six):,} by IPv6,"
            " and nothing tells which are the same; give --ip 4 or --ip 6, or --ip both if none are"
        )
    other, gone = ("4", four.keys() - six.keys()) if wanted == "6" else ("6", six.keys() - four.keys())
    text = f"Routers known only by IPv{other} and its links, as they describe the same network again (--ip)"
    survey.note("dropped", text, *(survey.roofs[site].id for site in sorted(gone)))
    dropped = set(map(id, by_version[other]))
    survey.spans = [span for span in survey.spans if id(span) not in dropped]
    survey.roofs = [roof for site, roof in enumerate(survey.roofs) if site not in gone]


def _degrees(known: Names, spans: list[Span]) -> Counter[int]:
    """How many neighbours each site has by these links."""
    pairs = {frozenset(site for end in span.ends or () for site in known.meant(end)) for span in spans}
    return Counter(site for pair in pairs for site in pair)


def _version(name: str) -> str:
    found = _IP.fullmatch(name[:50])
    return "" if not found else "4" if found[1] else "6"
