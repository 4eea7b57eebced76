"""The time in which a repair lights a district that the rescue cannot reach.

Its table crosses the dark hop by hop, in slots that the base layer nearly fills. A newer epoch would silence
each relay again until its own table had followed. So other repairs wait, unless somebody is still left out.
"""

from collections.abc import Set

from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.reach import Reach

RELIGHT_S = 2.5
"""For a lease, the table's way, a keyframe, and then an unbroken second."""
KEYFRAME_EVERY_S = 0.1
"""One is asked for so often. The head-end spaces them."""


class Relighting:
    def __init__(self, beliefs: Beliefs, reach: Reach) -> None:
        self._beliefs, self._reach, self._frames = beliefs, reach, beliefs.mesh.radio.frames
        self._until = self._keyframe_at = 0
        self._surveyed: tuple[object, ...] = ()
        self._left_out: Set[int] = frozenset()

    def note_repair(self, frame: int, replaced: Plan, rescue: Plan | None, many: float) -> None:
        """Call as one is proposed. Loss does not count, since the dark cannot take back their reports."""
        reach, broken = self._reach, self._beliefs.links.broken
        if not (rescue and reach.is_crowded):
            return
        if len(reach.unfed(reach.unfed(reach.reachable, replaced, broken), rescue, broken)) >= many:
            self._until = frame + self._frames(RELIGHT_S)

    def is_in_vain(self, repair: Plan, planned_down: Set[Link], running: Plan, many: float) -> bool:
        """Whether later news shows that it misses whom it was for. Its table would delay the next."""
        reach, down = self._reach, self._beliefs.links.reported
        if not reach.is_crowded or down <= planned_down:
            return False
        missed = reach.unfed(reach.reachable, repair, down)
        meant = missed - reach.unfed(missed, repair, down & planned_down)
        return len(meant) >= many > len(reach.unfed(reach.reachable, running, down) - missed)

    def holds_repairs(self, frame: int, newest: Plan) -> bool:
        links, reach, mesh = self._beliefs.links, self._reach, self._beliefs.mesh
        if frame >= self._until:
            return False
        if self._surveyed != (now := (newest.epoch, links.reported, reach.reachable)):
            watched = {relay for relay in reach.reachable if mesh.access_points_at[relay]}
            self._surveyed, self._left_out = now, reach.unfed(watched, newest, links.reported, "reported")
        return all(relay in links.presumed_dead for relay in self._left_out)

    def take_keyframe(self, frame: int) -> bool:
        """Whether to ask for one. Relays join one by one, and each needs one."""
        is_due = self._keyframe_at <= frame < self._until
        if not is_due or self._reach.reachable.isdisjoint(self._beliefs.lights):
            return False
        self._keyframe_at = frame + self._frames(KEYFRAME_EVERY_S)
        return True
