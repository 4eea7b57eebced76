"""The names that people give the fields of sites and links.

A heading is a column's title, or the path to a value inside a JSON record, such as `location.lat`. Only the
fields named here reach a mesh, so an owner's name, address or notes cannot.
"""

import re
import unicodedata
from functools import lru_cache
from typing import NamedTuple

from lanterncast.tools.maps.importing.units import unit_named

IGNORED = "ignore"
"""The field to which a user maps a heading that should not be read."""
MAX_DEPTH = 8
"""Of the objects inside a JSON document or a record, past which none is opened."""


class Meaning(NamedTuple):
    field: str
    rank: int
    """Of several headings for one field, the lowest that has a value counts."""


TOLD, OF_FORMAT, BY_VALUES, GUESSED, FOREIGN = -1, 999, 1000, 2000, 10_000
"""Ranks: the user's word comes first, and then the usual spellings. A guess must be borne out by the values.
A foreign one is for a position inside an object whose name says nothing."""


def vocabulary(words: str) -> frozenset[str]:
    return frozenset(words.split())


def _end(sides: str) -> str:
    """One end of a link: a side and a noun in either order, as in `tx_site`, `NODE1_ID` or `a_node_name`."""
    return " ".join(
        spelling
        for key in ("id", "", "name", "ip")
        for noun in ("node", "site", "relay", "device", "router", "host", "station", "end", "")
        for side in sides.split()
        if noun or (len(side) > 2 and side not in ("start", "end")) or key == "id"
        for spelling in (side + noun + key, noun + side + key, noun + key + side)
    )


_SOURCE_SIDES, _TARGET_SIDES = (
    "source from src a 1 tx start local lasthop sender transmitter",
    "target to dst dest destination b z 2 rx end remote receiver",
)


def _one_way(measures: str, ways: str) -> str:
    """A measure and a direction in either order, as in `pdr_ab` or `reverse loss`."""
    return " ".join(f"{measure}{way} {way}{measure}" for measure in measures.split() for way in ways.split())


