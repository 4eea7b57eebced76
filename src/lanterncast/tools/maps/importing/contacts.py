"""Which ids look like an email address or a phone number. Ids become viewers' addresses, so they are public.

Countries group their numbers in every way, so any long group of digits counts unless it is a machine's name.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

_EMAIL = re.compile(r"\w ?(@|[(\[{]at[)\]}]) ?[\w-]+ ?(\.|[(\[{]dot[)\]}]) ?\w|\w at [\w-]+ dot \w")
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_NO_PHONE = re.compile(
    r"(?<![\d+])(?<!\d[ .-])("
    rf"{_OCTET}(?P<dot>[.-]){_OCTET}(?P=dot){_OCTET}(?P=dot){_OCTET}(/\d\d?)?"  # An IP address,
    r"|[\da-f]{2}([:-][\da-f]{2}){5,7}|[\da-f]{4}(\.[\da-f]{4}){2}"  # a MAC address,
    r"|[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}"  # a UUID,
    r"|(19|20)\d\d[./-][01]\d[./-][0-3]\d( \d\d:\d\d)?|[0-3]?\d[./-][0-3]?\d[./-](19|20)\d\d"  # a date,
    r"|-?\d{1,3}\.\d+[ ,_/]+-?\d{1,3}\.\d+"  # or a position.
    r")(?![.-]?\d)"
)
_HOST_AND_IP = re.compile(rf"(?<=[a-z])[1-9]\d{{0,3}}[-_]{_OCTET}(\.{_OCTET}){{3}}(?![.-]?\d)")
_CODED = re.compile(r"(?!PH-)([A-Z]{1,4}-1\d\d|SN-20\d\d)-\d{4}")
"""Local numbers hardly ever begin with 1. After `SN` there may be a year instead."""
_GROUPS = re.compile(r"\d+(?:[ ()./_-]{1,3}\d+)+")
_LONG_DIGITS = 9
_SHORT = re.compile(
    r"(?<!\d)(\d{3,4}[ .-]\d{4}|\d\d([ .-]\d\d){3}|\d{3} \d\d \d{2,3}|0\d+[ /-]\d{5,})(?![^\W_])"
)
_ANNOUNCED = re.compile(r"(\+|\b(tel|telefon|phone|mob|mobile?|cell|call|fax)[\W_]*)\(?(\d[ ()./-]{0,3}){7}")
_BARE = re.compile(r"(?<![^\W_])\d{9,15}(?![^\W_])")
_AFTER_A_WORD = re.compile(r"(?<=[^\W\d_]{3})(?<![a-f]{3})\d{9,15}(?![^\W_])")
"""Fewer letters are a serial number's, and a to f may be a MAC address's."""
_DIALLED = re.compile(
    r"0[1-9]\d{7,9}|00[1-9]\d{10,12}|1?[2-9]\d\d[2-9]\d{6}|(?!20[0-3]|.*0000)[2-9]\d{10,12}"
)
"""The last is a number whose + a spreadsheet has dropped, unless it begins with a year or is padded."""
_HEX = re.compile(r"(?<![^\W_])(?=\d*[a-f])[\da-f]{12}(?![^\W_])")
"""A MAC address with no colons. Now and then one has only digits."""


class Contacts(NamedTuple):
    """Ungrouped digits that could be dialled are a serial number in one file and a phone in another."""

    plain: set[str]
    likely: set[str]
    """Such digits, where most of their kind could be dialled."""
    unlikely: set[str]


def contacts_among(ids: Collection[str]) -> Contacts:
    serials = _coded_serials(ids)
    texts = {name: _plain(name) for name in ids if name not in serials}
    plainly = {name for name, text in texts.items() if _is_contact(text)}
    dialled = [*_dialled(texts, _BARE), *_dialled(texts, _AFTER_A_WORD)]
    likely = {name for name, are_most in dialled if are_most} - plainly
    return Contacts(plainly, likely, {name for name, _ in dialled} - likely - plainly)


def _dialled(texts: dict[str, str], kind: re.Pattern[str]) -> list[tuple[str, bool]]:
    """The ids with digits that could be dialled, each with whether most runs of that kind and length could.

    Those that follow the same text are a series, which must not outvote the rest, so each also votes apart.
    """
    runs = [
        (name, text[: run.start()], run[0]) for name, text in texts.items() for run in kind.finditer(text)
    ]
    uses = Counter(before for _, before, _ in runs)
    macs = sum(bool(_HEX.search(text)) for text in texts.values())
    together, apart = Counter[int](), Counter[tuple[str | None, int]]()
    dialled = []
    for name, before, digits in runs:
        series, vote = before if uses[before] > 1 else None, 1 if _DIALLED.fullmatch(digits) else -1
        together[len(digits)] += vote
        apart[series, len(digits)] += vote
        if vote > 0:
            dialled.append((name, series, len(digits)))
    return [
        (name, max(together[length], apart[series, length]) > (macs if length == 12 else 0))
        for name, series, length in dialled
    ]


def _coded_serials(ids: Collection[str]) -> set[str]:
    """Such as RT-101-2001. Several share all but the last group, as people's phones would not."""
    coded = (found for name in ids if (found := _CODED.fullmatch(name)))
    codes = {found[0]: found[1] for found in coded if not _ANNOUNCED.search(found[0].lower())}
    uses = Counter(codes.values())
    return {name for name, code in codes.items() if uses[code] > 1 or code.startswith("SN-20")}


def _plain(name: str) -> str:
    text = _HOST_AND_IP.sub("#", unicodedata.normalize("NFKC", name).lower())
    return _NO_PHONE.sub("#", re.sub("[\u2010-\u2015\u2212\u00b7]", "-", text))


def _is_contact(text: str) -> bool:
    grouped = (sum(map(str.isdigit, group)) >= _LONG_DIGITS for group in _GROUPS.findall(text))
    return any(grouped) or any(pattern.search(text) for pattern in (_EMAIL, _SHORT, _ANNOUNCED))
