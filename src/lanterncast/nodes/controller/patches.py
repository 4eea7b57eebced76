"""The leader's patches: which plan lies beneath the running one, and when a patch may not wait for a repair.

A repair brings its own patch. But in a large city it takes up to a second, and news that comes meanwhile
would wait for it and then for the next. So while a slow one is under way, a quick job of its own lays the
patch over the plan that is there. That *overtakes* the repair, whose plan the next job then sets out from.

Invariant: an overtaken repair is never committed as it is, and is kept only while nothing but patches has
been committed since it began.
"""

from msgspec import structs

from lanterncast.model.mesh import Mesh, Radio
from lanterncast.model.plan import Plan, padded
from lanterncast.nodes.controller.darkness import Darkness
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.protocol.messages.cable import Commit

SLOW_REPAIR_S = 0.4
"""A patch of its own would gain too little on a quicker one to be worth an epoch."""


class Patches:
    def __init__(self, radio: Radio, darkness: Darkness) -> None:
        self.job: PlanJob | None = None
        """The last whose result was taken up, if that was to be patched."""
        self.overtaken: Plan | None = None
        self._darkness, self._slow_frames = darkness, radio.frames(SLOW_REPAIR_S)
        self._proposed: PlanDone | None = None
        self._epochs = range(0)
        """The latest that differ from each other only in their patches."""
        self._repair_began = self._repair_frames = 0

    @property
    def hide_gains(self) -> bool:
        """Whether the air differs from the plan that jobs set out from, so a result needs a keyframe."""
        return bool(self.overtaken or (self._proposed and self._proposed.patched))

    def take_mesh(self, mesh: Mesh) -> None:
        self.overtaken, self._epochs = None, range(0)
        if (done := self._proposed) and done.patched:
            plan, patched = padded(done.plan, mesh), padded(done.patched, mesh)
            self._proposed = structs.replace(done, plan=plan, patched=patched)

    def note_repair_began(self, frame: int) -> None:
        self._repair_began = frame

    def note_repair_ended(self, frame: int) -> None:
        self._repair_frames = frame - self._repair_began

    def note_proposal(self, done: PlanDone, epoch: int) -> None:
        """`epoch` is the one that has the result's plan."""
        self._proposed, self.job = done, done.job if done.job.dark else None
        if done.job.kind != "patch":
            self.overtaken, self._epochs = None, range(0)
        elif plan := done.job.plan:
            self._epochs = range(self._epochs.start if plan.epoch in self._epochs else plan.epoch, epoch + 1)

    def beneath(self, commit: Commit) -> PlanDone | None:
        """Returns the result of which that plan is the patch, if this leader made it so."""
        done = self._proposed
        return done if done and done.patched and done.patched.rows == commit.plan.rows else None

    def start(self, newest: Commit) -> Commit:
        """Returns it with the plan from which the next job sets out."""
        if newest.plan.epoch not in self._epochs:
            self.overtaken = None
        beneath = self.beneath(newest)
        if plan := self.overtaken or (beneath and beneath.plan):
            return structs.replace(newest, plan=structs.replace(plan, epoch=newest.plan.epoch))
        return newest

    def covers(self, job: PlanJob | None) -> bool:
        """Returns whether its patch is for all who need one now."""
        darkness = self._darkness
        return job is not None and darkness.to_patch <= job.dark and darkness.is_urgent <= job.urgent

    def is_due(self, frame: int, newest: Commit) -> bool:
        """Returns whether some would wait too long for the repair under way, to judge by it or the last."""
        is_slow = max(frame - self._repair_began, self._repair_frames) >= self._slow_frames
        return is_slow and not (self.covers(self.job) and self.beneath(newest))

    def overtakes(self, repair: PlanDone, running: Commit, *, is_coming: bool) -> bool:
        """Returns whether a patch does, and then keeps the repair's plan. One that `is_coming` may too."""
        job, epoch = repair.job, running.plan.epoch
        if job.plan is None or job.orders != running.orders:
            return False
        if job.plan.epoch == epoch:
            if not is_coming or self.covers(job):
                return False
            self._epochs = self._epochs if epoch in self._epochs else range(epoch, epoch + 1)
        elif job.plan.epoch not in self._epochs or epoch not in self._epochs:
            return False
        self.overtaken = repair.plan
        return True
