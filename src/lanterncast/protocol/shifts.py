"""When the rota changes shift, and which improvements would change somebody's layers too often.

Invariant: no improvement is committed that changes the layers of a relay which, by the ledger, has had three
unasked changes in the last minute, unless it wins a floor. Repairs never come here.
"""

from msgspec.structs import replace

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan
from lanterncast.protocol.beliefs import Beliefs
from lanterncast.protocol.cable import Commit
from lanterncast.protocol.effects import PlanDone, PlanJob
from lanterncast.protocol.ledger import Ledger
from lanterncast.protocol.stream import longest_bridge_hops

SHIFT_S = 15.5
"""Shifts this long could not make over four changes in a minute, even with no ledger."""
NARROWEST_SHARE = 0.25
"""Of the relays. The rota begins only with a shift this wide: narrower ones take too long to go round."""
BROKEN_SHARE = 0.7
"""A shift ends early if repairs leave its layer to less than this share of those that had it."""
MAKESHIFT_S = 7.0
"""A shift that was planned round a failure is narrow, so it ends this early once a link is in use again."""
RETRY_S = (2.0, 240.0)
"""The wait after a search that found no shift worth making. It grows fourfold while they find none."""
RENEWAL_S = 90.0
"""How often a plan that no shift replaces is checked for wear."""
ENTRY_S = 0.25
MOST_RELAYS = 2000
"""The search for a larger city's shift would take most of a shift."""


class Shifts:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self._ledger = Ledger(mesh, beliefs)
        self._frames = mesh.radio.frames
        self._suited = len(mesh.relays) <= MOST_RELAYS and longest_bridge_hops(mesh.radio) > 0
        """With frames too long to bridge a switch, every shift would interrupt the stream."""
        self._entered_at: int | None = None
        self._due_at = self._begun_at = self._ends_at = 0
        self._renew_at = self._frames(RENEWAL_S)
        self._retry_s = RETRY_S[0]
        self._running_share = 0.0
        self._planned_round: frozenset[Link] = frozenset()
        """The links that were down when the running shift was planned."""
        self._draft: Plan | None = None
        self._settled = False
        """The last ordinary improvement found nothing."""

    def tick(self, frame: int, newest: Commit) -> None:
        """Every controller calls this, leading or not."""
        if self._entered_at is None and frame > self._frames(RETRY_S[0]):
            self._due_at = frame + self._frames(SHIFT_S)  # A shift may have begun just before this process.
        if self._entered_at is None or frame - self._entered_at >= self._frames(ENTRY_S):
            self._entered_at = frame
            self._ledger.enter(frame, newest)
            if self._planned_round - newest.down_links:
                self._due_at = min(self._due_at, self._begun_at + self._frames(MAKESHIFT_S))
                self._planned_round = frozenset()

    def due(self, frame: int) -> bool:
        ledger = self._ledger
        ready = self._suited and (self._settled or ledger.widest_share >= NARROWEST_SHARE)
        over = frame >= self._due_at or ledger.share_above_floor() < BROKEN_SHARE * self._running_share
        return ready and over and ledger.anyone_waits

    def brief(self, frame: int, newest: Commit, job: PlanJob) -> PlanJob:
        """Makes an improvement a shift or a renewal if one is due. During a shift, raises wait."""
        self._ledger.enter(frame, newest)
        if self.due(frame):
            self._begun_at, self._due_at = frame, frame + self._frames(RETRY_S[0])
            self._running_share, self._settled, self._planned_round = 0, False, frozenset()
            draft, self._draft = self._draft, None
            return replace(job, claims=self._ledger.claims(), draft=draft)
        if frame >= max(self._renew_at, self._ends_at):
            self._renew_at = frame + self._frames(RENEWAL_S)
            return replace(job, renew=True)
        if frame < self._ends_at:
            return replace(job, conditions=replace(job.conditions, asks=self._ledger.settled_asks()))
        return job

    def overtaken(self, frame: int, done: PlanDone) -> None:
        """The plan or the links moved during this job. Mending a shift is quicker than another search."""
        if done.job.claims and done.job.plan and done.plan.rows != done.job.plan.rows:
            self._draft, self._due_at = done.plan, frame

    def admit(self, frame: int, newest: Commit, done: PlanDone) -> bool:
        """Whether a finished improvement may be committed now."""
        self._ledger.enter(frame, newest)
        steady_at, same = self._ledger.steady_at(done.plan, done.received), done.plan.rows == newest.plan.rows
        if not done.job.claims:
            self._settled = same
            return frame >= steady_at
        share = self._ledger.share_above_floor(done.received)
        if same and done.job.draft:
            self._due_at = frame
            return False
        if same or max(share, self._ledger.widest_share) < NARROWEST_SHARE:
            self._due_at = frame + self._frames(self._retry_s)
            self._retry_s = min(4 * self._retry_s, RETRY_S[1])
            return False
        if frame < steady_at:
            self._due_at = self._ends_at = steady_at
            return False
        self._due_at = self._ends_at = self._begun_at + self._frames(SHIFT_S)
        self._retry_s, self._running_share = RETRY_S[0], share
        self._planned_round = done.job.conditions.down_links
        return True
