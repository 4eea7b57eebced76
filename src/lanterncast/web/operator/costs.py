"""What each failure costs the access points.

Every dark spell is charged whole to one failure: the latest before it began that could have caused it, or
else one with no known cause. So the failures' costs add up to the darkness of the run.
"""

import numpy as np
from msgspec import Struct

from lanterncast.web.operator.darkness import WHYS
from lanterncast.web.operator.monitor import Monitor

WINDOW_S = 3
"""For how long a failure is blamed for what begins after it, as in the audit."""
NO_KNOWN_CAUSE = "Video lost with no new failure"
MOST_NAMED = 3


class Cost(Struct, frozen=True):
    seconds: float
    failure: str
    dark_access_points: int
    dark_longest_s: float
    dark_ap_s: float
    still_dark: int
    why: list[str]
    worst_hit: list[str]
    """The access points that were dark for longest."""
    lost_layers: int
    """The access points that kept a picture, but lost a layer that they were using."""

    def in_words(self) -> str:
        clauses = []
        if self.dark_access_points:
            others = self.dark_access_points - len(self.worst_hit)
            who = ", ".join(self.worst_hit) + f" and {others:,} more" * (others > 0)
            spell = f"for up to {self.dark_longest_s:.1f} s" + " so far" * (self.still_dark > 0)
            clauses.append(f"{self.dark_access_points:,} dark {spell} ({', '.join(self.why)}): {who}")
        if self.lost_layers:
            clauses.append(f"{self.lost_layers:,} lost a layer")
        return "; ".join(clauses if self.dark_access_points else ["nobody went dark", *clauses])


class Failure:
    def __init__(self, monitor: Monitor, text: str) -> None:
        self.seconds, self.text = monitor.now_s, text
        self.holds = np.zeros(0, dtype=np.intp)
        """The access points whose present dark spell is charged to it."""
        self.lost_layer = np.zeros(len(monitor.homes), dtype=bool)
        self._dark_s = np.zeros(len(monitor.homes))
        self._whys: set[int] = set()
        self._monitor = monitor

    def charge(self) -> None:
        darkness = self._monitor.darkness
        self.holds = self.holds[darkness.now[self.holds]]
        self._dark_s[self.holds] += darkness.added_s[self.holds]
        self._whys.update(darkness.why[self.holds].tolist())

    def cost(self) -> Cost:
        dark, points = np.flatnonzero(self._dark_s), self._monitor.mesh.access_points
        worst = dark[np.argsort(-self._dark_s[dark], kind="stable")[:MOST_NAMED]]
        return Cost(
            seconds=round(self.seconds, 2),
            failure=self.text,
            dark_access_points=len(dark),
            dark_longest_s=round(float(self._dark_s.max(initial=0)), 2),
            dark_ap_s=round(float(self._dark_s.sum()), 2),
            still_dark=len(self.holds),
            why=[WHYS[why].value for why in sorted(self._whys)],
            worst_hit=[points[point].id for point in worst.tolist()],
            lost_layers=int((self.lost_layer & (self._dark_s == 0)).sum()),
        )


class Ledger:
    def __init__(self, monitor: Monitor) -> None:
        self.open: list[Failure] = []
        """Those whose cost may still grow."""
        self._monitor = monitor
        self._suspect: Failure | None = None
        self._used = np.zeros(len(monitor.homes), dtype=np.intp)
        """The layers that each access point was using at the last sample."""

    def add(self, text: str, *, stops_video: bool) -> Failure:
        failure = Failure(self._monitor, text)
        self.open.append(failure)
        if stops_video or not self._suspect:
            self._suspect = failure
        return failure

    def sample(self) -> list[Failure]:
        """Charges the time since the last sample. Returns the failures that have had their last charge."""
        monitor, used = self._monitor, self._used
        self._used = np.minimum(monitor.served[monitor.homes], monitor.asks)
        if self._suspect and monitor.now_s > self._suspect.seconds + WINDOW_S:
            self._suspect = None
        began = monitor.darkness.now & (used > 0) & (monitor.run.first_frame is not None)
        if began.any() and not self._suspect:
            self.add(NO_KNOWN_CAUSE, stops_video=True)
        if self._suspect:
            self._suspect.holds = np.union1d(self._suspect.holds, np.flatnonzero(began))
            self._suspect.lost_layer |= self._used < np.minimum(used, monitor.asks)
        for failure in self.open:
            failure.charge()
        closed = [f for f in self.open if f is not self._suspect and not len(f.holds)]
        self.open = [failure for failure in self.open if failure not in closed]
        return closed
