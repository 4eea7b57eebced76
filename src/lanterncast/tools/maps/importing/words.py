"""What operators' words say of a site or a link. They mean the same in a column, a title or a description.

A status counts as in service only if every word of it is known, since any other may negate the rest.
"""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache
from itertools import chain, count, pairwise, takewhile

from lanterncast.tools.maps.importing.headings import vocabulary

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
LEAST_DISH_GHZ = 10
"""From this band up, a link is off the channel."""
RADIO = vocabulary(
    "radio radios wifi wi wlan wireless mesh rf ptp ptmp wds funk richtfunk 2.4ghz 5ghz 5.8ghz 6ghz"
)
WIRED = vocabulary(
    "cable cables cabled wire wires wired ethernet eth lan fiber fibers fibre fibres vpn vpns tunnel"
    " tunnels tun wireguard fastd l2tp gre vxlan dtd xlink laser openvpn ipsec tinc zerotier copper dsl"
    " pon gpon epon xgspon ftth coax coaxial docsis moca adsl vdsl sfp airfiber mmwave"
    " powerline kabel glasfaser lwl fibra câble"
    " xdsl sdsl shdsl hdsl hfc fttb fttc fttp qsfp mpls wigig tailscale pptp sstp eoip"
) | {f"{ghz}ghz" for ghz in range(LEAST_DISH_GHZ, 301)}
GATEWAY = vocabulary("gateway gateways gw supernode supernodes uplink pop")
_BACKHAUL_TYPES = vocabulary(
    "backhaul dish dishes microwave lte cellular satellite starlink"
    " utp stp ftp sftp smf mmf singlemode multimode dac aoc fso dwdm cwdm leased"
)
"""As a link's type these are off the channel. In a remark they may only tell of its aerial or its purpose."""
_STATES = (YES | NO | UP | DOWN) | vocabulary("unauthorized unauthorised unknown")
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
_CABLE = re.compile(
    r"\b(cat(egory)?[-. ]?[3-8][ae]?|[\d.]*g(b|ig)?e|gigabit ?ethernet|fast ?ethernet"
    r"|[\d.]+g?[- ]?base-?[a-z]{1,3}\d?|rj-?45|o[ms][1-5])\b(?<!\bge)"
)
"""The names of Ethernet's kinds and cables, such as `Cat6`, `10GbE` and `1000BASE-T`."""
_BAND = re.compile(r"(?<![\d.,])(\d{1,6}(?:[.,]\d{1,3})?)[-_ ]?([gm])hz")
_HIGH_BAND = re.compile(r"\b((e|v|w|k|ka|ku)[- ]band|802\.11 ?a[dy])\b")
_DENIED = re.compile(r"\b\w+ ?[:=?] ?(no|false|0|none|nein|non)\b")
_MARKUP = re.compile(r"<[^<>]*>|\w+://\S+")
_CLAUSE_END = re.compile(r"[;,.\n|]")
_ASIDE = re.compile(r"[()\[\]]| [-\u2013\u2014] ")
_LEFT_OUT = re.compile(
    r"([(\[,;]| [-\u2013\u2014] )[\w ]{1,60}(?<!radio)(?<!antenna)s"
    r" (removed|dropped|deleted|excluded|omitted)\b"
)
_EITHER = re.compile(r"\b(?=([\w.]+) ?[+&/] ?([\w.]+))")
_AND = vocabulary("and or nor und")
_LINKS = vocabulary("link links line lines connection connections")
_SITES = vocabulary("node site relay roof hub") | GATEWAY - {"uplink"}
_EQUIPMENT = (WIRED | RADIO | _LINKS | {"uplink"}) - {"mesh"}
_OF_A_LINK = (_EQUIPMENT | ABSENT) | vocabulary(
    "roof rooftop mast antenna dish omni sector panel yagi channel ch los nlos sight signal snr rssi"
    " backhaul downlink backup primary secondary fallback standby direct weak strong good poor bad flaky slow"
    " fast stable unstable intermittent lossy ok up down online active installed pending via by to from"
)
_PROSE = re.compile(
    r"\b(an?|the|is|was|has|not|(?i:across|after|behind|if|only|since|through|until|via|when)) +\w"
)
_MEASURE = re.compile(r"\d[.,]\d|\d ?(%|(k?m|ft|mi|dbm?|[mg]hz|[kmg]bps|[kmg]bit)\b)|[( ]-\d", re.IGNORECASE)
_WORD = re.compile(r"[^\W_]+")
_FED_FROM = re.compile(r"\b(gateway|gw|uplink|connected|connection) ?[:=](?! ?(yes|true|fib))")


