"""GeoJSON (RFC 7946), and the features of any map: points are sites, and lines are links."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.columns import Meanings, read_listing
from lanterncast.tools.maps.importing.fields import roof_of, span_of, text_of
from lanterncast.tools.maps.importing.headings import FOREIGN, OF_FORMAT, Meaning, words_in
from lanterncast.tools.maps.importing.records import Object, Records, flatten, list_of, part, vertex
from lanterncast.tools.maps.importing.survey import Fields, Listing, Position, Row, Survey
from lanterncast.tools.maps.importing.words import filed_under, plainly_filed_under

Shape = list[Position | None]
"""One vertex for a point. A vertex that cannot be read is None."""

_FEATURE_ID = "(feature's id)"


class Feature(NamedTuple):
    row: Row
    where: str
    shapes: list[Shape] | None
    """None if it has no geometry, and empty if that is of another kind."""
    filed: Fields
    """What its folder or its list implies."""


def read_features(survey: Survey, features: Iterable[Feature], file: str, name: str = "") -> None:
    points, lines = list[tuple[Feature, Shape]](), list[tuple[Feature, Shape]]()
    for feature in features:
        shapes = feature.shapes or []
        is_drawn = len(shapes) == 1 and len(shapes[0]) > 1
        if not is_drawn and all(len(shape) != 1 for shape in shapes) and _names_ends(survey, feature.row):
            lines.append((feature, []))
        elif feature.shapes is None:
            points.append((feature, []))
        elif not shapes:
            survey.note("dropped", "Shapes that are neither a point nor a line", feature.where)
        else:
            for shape in shapes:
                (points if len(shape) <= 1 else lines).append((feature, shape))

    def listing(pairs: list[tuple[Feature, Shape]]) -> Listing:
        return Listing(file, name, [each.row for each, _ in pairs], [each.where for each, _ in pairs])

    own_id: Meanings = {_FEATURE_ID: Meaning("id", OF_FORMAT)}
    for fields, (each, shape) in zip(
        read_listing(survey, listing(points), "sites", own_id), points, strict=True
    ):
        survey.add(roof_of(survey, each.filed | fields, each.where, shape[0] if shape else None))
    for fields, (each, shape) in zip(read_listing(survey, listing(lines), "links"), lines, strict=True):
        line = tuple(filter(None, shape)) if all(shape) else ()
        if any(len(other) == 1 for other in each.shapes or ()):
            fields.pop("remarks", None)  # They are about the site that it is drawn from.
        survey.add(span_of(survey, each.filed | fields, each.where, line))


def is_geojson(records: Records) -> bool:
    kinds = (text_of(member.get("type")).lower() for member in records.members)
    return (records.key == "features" and _is_collection(records.holder)) or "feature" in kinds


def read_geojson(survey: Survey, records: Records) -> None:
    system = text_of(part(part(records.holder, "crs"), "properties").get("name"))
    if system and not system.upper().endswith(("CRS84", ":4326", "/4326", ":4258", ":4269")):
        raise UserError(f"{records.file}: its coordinates are in {system!r}; save it as WGS 84 (EPSG:4326)")
    filed = plainly_filed_under(text_of(records.holder.get("name"))) | filed_under(
        " ".join(words_in(records.name))
    )
    features = (
        Feature(
            flatten(survey, part(member, "properties"))
            | ({_FEATURE_ID: member["id"]} if "id" in member else {}),
            where,
            list(_shapes(part(member, "geometry"))) if member.get("geometry") else None,
            filed,
        )
        for member, where in zip(records.members, records.wheres, strict=True)
    )
    read_features(survey, features, records.file, records.name)


def _is_collection(holder: Object) -> bool:
    return text_of(holder.get("type")).lower() == "featurecollection"


def _names_ends(survey: Survey, row: Row) -> bool:
    filled = (heading for heading, value in row.items() if text_of(value))
    return survey.fields_named(filled, FOREIGN) >= {"source", "target"}


def _shapes(geometry: Object) -> Iterator[Shape]:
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
