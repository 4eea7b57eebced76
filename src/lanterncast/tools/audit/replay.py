"""One pass over `sent` and `lost`, a window at a time.

Threads read the next window and search this one for collisions. No other check finds a collision, so the
report does not depend on their timing.
"""

from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np

from lanterncast.tools.audit.collisions import CollisionCheck
from lanterncast.tools.audit.decoding import Decoding
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.report import Findings
from lanterncast.tools.audit.schedule import ScheduleCheck
from lanterncast.tools.audit.spans import Span
from lanterncast.tools.audit.tables import Rows
from lanterncast.tools.audit.viewing import Viewing
from lanterncast.tools.audit.window import Sent, in_order

Progress = Callable[[float], None]
"""Told the share of the air's record that has been checked."""


class Replay:
    def __init__(
        self,
        extent: Extent,
        history: History,
        schedule: ScheduleCheck,
        findings: Findings,
        progress: Progress,
    ) -> None:
        self._extent, self._mesh, self._findings, self._progress = extent, history.mesh, findings, progress
        self._schedule, self._growth = schedule, history.growth
        self._collisions = CollisionCheck(self._growth.mesh_in(0), findings)
        self.transmissions = 0

    def play(
        self, span: Span, hearing: Hearing, decoding: Decoding | Viewing, kills: Mapping[int, list[int]]
    ) -> None:
        """A window ends at each frame of `kills`, in which those relays lose what they have heard."""
        table, first = self._extent.tables["sent"], self._extent.trimmed_before
        edges = sorted({edge for window in table.windows(*span) for edge in window})
        changes = (*kills, *(stage.frame for stage in self._growth.stages))
        edges = sorted({*edges, *(frame for frame in changes if edges and edges[0] < frame < edges[-1])})

        def read(at: int) -> Rows:
            return in_order(table.read(edges[at], edges[at + 1]), self._mesh) if at + 1 < len(edges) else {}

        with ThreadPoolExecutor(2) as threads:
            reading = threads.submit(read, 0)
            for at, (start, end) in enumerate(pairwise(edges)):
                if start in kills and isinstance(decoding, Viewing):
                    decoding.kill(np.array(kills[start]), start)
                sent = Sent.of(rows := reading.result(), self._mesh, self._findings)
                reading = threads.submit(read, at + 1)
                self.transmissions += len(rows["frame"])
                if len(sent.frame):
                    self._collisions.take_mesh(self._growth.mesh_in(start))
                    colliding = threads.submit(self._collisions.check, sent)
                    decoding.advance(sent.frame[0])
                    self._schedule.check(sent)
                    hearing.check(sent, self._extent.tables["lost"].read(start, end))
                    decoding.advance(end)
                    colliding.result()
                self._progress((end - first) / (table.end - first))
