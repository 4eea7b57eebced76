"""A captioner's lines, between the pages that send them and the pictures that carry them.

Invariant: a line is called aired only once its picture has reached a gateway. It goes only once in a tenure,
however often its page asks.
"""

from collections import deque
from collections.abc import Callable

from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.protocol.messages.cable import PROMISE_S, Typed
from lanterncast.protocol.net.request_line import Fate

SKEW_S, KEPT_LINES = 5, 4096
"""A line from a page of 0.5.0 may seem so much too old. It remembers more than can be aired meanwhile."""

Callback = Callable[[], None]


class TypedLines:
    def __init__(self, captioner: Captioner, once_delivered: Callable[[Callback], None]) -> None:
        """The second calls back once a gateway has the picture that is now leaving the encoder."""
        self._captioner, self._once_delivered = captioner, once_delivered
        self._aired: deque[int] = deque(maxlen=KEPT_LINES)
        self._on_their_way: deque[int] = deque(maxlen=KEPT_LINES)

    def hear(
        self, line: Typed, answer: Callable[[Fate], None], now_s: float, air_ms: int, *, is_by_air_time: bool
    ) -> None:
        """Call only while pictures are made. `now_s` is the Unix time that `air_ms` stands for.

        A line that `is_by_air_time` comes from a page that has refused it by the time that it is 3 s old.
        """

        def note_gone() -> None:
            self._on_their_way.append(name)
            self._once_delivered(note_aired)

        def note_aired() -> None:
            self._aired.append(name)
            answer(Fate(name, "aired"))

        is_late = now_s >= line.at_ns / 1e9 + (PROMISE_S if is_by_air_time else line.seconds + SKEW_S)
        if (name := line.at_ns) in self._aired:
            answer(Fate(name, "aired"))
        elif self._captioner.holds(name):
            answer(Fate(name, "waiting"))
        elif is_late or name in self._on_their_way:
            return
        elif self._captioner.is_full:
            answer(Fate(name, "refused"))
        else:
            self._captioner.post(line.lines, line.seconds, air_ms, name, note_gone)

    def stand_by(self) -> None:
        """Any that is still on its way may be lost, and is taken anew if its page asks again."""
        self._on_their_way.clear()
