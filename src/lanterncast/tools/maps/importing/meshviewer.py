"""Freifunk's meshviewer.json. Its gateways are servers; ours are the roofs that reach those."""

from lanterncast.tools.maps.importing.columns import Meanings, read_listing
from lanterncast.tools.maps.importing.fields import degrees, roof_of, span_of, text_of
from lanterncast.tools.maps.importing.headings import GUESSED, POSITION, meaning_of
from lanterncast.tools.maps.importing.records import Records, part
from lanterncast.tools.maps.importing.survey import Fields, Span, Survey

_READ = ("node_id", "is_online", "is_gateway", "location")
"""A node's other fields are its owner's to fill in."""
_HOPS = dict.fromkeys(("gateway", "gateway_nexthop", "mac", "source_addr", "target_addr"), "next hop")


def is_meshviewer(nodes: Records, links: Records) -> bool:
    signs = {"is_online", "is_gateway", "gateway_nexthop", "source_tq"}
    is_flat = any(_means(heading, *POSITION) and not heading.startswith(_READ) for heading in nodes.headings)
    return (
        "node_id" in nodes.headings and not is_flat and not signs.isdisjoint(nodes.headings | links.headings)
    )


def read_meshviewer(survey: Survey, nodes: Records, links: Records) -> None:
    others: Meanings = {
        heading: None
        for heading in nodes.headings
        if not (heading.startswith(_READ) or _means(heading, "status", "access_points", "asks"))
    }
    roofs = [
        roof_of(survey, fields, where)
        for fields, where in zip(read_listing(survey, nodes, "sites", others), nodes.wheres, strict=True)
    ]
    spans = [
        _span(survey, fields, where)
        for fields, where in zip(read_listing(survey, links, "links"), links.wheres, strict=True)
    ]
    for listing in (nodes, links):
        listing.read |= {heading: _HOPS[heading] for heading in listing.headings if heading in _HOPS}
    located = {roof.id for roof, node in zip(roofs, nodes.members, strict=True) if part(node, "location")}
    on_air = {
        end
        for span in spans
        for end in span.ends or ()
        if not span.wired and (span.kind != "other" or end in located)
    }
    servers = {roof.id for roof in roofs if roof.gateway} - on_air
    owners = _owners(nodes, links)
    hops = [_address(node.get("gateway_nexthop")) for node in nodes.rows]
    # In a file whose next hops never name a roof, one that names nobody is no sign of a tunnel.
    hops_name_roofs = any(owners[hop] not in servers for hop in hops if hop in owners)
    fed = {end for span in spans if servers.intersection(span.ends or ()) for end in span.ends or ()}
    for roof, hop, node in zip(roofs, hops, nodes.rows, strict=True):
        if roof.id in servers:
            survey.note("dropped", "Gateway servers, which have no radio link", roof.id)
            continue
        unlisted = hop not in owners and (hops_name_roofs or hop == _address(node.get("gateway")))
        if roof.id in fed or owners.get(hop) in servers or (hop and unlisted):
            roof.gateway_because = "Gateways, as each has its own tunnel or a next hop outside the file"
        survey.add(roof)
    survey.add(*(span for span in spans if not servers.intersection(span.ends or ())))


def _means(heading: str, *fields: str) -> bool:
    return bool((meaning := meaning_of(heading)) and meaning.field in fields and meaning.rank < GUESSED)


def _span(survey: Survey, fields: Fields, where: str) -> Span:
    span = span_of(survey, fields, where, wired_types=("other",))
    # An end that has not reported the link has a quality of 0.
    reported = {name: text for name, text in span.measures.items() if degrees(text) != 0}
    span.measures, span.both_ways = reported or span.measures, True
    return span


def _owners(nodes: Records, links: Records) -> dict[str, str]:
    """The listed node that each id or interface address belongs to."""
    names = {text_of(node.get("node_id")) for node in nodes.rows}
    pairs = [
        (entry.get(f"{end}_addr"), entry.get(end)) for entry in links.rows for end in ("source", "target")
    ]
    pairs += [(node.get(key), node.get("node_id")) for key in ("mac", "node_id") for node in nodes.rows]
    return {_address(a): text_of(owner) for a, owner in pairs if _address(a) and text_of(owner) in names}


def _address(value: object) -> str:
    return text_of(value).lower().replace(":", "")
