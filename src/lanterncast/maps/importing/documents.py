"""The JSON formats: GeoJSON (RFC 7946), NetJSON's NetworkGraph, and Freifunk's meshviewer.json."""

import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lanterncast.maps.importing.fields import degrees, fields_of, flag, lon_lat, roof_of, span_of, text_of
from lanterncast.maps.importing.survey import Position, Survey
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json

Object = dict[str, Any]

_OLSR_ROUTERS, _OLSR_NETWORKS = ("local", "node"), ("lan", "attached")
"""The types that olsrd2 gives its nodes and links. Its graph also holds the networks behind each router."""


def read_json(survey: Survey, text: str, path: Path) -> None:
    document = decode_json(text, dict[str, Any], path)
    kind = text_of(document.get("type")).lower()
    if kind in ("featurecollection", "feature"):
        _read_geojson(survey, document, path)
    elif kind == "networkcollection":
        for where, member in _objects(document, "collection", path):
            if text_of(member.get("type")).lower() == "networkgraph":
                _read_netjson(survey, member, where)
            else:
                survey.note("dropped", "Members of the collection that are not a NetworkGraph", where)
    elif "relays" in document:
        raise UserError(f"{path}: this is a mesh or a plan already")
    elif "nodes" in document:
        nodes = [node for _, node in _objects(document, "nodes", path)]
        if any("nodeinfo" in node for node in nodes):
            raise UserError(f"{path}: a nodes.json has no links; import the same map's meshviewer.json")
        (_read_meshviewer if any("node_id" in node for node in nodes) else _read_netjson)(
            survey, document, path
        )
    else:
        raise UserError(
            f"{path}: not a GeoJSON FeatureCollection, a NetJSON NetworkGraph or a meshviewer.json"
        )


def _read_geojson(survey: Survey, document: Object, path: Path) -> None:
    system = text_of(_part(_part(document, "crs"), "properties").get("name"))
    if system and not system.upper().endswith(("CRS84", ":4326", "/4326", ":4258", ":4269")):
        raise UserError(f"{path}: its coordinates are in {system!r}; save it as WGS 84 (EPSG:4326)")
    features = _objects(document, "features", path) if "geometry" not in document else [(str(path), document)]
    for where, feature in features:
        fields = fields_of([("id", feature.get("id"))]) | fields_of(_part(feature, "properties").items())
        shapes = list(_shapes(_part(feature, "geometry")))
        if fields.keys() >= {"source", "target"} and all(len(shape) != 1 for shape in shapes):
            survey.add(span_of(survey, fields, where))
        elif not feature.get("geometry"):
            survey.add(roof_of(survey, fields, where))
        else:
            add_shapes(survey, fields, where, shapes)


def add_shapes(
    survey: Survey, fields: dict[str, str], where: str, shapes: list[list[Position | None]]
) -> None:
    """One feature's points, as sites, and lines, as links. A vertex that cannot be read is None."""
    if not shapes:
        survey.note("dropped", "Shapes that are neither a point nor a line", where)
    for shape in shapes:
        if len(shape) <= 1:
            survey.add(roof_of(survey, fields, where, shape[0] if shape else None))
        else:
            survey.add(span_of(survey, fields, where, tuple(filter(None, shape)) if all(shape) else ()))


def _shapes(geometry: Object) -> Iterator[list[Position | None]]:
    coordinates = _list(geometry.get("coordinates"))
    match text_of(geometry.get("type")).lower():
        case "point":
            yield [_vertex(coordinates)]
        case "multipoint":
            yield from ([_vertex(point)] for point in coordinates)
        case "linestring" | "multilinestring" as kind:
            lines = [coordinates] if kind == "linestring" else map(_list, coordinates)
            for line in lines:
                yield [_vertex(vertex) for vertex in line] if line[1:] else [None, None]
        case "geometrycollection":
            for member in _list(geometry.get("geometries")):
                yield from _shapes(member if isinstance(member, dict) else {})


def _vertex(coordinates: object) -> Position | None:
    return lon_lat(*pair) if len(pair := _list(coordinates)[:2]) == 2 else None


