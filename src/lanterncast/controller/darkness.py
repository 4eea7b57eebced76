"""Who is without the base layer, and whether the repairs under way can be trusted to end that in time.

There are two witnesses. The plan and the reported links say who *should* be dark, within a few frames of a
failure. The relays themselves say so later, but whatever the cause.
"""

from collections import deque

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.lease_length import SLACK_FRAMES
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.score import stranded
from lanterncast.wire.cable import DARK_S, Commit

LOOK_S = 0.05
TWO_TRIES_S = 1.9
"""What 3 s leaves, after reports, commits and a keyframe, for waiting and for two leases: a repair's, and
the lifeboat's in case the repair is not enough."""
RECOVERY_S = 2.0
"""After the last repair that a relay needed, it has its picture back within this long."""
DRY_S, TRANSIT_S = 0.2, 1.0
DISTRICT_RELAYS = 20
"""A poor link is no excuse for so many. After heavy loss, links are believed poor that no longer are."""
EXCUSED_S = 30.0
"""A relay that nothing can serve must not keep the whole city in the lifeboat."""


class Darkness:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self.lately: dict[int, tuple[int, int]] = {}
        """When each relay was first and last found stranded, if that is within `RECOVERY_S`."""
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._plans: deque[tuple[int, Plan]] = deque()
        """Those that relays may still be running, each after the frame in which it was first seen."""
        self._broken = beliefs.broken_links
        self._excused_until: dict[int, int] = {}
        self._look_at = self._believe_from = 0
        self._anyone_stranded = False

    def forget(self, frame: int, newest: Commit) -> None:
        """Call while the lifeboat runs."""
        self.lately.clear()
        self._plans.clear()
        self._believe_from = frame + newest.lease_frames

    def beyond_repair(self, frame: int, newest: Commit) -> bool:
        if frame < self._look_at:
            return False
        recent = frame - self._frames(RECOVERY_S)
        self.lately = {relay: span for relay, span in self.lately.items() if span[1] > recent}
        victims = self._overdue(frame, newest) | self._unexplained(frame, newest)
        if 0 < len(victims) < DISTRICT_RELAYS:
            broken = self._beliefs.broken_links
            poor_or_broken = broken | self._beliefs.poor_links()
            victims -= self._mesh.hops(broken).keys() - self._mesh.hops(poor_or_broken).keys()
        victims = {relay for relay in victims if self._excused_until.get(relay, 0) <= frame}
        self._excused_until |= dict.fromkeys(victims, frame + self._frames(EXCUSED_S))
        return bool(victims)

    def _overdue(self, frame: int, newest: Commit) -> set[int]:
        """Those that need a repair too late for two tries. Any may have been dark as long as the first."""
        broken = self._beliefs.broken_links
        if broken is self._broken and not self._anyone_stranded:
            return set()
        dark = stranded(self._mesh, newest.plan, broken)
        self._broken, self._anyone_stranded, self._look_at = broken, bool(dark), frame + self._frames(LOOK_S)
        for relay in dark:
            self.lately[relay] = (self.lately[relay][0] if relay in self.lately else frame, frame)
        patience = self._frames(TWO_TRIES_S) - 2 * newest.lease_frames
        began = min((first for first, _ in self.lately.values()), default=frame)
        return set(dark) if frame - began >= patience else set()

    def _unexplained(self, frame: int, newest: Commit) -> set[int]:
        """Those that say they are dark, when no reported failure or want of video says why."""
        beliefs, plans, transit = self._beliefs, self._plans, self._frames(TRANSIT_S)
        if not plans or plans[-1][1].epoch != newest.plan.epoch:
            plans.append((frame, newest.plan))
        while len(plans) > 1 and plans[1][0] < frame - newest.lease_frames - transit:
            plans.popleft()
        if any(report.frame - report.fed_frame > self._frames(DRY_S) for report in beliefs.gateway_reports()):
            self._believe_from = max(self._believe_from, frame + self._frames(DARK_S) + transit)
        # Video that turns to the long way round a large ring pauses for as long, and does no harm.
        twice = newest.lease_frames - SLACK_FRAMES > self._frames(DARK_S)
        said = beliefs.dark_since(max(self._believe_from, frame - transit), twice=twice) - self.lately.keys()
        if not said:
            return said
        self._look_at = frame + self._frames(LOOK_S)
        return said - set(stranded(self._mesh, plans[0][1], beliefs.broken_links))
