"""When the leader plans, and which results it commits.

While `State.SERVING`, failures are repaired, and otherwise the plan is improved. While `PATCHING`, each
repair is committed with a patch over it, and the next sets out from the plan beneath (`patches`). While
`RESCUING`, nothing is committed, unless an order waits, or a storm holds the rescue and the plan beneath has
lost a link. Once `RETURNING`, the next repair is committed whatever it changes, and ends the rescue.

Invariant: every proposal was planned from the newest commit, and takes the next ordinary epoch. A repair
that brings anybody the base layer waits only for the rest of the same news and for the repair before it. It
is dropped only if a patch overtakes it, or later news shows that it would leave many dark. Improvements delay
no repair, and are not committed if the plan has moved, or if they lean on a link that has failed since.
"""

import logging
from typing import NamedTuple

from msgspec import structs

from lanterncast.model.mesh import Link, Losses
from lanterncast.model.plan import Capacities, Conditions, Plan, ladder_of
from lanterncast.model.score import rate_table, reachable
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.cables import radio_links
from lanterncast.nodes.controller.effects import CURES, JobKind, PlanDone, PlanFailed, PlanJob
from lanterncast.nodes.controller.improving import IMPROVEMENTS, Improving, is_untouched
from lanterncast.nodes.controller.installation import Installation
from lanterncast.nodes.controller.lease_length import sender_hops
from lanterncast.nodes.controller.obeying import Obeying
from lanterncast.nodes.controller.patches import Patches
from lanterncast.nodes.controller.reasons import Reasons
from lanterncast.nodes.controller.watch import State, Watch
from lanterncast.nodes.relay.neighbours import NEWS_S
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.cable import Commit, HeadEndStatus, Light
from lanterncast.protocol.messages.leases import SLACK_FRAMES

GATHER_FRAMES = 3
"""One failure's reports come by paths of different lengths."""
UNHURRIED_S = 0.2
"""The wait for news that is no failure. A rebooting district is heard link by link, and squeezing it through
the first would cost others layers."""
RETURN_S = 0.5
"""From the end of a rescue until its keyframe has brought the upper layers back."""
STRAGGLERS = 0.02
"""At a launch, so many of a large city's first reports come seconds after their relays have lit."""
_IN_RESCUE = State.RESCUING, State.RETURNING

log = logging.getLogger(__name__)


class _Links(NamedTuple):
    down: frozenset[Link]
    losses: Losses
    orders: StandingOrders = StandingOrders()
    least_mbps: tuple[tuple[int, float], ...] = ()
    unheard: frozenset[int] = frozenset()
    capacities: Capacities = ()


