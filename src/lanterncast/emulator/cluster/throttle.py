"""How far the air may run ahead of the conductor, and when the operator's page must give way to both.

Invariant: the air is allowed a frame only after it has been sent that frame's forecast.
"""

import asyncio
from collections.abc import Callable
from typing import Protocol

from lanterncast.emulator.air.air_messages import Allow
from lanterncast.emulator.faults.bookkeeping import Bookkeeping
from lanterncast.emulator.faults.forecast import Forecast
from lanterncast.model.mesh import Mesh

LAG_S = 0.5
"""How far the air may run ahead of the conductor."""
LATE_S = 0.05
"""How far it may run past an event that is due, or one whose processes have yet to be signalled."""
PAGE_S_PER_LINK = 25e-6
"""The most that the page takes for a sample and an answer, on a busy machine."""


class Progress(Protocol):
    frame: int
    first_frame: int | None
    ending: bool


class Throttle:
    def __init__(
        self,
        run: Progress,
        mesh: Mesh,
        books: Bookkeeping,
        forecast: Forecast,
        to_hub: Callable[[Allow], None],
    ) -> None:
        self.furthest_allowed = 0
        """The air may have come this far already."""
        self.behind_s = 0.0
        """How late the conductor heard of the newest frame."""
        self._run, self._mesh, self._books, self._forecast, self._to_hub = run, mesh, books, forecast, to_hub
        self._lag_frames, self._late_frames = (max(mesh.radio.frames(s), 1) for s in (LAG_S, LATE_S))
        self._due_frame: int | None = 0

    def expect_event(self, frame: int | None) -> None:
        """Lets the air run on to the next event, which is due in `frame`, or for good if there is none."""
        if frame != self._due_frame:
            self._due_frame = frame
            self.allow_frames()

    async def until_calm(self) -> None:
        """Holds a large city's page back while this loop is behind the air, or an event is nearly due.

        It waits for no longer than its sums would take.
        """
        busy_s = min(len(self._mesh.links) * PAGE_S_PER_LINK, 1)
        busy_frames = self._mesh.radio.frames(busy_s)
        for _ in range(int(busy_s / LATE_S) if self._run.first_frame is not None else 0):
            is_due = self._due_frame is not None and self._due_frame < self._run.frame + busy_frames
            if self._run.ending or not (is_due or self._books.under_way or self.behind_s > LATE_S):
                return
            await asyncio.sleep(LATE_S)

    def allow_frames(self) -> None:
        allowed = self._run.frame + (self._late_frames if self._books.under_way else self._lag_frames)
        if self._due_frame is not None:
            allowed = min(allowed, self._due_frame + self._late_frames - 1)
        self.furthest_allowed = max(self.furthest_allowed, allowed)
        self._forecast.send_through(self._run.frame + self._lag_frames)
        self._to_hub(Allow(allowed))
