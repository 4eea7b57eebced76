"""Capacities, delays and frequencies, in whatever unit a value or its heading names."""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

MBPS_IN = {"bps": 1e-6, "kbps": 1e-3, "mbps": 1.0, "gbps": 1e3}
_PREFIXES = {"": 1e-6, "k": 1e-3, "m": 1.0, "g": 1e3, "t": 1e6}
_RATE = re.compile(
    r"(?i:(?P<prefix>k(?:ilo)?|m(?:ega)?|g(?:iga?)?|t|)i?)"
    r"(?:(?P<bytes>B(?:/s|ps)|(?i:bytes?(?:/s|ps)?))|(?i:b(?:its?)?(?:[/p]?s(?:ec)?)?|b?e)|)"
)
_MS_IN = {
    spelling: ms
    for ms, spellings in {
        1000: "s sec secs second seconds",
        1: "ms msec millis millisecond milliseconds",
        1e-3: "us \N{GREEK SMALL LETTER MU}s usec micros microsecond microseconds",
        1e-6: "ns nanoseconds",
    }.items()
    for spelling in spellings.split()
}
_GHZ_IN = {"ghz": 1, "mhz": 1e-3}
_FIGURE = r"(\d{1,3}(?:[ ,.']\d{3})+(?:[.,]\d{1,2})?|\d{1,13}(?:[.,]\d+)?(?:[eE][+-]?\d{1,2})?|[.,]\d+)"
_UNIT = r"([^\W\d]+(?:/s(?:ec)?)?|)"
_AMOUNT = re.compile(rf"['~<>≈]? ?{_FIGURE} ?{_UNIT}(?: ?/ ?{_FIGURE} ?{_UNIT})?")
_MARKED = re.compile(r"[\d.,]*\d")
_UNCLEAR = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")
"""Its mark may begin decimals, or group thousands."""
_OTHER_MARK = {".": ",", ",": "."}


class Amount(NamedTuple):
    number: float
    unit: float | None
    """In Mbps, ms or GHz. None if it has none."""
    is_doubtful: bool = False
    """Whether its mark could mean decimals or thousands."""

    def value(self, usual: float) -> float:
        return self.number * (self.unit or usual)


def unit_of(word: str, field: str) -> float | None:
    """What one of this unit is in Mbps, ms or GHz, whichever the field is in."""
    if field == "frequency":
        return _GHZ_IN.get(word.lower())
    if field in ("delay", "rtt"):
        return _MS_IN.get(word.lower())
    if not word or not (found := _RATE.fullmatch(word)):
        return None
    return _PREFIXES[found["prefix"][:1].lower()] * (8 if found["bytes"] else 1)


def unit_named(heading: str, field: str) -> str:
    """The word for a unit in a heading such as `speed_kbps`, `delayUs` or `Rate (Mbit/s)`, if any."""
    text = re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", unicodedata.normalize("NFKC", heading[-200:]))
    words: list[str] = re.findall(r"[^\W\d_]+(?:/s)?", text)
    if field.startswith("capacity") and (hertz := [word for word in words if word.lower() in _GHZ_IN]):
        return hertz[0]  # A channel's bandwidth is no capacity, and so is not read as one.
    return next((word for word in words[::-1] if unit_of(word, field) and word.lower() not in ("b", "e")), "")


@lru_cache(maxsize=4096)
def amount(text: str, field: str) -> Amount | None:
    """Of two figures, as in `100/20 Mbit/s`, the lower. None if it is no amount of this field."""
    if not (found := _AMOUNT.fullmatch(unicodedata.normalize("NFKC", text[:60]))):
        return None
    first, first_unit, second, second_unit = found.groups("")
    amounts = []
    for figure, word in ((first, first_unit or second_unit), (second, second_unit or first_unit)):
        if word and not unit_of(word, field):
            return None
        if figure:
            amounts.append(_amount(figure, unit_of(word, field), field))
    return min(amounts, key=lambda each: each.value(1))


def _amount(figure: str, unit: float | None, field: str) -> Amount:
    """One mark before three digits groups them in `1,000 Mbps` and `2.048 kbps`, and not in `0.250`.

    `1.000 Mbps` and `2,416 Mbps` are doubtful.
    """
    marks, is_grouped, is_doubtful = re.findall(r"[ ,.']", figure), False, False
    if _UNCLEAR.fullmatch(figure) and field.startswith("capacity") and (unit or 1) <= 1:
        is_round, is_comma = figure.endswith("00"), marks == [","]
        is_grouped = (unit or 1) < 1 or (is_comma and is_round)
        is_doubtful = not is_grouped and (is_comma or is_round)
    if is_grouped or marks[1:] or marks in ([" "], ["'"]):
        figure = figure.replace(marks[0], "")
    try:
        return Amount(float(figure.replace(",", ".")), unit, is_doubtful)
    except ValueError:
        return Amount(0, unit, is_doubtful=True)


def decimal_marks(texts: Iterable[str]) -> set[str]:
    """Those that these figures show beyond doubt. `37,5` and `1.000.000` each show a comma."""
    shown = set()
    for figure in (figure for text in set(texts) for figure in _MARKED.findall(text[:60])):
        if (marks := re.findall("[.,]", figure)) and not _UNCLEAR.fullmatch(figure):
            shown.add(_OTHER_MARK[marks[-1]] if marks[-1] in marks[:-1] else marks[-1])
    return shown


def settled(text: str, decimal: set[str]) -> str:
    """With each figure that could be read in two ways written so that it cannot, by these decimal marks."""

    def plainly(found: re.Match[str]) -> str:
        if not (decimal and (unclear := _UNCLEAR.fullmatch(found[0]))):
            return found[0]
        return f"{found[0]}0" if unclear[1] in decimal else found[0].replace(unclear[1], "")

    return _MARKED.sub(plainly, text[:60])


def gigahertz(text: str) -> float:
    """0 if it cannot be told. A bare figure is in MHz, unless it is one that names a band."""
    if not (found := amount(text, "frequency")):
        return 0
    is_band = found.number == 24 or 57 <= found.number <= 86
    return ghz if (ghz := found.value(1 if is_band else 1e-3)) <= 100 else 0
