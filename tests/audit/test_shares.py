"""The base-only and frozen shares, worked out on paper. Four access points are counted for 1,500 frames."""

import json

import pytest

from lanterncast.cli.main import main
from lanterncast.tools.audit.quality import Tally, frozen_share_p99


def shares_of(stage):
    report = stage.play().audit()
    return pytest.approx((report.base_only_share, report.frozen_share_p99), abs=1e-7)


def test_a_quiet_run_has_neither(stage):
    assert shares_of(stage) == (0, 0)


def test_darkness_counts_in_both_and_both_are_written_and_printed(stage, capsys):
    stage.serve([3], (400, 1), (700, 2))
    stage.serve([5], (850, 0), (1000, 2))
    assert main(["audit", str(stage.play().write())]) == 0
    report, summary = json.loads((stage.directory / "report.json").read_text()), capsys.readouterr().out
    assert (report["base_only_share"], report["frozen_share_p99"]) == ((300 + 150) / 6000, 150 / 1500)
    assert "7.5% of the time in which more was asked for" in summary
    assert "10% of reachable time, at the 99th percentile" in summary


def test_time_in_which_only_the_base_layer_is_asked_for_counts_only_in_the_frozen_share(stage):
    stage.event(600, "viewers", ap="ap3", counts=[4, 0, 0])
    stage.serve([3], (400, 1), (850, 0), (1000, 1))
    assert shares_of(stage) == (200 / (3 * 1500 + 500), 150 / 1500)


def test_nobody_is_held_to_the_base_layer_if_nobody_asks_for_more(stage):
    for point in stage.mesh.access_points:
        stage.event(100, "viewers", ap=point.id, counts=[1, 0, 0])
    assert shares_of(stage) == (0, 0)


def test_unreachable_time_counts_in_neither_and_brief_reachable_time_in_both(stage):
    stage.event(600, "cut", links=[["r4", "r5"]])
    stage.serve([5], (500, 0))
    assert shares_of(stage) == (100 / (3 * 1500 + 500), 100 / 500)


def test_there_is_nothing_to_measure_if_nobody_is_reachable(stage):
    stage.event(100, "kill", head_end=True)
    stage.serve(range(6), (100, 0))
    assert shares_of(stage) == (None, None)


@pytest.mark.parametrize(("count", "rank"), [(1, 1), (99, 99), (100, 99), (101, 100), (250, 248)])
def test_the_percentile_is_some_access_points_own_share(count, rank):
    blank = Tally(*[None] * len(Tally._fields))
    tallies = [blank._replace(frozen_share=place / 1000) for place in range(count, 0, -1)]
    assert frozen_share_p99([*tallies, *[blank] * 500]) == rank / 1000
