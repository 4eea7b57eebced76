"""What happens to a run between two of the page's samples, or is reported after them."""

import pytest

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
