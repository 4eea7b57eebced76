"""JSON objects as sites and links, whichever list of them a format keeps."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lanterncast.maps.importing.fields import Fields, fields_of, lon_lat, roof_of
from lanterncast.maps.importing.headings import plain
from lanterncast.maps.importing.survey import Position, Roof, Survey
from lanterncast.model.errors import UserError

Object = dict[str, Any]

_PLACE_KEYS = ("location", "position", "geometry", "geo", "geom", "coordinates", "coords", "latlng", "latlon")


def objects(parent: Object, key: str, path: Path | str) -> Iterator[tuple[str, Object]]:
    """Each member of a list, or of an object keyed by id, after the place to name in a message about it."""
    members = parent.get(key) or []
    if not isinstance(members, list | dict):
        raise UserError(f"{path}: {key!r} is not a list")
    for position, member in enumerate(members) if isinstance(members, list) else members.items():
        if not isinstance(member, dict):
            raise UserError(f"{path}: {key}[{position}] is not an object")
        yield f"{path}, {key}[{position}]", member if isinstance(members, list) else {"id": position} | member


def part(parent: Object, key: str) -> Object:
    return found if isinstance(found := parent.get(key), dict) else {}


def list_of(value: object) -> list[Any]:
    return value if isinstance(value, list) else []


def vertex(coordinates: object) -> Position | None:
    return lon_lat(*pair) if len(pair := list_of(coordinates)[:2]) == 2 else None


def record_fields(survey: Survey, record: Object) -> Fields:
    """Its own, over those of its properties. An end of a link may be an object that has the id."""
    pairs = ((key, value.get("id") if isinstance(value, dict) else value) for key, value in record.items())
    flags = [("online", part(record, key).get("online")) for key in ("status", "flags")]
    fields = fields_of(survey, [*part(record, "properties").items(), *flags]) | fields_of(survey, pairs)
    if fields.get("gateway", "").count(".") == 3 or ":" in fields.get("gateway", ""):
        del fields["gateway"]  # The address of the gateway that it uses.
    return fields | ({"type": "vpn"} if record.get("vpn") is True and "source" in fields else {})


def record_roof(survey: Survey, record: Object, fields: Fields, where: str) -> Roof:
    """A position may be in the fields, or nested as an object or a pair."""
    for key, place in (*record.items(), *part(record, "properties").items()):
        if plain(key) not in _PLACE_KEYS or fields.keys() >= {"lat", "lon"}:
            continue
        if isinstance(place, dict):
            inner = fields_of(survey, place.items())
            fields = fields | {name: inner[name] for name in ("lat", "lon") if name in inner}
            key, place = "coordinates", place.get("coordinates")
        if position := vertex(place):
            if plain(key) == "coordinates":
                return roof_of(survey, fields, where, position)
            survey.note("assumed", f"In a pair called {key!r}, latitude comes first (--swap)")
            return roof_of(survey, fields, where, position[::-1])
    return roof_of(survey, fields, where)
