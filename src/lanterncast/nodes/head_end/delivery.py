"""When a picture has reached a gateway, and so outlives this head-end's tenure.

A line's base packets leave in order. So a picture is whole at a gateway that has had a later one's packet,
once what its cable lost meanwhile has been sent again.
"""

from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.nodes.head_end.backlog import born
from lanterncast.nodes.head_end.lines import Mail
from lanterncast.protocol.messages.cable import GATEWAY, Feed, Report
from lanterncast.video.stream.signatures import GROUP_PICTURES

RESENDING_S = 0.3
"""After a break in a cable, what it lost goes ahead of any packet that leaves so much later."""
KEPT_S = 5


class _Sent(NamedTuple):
    to: str
    frame: int
    born: int
    """When the newest picture in its base packets left the encoder."""


class Delivery:
    def __init__(self, radio: Radio) -> None:
        self._resending_frames, self._kept_frames = radio.frames(RESENDING_S), radio.frames(KEPT_S)
        self._awaited: list[tuple[int, Callable[[], None]]] = []
        self._sent: list[_Sent] = []
        self._unsigned = deque[list[Callable[[], None]]]([[]], maxlen=GROUP_PICTURES)
        """The calls that came with each of the last pictures, and with the next."""

    def call_once_viewable(self, then: Callable[[], None]) -> None:
        """Once a gateway has the next picture, and those up to the signature without which none is shown."""
        self._unsigned[-1].append(then)

    def note_picture(self, frame: int) -> None:
        """It leaves the encoder in this frame."""
        for then in self._unsigned[0] if len(self._unsigned) == GROUP_PICTURES else ():
            self.call_after(frame, then)
        self._unsigned.append([])

    def call_after(self, frame: int, then: Callable[[], None]) -> None:
        """Once a gateway has each picture that left the encoder by this frame, unless that takes long."""
        self._awaited.append((frame, then))

    def forget(self) -> None:
        """The tenure is over."""
        self._awaited, self._sent = [], []
        for calls in self._unsigned:
            calls.clear()

    def note(self, frame: int, mail: Iterable[Mail]) -> None:
        self._awaited = [each for each in self._awaited if each[0] > frame - self._kept_frames]
        self._sent = [each for each in self._sent if self._awaited and each.born > self._awaited[0][0]]
        for to, feed in mail if self._awaited else ():
            if isinstance(feed, Feed) and (base := [each for each in feed.packets if each[0] == 1]):
                self._sent.append(_Sent(to, feed.frame, born(base[-1], frame)))

    def hear(self, report: Report) -> None:
        if not (self._awaited and (intake := report.intake)):
            return
        names, mended = (
            (GATEWAY, f"{GATEWAY} {report.gateway}"),
            max((end for _, end in intake.gaps), default=0),
        )
        had = [each for each in self._sent if each.to in names and each.frame <= intake.newest]
        while self._awaited:
            frame, then = self._awaited[0]
            since = mended + self._resending_frames if mended > frame else 0
            if not any(each.born > frame and each.frame >= since for each in had):
                return
            del self._awaited[0]
            then()
