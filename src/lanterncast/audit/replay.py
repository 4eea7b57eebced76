"""One pass over `sent` and `lost`, a window at a time.

Three things go on at once, since their loops hold no interpreter lock: reading the next window, checking
who sent where, and following who heard what. They report different clauses, so no order between them shows.
"""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import pairwise

import numpy as np

from lanterncast.audit.collisions import CollisionCheck
from lanterncast.audit.decoding import Decoding
from lanterncast.audit.extent import Extent
from lanterncast.audit.hearing import Hearing
from lanterncast.audit.report import Findings
from lanterncast.audit.schedule import ScheduleCheck
from lanterncast.audit.spans import Span
from lanterncast.audit.tables import Rows
from lanterncast.audit.viewing import Viewing
from lanterncast.audit.window import Sent
from lanterncast.model.mesh import Mesh

Progress = Callable[[float], None]
"""Told the share of the air's record that has been checked."""


class Replay:
    def __init__(
        self, extent: Extent, mesh: Mesh, schedule: ScheduleCheck, findings: Findings, progress: Progress
    ) -> None:
        self._extent, self._mesh, self._findings, self._progress = extent, mesh, findings, progress
        self._schedule, self._collisions = schedule, CollisionCheck(mesh, findings)
        self.transmissions = 0

    def play(
        self, span: Span, hearing: Hearing, decoding: Decoding | Viewing, kills: Mapping[int, list[int]]
    ) -> None:
        """A window ends at each frame of `kills`, in which those relays lose what they have heard."""
        table, first = self._extent.tables["sent"], self._extent.trimmed_before
        edges = sorted({edge for window in table.windows(*span) for edge in window})
        edges = sorted({*edges, *(frame for frame in kills if edges and edges[0] < frame < edges[-1])})
        with ThreadPoolExecutor(2) as pool:
            for (start, end), rows, lost in self._read(pool, list(pairwise(edges))):
                if start in kills and isinstance(decoding, Viewing):
                    decoding.kill(np.array(kills[start]), start)
                sent = Sent.of(rows, self._mesh, self._findings)
                self.transmissions += len(rows["frame"])
                if len(sent.frame):
                    slots_checked = pool.submit(self._check_slots, sent)
                    decoding.advance(sent.frame[0])
                    hearing.check(sent, lost)
                    decoding.advance(end)
                    slots_checked.result()
                self._progress((end - first) / (table.end - first))

    def _check_slots(self, sent: Sent) -> None:
        self._schedule.check(sent)
        self._collisions.check(sent)

    def _read(self, pool: Executor, windows: list[Span]) -> Iterator[tuple[Span, Rows, Rows]]:
        def read(window: Span) -> tuple[Span, Rows, Rows]:
            return (
                window,
                self._extent.tables["sent"].read(*window),
                self._extent.tables["lost"].read(*window),
            )

        coming = pool.submit(read, windows[0]) if windows else None
        for following in [*windows[1:], None]:
            if coming:
                ready, coming = coming.result(), following and pool.submit(read, following)
                yield ready
