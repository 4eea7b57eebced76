"""When the leader plans, and which results it commits.

Invariant: a repair waits only for the rest of the same news, and for the repair before it.
Improvements run only while the links are calm, and are dropped if the plan or the links have moved. Every
proposal takes the next epoch, and all but a lifeboat's launch (`distress`) were planned from the newest
commit. While that is the lifeboat, repairs start from the plan that it left, and nothing is improved.
"""

from functools import partial

from msgspec import structs

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.distress import Distress
from lanterncast.controller.effects import JobKind, PlanDone, PlanJob
from lanterncast.controller.lease_length import SLACK_FRAMES
from lanterncast.model.mesh import Link, Mesh
from lanterncast.wire.cable import Commit

GATHER_FRAMES = 3
"""One failure's alerts come by paths of different lengths."""
RETURN_S = (0.15, 0.2)
"""When links only come back, a repair waits until none has for so long, but no longer than this in all.

A rebooting district is heard link by link, and squeezing it through the first would cost others layers.
"""
CLEAR_WAY_S = 0.3
"""For this long after asking for the lifeboat no repair starts or is committed: it would be in the way."""
DETOUR_FRAMES = 15
"""Added to the lifeboat's lease for unknown failures, unless a new head-end would have to wait it out."""
LIGHTING_FRAMES_PER_HOP = 3
"""Nothing is improved while the first table crosses the mesh: a relay that is booting could switch late."""
CALM_S = 0.3
HOLD_DOWN_S = 3.0
"""After a failure that spares the floor, so as not to rebuild the reserve round a relay that reboots."""
RAISE_GAP_S = 0.2
"""The least time between two improvements, when a raised ask is waiting."""
IMPROVE_GAP_S = (0.5, 8.0)
"""The time between two improvements otherwise: it doubles while they find nothing."""
RENEWAL_S = 90.0
"""How often the plan is checked for wear."""
LOST_JOB_S = {"first": 600.0, "lifeboat": 2.0, "repair": 2.0, "improve": 20.0}
"""A job is given up after this long, in case its worker has died."""


