"""A controller: listens to the gateways, and while it leads, commits plans and hands them to the head-end.

Invariant: the head-end is told only of committed epochs. A head-end that has just started is told only of
one that a swap, begun after its nonce was seen, proved to be the newest, so it cannot go back behind an
epoch that ran before it died. No commit is for a smaller mesh than one before it: a leader that has lost
the standing orders with the store commits nothing until a head-end has given them back, or has none.

The shell calls `step` with each message and answer, and with None at least once a frame, also while the
air is held at frame 0.
"""

import logging
from functools import partial

from msgspec.structs import replace

from lanterncast.model.lineage import descends_from, links_since
from lanterncast.model.plan import LOST_EPOCHS
from lanterncast.model.reason import Change, Reason
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.births import with_births
from lanterncast.nodes.controller.darkness import CURE_S
from lanterncast.nodes.controller.deciding import Decider
from lanterncast.nodes.controller.effects import (
    CURES,
    Answer,
    Effect,
    PlanDone,
    PlanFailed,
    PlanJob,
    StoreFailed,
    StoreRead,
    StoreSwapped,
    SwapStore,
)
from lanterncast.nodes.controller.inbox import Inbox
from lanterncast.nodes.controller.installation import Installation
from lanterncast.nodes.controller.leadership import Leadership
from lanterncast.nodes.controller.policy import Policy
from lanterncast.nodes.controller.watch import State
from lanterncast.protocol.messages.cable import (
    OVERDUE_S,
    PROMISE_S,
    STATUS_EVERY_FRAMES,
    Commit,
    Committed,
    HeadEndStatus,
    Heartbeat,
    Message,
    Report,
)
from lanterncast.protocol.messages.formats import SECOND, SPOKEN

RESEND_S = 0.1
PASS_ON_S = 0.5
"""A leader that has heard a request has mostly answered it by then."""

log = logging.getLogger(__name__)


