"""The values that people give sites and links. Every format's attributes are read here."""

import re
import unicodedata
from collections.abc import Iterable

from lanterncast.maps.importing.headings import SHARES, says_percent
from lanterncast.maps.importing.status import ABSENT, DOWN, NO, RADIO, UP, WIRED, YES, vocabulary, words_of
from lanterncast.maps.importing.survey import UNREADABLE, Position, Roof, Span, Survey
from lanterncast.model.errors import UserError

Fields = dict[str, str]
"""By the names in `SPELLINGS`. None is blank."""

_BLANK = vocabulary("null none nan n/a na #n/a nil - \N{EM DASH} \N{EN DASH} ? \\n")
_GATEWAY = vocabulary("gateway gateways gw supernode supernodes uplink")
_LARGEST = 1e9
_NUMBER, _MARK = r"(\d+(?:\.\d+)?)", "[ °o:'\"\N{PRIME}\N{RIGHT SINGLE QUOTATION MARK}”]"
_ANGLE = re.compile(f"([-NSEW]?) ?{_NUMBER}(?:{_MARK}+{_NUMBER})?(?:{_MARK}+{_NUMBER})?{_MARK}*([NSEW]?)")


def fields_of(survey: Survey, pairs: Iterable[tuple[str, object]]) -> Fields:
    values = list(pairs)
    survey.headings.update((key, None) for key, _ in values)
    known = [
        (found, _in_percent(text) if found[0] in SHARES and says_percent(key) else text)
        for key, value in values
        if (found := survey.meaning(key)) and (text := text_of(value))
    ]
    known.sort(key=lambda pair: pair[0][1], reverse=True)
    fields = {name: text for (name, _), text in known if text.lower() not in _BLANK}
    names = {name: text for (name, _), text in known if name in ("id", "name", "source", "target")}
    return fields | {name: re.sub(r"^(\d+)\.0$", r"\1", text) for name, text in names.items()}


def _in_percent(text: str) -> str:
    return f"{text}%" if text[-1].isdigit() else text


def text_of(value: object) -> str:
    """One cell or JSON value, without the spaces, invisible marks and ="..." that spreadsheets add."""
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        value = int(value)
    if not isinstance(value, str | int | float):
        return ""
    text = " ".join(
        re.sub("[\u200b\u200e\u200f\ufeff]", "", unicodedata.normalize("NFC", str(value))).split()
    )
    return text[2:-1] if text.startswith('="') and text.endswith('"') else text


def degrees(text: str) -> float | None:
    """Decimal, with a point or a comma, or in degrees, minutes and seconds. None if it is neither."""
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
    east, north = degrees(text_of(lon)), degrees(text_of(lat))
    return None if east is None or north is None else (east, north)


def flag(fields: Fields, name: str, where: str, *, default: bool) -> bool:
    word = unicodedata.normalize("NFKC", fields.get(name, "")).lower()
    yes, no = (YES | _GATEWAY, NO) if name == "gateway" else (YES | UP, NO | DOWN)
    if word and word not in yes | no:
        raise UserError(f"{where}: {name} is {fields[name]!r}; write yes or no")
    return word in yes if word else default


def roof_of(survey: Survey, fields: Fields, where: str, position: Position | None = None) -> Roof:
    roof = Roof(fields.get("id") or fields.get("name", ""), where, position)
    roof.aliases = (fields["name"],) if "name" in fields else ()
    roof.gateway = flag(fields, "gateway", where, default=False)
    role = words_of(fields.get("role", ""), fields.get("type", ""))
    if "gateway" not in fields and role & _GATEWAY:
        roof.gateway_because = "Gateways, by their role or type"
    roof.online = flag(fields, "online", where, default=True) and not role & ABSENT
    roof.status = fields.get("status", "")
    roof.access_points, roof.asks = _count(fields, "access_points", where), _count(fields, "asks", where)
    if position is None and fields.keys() & {"lat", "lon"}:
        roof.position = lon_lat(fields.get("lon"), fields.get("lat"))
    elif position is None and "coordinates" in fields:
        parts = re.split(r"; ?|, |,(?=[^,]*\.)| (?=[-\d][^ ]*$)", fields["coordinates"][:120])
        roof.position = lon_lat(*parts[::-1]) if len(parts) == 2 else None
        survey.note("assumed", "Where one field holds both coordinates, latitude comes first")
    elif position is None and fields.keys() >= {"x", "y"}:
        roof.position, roof.in_metres = _metres(fields["x"], fields["y"], where), True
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
    words = words_of(kind, status)
    if words & WIRED and not words_of(kind) & WIRED:
        kind = status.lower()
    wired = bool(words & WIRED) or kind in wired_types
    if kind in survey.wired_types | survey.radio_types:
        wired = kind in survey.wired_types
    elif kind and not wired and not words & (RADIO | UP | DOWN):
        text = f"Links of type {fields['type']!r} are radio (if not: --wired TYPE)"
        survey.note("assumed", text, named(ends, where))
    online = flag(fields, "online", where, default=True) and not words_of(kind) & (ABSENT | {"down", "dead"})
    measures = {name: fields[name] for name in (*SHARES, "etx") if name in fields}
    return Span(where, ends, line, wired, online, measures=measures, status=status, kind=kind)


def named(ends: tuple[str, str] | None, where: str) -> str:
    return " to ".join(ends) if ends else where


def _count(fields: Fields, name: str, where: str) -> int | None:
    if name not in fields:
        return None
    if not (match := re.fullmatch(r"'?(\d{1,4})(?:[.,]00?)?", fields[name])):
        raise UserError(f"{where}: {name} is {fields[name]!r}, not a whole number below 10000")
    return int(match[1])


def _metres(x: str, y: str, where: str) -> Position | None:
    """Lengths, unlike degrees, may have marks that group their thousands."""

    def plain(text: str) -> str:
        if re.fullmatch(r"-?[1-9]\d{0,2}[.,]\d{3}", text) and "," in x + y:
            raise UserError(f"{where}: the mark in {text!r} could mean decimals or thousands; write 1234.5")
        marks = re.findall(r"[.,]", text)
        return re.sub(rf"(?<=\d)[ '{marks[0] if marks[1:] else ''}](?=\d{{3}})", "", text)

    return lon_lat(plain(x), plain(y))
