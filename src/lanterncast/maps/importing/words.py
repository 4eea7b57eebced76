"""What operators' words say of a site or a link. They mean the same in a column, a title or a description.

A status counts as in service only if every word of it is known, since any other may negate the rest.
"""

import re
import unicodedata
from functools import lru_cache
from itertools import pairwise

from lanterncast.maps.importing.headings import vocabulary

YES = vocabulary("true t yes y 1 1.0 x on ja j wahr oui si vrai ✓ ✔")
NO = vocabulary("false f no n 0 0.0 off nein falsch non faux")
UP = vocabulary(
    "online up active installed live ok operational working connected running deployed existing built"
    " production service degraded hotspot aktiv betrieb actif activo attivo operativo inservice enabled"
    " alive operative activa attiva actief installiert verbunden servicio servizio"
)
ABSENT = vocabulary(
    "offline inactive planned potential proposed abandoned removed decommissioned dropped retired"
    " dismantled cancelled canceled prospective geplant geplante inaktiv future planning planung wishlist"
    " suspended defunct stillgelegt abgebaut inactif inactivo inattivo dead disabled broken disconnected"
    " uninstalled deinstalled undeployed unbuilt unconnected inoperative inoperational nonoperational"
    " deactivated"
)
"""Words that mean not in service wherever they stand, even in the name of a folder."""
NEGATIONS = vocabulary(
    "not no non never without out formerly was ex nicht nie kein keine ohne außer ausser hors pas sans"
    " fuera sin fuori niet buiten"
)
DOWN = (ABSENT | NEGATIONS) | vocabulary(
    "down off be pending scheduled requested request interested reserved building construction testing"
    " survey closed deleted archived failed unreachable unsubscribe duplicate dupe invalid awaiting"
    " waiting soon"
)
RADIO = vocabulary(
    "radio radios wifi wi wlan wireless mesh rf ptp ptmp wds funk richtfunk 2.4ghz 5ghz 5.8ghz 6ghz"
)
WIRED = vocabulary(
    "cable cables cabled wire wires wired ethernet eth lan fiber fibers fibre fibres vpn vpns tunnel"
    " tunnels tun wireguard fastd l2tp gre vxlan dtd laser openvpn ipsec tinc zerotier copper dsl"
    " powerline kabel glasfaser lwl fibra câble 24ghz 60ghz 70ghz 80ghz"
)
GATEWAY = vocabulary("gateway gateways gw supernode supernodes uplink pop")
_ANY_NETWORK = vocabulary("lan ethernet")
"""These mean a cable only by themselves: a wireless LAN is radio."""
_WANTING = vocabulary("none needs needed need wants wanted lacks missing lost via behind candidate former")
_FILLERS = vocabulary(
    "in en is a the now still currently fully since seit as of at use status type link links line lines"
    " node nodes site sites relay relays roof roofs hub hubs connection connections fi and stable good all"
    " csv"
)
_NO_TROUBLE = re.compile(r"\b(no|without|keine?|ohne) (known )?(issue|problem|fault|error|outage|alarm)\w*")
_JOINED = re.compile(
    r"\b(w(?=[-_ ]lan\b)|wire(?=[-_ ]less)|o(?:ff|n)(?=[-_ ]line\b)|(?:de|un|dis)(?=[-_ ]"
    r"(?:inst|conn|act|deploy|commis|built))|in(?=[-_](?:a[ckt]t|operat)|\sa[ckt]t\w+$))[-_ ]"
)
_DENIED = re.compile(r"\b\w+ ?[:=?] ?(no|false|0|none|nein|non)\b")
_MARKUP = re.compile(r"<[^<>]*>|\w+://\S+")
_CLAUSE_END = re.compile(r"[()\[\];,.\n|]| [-\u2013\u2014] ")


@lru_cache(maxsize=4096)
def _in_order(text: str) -> tuple[str, ...]:
    text = re.sub(r"(?<=[a-z]{2})(?=[A-Z][a-z]{2})", " ", unicodedata.normalize("NFKC", text[:2000]))
    text = _JOINED.sub(r"\1", _NO_TROUBLE.sub("", text.lower().replace(" ghz", "ghz")))
    text = (
        text.replace("meshvpn", "mesh vpn")
        .replace("wire guard", "wireguard")
        .replace("super node", "supernode")
    )
    return tuple(re.findall(r"[\d.]{1,5}ghz|\bl2tp|[^\W\d_]+|\d+|[✓✔]", text))


def words_of(*texts: str) -> frozenset[str]:
    return frozenset(word for text in texts for word in _in_order(text))


def in_service(status: str) -> bool | None:
    """None if it cannot be told."""
    words = words_of(status)
    if any(first in NEGATIONS and then in ABSENT | {"down"} for first, then in pairwise(_in_order(status))):
        return None
    if words & DOWN or status.lower() in NO:
        return False
    return True if status.lower() in YES or (words & (UP | WIRED | RADIO) and _all_known(words)) else None


def is_absent(text: str) -> bool:
    """Whether free text, such as a title or a type, says not in service. "Active and planned" does not."""
    order = _in_order(text)
    said = set(order) - _denied(order)
    is_down = said & ABSENT or ("down" in said and _all_known(said)) or _denied(order) & UP
    return bool(is_down) and not (said & UP and not {"be", "future", "suspended"} & said)


def cable_in(text: str) -> str:
    """The word by which it says that a link is off the mesh's channel, if any."""
    order = _in_order(text)
    said = set(order) - _denied(order)
    if "wireless" in _denied(order):
        return "wired"
    return min(said & (WIRED - _ANY_NETWORK if said & RADIO - {"mesh"} else WIRED), default="")


def says_gateway(text: str) -> bool:
    """Not if it is denied, as in "no uplink", or is yet to come."""
    words = words_of(text)
    return bool(words & GATEWAY) and not words & (DOWN | NO | _WANTING)


def filed_under(title: str) -> dict[str, str]:
    """The fields that a title implies for all below it: maps file sites as "Planned", and links as "VPN"."""
    title = _DENIED.sub("", _MARKUP.sub(" ", title[:2000]).lower())
    words, cable = words_of(title), cable_in(title)
    fields = {"online": "no"} if is_absent(title) else {}
    is_mixed = cable and words & RADIO and words & {"and", "or", "und"}
    if kind := "" if is_mixed else cable or min(words & RADIO - {"mesh"}, default=""):
        fields["type"] = kind
    if says_gateway(title) and _all_known(words - GATEWAY) and "and" not in words:
        fields["role"] = "gateway"
    return fields


def plainly_filed_under(text: str) -> dict[str, str]:
    """The same, from those clauses of a text that hold nothing else. "Upgrade planned" drops no site."""
    clauses = _CLAUSE_END.split(_MARKUP.sub(lambda tag: " " if "td" in tag[0] else "\n", text[:2000]))
    return filed_under(" ".join(clause for clause in clauses if _all_known(words_of(clause) - GATEWAY)))


def _denied(order: tuple[str, ...]) -> set[str]:
    """The words that follow a negation, as in "not yet built" and "not a VPN"."""
    words = [word for word in order if word not in _FILLERS and word not in ("yet", "longer", "of")]
    return {word for before, word in pairwise(words) if before in NEGATIONS}


def _all_known(words: frozenset[str] | set[str]) -> bool:
    return all(map(str.isdecimal, words - UP - DOWN - WIRED - RADIO - _FILLERS - YES))