class Controller:
    def __init__(
        self,
        index: int,
        count: int,
        installation: Installation,
        run_id: str,
        planned_with: str = "",
        first_format: int | None = None,
    ) -> None:
        """`first_format` is a real network's. Under the emulator the newest is always in use."""
        mesh = installation.mesh
        self.index, self._count, self._planned_with = index, count, planned_with
        self.beliefs = Beliefs(mesh)
        self._leadership = Leadership(index, count, run_id, mesh.radio, len(mesh.relays))
        self._installation, self._run_id = installation, run_id
        self._policy = Policy(installation, run_id, self.beliefs)
        self._inbox = Inbox(first_format or SPOKEN[-1], keeps_format=not first_format)
        self._decider, self._followed = Decider(self._inbox, mesh), self._inbox.orders
        self._policy.obeying.hear(self._followed)
        self.releases = self._decider.releases
        self._is_real, self._has_read = first_format is not None, False
        self._head_end: HeadEndStatus | None = None
        self._swapping: Commit | None = None
        self._nonce_before_swap = 0
        self._proof: Committed | None = None
        self._resend_at = self._head_end_at = self._gateways_epoch = 0
        self._order_waits_since = self._unanswered_since = 0
        self._asked_at: dict[type, int] = {}
        """When it asked for the swap that is under way, and for the repair or the patch that overtakes it."""
        self._resend_frames = max(1, mesh.radio.frames(RESEND_S))

    @property
    def leading(self) -> bool:
        return self._leadership.leading

    @property
    def commit(self) -> Commit | None:
        """The newest commit of this run that this controller knows of."""
        commit = self._leadership.commit
        return commit if self._policy.is_running(commit) else None

    @property
    def stored_serial(self) -> int:
        return self._inbox.stored.serial

    def note_reach(self, controllers: int, stretch: float = 1, *, has_slow_disk: bool = False) -> None:
        """How many it can exchange messages with, itself included, and how much their distance slows it."""
        self._leadership.stretch, self._leadership.has_slow_disk = stretch, has_slow_disk
        self._leadership.reaches_majority = 2 * controllers > self._count

    def note_idle_store(self, frame: int) -> None:
        """No request was with the store in this frame, whatever had been asked for by then."""
        self._leadership.store_idle_at = frame

    def hear_request(self, request: Request) -> None:
        """Every controller is told, so whichever leads will answer it."""
        self._inbox.hear_request(request)

    def hear_stored(self, orders: StandingOrders) -> None:
        """From the store, or from a copy that may have outlived it."""
        self._inbox.hear_store(orders)
        self._follow_orders()

    def _follow_orders(self) -> None:
        if (orders := self._inbox.orders) is self._followed:
            return
        self._followed, before = orders, self._installation.mesh
        if (mesh := orders.mesh_in(before)) is not before:
            self._installation = self._installation.revised(mesh)
            if descends_from(mesh, before):
                self.beliefs.take_mesh(mesh)
                self._policy.take_mesh(self._installation)
            else:  # It had grown for an order that can no longer be stored.
                self.beliefs = Beliefs(mesh)
                self._policy = Policy(self._installation, self._run_id, self.beliefs)
        self._policy.obeying.hear(orders)
        self.beliefs.links.note_drains(orders.drained_in(self._installation.mesh))

    def step(self, frame: int, event: Message | Answer | None) -> list[Effect]:
        effects: list[Effect] = []
        match event:
            case None:
                effects += self._tick(frame)
            case Report():
                self.beliefs.hear(frame, event)
                self._gateways_epoch = max(self._gateways_epoch, event.epoch)
                return []  # The rest of this frame's reports may be just behind it.
            case Request():
                self.hear_request(event)
            case Heartbeat():
                if event.hears_head_end or not self._hears_head_end(frame):  # Or else this one should lead.
                    self._leadership.hear(frame, event)
            case HeadEndStatus():
                event = self._less_an_old_file(event)
                self._head_end, self._head_end_at = event, frame
                if event.orders:
                    self.hear_stored(event.orders)
                effects += self._catch_up_head_end(frame, event)
            case PlanDone() | PlanFailed() if event.job.is_trial:
                self._decider.hear(event)
            case PlanDone() | PlanFailed():
                mesh = self._installation.mesh
                if event.job.kind in CURES:
                    self._asked_at.pop(PlanJob, None)
                then = event.job.orders.mesh_in(mesh)
                if then is mesh or (event.job.kind == "search" and descends_from(mesh, then)):
                    self._policy.finish(frame, event)
            case StoreRead() | StoreSwapped() | StoreFailed():
                self._asked_at.pop(SwapStore, None)
                effects += self._hear_store(frame, event)
        effects += self._watch(frame, ticked=event is None)
        if self._leadership.can_swap and self._may_lead(frame):
            effects += self._lead(frame)
        elif self._leadership.standing and self.commit:
            # The store may be electing a leader of its own, which is time enough to plan a repair.
            effects += filter(None, [self._job(frame, self.commit)])
        for effect in effects:
            if isinstance(effect, PlanJob) and effect.kind in CURES and not effect.is_trial:
                self._asked_at[PlanJob] = frame
            elif isinstance(effect, SwapStore):
                self._asked_at[SwapStore] = frame
                self._swapping = effect.commit
                self._nonce_before_swap = self._head_end.nonce if self._head_end else 0
        return effects

    def _less_an_old_file(self, status: HeadEndStatus) -> HeadEndStatus:
        """A head-end's disk may have orders from before a roll-back, which only the store can show."""
        if status.kept_epoch and status.serial < self._inbox.floor:
            return replace(status, serial=0, orders=None, kept_epoch=0)
        return replace(status, orders=None) if status.kept_epoch and not self._has_read else status

    def _tick(self, frame: int) -> list[Effect]:
        self._order_waits_since = (self._order_waits_since or frame) if self._is_due(frame) else 0
        effects, hears = self._leadership.tick(frame, self._may_lead(frame)), self._hears_head_end(frame)
        serial = self.stored_serial
        return [
            replace(e, hears_head_end=hears, serial=serial) if isinstance(e, Heartbeat) else e
            for e in (*effects, *self._pass_request_on(frame))
        ]

    def _pass_request_on(self, frame: int) -> list[Effect]:
        """The leader may be out of its sender's reach."""
        request, is_led = self._inbox.request, not self._leadership.is_unled(frame)
        if not (request and is_led and self._inbox.stored.format >= SECOND):
            self._unanswered_since = frame
        elif frame >= self._unanswered_since + self._installation.mesh.radio.frames(PASS_ON_S):
            self._unanswered_since = frame
            return [request]
        return []

    def _is_due(self, frame: int) -> bool:
        """Whether some change of the orders waits. One that keeps the plan is no reason to end a rescue."""
        if not (commit := self.commit):
            return False
        if commit.orders.serial < self._followed.serial:
            return not (
                self._followed.keeps_plan(commit.orders, self._installation.mesh)
                and self.beliefs.cabled(frame)
            )
        is_stalled = self._decider.awaits_air(self._gateways_epoch) and not self.beliefs.cabled(frame)
        return is_stalled or self._inbox.request is not None

    def _may_lead(self, frame: int) -> bool:
        """One that hears no gateway has no news to plan by. It stands only for an unstored order."""
        patience_frames = self._installation.mesh.radio.frames(PROMISE_S / 3)
        return self.beliefs.cabled(frame) or 0 < self._order_waits_since <= frame - patience_frames

    def _hears_head_end(self, frame: int) -> bool:
        return self._head_end is not None and frame - self._head_end_at <= 3 * STATUS_EVERY_FRAMES

    def _watch(self, frame: int, *, ticked: bool) -> list[Effect]:
        """With no leader to do it, any controller calls for the rescue, or for a keyframe."""
        status = self._head_end
        if not (status and status.epoch and self._leadership.is_unled(frame) and self.beliefs.cabled(frame)):
            return []
        watch = self._policy.watch
        watch.look(frame, self._padded(self.commit), status, led=self._can_repair(frame))
        if watch.state is State.RESCUING and self._order_waits(frame, status):
            watch.state = State.RETURNING
        return [alarm] if ticked and (alarm := watch.take_alarm(frame)) else []

    def _can_repair(self, frame: int) -> bool:
        """A planner or store that fails, or is slow to answer, is as bad for the dark as no leader."""
        due = frame - self._installation.mesh.radio.frames(CURE_S)
        return self.leading and self._policy.can_repair and all(at > due for at in self._asked_at.values())

    def _order_waits(self, frame: int, status: HeadEndStatus) -> bool:
        """Whether a rescue that has had its chance holds up an order that is due, or an undrain."""
        mesh, orders = self._installation.mesh, self._policy.obeying.orders
        if (
            not self.commit
            or orders.keeps_plan(self.commit.orders, mesh)
            or frame < status.rescue_start + mesh.radio.frames(OVERDUE_S)
        ):
            return False
        spare_frames = mesh.radio.frames(PROMISE_S - CURE_S) - self.commit.longest_lease_frames
        is_due = 0 < self._order_waits_since <= frame - spare_frames
        return is_due or not self.commit.plan.drained <= orders.drained_in(mesh)

    def _hear_store(self, frame: int, answer: StoreRead | StoreSwapped | StoreFailed) -> list[Effect]:
        led, stored = self.leading, self._leadership.commit
        before = stored.plan.epoch if stored else 0
        effects = self._leadership.answer(frame, answer, self._may_lead(frame))
        self._inbox.generation = self._leadership.generation
        if isinstance(answer, StoreRead):
            self._has_read, self._inbox.old_generation = True, answer.old_generation * self._is_real
        if stored := self._leadership.commit:
            self.hear_stored(stored.orders)
        if self._leadership.standing and stored and (self.commit or self._policy.fits(stored)):
            mesh = self._installation.mesh
            added = links_since(mesh, stored.orders.mesh_in(mesh))
            self.beliefs.links.inherit(stored.down_links.union(added))
        if self.commit:
            self._decider.note_commit(self.commit)
        if self.commit and not self._is_outgrown(self.commit):
            self._policy.improving.remember(self.commit)
            self.beliefs.links.losses.rely_on(self.commit.plan)
        if isinstance(answer, StoreFailed):
            self._policy.forget_proposal()
        if not isinstance(answer, StoreSwapped):
            return effects
        commit = self.commit
        if self.leading and not led:
            log.debug("frame %d: controller %d leads", frame, self.index)
        if self._swapping:
            log.debug(
                "frame %d: controller %d committed epoch %d", frame, self.index, self._swapping.plan.epoch
            )
        if commit and self._swapping and commit.plan.epoch >= before + LOST_EPOCHS:
            log.error("most controllers' disks have lost commits; going on from epoch %d", commit.plan.epoch)
        if commit:
            self._proof = Committed(commit, self._nonce_before_swap)
            self._resend_at = frame
            if self._head_end:
                effects += self._catch_up_head_end(frame, self._head_end)
        return effects

    def _catch_up_head_end(self, frame: int, status: HeadEndStatus) -> list[Effect]:
        """Followers help too, in case the leader's cable to the head-end is the one that has failed."""
        commit = self.commit
        if commit is None or status.epoch >= commit.plan.epoch or frame < self._resend_at:
            return []
        if commit.plan.epoch < status.kept_epoch:  # The store has lost the later ones.
            return []
        needs_no_proof = status.epoch or 0 < status.inherited <= commit.plan.epoch + 1
        message = Committed(commit) if needs_no_proof else self._proof_for(status)
        if message is None:
            return []
        self._resend_at = frame + self._resend_frames
        return [message]

    def _proof_for(self, status: HeadEndStatus) -> Committed | None:
        return self._proof if self._proof and self._proof.nonce == status.nonce else None

    def _is_outgrown(self, commit: Commit) -> bool:
        return commit.mesh_fingerprint != self._installation.mesh.fingerprint

    def _padded(self, commit: Commit | None) -> Commit | None:
        return commit and commit.padded(self._installation.mesh)

    def _job(self, frame: int, newest: Commit | None) -> PlanJob | None:
        job = self._policy.job(frame, self._padded(newest))
        return (
            replace(job, outgrown=True) if job and job.plan and newest and self._is_outgrown(newest) else job
        )

    def _lead(self, frame: int) -> list[Effect]:
        newest, status = self._leadership.commit, self._head_end
        if status and self._hears_head_end(frame):
            if status.serial > self.stored_serial:
                return []
        elif self._aired_epoch() > (newest.plan.epoch if newest else 0):
            return []
        trial, conditions = None, partial(self._policy.conditions_now, frame)
        if status or self._gateways_epoch or self.stored_serial:  # Or nobody could have told it of a loss.
            trial = self._decider.step(frame, self.commit, self.beliefs, conditions, self._gateways_epoch)
        self._follow_orders()
        return [*filter(None, [trial]), *self._plan_or_commit(frame, newest, status)]

    def _aired_epoch(self) -> int:
        """The store has held this one. A gateway's, like an inherited one, may be a commit's rescue."""
        status = self._head_end
        held = (status.epoch, status.inherited - 1, status.kept_epoch) if status else (0,)
        return max(self._gateways_epoch - 1, *held)

    def _leap(self, known: Commit, reason: Reason) -> Commit | None:
        """Returns it with an epoch and a serial past all that were lost, if it has the newest orders."""
        if known.orders.serial < self.stored_serial:
            self._policy.forget_proposal()
            return None
        epoch = (self._aired_epoch() + LOST_EPOCHS) | 1
        orders = replace(known.orders, serial=self._inbox.basis.serial + epoch)
        plan = replace(known.plan, epoch=epoch)
        return replace(known, plan=plan, orders=orders, keyframe=True, reason=reason)

    def _plan_or_commit(
        self, frame: int, newest: Commit | None, status: HeadEndStatus | None
    ) -> list[Effect]:
        is_unfit = newest and (newest.planned_with != self._planned_with or newest.orders.fallback)
        if newest and not self.commit and is_unfit:
            newest = replace(newest, mesh_fingerprint="")  # As of another mesh's plan, only its epoch counts.
        proposal = self._policy.proposal(frame, self._padded(newest), status)
        is_behind = self._aired_epoch() > (newest.plan.epoch if newest else 0)
        if is_behind and (known := proposal or self.commit):
            # Either this leader is deposed, and the swap is refused, or most disks have lost their commits.
            proposal = self._leap(known, proposal.reason if proposal else (Change("leader"),))
        if proposal and not self._is_outgrown(proposal):
            proposal = with_births(proposal, newest, self._installation.mesh)
            return [self._leadership.swap(replace(proposal, planned_with=self._planned_with))]
        if status and status.epoch == 0 and self.commit and not (is_behind or self._proof_for(status)):
            return [self._leadership.swap()]
        job = self._job(frame, newest)
        return [job] if job else []
