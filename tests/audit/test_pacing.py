"""The air is held to the wall clock from launch until the run is stopped, and not only while it counts."""

import json

import pytest

from lanterncast.tools.audit import run_audit
from tests.audit.stage import END, FIRST_FRAME
from tests.audit.test_verdicts import set_info


def audit(stage, samples):
    directory = set_info(stage.play().write(), mode="run")
    lines = (json.dumps({"frame": frame, "wall_s": wall_s}) + "\n" for frame, wall_s in samples)
    (directory / "pacing.jsonl").write_text("".join(lines))
    return run_audit(directory)


def in_time(first=0, end=END, late_s=0):
    return [(frame, frame / 100 + late_s) for frame in range(first, end + 1, 10)]


@pytest.mark.parametrize(("still_s", "verdict"), [(3, "not shown"), (3.01, "broken"), (15, "broken")])
def test_a_standstill_that_ends_the_run_is_judged(stage, still_s, verdict):
    """W1. The conductor samples it every second, and once more as it stops."""
    still = [(END, END / 100 + s) for s in (*range(1, int(still_s)), still_s)]
    report = audit(stage, in_time() + still)
    assert (report.longest_stall_s, report.verdicts[4]) == (still_s, verdict)


def test_a_standstill_that_is_sampled_every_second_is_still_one_standstill(stage):
    """W1. A conductor that was itself held up may name a frame that is over."""
    still = [(800, 9), (800, 10), (790, 11)]
    report = audit(stage, in_time(end=800) + still + in_time(810, late_s=4))
    assert (report.longest_stall_s, report.breach_counts) == (4, {"air-stood-still": 1})


def test_air_that_crawls_after_the_last_counted_frame_is_not_real_time(stage):
    """W1: the 1.2 s that an interrupt leaves uncounted can be a minute by the wall clock."""
    crawl = [(1600 + n, 16 + n / 3) for n in range(1, 100)]
    report = audit(stage, in_time(end=1600) + crawl)
    assert (report.real_time_factor, report.verdicts[4]) == (0.03, "not shown")


@pytest.mark.parametrize(("launch_s", "verdict"), [(10, "kept"), (10.1, "not shown")])
def test_a_slow_launch_is_not_shown_past_its_allowance_by_the_wall_clock(stage, launch_s, verdict):
    """Y2."""
    launch = [(frame, frame * launch_s / FIRST_FRAME) for frame in range(FIRST_FRAME)]
    assert audit(stage, launch + in_time(FIRST_FRAME, late_s=launch_s - 1)).verdicts[4] == verdict


def test_a_standstill_before_the_count_is_a_breach(stage):
    """Y2."""
    assert audit(stage, in_time(end=50) + in_time(60, late_s=3.01)).breach_counts == {"air-stood-still": 1}


@pytest.mark.parametrize(("end", "verdict"), [(1500, "kept"), (1490, "not shown")])
def test_a_pace_that_stops_before_the_run_did_shows_nothing(stage, end, verdict):
    """W29."""
    assert audit(stage, in_time(end=end)).verdicts[4] == verdict
