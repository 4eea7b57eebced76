"""The values that people give sites and links. Every format's attributes are read here."""

import re
import unicodedata

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.earth import from_mercator
from lanterncast.tools.maps.importing.headings import AMOUNTS, MERCATOR, METRES_IN, SHARES
from lanterncast.tools.maps.importing.survey import UNREADABLE, Fields, Position, Roof, Span, Survey
from lanterncast.tools.maps.importing.units import gigahertz
from lanterncast.tools.maps.importing.words import (
    DOWN,
    GATEWAY,
    LEAST_DISH_GHZ,
    NO,
    UP,
    YES,
    cable_in,
    is_absent,
    is_radio_type,
    mentions_absence,
    said_of_site,
    says_gateway,
)

_LARGEST = 1e9
"""No Wi-Fi channel is so high."""
_DECIMAL = re.compile(r"-?[0-9]{1,8}(\.[0-9]+)?")
_NUMBER, _MARK = r"(\d+(?:\.\d+)?)", "[ °o:'\"\N{PRIME}\N{RIGHT SINGLE QUOTATION MARK}”]"
_LATITUDE = re.compile(r"^[NS] ?\d|\d\W{0,3}[NS]$")
_ANGLE = re.compile(f"([-NSEW]?) ?{_NUMBER}(?:{_MARK}+{_NUMBER})?(?:{_MARK}+{_NUMBER})?{_MARK}*([NSEW]?)")


def text_of(value: object) -> str:
    """One cell or JSON value, without the spaces, invisible marks and ="..." that spreadsheets add."""
    if isinstance(value, str) and value.isascii() and value.isprintable() and '"' not in value:
        return " ".join(value.split())
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        value = int(value)
    if not isinstance(value, str | int | float):
        return ""
    text = " ".join(
        re.sub("[\0\u200b\u200e\u200f\ufeff]", "", unicodedata.normalize("NFC", str(value))).split()
    )
    return text[2:-1] if text.startswith('="') and text.endswith('"') else text


def degrees(text: str) -> float | None:
    """Decimal, with a point or a comma, or in degrees, minutes and seconds. None if it is neither."""
    if _DECIMAL.fullmatch(text):
        return float(text)
    text = (
        unicodedata.normalize("NFKC", text[:60]).lstrip("'").replace(",", ".").replace("\N{MINUS SIGN}", "-")
    )
    text = re.sub(r"^\((.*)\)$|^(.*)-$", r"-\1\2", text)
    try:
        return value if abs(value := float(text)) < _LARGEST else None
    except ValueError:
        if not (match := _ANGLE.fullmatch(text)):
            return None
    before, whole, minutes, seconds, after = match.groups()
    if max(float(minutes or 0), float(seconds or 0)) >= 60:
        return None
    size = float(whole) + float(minutes or 0) / 60 + float(seconds or 0) / 3600
    return -size if {before, after} & {"-", "S", "W"} else size


def lon_lat(lon: object, lat: object) -> Position | None:
    if isinstance(lon, float) and isinstance(lat, float) and abs(lon) + abs(lat) < _LARGEST:
        return lon, lat
    first, second = text_of(lon), text_of(lat)
    if _LATITUDE.search(first) and not _LATITUDE.search(second):
        first, second = second, first
    east, north = degrees(first), degrees(second)
    return None if east is None or north is None else (east, north)


def lat_first(text: str) -> Position | None:
    parts = re.split(r"; ?|, |,(?=[^,]*\.)| (?=[-\d][^ ]*$)", text[:120])
    return lon_lat(*parts[::-1]) if len(parts) == 2 else None


def flag(fields: Fields, name: str, where: str, *, default: bool) -> bool:
    if name not in fields:
        return default
    word = unicodedata.normalize("NFKC", fields[name]).lower()
    yes, no = (YES | GATEWAY, NO) if name == "gateway" else (YES | UP, NO | DOWN)
    if word not in yes | no:
        raise UserError(
            f"{where}: {name} is {fields[name]!r}; write yes or no, or give --column ignore=HEADING"
        )
    return word in yes


def roof_of(survey: Survey, fields: Fields, where: str, position: Position | None = None) -> Roof:
    if remarks := fields.get("remarks", "") + _aside(fields.get("name", "")):
        fields = _from_remarks(survey, fields, remarks, where) | fields
    roof = Roof(fields.get("id") or fields.get("name", ""), where, position, record=fields.get("record", ""))
    roof.aliases = tuple(fields["aliases"].split("\n")) if "aliases" in fields else ()
    roof.addresses = tuple(fields.get("addresses", "").split())
    roof.gateway = flag(fields, "gateway", where, default=False)
    roles = fields.get("role", ""), fields.get("type", "")
    if "gateway" not in fields and any(map(says_gateway, roles)):
        roof.gateway_because = "Gateways, by their role or type"
    roof.online = flag(fields, "online", where, default=True) and not any(map(is_absent, roles))
    roof.status = fields.get("status", "")
    roof.access_points, roof.asks = _count(fields, "access_points", where), _count(fields, "asks", where)
    if position is None and fields.keys() & {"lat", "lon"}:
        roof.position = lon_lat(fields.get("lon"), fields.get("lat"))
    elif position is None and "coordinates" in fields:
        roof.position = lat_first(fields["coordinates"])
        survey.note("assumed", "Where one field holds both coordinates, latitude comes first (--swap)")
    elif position is None and fields.keys() >= {"x", "y"}:
        _place_by_x_and_y(survey, roof, fields["x"], fields["y"])
    if roof.position is None and fields.keys() & {"lat", "lon", "x", "y", "coordinates"}:
        survey.note("dropped", UNREADABLE, where)
    return roof


