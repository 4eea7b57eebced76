"""When the leader answers a request, gives up an old path, or takes an `apply` back.

Invariant: a request that names whom it may darken is granted, and an old path is given up, only after a
trial (`controller.trials`) whose plan serves everybody else.
"""

from collections.abc import Callable

from msgspec import structs

from lanterncast.model.alteration import adds_a_way
from lanterncast.model.lineage import descends_from
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.standing_orders import NO_ROOM, Phase, Request, StandingOrders
from lanterncast.nodes.controller import rollout, trials
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.effects import PlanDone, PlanFailed, PlanJob
from lanterncast.nodes.controller.inbox import SERIALS_PER_GENERATION, Inbox
from lanterncast.nodes.controller.line_proofs import PROOF_S
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.relay.reports import REFRESH_S
from lanterncast.protocol.messages.cable import PROMISE_S, REPORT_EVERY_FRAMES, Commit

ABANDONED_S = PROMISE_S + 1
"""A sender confirms an `apply` or takes it back within the promised time, so after this it is gone."""
MEASURED_S = REFRESH_S
"""By then the leader has heard what a backhaul link's ends make of its first video, even if news was lost."""


class Decider:
    def __init__(self, inbox: Inbox, mesh: Mesh) -> None:
        self._inbox, self._mesh, self._frames = inbox, mesh, mesh.radio.frames
        self.releases = Releases(mesh)
        self._trial: tuple[object, trials.Trial] | None = None
        """The one that is being planned, after the request or the stored orders that it is for."""
        self._verdict: tuple[object, str] | None = None
        self._bridge: Mesh | None = None
        self._bridge_epoch = 0
        self._watched = inbox.stored
        self._since = self._led_at = self._look_at = self._doubted_at = 0
        self._earlier: tuple[int, Mesh] | None = None
        """The mesh that was in force before paths were last added, and when that was."""

    def note_commit(self, commit: Commit) -> None:
        """Call with each that this controller learns of, leading or not."""
        mesh = commit.orders.mesh_in(self._mesh) if commit.orders.phase is Phase.PROVING else None
        if mesh is not self._bridge:
            self._bridge, self._bridge_epoch = mesh, commit.plan.epoch

    def awaits_air(self, aired_epoch: int) -> bool:
        """Whether no gateway has aired the old paths that stand. If none is heard, those carry nothing."""
        return self._bridge is not None and self._bridge_epoch > aired_epoch > 0

    def hear(self, result: PlanDone | PlanFailed) -> None:
        assert self._trial
        (subject, trial), self._trial = self._trial, None
        if isinstance(result, PlanFailed):
            self._verdict = (
                subject,
                f"the planner failed on this order, so nothing was changed: {result.error}",
            )
            return
        allowed = set(subject.may_darken or ()) if isinstance(subject, Request) else set()
        dark = [name for name in trial.darkened(result) if name not in allowed]
        why = f"{NO_ROOM} {len(dark):,} of the access points dark, so nothing was changed"
        self._verdict = subject, f"{why}: {', '.join(dark)}" if dark else ""

    def step(
        self,
        frame: int,
        commit: Commit | None,
        beliefs: Beliefs,
        conditions: Callable[[], Conditions],
        aired_epoch: int,
    ) -> PlanJob | None:
        """Call while leading. `commit` is the newest of this run. It may propose orders to the inbox."""
        inbox, stored = self._inbox, self._inbox.stored
        self._watch(frame, stored)
        if inbox.orders is stored and stored.serial < inbox.floor:
            inbox.propose(rollout.dated(inbox.basis, inbox.floor + stored.serial % SERIALS_PER_GENERATION))
            return None
        if inbox.orders is stored and not stored.fallback and stored.is_for_another(self._mesh):
            inbox.propose(rollout.set_up_anew(inbox.basis))
            return None
        if not (request := inbox.request) and (stored.phase is Phase.DONE or inbox.orders is not stored):
            return None
        subject = request or stored
        verdict = self._verdict[1] if self._verdict and self._verdict[0] is subject else None
        trusted = self._trusted(frame) if commit and beliefs.cabled(frame) else None
        if request and verdict is None:
            verdict = self._verdict_without_a_plan(frame, request)
        if request and verdict is not None:
            after = rollout.answered(
                inbox.basis, request, self._mesh, refusal=verdict, trusted=trusted, frame=frame
            )
        elif not request and stored.fallback and (not commit or self._is_abandoned(frame)):
            after = rollout.adopted(inbox.basis, stored.fallback, self._mesh, trusted)
        elif (
            not request
            and stored.phase is Phase.PROVING
            and (verdict == "" or (commit and self._is_stalled(frame, beliefs, aired_epoch)))
        ):
            after = rollout.proven(inbox.basis)
        else:
            return self._try(frame, commit, beliefs, conditions) if commit and (request or trusted) else None
        if commit and commit.plan.epoch <= aired_epoch:
            after = structs.replace(after, aired=len(commit.orders.mesh_in(self._mesh).revisions))
        inbox.propose(after)
        return None

    def _is_stalled(self, frame: int, beliefs: Beliefs, aired_epoch: int) -> bool:
        """Whether the old gateways cannot even air the proof, being silent or starved of video."""
        if not (self._bridge and self.awaits_air(aired_epoch)):
            return False
        old = set(self._bridge.gateways) - self._bridge.retired - beliefs.new_cables
        has_waited = frame >= self._since + self._frames(PROMISE_S / 3)
        return not beliefs.cabled(frame) or (has_waited and bool(old) and old <= beliefs.lines.starved(frame))

    def _is_abandoned(self, frame: int) -> bool:
        return frame >= self._since + self._frames(ABANDONED_S)

    def _try(
        self, frame: int, commit: Commit, beliefs: Beliefs, conditions: Callable[[], Conditions]
    ) -> PlanJob | None:
        """Begins a trial of the request or, with none, of the mesh that is being proven."""
        request, stored, trial = self._inbox.request, self._inbox.stored, None
        if self._trial or commit.orders.serial != stored.serial:
            return None
        if request and request.orders:
            trial = trials.of_request(frame, request.orders, commit, beliefs, conditions())
        elif stored.phase is Phase.PROVING and self._is_time_to_look(frame):
            trial = trials.of_rollout(frame, commit, beliefs, conditions())
            self._doubted_at = self._doubted_at if trial else frame
            trial = None if self._is_measuring(frame, stored) else trial
        if trial:
            self._trial, self._verdict = (request or stored, trial), None
        return trial.job if trial else None

    def _is_measuring(self, frame: int, stored: StandingOrders) -> bool:
        """Whether new backhaul may yet be found too thin. An `apply` with a deadline cannot wait for that."""
        is_early = frame < self._doubted_at + self._frames(MEASURED_S)
        return is_early and not stored.fallback and bool(stored.goal_in(self._mesh).backhaul)

    def _watch(self, frame: int, stored: StandingOrders) -> None:
        """Its patience begins again with each commit of new orders, and with each spell as the leader."""
        was_away, self._led_at = frame > self._led_at + self._frames(PROMISE_S / 3), frame
        if stored is not self._watched:
            before, after = (orders.mesh_in(self._mesh) for orders in (self._watched, stored))
            if self._since and before is not after and adds_a_way(before, after):
                self._earlier = frame, self._recent(frame) or before
            if self._watched.phase is Phase.PROVING and stored.phase is not Phase.PROVING:
                self._earlier = None
            if before is not after or not self._since:
                self._look_at, self._doubted_at = frame + self._frames(PROOF_S), frame
        if was_away or stored is not self._watched or not self._since:
            self._watched, self._since = stored, max(frame, 1)

    def _recent(self, frame: int) -> Mesh | None:
        return (
            self._earlier[1] if self._earlier and frame < self._earlier[0] + self._frames(PROMISE_S) else None
        )

    def _trusted(self, frame: int) -> Mesh:
        """What has only just been added may not be working yet."""
        stored = self._inbox.stored
        if stored.phase is Phase.PROVING and stored.fallback:
            return stored.fallback.mesh_in(self._mesh)
        return self._recent(frame) or stored.mesh_in(self._mesh)

    def _verdict_without_a_plan(self, frame: int, request: Request) -> str | None:
        now, wanted = self._inbox.stored.mesh_in(self._mesh), request.orders or self._inbox.stored
        if wanted.format != self._inbox.stored.format and (
            objection := self.releases.objection(frame, now, wanted.format)
        ):
            return objection
        if request.orders and not descends_from(request.orders.goal_in(now), now):
            return "this order was made for another mesh than the stored one, so nothing was changed"
        return "" if request.may_darken is None or request.orders is None else None

    def _is_time_to_look(self, frame: int) -> bool:
        """It looks less often after a trial that failed, and once the `apply` is overdue."""
        if self._verdict and self._verdict[0] is self._inbox.stored:
            self._verdict, self._look_at = None, frame + self._frames(PROOF_S)
        if frame < self._look_at:
            return False
        is_fresh = frame < self._since + self._frames(PROMISE_S)
        self._look_at = frame + (REPORT_EVERY_FRAMES if is_fresh else self._frames(PROOF_S))
        return True
