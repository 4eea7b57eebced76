"""Watching for darkness, as the leader does, and every controller and head-end that hears no leader.

It needs no lead, store or planner: only the gateways' reports and the head-end's status.
"""

from enum import Enum, auto

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.effects import PlanDone
from lanterncast.controller.reach import Reach
from lanterncast.controller.rescue import Rescue
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.wire.cable import Alarm, Commit, HeadEndStatus


class State(Enum):
    """It follows from the head-end's stamp and the newest commit."""

    SERVING = auto()
    """An ordinary epoch is the newest."""
    RESCUING = auto()
    """The head-end has stamped a rescue that no commit ends."""
    RETURNING = auto()
    """That rescue is over."""


class Watch:
    def __init__(
        self, mesh: Mesh, beliefs: Beliefs, rescue_lease_frames: int, widest: Plan | None = None
    ) -> None:
        """`rescue_lease_frames` is 0 if there is no rescue plan. `widest` is that plan, if it is known."""
        self.state = State.SERVING
        self.reach = Reach(mesh, beliefs)
        self._beliefs, self._widest, self._can_rescue = beliefs, widest, rescue_lease_frames > 0
        self._rescue = Rescue(mesh, rescue_lease_frames, beliefs, self.reach, widest)
        self._needed = False
        self._joined_at = self._welcomed_at = 0

    def look(self, frame: int, newest: Commit | None, head_end: HeadEndStatus) -> None:
        """Moves `state` on.

        A controller that started with no majority knows no commit. It takes the plan to be the widest, and so
        goes by what relays say of themselves. One that knows no commit as new as the head-end's takes every
        earlier rescue to have ended.
        """
        plan, self._needed = newest.plan if newest else self._widest, False
        if plan is None:
            return
        self._beliefs.update(frame)
        self.reach.update(frame, plan)
        if newest:
            self._joined_at = max(self.reach.grown_at, self._beliefs.newcomer_at)
        ended = newest.ends_rescue if newest and newest.plan.epoch >= head_end.epoch else head_end.epoch
        if head_end.rescue <= ended:
            self.state = State.SERVING
            self._needed = self._can_rescue and self._rescue.is_needed(frame, plan)
        else:
            over = self._rescue.is_over(frame, head_end.rescue_start)
            self.state = State.RETURNING if over else State.RESCUING

    def is_outdated(self, repair: PlanDone, newest: Plan) -> bool:
        """Whether news that came while it was planned shows that it would darken many who have video."""
        running = newest if self.state is State.SERVING else self._widest or newest
        return self.reach.harm(repair.plan, repair.job.conditions.down_links, running) >= self._rescue.many

    def take_alarm(self, frame: int) -> Alarm | None:
        """For what the last look found. A relay that turns up beside a sender needs only a keyframe."""
        joined, self._welcomed_at = self._joined_at > self._welcomed_at, self._joined_at
        return Alarm(frame, rescue=self._needed) if self._needed or joined else None
