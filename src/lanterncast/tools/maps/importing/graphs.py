"""JSON lists of sites and of links, with what NetJSON, D3 and Terragraph mean by some of their fields."""

import re

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.choosing import has_positions, headings_for, names_in
from lanterncast.tools.maps.importing.columns import Meanings, read_listing, texts_under
from lanterncast.tools.maps.importing.fields import roof_of, span_of, text_of
from lanterncast.tools.maps.importing.headings import OF_FORMAT, Meaning, plain, words_in
from lanterncast.tools.maps.importing.meshviewer import is_meshviewer, read_meshviewer
from lanterncast.tools.maps.importing.quality import is_infinite, settle_qualities
from lanterncast.tools.maps.importing.records import Records, list_of, names_links
from lanterncast.tools.maps.importing.routers import is_default_route
from lanterncast.tools.maps.importing.scales import BABEL_UNIT, OLSR_UNIT
from lanterncast.tools.maps.importing.status import settle_statuses
from lanterncast.tools.maps.importing.survey import Fields, Roof, Span, Survey
from lanterncast.tools.maps.importing.words import cable_in, filed_under, is_radio_type

_OLSR_ROUTERS, _OLSR_NETWORKS = ("local", "node"), ("lan", "attached")
"""The types that olsrd2 gives its nodes and links. Its graph also holds the networks behind each router."""
_COSTS = ("cost", "linkcost", "costtext")
_PLACE_WORDS = frozenset({"site", "location", "place", "tower", "roof", "building"})


def read_graph(
    survey: Survey, sites: list[Records], links: list[Records], places: list[Records], protocol: str = ""
) -> None:
    """`places` are the document's other lists with positions. `protocol` is for one that names none."""
    if links and not sites and not names_links(links[0].name):
        sites = _unmixed(survey, links[0])
    if any(heading.startswith("nodeinfo.") for nodes in sites for heading in nodes.headings):
        raise UserError(f"{sites[0].file}: a nodes.json has no links; import the same map's meshviewer.json")
    if len(sites) == 1 and not links[1:] and is_meshviewer(sites[0], edges := [*links, Records("")][0]):
        read_meshviewer(survey, sites[0], edges)
        return
    header = next((each.holder for each in (*links, *sites)), {})
    protocol, metric = (
        _family(text_of(header.get("protocol")) or protocol),
        plain(text_of(header.get("metric"))),
    )
    networks = set[str]()
    roofs = [roof for nodes in sites for roof in _roofs(survey, nodes, places, protocol, networks)]
    spans = [span for edges in links for span in _spans(survey, edges, protocol, metric, networks)]
    _name_by_position(survey, roofs, spans)
    settle_qualities(survey, spans, usual_unit={"babel": BABEL_UNIT, "olsr": OLSR_UNIT}.get(protocol))
    survey.add(*roofs, *spans)


def _family(protocol: str) -> str:
    """One name for each routing protocol, however its daemon, its versions and its tools spell it."""
    name = plain(protocol)
    if name.startswith(("olsr", "oonf")):
        return "olsr2" if re.match(r"olsrd?v?2|oonf", name) else "olsr"
    return next((family for family in ("babel", "batman") if name.startswith(family)), protocol.lower())


def _cost_means(protocol: str, metric: str) -> str | None:
    """The field that a link's `cost` is. A daemon that names no metric uses its default."""
    if metric in ("", "none", "null", "unknown", "default"):
        metric = {"olsr": "etx", "batman": "tq"}.get(protocol, "")
    if protocol == "babel" or metric.startswith(("etx", "expectedtransmissioncount")):
        return "etx"
    return "quality" if "tq" in metric or metric in ("transmitquality", "batmaniv") else None


def _unmixed(survey: Survey, mixed: Records) -> list[Records]:
    """Takes the sites out of a list that has links too."""
    ends = headings_for(survey, mixed, "source", "target", "ends")
    rows, wheres, nodes = mixed.rows, mixed.wheres, Records(mixed.file, mixed.name)
    mixed.rows, mixed.wheres = [], []
    del mixed.headings
    for row, where in zip(rows, wheres, strict=True):
        (mixed if not ends or any(row.get(end) not in (None, "") for end in ends) else nodes).add(row, where)
    return [nodes] if nodes.rows else []


