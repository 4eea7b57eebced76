"""The JSON formats that list nodes and links: NetJSON and its kin, Freifunk's meshviewer, and Terragraph."""

from pathlib import Path

from lanterncast.maps.importing.fields import degrees, fields_of, flag, span_of, text_of
from lanterncast.maps.importing.quality import BABEL_UNIT, OLSR_UNIT, settle_qualities
from lanterncast.maps.importing.records import Object, list_of, objects, part, record_fields, record_roof
from lanterncast.maps.importing.survey import Roof, Span, Survey
from lanterncast.model.errors import UserError

NODE_KEYS = ("nodes", "sites", "routers", "devices", "vertices")
LINK_KEYS = ("links", "edges", "connections", "topology")

_OLSR_ROUTERS, _OLSR_NETWORKS = ("local", "node"), ("lan", "attached")
"""The types that olsrd2 gives its nodes and links. Its graph also holds the networks behind each router."""
_TERRAGRAPH_TYPES = {"1": "radio", "2": "cable"}

Listed = list[tuple[str, Object]]


def read_graph(survey: Survey, document: Object, path: Path | str) -> None:
    nodes, links = (
        list(objects(document, next((key for key in keys if document.get(key)), keys[0]), path))
        for keys in (NODE_KEYS, LINK_KEYS)
    )
    keys = {key for _, record in nodes + links for key in record}
    if "nodeinfo" in keys:
        raise UserError(f"{path}: a nodes.json has no links; import the same map's meshviewer.json")
    if "node_id" in keys and keys & {"is_online", "is_gateway", "gateway_nexthop", "source_tq"}:
        _read_meshviewer(survey, nodes, links)
    elif "site_name" in keys and document.get("nodes") and "sites" in document:
        _read_terragraph(survey, nodes, links, list(objects(document, "sites", path)))
    else:
        protocol, metric = (text_of(document.get(key)).lower() for key in ("protocol", "metric"))
        _read_netjson(survey, nodes, links, protocol, metric)


def _read_netjson(survey: Survey, nodes: Listed, links: Listed, protocol: str, metric: str) -> None:
    is_olsr, networks, roofs, spans = protocol.startswith("olsr"), set[str](), list[Roof](), list[Span]()
    for where, node in nodes:
        if is_olsr and part(node, "properties").get("type") in _OLSR_NETWORKS:
            networks.add(name := text_of(node.get("id")))
            survey.note("dropped", "Address ranges that a router announces, and the links to them", name)
            continue
        roofs.append(record_roof(survey, node, record_fields(survey, node), where))
        roofs[-1].aliases += tuple(map(text_of, list_of(node.get("local_addresses"))))
    counts_tries = metric.startswith("etx") or protocol == "babel" or (protocol == "olsr" and not metric)
    cost_is = "etx" if counts_tries else "quality" if metric == "tq" else None
    for where, entry in links:
        fields, cost = record_fields(survey, entry), text_of(entry.get("cost"))
        if networks & {fields.get("source"), fields.get("target")}:
            continue
        if is_olsr and fields.get("type") in _OLSR_ROUTERS:
            del fields["type"]  # Which router reported the link, not what carries it.
        spans.append(span_of(survey, ({cost_is: cost} if cost and cost_is else {}) | fields, where))
        if cost and not spans[-1].measures:
            survey.note("assumed", "Links whose cost is not an ETX or a TQ are good", where)
    _name_by_position(survey, roofs, spans)
    settle_qualities(survey, spans, etx_unit=BABEL_UNIT if protocol == "babel" else OLSR_UNIT)
    survey.add(*roofs, *spans)


def _name_by_position(survey: Survey, roofs: list[Roof], spans: list[Span]) -> None:
    """D3, and the maps drawn with it, give a link's ends as positions in the list of nodes."""
    ends = {end for span in spans for end in span.ends or ()}
    positions = {str(position): roof for position, roof in enumerate(roofs)}
    if ends and ends <= positions.keys() and not any(roof.id.isdigit() for roof in roofs):
        survey.note("assumed", "Links name their ends by position in the list of nodes, from 0")
        for position, roof in positions.items():
            roof.aliases += (position,)


