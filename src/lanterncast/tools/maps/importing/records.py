"""Finds every list of records in a JSON document, however deep, and makes a flat row of each record."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

from lanterncast.tools.maps.importing.fields import lon_lat, text_of
from lanterncast.tools.maps.importing.headings import (
    FOREIGN,
    MAX_DEPTH,
    PLACES,
    gathers_fields,
    plain,
    words_in,
)
from lanterncast.tools.maps.importing.survey import Listing, Position, Row, Survey

Object = dict[str, Any]

SITE_KEYS = ("nodes", "sites", "routers", "devices", "vertices")
LINK_KEYS = ("links", "edges", "connections", "topology")
TOP = "list"
"""The path of a document that is itself a list."""
_BARE_KEYS = (TOP, "data", "results", "result", "items", "objects", "response", "payload")
_LINK_WORDS = frozenset({*LINK_KEYS, "link", "edge", "connection", "adjacency"})


@dataclass(eq=False)
class Records(Listing):
    members: list[Object] = field(default_factory=list)
    """As they are in the document, one for each row."""
    holder: Object = field(default_factory=dict)
    """The object that it is in, if it is not inside another list."""
    flaw: str = ""
    """The place of the first member that is no record."""

    @property
    def key(self) -> str:
        return plain(self.name.rpartition(".")[2])

    def is_in(self, outer: "Records") -> bool:
        return self.name.startswith(f"{outer.name}.")


def part(parent: Object, key: str) -> Object:
    return found if isinstance(found := parent.get(key), dict) else {}


def list_of(value: object) -> list[Any]:
    return value if isinstance(value, list) else []


def vertex(coordinates: object) -> Position | None:
    return lon_lat(*pair) if len(pair := list_of(coordinates)[:2]) == 2 else None


def is_bare(key: str) -> bool:
    """Whether services put whatever they were asked for under it."""
    return plain(key) in _BARE_KEYS


def names_links(name: str) -> bool:
    return not _LINK_WORDS.isdisjoint(words_in(name.rpartition(".")[2]))


def flatten(survey: Survey, record: Object, prefix: str = "") -> Row:
    """`properties` are a record's own. Lists stay whole, as do neighbours that are keyed by their ids."""
    row: Row = {}
    for key, value in record.items():
        heading = prefix + key
        if not isinstance(value, dict):
            row[heading] = value
            if isinstance(value, list) and value and isinstance(value[0], dict):
                row |= _neighbours_within(survey, value, heading)
        elif heading == "properties":
            row = flatten(survey, {name: item for name, item in value.items() if name != key}) | row
        elif prefix.count(".") >= MAX_DEPTH or _are_neighbours(survey, heading):
            row[heading] = value
        else:
            row |= flatten(survey, value, f"{heading}.")
    return row


def _neighbours_within(survey: Survey, parts: list[Any], heading: str) -> dict[str, list[Any]]:
    """A site may list its radios, and each of those its links."""
    found = defaultdict[str, list[Any]](list)
    for member in parts:
        for key, value in member.items() if isinstance(member, dict) else ():
            if isinstance(value, list) and _are_neighbours(survey, key):
                found[f"{heading}.{key}"] += value
    return found


def _are_neighbours(survey: Survey, heading: str) -> bool:
    return bool((meaning := survey.meaning(heading)) and meaning.field == "neighbours")


def find_records(survey: Survey, document: object, file: str) -> list[Records]:
    """Lists inside the records of another list come as one, such as `regions.nodes`."""
    found: dict[str, Records] = {}

    def visit(value: object, name: str, where: str, holder: Object, depth: int) -> None:
        if depth > MAX_DEPTH:
            return
        if isinstance(value, dict) and not _is_keyed(survey, value, name):
            for key, item in value.items():
                step = f"{'.' if name else ''}{key}"
                visit(item, name + step, where + step, value, depth + 1)
        elif isinstance(value, list | dict) and _has_records(survey, value, name):
            where, name = (where, name) if name else (where + TOP, TOP)
            records = found.setdefault(name, Records(file, name, holder=holder))
            for position, member in _members(value):
                at = f"{where}[{position}]"
                if member is None:
                    records.flaw = records.flaw or at
                    continue
                records.members.append(member)
                records.add(row := flatten(survey, member), at)
                for heading, item in row.items():
                    if isinstance(item, list) and item and isinstance(item[0], dict):
                        if isinstance(row.get(heading.rpartition(".")[0]), list):
                            continue  # It is gathered from the list before it, and is found inside that.
                        visit(item, f"{name}.{heading}", f"{at}.{heading}", {}, depth + 1)

    visit(document, "", f"{file}, ", {}, 0)
    return list(found.values())


def _is_named(survey: Survey, name: str) -> bool:
    key = plain(name.rpartition(".")[2])
    return key in SITE_KEYS or names_links(name) or bool(survey.told_of(name or TOP))


def _has_records(survey: Survey, value: list[Any] | Object, name: str) -> bool:
    def is_record(member: object) -> bool:
        return isinstance(member, dict) or [type(item) for item in list_of(member)[:2]] == [str, str]

    return isinstance(value, dict) or _is_named(survey, name) or any(map(is_record, value))


def _is_keyed(survey: Survey, value: Object, name: str) -> bool:
    """Whether an object is a list of records by their ids, and not a wrapper or a record itself."""
    if not all(isinstance(member, dict | list) for member in value.values()):
        return False
    if survey.told_of(name or TOP):
        return True
    if any(plain(key) in (*SITE_KEYS, *LINK_KEYS, "features") for key in value):
        return False
    if _is_named(survey, name):
        return True
    members = {key: member for key, member in value.items() if isinstance(member, dict)}
    if any(_wraps_records(survey, member, f"{name}.{key}".lstrip(".")) for key, member in members.items()):
        return False
    return any(_is_record(survey, member) for member in members.values())


def _wraps_records(survey: Survey, value: Object, name: str) -> bool:
    """Whether it is a list of records by their ids, though it could pass for one record with long paths."""
    if survey.told_of(name):
        return True
    if not all(isinstance(member, dict) for member in value.values()) or name.count(".") > MAX_DEPTH:
        return False
    if any(is_bare(key) and _wraps_records(survey, member, f"{name}.{key}") for key, member in value.items()):
        return True
    records = (key for key, member in value.items() if not gathers_fields(key) and _is_record(survey, member))
    least = 1 if is_bare(name.rpartition(".")[2]) else 2
    return len(list(islice(records, least))) == least


def _is_record(survey: Survey, value: Object) -> bool:
    fields = set() if "features" in value else survey.fields_named(flatten(survey, value), FOREIGN)
    return any(fields >= needed for needed in (*PLACES, {"source", "target"}))


def _members(value: list[Any] | Object) -> Iterator[tuple[object, Object | None]]:
    """An id alone is a site, a list is a link's ends, and so is a key with each id that it lists."""
    for position, member in enumerate(value) if isinstance(value, list) else value.items():
        if isinstance(member, dict):
            yield position, member if isinstance(value, list) else {"id": position} | member
        elif isinstance(value, dict):
            yield from ((position, {"source": position, "target": other}) for other in member)
        elif isinstance(member, list):
            yield position, {"ends": member[:2]} | ({"after the ends": member[2:]} if member[2:] else {})
        else:
            yield position, {"id": member} if isinstance(member, str) and text_of(member) else None
