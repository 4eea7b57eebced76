"""What an audit finds: breaches, and the figures of report.json."""

from collections import Counter
from enum import Enum

from msgspec import Struct

from lanterncast.model.mesh import Mesh

EXAMPLES_PER_CLAUSE = 10

PROMISES = {
    1: "One epoch, no collision",
    2: "Never backward",
    3: "Layers never rise down the tree",
    4: "Base layer in 3 s",
    0: "Steady quality while nothing fails",
    -1: "No node crashes or hangs",
}
"""The last two are not promises, but a run that misses one has no claim to its worst-served rate either."""


class Clause(Enum):
    """Each way to break a promise: the promise's number, and a name for reports."""

    IMPOSSIBLE_ROW = 1, "impossible-row"
    INVALID_PLAN = 1, "invalid-plan"
    TWO_EPOCHS = 1, "two-epochs-in-a-frame"
    UNCOMMITTED = 1, "uncommitted-epoch"
    WRONG_SLOT = 1, "slot-not-given"
    OVERSIZE = 1, "oversize-packet"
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
    STALL = 4, "air-stood-still"
    UNSTEADY = 0, "unasked-switches"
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


class Findings:
    """Counts every breach, and keeps the first few of each clause."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._examples: dict[Clause, list[Breach]] = {clause: [] for clause in Clause}
        self.counts: Counter[Clause] = Counter()

    def add(self, clause: Clause, frame: int | None, relay: int | None, what: str) -> None:
        self.counts[clause] += 1
        if self.room(clause):
            name = None if relay is None else self._mesh.relays[relay].id
            promise, label = clause.value
            self._examples[clause].append(
                Breach(promise, label, frame if frame is None else int(frame), name, what)
            )

    def room(self, clause: Clause) -> int:
        """How many more breaches of this clause are worth describing."""
        return EXAMPLES_PER_CLAUSE - len(self._examples[clause])

    def breaches(self) -> list[Breach]:
        """Earliest first, since the first is often the cause of the rest."""
        found = [breach for examples in self._examples.values() for breach in examples]
        return sorted(found, key=lambda breach: breach.frame or 0)


class DarkAccessPoint(Struct, frozen=True):
    ap: str
    dark_s: float
    why: dict[str, float]
    """Seconds for each reason, the most first."""


class Repair(Struct, frozen=True):
    frame: int
    outage_s: float
    relays_changed: int
    bystanders: int
    floor_back_s: float | None
    """0 if the floor never fell; None if it was not back by the end of the run."""
    failure: str
    dark_aps: int
    dark_ap_s: float
    dark_longest_s: float
    dark_ap_s_by_reason: dict[str, float]
    reachable_aps: int
    """Just after the failure. The outage, the floor and the bystanders are about these alone."""

    @property
    def dark_words(self) -> str:
        if not self.dark_aps:
            return "nobody dark"
        why = ", ".join(self.dark_ap_s_by_reason)
        return f"{self.dark_aps:,} dark for up to {self.dark_longest_s:g} s ({why})"

    @property
    def floor_words(self) -> str:
        if not self.reachable_aps:
            return "nobody reachable"
        if self.floor_back_s is None:
            return "not back"
        return f"back in {self.floor_back_s:g} s" if self.floor_back_s else "held"


class Report(Struct, kw_only=True):
    """docs/formats.md defines each figure. None means that the run gave nothing to measure."""

    ok: bool
    whole: bool
    """False if the run was cut short or `sent` has gaps. `ok` is then about what is left."""
    first_frame: int | None
    last_frame: int
    cold_start_s: float | None
    access_points: int
    worst_served_mbps: float | None
    worst_served_ap: str | None
    worst_served_leaves_out: int
    """Access points that were reachable too briefly to count."""
    unreachable_aps: int
    """Those that were ever unreachable. No rate or outage counts that time."""
    worst_5s_mbps: float | None
    viewer_mean_mbps: float | None
    longest_outage_s: float
    dark_ap_s: float
    dark_aps_max: int
    dark_ap_s_by_reason: dict[str, float]
    collisions: int
    epochs: int
    delay_ms_max: float | None
    raises: int
    ask_to_service_p99_s: float
    asks_unmet_share: float
    unasked_switches_per_min_max: int
    control_share: float
    real_time_factor: float | None
    longest_stall_s: float | None
    transmissions: int
    air_checked_from_frame: int
    """0 unless a size cap removed the oldest part of `sent` and `lost`."""
    air_gaps: list[tuple[int, int]]
    repairs: list[Repair]
    head_end_failures: list[Repair]
    dark: list[DarkAccessPoint]
    breach_counts: dict[str, int]
    breaches: list[Breach]
    """The first few of each clause."""
    notes: list[str]
    """What the record lacks, and so what could not be checked."""

    def kept(self, promise: int) -> bool:
        return all(breach.promise != promise for breach in self.breaches)

    @property
    def failures(self) -> list[Repair]:
        return sorted(self.repairs + self.head_end_failures, key=lambda repair: repair.frame)

    @property
    def verdict(self) -> str:
        if not self.ok:
            return "A promise was broken"
        return "Every promise was kept" + ("" if self.whole else " in the part of the record that is whole")

    @property
    def dark_words(self) -> str:
        if not self.dark:
            return f"none of {self.access_points:,} access points"
        return (
            f"{len(self.dark):,} of {self.access_points:,} access points, for up to {self.dark[0].dark_s:g} s"
            f" ({', '.join(self.dark_ap_s_by_reason)})"
        )

    def figures(self) -> list[tuple[str, str]]:
        """The figures in words, the headline first."""
        where = "" if self.worst_served_ap is None else f" (at {self.worst_served_ap})"
        if self.worst_served_mbps is not None and self.worst_served_leaves_out:
            where += f"; leaves out {self.worst_served_leaves_out:,} of {self.access_points:,} access points"
        ignored = f"; not counting {self.unreachable_aps:,} while unreachable" if self.unreachable_aps else ""
        where += ignored if self.unreachable_aps > self.worst_served_leaves_out else ""
        void = "" if self.ok else "; void, since a promise is broken"
        granted = f"{1 - self.asks_unmet_share:.1%} of {self.raises:,}"
        waited = f", 99% of those within {self.ask_to_service_p99_s:g} s" if self.asks_unmet_share < 1 else ""
        span = "nothing" if self.first_frame is None else f"frames {self.first_frame} to {self.last_frame}"
        return [
            ("Worst-served rate", _amount(self.worst_served_mbps, "Mbps") + where + void),
            ("Longest outage", _amount(self.longest_outage_s, "s") + ignored),
            ("Dark", self.dark_words),
            (
                "Dark time",
                f"{self.dark_ap_s:,.10g} access-point seconds; at most {self.dark_aps_max:,} at once",
            ),
            ("Worst 5 s", _amount(self.worst_5s_mbps, "Mbps")),
            ("Mean over viewers", _amount(self.viewer_mean_mbps, "Mbps")),
            ("Slowest picture", _amount(self.delay_ms_max, "ms")),
            ("Raises granted", granted + waited if self.raises else "none needed"),
            ("Unasked switches", f"at most {self.unasked_switches_per_min_max} in a minute"),
            ("Collisions", f"{self.collisions:,} in {self.transmissions:,} transmissions"),
            ("Epochs", str(self.epochs)),
            ("Control share", f"{self.control_share:.1%}"),
            ("Cold start", _amount(self.cold_start_s, "s")),
            ("Real-time factor", _amount(self.real_time_factor, "")),
            ("Longest stall", _amount(self.longest_stall_s, "s")),
            ("Counted", span),
        ]


def _amount(value: float | None, unit: str) -> str:
    return "not measured" if value is None else f"{round(value, 3):g} {unit}".strip()