class Policy:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self._mesh, self._beliefs = mesh, beliefs
        self.distress = Distress(mesh, beliefs)
        self._frames = mesh.radio.frames
        self._lost_at: dict[str, int] = {}
        """The kinds of job that are under way."""
        self._results: dict[str, PlanDone] = {}
        self._down_links: frozenset[Link] = frozenset()
        self._links_moved_at = 0
        self._repair_by: int | None = None
        self._repaired: tuple[int, frozenset[Link]] | None = None
        """An epoch that is known to need no repair while these links are down."""
        self._received: tuple[int, ...] = ()
        self._floor = self._settled_floor = 0
        """The newest plan's, and the best since an improvement last found nothing."""
        self._held_until = 0
        self._improved_at = 0
        self._improve_gap_s = IMPROVE_GAP_S[0]
        self._raise_waiting = False
        self._launched_at: int | None = None
        self._jobs = 0
        self._renew_at = self._frames(RENEWAL_S)

    def finish(self, frame: int, done: PlanDone) -> None:
        self._lost_at.pop(done.job.kind, None)
        self._results[done.job.kind] = done
        if done.job.kind == "improve":
            self._improved_at = frame
            self._improve_gap_s = min(2 * self._improve_gap_s, IMPROVE_GAP_S[1])

    def proposal(self, frame: int, newest: Commit | None) -> Commit | None:
        """The next epoch, if a finished job calls for one."""
        if not self._fits(newest):
            if (first := self._results.get("first")) is None:
                return None
            self._adopt(first)
            return self._commit(first, newest)
        assert newest is not None
        self._results.pop("first", None)
        for kind in ("lifeboat", "repair", "improve"):
            done = self._results.pop(kind, None)
            if done is None or done.job.plan is None or (kind == "repair" and self._launching(frame)):
                continue
            moved = kind == "improve" and done.job.conditions.down_links != self._beliefs.down_links(frame)
            launches = kind == "lifeboat" and self._launched_at is not None and not newest.ashore
            if moved or (done.job.plan.epoch != newest.plan.epoch and not launches):
                continue
            if newest.ashore and not done.ashore and self.distress.missed(frame, done.job.conditions):
                continue
            self._adopt(done)
            if _differs(done, newest):
                self._improve_gap_s = IMPROVE_GAP_S[0]
                return self._commit(done, newest)
            self._repaired = (newest.plan.epoch, done.job.conditions.down_links)
            if kind == "improve":
                self._settled_floor = done.floor
        return None

    def committed(self, commit: Commit) -> None:
        if not commit.ashore:
            self.distress.land()
        self._repaired = (commit.plan.epoch, commit.down_links)

    def job(self, frame: int, newest: Commit | None, *, relights: bool = False) -> PlanJob | None:
        """What the leader should have planned next, if anything. `relights`: the whole mesh has rebooted."""
        if self._lost_at:
            self._lost_at = {kind: at for kind, at in self._lost_at.items() if at > frame}
        if not self._fits(newest):
            return self._start(frame, "first", None)
        assert newest is not None
        down_links = self._beliefs.down_links(frame)
        if down_links is not self._down_links:
            self._notice(frame, down_links)
        self.distress.watch(frame)
        repaired = self._repaired == (newest.plan.epoch, down_links)
        if newest.ashore:
            self._launched_at = None
            if self.distress.over(frame, newest):
                return self._start(frame, "repair", newest)
            return None if repaired else self._start(frame, "lifeboat", newest)
        if not self._busy("lifeboat") and (relights or self.distress.calls(frame, newest)):
            self._launched_at = frame
            return self._start(frame, "lifeboat", newest)
        if self._launching(frame):
            return None
        if repaired:
            self._repair_by = None
            lit = frame >= LIGHTING_FRAMES_PER_HOP * (newest.lease_frames - SLACK_FRAMES)
            return self._start(frame, "improve", newest) if lit and self._should_improve(frame) else None
        still_at = self._links_moved_at + max(GATHER_FRAMES, self._frames(RETURN_S[0]))
        if self._repair_by is not None and frame < min(self._repair_by, still_at):
            return None
        if job := self._start(frame, "repair", newest):
            self._repair_by = None
        return job

    def _launching(self, frame: int) -> bool:
        return self._launched_at is not None and frame < self._launched_at + self._frames(CLEAR_WAY_S)

    def _adopt(self, done: PlanDone) -> None:
        self._received, self._floor = done.received, done.floor
        self._settled_floor = max(self._settled_floor, done.floor)

    def _notice(self, frame: int, down_links: frozenset[Link]) -> None:
        served = self._received
        failure = not served or any(served[a] and served[b] for a, b in down_links - self._down_links)
        if failure and served:
            self._held_until = frame + self._frames(HOLD_DOWN_S)
        due = frame + (GATHER_FRAMES if failure else self._frames(RETURN_S[1]))
        self._repair_by = due if self._repair_by is None else min(due, self._repair_by)
        self._down_links, self._links_moved_at = down_links, frame
        self._improve_gap_s = IMPROVE_GAP_S[0]

    def _should_improve(self, frame: int) -> bool:
        if "improve" in self._lost_at or frame - self._links_moved_at < self._frames(CALM_S):
            return False
        self._raise_waiting |= any(
            self._beliefs.most_asked(relay) > self._received[relay] for relay in self._beliefs.take_raised()
        )
        if frame < self._held_until and self._floor >= self._settled_floor and not self._raise_waiting:
            return False
        gap_s = RAISE_GAP_S if self._raise_waiting else self._improve_gap_s
        if frame - self._improved_at < self._frames(gap_s):
            return False
        self._raise_waiting = False
        return True

    def _fits(self, commit: Commit | None) -> bool:
        return commit is not None and commit.mesh_fingerprint == self._mesh.fingerprint

    def _busy(self, kind: str) -> bool:
        return kind in self._lost_at or kind in self._results

    def _start(self, frame: int, kind: JobKind, newest: Commit | None) -> PlanJob | None:
        if self._busy(kind):
            return None
        self._lost_at[kind] = frame + self._frames(LOST_JOB_S[kind])
        self._jobs += 1
        job = partial(PlanJob, kind, conditions=self._beliefs.conditions(frame), seed=self._jobs)
        if newest is None:
            return job(None, seed=0)
        if newest.ashore:
            ashore = structs.replace(newest.ashore, epoch=newest.plan.epoch)
            return job(ashore, draft=newest.plan if kind == "lifeboat" else None, planned_round=None)
        renew = kind == "improve" and frame >= self._renew_at
        if renew:
            self._renew_at = frame + self._frames(RENEWAL_S)
        return job(newest.plan, planned_round=newest.down_links, renew=renew)

    def _commit(self, done: PlanDone, newest: Commit | None) -> Commit:
        detour_frames = DETOUR_FRAMES if done.ashore and not self.distress.blank else 0
        longest = max(done.lease_frames + detour_frames, newest.longest_lease_frames if newest else 0)
        return Commit(
            plan=structs.replace(done.plan, epoch=newest.plan.epoch + 1 if newest else 1),
            mesh_fingerprint=self._mesh.fingerprint,
            lease_frames=longest if done.ashore else done.lease_frames,
            longest_lease_frames=longest,
            keyframe=done.gains or bool(done.ashore or (newest and newest.ashore)),
            down_links=done.job.conditions.down_links,
            normal_plan=done.ashore,
        )


def _differs(done: PlanDone, newest: Commit) -> bool:
    """Whether a result is worth an epoch. In the lifeboat the tree means nothing."""
    if done.lease_frames > newest.lease_frames or bool(done.ashore) != bool(newest.ashore):
        return True
    if done.ashore:
        return any(new.slots != old.slots for new, old in zip(done.plan.rows, newest.plan.rows, strict=True))
    return done.plan.rows != newest.plan.rows
