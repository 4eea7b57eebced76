"""The figures of report.json, and how each is put into words."""

import math
from collections.abc import Iterator

from msgspec import Struct

from lanterncast.model.left_out import leaves_out
from lanterncast.record.lines import LINE_WORDS, LineState
from lanterncast.tools.audit.findings import (
    PROMISES,
    PROMISES_PROPER,
    Breach,
    NotJudged,
    Verdict,
)


class Excuse(Struct, frozen=True):
    """Outages or starvations over 3 s that are no breach, for one reason."""

    why: str
    access_points: int
    longest_s: float
    what: str = "outage"

    def __str__(self) -> str:
        who = f"{self.access_points:,} access point{'s' * (self.access_points != 1)}"
        what = "an outage" if self.what == "outage" else f"a {self.what}"
        return f"{what} of up to {self.longest_s:g} s at {who} is excused: {self.why}"


class SourceOutage(Struct, frozen=True):
    """The mesh carried video, but the source gave the head-end none."""

    frame: int
    held_s: float
    slate_s: float


class SlowLine(Struct, frozen=True):
    head_end: int
    gateway: str
    state: LineState
    frame: int
    seconds: float

    def __str__(self) -> str:
        line = f"the line from head-end {self.head_end} to gateway {self.gateway}"
        when = f"for {self.seconds:g} s, first in frame {self.frame}"
        return f"{line} was {self.state} {when}: {LINE_WORDS[self.state]}"


class DarkAccessPoint(Struct, frozen=True):
    ap: str
    dark_s: float
    why: dict[str, float]
    """Seconds for each reason, the most first."""


class Drain(Struct, frozen=True):
    relay: str
    frame: int
    seconds: float
    safe_after_s: float | None
    """When a plan ran that marks it as drained. None if none did."""
    stranded_aps: int
    """Those with no path but through drained relays, as it began."""

    def __str__(self) -> str:
        safe = (
            "never safe to switch off"
            if self.safe_after_s is None
            else f"safe to switch off after {self.safe_after_s:g} s"
        )
        return (
            f"frame {self.frame}, maintenance: {self.relay} was drained for {self.seconds:g} s, and {safe}; "
            f"{self.stranded_aps:,} of the access points had no other path"
        )


class GuaranteeSpell(Struct, frozen=True):
    """A span in which an access point's guarantee stayed the same."""

    frame: int
    least_mbps: float
    asked_mbps: float
    """The most of that which it asked for. It is owed no more."""
    owed_s: float
    short_s: float

    def __str__(self) -> str:
        asked = f" but asked for at most {self.asked_mbps:g}" * (0 < self.asked_mbps < self.least_mbps)
        return f"{self.least_mbps:g} Mbps{asked}, and had less for {self.short_s:g} s of {self.owed_s:g}"


class Guarantee(Struct, frozen=True):
    ap: str
    least_mbps: float
    """The last that it had."""
    owed_s: float
    short_s: float
    """For which it was reachable and had a guarantee, and the part of that in which it got less."""
    spells: list[GuaranteeSpell]

    def __str__(self) -> str:
        return f"{self.ap} was guaranteed {'; then '.join(map(str, self.spells))}"


class Repair(Struct, frozen=True):
    frame: int
    outage_s: float
    relays_changed: int
    relays_changed_by_repairs: int
    """The same, without the plans that won back slots for a thinned layer."""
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
    kind: str = ""
    """The event's verb."""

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
        held = "held for the rest" if self.dark_aps else "held"
        return f"back in {self.floor_back_s:g} s" if self.floor_back_s else held


