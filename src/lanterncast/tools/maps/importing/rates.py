"""Which of a listing's columns of rates are a link's capacity, and which are its traffic.

A column is one or the other in every row. The lowest of a link's `CAPACITIES` counts, so columns that are all
to count get a field each.
"""

from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.headings import (
    CAPACITIES,
    GUESSED,
    TOLD,
    Meaning,
    is_onward,
    may_be_traffic,
    words_in,
)
from lanterncast.tools.maps.importing.survey import Listing, Survey
from lanterncast.tools.maps.importing.units import Amount, amount


def rate_in(text: str) -> Amount | None:
    """A capacity of 0 is what equipment reports when it knows none."""
    found = amount(text, "capacity")
    return found if found and (found.number or found.is_doubtful) else None


def with_rates_told_apart(
    survey: Survey, listing: Listing, meanings: dict[str, Meaning]
) -> dict[str, Meaning]:
    """What may be traffic is dropped if any row has it beside a capacity, for the link or each way."""
    rates = {heading: meaning for heading, meaning in meanings.items() if meaning.field in CAPACITIES}
    guessed = [heading for heading, meaning in rates.items() if meaning.rank >= GUESSED]
    outward = [words for h in guessed if may_be_traffic(h) and "out" in (words := words_in(h))]
    doubtful = [h for h in guessed if may_be_traffic(h) or _turned_outward(h) in outward]
    onward = [heading for heading in guessed if rates[heading].field == "capacity" and is_onward(heading)]
    whole = [h for h in rates if rates[h].field == "capacity" and h not in doubtful and h not in onward]
    back = [heading for heading, meaning in rates.items() if meaning.field == "capacity_back"]
    of_whole, of_onward, of_back = (
        {number for h in some if doubtful and h not in doubtful for number in _rows_with_a_rate(listing, h)}
        for some in (whole, onward, back)
    )
    stated = of_whole | (of_onward & of_back)
    kept = {heading: meaning for heading, meaning in meanings.items() if heading not in rates}
    if any(not stated.isdisjoint(_rows_with_a_rate(listing, heading)) for heading in doubtful):
        text = "Rates beside a capacity that may be traffic (--column capacity_out=HEADING)"
        survey.note("unread", text, *(heading[:40] for heading in doubtful))
        rates = {heading: meaning for heading, meaning in rates.items() if heading not in doubtful}
    if whole and all(rates[heading].rank != TOLD for heading in whole):
        rates |= {
            heading: rates[heading]._replace(field="capacity_out") for heading in onward if heading in rates
        }
    kept |= _with_ties_apart(survey, rates)
    return {heading: kept[heading] for heading in meanings if heading in kept}


def _with_ties_apart(survey: Survey, rates: dict[str, Meaning]) -> dict[str, Meaning]:
    """Headings that differ only in brackets or signs, as `Capacity (A to B)` and `(B to A)` do, all count."""
    free = [name for name in CAPACITIES if all(each.field != name for each in rates.values())]
    apart, firsts = dict(rates), dict[Meaning, str]()
    for heading, meaning in rates.items():
        if (first := firsts.setdefault(meaning, heading)) != heading and free:
            apart[heading] = meaning._replace(field=free.pop())
            text = f"The lower of {first[:40]!r} and {heading[:40]!r} counts (--column ignore=HEADING)"
            survey.note("assumed", text)
    return apart


def _turned_outward(heading: str) -> list[str]:
    """Only its twin tells that `bandwidth_in_mbps` has a direction."""
    return ["out" if word == "in" else word for word in words_in(heading)]


def _rows_with_a_rate(listing: Listing, heading: str) -> list[int]:
    return [n for n in listing.headings[heading] if rate_in(text_of(listing.rows[n][heading]))]
