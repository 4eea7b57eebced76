"""Means and paired differences, with their confidence intervals.

Invariant: every estimate says how many runs it is of, and how many it would be of if none lacked the figure.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from statistics import fmean, stdev
from typing import NamedTuple, get_args

from scipy.special import stdtrit

from lanterncast.emulator.comparison.results import Comparison, Result, Verdict
from lanterncast.model.left_out import leaves_out

CONFIDENCE = 0.95
HIGHER, LOWER = 1, -1


class Figure(NamedTuple):
    key: str
    title: str
    better: int
    scale: float = 1

    def of(self, result: Result) -> float | None:
        value = result.cpu_s if self.key == "cpu_s" else result.figures.get(self.key)
        return value * self.scale if isinstance(value, int | float) else None


FIGURES = (
    Figure("worst_served_mbps", "Worst-served rate, Mbps", HIGHER),
    Figure("share_of_hindsight", "Its share of hindsight", HIGHER),
    Figure("worst_5s_mbps", "Its worst 5 s, Mbps", HIGHER),
    Figure("viewer_mean_mbps", "Viewers' mean, Mbps", HIGHER),
    Figure("base_only_share", "Base-only share, %", LOWER, 100),
    Figure("frozen_share_p99", "Frozen share at p99, %", LOWER, 100),
    Figure("longest_outage_s", "Longest outage, s", LOWER),
    Figure("longest_starvation_s", "Longest starvation, s", LOWER),
    Figure("ask_to_service_p99_s", "A raise's wait at p99, s", LOWER),
    Figure("asks_unmet_share", "Raises never granted, %", LOWER, 100),
    Figure("plans_per_min", "Plans a minute", LOWER),
    Figure("rescues", "Rescues", LOWER),
    Figure("cpu_s", "CPU of the simulation, s", LOWER),
)


class Point(NamedTuple):
    value: float
    results: tuple[Result, ...]
    """One run, or the two of a pair."""


class Estimate(NamedTuple):
    points: list[Point]
    out_of: int
    mean: float | None
    margin: float | None
    """Half the width of the interval. None with fewer than two seeds."""

    @property
    def sign(self) -> int:
        """1 or -1 if the whole interval lies on that side of zero, and else 0."""
        if self.mean is None or self.margin is None or abs(self.mean) <= self.margin + 1e-9:
            return 0
        return 1 if self.mean > 0 else -1


def estimate(points: list[Point], out_of: int) -> Estimate:
    """By Student's t over the seeds. Runs that share a seed are not independent, so they count as one."""
    by_seed = defaultdict(list)
    for point in points:
        by_seed[point.results[0].seed].append(point.value)
    means = [fmean(values) for values in by_seed.values()]
    if len(means) < 2:
        return Estimate(points, out_of, means[0] if means else None, None)
    t = float(stdtrit(len(means) - 1, (1 + CONFIDENCE) / 2))
    return Estimate(points, out_of, fmean(means), t * stdev(means) / math.sqrt(len(means)))


class Series(NamedTuple):
    """The runs of one method in one build."""

    name: str
    results: list[Result]

    @property
    def verdicts(self) -> dict[Verdict, int]:
        counts = Counter(result.verdict for result in self.results)
        return {verdict: counts[verdict] for verdict in reversed(get_args(Verdict)) if counts[verdict]}

    def estimate(self, figure: Figure) -> Estimate:
        points = [Point(value, (each,)) for each in self.results if (value := figure.of(each)) is not None]
        return estimate(points, len(self.results))


class Difference(NamedTuple):
    """One series less another, over the runs that had the same mesh, scenario and seed."""

    name: str
    series: Series
    base: Series

    def estimate(self, figure: Figure) -> Estimate:
        others, points = {result.inputs: result for result in self.base.results}, []
        for result in self.series.results:
            if (other := others.get(result.inputs)) is not None:
                own, base = figure.of(result), figure.of(other)
                points += [] if own is None or base is None else [Point(own - base, (result, other))]
        return estimate(points, max(len(self.series.results), len(self.base.results)))


class Panel(NamedTuple):
    """What is shown of one case, or of all together."""

    title: str
    series: list[Series]
    differences: list[Difference]

    @property
    def figures(self) -> list[Figure]:
        return [figure for figure in FIGURES if any(figure.of(each) is not None for each in self._results)]

    @property
    def left_out_words(self) -> str:
        """Of the run whose worst-served rate leaves out the most access points."""
        keys = "worst_served_leaves_out", "access_points"
        counts = [[int(each.figures[key] or 0) for key in keys] for each in self._results if each.figures]
        left_out, points = max(counts, default=(0, 0))
        return leaves_out(left_out, points) + " at most" * bool(left_out)

    @property
    def _results(self) -> list[Result]:
        return [result for series in self.series for result in series.results]


def panels(comparison: Comparison, earlier: Comparison | None) -> list[Panel]:
    """Each method is set against the first or, given an earlier comparison, against itself in that."""
    groups = [(case, [case]) for case in comparison.cases]
    if len(groups) > 1:
        groups.insert(0, (f"All {len(groups)} cases together", comparison.cases))
    return [_panel(title, cases, comparison, earlier) for title, cases in groups]


def _panel(title: str, cases: Sequence[str], comparison: Comparison, earlier: Comparison | None) -> Panel:
    own = [result for result in comparison.results if result.case in cases]
    series = [Series(name, [each for each in own if each.method == name]) for name in comparison.methods]
    if earlier is None:
        return Panel(
            title, series, [Difference(f"{s.name} minus {series[0].name}", s, series[0]) for s in series[1:]]
        )
    # Files may have been renamed since, and a run that crashed has no digest of its inputs.
    inputs, names = {each.inputs for each in own if each.inputs}, {(each.case, each.seed) for each in own}
    same = [each for each in earlier.results if each.inputs in inputs or (each.case, each.seed) in names]
    differences = [
        Difference(
            f"{now.name}: now minus before",
            now,
            Series(f"{now.name}, before", [r for r in same if r.method == now.name]),
        )
        for now in series
    ]
    return Panel(title, [each for pair in differences for each in (pair.base, pair.series)], differences)