class Policy:
    def __init__(self, installation: Installation, run_id: str, beliefs: Beliefs) -> None:
        mesh = installation.mesh
        self.watch = Watch(mesh, beliefs, installation.rescue_lease_frames, installation.rescue)
        self.improving = Improving(mesh)
        self.obeying = Obeying(mesh)
        self.can_repair = True
        """False if the planner failed in the last."""
        self._installation, self._run_id = installation, run_id
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._reach, self._reasons = self.watch.reach, Reasons()
        self._under_way: set[JobKind] = set()
        self._results: dict[JobKind, PlanDone] = {}
        self._jobs = 0
        self._links = _Links(frozenset(), mesh.link_loss)
        """What the next job is to plan for."""
        self._settled: tuple[int, _Links] | None = None
        """An epoch, and the links for which it needs no repair."""
        self._broken = beliefs.links.broken
        self._repair_at = self._retry_at = self._returned_by = 0
        self._cable_frames = beliefs.cable_frames
        self._received: tuple[int, ...] = ()
        self._patches = Patches(mesh.radio, self.watch.darkness)
        self._surveyed = reachable(mesh, Conditions.of(mesh)).keys()
        """The relays that usable links reach, by the mesh file."""

    @property
    def _state(self) -> State:
        return self.watch.state

    def take_mesh(self, installation: Installation) -> None:
        """A later one of the lineage. Of the jobs only the search goes on, since it would else seldom end."""
        mesh = installation.mesh
        self._installation, self._mesh = installation, mesh
        self.watch.take_mesh(mesh, installation.rescue_lease_frames, installation.rescue)
        self.improving.take_mesh(mesh)
        self.obeying.take_mesh(mesh)
        self._under_way, self._results = self._under_way & {"search"}, {}
        self._settled, self._received = None, ()
        self._repair_at = self._retry_at = 0
        self._surveyed = reachable(mesh, Conditions.of(mesh)).keys()
        self._patches.take_mesh(mesh)

    def is_running(self, commit: Commit | None) -> bool:
        """Whether it was made in this run, for this installation."""
        ours = self._run_id, self._installation.fingerprint
        return commit is not None and (commit.run_id, commit.site_fingerprint) == ours

    def fits(self, commit: Commit) -> bool:
        """Whether its plan could run here, whichever run or release made it."""
        same_mesh = commit.mesh_fingerprint == self._mesh.fingerprint
        return same_mesh and Turns.of(commit.plan) == self._installation.turns

    def finish(self, frame: int, result: PlanDone | PlanFailed) -> None:
        job = result.job
        self._under_way.discard(job.kind)
        self.improving.finished(frame, result)
        self._reasons.note(self._mesh, job, self._beliefs.asks)
        if job.kind == "repair":
            self._patches.note_repair_ended(frame)
        if job.kind in CURES:
            self.can_repair = isinstance(result, PlanDone)
        if isinstance(result, PlanDone):
            self._results[job.kind] = result
            return
        log.error("frame %d: the planner failed in a job (%s): %s", frame, job.kind, result.error)
        if job.plan and job.kind not in IMPROVEMENTS:
            # It would fail again. Whoever is left dark calls for the rescue, whose end is tried more slowly.
            self._settle(job.plan.epoch, job)
            self._patches.job = job if job.dark else None
            self._retry_at = frame + self._frames(NEWS_S) * job.ends_rescue

    def proposal(self, frame: int, newest: Commit | None, head_end: HeadEndStatus | None) -> Commit | None:
        """The next epoch, if a finished job calls for one, or an earlier run has left a plan that fits."""
        running = newest if self.is_running(newest) else None
        if newest and not running and self.fits(newest):
            return self._commit(newest, newest, None)
        if running and self._state is State.RETURNING and frame < self._retry_at and not self._reach.stranded:
            return self._commit(
                structs.replace(running, keyframe=True), newest, head_end
            )  # The planner failed.
        for kind in ("first", *CURES, *IMPROVEMENTS):
            done = self._results.pop(kind, None)
            if done is None:
                continue
            if running and kind == "repair" and self._is_overtaken(done, running):
                self.improving.dropped(done)
                self._settled = None
                continue
            if not self._is_current(done.job, running) or (
                kind in IMPROVEMENTS and self._is_untimely(frame, done)
            ):
                self.improving.dropped(done)
                continue
            if running and kind == "repair" and self.watch.is_outdated(done, running.plan):
                continue  # The same news calls for the next.
            self._received, ends = done.received, self._state is State.RETURNING
            if kind == "search" and done.plan == done.job.plan:
                continue  # That plan may still need a repair.
            if running and kind != "patch" and self._patch_stands(done, running):
                self._settle(running.plan.epoch, done.job)
                continue
            lease_frames = done.lease_frames + self._cable_frames
            plan, lifted = done.patched or done.plan, self._patches.hide_gains
            as_ordered = running and running.orders == done.job.orders
            if running and as_ordered and not ends and not self._differs(plan, lease_frames, running):
                self._patches.note_proposal(done, running.plan.epoch)
                if kind not in IMPROVEMENTS:  # A later repair may have settled newer losses.
                    self._settle(running.plan.epoch, done.job)
                continue
            draft = Commit(
                plan=plan,
                mesh_fingerprint=self._mesh.fingerprint,
                lease_frames=lease_frames + self._beliefs.links.burst_frames(frame),
                longest_lease_frames=0,
                keyframe=ends or done.gains or lifted or bool(done.patched),
                down_links=done.job.conditions.down_links,
                floor_mbps=self._worth_mbps(done),
                orders=done.job.orders,
            )
            commit = self._commit(draft, newest, head_end, done)
            self._patches.note_proposal(done, commit.plan.epoch)
            self._settle(commit.plan.epoch, done.job)
            self.improving.proposed(frame, done)
            if running and kind == "repair":
                many = self.watch.darkness.many
                self.watch.relighting.note_repair(frame, running.plan, self._installation.rescue, many)
            if ends:
                self._returned_by = frame + commit.lease_frames + self._frames(RETURN_S)
            return commit
        return None

    def forget_proposal(self) -> None:
        """The swap failed, so its epoch may go to another leader's plan."""
        self._settled = None

    def job(self, frame: int, newest: Commit | None) -> PlanJob | None:
        """What the leader should have planned next, if anything."""
        self._beliefs.update(frame)
        self.obeying.note_asks(self._beliefs.asks)
        if newest is None or not self.is_running(newest):
            return self._start("first", None, frame)
        self._notice(frame)
        if self._state is State.RETURNING:
            self._repair_within(frame, 0)
        is_patch_due, newest = self._is_patch_due(frame, newest), self._patches.start(newest)
        if is_patch_due:
            return self._start("patch", newest, frame)
        settled = self._is_patched_as_needed() and self._settled == (newest.plan.epoch, self._links)
        wanted = self._is_broken_beneath(newest) if self._state is State.RESCUING else not settled
        due = wanted and frame >= max(self._repair_at, self._retry_at) and not self._can_wait(frame, newest)
        repair = self._start("repair", newest, frame) if due else None
        return repair or self._improvement(frame, newest, settled)

    def _can_wait(self, frame: int, newest: Commit) -> bool:
        """A new lease and the end of a rescue cannot, nor can an order that changes the plan."""
        is_as_ordered = newest.orders.contents == self.obeying.orders.contents
        is_routine = self._state is State.SERVING and self._settled and is_as_ordered
        return bool(is_routine) and self.watch.relighting.holds_repairs(frame, newest.plan)

    def _is_broken_beneath(self, newest: Commit) -> bool:
        """Whether a storm holds the rescue over a tree with a broken link that no repair has looked at.

        An order that keeps the plan is committed beneath any long rescue, since it must not end that.
        """
        if newest.orders != self.obeying.orders:
            return self.watch.holds_orders_up and self.obeying.orders.keeps_plan(newest.orders, self._mesh)
        is_seen = self._settled == (newest.plan.epoch, self._links)
        if is_seen or not self.watch.is_weathering:
            return False
        rows, reachable = newest.plan.rows, self._reach.reachable
        ways = (way for pair in radio_links(self._broken) for way in (pair, pair[::-1]))
        return any(child in reachable and rows[child].parent == parent for parent, child in ways)

    def _is_patched_as_needed(self) -> bool:
        if self._state is State.PATCHING:
            return self._patches.covers(self._patches.job)
        return self._state is State.SERVING and not self._patches.job

    def _is_busy_with(self, kind: JobKind) -> bool:
        return kind in self._under_way or kind in self._results

    def _is_patch_due(self, frame: int, newest: Commit) -> bool:
        """Only a repair can carry an order out."""
        if (
            self._state is not State.PATCHING
            or "repair" not in self._under_way
            or self._is_busy_with("patch")
        ):
            return False
        return (
            self.can_repair and newest.orders == self.obeying.orders and self._patches.is_due(frame, newest)
        )

    def _is_overtaken(self, repair: PlanDone, running: Commit) -> bool:
        is_coming = self._is_busy_with("patch")
        return self._state not in _IN_RESCUE and self._patches.overtakes(repair, running, is_coming=is_coming)

    def _patch_stands(self, done: PlanDone, running: Commit) -> bool:
        """Whether the running patch will do. Each new one costs the whole city a table and a keyframe."""
        job, last, beneath = done.job, self._patches.job, self._patches.beneath(running)
        if not (done.patched and last and beneath) or self._patches.overtaken:
            return False
        is_same = not done.rows and done.plan.ladder == running.plan.ladder and job.orders == running.orders
        covers = job.dark <= last.dark and job.urgent <= last.urgent and self._reach.stranded <= job.unheard
        return is_same and covers and self._lease_fits(beneath.lease_frames + self._cable_frames, running)

    def _commit(
        self,
        draft: Commit,
        newest: Commit | None,
        head_end: HeadEndStatus | None,
        done: PlanDone | None = None,
    ) -> Commit:
        """As the next ordinary epoch after `newest` and its rescue."""
        running = newest if self.is_running(newest) else None
        rescue_lease = self._installation.rescue_lease_frames
        ends_rescue = running.ends_rescue if running else 0
        if head_end and self._state is State.RETURNING:
            ends_rescue = head_end.rescue
        epoch = (newest.plan.epoch + 1) | 1 if newest else 1
        return structs.replace(
            draft,
            plan=structs.replace(draft.plan, epoch=epoch),
            reason=self._reasons.of(self._mesh, epoch, done, running, self._beliefs.asks),
            longest_lease_frames=max(draft.lease_frames, rescue_lease, _outstanding_lease(running, head_end)),
            run_id=self._run_id,
            site_fingerprint=self._installation.fingerprint,
            rescue_lease_frames=rescue_lease and max(rescue_lease, draft.lease_frames),
            ends_rescue=ends_rescue,
            trouble_frame=self._beliefs.links.changed_at,
            hops=sender_hops(self._mesh, draft.plan, draft.down_links),
        )

    def _differs(self, plan: Plan, lease_frames: int, running: Commit) -> bool:
        """Whether a result is worth an epoch."""
        is_same = (plan.rows, plan.ladder) == (running.plan.rows, running.plan.ladder)
        return not (is_same and self._lease_fits(lease_frames, running))

    def _lease_fits(self, needed_frames: int, running: Commit) -> bool:
        """A needlessly long one would hold up the next repair."""
        spare_frames = running.lease_frames - needed_frames
        return 0 <= spare_frames <= SLACK_FRAMES + self._beliefs.links.most_burst_frames

    def _worth_mbps(self, done: PlanDone) -> float:
        """Its lowest rate, with those whom passing loss leaves only the base. They count once it is over."""
        rates, received = rate_table(self._mesh, ladder_of(self._mesh, done.plan)), done.received
        asked = zip(self._mesh.access_points, done.job.conditions.asks, strict=True)
        given = ((asks, received[at.relay]) for at, asks in asked if at.relay in self._surveyed)
        return min([done.floor_mbps, *(rates[asks][layers] for asks, layers in given if layers)])

    def _notice(self, frame: int) -> None:
        """Takes in broken and mended links, and changes of loss."""
        links, served = self._beliefs.links, self._received
        allowed, self._cable_frames = self._cable_frames, self._beliefs.cable_frames
        self._cable_frames += links.lapse_frames(frame)
        if self._cable_frames != allowed:
            self._settled = None  # The next repair brings the lease that fits.
        moved, self._broken = links.broken is not self._broken, links.broken
        unheard = self.watch.darkness.unheard
        differs = links.down is not self._links.down and links.down != self._links.down
        if ((moved or self._reach.stranded) and differs) or unheard != self._links.unheard:
            failure = not served or any(served[a] and served[b] for a, b in links.down - self._links.down)
            wait = self._frames(RETURN_S if unheard else UNHURRIED_S)
            self._repair_within(frame, GATHER_FRAMES if failure else wait)
        elif self._links != self._latest() and not moved:
            self._repair_within(frame, 0)

    def _repair_within(self, frame: int, frames: int) -> None:
        waiting = self._settled is None or self._settled[1] != self._links
        self._repair_at = min(frame + frames, self._repair_at) if waiting else frame + frames
        self._links = self._latest()
        self.improving.disturbed(frame)

    def _latest(self) -> _Links:
        links = self._beliefs.links
        return _Links(
            links.down,
            links.losses.rates,
            self.obeying.orders,
            self.obeying.least_mbps,
            self.watch.darkness.unheard,
            self._beliefs.capacities.found,
        )

    def _improvement(self, frame: int, newest: Commit, settled: bool) -> PlanJob | None:
        calm_at = self._repair_at + self._frames(UNHURRIED_S) * (not self.improving.has_raise)
        mending = not settled or frame < calm_at or self._is_lighting_up(frame)
        self.improving.note_reach(frame, self._reach.reachable, self._reach.usable)
        busy = self._under_way | self._results.keys()
        job = self.improving.job(
            frame, newest, self._conditions(), self._received, busy, self._jobs + 1, mending=mending
        )
        if job:
            self._under_way.add(job.kind)
            self._jobs += 1
        return job and structs.replace(job, orders=self.obeying.orders, unheard=self.watch.darkness.unheard)

    def _is_lighting_up(self, frame: int) -> bool:
        """Whether relays are fetching their first table or keyframe, which a new epoch would hold up."""
        beliefs = self._beliefs
        if frame < self._returned_by or (self._patches.job and self._reach.stranded <= self._reach.cut_off):
            return True
        if frame >= max(beliefs.newcomer_at, beliefs.fed_since) + self._frames(NEWS_S):
            return False
        blank = (relay for relay, light in beliefs.lights.items() if light is Light.BLANK)
        reach = self._reach
        launching = len(reach.unheard()) > STRAGGLERS * len(reach.reachable)
        return launching or bool(reach.returned()) or not reach.reachable.isdisjoint(blank)

    def conditions_now(self, frame: int) -> Conditions:
        """Those that a repair would be planned for."""
        self._beliefs.update(frame)
        self.obeying.note_asks(self._beliefs.asks)
        return self.obeying.conditions(self._beliefs.conditions(self._reach.returned()))

    def _conditions(self) -> Conditions:
        believed = self.obeying.conditions(self._beliefs.conditions(self._reach.returned()))
        links = self._links
        return structs.replace(
            believed, down_links=links.down, losses=links.losses, capacities=links.capacities
        )

    def _is_current(self, job: PlanJob, running: Commit | None) -> bool:
        if job.plan is None or running is None:
            return job.plan is None and running is None
        is_due = self.watch.is_weathering if job.orders == running.orders else self.watch.holds_orders_up
        may_lie_beneath = (
            is_due and job.kind == "repair" and job.orders.keeps_plan(running.orders, self._mesh)
        )
        must_end = self._state in _IN_RESCUE and not may_lie_beneath
        if job.plan.epoch != running.plan.epoch or job.ends_rescue != must_end:
            return False
        return job.kind not in IMPROVEMENTS or job.orders == running.orders == self.obeying.orders

    def _is_untimely(self, frame: int, done: PlanDone) -> bool:
        """Whether an improvement would hold up a repair or a better plan, or would need a repair itself."""
        assert done.job.plan
        if self._is_lighting_up(frame) or self.improving.is_outdone(done):
            return True
        then, now = done.job.conditions.down_links, self._links.down
        is_settled = self._settled == (done.job.plan.epoch, self._links)
        return then != now and not (is_settled and is_untouched(done, now))

    def _settle(self, epoch: int, job: PlanJob) -> None:
        now = job.conditions
        links = _Links(now.down_links, now.losses, job.orders, now.least_mbps, job.unheard, now.capacities)
        self._settled = None if job.kind == "patch" else (epoch, links)

    def _start(self, kind: JobKind, newest: Commit | None, frame: int) -> PlanJob | None:
        if self._is_busy_with(kind):
            return None
        self._under_way.add(kind)
        if newest is None:
            conditions = self.obeying.conditions(self._beliefs.conditions())
            return PlanJob(kind, None, conditions, seed=0, orders=self.obeying.orders)
        self._jobs += 1
        conditions, ends = self._conditions(), self._state is State.RETURNING
        rival, is_urgent = None, bool(self._reach.stranded)
        if kind == "repair":
            self._patches.note_repair_began(frame)
            rival = self.improving.start_for_repair(frame, newest, conditions, ends, is_urgent)
        dark, orders = (
            self.watch.darkness.begin_patch(frame, newest.lease_frames),
            self.obeying.orders,
        )
        self._links = self._links._replace(unheard=self.watch.darkness.unheard)
        rival = None if self.watch.darkness.many_wait else rival
        job = PlanJob(
            kind,
            newest.plan,
            conditions,
            self._jobs,
            ends,
            dark,
            self.watch.darkness.is_urgent,
            self.watch.darkness.unheard,
            earlier=rival,
            orders=orders,
        )
        return self.improving.guarded(frame, job)


def _outstanding_lease(running: Commit | None, head_end: HeadEndStatus | None) -> int:
    """How far ahead a head-end may still stamp. Once an epoch has started, no older one counts."""
    if running is None:
        return 0
    started = head_end is not None and head_end.running_epoch >= running.plan.epoch
    return running.lease_frames if started else running.longest_lease_frames
