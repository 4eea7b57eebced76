"""What happens to a run between two of the page's samples, or is reported after them."""

import pytest

from lanterncast.web.operator.metrics import metrics_text
from tests.web.staged_run import StagedRun
from tests.web.test_operator_monitor import log, look, monitor, run, wait  # noqa: F401

# ruff: noqa: F811


def lines(monitor, log):
    return [(line["failure"], line["dark_ap_s"]) for line in look(monitor, log)["failures"]]


@pytest.mark.parametrize(
    ("who", "text", "dark"),
    [
        ({"relays": ["hill"]}, "Relay hill down (crashed)", [1, 2]),
        ({"head_end": True}, "Head-end down (crashed)", [0, 1, 2, 3]),
        ({"controllers": [2]}, "Controller 2 down (crashed)", []),
    ],
)
def test_w9_a_node_that_is_restarted_at_once_has_its_own_line_and_cause(run, monitor, log, who, text, dark):
    run.do("cut", links=[("far", "lane")])
    wait(monitor, 0.5, log)
    run.do("kill", "crash", **who)
    run.do("restart", "crash", **who)
    run.served = [0 if relay in dark else layers for relay, layers in enumerate(run.served)]
    wait(monitor, 1, log)
    points = sum(point.relay in dark for point in monitor.mesh.access_points)
    assert lines(monitor, log) == [("Link far to lane cut", 0), (text, points)]


def test_w9_a_cause_that_comes_after_another_failure_goes_to_its_own(run, monitor, log):
    run.do("kill", "crash", controllers=[2])
    late = run.take_events()
    wait(monitor, 0.1, log)
    run.do("kill", controllers=[1])
    run.events.extendleft(late)
    wait(monitor, 0.1, log)
    assert lines(monitor, log) == [("Controller 2 down (crashed)", 0), ("Controller 1 down", 0)]


@pytest.mark.parametrize("reports_after_s", [0.2, 0.8])
def test_w8_a_pause_is_counted_once_though_its_relay_reports_it_afterwards(
    run, monitor, log, monkeypatch, reports_after_s
):
    monkeypatch.setattr(StagedRun, "served_since", since := [0] * len(run.served))
    lit = list(run.served)
    run.do("pause", relays=["far"])
    paused_at, run.served = run.frame, lit
    wait(monitor, 8, log)
    run.do("resume", relays=["far"])
    run.served = lit
    wait(monitor, 0.2, log)
    assert look(monitor, log)["dark_access_points"] == 1
    wait(monitor, reports_after_s - 0.2, log)
    run.served[2], since[2] = 0, paused_at
    wait(monitor, 0.2, log)
    assert look(monitor, log)["dark_ap_s"] == pytest.approx(8.2 + reports_after_s)
    assert max(line["dark_longest_s"] for line in look(monitor, log)["failures"]) <= 9.01


def counted(monitor):
    """By the Prometheus counter, which would take a fall for a restart."""
    rows = metrics_text(monitor).splitlines()
    return sum(float(row.split()[-1]) for row in rows if row.startswith("lanterncast_dark_seconds_total"))


@pytest.mark.parametrize("end_late_s", [0, 0.5])
@pytest.mark.parametrize("start_late_s", [0, 0.8])
@pytest.mark.parametrize(("dark_s", "promise"), [(2.8, "holding"), (3.2, "broken")])
def test_w62_darkness_lasts_as_long_as_its_relay_says_however_late_the_news(
    run, monitor, log, monkeypatch, dark_s, promise, start_late_s, end_late_s
):
    monkeypatch.setattr(StagedRun, "served_since", since := [0] * len(run.served))
    lit, start = run.served[2], run.frame + 7
    wait(monitor, start_late_s, log)
    run.served[2], since[2] = 0, start
    wait(monitor, dark_s + end_late_s - start_late_s, log)
    counter = counted(monitor)
    run.served[2], since[2] = lit, start + round(100 * dark_s)
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert (seen["dark_ap_s"], seen["longest_outage_s"]) == (dark_s, dark_s)
    assert sum(line["dark_ap_s"] for line in seen["failures"]) == pytest.approx(dark_s)
    assert monitor.promises()[-1].state == promise
    assert counted(monitor) == pytest.approx(max(counter, dark_s))
