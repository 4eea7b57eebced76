"""The notices in force, and how many access points have each.

Invariant: an access point has a notice only if its relay has said that its server holds a board with that.
"""

from collections import deque

from msgspec import Struct

from lanterncast.model.notices import Texts, in_force
from lanterncast.protocol.messages.accounts import BOARDS
from lanterncast.tools.web.operator.run import RunState

KEPT_SERIALS = 256


class Spread(Struct, frozen=True):
    text: dict[str, str]
    aps: tuple[str, ...] | None
    seconds: float
    """That it has left."""
    access_points: int
    have_it: int
    dark: int
    """Of those that lack it."""
    unknown: int
    """Those that get video, where relays cannot say (`Boards.are_told`)."""


class NoticeWatch:
    def __init__(self) -> None:
        self._serials: dict[tuple[Texts, float], deque[int]] = {}
        """For each notice's text and end, which outlast its withdrawal at some places, its latest boards."""

    def sample(self, run: RunState) -> None:
        names, serial = ((each.text, each.ends_s) for each in run.notices), run.boards.serial % BOARDS
        self._serials = {name: self._serials.get(name, deque(maxlen=KEPT_SERIALS)) for name in names}
        for serials in self._serials.values():
            serials += [serial] * (serial not in serials)

    def spreads(self, run: RunState) -> list[Spread]:
        mesh, boards, now_s, found = run.world.mesh, run.boards, run.world.clock(), []
        for notice in in_force(run.notices, now_s):
            serials, named = set(self._serials.get((notice.text, notice.ends_s), ())), set(notice.aps or ())
            points = [point for point in mesh.access_points if not named or point.id in named]
            served = (point for point in points if point.id not in boards.unserved_points)
            having = {point.id for point in served if boards.held.get(point.relay) in serials}
            dark = sum(not run.served[point.relay] for point in points if point.id not in having)
            unknown = 0 if boards.are_told else len(points) - len(having) - dark
            left_s = round(notice.ends_s - now_s, 1)
            found.append(
                Spread(dict(notice.text), notice.aps, left_s, len(points), len(having), dark, unknown)
            )
        return found
