"""Tells the JSON formats apart, and reads GeoJSON (RFC 7946) and plain lists of sites or links."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lanterncast.maps.importing.fields import fields_of, roof_of, span_of, text_of
from lanterncast.maps.importing.graphs import LINK_KEYS, NODE_KEYS, read_graph
from lanterncast.maps.importing.records import (
    Object,
    list_of,
    objects,
    part,
    record_fields,
    record_roof,
    vertex,
)
from lanterncast.maps.importing.survey import Position, Survey
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json

_WRAPPERS = ("data", "results", "result", "items", "objects", "graph", "batadv", "topology")
"""The keys under which services put what they were asked for."""


def read_json(survey: Survey, text: str, path: Path) -> None:
    _read_document(survey, decode_json(text, object, path), path)


def _read_document(survey: Survey, document: Any, path: Path) -> None:
    if isinstance(document, list):
        _read_list(survey, document, path)
        return
    if not isinstance(document, dict):
        raise UserError(f"{path}: it holds one value, and no sites or links")
    kind = text_of(document.get("type")).lower()
    wrapped = next(
        (document[key] for key in _WRAPPERS if part(document, key) or list_of(document.get(key))), None
    )
    if kind in ("featurecollection", "feature"):
        _read_geojson(survey, document, path)
    elif kind == "networkcollection":
        for where, member in objects(document, "collection", path):
            if text_of(member.get("type")).lower() == "networkgraph":
                read_graph(survey, member, where)
            else:
                survey.note("dropped", "Members of the collection that are not a NetworkGraph", where)
    elif kind == "topology" and "arcs" in document:
        raise UserError(f"{path}: this is TopoJSON; save it as GeoJSON")
    elif "relays" in document:
        raise UserError(f"{path}: this is a mesh or a plan already")
    elif wrapped and document.keys().isdisjoint(NODE_KEYS):
        if text_of(document.get("next")).startswith("http"):
            raise UserError(f"{path}: this is one page of a longer list; save all of it as one list")
        _read_document(survey, wrapped, path)
    elif document.keys() & {*NODE_KEYS, *LINK_KEYS}:
        read_graph(survey, document, path)
    else:
        keys = ", ".join(repr(key[:30]) for key in list(document)[:10]) or "none"
        raise UserError(f"{path}: not GeoJSON, and no list of nodes or links is in it; its keys are {keys}")


def _read_list(survey: Survey, members: list[Any], path: Path) -> None:
    if any(isinstance(member, dict) and member.get("type") == "Feature" for member in members):
        _read_geojson(survey, {"features": members}, path)
        return
    records = [(where, r, record_fields(survey, r)) for where, r in objects({"list": members}, "list", path)]
    of_links = any(fields.keys() >= {"source", "target"} for _, _, fields in records)
    for where, record, fields in records:
        if of_links and fields.keys() & {"source", "target"}:
            survey.add(span_of(survey, fields, where))
        else:
            survey.add(record_roof(survey, record, fields, where))


def _read_geojson(survey: Survey, document: Object, path: Path) -> None:
    system = text_of(part(part(document, "crs"), "properties").get("name"))
    if system and not system.upper().endswith(("CRS84", ":4326", "/4326", ":4258", ":4269")):
        raise UserError(f"{path}: its coordinates are in {system!r}; save it as WGS 84 (EPSG:4326)")
    features = objects(document, "features", path) if "geometry" not in document else [(str(path), document)]
    for where, feature in features:
        fields = fields_of(survey, [("id", feature.get("id"))]) | fields_of(
            survey, part(feature, "properties").items()
        )
        shapes = list(_shapes(part(feature, "geometry")))
        is_drawn = len(shapes) == 1 and len(shapes[0]) > 1
        if fields.keys() >= {"source", "target"} and not is_drawn and all(len(s) != 1 for s in shapes):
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
    coordinates = list_of(geometry.get("coordinates"))
    match text_of(geometry.get("type")).lower():
        case "point":
            yield [vertex(coordinates)]
        case "multipoint":
            yield from ([vertex(point)] for point in coordinates)
        case "linestring" | "multilinestring" as kind:
            lines = [coordinates] if kind == "linestring" else map(list_of, coordinates)
            for line in lines:
                yield list(map(vertex, line)) if line[1:] else [None, None]
        case "geometrycollection":
            for member in list_of(geometry.get("geometries")):
                yield from _shapes(member if isinstance(member, dict) else {})
