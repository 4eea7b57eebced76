"""Whether a gateway's line has room for all that it would send up.

Its cables to the head-ends and controllers all share that line. So the line has a *queue* when even the
quickest of them takes longer than it used to. For a while after that the gateway is *lean*: it sends nothing
twice, and lets what can wait do so.

Invariant: a wrong verdict holds back no news and no sign of life. It costs only copies and repeats.
"""

import math

QUEUE_S = 0.03
"""A report that is later by a beat may make its cable seem cut."""
LEAN_S, STANDING_S = 60.0, 3.0
"""The second: a delay that lasts so long with nothing left waiting here is not of the gateway's making."""
MORE_FACTS_A_SECOND = 5
"""In each report, since the last queue."""


class WayUp:
    def __init__(self) -> None:
        self._least_s = self._standing_s = math.inf
        """The round trip with no queue, and the least since there has been one."""
        self._now_s, self._calm_s, self._queued_s = 0.0, 0.0, -math.inf

    @property
    def is_lean(self) -> bool:
        return self._now_s < self._queued_s + LEAN_S

    @property
    def spare_facts(self) -> int | None:
        """How many facts that are no news a report has room for. None if it is not lean."""
        return int((self._now_s - self._queued_s) * MORE_FACTS_A_SECOND) if self.is_lean else None

    def note(self, now_s: float, round_trip_s: float, *, is_backed_up: bool) -> None:
        """Takes the round trip of the quickest cable, and whether every cable has a backlog."""
        self._now_s, self._least_s = now_s, min(self._least_s, round_trip_s)
        has_queue = round_trip_s > self._least_s + QUEUE_S
        if has_queue:
            self._queued_s, self._standing_s = now_s, min(self._standing_s, round_trip_s)
        if is_backed_up or not has_queue:
            self._calm_s, self._standing_s = now_s, math.inf
        elif now_s > self._calm_s + STANDING_S:
            self._least_s, self._queued_s = self._standing_s, -math.inf
