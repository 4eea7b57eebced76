"""When the leader plans, and which results it commits.

Invariant: every proposal was planned from the newest commit, and takes the next epoch. A repair for stranded
relays waits only for the rest of the same news and for the repair before it, and a fallback for no repair.
Improvements run only while nothing needs either, and are dropped if the plan or the links have moved.
"""

import logging
from collections.abc import Set

from msgspec import structs

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.effects import JobKind, PlanDone, PlanFailed, PlanJob
from lanterncast.controller.links import NEWS_S
from lanterncast.controller.recovery import AIM_S
from lanterncast.controller.unproven import Unproven
from lanterncast.model.mesh import Link, Losses, Mesh
from lanterncast.wire.cable import DARK_S, Commit, HeadEndStatus

GATHER_FRAMES = 3
"""One failure's reports come by paths of different lengths."""
UNHURRIED_S = 0.2
"""The wait for news that is no failure. A rebooting district is heard link by link, and squeezing it through
the first would cost others layers."""
IDLE_S = 10.0
"""The wait between improvements doubles up to this while they find nothing. A renewal follows a change of
links or losses by as much."""
STEADY_S = 60.0
"""Improvements may take a layer in use from a relay once in so long. Renewals are repeated as often."""
IMPROVEMENTS = ("improve", "renew")

log = logging.getLogger(__name__)


