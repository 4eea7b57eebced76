"""The promises, each way to break one, and the breaches and doubts that an audit collects."""

import math
import sys
from collections import Counter
from collections.abc import Iterable
from enum import Enum
from typing import Literal

from msgspec import Struct

from lanterncast.model.mesh import Mesh

EXAMPLES_PER_CLAUSE = 10

Verdict = Literal["broken", "not shown", "not judged", "kept"]
"""The gravest first. What is not judged lacks no evidence: the audit cannot tell what was owed."""

PROMISES = {
    1: "One epoch, no collision",
    2: "Never backward",
    3: "Layers never rise down the tree",
    4: "Base layer in 3 s",
    0: "Steady quality while nothing fails",
    -1: "No node crashes or hangs",
}
"""The last two are not promises, but a run that misses one has no claim to its worst-served rate either."""


PROMISES_PROPER = (1, 2, 3, 4)


class Clause(Enum):
    """Each way to break a promise: the promise's number, and a name for reports."""

    IMPOSSIBLE_ROW = 1, "impossible-row"
    CAUSELESS_LOSS = 1, "loss-without-cause"
    INVALID_PLAN = 1, "invalid-plan"
    TWO_EPOCHS = 1, "two-epochs-in-a-frame"
    UNCOMMITTED = 1, "uncommitted-epoch"
    WRONG_SLOT = 1, "slot-not-given"
    MISCONFIGURED = 1, "sent-while-misconfigured"
    DRAINED = 1, "video-while-drained"
    OVERSIZE = 1, "oversize-packet"
    WRONG_BACKHAUL = 1, "backhaul-not-given"
    OVER_CAPACITY = 1, "backhaul-over-capacity"
    COLLISION = 1, "collision"
    RAGGED_SWITCH = 1, "ragged-switch"
    COMMIT_FALLS = 2, "commit-does-not-rise"
    COMMIT_CHANGES = 2, "commit-changed"
    EPOCH_FALLS = 2, "relay-epoch-falls"
    SEQ_REPEATS = 2, "seq-repeats"
    PLAN_RISES = 3, "plan-rises"
    ROWS_RISE = 3, "running-rows-rise"
    UNHEARD = 3, "sent-unheard-video"
    TOO_SOON = 3, "sent-too-soon"
    OVERCLAIM = 3, "served-unheard-video"
    OUTAGE = 4, "outage"
    STARVATION = 4, "starvation"
    STALL = 4, "air-stood-still"
    UNSTEADY = 0, "unasked-switches"
    ORDER_HARMS = 0, "order-cost-the-base"
    NOT_APPLIED = 0, "apply-not-in-force"
    UNMET = 0, "guarantee-not-met"
    WEAK_DARK = 0, "dark-behind-a-weak-link"
    CRASH = -1, "crash"
    HANG = -1, "stall"


class Breach(Struct, frozen=True):
    promise: int
    clause: str
    frame: int | None
    relay: str | None
    """Its id in the mesh file."""
    what: str

    def __str__(self) -> str:
        rule = {0: "quality", -1: "node fault"}.get(self.promise, f"promise {self.promise}")
        when = "" if self.frame is None else f", frame {self.frame}"
        who = "" if self.relay is None else f", relay {self.relay}"
        return f"{rule} ({self.clause}){when}{who}: {self.what}"


class NotJudged(Struct, frozen=True):
    clause: str
    why: str
    access_points: int
    ap_s: float

    def __str__(self) -> str:
        who = f"{self.access_points:,} access point{'s' * (self.access_points != 1)}"
        return (
            f"not judged for {self.ap_s:,.10g} access-point seconds at {who}: {self.clause}, since {self.why}"
        )


class Found(Struct):
    """Breaches and doubts, as a file keeps them."""

    counts: dict[str, int] = {}
    examples: list[Breach] = []
    doubts: dict[int, str] = {}

    def then(self, later: "Found") -> "Found":
        examples, described = [], Counter[str]()
        for breach in (*self.examples, *later.examples):
            described[breach.clause] += 1
            examples += [breach] * (described[breach.clause] <= EXAMPLES_PER_CLAUSE)
        return Found(dict(Counter(self.counts) + Counter(later.counts)), examples, later.doubts | self.doubts)


class Findings:
    """Counts every breach, and keeps the first few of each clause."""

    def __init__(self, mesh: Mesh, frames: tuple[float, float] = (-math.inf, math.inf)) -> None:
        """It passes over a breach that is added outside these `frames`, since another has judged that."""
        self._mesh, self.frames = mesh, frames
        self._examples: dict[Clause, list[Breach]] = {clause: [] for clause in Clause}
        self.counts: Counter[Clause] = Counter()
        self._doubts: dict[int, str] = {}
        self._passed_over: dict[tuple[Clause, str], Counter[int]] = {}

    def pass_over(self, clause: Clause, why: str, points: Iterable[int], frames: int) -> None:
        """These access points lacked something, and the record cannot tell whether it was owed to them."""
        for point in points:
            self._passed_over.setdefault((clause, why), Counter())[point] += frames

    def not_judged(self) -> list[NotJudged]:
        return [
            NotJudged(
                clause.value[1], why, len(frames), round(frames.total() * self._mesh.radio.frame_ms / 1000, 3)
            )
            for (clause, why), frames in self._passed_over.items()
        ]

    def doubt(self, promises: Iterable[int], why: str) -> None:
        """The record cannot show that these were kept, though it may yet show that they were broken."""
        for promise in promises:
            self._doubts.setdefault(promise, why)

    @property
    def not_shown(self) -> str | None:
        return "; ".join(dict.fromkeys(why for _, why in sorted(self._doubts.items()))) or None

    def add(self, clause: Clause, frame: int | None, relay: int | None, what: str) -> None:
        if not self.frames[0] <= (sys.maxsize if frame is None else frame) < self.frames[1]:
            return
        self.counts[clause] += 1
        if self.room(clause):
            name = None if relay is None else self._mesh.relays[relay].id
            promise, label = clause.value
            self._examples[clause].append(
                Breach(promise, label, frame if frame is None else int(frame), name, what)
            )

    def found(self) -> Found:
        counts = {clause.value[1]: self.counts[clause] for clause in Clause if self.counts[clause]}
        examples = [breach for examples in self._examples.values() for breach in examples]
        return Found(counts, examples, dict(sorted(self._doubts.items())))

    def take(self, later: Found) -> None:
        """Adds the breaches and doubts of a check that was made apart."""
        for clause in (clause for clause in Clause if clause.value[1] in later.counts):
            self.counts[clause] += later.counts[clause.value[1]]
            examples = [breach for breach in later.examples if breach.clause == clause.value[1]]
            self._examples[clause] += examples[: self.room(clause)]
        self._doubts = later.doubts | self._doubts

    def clear(self) -> None:
        self._examples, self.counts, self._doubts = {clause: [] for clause in Clause}, Counter(), {}

    def room(self, clause: Clause) -> int:
        """How many more breaches of this clause are worth describing."""
        return EXAMPLES_PER_CLAUSE - len(self._examples[clause])

    def verdicts(self) -> dict[int, Verdict]:
        unjudged = {clause.value[0] for clause, _ in self._passed_over}
        unbroken: dict[int, Verdict] = {
            k: "not shown" if k in self._doubts else "not judged" if k in unjudged else "kept"
            for k in PROMISES
        }
        return unbroken | {clause.value[0]: "broken" for clause, count in self.counts.items() if count}

    def breaches(self) -> list[Breach]:
        """Earliest first, since the first is often the cause of the rest."""
        return sorted(self.found().examples, key=lambda breach: breach.frame or 0)
