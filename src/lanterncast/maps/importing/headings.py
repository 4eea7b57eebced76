"""The names that people give the fields of sites and links.

Only the fields named here are ever looked at, so an owner's name, address or notes cannot reach a mesh.
"""

import re
import unicodedata
from functools import lru_cache

IGNORED = "ignore"
"""The field to which a user maps a heading that should not be read."""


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
    "source": _end("source from src a 1 tx start local lasthop") + " a",
    "target": _end("target to dst dest destination b z 2 rx end remote") + " to toname toip b",
    "quality": "quality linkquality lq tq sourcetq pdr deliveryratio",
    "quality_back": "nlq neighborlinkquality neighbourlinkquality targettq",
    "loss": "loss packetloss linkloss lossrate",
    "etx": "etx tcedgecost",
}
SHARES = ("quality", "quality_back", "loss")
_MEANING = {
    word: (name, rank) for name, words in SPELLINGS.items() for rank, word in enumerate(words.split())
}


@lru_cache(maxsize=4096)
def plain(heading: str) -> str:
    """Without its case, accents, spacing and punctuation."""
    return re.sub(r"[\W_]", "", unicodedata.normalize("NFKD", heading[:200]).lower())


@lru_cache(maxsize=4096)
def usual_meaning(heading: str) -> tuple[str, int] | None:
    """The field that a heading names, whatever its case, spacing and unit, and its rank (0 is best)."""
    if plain(heading).endswith(("db", "dbm")) and re.search(r"(?i)loss|quality", heading[:200]):
        return None
    word = plain(re.sub(r"[(\[][^(\[]*[)\]]", "", unicodedata.normalize("NFKD", heading[:200])))
    units = r"(?<=[xy])m$|(deg|degrees|dd|wgs84|pct|percent)$"
    return _MEANING.get(word) or _MEANING.get(re.sub(units, "", word))


def says_percent(heading: str) -> bool:
    return "%" in heading or plain(heading).endswith(("pct", "percent"))