_QUALITIES, _LOSSES = (
    "quality linkquality tq pdr prr deliveryratio delivery",
    "loss packetloss linkloss lossrate",
)
_THERE, _BACK = "forward fwd ab atob 12 az tx", "back backward reverse rev return ba btoa 21 za rx"
SPELLINGS = {
    "id": "id nodeid siteid relayid nodenumber nn networknumber",
    "name": "name nodename sitename label hostname node site relay title",
    "lat": "lat latitude breite breitengrad latitud latitudine gpslat nodelat sitelat sitelatitude",
    "lon": "lon lng long longitude lange langengrad longitud longitudine gpslon gpslng nodelon sitelon"
    " sitelongitude",
    "x": "x easting east pointx xcoord",
    "y": "y northing north pointy ycoord",
    "wkt": "wkt geometry geom thegeom",
    "coordinates": "coordinates coords latlon latlng latlong gps",
    "gateway": "gateway isgateway uplink gw popnode",
    "type": "type linktype nodetype kind medium technology",
    "role": "role",
    "status": "status nodestatus linkstatus sitestatus state",
    "online": "online isonline active enabled",
    "access_points": "accesspoints aps",
    "asks": "asks",
    "source": _end(_SOURCE_SIDES) + " a",
    "target": _end(_TARGET_SIDES) + " to toname toip b",
    "quality": "quality linkquality lq tq sourcetq pdr deliveryratio prr " + _one_way(_QUALITIES, _THERE),
    "quality_back": "nlq neighborlinkquality neighbourlinkquality targettq " + _one_way(_QUALITIES, _BACK),
    "loss": f"{_LOSSES} {_one_way(_LOSSES, _THERE)}",
    "loss_back": _one_way(_LOSSES, _BACK),
    "etx": "etx tcedgecost",
    "time": "time timestamp datetime date when ts measuredat sampledat",
}
_HINTS = {
    "coordinates": "location loc position pos geo point lonlat lnglat longlat",
    "gateway": "pop supernode",
    "online": "alive up connected reachable operational inservice installed",
    "offline": "offline down dead disabled inactive planned deleted removed decommissioned",
    "wired": "wired cable cabled ethernet fiber fibre vpn tunnel backhaul",
    "wireless": "wireless",
    "ends": "ends endpoints nodes sites between pair",
    "neighbours": "links neighbours neighbors peers connections edges adjacent linkinfo connectedto linkedto"
    " linksto neighbour neighbor peer parent upstream",
}
"""Words that mean a field only if its values agree."""
_AMOUNTS = {
    "capacity": "capacity bandwidth bw speed bitrate datarate rate throughput bandbreite downlinkcapacity"
    " downlink download downloadspeed downspeed txcapacity txrate txbitrate linerate syncrate syncspeed",
    "capacity_back": "capacityback uplinkcapacity upload uploadspeed upspeed rxcapacity rxrate rxbitrate",
    "capacity_out": "capacityout",
    "delay": "delay latency latenz",
    "rtt": "rtt roundtrip roundtriptime ping",
    "frequency": "frequency freq band frequenz",
}
"""Those that have a unit, and that the values must likewise bear out."""
_DOWNWARD = vocabulary("down downstream download downlink dl ds")
_UPWARD = vocabulary("up upstream upload uplink ul us")
_ONWARD = _DOWNWARD | vocabulary(f"{_THERE} transmit send egress out outbound outgoing")
_BACKWARD = _UPWARD | vocabulary(f"{_BACK} receive ingress inbound incoming")
"""The two directions of a capacity. Which is which does not matter, since the lower counts."""
_OF_A_LINE = vocabulary("downstream upstream ds us download upload")
_OF_TRAFFIC = vocabulary("out ingress egress inbound outbound incoming outgoing")
_DELAYS, _ROUND_TRIP = vocabulary(_AMOUNTS["delay"]), vocabulary("rtt roundtrip round trip ping")
_SAMPLED = vocabulary("avg average mean peak current now")
_USED = vocabulary("used use usage utilised utilized utilisation utilization traffic load consumed")
_SHARE_OR_PRICE = re.compile(r"(?i)[%$€£¥]|\b(percent|pct|eur|usd|gbp|chf|month|year)\b")
AMOUNTS = tuple(_AMOUNTS)
CAPACITIES = ("capacity", "capacity_out", "capacity_back")
"""The lowest counts."""
FIELDS = tuple(SPELLINGS | _HINTS | _AMOUNTS)
NAMES = ("id", "name", "source", "target")
SHARES = ("quality", "quality_back", "loss", "loss_back")
PLACES = ({"lat", "lon"}, {"x", "y"}, {"wkt"}, {"coordinates"})
POSITION = frozenset().union(*PLACES)

