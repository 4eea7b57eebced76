"""Settles what one file's statuses and link types mean, and stops where they could mean either."""

from collections import Counter
from collections.abc import Sequence

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.headings import plain
from lanterncast.tools.maps.importing.survey import Roof, Span, Survey
from lanterncast.tools.maps.importing.words import in_service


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
    """Takes one file's sites, or its links. A strange word could mean either, unless all of them have it."""
    counts = Counter(item.status for item in items)
    meanings = {status: survey.statuses.get(plain(status), in_service(status)) for status in counts}
    strange = [status for status, means in meanings.items() if status and means is None]
    if strange and not survey.keep_offline and len(set(map(plain, counts))) > 1:
        listed = ", ".join(f"{status[:40]!r} ({counts[status]:,})" for status in strange[:12])
        where = next(item.where for item in items if item.status == strange[0])
        raise UserError(
            f"{where}: cannot tell which of these statuses mean in service: {listed};"
            " give --status WORD=up or --status WORD=down for each, or --column ignore=HEADING"
        )
    for item in items:
        item.online &= meanings[item.status] is not False
        if item.status and meanings[item.status] is None and not survey.keep_offline:
            text = f"The status {item.status[:40]!r} means in service, as all have it (--status)"
            survey.note("assumed", text, item.where)
