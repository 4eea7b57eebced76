"""A record that a deputy's show ran before, or after."""

import json

import pytest

from lanterncast.tools.audit import run_audit
from tests.audit.test_delay import UNHEARD, delayed, rows_of_r3
from tests.audit.test_pacing import in_time
from tests.audit.test_verdicts import set_info


def audit(stage, samples, **edges):
    directory = set_info(stage.write(), mode="run", **edges)
    lines = (json.dumps({"frame": frame, "wall_s": wall_s}) + "\n" for frame, wall_s in samples)
    (directory / "pacing.jsonl").write_text("".join(lines))
    return run_audit(directory)


def test_the_standstill_in_which_the_air_was_lost_is_not_shown_to_be_short(stage):
    still = [(1400, 14 + s) for s in range(1, 21)]
    assert audit(stage.play(), in_time(end=1400) + still, left_at=1400).verdicts[4] == "not shown"


def test_an_earlier_standstill_is_a_breach(stage):
    samples = in_time(end=800) + in_time(810, late_s=4)
    assert audit(stage.play(), samples, left_at=1400).verdicts[4] == "broken"


@pytest.mark.parametrize(("lit_at", "verdict"), [(700, "kept"), (1000, "not shown"), (1200, "broken")])
def test_an_outage_that_was_under_way_at_the_join_is_not_shown_to_be_short(stage, lit_at, verdict):
    stage.serve([3], (200, 0), (lit_at + 5, 2))
    assert audit(stage.play(), in_time(), joined_at=800).verdicts[4] == verdict


@pytest.mark.parametrize("frame", [800, 1250])
def test_a_collision_between_the_two_is_a_breach(stage, frame):
    stage.play().also_send(stage.packet(frame, relay=2), slot=0, seq=-1)
    assert audit(stage, in_time(), joined_at=800, left_at=1400).verdicts[1] == "broken"


def test_a_record_that_joined_a_show_has_no_cold_start(stage):
    assert audit(stage.play(), in_time(), joined_at=800).cold_start_s is None


@pytest.mark.parametrize(("last_row", "counts"), [((1434, 2, 325), {}), ((1414, 2, 325), UNHEARD)])
def test_w109_a_relay_may_still_be_easing_at_the_join_but_may_not_skip_later(stage, last_row, counts):
    rows_of_r3(delayed(stage), (4, 2, 0), (1214, 1, 275), last_row).play()
    stage.pictures = [row for row in stage.pictures if row[0] >= 400]
    assert audit(stage, in_time(), joined_at=800).breach_counts == counts


def test_w116_a_run_that_is_stopped_at_once_has_a_date_and_no_mean_of_video(stage):
    span = {"first_frame": 403, "last_frame": 403, "wall_zero": "2026-01-01T00:00:00Z"}
    report = audit(stage.play(), [(400, 4.0), (410, 4.1)], **span)
    assert (report.video_mbps, report.new_pictures_per_s) == (None, None)
    assert report.began_at == "2026-01-01T00:00:04.030+00:00"
