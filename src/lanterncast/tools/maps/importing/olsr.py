"""What olsrd's jsoninfo and txtinfo plugins print: several lists, of which only `topology` is the mesh.

`links` are the answering router's own, and join interfaces. `mid` gives each router's other addresses, and
`hna` the ranges that it announces.
"""

import re
from collections.abc import Iterable

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.headings import plain
from lanterncast.tools.maps.importing.records import Object, Records, list_of
from lanterncast.tools.maps.importing.routers import is_default_route
from lanterncast.tools.maps.importing.survey import Row, Survey

TABLE_TITLE = re.compile(r'^[ \t"]*Table: *([^\n\t,;"]*)[\t ,;"]*$', re.MULTILINE)
_HEADING = re.compile(r"(?i)(?:last hop|\S+) IP\b|\S+")
_ENDS = {"topology": "lasthopip", "links": "remoteip"}
"""A heading by which each list of links is known."""


def tables_as_document(text: str, file: str) -> Object | None:
    """The tables of txtinfo as the lists of jsoninfo. None if they are not olsrd's."""
    document: dict[str, list[Object]] = {}
    parts = TABLE_TITLE.split(text)[1:]
    for title, body in zip(parts[::2], parts[1::2], strict=True):
        name = title.strip().lower()
        header, *lines = [line for line in body.splitlines() if line.strip('\t ,;"')] or [""]
        headings = _HEADING.findall(re.sub(r'[,;"]', "\t", header).replace("ILQ", "NLQ"))
        mark = ";" if ";" in header else ",;"
        rows = [re.findall(rf'[^\s"{mark}]+', line) for line in lines]
        if name == "mid":
            records = [{"ipAddress": main, "aliases": aliases} for main, *aliases in rows]
        elif name == "hna":
            records = [{"destination": row[0], "gateway": row[-1 if len(row) < 3 else 1]} for row in rows]
        elif name in _ENDS and _ENDS[name] in map(plain, headings):
            records = [_record(headings, row, f"{file}, table {title.strip()}") for row in rows]
        else:
            continue
        document.setdefault(name, []).extend(records)
    return document or None


def _record(headings: list[str], cells: list[str], where: str) -> Object:
    if len(cells) != len(headings):
        raise UserError(
            f"{where}: the row {' '.join(cells)[:80]!r} has {len(cells)} cells, and not {len(headings)};"
            " save olsrd's answer again, whole and with nothing added"
        )
    return dict(zip(headings, cells, strict=True))


def lists_of(found: Iterable[Records], name: str) -> list[Records]:
    """Those that are olsrd's `topology`, or its `links`."""
    return [each for each in found if each.key == name and _ENDS[name] in map(plain, each.headings)]


def read_addresses(survey: Survey, found: Iterable[Records]) -> list[Records]:
    """Takes in `mid` and `hna`, and returns those of them that it found."""
    read = []
    for each in found:
        if each.key == "mid" and "aliases" in each.headings:
            survey.routers += filter(None, map(_addresses, each.rows))
            read.append(each)
        elif each.key == "hna" and {"destination", "gateway"} <= each.headings.keys():
            survey.uplinks += [text_of(row.get("gateway")) for row in each.rows if _is_uplink(row)]
            read.append(each)
    return read


def join_own_addresses(survey: Survey, links: Records) -> None:
    """All the local ends are one router, which `mid` leaves out, unless the list joins some of them."""
    own, others = (
        [text_of(value) for h in links.headings if plain(h) == end for value in links.values(h)]
        for end in ("localip", "remoteip")
    )
    if any(own) and set(own).isdisjoint(others):
        survey.routers.append(tuple(dict.fromkeys(filter(None, own))))
        text = "An olsrd dump with no topology has one router's own links (ask olsrd for /all)"
        survey.note("assumed", text, links.file)


def _addresses(row: Row) -> tuple[str, ...]:
    aliases = (
        each.get("ipAddress") if isinstance(each, dict) else each for each in list_of(row.get("aliases"))
    )
    names = map(text_of, (row.get("ipAddress", row.get("main.ipAddress")), *aliases))
    return tuple(re.sub(r":\d+\.\d{3}$", "", name) for name in names if name)  # Less its validity time.


def _is_uplink(row: Row) -> bool:
    prefix = text_of(row.get("destination"))
    return is_default_route(prefix if "/" in prefix else f"{prefix}/{text_of(row.get('genmask'))}")
