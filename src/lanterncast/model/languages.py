"""Language tags (RFC 5646), and which of those on offer a reader is given.

The viewer's page has to choose with no connection, so `viewer-matching.js` has the same rule, and one table
of cases tests both. The tags' data is CLDR's. Here it comes from `langcodes`, which is loaded only when no
tag matches as it is.
"""

import re
from collections.abc import Collection, Iterable
from functools import lru_cache
from typing import NamedTuple

MOST_ACCEPTED, LONGEST_TAG = 12, 40
RIGHT_TO_LEFT = ("Adlm", "Arab", "Hebr", "Mand", "Nkoo", "Rohg", "Samr", "Syrc", "Thaa")

_WEIGHT = re.compile(r";\s*q\s*=\s*(\d+(?:\.\d*)?)", re.IGNORECASE | re.ASCII)
_READ_AS = {"nb": "no"}
"""Films say Norwegian, and browsers Bokmål."""


class _Form(NamedTuple):
    tag: str
    language: str
    script: str
    region: str
    """These two are the likeliest, if the tag has none."""
    is_abroad: bool
    """Its region is not its language's likeliest."""


def standard(tag: str) -> str:
    """Returns it as browsers ask for it, in lower case: `fre_CA` is `fr-ca`. What is no tag is `und`."""
    return _form(tag[:LONGEST_TAG]).tag


def is_right_to_left(tag: str) -> bool:
    return _form(tag).script in RIGHT_TO_LEFT


def best_language(wanted: Iterable[str], offered: Collection[str]) -> str | None:
    """Returns the nearest form of the first language that is on offer in any form."""
    for tag in filter(None, wanted):
        if same := [each for each in offered if each.lower() == tag.lower()]:
            return same[0]
        reader = _form(tag[:LONGEST_TAG])
        if kin := [each for each in offered if _form(each).language == reader.language]:
            return max(kin, key=lambda each: _nearness(reader, _form(each)))
    return None


def accepted_language(header: str, offered: Collection[str]) -> str | None:
    """By an Accept-Language header. A weight of 0 rules out each tag that begins so (RFC 9110, 12.5.4)."""
    weights = {
        each.partition(";")[0].strip().lower(): float(found[1]) if (found := _WEIGHT.search(each)) else 1
        for each in header.split(",")[:MOST_ACCEPTED]
    }

    def is_allowed(tag: str) -> bool:
        ranges = (each for each in weights if f"{tag.lower()}-".startswith(f"{each}-"))
        return bool(weights.get(max(ranges, key=len, default="und"), 1))

    allowed = list(filter(is_allowed, offered))
    wanted = sorted(filter(weights.__getitem__, weights), key=lambda tag: -weights[tag])
    return best_language(wanted, allowed) or next(iter(allowed), None)


def _nearness(reader: _Form, offer: _Form) -> tuple[int, ...]:
    """The script comes first, then the region, and then RFC 4647's lookup, which shortens the reader's tag.

    Forms that are spoken abroad are nearer to each other than to that at home, as es-AR is to es-MX.
    """
    return (
        offer.script == reader.script,
        offer.region == reader.region,
        len(offer.tag) * f"{reader.tag}-".startswith(f"{offer.tag}-"),
        offer.is_abroad == reader.is_abroad,
    )


@lru_cache(1024)
def _form(tag: str) -> _Form:
    from langcodes import Language, standardize_tag

    try:
        given = Language.get(standardize_tag(tag, macro=True))
    except (ValueError, KeyError):
        return _Form("und", tag, "", "", False)
    language, full = given.language or "und", given.maximize()
    home = Language.make(given.language, script=full.script).maximize().territory
    return _Form(
        given.to_tag().lower(),
        _READ_AS.get(language, language),
        full.script or "",
        full.territory or "",
        full.territory != home,
    )
