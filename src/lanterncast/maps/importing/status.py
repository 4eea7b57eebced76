"""Whether a site or a link is in service, from the words that operators use for that."""

import re
import unicodedata
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache

from lanterncast.maps.importing.headings import plain, vocabulary
from lanterncast.maps.importing.survey import Fields, Roof, Span, Survey
from lanterncast.model.errors import UserError

YES = vocabulary("true t yes y 1 1.0 x on ja j wahr oui si vrai ✓ ✔")
NO = vocabulary("false f no n 0 0.0 off nein falsch non faux")
UP = vocabulary(
    "online up active installed live ok operational working connected running deployed existing built"
    " production service degraded hotspot aktiv betrieb actif activo attivo operativo"
)
ABSENT = vocabulary(
    "offline inactive planned potential proposed abandoned removed decommissioned dropped retired"
    " dismantled cancelled canceled prospective geplant inaktiv"
)
"""Words that mean not in service wherever they stand, even in the name of a folder."""
DOWN = ABSENT | vocabulary(
    "down off not no non out be dead disabled planning pending scheduled requested request interested"
    " reserved building construction testing future survey wishlist closed deleted archived broken failed"
    " disconnected unreachable unsubscribe duplicate dupe invalid awaiting waiting soon formerly was"
    " nicht außer inactif inactivo inattivo"
)
RADIO = vocabulary("radio wifi wi wlan wireless mesh rf ptp ptmp wds 2.4ghz 5ghz 5.8ghz 6ghz")
WIRED = vocabulary(
    "cable wire wired ethernet lan fiber fibre vpn tunnel tun wireguard fastd l2tp gre vxlan dtd laser"
    " 24ghz 60ghz 70ghz 80ghz"
)


@lru_cache(maxsize=4096)
def words_of(*texts: str) -> frozenset[str]:
    text = unicodedata.normalize("NFKC", " ".join(texts)).lower().replace(" ghz", "ghz")
    return frozenset(re.findall(r"[\d.]{1,5}ghz|[^\W\d_]+|\d+|[✓✔]", text))


def filed_under(title: str) -> Fields:
    """What a folder or a list says of all that it holds: maps file sites as "Planned", and links as "VPN"."""
    words = words_of(title[:200])
    if words & (UP | RADIO):  # "Active and planned" says nothing of any one.
        return {}
    return ({"online": "no"} if words & ABSENT else {}) | (
        {"type": min(words & WIRED)} if words & WIRED else {}
    )


def settle_types(survey: Survey, spans: Sequence[Span]) -> None:
    """Takes one file's links. Types that are only numbers differ for a reason, which no word tells."""
    codes = Counter(span.kind for span in spans if span.kind.isdecimal())
    is_told = codes.keys() & survey.wired_types or codes.keys() <= survey.radio_types
    if len(codes) > 1 and not is_told and not survey.by_range:
        listed = ", ".join(f"{code[:40]} ({count:,})" for code, count in codes.most_common(12))
        raise UserError(
            f"{spans[0].where}: cannot tell which of these link types are radio: {listed};"
            " give --wired TYPE or --radio TYPE for each"
        )


def settle_statuses(survey: Survey, items: Sequence[Roof | Span]) -> None:
    """Takes one file's sites, or its links. Among known words, a strange one could mean either."""
    counts = Counter(item.status for item in items)
    meanings = {status: survey.statuses.get(plain(status), _usual(status)) for status in counts}
    strange = [status for status, means in meanings.items() if status and means is None]
    if (
        strange
        and not survey.keep_offline
        and any(status and _usual(status) is not None for status in counts)
    ):
        listed = ", ".join(f"{status[:40]!r} ({counts[status]:,})" for status in strange[:12])
        where = next(item.where for item in items if item.status == strange[0])
        raise UserError(
            f"{where}: cannot tell which of these statuses mean in service: {listed};"
            " give --status WORD=up or --status WORD=down for each"
        )
    for item in items:
        item.online &= meanings[item.status] is not False
        if item.status and meanings[item.status] is None and not survey.keep_offline:
            survey.note("assumed", "Statuses mean in service, as none is a known word (--status)", item.where)


def _usual(status: str) -> bool | None:
    words = words_of(status)
    if words & DOWN or status.lower() in NO:
        return False
    return True if words & (UP | WIRED | RADIO) or status.lower() in YES else None
