"""What a comparison says of results that are made up here."""

import csv
import io

import pytest
from msgspec import structs
from scipy import stats

from lanterncast.emulator.comparison import tables
from lanterncast.emulator.comparison.estimates import FIGURES, panels
from lanterncast.emulator.comparison.plots import comparison_page
from lanterncast.emulator.comparison.results import Comparison, Result
from lanterncast.emulator.comparison.runs import Settings

RATE = FIGURES[0]
OLD, NEW = [1.0, 5.0, 3.0, 2.0, 4.5], [1.2, 5.1, 3.3, 2.2, 4.6]


def result(method, seed, mbps, case="town"):
    figures = {"worst_served_mbps": mbps, "worst_served_leaves_out": seed, "access_points": 40}
    names = {"case": case, "mesh": case, "scenario": "calm", "method": method, "seed": seed}
    if mbps is None:
        return Result(**names, verdict="crashed", problem="it fell over")
    return Result(**names, verdict="kept", figures=figures, inputs=f"{case} {seed}")


def comparison(results, build="b", **settings):
    cases, methods = ([*dict.fromkeys(getattr(each, key) for each in results)] for key in ("case", "method"))
    settings = Settings(delay_s=2.5, **settings)
    return Comparison(
        release="0",
        build=build,
        settings=settings,
        cases=cases,
        methods=methods,
        runs=len(results),
        results=results,
    )


def series(method, rates, case="town"):
    return [result(method, seed, mbps, case) for seed, mbps in enumerate(rates)]


def test_the_intervals_are_students_and_pairing_finds_what_the_means_hide():
    (panel,) = panels(comparison(series("old", OLD) + series("new", NEW)[::-1]), None)
    mean, gain = panel.series[0].estimate(RATE), panel.differences[0].estimate(RATE)
    for found, test in ((mean, stats.ttest_1samp(OLD, 0)), (gain, stats.ttest_rel(NEW, OLD))):
        assert (found.mean - found.margin, found.mean + found.margin) == pytest.approx(
            test.confidence_interval()
        )
    assert tables.rows(panel)[2] == [
        "Worst-served rate, Mbps (leaves out 4 of 40 access points at most)",
        "3.10 ± 2.08, worst 1.00",
        "3.28 ± 2.02, worst 1.20",
        "+0.180 ± 0.104, better",
    ]


@pytest.mark.parametrize(
    ("new", "words"),
    [(OLD, "0 ± 0"), ([0.9, 4.9, 2.9, 1.9, 4.4], "-0.100 ± 0, worse"), ([2, 4, 3, 2, 5], "+0.100 ± 0.921")],
)
def test_only_a_difference_that_is_sure_is_called_better_or_worse(new, words):
    (panel,) = panels(comparison(series("old", OLD) + series("new", new)), None)
    assert tables.rows(panel)[2][3] == words


def test_one_seed_gives_no_interval_and_no_verdict():
    (panel,) = panels(comparison(series("old", [1]) + series("new", [5])), None)
    assert tables.rows(panel)[2][1:] == ["1.00", "5.00", "+4.00"]


def test_cases_that_share_their_seeds_do_not_narrow_the_interval():
    together, town, _ = panels(comparison(series("old", OLD) + series("old", OLD, "its twin")), None)
    assert together.series[0].estimate(RATE).margin == pytest.approx(town.series[0].estimate(RATE).margin)


def test_a_crash_is_counted_aloud_and_a_broken_run_stays_in_the_mean():
    results = series("old", OLD) + series("new", [None, *NEW[1:]])
    results[0] = structs.replace(results[0], verdict="broken")
    (panel,) = panels(whole := comparison(results), None)
    _, verdicts, rates = tables.rows(panel)
    assert verdicts[1:3] == ["4 kept, 1 broken", "4 kept, 1 crashed"] and rates[1].startswith("3.10 ")
    assert rates[2].endswith("(of 4 runs in 5)") and rates[3].endswith("(of 4 pairs in 5)")
    page = comparison_page(whole, None, [panel])
    assert all(words in page for words in ("1 of the runs crashed", "1 of the runs broke", "it fell over"))


def test_two_builds_are_paired_only_where_the_inputs_were_the_same():
    before = series("search", OLD)
    before[0] = structs.replace(before[0], inputs="another mesh")
    earlier, now = comparison(before, "a", reserve=False), comparison(series("search", NEW))
    (panel,) = panels(now, earlier)
    headings, _, rates = tables.rows(panel)
    assert headings[1:] == ["search, before", "search", "search: now minus before"]
    assert rates[3] == "+0.175 ± 0.152, better (of 4 pairs in 5)"
    assert "The setting reserve is True, and before it was False." in tables.notes(now, earlier)


def test_a_renamed_mesh_still_pairs():
    renamed = [structs.replace(each, case="village") for each in series("search", OLD)]
    (panel,) = panels(comparison(series("search", NEW)), comparison(renamed))
    assert len(panel.differences[0].estimate(RATE).points) == 5


@pytest.mark.parametrize("name", ["=1+1", "@SUM(1)", "007", '<script>é,"\n'])
def test_a_name_stays_text_in_the_sheet_and_on_the_page(name):
    whole = comparison(series(name, OLD, name))
    row = next(csv.DictReader(io.StringIO(tables.runs_csv(whole).decode())))
    assert row["mesh"] == row["method"] == f"'{name}" and (row["seed"], row["worst_served_mbps"]) == (
        "0",
        "1.0",
    )
    assert "<script" not in comparison_page(whole, None, panels(whole, None))