_USUAL, _HINTED, _MEASURED = (
    {word: Meaning(name, rank) for name, words in table.items() for rank, word in enumerate(words.split())}
    for table in (SPELLINGS, _HINTS, _AMOUNTS)
)
_NOUNS = vocabulary(
    "node site relay device router host station roof rooftop tower mast pole building endpoint"
)
_FILLERS = _NOUNS | vocabulary("is has link edge connection mesh current operational oper admin")
_BAGS = _FILLERS | vocabulary(
    "properties props attributes attrs tags fields data meta metadata info details extra flags status state"
    " identification overview config stats statistics metrics custom"
)
"""The names of objects that only gather a record's own fields."""
_NO_NAMES = _BAGS - _NOUNS - {"identification"}
"""A heading that ends in one of these tells of a site, as `from.device.status` does, and does not name it."""
_QUALIFIERS = vocabulary(
    "in max maximum nominal rated stated measured estimated avg average mean one way oneway port backhaul"
    " value"
)
_REMARKS = vocabulary("description desc comment comments note notes remark remarks beschreibung bemerkung")
_PEOPLE = vocabulary(
    "owner host contact admin administrator user member operator manager maintainer installer tenant resident"
    " customer subscriber volunteer landlord person author"
)
_ADDRESSES = vocabulary("ip ips ipv ipaddress ipaddr mac macs macaddress addr address addresses interfaces")
_NETWORKS = vocabulary("main primary management mgmt wifi wlan lan rf network value v 4 6")
_VALUE_KEYS = ("id", "value", "name", "slug", "label")
"""The keys under which an object holds the one value that it stands for."""
METRES_IN = {
    spelling: metres
    for metres, spellings in {
        1: "m metre metres meter meters",
        1000: "km kilometre kilometres kilometer kilometers",
        0.3048: "ft feet foot usft ftus",
        0.9144: "yd yard yards",
        1609.344: "mi mile miles",
        0.01: "cm",
        0.001: "mm",
    }.items()
    for spelling in spellings.split()
}
MERCATOR = "mercator"
_SIDES = vocabulary(f"{_SOURCE_SIDES} {_TARGET_SIDES}")


@lru_cache(maxsize=1 << 17)
def plain(heading: str) -> str:
    """Without its case, accents, spacing and punctuation."""
    return re.sub(r"[\W_]", "", unicodedata.normalize("NFKD", heading[:200]).lower())


def words_in(heading: str) -> list[str]:
    """Those of `snake_case`, `camelCase` and the like, without any remark in brackets."""
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])|(?<=[^\W\d])(?=\d)", " ", _without_remarks(heading))
    return [word for part in re.split(r"[\s_./:-]+", spaced) if (word := plain(part))]


@lru_cache(maxsize=1 << 17)
def meaning_of(heading: str) -> Meaning | None:
    """The field that a heading names, whatever its case, spacing and unit."""
    if plain(heading).endswith(("db", "dbm")) and re.search(r"(?i)loss|quality", heading[:200]):
        return None
    if "." in heading and plain(heading.partition(".")[0]) in _PEOPLE - {"admin"}:
        return None
    words = words_in(heading)
    if is_personal(heading) and words[-1] in ("name", "id", "label", "title"):
        return None
    if (share := _look_up(plain(heading.removesuffix("in %")), _USUAL)) and share.field in SHARES:
        return share  # Its brackets may hold its direction.
    if usual := _look_up(plain(_without_remarks(heading)), _USUAL):
        return usual
    if measured := _measured(heading):
        return Meaning(measured.field, GUESSED + measured.rank + len(words))
    if guess := _guess(words, _FILLERS) or _guess_from_path(heading):
        if guess.field in NAMES and words[-1] in _NO_NAMES:
            return None
        if guess.field in ("source", "target") and "site" not in words:
            words.append("")  # A site is a better end than one of its devices.
        return Meaning(guess.field, GUESSED + guess.rank % GUESSED + len(words))
    last = _guess(words[-1:], _FILLERS) or _guess(words_in(heading.rpartition(".")[2]), _FILLERS)
    if last and last.field in POSITION | {"neighbours"} and _SIDES.isdisjoint(words):
        is_placed = any(word.startswith("geo") or _is_position(word) for word in words[:-1])
        return Meaning(last.field, last.rank + len(words) + (GUESSED if is_placed else FOREIGN))
    return None


def is_personal(heading: str) -> bool:
    """Whether it may be about a person. `hostname` is a machine's, but "Host name" may be a householder's."""
    words = words_in(heading)
    is_machine = plain(heading) == "hostname" and " " not in heading.strip()
    is_end = "host" in words and not _SIDES.isdisjoint(words)
    return not (_PEOPLE.isdisjoint(words) or is_machine or is_end)


