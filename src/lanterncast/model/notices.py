"""Notices: texts that an operator has viewers shown, everywhere or at some access points.

A notice is known by its audience, so a second one for the same access points replaces the first.

Invariant: all that stand fit in `most_bytes`, so they never crowd out the base layer, in which they travel.
Invariant: until a notice would have ended, some notice stands, if only one with no text. So a relay that was
away when it was withdrawn is still told.
"""

import re
import unicodedata
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec
from msgspec import Struct, structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh

MAX_SECONDS = 7 * 24 * 3600
MAX_CHARACTERS = 500
MAX_NOTICES = 32
BASE_MS, LEAST_BYTES = 40, 600
"""All the notices must fit in so much of the base layer's time, or else in so many bytes."""
WRAPPING_BYTES, TIME_BYTES = 80, 10
"""On the air they have a signature and a serial, and each has its end."""

_LANGUAGE_TAG = re.compile(r"[a-z]{2,3}(-[a-z0-9]{1,8}){0,3}", re.IGNORECASE | re.ASCII)

Texts = tuple[tuple[str, str], ...]
"""Each after its language tag. The first is for a viewer who reads none of them."""


class Notice(Struct, frozen=True, array_like=True):
    text: Texts
    aps: tuple[str, ...] | None = None
    """None is everywhere."""
    seconds: float = 0
    ends_s: float = 0
    """In Unix time, since it outlives a run. In a simulation it is air time."""


Notices = tuple[Notice, ...]


def language_problems(tags: Iterable[str]) -> Iterator[str]:
    seen = set()
    for tag in tags:
        if not _LANGUAGE_TAG.fullmatch(tag):
            yield f"{tag[:40]!r} is not a language tag, such as 'en' or 'es-MX'"
        elif tag.lower() in seen:
            yield f"the language {tag!r} is given twice"
        seen.add(tag.lower())


def text_problems(text: Mapping[str, str], most_characters: int = MAX_CHARACTERS) -> Iterator[str]:
    yield from language_problems(text)
    for tag, words in text.items():
        if len(words) > most_characters:
            yield f"the text in {tag!r} has {len(words):,} characters, and the limit is {most_characters}"
        if any(unicodedata.category(each) in ("Cc", "Cs") and each not in "\r\n\t" for each in words):
            yield f"the text in {tag!r} has a control character"


def texts_of(text: Mapping[str, str]) -> Texts:
    """Returns those that are not blank."""
    return tuple((tag, words) for tag, words in text.items() if words.strip())


def in_force(notices: Notices, now_s: float) -> Notices:
    return tuple(notice for notice in notices if notice.text and notice.ends_s > now_s)


def with_notice(notices: Notices, given: Notice, now_s: float, mesh: Mesh) -> Notices:
    """Returns what stands after that order, or raises UserError.

    One with no text withdraws every notice, or takes its access points out of those that name them.
    """
    standing = in_force(notices, now_s)
    if given.text:
        after = [*(notice for notice in standing if notice.aps != given.aps), given]
        _check_size(after, mesh)
    else:
        after = list(_withdrawn(standing, given.aps)) if given.aps is not None else []
    last_s = max((notice.ends_s for notice in notices), default=0)
    is_outlived = last_s > max([now_s, *(notice.ends_s for notice in after)])
    return (*after, *[Notice((), ends_s=last_s)] * is_outlived)


def packed_words(notices: Iterable[Notice]) -> bytes:
    """Returns all but their times, as they go on the air."""
    return zlib.compress(msgspec.msgpack.encode([(n.text, n.aps) for n in notices if n.text]), 9)


def most_bytes(mesh: Mesh) -> int:
    return max(
        LEAST_BYTES, round(BASE_MS / mesh.radio.frame_ms * mesh.layers[0].slots * mesh.radio.payload_bytes)
    )


def _withdrawn(notices: Notices, aps: Iterable[str]) -> Iterator[Notice]:
    gone = set(aps)
    for notice in notices:
        if notice.aps is None:
            yield notice
        elif left := tuple(name for name in notice.aps if name not in gone):
            yield structs.replace(notice, aps=left)


def size_on_air(notices: Sequence[Notice]) -> int:
    return WRAPPING_BYTES + TIME_BYTES * len(notices) + len(packed_words(notices))


def _check_size(notices: Sequence[Notice], mesh: Mesh) -> None:
    if len(notices) > MAX_NOTICES:
        raise UserError(f"at most {MAX_NOTICES} notices can stand at once, so withdraw one first")
    if (size := size_on_air(notices)) > most_bytes(mesh):
        raise UserError(
            f"the notices would take {size:,} bytes on the air, and the base layer has room for "
            f"{most_bytes(mesh):,}; shorten the text, name fewer access points, or withdraw another notice"
        )