class Report(Struct, kw_only=True):
    """docs/audit.md defines each figure. None means that the run gave nothing to measure."""

    ok: bool
    """No breach was found. That is less than every promise kept: see `verdicts`."""
    verdicts: dict[int, Verdict]
    """For each of `PROMISES`."""
    not_shown: str | None
    """Why the record cannot show that some promise was kept."""
    excused: list[Excuse]
    not_judged: list[NotJudged] = []
    failing_s: float = 0
    """Of the counted span. The rule on layer changes binds only in the rest."""
    whole: bool
    """False if the run's start or end, or some of `sent`, could not be checked. `ok` is about the rest."""
    first_frame: int | None
    last_frame: int
    cold_start_s: float | None
    access_points: int
    worst_served_mbps: float | None
    worst_served_ap: str | None
    worst_served_video_mbps: float | None
    video_mbps: float | None
    new_pictures_per_s: float | None
    repeats_per_s: float | None
    source_outages: list[SourceOutage]
    backup_source_s: float
    slow_lines: list[SlowLine] = []
    unserved_ap_s: float = 0
    """The part of `dark_ap_s` in which the relay had video, and its viewer server was down."""
    worst_served_leaves_out: int
    """Access points that were reachable too briefly to count."""
    unreachable_aps: int
    """Those that were ever unreachable. No rate or outage counts that time."""
    worst_5s_mbps: float | None
    base_only_share: float | None
    frozen_share_p99: float | None
    viewer_mean_mbps: float | None
    began_at: str | None
    viewers_peak: int
    viewer_hours: float
    longest_outage_s: float
    delay_s: float = 1.0
    longest_starvation_s: float | None = None
    """None in a record from before there was a playout delay."""
    weak_aps: int = 0
    """Those that only weak links reached, at some time."""
    weak_base_share_min: float | None = None
    """Of that time, if it is 10 s or more, the least share for which one of them had the base layer."""
    dark_ap_s: float
    dark_aps_max: int
    dark_ap_s_by_reason: dict[str, float]
    collisions: int
    epochs: int
    epochs_run: int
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
    """0 unless a size cap removed the oldest part of the air's tables before it was checked."""
    air_gaps: list[tuple[int, int]]
    repairs: list[Repair]
    head_end_failures: list[Repair]
    other_failures: list[Repair]
    """Those of controllers, and loss that left links usable, if they made anyone dark."""
    dark_ap_s_without_failure: float
    """With the `dark_ap_s` of all failures, it makes up the run's."""
    dark: list[DarkAccessPoint]
    maintenance: list[Drain] = []
    guarantees: list[Guarantee] = []
    breach_counts: dict[str, int]
    breaches: list[Breach]
    """The first few of each clause."""
    notes: list[str]
    """What the record lacks, and so what could not be checked."""

    @property
    def all_kept(self) -> bool:
        """What a fault test or a target needs."""
        return set(self.verdicts.values()) == {"kept"}

    @property
    def unjudged_ap_s(self) -> float:
        return round(sum(each.ap_s for each in self.not_judged), 3)

    @property
    def failures(self) -> list[Repair]:
        return sorted(
            self.repairs + self.head_end_failures + self.other_failures, key=lambda repair: repair.frame
        )

    @property
    def verdict(self) -> str:
        if not self.ok:
            return "A promise was broken"
        words = "Every promise was kept"
        if self.not_shown:
            words = f"{self._unshown}; nothing else was broken"
        elif self.not_judged:
            words = (
                f"No breach was found, but {self.unjudged_ap_s:,.10g} access-point seconds were not judged"
            )
        return words.capitalize() + ("" if self.whole else " in the part of the record that is whole")

    @property
    def _unshown(self) -> str:
        if not (numbers := [str(k) for k in PROMISES_PROPER if self.verdicts[k] == "not shown"]):
            return f"{PROMISES[0 if self.verdicts[0] == 'not shown' else -1].lower()} is not shown"
        *others, last = numbers
        return (
            f"promises {', '.join(others)} and {last} are not shown"
            if others
            else f"promise {last} is not shown"
        )

    def floor_words(self, repair: Repair) -> str:
        """What became of the floor after a failure, and whom that is not about."""
        left_out = leaves_out(self.access_points - repair.reachable_aps, self.access_points)
        return f"{repair.floor_words} ({left_out})"

    def caveats(self) -> Iterator[str]:
        """What must be read beside the verdict."""
        if "not shown" in self.verdicts.values():
            yield f"{self._unshown}: {self.not_shown}"
        yield from map(str, self.excused)
        yield from map(str, self.not_judged)
        yield from map(str, self.slow_lines)
        if self.unserved_ap_s:
            yield f"viewer servers were down, which cost {self.unserved_ap_s:g} access-point seconds"
        if self.backup_source_s:
            yield f"a backup source was on the air for {_amount(self.backup_source_s, 's')}"
        if self.source_outages:
            held_s, slate_s = (
                sum(s) for s in zip(*((o.held_s, o.slate_s) for o in self.source_outages), strict=True)
            )
            had = {"a slate": slate_s, "a held picture": held_s}
            what = " and ".join(f"{shown} for {_amount(s, 's')}" for shown, s in had.items() if s)
            count, frame = len(self.source_outages), self.source_outages[0].frame
            when = f"from frame {frame}" if count == 1 else f"{count} times, first in frame {frame}"
            yield f"the source was down {when}: viewers had {what}"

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
        if self.worst_served_mbps is not None:
            where += f"; {leaves_out(self.worst_served_leaves_out, self.access_points)}"
        ignored = f"; not counting {self.unreachable_aps:,} while unreachable" if self.unreachable_aps else ""
        where += ignored if self.unreachable_aps > self.worst_served_leaves_out else ""
        briefly = f"; {leaves_out(self.unreachable_aps, self.access_points)} while they were unreachable"
        counts = self.ok and not self.not_shown
        void = "" if counts else f"; void, since a promise is {'not shown' if self.ok else 'broken'}"
        video = _amount(self.video_mbps, "Mbps in all layers")
        if self.worst_served_video_mbps is not None:
            video += f"; {self.worst_served_ap} got {_amount(self.worst_served_video_mbps, 'Mbps')}"
        pictures = _amount(self.new_pictures_per_s, "a second")
        pictures += f"; {self.repeats_per_s:g} more were lost for want of CPU" if self.repeats_per_s else ""
        granted = f"{1 - self.asks_unmet_share:.1%} of {self.raises:,}"
        waited = f", 99% of those within {self.ask_to_service_p99_s:g} s" if self.asks_unmet_share < 1 else ""
        dark_time = f"{self.dark_ap_s:,.10g} access-point seconds"
        if self.dark_ap_s_without_failure:
            dark_time += f", {self.dark_ap_s_without_failure:,.10g} of them with no failure to blame"
        weak = f"{self.weak_aps:,} of {self.access_points:,} access points"
        if self.weak_base_share_min is not None:
            percent = math.floor(self.weak_base_share_min * 1000) / 10
            weak += f"; each had the base layer at least {percent:g}% of that time"
        unbound = f"; not judged for {self.failing_s:,.10g} s of failures" if self.failing_s else ""
        span = "nothing" if self.first_frame is None else f"frames {self.first_frame} to {self.last_frame}"
        return [
            ("Worst-served rate", _amount(self.worst_served_mbps, "Mbps") + where + void),
            ("Longest outage", _amount(self.longest_outage_s, "s") + ignored),
            *(
                [("Longest starvation", f"{self.longest_starvation_s:g} s; the delay is {self.delay_s:g} s")]
                if self.longest_starvation_s is not None
                else []
            ),
            ("Base-only share", _share(self.base_only_share, "of the time in which more was asked for")),
            ("Frozen share", _share(self.frozen_share_p99, "of reachable time, at the 99th percentile")),
            *([("Behind weak links", weak)] if self.weak_aps else []),
            ("Real video", video),
            ("New pictures", pictures),
            ("Dark", self.dark_words),
            ("Dark time", f"{dark_time}; at most {self.dark_aps_max:,} at once"),
            ("Worst 5 s", _amount(self.worst_5s_mbps, "Mbps") + (briefly if self.unreachable_aps else "")),
            ("Layers sent to viewers", _amount(self.viewer_mean_mbps, "Mbps on average")),
            ("Slowest picture", _amount(self.delay_ms_max, "ms")),
            ("Raises granted", granted + waited if self.raises else "none needed"),
            ("Unasked switches", f"at most {self.unasked_switches_per_min_max} in a minute" + unbound),
            ("Collisions", f"{self.collisions:,} in {self.transmissions:,} transmissions"),
            ("Epochs", f"{self.epochs:,} committed, of which {self.epochs_run:,} ran"),
            ("Control share", f"{self.control_share:.1%}"),
            ("Cold start", _amount(self.cold_start_s, "s")),
            ("Real-time factor", _amount(self.real_time_factor, "")),
            ("Longest stall", _amount(self.longest_stall_s, "s")),
            ("Counted", span),
        ]


def as_sentence(words: str) -> str:
    return f"{words[0].upper()}{words[1:]}."


def _share(value: float | None, of_what: str) -> str:
    """A share that is not 0 is never shown as 0."""
    if value is None:
        return "not measured"
    return f"{'under 0.01%' if 0 < value < 0.0001 else f'{round(100 * value, 2):g}%'} {of_what}"


def _amount(value: float | None, unit: str) -> str:
    return "not measured" if value is None else f"{round(value, 3):g} {unit}".strip()