def unit_in(heading: str) -> str:
    """The unit of length or the projection that a heading names, if any."""
    if re.search(r"(?i)merc|3857|900913", heading[:200]):
        return MERCATOR
    words = re.findall(r"[a-z]+", re.sub(r"(?<=[a-zXY])(?=[A-Z][a-z])", " ", heading[:200]).lower())
    return next((word for word in words[::-1] if word in METRES_IN), "")


def without_side(heading: str, side: str) -> str:
    """`lat` for `lat_a` or `from.lat`, if the side is "source". Empty unless it is about that end."""
    words, sides = words_in(heading), (_SOURCE_SIDES if side == "source" else _TARGET_SIDES).split()
    if sum(word in sides for word in words) != 1:
        return ""
    return " ".join([*(word for word in words if word not in sides), *re.findall(r"\(.*\)", heading[:200])])


def is_remark(heading: str, *, titles: bool) -> bool:
    """Whether it holds free text about its record. A link's name is such a title, and is no id."""
    key = plain(heading.rpartition(".")[2])
    is_own = _BAGS.issuperset(words_in(heading.rpartition(".")[0]))
    return is_own and (key in _REMARKS or (titles and key in ("name", "title", "label", "linkname")))


def gathers_fields(key: str) -> bool:
    """Whether an object under this key is part of a record, as `data` and `location` are."""
    return _BAGS.issuperset(words := words_in(key)) or any(map(_is_position, words))


def is_own_address(heading: str) -> bool:
    """Whether it may hold a site's IP or MAC addresses, and not those of its gateway or its neighbours."""
    words = set(words_in(heading.lower() if heading.isalnum() and heading.startswith("IP") else heading))
    return bool(words & _ADDRESSES) and words <= _ADDRESSES | _BAGS | _NETWORKS


def is_olsr_quality(heading: str) -> bool:
    """Whether it is OLSR's LQ or NLQ. LQ is what a link's first end hears, and NLQ what its second does."""
    key = heading.rpartition(".")[2]
    return key == "linkQuality" or bool(
        re.fullmatch("n?lq|neighbou?rlinkquality", plain(_without_remarks(key)))
    )


def says_tq(heading: str) -> bool:
    return "tq" in words_in(heading)


def says_percent(heading: str) -> bool:
    return "%" in heading or plain(heading).endswith(("pct", "percent"))


def _measured(heading: str) -> Meaning | None:
    """An amount, by its name or by a rate's unit alone. UISP gives capacities inside a link's ends."""
    if (key := plain(heading.rpartition(".")[2])) in ("downlinkcapacity", "uplinkcapacity"):
        return _MEASURED[key]
    said = set(_all_words_in(heading))
    is_no_rate = said & _USED or _SHARE_OR_PRICE.search(heading[:200])
    for name in (name for name in AMOUNTS if not (is_no_rate and name in CAPACITIES)):
        unit = unit_named(heading, name)
        words = words_in("".join(heading.rsplit(unit, 1)) if unit else heading)
        words = [word for word in words if word not in _BAGS | _QUALIFIERS]
        if name == "capacity" and (found := _one_direction(heading, words, unit)):
            return found
        rest = "".join(word for word in words if word not in _ROUND_TRIP)
        if name == "delay" and rest in _DELAYS and not said.isdisjoint(_ROUND_TRIP):
            return _MEASURED["rtt"]
        found = _MEASURED.get("".join(words) or ("rate" if len(unit) > 3 else ""))
        if found and found.field == name:
            return found
    return None


def _one_direction(heading: str, words: list[str], unit: str) -> Meaning | None:
    """A capacity's name or unit with a direction, as in `Upstream speed`, `Speed (up)` or `rx_mbps`."""
    said = {*words, *_all_words_in(heading), *_inward(heading, unit)}
    rest = "".join(word for word in words if word not in _ONWARD | _BACKWARD)
    is_rate = re.fullmatch(r"(?i)[kmg](bit|.*[p/]s)", unit)  # `rx_bytes` counts traffic.
    found = _MEASURED.get(rest or ("rate" if is_rate else ""))
    if not (found and found.field == "capacity" and said & (_ONWARD | _BACKWARD)):
        return None
    return Meaning("capacity" if said & _ONWARD else "capacity_back", len(_MEASURED) + found.rank)


