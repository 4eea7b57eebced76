"""A captioner's line, as `POST /captions` takes it.

Invariant: a line is confirmed only once a head-end has said that a gateway has had it.
"""

import asyncio
import random
from collections.abc import Callable, Iterable
from typing import Annotated

from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.model.notices import text_problems
from lanterncast.protocol.messages.cable import HEAD_END, PROMISE_S, Typed
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.request_line import Fate, RequestLine
from lanterncast.video.stream.captions import (
    MAX_CHARACTERS,
    MAX_LANGUAGES,
    MAX_SECONDS,
    TOO_FAST,
    USUAL_SECONDS,
)

RESEND_S = 0.2
NOT_AIRED = "no head-end has confirmed this line in 3 s, so viewers may not get it"


class _Line(Struct, forbid_unknown_fields=True):
    text: Annotated[dict[str, str], Meta(min_length=1, max_length=MAX_LANGUAGES)]
    seconds: Annotated[float, Meta(gt=0, le=MAX_SECONDS)] = USUAL_SECONDS


class CaptionLine(RequestLine):
    def __init__(self) -> None:
        super().__init__()
        self._fates: dict[int, asyncio.Future[str]] = {}
        self._silences: dict[int, int] = {}
        """For each line on its way, how often it has been sent since a head-end spoke of it."""

    async def send_line(self, line: Typed, is_mute: Callable[[], bool] = bool) -> None:
        """Asks again through a takeover. Silence will do only while the active head-end `is_mute`."""
        name = line.at_ns
        fate = self._fates[name] = asyncio.get_running_loop().create_future()
        self._silences[name] = 0
        try:
            while not fate.done() and self._silences[name] < PROMISE_S / RESEND_S:
                self._silences[name] += 1
                self.send_once(line)
                await asyncio.wait([fate], timeout=RESEND_S)
                if not fate.done() and self._channels and is_mute():
                    return
        finally:
            del self._fates[name], self._silences[name]
        if not fate.done():
            raise UserError(NOT_AIRED)
        if fate.result() == "refused":
            raise UserError(TOO_FAST)

    def hear(self, fate: Fate) -> None:
        if (awaited := self._fates.get(fate.at_ns)) and not awaited.done():
            self._silences[fate.at_ns] = 0
            if fate.state != "waiting":
                awaited.set_result(fate.state)


def never_answers(head_end: int | None, releases: Iterable[Stated]) -> bool:
    """Whether it has stated that it runs 0.5.0."""
    return any(word.node == f"{HEAD_END} {head_end}" and not word.release.speaks(SECOND) for word in releases)


def read_line(body: str, now_s: float) -> Typed:
    """Its time is also its name, so chance tells it from another of the same millisecond."""
    line = decode_json(body, _Line, "caption")
    for problem in text_problems(line.text, MAX_CHARACTERS):
        raise UserError(f"caption: {problem}")
    at_ns = round(now_s * 1000) * 10**6 + random.randrange(10**6)
    return Typed(tuple((tag, text.strip()) for tag, text in line.text.items()), line.seconds, at_ns)
