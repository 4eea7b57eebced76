"""Captions, as side records in the base layer (`slices`).

A language has one caption at a time, which lasts until its time is over or the next begins. Each is repeated
every second, for whoever has just come. So is a language that is silent, so that viewers can choose it.
"""

from collections.abc import Iterator
from contextlib import suppress

import msgspec
from msgspec import Struct

from lanterncast.model.notices import language_problems
from lanterncast.video.stream import slices

MAX_LANGUAGES = 8
MAX_CHARACTERS = 200
MAX_SECONDS, USUAL_SECONDS = 30, 5

TOO_FAST = "lines come faster than the base layer can carry them; send this one again in a moment"

Lines = tuple[tuple[str, str], ...]
"""For each language, what shows at one moment, which may be nothing."""


class Caption(Struct, frozen=True):
    language: str
    """A tag, in lower case."""
    text: str
    from_ms: int
    until_ms: int
    """Both are air time."""


def pack_caption(caption: Caption, time_ms: int) -> bytes:
    """Its times count from that of the picture that carries it."""
    times = (caption.from_ms - time_ms, caption.until_ms - time_ms) if caption.text else (0, 0)
    return msgspec.msgpack.encode((caption.language, caption.text, *times))


def captions_in(base: bytes) -> Iterator[Caption]:
    for kind, data in slices.sides(base):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            if kind == slices.CAPTION:
                language, text, *times = msgspec.msgpack.decode(data, type=tuple[str, str, int, int])
                if not any(language_problems([language])):
                    yield Caption(language, text, *(slices.time_ms(base) + ms for ms in times))


def is_news(caption: Caption, last: Caption | None) -> bool:
    """Not if it only repeats the last of its language, or says that nothing shows while nothing does."""
    return last is None or (caption != last if caption.text else last.until_ms > caption.from_ms)
