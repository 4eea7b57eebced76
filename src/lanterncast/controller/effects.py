"""What a controller asks its shell to do, and the answers that it gets."""

from typing import Literal

from msgspec import Struct

from lanterncast.model.mesh import Link
from lanterncast.model.plan import Conditions, Plan
from lanterncast.wire.cable import Commit, Committed, Heartbeat

JobKind = Literal["first", "lifeboat", "repair", "improve"]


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


class StoreSwapped(Struct, frozen=True):
    revision: int


class StoreFailed(Struct, frozen=True):
    refused: bool
    """True: the head had moved. False: no answer in time, so a swap may or may not have happened."""


class PlanJob(Struct, frozen=True):
    """Answered by `PlanDone`. No job may wait behind one of another kind."""

    kind: JobKind
    plan: Plan | None
    conditions: Conditions
    seed: int
    draft: Plan | None = None
    """A lifeboat that was planned for other links. It is mended, with no new search."""
    renew: bool = False
    """The improvement is a fresh plan if the running one is worn, and otherwise nothing."""
    planned_round: frozenset[Link] | None = frozenset()
    """The links that were down when `plan` was made, if that is known."""


class PlanDone(Struct, frozen=True):
    """A plan that keeps every rule and every turn: the job's own if nothing better was found."""

    job: PlanJob
    plan: Plan
    lease_frames: int
    received: tuple[int, ...]
    """The layers that the plan gives each relay."""
    floor: int
    gains: bool
    """Some relay gets a layer from this plan that the job's plan did not bring it."""
    ashore: Plan | None = None
    """If `plan` is a lifeboat, the plan that it was made from."""


Effect = Heartbeat | Committed | ReadStore | SwapStore | PlanJob
Answer = StoreRead | StoreSwapped | StoreFailed | PlanDone
