"""What each access point asked for and got, as stretches of frames in which nothing changed for it."""

from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import AccessPoint
from lanterncast.system.native import native
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.ladders import Worth
from lanterncast.tools.audit.playout import Playout
from lanterncast.tools.audit.spans import FOREVER, Span, intersect, subtract, union
from lanterncast.tools.audit.spool import Service
from lanterncast.tools.audit.tables import Ints

START, END, ASKS, RECEIVES, REACHABLE, WORTH, ABSENT, VIEWERS = range(8)
"""The columns of a table of stretches. `WORTH` is a position in a list, and the viewers' counts come last."""


class Stretch(NamedTuple):
    start: int
    end: int
    asks: int
    receives: int
    """The layers that its relay serves."""
    reachable: bool
    viewers: tuple[int, ...]
    worth: Worth
    is_absent: bool = False
    """From the mesh, so that it is neither served nor dark."""

    @property
    def is_dark(self) -> bool:
        return not (self.receives or self.is_absent)

    @property
    def gets(self) -> int:
        return min(self.asks, self.receives)


class Stretches:
    """An access point's cover the counted span. The first has no length, and holds what was so before."""

    def __init__(
        self,
        history: History,
        service: Service,
        worths: list[tuple[int, Worth]],
        playout: Playout | None,
        counted: Span,
    ) -> None:
        self._history, self._service, self._playout, self._counted = history, service, playout, counted
        self._worth_frames = np.array([frame for frame, _ in worths], np.int64)
        self._worths = [worth for _, worth in worths]
        self.rates_mbps = np.array([worth.rates_mbps for worth in self._worths], np.float64)
        self.whole_layers = np.array([worth.whole_layers for worth in self._worths], np.int64)

    def of(self, point: int) -> list[Stretch]:
        return [
            Stretch(
                start, end, asks, receives, bool(reachable), tuple(viewers), self._worths[worth], bool(absent)
            )
            for start, end, asks, receives, reachable, worth, absent, *viewers in self.table_of(
                point
            ).tolist()
        ]

    def table_of(self, point: int) -> Ints:
        """While an access point is not in the mesh, it is unreachable and has no viewers."""
        stays, counted, first = (
            self._history.housing.stays[point],
            self._counted,
            self._history.mesh.access_points[point],
        )
        if [stay[:2] for stay in stays] == [(0, FOREVER)]:
            return self._table(point, stays[0][2], counted)
        if counted[0] == counted[1]:
            return self._table(point, first, counted)
        tables = [
            self._table(point, at, span)
            for start, end, at in stays
            for span in intersect([(start, end)], [counted])
        ]
        for span in subtract([counted], union(stay[:2] for stay in stays)):
            tables.append(absent := self._table(point, first, span))
            absent[:, REACHABLE], absent[:, ABSENT], absent[:, VIEWERS:] = False, True, 0
        table = np.concatenate(tables)
        return np.asarray(table[np.lexsort((table[:, END], table[:, START]))])

    def _table(self, point: int, at: AccessPoint, span: Span) -> Ints:
        served, viewers = self._service.table(at.relay), self._history.events.viewers_at(point)
        away = np.array(self._history.unreachable[at.relay], np.int64).ravel()
        seen = (
            self._playout.reaches_viewers(at.relay, self._worth_frames)
            if self._playout
            else self._worth_frames
        )
        order = np.argsort(seen, kind="stable")
        frames = np.sort(np.concatenate([served[:, 0], viewers[:, 0], away, seen]))
        frames = frames[slice(*np.searchsorted(frames, (span[0] + 1, span[1])))]
        inner = np.delete(frames, np.flatnonzero(frames[1:] == frames[:-1]))
        return _merge(inner, served, viewers, away, np.stack([seen[order], order], axis=1), at.asks, *span)


@native
def _merge(
    inner: Ints, served: Ints, viewers: Ints, away: Ints, worths: Ints, asks: int, start: int, end: int
) -> Ints:
    """Divides a span at its `inner` frames. A change is a frame and what holds from then, but in `away`."""
    table = np.zeros((1 + (start < end) + len(inner), VIEWERS + viewers.shape[1] - 1), np.int64)
    serving = viewing = leaving = valuing = 0
    for row in range(len(table)):
        frame = start - 1 if row == 0 else start if row == 1 else inner[row - 2]
        while serving < len(served) and served[serving, 0] <= frame:
            serving += 1
        while viewing < len(viewers) and viewers[viewing, 0] <= frame:
            viewing += 1
        while leaving < len(away) and away[leaving] <= frame:
            leaving += 1
        while valuing < len(worths) and worths[valuing, 0] <= frame:
            valuing += 1
        table[row, START] = max(frame, start)
        table[row, END] = start if row == 0 else inner[row - 1] if row <= len(inner) else end
        table[row, ASKS], table[row, REACHABLE] = asks, leaving % 2 == 0
        table[row, RECEIVES] = served[serving - 1, 1] if serving else 0
        table[row, WORTH] = worths[valuing - 1, 1] if valuing else 0
        for layers in range(1, viewers.shape[1] if viewing else 0):
            table[row, VIEWERS + layers - 1] = viewers[viewing - 1, layers]
            if viewers[viewing - 1, layers]:
                table[row, ASKS] = layers
    return table