def _band(found: re.Match[str]) -> str:
    """One spelling for `11 GHz`, `11,2GHz` and `11200 MHz`."""
    ghz = float(found[1].replace(",", ".")) / (1000 if found[2] == "m" else 1)
    if ghz >= LEAST_DISH_GHZ:
        return f"{ghz:.0f}ghz"
    return found[0] if found[2] == "m" else f"{ghz:g}ghz"


@lru_cache(maxsize=4096)
def _in_order(text: str) -> tuple[str, ...]:
    text = re.sub(r"(?<=[a-z]{2})(?=[A-Z][a-z]{2})", " ", unicodedata.normalize("NFKC", text[:2000]))
    text = _JOINED.sub(r"\1", _NO_TROUBLE.sub("", _BAND.sub(_band, text.lower())))
    text = _HIGH_BAND.sub("mmwave", _CABLE.sub("cable", text))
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


@lru_cache(maxsize=4096)
def is_absent(text: str) -> bool:
    """Whether free text, such as a title or a type, says not in service. "Active and planned" does not."""
    order = _in_order(text)
    said = set(order) - _denied(order)
    is_down = said & ABSENT or ("down" in said and _all_known(said)) or _denied(order) & UP
    return bool(is_down) and not (said & UP and not {"be", "future", "suspended"} & said)


@lru_cache(maxsize=4096)
def cable_in(text: str) -> str:
    """The word by which it says that a link is off the mesh's channel, if any."""
    order = _in_order(text)
    said = set(order) - _denied(order)
    if "wireless" in _denied(order):
        return "wired"
    return min(said & (WIRED - _ANY_NETWORK if said & RADIO - {"mesh"} else WIRED), default="")


@lru_cache(maxsize=4096)
def is_radio_type(kind: str) -> bool | None:
    """Whether a link of this type is on the mesh's channel. None if its words do not tell."""
    words = words_of(kind)
    if cable_in(kind) or (words & _BACKHAUL_TYPES and not words & RADIO):
        return False
    return True if words & RADIO or in_service(kind) or is_absent(kind) else None


def is_state(text: str) -> bool:
    """Whether it is a status or a flag, and hardly a name. A letter or a number may be either."""
    return len(text) > 1 and text.isalpha() and text.lower() in _STATES


def says_gateway(text: str) -> bool:
    """Not if it is denied, as in "no uplink", or is yet to come."""
    words = words_of(text)
    return bool(words & GATEWAY) and not words & (DOWN | NO | _WANTING)


def filed_under(title: str) -> dict[str, str]:
    """The fields that a title implies for all below it: maps file sites as "Planned", and links as "VPN"."""
    return said_by(_LEFT_OUT.sub("", title[:2000].lower()))


def said_by(title: str) -> dict[str, str]:
    """The fields that a record's own title implies. Unlike a folder's, it tells of nothing left out."""
    title = _DENIED.sub("", _MARKUP.sub(" ", title[:2000]).lower())
    words, cable = words_of(title), cable_in(title)
    fields = {"online": "no"} if is_absent(title) else {}
    is_mixed = cable and words & RADIO and (words & _AND or _lists_both_kinds(title))
    if kind := "" if is_mixed else cable or min(words & RADIO - {"mesh"}, default=""):
        fields["type"] = kind
    if _names_gateways(title):
        fields["role"] = "gateway"
    return fields


def plainly_filed_under(text: str) -> dict[str, str]:
    """`filed_under`, from those clauses of a text that hold nothing else. "Upgrade planned" drops no site."""
    parts = (part for clause in _clauses(_LEFT_OUT.sub("", text[:2000].lower())) for part in clause)
    return filed_under(" ".join(filter(_is_plain, parts)))


def said_of_site(remarks: str, names: Iterable[str]) -> dict[str, str]:
    """Not what is said of its equipment or its neighbours, as in "Second antenna (planned)"."""
    own, fields = list[str](), {}
    titles = [_in_order(_ASIDE.split(name[:200])[0]) for name in names]
    for clause in _clauses(remarks):
        parts = list(takewhile(_is_plain, clause))
        if "role" in said_by(" ".join(parts)):
            fields["role"] = "gateway"
        own += takewhile(lambda part: _is_about(part, titles), parts)
    return fields | ({"online": "no"} if "online" in said_by(" ".join(own)) else {})