def _read_terragraph(survey: Survey, nodes: Listed, links: Listed, sites: Listed) -> None:
    """Its nodes are the sectors of a site, cabled to each other. They are one relay."""
    places = {text_of(site.get("name")): site for _, site in sites}
    roofs: dict[str, Roof] = {}
    for where, node in sorted(nodes, key=lambda listed: listed[1].get("pop_node") is not True):
        name, site = text_of(node.get("name")), text_of(node.get("site_name")) or where
        if site in roofs:
            roofs[site].aliases += (name,)
            survey.note("changed", "Nodes that share a site are one relay, with the first one's name", name)
        else:
            fields = fields_of(survey, [("id", name), ("gateway", node.get("pop_node"))])
            roofs[site] = record_roof(survey, places.get(site, {}), fields, where)
    survey.add(*roofs.values())
    for where, entry in links:
        fields = record_fields(survey, entry)
        kind = fields.get("type", "")
        survey.add(span_of(survey, fields | {"type": _TERRAGRAPH_TYPES.get(kind, kind)}, where))


def _read_meshviewer(survey: Survey, nodes: Listed, links: Listed) -> None:
    """Its gateways are servers in a data centre. Ours are the roofs that reach those without another roof."""

    def says(node: Object, key: str, name: str, where: str) -> bool:
        return flag(fields_of(survey, [(name, node.get(key))]), name, where, default=name == "online")

    names = [text_of(node.get("node_id")) for _, node in nodes]
    spans = [_meshviewer_span(survey, entry, where) for where, entry in links]
    located = {name for name, (_, node) in zip(names, nodes, strict=True) if part(node, "location")}
    on_air = {
        end
        for span in spans
        for end in span.ends or ()
        if not span.wired and (span.kind != "other" or end in located)
    }
    marked = {
        name
        for name, (where, node) in zip(names, nodes, strict=True)
        if says(node, "is_gateway", "gateway", where)
    }
    servers = marked - on_air
    owners = _owners(nodes, links)
    hops = [_address(node.get("gateway_nexthop")) for _, node in nodes]
    # In a file whose next hops never name a roof, one that names nobody is no sign of a tunnel.
    hops_name_roofs = any(owners[hop] not in servers for hop in hops if hop in owners)
    fed = {end for span in spans if servers.intersection(span.ends or ()) for end in span.ends or ()}
    for name, hop, (where, node) in zip(names, hops, nodes, strict=True):
        if name in servers:
            survey.note("dropped", "Gateway servers, which have no radio link", name)
            continue
        roof = record_roof(survey, node, fields_of(survey, [("id", name)]), where)
        roof.online, roof.gateway = says(node, "is_online", "online", where), name in marked
        unlisted = hop not in owners and (hops_name_roofs or hop == _address(node.get("gateway")))
        if name in fed or owners.get(hop) in servers or (hop and unlisted):
            roof.gateway_because = "Gateways, as each has its own tunnel or a next hop outside the file"
        survey.add(roof)
    survey.add(*(span for span in spans if not servers.intersection(span.ends or ())))


def _meshviewer_span(survey: Survey, entry: Object, where: str) -> Span:
    span = span_of(survey, fields_of(survey, entry.items()), where, wired_types=("other",))
    # An end that has not reported the link has a quality of 0.
    reported = {name: text for name, text in span.measures.items() if degrees(text) != 0}
    span.measures, span.both_ways = reported or span.measures, True
    return span


def _owners(nodes: Listed, links: Listed) -> dict[str, str]:
    """The listed node that each id or interface address belongs to."""
    names = {text_of(node.get("node_id")) for _, node in nodes}
    pairs = [(entry.get(f"{end}_addr"), entry.get(end)) for _, entry in links for end in ("source", "target")]
    pairs += [(node.get(key), node.get("node_id")) for key in ("mac", "node_id") for _, node in nodes]
    return {_address(a): text_of(owner) for a, owner in pairs if _address(a) and text_of(owner) in names}


def _address(value: object) -> str:
    return text_of(value).lower().replace(":", "")