def span_of(
    survey: Survey,
    fields: Fields,
    where: str,
    line: tuple[Position, ...] = (),
    wired_types: tuple[str, ...] = (),
) -> Span:
    """`wired_types` are the format's own words for a link that is not radio."""
    ends = (fields["source"], fields["target"]) if fields.keys() >= {"source", "target"} else None
    kind, status = fields.get("type", "").lower(), fields.get("status", "")
    if cable_in(status) and not cable_in(kind):
        kind = status.lower()
    ghz = gigahertz(fields["frequency"]) if "frequency" in fields else 0
    if ghz >= LEAST_DISH_GHZ and not is_absent(kind) and is_radio_type(kind) is not False:
        band = f"{ghz:.0f}ghz"
        if {kind, band}.isdisjoint(survey.radio_types):
            survey.note(
                "assumed", f"Links at {ghz:.0f} GHz are off the channel (--radio {band})", named(ends, where)
            )
            kind, wired_types = band, (band,)
    wired = is_radio_type(kind) is False or kind in wired_types
    if kind in survey.wired_types | survey.radio_types:
        wired = kind in survey.wired_types
    elif kind and not wired and not is_radio_type(kind):
        text = f"Links of type {fields['type']!r} are radio (if not: --wired TYPE)"
        survey.note("assumed", text, named(ends, where))
    online = flag(fields, "online", where, default=True) and not is_absent(kind)
    measures = {name: fields[name] for name in (*SHARES, "etx") if name in fields}
    span = Span(where, ends, line, wired, online, measures=measures, status=status, kind=kind)
    span.title, span.time = fields.get("remarks", ""), fields.get("time", "")
    span.rates = {name: fields[name] for name in AMOUNTS if name in fields}
    span.is_tq = "tq" in fields
    if "sources" in fields and "targets" in fields:
        span.other_ends = tuple(
            zip(fields["sources"].split("\n"), fields["targets"].split("\n"), strict=False)
        )
    return span


def named(ends: tuple[str, str] | None, where: str) -> str:
    return " to ".join(ends) if ends else where


def _count(fields: Fields, name: str, where: str) -> int | None:
    if name not in fields:
        return None
    if not (match := re.fullmatch(r"'?(\d{1,4})(?:[.,]00?)?", fields[name])):
        raise UserError(f"{where}: {name} is {fields[name]!r}, not a whole number below 10000")
    return int(match[1])


def _from_remarks(survey: Survey, fields: Fields, remarks: str, where: str) -> Fields:
    """A site's fields overrule them."""
    said = said_of_site(remarks, (fields.get("id", ""), fields.get("name", "")))
    if fields.keys() & {"status", "online"}:
        said.pop("online", None)
    elif "online" in said:
        survey.note(
            "assumed", "Sites are what their name or description says (--column ignore=HEADING)", where
        )
    elif mentions_absence(remarks):
        text = "Sites stay whose name or description seems to say planned or offline of something else"
        survey.note("assumed", f"{text} (a status settles it)", where)
    return said


def _aside(name: str) -> str:
    """What follows a name in brackets or after a dash, as in "Mill (planned)"."""
    return "".join(re.findall(r"[(\[].*| [-\u2013\u2014] .*", name[:200]))


def _place_by_x_and_y(survey: Survey, roof: Roof, x: str, y: str) -> None:
    """Each may end in its unit."""
    (x, x_unit), (y, y_unit) = (_with_unit(text) for text in (x, y))
    x_unit, y_unit = x_unit or y_unit or survey.units, y_unit or x_unit or survey.units
    roof.position, roof.unit = _lengths(x, y, roof.where), "metres" if x_unit else "unstated"
    if roof.position and MERCATOR in (x_unit, y_unit):
        roof.position, roof.unit = from_mercator(*roof.position), "degrees"
        survey.note("changed", "x and y, from Web Mercator to true metres")
    elif roof.position and x_unit:
        roof.position = roof.position[0] * METRES_IN[x_unit], roof.position[1] * METRES_IN[y_unit]
        if METRES_IN[x_unit] != 1:
            survey.note("changed", f"x and y, from {x_unit} to metres")


def _with_unit(text: str) -> tuple[str, str]:
    found = re.fullmatch(r"(.*\d\)?-?) ?([a-z]+)", text[:60].lower())
    return (found[1], found[2]) if found and found[2] in (*METRES_IN, MERCATOR) else (text, "")


def _lengths(x: str, y: str, where: str) -> Position | None:
    """Lengths, unlike degrees, may have marks that group their thousands."""

    def plain(text: str) -> str:
        if re.fullmatch(r"-?[1-9]\d{0,2}[.,]\d{3}", text) and "," in x + y:
            raise UserError(f"{where}: the mark in {text!r} could mean decimals or thousands; write 1234.5")
        marks = re.findall(r"[.,]", text)
        return re.sub(rf"(?<=\d)[ '{marks[0] if marks[1:] else ''}](?=\d{{3}})", "", text)

    return lon_lat(plain(x), plain(y))