def _roofs(
    survey: Survey, nodes: Records, places: list[Records], protocol: str, networks: set[str]
) -> list[Roof]:
    """Adds to `networks` the nodes that are only address ranges."""
    at = None if has_positions(survey, nodes) else _place_heading(survey, nodes, places)
    meanings: Meanings = {at[0]: None} if at else {}
    if (
        "pop_node" in nodes.headings
    ):  # Terragraph numbers its statuses, and its planning tools leave all down.
        meanings = {**meanings, "status": None}
    filed = filed_under(" ".join(words_in(nodes.name))) | filed_under(nodes.key)
    listed = [filed | fields for fields in read_listing(survey, nodes, "sites", meanings)]
    if at:
        return _one_at_each_place(survey, nodes, listed, *at)
    roofs = []
    for fields, row, where in zip(listed, nodes.rows, nodes.wheres, strict=True):
        if protocol.startswith("olsr") and fields.get("type") in _OLSR_NETWORKS:
            networks.add(name := fields.get("id", ""))
            survey.note("dropped", "Address ranges that a router announces, and the links to them", name)
            continue
        roofs.append(roof_of(survey, fields, where))
        if addresses := list_of(row.get("local_addresses")):
            roofs[-1].aliases += tuple(map(text_of, addresses))
            nodes.read["local_addresses"] = "name"
        if protocol and roofs[-1].id:
            others = map(text_of, (row.get("dualstack_id"), *addresses))
            survey.routers.append((roofs[-1].id, *filter(None, others)))
    return roofs


def _place_heading(survey: Survey, nodes: Records, places: list[Records]) -> tuple[str, Records] | None:
    """The heading under which nodes name a record of another list, which has their position."""
    for other in places:
        names = names_in(survey, other, "id", "name")
        for heading in nodes.headings:
            is_named = not {*_PLACE_WORDS, other.key.removesuffix("s")}.isdisjoint(words_in(heading))
            if is_named and not names.isdisjoint(texts_under(nodes, heading)):
                return heading, other
    return None


def _one_at_each_place(
    survey: Survey, nodes: Records, listed: list[Fields], heading: str, places: Records
) -> list[Roof]:
    """Such nodes are the sectors of a site, cabled to each other. They are one relay."""
    nodes.read[heading] = "site"
    by_name = {
        name: {field: text for field, text in fields.items() if field not in ("id", "name", "aliases")}
        for fields in read_listing(survey, places, "sites")
        for name in fields.get("aliases", "").split("\n")
    }
    sites = [text_of(row.get(heading)) or where for row, where in zip(nodes.rows, nodes.wheres, strict=True)]
    sectors = [
        roof_of(survey, by_name.get(site, {}) | fields, where)
        for site, fields, where in zip(sites, listed, nodes.wheres, strict=True)
    ]
    settle_statuses(survey, sectors)
    roofs: dict[str, Roof] = {}
    for site, sector in sorted(zip(sites, sectors, strict=True), key=lambda pair: _precedence(pair[1])):
        if (first := roofs.setdefault(site, sector)) is not sector:
            first.aliases += sector.aliases
            first.addresses += sector.addresses
            survey.note(
                "changed", "Nodes that share a site are one relay, with the first one's name", sector.id
            )
    return list(roofs.values())


def _precedence(roof: Roof) -> tuple[bool, bool]:
    return not roof.online, not (roof.gateway or roof.gateway_because)


def _spans(survey: Survey, edges: Records, protocol: str, metric: str, networks: set[str]) -> list[Span]:
    cost_is = _cost_means(protocol, metric)
    costs = [heading for heading in edges.headings if plain(heading) in _COSTS]
    meanings = {h: Meaning(cost_is, OF_FORMAT - (h != "cost_text")) for h in costs} if cost_is else {}
    if protocol == "olsr2" and not cost_is:
        meanings["cost_text"] = Meaning("capacity", OF_FORMAT)
    listed = read_listing(survey, edges, "links", meanings)
    title, spans = " ".join(words_in(edges.name)), []
    filed = filed_under(title) | ({"tq": "yes"} if cost_is == "quality" else {})
    if "type" not in filed and (is_radio_type(title) is False or cable_in(protocol)):
        filed["type"] = cable_in(protocol) or "backhaul"  # NetJSON also describes WireGuard and the like.
    for fields, row, where in zip(listed, edges.rows, edges.wheres, strict=True):
        if ranges := networks & (ends := {fields.get("source", ""), fields.get("target", "")}):
            survey.uplinks += ends - ranges if any(map(is_default_route, ranges)) else ()
            continue
        if any(is_infinite(text_of(row.get(heading))) for heading in costs):
            fields["etx"] = "infinite"
        if protocol.startswith("olsr") and fields.get("type") in _OLSR_ROUTERS:
            del fields["type"]  # Which router reported the link, not what carries it.
        spans.append(span_of(survey, filed | fields, where))
        if text_of(row.get("cost")) and not spans[-1].measures:
            survey.note(
                "assumed", "Links whose cost is not an ETX or a TQ are good (--column etx=cost)", where
            )
    return spans


def _name_by_position(survey: Survey, roofs: list[Roof], spans: list[Span]) -> None:
    """D3, and the maps drawn with it, give a link's ends as positions in the list of nodes."""
    ends = {end for span in spans for end in span.ends or ()}
    positions = {str(position): roof for position, roof in enumerate(roofs)}
    if ends and ends <= positions.keys() and not any(roof.id.isdigit() for roof in roofs):
        survey.note("assumed", "Links name their ends by position in the list of nodes, from 0")
        for position, roof in positions.items():
            roof.aliases += (position,)