class Policy:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._unproven = Unproven(mesh, beliefs)
        self._under_way: set[JobKind] = set()
        self._results: dict[JobKind, PlanDone] = {}
        self._jobs = 0
        self._district: frozenset[int] = frozenset()
        """The one that was last asked for."""
        self._down_links: frozenset[Link] = frozenset()
        self._broken = beliefs.links.broken
        self._losses: Losses = mesh.link_loss
        self._weather = 0.0
        self._losses_at = -self._frames(NEWS_S)
        self._repair_at = 0
        self._relighting: Set[int] = frozenset()
        self._committed_at = -self._frames(STEADY_S)
        """A relay that is catching up falls silent if another epoch overtakes it. So those that were unproven
        at the last commit have `AIM_S` to report, unless somebody is stranded or must fall back."""
        self._settled: tuple[int, frozenset[Link], Losses, frozenset[int]] | None = None
        """An epoch, and the links, losses and district for which it needs no repair."""
        self._received: tuple[int, ...] = ()
        self._asks = beliefs.asks
        self._improved_at = self._idle_frames = 0
        self._renew_at = self._frames(STEADY_S)
        self._spared_until: dict[int, int] = {}
        self._best: Commit | None = None

    def remember(self, commit: Commit) -> None:
        """Followers call this too, so that any leader can go back to the best plan."""
        if not commit.district and (self._best is None or commit.floor_mbps >= self._best.floor_mbps):
            self._best = commit

    def finish(self, frame: int, result: PlanDone | PlanFailed) -> None:
        job = result.job
        self._under_way.discard(job.kind)
        if job.kind == "improve":
            self._improved_at = frame
            self._idle_frames = min(
                max(2 * self._idle_frames, self._frames(UNHURRIED_S)), self._frames(IDLE_S)
            )
        if isinstance(result, PlanDone):
            self._results[job.kind] = result
            return
        log.error("frame %d: the planner failed in a job (%s): %s", frame, job.kind, result.error)
        if job.plan and job.kind not in IMPROVEMENTS:
            # It would fail again. Whoever is left dark gets a fallback.
            self._settle(job.plan.epoch, job)

    def proposal(self, frame: int, newest: Commit | None, head_end: HeadEndStatus | None) -> Commit | None:
        """The next epoch, if a finished job calls for one."""
        running = newest if self._fits(newest) else None
        for kind in ("first", "fallback", "repair", "improve", "renew"):
            done = self._results.pop(kind, None)
            if done is None or not self._current(done.job, running):
                continue
            self._received = done.received
            if running and not _differs(done, running):
                self._settle(running.plan.epoch, done.job)
                continue
            epoch = newest.plan.epoch + 1 if newest else 1
            self._settle(epoch, done.job)
            self._idle_frames = 0
            self._unproven.launching |= kind == "first"
            self._relighting, self._committed_at = self._unproven.waiting, frame
            if kind == "renew":  # It may have stopped at a small step.
                self._renew_at = frame
            if kind in IMPROVEMENTS:
                self._spared_until |= dict.fromkeys(done.losers, frame + self._frames(STEADY_S))
            return Commit(
                plan=structs.replace(done.plan, epoch=epoch),
                mesh_fingerprint=self._mesh.fingerprint,
                lease_frames=done.lease_frames,
                longest_lease_frames=max(done.lease_frames, _outstanding_lease(running, head_end)),
                keyframe=done.gains or bool(running and done.job.district - running.district),
                down_links=done.job.conditions.down_links,
                district=done.job.district,
                floor_mbps=done.floor_mbps,
            )
        return None

    def forget_proposal(self) -> None:
        """The swap failed, so its epoch may go to another leader's plan."""
        self._settled = None

    def job(self, frame: int, newest: Commit | None, head_end: HeadEndStatus | None) -> PlanJob | None:
        """What the leader should have planned next, if anything."""
        self._beliefs.update(frame)
        if newest is None or not self._fits(newest):
            return self._start(frame, "first", None)
        stamping = head_end is not None and head_end.running_epoch > 0
        self._district = district = self._unproven.district(frame, newest, stamping=stamping)
        self._notice(frame)
        urgent = self._unproven.anyone_stranded or not district <= newest.district
        relighting = not self._relighting.isdisjoint(self._unproven.waiting)
        if relighting and not urgent and frame < self._committed_at + self._wait_frames(AIM_S):
            return None
        if self._settled == (newest.plan.epoch, self._down_links, self._losses, district):
            return self._improvement(frame, newest)
        if district == newest.district and frame < self._repair_at:
            return None
        just_committed = frame < self._committed_at + newest.lease_frames
        same_kind = bool(district) == bool(newest.district)
        if just_committed and same_kind and self._beliefs.links.several_failed(frame):
            return None  # More news is coming, and a burst of epochs would outrun the tables.
        return self._start(frame, "fallback" if district else "repair", newest)

    def _notice(self, frame: int) -> None:
        """Takes in broken and mended links at once, and losses at intervals unless they strand somebody."""
        links, served = self._beliefs.links, self._received
        moved, self._broken = links.broken is not self._broken, links.broken
        storm, self._weather = links.losses.weather > self._weather, links.losses.weather
        if (moved or self._unproven.anyone_stranded) and links.down != self._down_links:
            failure = not served or any(served[a] and served[b] for a, b in links.down - self._down_links)
            self._repair_within(frame, GATHER_FRAMES if failure else self._frames(UNHURRIED_S))
        elif (storm or frame >= self._losses_at + self._wait_frames(NEWS_S)) and (
            links.down != self._down_links or links.losses.rates != self._losses
        ):
            self._repair_within(frame, 0)
            self._losses_at = frame

    def _wait_frames(self, seconds: float) -> int:
        """While a relay is dark among lossy links, news of their rates is the cure, and waits less."""
        starved = self._beliefs.links.losses.rates and self._unproven.anyone_dark
        return self._frames(DARK_S if starved else seconds)

    def _repair_within(self, frame: int, frames: int) -> None:
        waiting = self._settled is None or self._settled[1:3] != (self._down_links, self._losses)
        self._repair_at = min(frame + frames, self._repair_at) if waiting else frame + frames
        self._down_links, self._losses = self._beliefs.links.down, self._beliefs.links.losses.rates
        self._idle_frames, self._renew_at = 0, frame + self._frames(IDLE_S)

    def _improvement(self, frame: int, newest: Commit) -> PlanJob | None:
        if self._district or frame < self._repair_at + self._frames(UNHURRIED_S):
            return None
        if self._unproven.anyone_unheard:
            return None
        waited, asks, served = frame - self._improved_at, self._beliefs.asks, self._received
        if asks is not self._asks and served and waited >= self._frames(UNHURRIED_S):
            self._asks, points = asks, self._mesh.access_points
            if any(ask > served[point.relay] for ask, point in zip(asks, points, strict=True)):
                self._idle_frames = 0
        if waited >= self._idle_frames:
            return self._start(frame, "improve", newest)
        if frame < self._renew_at:
            return None
        self._renew_at = frame + self._frames(STEADY_S)
        return self._start(frame, "renew", newest)

    def _current(self, job: PlanJob, running: Commit | None) -> bool:
        if job.plan is None or running is None:
            return job.plan is None and running is None
        if job.plan.epoch != running.plan.epoch or bool(self._district) != bool(job.district):
            return False
        return job.kind not in IMPROVEMENTS or job.conditions.down_links == self._down_links

    def _settle(self, epoch: int, job: PlanJob) -> None:
        self._settled = (epoch, job.conditions.down_links, job.conditions.losses, job.district)

    def _fits(self, commit: Commit | None) -> bool:
        return commit is not None and commit.mesh_fingerprint == self._mesh.fingerprint

    def _start(self, frame: int, kind: JobKind, newest: Commit | None) -> PlanJob | None:
        if kind in self._under_way or kind in self._results:
            return None
        self._under_way.add(kind)
        if newest is None:
            return PlanJob(kind, None, self._beliefs.conditions(), seed=0)
        self._jobs += 1
        conditions = structs.replace(
            self._beliefs.conditions(), down_links=self._down_links, losses=self._losses
        )
        if kind not in IMPROVEMENTS:
            return PlanJob(kind, newest.plan, conditions, self._jobs, self._district)
        earlier = self._best.plan if self._best and self._best.plan.epoch < newest.plan.epoch else None
        spared = frozenset(relay for relay, until in self._spared_until.items() if until > frame)
        return PlanJob(kind, newest.plan, conditions, self._jobs, spared=spared, earlier=earlier)


def _differs(done: PlanDone, running: Commit) -> bool:
    """Whether a result is worth an epoch."""
    plan, old = done.plan, running.plan
    same = (plan.rows, plan.ladder, done.job.district) == (old.rows, old.ladder, running.district)
    return not same or done.lease_frames > running.lease_frames


def _outstanding_lease(running: Commit | None, head_end: HeadEndStatus | None) -> int:
    """How far ahead a head-end may still stamp. Once an epoch has started, no older one counts."""
    if running is None:
        return 0
    started = head_end is not None and head_end.running_epoch == running.plan.epoch
    return running.lease_frames if started else running.longest_lease_frames
