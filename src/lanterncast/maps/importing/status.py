"""Whether a site or a link is in service, from the words that operators use for that."""

import re
import unicodedata
from collections import Counter
from collections.abc import Sequence

from lanterncast.maps.importing.headings import plain
from lanterncast.maps.importing.survey import Roof, Span, Survey
from lanterncast.model.errors import UserError


def vocabulary(words: str) -> frozenset[str]:
    return frozenset(words.split())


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


def words_of(*texts: str) -> set[str]:
    text = unicodedata.normalize("NFKC", " ".join(texts)).lower().replace(" ghz", "ghz")
    return set(re.findall(r"[\d.]{1,5}ghz|[^\W\d_]+|\d+|[✓✔]", text))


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