def _read_netjson(survey: Survey, graph: Object, path: Path | str) -> None:
    """The format has no positions. Its tools put them in `location`, on the node or among its properties."""
    is_olsr, networks = text_of(graph.get("protocol")).lower().startswith("olsr"), set[str]()
    for where, node in _objects(graph, "nodes", path):
        properties = _part(node, "properties")
        if is_olsr and properties.get("type") in _OLSR_NETWORKS:
            networks.add(name := text_of(node.get("id")))
            survey.note("dropped", "Address ranges that a router announces, and the links to them", name)
            continue
        location = _part(node, "location") or _part(properties, "location") or _part(node, "geometry")
        fields = fields_of(properties.items()) | fields_of(node.items()) | _lat_and_lon(location)
        if fields.get("gateway", "").count(".") == 3 or ":" in fields.get("gateway", ""):
            del fields["gateway"]  # The address of the gateway that it uses.
        roof = roof_of(survey, fields, where, _vertex(location.get("coordinates")))
        roof.aliases += tuple(map(text_of, _list(node.get("local_addresses"))))
        survey.add(roof)
    counts_tries = text_of(graph.get("metric")).lower().startswith("etx")
    for where, entry in _objects(graph, "links" if "edges" not in graph else "edges", path):
        fields = fields_of(_part(entry, "properties").items()) | fields_of(entry.items())
        if networks & {fields.get("source"), fields.get("target")}:
            continue
        if is_olsr and fields.get("type") in _OLSR_ROUTERS:
            del fields["type"]  # Which router reported the link, not what carries it.
        span, cost = span_of(survey, fields, where), text_of(entry.get("cost"))
        if counts_tries and (tries := _tries(cost)) is not None:
            span.quality = 1 / max(1, tries)
        elif cost and span.quality is None:
            survey.note("assumed", "Links whose cost is not an ETX are good", where)
        survey.add(span)


def _tries(cost: str) -> float | None:
    """OLSR gives a broken link the cost INFINITE, or a huge number."""
    if re.fullmatch(r"inf\w*|\d{10,}", cost.lower()):
        return math.inf
    return degrees(cost)


def _read_meshviewer(survey: Survey, document: Object, path: Path | str) -> None:
    """Its gateways are servers in a data centre. Ours are the roofs that those reach by VPN."""
    nodes = [(where, text_of(node.get("node_id")), node) for where, node in _objects(document, "nodes", path)]
    spans, on_air, tunnels = [], set[str](), []
    for where, entry in _objects(document, "links", path):
        fields = fields_of(entry.items())
        kind = fields.get("type", "").lower()
        span = span_of(survey, fields | ({"type": "cable"} if kind == "other" else {}), where)
        # An end that has not reported the link has a quality of 0.
        qualities = [degrees(text_of(entry.get(key))) for key in ("source_tq", "target_tq")]
        span.quality = min(filter(None, qualities), default=0 if 0 in qualities else None)
        spans.append(span)
        if span.ends:
            tunnels += [span.ends, span.ends[::-1]] if span.wired else []
            on_air.update(() if span.wired else span.ends)

    def says(node: Object, key: str, name: str, where: str) -> bool:
        return flag(fields_of([(name, node.get(key))]), name, where, default=name == "online")

    gateways = {name for where, name, node in nodes if says(node, "is_gateway", "gateway", where)}
    servers = gateways - on_air
    fed = {name for name, other in tunnels if other in servers}
    for where, name, node in nodes:
        if name in servers:
            survey.note("dropped", "Gateway servers, which have no radio link", name)
            continue
        roof = roof_of(survey, fields_of([("id", name)]) | _lat_and_lon(_part(node, "location")), where)
        next_hop = text_of(node.get("gateway_nexthop"))
        direct = next_hop in servers or (next_hop and next_hop == text_of(node.get("gateway")))
        roof.online = says(node, "is_online", "online", where)
        roof.gateway = name in gateways or name in fed or bool(direct)
        survey.add(roof)
    survey.note("assumed", "Each node with its own tunnel to a gateway server is a gateway")
    for span in spans:
        if not servers.intersection(span.ends or ()):
            survey.add(span)


def _lat_and_lon(location: Object) -> dict[str, str]:
    return {name: text for name, text in fields_of(location.items()).items() if name in ("lat", "lon")}


def _objects(parent: Object, key: str, path: Path | str) -> Iterator[tuple[str, Object]]:
    """Each member of a list, after the place to name in a message about it."""
    members = parent.get(key) or []
    if not isinstance(members, list):
        raise UserError(f"{path}: {key!r} is not a list")
    for position, member in enumerate(members):
        if not isinstance(member, dict):
            raise UserError(f"{path}: {key}[{position}] is not an object")
        yield f"{path}, {key}[{position}]", member


def _part(parent: Object, key: str) -> Object:
    return part if isinstance(part := parent.get(key), dict) else {}


def _list(value: object) -> list[Any]:
    return value if isinstance(value, list) else []
