"""Watching for darkness, as the leader does, and every controller and head-end that hears no leader.

It needs no lead, store or planner: only the gateways' reports and the head-end's status.
"""

from enum import Enum, auto

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.darkness import Darkness
from lanterncast.nodes.controller.effects import PlanDone
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.controller.relighting import Relighting
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.protocol.messages.cable import OVERDUE_S, Alarm, Commit, HeadEndStatus


class State(Enum):
    SERVING = auto()
    """An ordinary epoch is the newest."""
    PATCHING = auto()
    """The same, but repairs are patched for some relays that may be dark."""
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
        self.reach = Reach(mesh, beliefs, widest)
        self.darkness = Darkness(mesh, beliefs, self.reach)
        self.relighting = Relighting(beliefs, self.reach)
        self._radio, self._beliefs, self._widest = mesh.radio, beliefs, widest
        self._rescue_lease_frames = rescue_lease_frames
        self._rescue: Rescue | None = None
        self._needed = False
        self._joined_at = self._welcomed_at = self._frame = 0

    @property
    def is_weathering(self) -> bool:
        """Whether a storm holds the rescue, which may then last for any time."""
        return self.state is State.RESCUING and self._rescue is not None and self._rescue.is_held

    @property
    def holds_orders_up(self) -> bool:
        """Whether the rescue has gone on for too long for an order to await its end."""
        if not (self.state is State.RESCUING and self._rescue):
            return False
        return self._frame >= self._rescue.start + self._radio.frames(OVERDUE_S)

    def take_mesh(self, mesh: Mesh, rescue_lease_frames: int, widest: Plan | None) -> None:
        """A later one of the lineage. A failure or a rescue that is under way goes on."""
        self._rescue_lease_frames, self._widest = rescue_lease_frames, widest
        self.reach.take_mesh(mesh, widest)
        self.darkness.take_mesh(mesh)

    def look(self, frame: int, newest: Commit | None, head_end: HeadEndStatus, *, led: bool = False) -> None:
        """Moves `state` on.

        A controller that started with no majority knows no commit. It takes the plan to be the widest, and so
        goes by what relays say of themselves. One that knows no commit as new as the head-end's takes every
        earlier rescue to have ended.
        """
        plan, self._needed, self._frame = newest.plan if newest else self._widest, False, frame
        if plan is None:
            return
        self._beliefs.update(frame)
        self.reach.update(frame, plan, newest.down_links if newest else frozenset())
        if newest:
            self._joined_at = max(self.reach.grown_at, self._beliefs.newcomer_at)
        ended = newest.ends_rescue if newest and newest.plan.epoch >= head_end.epoch else head_end.epoch
        if head_end.rescue <= ended:
            lease_frames = newest.longest_lease_frames if newest else self._rescue_lease_frames
            needed = self.darkness.needs_rescue(frame, plan, lease_frames, led=led)
            self._needed = needed and self._rescue_lease_frames > 0
            self.state = State.PATCHING if self.darkness.to_patch else State.SERVING
            self.reach.note_service(frame, ordinary=not needed and self._beliefs.is_fed(frame))
            return
        if self._rescue is None or self._rescue.start != head_end.rescue_start:
            self._rescue = Rescue(self._radio, self._beliefs, self.reach, head_end.rescue_start)
        self.darkness.note_rescue(frame)
        self.reach.note_service(frame, ordinary=False)
        self.state = State.RETURNING if self._rescue.is_over(frame) else State.RESCUING

    def is_outdated(self, repair: PlanDone, newest: Plan) -> bool:
        """Whether news that came while it was planned shows that it would darken many, or be in vain."""
        running, plan = (
            (self.state is State.RETURNING and self._widest) or newest,
            repair.patched or repair.plan,
        )
        down, many = repair.job.conditions.down_links, self.darkness.many
        is_harmful = self.reach.harm(plan, down, running) >= many
        return is_harmful or self.relighting.is_in_vain(plan, down, running, many)

    def take_alarm(self, frame: int) -> Alarm | None:
        """For what the last look found. A relay that turns up beside a sender needs only a keyframe."""
        joined, self._welcomed_at = self._joined_at > self._welcomed_at, self._joined_at
        joined |= self.relighting.take_keyframe(frame)
        return Alarm(frame, rescue=self._needed) if self._needed or joined else None
