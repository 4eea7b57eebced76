"""Putting the source's subtitles and a captioner's lines into the base layer, as captions.

A captioner's line goes with the picture that next leaves the encoder, and hides the source's while it lasts.

Invariant: captions keep to `side_bytes_per_s`, but for a burst of one second's worth. Past that, new ones
wait in order, and repeats give way.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.video.encoding.budget import side_bytes_per_s
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import (
    MAX_CHARACTERS,
    MAX_LANGUAGES,
    MAX_SECONDS,
    Caption,
    Lines,
    pack_caption,
)
from lanterncast.video.stream.picture import PICTURES_PER_S

MOST_WAITING, LONGEST_WAIT_S = 64, 2
"""It is full with so many lines, or with bytes for so long."""
BREAK_MS = 1000
"""After so long with no picture, what it has is out of date, and the other head-end may have aired it."""
FORGET_MS = 600_000
"""A language that has been silent for so long is no longer offered, unless the source has it."""


class _Waiting(NamedTuple):
    """A captioner's line in one language."""

    tag: str
    text: str
    seconds: float
    air_ms: int
    """When it came."""
    name: int
    on_aired: Callable[[], None] | None
    """Only a line's last language has it."""


class Captioner:
    def __init__(self, mesh: Mesh) -> None:
        self._bytes_a_tick = side_bytes_per_s(mesh.radio, mesh.layers[0]) / PICTURES_PER_S
        self._allowance, self._time_ms = 0.0, 0
        self._waiting: deque[_Waiting] = deque()
        self._showing: dict[str, Caption] = {}
        self._live_until_ms: dict[str, int] = {}
        self._to_repeat: list[str] = []

    @property
    def is_full(self) -> bool:
        size = sum(len(each.text.encode()) for each in self._waiting)
        return (
            len(self._waiting) >= MOST_WAITING or size > LONGEST_WAIT_S * PICTURES_PER_S * self._bytes_a_tick
        )

    def holds(self, name: int) -> bool:
        return any(each.name == name for each in self._waiting)

    def post(
        self,
        lines: Lines,
        seconds: float,
        air_ms: int,
        name: int = 0,
        on_aired: Callable[[], None] | None = None,
    ) -> None:
        for number, (tag, text) in enumerate(lines, 1):
            last = on_aired if number == len(lines) else None
            self._waiting.append(_Waiting(tag.lower(), text, seconds, air_ms, name, last))

    def add_to(self, base: bytes, subtitles: Lines, *, keyframe: bool) -> bytes:
        """Call for each picture. The repeats follow a keyframe, with which a newcomer begins."""
        before_ms, self._time_ms = self._time_ms, (now_ms := slices.time_ms(base))
        if now_ms > before_ms + BREAK_MS:
            self._showing, self._live_until_ms = {}, {}
            while self._waiting and self._waiting[0].air_ms < now_ms - BREAK_MS:
                self._waiting.popleft()
        self._allowance = min(self._allowance + self._bytes_a_tick, PICTURES_PER_S * self._bytes_a_tick)
        if keyframe:
            self._showing = {
                tag: last
                for tag, last in self._showing.items()
                if now_ms < last.until_ms + FORGET_MS or tag in dict(subtitles)
            }
            self._to_repeat = list(dict.fromkeys([*self._to_repeat, *self._showing]))
            return base
        while self._allowance > 0 and (caption := self._next(now_ms, dict(subtitles))):
            data = pack_caption(caption, now_ms)
            base, self._allowance = (
                slices.with_side(base, slices.CAPTION, data),
                self._allowance - len(data) - slices.SIDE_BYTES,
            )
        return base

    def _next(self, now_ms: int, subtitles: dict[str, str]) -> Caption | None:
        if self._waiting and self._may_change(self._waiting[0].tag, now_ms):
            tag, text, seconds, _, _, on_aired = self._waiting.popleft()
            if on_aired:
                on_aired()
            self._live_until_ms[tag] = until_ms = now_ms + round(1000 * seconds)
            return self._show(Caption(tag, text, now_ms, until_ms))
        for tag in dict.fromkeys([*subtitles, *self._showing]):
            last, text = self._showing.get(tag), _within_the_limit(subtitles.get(tag, ""))
            is_same = last is not None and text == _at(last, now_ms).text
            if not is_same and now_ms >= self._live_until_ms.get(tag, 0) and self._may_change(tag, now_ms):
                return self._show(Caption(tag, text, now_ms, now_ms + 1000 * MAX_SECONDS * bool(text)))
        while self._to_repeat:
            if last := self._showing.get(self._to_repeat.pop(0)):
                return _at(last, now_ms)
        return None

    def _may_change(self, tag: str, now_ms: int) -> bool:
        """Each line gets at least one picture."""
        return tag not in self._showing or self._showing[tag].from_ms != now_ms

    def _show(self, caption: Caption) -> Caption:
        if caption.language not in self._showing and len(self._showing) >= 2 * MAX_LANGUAGES:
            oldest = min(self._showing.values(), key=lambda each: each.until_ms).language
            del self._showing[oldest]
            self._live_until_ms.pop(oldest, None)
        self._showing[caption.language] = caption
        self._to_repeat = [tag for tag in self._to_repeat if tag != caption.language]
        return caption


def _at(caption: Caption, now_ms: int) -> Caption:
    return caption if now_ms < caption.until_ms else structs.replace(caption, text="")


def _within_the_limit(text: str) -> str:
    return text if len(text) <= MAX_CHARACTERS else f"{text[: MAX_CHARACTERS - 1]}…"