def _inward(heading: str, unit: str) -> set[str]:
    """The direction of `in_rate`, which `Rate in Mbps` does not have."""
    words = _all_words_in(heading.rsplit(unit, 1)[0] if unit else heading)
    return {"inbound"} if "in" in words[: -1 if unit and len(words) > 1 else None] else set()


def _all_words_in(heading: str) -> list[str]:
    return words_in(re.sub(r"[][()]", " ", heading[:200]))


def is_onward(heading: str) -> bool:
    return not _ONWARD.isdisjoint(_all_words_in(heading))


def may_be_traffic(heading: str) -> bool:
    """Whether a rate's heading may count traffic or ports, as `rx_mbps`, `Uplink` and `Peak rate` may.

    Only a line has a `Downstream`, and radios call their modulation's rate `tx_rate`.
    """
    unit = unit_named(heading, "capacity")
    said = set(_all_words_in("".join(heading.rsplit(unit, 1)) if unit else heading))
    said = said - {"in"} | _inward(heading, unit)
    ways, rest = said & (_ONWARD | _BACKWARD), said - _BAGS - _QUALIFIERS - _ONWARD - _BACKWARD
    if "capacity" in rest or ways & _OF_A_LINE:
        return False
    return bool(said & (_SAMPLED | _OF_TRAFFIC)) or (bool(ways) and rest <= {"throughput"})


def capacity_by_direction(heading: str) -> str:
    """The field, if the heading is only a line's direction."""
    return "capacity" if plain(heading) in _DOWNWARD else "capacity_back" * (plain(heading) in _UPWARD)


def _guess(words: list[str], fillers: frozenset[str]) -> Meaning | None:
    """As they are, then with every noun as "node", and then without the words that add nothing."""
    as_nodes = ["node" if word in _NOUNS else word for word in words if word in _NOUNS or word not in fillers]
    bare = [word for word in words if word not in fillers]
    for spelling in map("".join, (words, bare, as_nodes)):
        if found := _look_up(spelling, _USUAL) or _look_up(spelling, _HINTED):
            return found
    hinted = (
        _HINTED.get("".join(bare[:-1])) if bare[-1:] and bare[-1] in ("id", "ids", "name", "names") else None
    )
    return hinted if hinted and hinted.field == "neighbours" else None


def _guess_from_path(heading: str) -> Meaning | None:
    """`status.value` is a status, `flags.online` is `online`, and `from.identification.id` is `from_id`."""
    holder, _, key = heading[:200].rpartition(".")
    if not holder:
        return None
    held = meaning_of(holder) if plain(key) in _VALUE_KEYS else None
    if held and held.field not in POSITION | {"neighbours"}:
        return Meaning(held.field, held.rank + _VALUE_KEYS.index(plain(key)))
    own = _guess(words_in(key), _FILLERS) if _BAGS.issuperset(words_in(holder)) else None
    return own or _guess(words_in(heading), _BAGS)


def _is_position(word: str) -> bool:
    return word in f"{SPELLINGS['coordinates']} {_HINTS['coordinates']}".split()


def _look_up(word: str, table: dict[str, Meaning]) -> Meaning | None:
    units = rf"(in)?({'|'.join(METRES_IN)}|(web)?merc(ator)?|(epsg)?3857)$|^(web)?merc(ator)?"
    if (bare := table.get(re.sub(units, "", word))) and bare.field in ("x", "y"):
        return bare
    units = r"(deg|degrees|dd|wgs84|pct|percent)$"
    return table.get(word) or table.get(re.sub(units, "", word))


def _without_remarks(heading: str) -> str:
    return re.sub(r"[(\[][^(\[]*[)\]]", "", unicodedata.normalize("NFKD", heading[:200]))
