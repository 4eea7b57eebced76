"""The names and values that people give sites and links. Every format's attributes are read here.

Only the fields named below are ever looked at, so an owner's name, address or notes cannot reach a mesh.
"""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache

from lanterncast.maps.importing.survey import UNREADABLE, Position, Roof, Span, Survey
from lanterncast.model.errors import UserError

Fields = dict[str, str]
"""By the names in `SPELLINGS`. None is blank."""

SPELLINGS = {
    "id": "id nodeid siteid relayid nodenumber nn",
    "name": "name nodename sitename label hostname node site relay title",
    "lat": "lat latitude breite breitengrad latitud latitudine",
    "lon": "lon lng long longitude lange langengrad longitud longitudine",
    "x": "x easting east",
    "y": "y northing north",
    "wkt": "wkt geometry geom",
    "coordinates": "coordinates coords latlon latlng latlong gps",
    "gateway": "gateway isgateway uplink gw",
    "type": "type linktype nodetype kind medium technology",
    "role": "role",
    "status": "status state",
    "online": "online isonline active enabled",
    "access_points": "accesspoints aps",
    "asks": "asks",
    "source": "source from src sourceid fromid fromnode node1 nodea site1 sitea a",
    "target": "target to dst dest destination targetid toid tonode node2 nodeb site2 siteb b",
    "quality": "quality linkquality lq tq",
}
_MEANING = {
    word: (name, rank) for name, words in SPELLINGS.items() for rank, word in enumerate(words.split())
}


def _vocabulary(words: str) -> frozenset[str]:
    return frozenset(words.split())


_YES = _vocabulary("true t yes y 1 1.0 x on ja j wahr oui si vrai ✓ ✔")
_NO = _vocabulary("false f no n 0 0.0 off nein falsch non faux")
_BLANK = _vocabulary("null none nan n/a na #n/a nil - \N{EM DASH} \N{EN DASH} ? \\n")
_GATEWAY = _vocabulary("gateway gateways gw supernode supernodes uplink")
_UP = _vocabulary("online up active installed live ok operational working")
_DOWN = _vocabulary(
    "offline down off not inactive dead disabled planned potential proposed abandoned removed decommissioned"
)
_RADIO = _vocabulary("radio wifi wi wlan wireless mesh rf ptp ptmp 2.4ghz 5ghz 5.8ghz 6ghz")
_WIRED = _vocabulary(
    "cable wire wired ethernet lan fiber fibre vpn tunnel wireguard laser 24ghz 60ghz 70ghz 80ghz"
)
_LARGEST = 1e9
_NUMBER, _MARK = r"(\d+(?:\.\d+)?)", "[ °o:'\"\N{PRIME}\N{RIGHT SINGLE QUOTATION MARK}”]"
_ANGLE = re.compile(f"([-NSEW]?) ?{_NUMBER}(?:{_MARK}+{_NUMBER})?(?:{_MARK}+{_NUMBER})?{_MARK}*([NSEW]?)")


@lru_cache(maxsize=4096)
def meaning(heading: str) -> tuple[str, int] | None:
    """The field that a heading names, whatever its case, spacing and unit, and its rank (0 is best)."""
    plain = re.sub(r"[(\[][^(\[]*[)\]]", "", unicodedata.normalize("NFKD", heading[:200]).lower())
    word = re.sub(r"[^a-z0-9]", "", plain)
    return _MEANING.get(word) or _MEANING.get(re.sub(r"(?<=[xy])m$|(deg|degrees|dd|wgs84)$", "", word))


def fields_of(pairs: Iterable[tuple[str, object]]) -> Fields:
    known = [
        (found, _in_percent(text) if found[0] == "quality" and "%" in key else text)
        for key, value in pairs
        if (found := meaning(key)) and (text := text_of(value))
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
    word = fields.get(name, "").lower()
    yes, no = (_YES | _GATEWAY, _NO) if name == "gateway" else (_YES | _UP, _NO | _DOWN)
    if word and word not in yes | no:
        raise UserError(f"{where}: {name} is {fields[name]!r}; write yes or no")
    return word in yes if word else default


def roof_of(survey: Survey, fields: Fields, where: str, position: Position | None = None) -> Roof:
    roof = Roof(fields.get("id") or fields.get("name", ""), where, position)
    roof.aliases = (fields["name"],) if "name" in fields else ()
    roof.gateway = flag(fields, "gateway", where, default=bool(_words(fields, "role", "type") & _GATEWAY))
    roof.online = _is_online(survey, fields, where)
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


def span_of(survey: Survey, fields: Fields, where: str, line: tuple[Position, ...] = ()) -> Span:
    ends = (fields["source"], fields["target"]) if fields.keys() >= {"source", "target"} else None
    words, kind = _words(fields, "type", "status"), fields.get("type", "")
    wired = bool(words & _WIRED) or kind.lower() in survey.wired_types
    if kind and not wired and not words & (_RADIO | _UP | _DOWN):
        survey.note(
            "assumed", f"Links of type {kind!r} are radio (if not: --wired TYPE)", _named(ends, where)
        )
    online = _is_online(survey, fields, where) and not _words(fields, "type") & _DOWN
    quality = _share(fields.get("quality", ""))
    if quality is None and "quality" in fields and not wired:
        survey.note(
            "assumed",
            "Links whose quality is neither 0 to 1 nor written with % are good",
            _named(ends, where),
        )
    return Span(where, ends, line, wired, online, quality)


def _share(text: str) -> float | None:
    number = degrees(text.rstrip("% "))
    if number is not None and text.endswith("%"):
        number /= 100
    return number if number is not None and 0 <= number <= 1 else None


def _named(ends: tuple[str, str] | None, where: str) -> str:
    return " to ".join(ends) if ends else where


def _words(fields: Fields, *names: str) -> set[str]:
    text = " ".join(fields.get(name, "") for name in names).lower()
    return set(re.findall(r"[\d.]{1,5}ghz|[a-z]+|\d+", text.replace(" ghz", "ghz")))


def _is_online(survey: Survey, fields: Fields, where: str) -> bool:
    words = _words(fields, "status")
    if "status" in fields and not words & (_UP | _DOWN | _WIRED | _RADIO | _YES | _NO):
        survey.note("assumed", f"Status {fields['status']!r} means in service", where)
    return flag(fields, "online", where, default=True) and not words & _DOWN and not (words and words <= _NO)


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
