"""What a controller asks its shell to do, and the answers that it gets."""

import math
from typing import Literal

from msgspec import Struct, field, structs

from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.planner.work import Kind
from lanterncast.protocol.messages.cable import Alarm, Commit, Committed, Heartbeat

JobKind = Literal["first", "repair", "patch", "improve", "search", "renew"]
CURES: tuple[JobKind, ...] = ("repair", "patch")
"""The jobs for which the dark may be waiting."""


class Head(Struct, frozen=True):
    """The one key that every write swaps, so that a deposed leader can commit nothing."""

    run_id: str
    term: int
    leader: int
    epoch: int


class ReadStore(Struct, frozen=True):
    """Answered by `StoreRead` or `StoreFailed`. The answer may be stale: the next swap decides."""


class SwapStore(Struct, frozen=True):
    """If the head is at `revision` (0: absent), writes `head` and `commit` together.

    Answered by `StoreSwapped` or `StoreFailed`. At most one read or swap is under way at a time.
    """

    revision: int
    head: Head
    commit: Commit | None = None


class StoreRead(Struct, frozen=True):
    revision: int
    head: Head | None
    commit: Commit | None
    """The one that `head.epoch` names."""
    old_generation: int = 0
    """The last of the store's generations in which release 0.5.0 wrote to it, if any."""


class StoreSwapped(Struct, frozen=True):
    revision: int


class StoreFailed(Struct, frozen=True):
    refused: bool
    """True: the head had moved. False: no answer in time, so a swap may or may not have happened."""


class PlanJob(Struct, frozen=True):
    """Always answered, by `PlanDone` or `PlanFailed`. No job may wait behind one of another kind.

    `improving` says what a search, an improvement and a renewal are for.
    """

    kind: JobKind
    plan: Plan | None
    conditions: Conditions
    seed: int
    ends_rescue: bool = False
    dark: frozenset[int] = frozenset()
    """A repair's result, or in a patch's job the plan as it is, is to be patched for these relays."""
    urgent: bool = False
    """Some of them are overdue, so the patch may take any upper layer."""
    unheard: frozenset[int] = frozenset()
    """Those of them that may be dead. No plan leans on them, and only the patch serves them."""
    spared: frozenset[int] = frozenset()
    """An improvement may take no layer that they use from these relays."""
    earlier: Plan | None = None
    """An improvement may go back to this plan, and a search or a repair sets out from it."""
    lossless: bool = False
    """An improvement may take no layer from any relay."""
    style: int = 0
    """Of a search."""
    enough_mbps: float = math.inf
    """A search stops once it has this, and an improvement widens the ladder no further."""
    lead: tuple[int, ...] = ()
    """A search may go on from this, which the last one left."""
    orders: StandingOrders = field(default_factory=StandingOrders)
    """Those that `conditions` follow. They are committed with the result."""
    chores: bool = True
    """An improvement may also take steps that raise nobody's rate, such as rebuilding the reserve."""
    raises: bool = False
    """Raises are waiting. A repair serves those that cost nobody anything, unless the dark wait for it."""
    outgrown: bool = False
    """The mesh has gained relays or links since `plan` was made."""
    is_trial: bool = False
    """A repair that only shows whom some orders would leave dark (`trials`). It counts as another kind."""

    @property
    def starts(self) -> list[Plan]:
        """The plans that a repair mends. The whole city waits for the end of a rescue, so that gets one."""
        assert self.plan
        other = [structs.replace(self.earlier, epoch=self.plan.epoch)] if self.earlier else []
        return other if other and self.ends_rescue else [self.plan, *other]


class PlanDone(Struct, frozen=True, tag=True):
    """A plan that keeps every rule and every turn: the job's own if nothing better was found."""

    job: PlanJob
    plan: Plan
    lease_frames: int
    received: tuple[int, ...]
    """The layers that the plan gives each relay."""
    floor_mbps: float
    gains: bool
    """Some relay gets a layer from this plan that the job's plan did not bring it."""
    losers: frozenset[int] = frozenset()
    """The relays that lose a layer which one of their access points asks for."""
    work: dict[Kind, int] = {}
    lead: tuple[int, ...] = ()
    """The layers that each relay sent when a search gave up."""
    rows: int = 0
    """How many relays' slots differ from those in the job's plan."""
    patched: Plan | None = None
    """`plan` with a patch for the job's dark relays. The lease is then this one's."""


class PlanFailed(Struct, frozen=True, tag=True):
    """The planner has a bug, or its process died or hung. The running plan carries on."""

    job: PlanJob
    error: str


Effect = Heartbeat | Committed | Alarm | Request | ReadStore | SwapStore | PlanJob
Answer = StoreRead | StoreSwapped | StoreFailed | PlanDone | PlanFailed
