"""The notices and captions that one relay has received, as its viewers are given them.

Invariant: only notices that the head-end signed are shown, and never older ones after newer. They end by
this machine's steady clock, so they also do while the relay is dark or dead.
"""

import math
import time
from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator
from itertools import zip_longest

from msgspec import Struct

from lanterncast.model.languages import best_language
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.protocol.messages.board import Board, read_board
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import MAX_LANGUAGES, MAX_SECONDS, Caption, captions_in, is_news
from lanterncast.video.stream.picture_rate import PICTURES_PER_S

KEPT_CAPTIONS = 400
"""In each language, for HLS's segments."""
QUIET_PICTURES, MISSED_TURNS = 2 * PICTURES_PER_S, 3
"""The head-end repeats its languages in turn, once a second if there is room. So it has dropped one that is
absent while no caption comes for so long, or while another is repeated so often."""
LEAST_SHARE = 0.005
"""Of the base layer. Captions have at least that, so a long one may be followed by a longer quiet."""
TOGETHER_MS = 3000
"""Lines in two languages that begin within so long are taken for translations, and not for a change."""


class Shown(Struct, frozen=True):
    """A notice in force."""

    text: dict[str, str]
    seconds: float
    """That it has left."""


class Texts:
    def __init__(self, key: bytes | None, page_languages: Collection[str], base_mbps: float) -> None:
        """`key` is public."""
        self._key, self._page_languages = key, page_languages
        self._board, self._air_began_s = Board(0, 0, ()), -math.inf
        self._captions: dict[str, deque[Caption]] = {}
        self._passed: dict[str, Counter[str]] = {}
        """For each language whose caption has no end yet, how often each other has been repeated since."""
        self._quiet_pictures = 0.0
        self._pictures_a_byte = PICTURES_PER_S / (LEAST_SHARE * base_mbps * 125_000)

    @property
    def languages(self) -> list[str]:
        """Those of the captions, and then the page's."""
        return list(dict.fromkeys([*self._captions, *self._page_languages]))

    @property
    def serial(self) -> int:
        """Of the board that it shows, or 0."""
        return self._board.serial if self._board.notices else 0

    def begin_again(self) -> None:
        """Air time has. The notices stand until they end, or until any others come."""
        self._board, self._captions = Board(0, self._board.end_ms, self._board.notices), {}
        self._passed = {}

    def hear_board(self, data: bytes, air_ms: int) -> bool:
        """Returns whether it was taken. `air_ms` is the relay's time. No data means that none stand."""
        if not data:
            last, self._board = self._board, Board(self._board.serial, self._board.end_ms, ())
            return bool(last.notices)
        board, now_s = read_board(data, self._key), time.monotonic()
        has_ended = now_s >= self._air_began_s + self._board.end_ms / 1000
        if board is None or not (has_ended or board.serial >= self._board.serial):
            return False
        self._board, self._air_began_s = board, now_s - air_ms / 1000
        return True

    def notices_at(self, access_point: str) -> list[Shown]:
        """The oldest comes first."""
        air_s = time.monotonic() - self._air_began_s
        here = (each for each in self._board.notices if each.aps is None or access_point in each.aps)
        return [
            Shown(dict(each.text), round(left_s, 1))
            for each in here
            if (left_s := each.end_ms / 1000 - air_s) > 0
        ]

    def notice_lines(self, access_point: str, language: str | None) -> list[str]:
        """With no language, or one that a notice lacks, it is given in all of its own."""
        lines: list[str] = []
        for text in (notice.text for notice in reversed(self.notices_at(access_point))):
            best = best_language([language or ""], text)
            lines += [text[best]] if best else text.values()
        return lines

    def hear_pictures(self, pictures: Iterable[Picture]) -> list[Caption]:
        """Returns the captions that are new."""
        new: list[Caption] = []
        for base in (picture.layers[0] for picture in pictures):
            heard = list(captions_in(base))
            self._quiet_pictures += 1
            if heard:
                self._quiet_pictures = -max(len(each.text.encode()) for each in heard) * self._pictures_a_byte
            new += filter(self._hear, heard)
            new += filter(self._hear, self._ends(slices.time_ms(base))) if self._passed else ()
        return new

    def _hear(self, caption: Caption) -> bool:
        if caption.language not in self._captions and len(self._captions) >= 2 * MAX_LANGUAGES:
            del self._captions[
                oldest := min(self._captions, key=lambda tag: self._captions[tag][-1].until_ms)
            ]
            self._passed.pop(oldest, None)
        earlier = self._captions.setdefault(caption.language, deque(maxlen=KEPT_CAPTIONS))
        if is_new := is_news(caption, earlier[-1] if earlier else None):
            earlier.append(caption)
        self._passed.pop(caption.language, None)
        for repeats in self._passed.values():
            repeats[caption.language] += not is_new
        if caption.until_ms - caption.from_ms >= 1000 * MAX_SECONDS:
            self._passed[caption.language] = Counter()
        return is_new

    def _ends(self, now_ms: int) -> list[Caption]:
        """A source's subtitle stands until the head-end clears it, and a successor knows nothing of it."""
        return [
            Caption(tag, "", now_ms, now_ms)
            for tag, repeats in self._passed.items()
            if self._quiet_pictures >= QUIET_PICTURES or max(repeats.values(), default=0) >= MISSED_TURNS
        ]

    def last_captions(self) -> list[Caption]:
        return [captions[-1] for captions in self._captions.values()]

    def captions_for(self, language: str, offered: Collection[str], from_ms: int, until_ms: int) -> str:
        """Returns the language whose captions a track has in that span.

        A player has tracks only for the languages that it was `offered`, and cannot learn of more. So a track
        with no captions of its own has those of a language that it lacks, and that is being spoken.
        """
        if own := best_language([language], self._captions):
            return own
        began_ms = {
            tag: max(each.from_ms for each in captions if each.text and each.from_ms < until_ms)
            for tag, captions in self._captions.items()
            if offered and any(self.captions_within(tag, from_ms, until_ms))
            if not best_language([tag], offered)
        }
        return next((tag for tag, ms in began_ms.items() if ms >= max(began_ms.values()) - TOGETHER_MS), "")

    def captions_within(self, language: str, from_ms: int, until_ms: int) -> Iterator[tuple[int, int, str]]:
        """Gives the part of each that lies in that span, in ms from its start."""
        captions = list(self._captions.get(language, ()))
        for caption, after in zip_longest(captions, captions[1:]):
            start = max(caption.from_ms, from_ms)
            end = min(caption.until_ms, until_ms, after.from_ms if after else until_ms)
            if caption.text and start < end:
                yield start - from_ms, end - from_ms, caption.text
