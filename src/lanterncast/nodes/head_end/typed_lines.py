"""A captioner's lines, between the pages that send them and the pictures that carry them.

Invariant: a line is called aired only once it has gone with a picture, and it goes only once, however often
its page asks.
"""

from collections import deque
from collections.abc import Callable

from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.protocol.messages.cable import Typed
from lanterncast.protocol.net.request_line import Fate

SKEW_S, KEPT_LINES = 5, 4096
"""A line may seem so much too old. It remembers more lines than can be aired meanwhile."""


class TypedLines:
    def __init__(self, captioner: Captioner) -> None:
        self._captioner = captioner
        self._aired: deque[int] = deque(maxlen=KEPT_LINES)

    def hear(self, line: Typed, answer: Callable[[Fate], None], now_s: float, air_ms: int) -> None:
        """Call only while pictures are made. `now_s` is the Unix time that `air_ms` stands for."""

        def note_aired() -> None:
            self._aired.append(name)
            answer(Fate(name, "aired"))

        if (name := line.at_ns) in self._aired:
            answer(Fate(name, "aired"))
        elif self._captioner.holds(name):
            answer(Fate(name, "waiting"))
        elif now_s >= line.at_ns / 1e9 + line.seconds + SKEW_S:
            return
        elif self._captioner.is_full:
            answer(Fate(name, "refused"))
        else:
            self._captioner.post(line.lines, line.seconds, air_ms, name, note_aired)