def mentions_absence(remarks: str) -> bool:
    """Of anything at all."""
    return any("online" in said_by(part) for clause in _clauses(remarks) for part in clause)


def without_names(title: str, *ends: Iterable[str]) -> str:
    """A link's title, less its sites' names. Part of one counts after "to", or beside the other site's."""
    title = title[:2000].lower()
    words = _WORD.findall(title)
    sites = [[own for name in names if (own := _WORD.findall(name[:200].lower()))] for names in ends]
    hits = [[at for at, word in enumerate(words) if any(word in own for own in site)] for site in sites]
    gone = set[int]()
    for site, places in zip(sites, hits, strict=True):
        whole = [
            range(at, at + len(own)) for own in site for at in places if words[at : at + len(own)] == own
        ]
        partial = [at for at in places if all(hits) or (at and words[at - 1] in ("to", "from"))]
        gone.update(chain(*whole) if whole else partial)
    position = count()
    return _WORD.sub(lambda word: "" if next(position) in gone else word[0], title)


def _is_about(part: str, titles: list[tuple[str, ...]]) -> bool:
    """Whether its subject, the last noun, is the site with these names: a "wireless node" is a node."""
    order = _in_order(part)
    for noun, number in pairwise(order):
        if noun in _SITES and number.isdecimal() and not any(_is_called(own, noun, number) for own in titles):
            return False
    nouns = [word for word in order if word in _SITES or word in _EQUIPMENT]
    return not (nouns and nouns[-1] in _EQUIPMENT) and not _FED_FROM.search(part.lower())


def _is_called(title: tuple[str, ...], noun: str, number: str) -> bool:
    """The site `n04` is "node 4", but `Supernode 4` is not."""
    return (
        bool(title) and title[-1].lstrip("0") == number.lstrip("0") and _SITES.intersection(title) <= {noun}
    )


def _clauses(text: str) -> list[list[str]]:
    """Each in parts, which brackets and dashes set off."""
    text = _MARKUP.sub(lambda tag: " " if "td" in tag[0] else "\n", text[:2000])
    return [_ASIDE.split(clause) for clause in _CLAUSE_END.split(text)]


def _is_plain(text: str) -> bool:
    return _all_known(words_of(text) - GATEWAY)


def _names_gateways(title: str) -> bool:
    """Unlike "Supernode 1" or "Uplink: 5 GHz link", which tell where sites are fed from."""
    words = words_of(title)
    names_one = any(map(str.isdecimal, words)) and not words & {"gateways", "supernodes", "since"}
    is_feed = names_one or words & (_LINKS | RADIO - {"mesh"}) or _FED_FROM.search(title)
    return says_gateway(title) and _is_plain(title) and "and" not in words and not is_feed


def _lists_both_kinds(title: str) -> bool:
    """As "WiFi + Fiber" does, and "Mesh VPN, 10 Mbit/s" does not."""
    pairs = (words_of(*pair) for pair in _EITHER.findall(title.replace("wi-fi", "wifi")))
    return any(pair & WIRED and pair & RADIO - {"mesh"} for pair in pairs)


def _denied(order: tuple[str, ...]) -> set[str]:
    """The words that follow a negation, as in "not yet built" and "not a VPN"."""
    words = [word for word in order if word not in _FILLERS and word not in ("yet", "longer", "of")]
    denied = {word for before, word in pairwise(words) if before in NEGATIONS}
    for first, joint, then in zip(order, order[1:], order[2:], strict=False):
        if first in denied and joint in _AND and {first, then} <= WIRED:  # "Without cables and tunnels".
            denied.add(then)
    return denied


def _all_known(words: frozenset[str] | set[str]) -> bool:
    return all(map(str.isdecimal, words - UP - DOWN - WIRED - RADIO - _FILLERS - YES))


def describes_a_link(remark: str) -> bool:
    """By its equipment, its state or a measure. `annex` or `north` could be part of a site's name."""
    return not _OF_A_LINK.isdisjoint(words_of(remark)) or bool(_MEASURE.search(remark[:200]))


def is_prose(remark: str) -> bool:
    """As `behind the school` and `needs a mast` are. A label, such as `North Wing` or `Block A`, is not."""
    return bool(_PROSE.search(remark[:200]))
