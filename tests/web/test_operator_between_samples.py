"""What happens to a run between two of the page's samples, or is reported after them."""

import asyncio

import pytest

from lanterncast.model.world import Action
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited
from lanterncast.tools.web.operator.metrics import metrics_text
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.outages import SureOutages
from lanterncast.tools.web.operator.port import operator_server
from lanterncast.tools.web.operator.run import Ailment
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


def test_w71_a_server_for_viewers_that_is_killed_has_its_line(run, monitor, log):
    run.events.append((Action("kill"), "outside"))
    wait(monitor, 0.1, log)
    assert lines(monitor, log) == [("A server for viewers down", 0)]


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


@pytest.mark.parametrize(("dark_s", "promise"), [(2.8, "holding"), (3.2, "broken")])
def test_w2704_an_outage_counts_from_the_restart_and_not_from_the_sample_before(
    run, monitor, log, dark_s, promise
):
    """A large city is sampled only twice a second."""
    run.do("kill", relays=["far"])
    wait(monitor, 5, log)
    run.frame += 40
    run.world.apply(Action("restart", (run.frame - run.first_frame) / 100, relays=(2,)))
    wait(monitor, dark_s, log)
    assert (look(monitor, log)["longest_outage_s"], monitor.promises()[-1].state) == (dark_s, promise)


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


@pytest.mark.parametrize(
    ("doubt", "sure_s"),
    [
        (lambda run: None, 4),
        (lambda run: [run.do(verb, relays=["far"]) for verb in ("kill", "restart")], 3.9),
        (lambda run: run.do("kill", controllers=[0, 1]), 0),
        (lambda run: setattr(run, "store_waits", Awaited((1,), False, NO_MAJORITY)), 0),
        (lambda run: run.do("loss", rate=0.1, burst_ms=500), 0),
        (lambda run: run.ailing.append(Ailment("cable", "head-end to gateway gate", unfed_gateway=0)), 0),
    ],
)
def test_w65_the_page_is_sure_only_of_what_the_audit_must_count(run, monitor, log, doubt, sure_s):
    doubt(run)
    run.served[2] = 0
    wait(monitor, 4, log)
    assert monitor.sure_outages.longest_s == pytest.approx(max(sure_s - 1, 0))
    run.served[2] = 1
    wait(monitor, 1, log)
    assert monitor.sure_outages.longest_s == pytest.approx(sure_s)


def test_w65_it_tells_the_run_when_it_ends(run, monkeypatch):
    async def story():
        async with operator_server(run, told.append):
            pass

    monkeypatch.setattr(SureOutages, "longest_s", 3.5)
    told = []
    asyncio.run(story())
    assert told == [3.5]


@pytest.mark.parametrize(("launch_s", "promise"), [(4, "holding"), (10, "holding"), (10.5, "broken")])
def test_w62_a_launch_that_ends_in_time_is_no_outage(run, launch_s, promise):
    lit, run.served, run.first_frame = run.served, [0] * len(run.served), None
    wait(monitor := Monitor(run), launch_s)
    run.served, run.first_frame = lit, run.frame
    wait(monitor, 1)
    assert monitor.promises()[-1].state == promise


@pytest.mark.parametrize(
    ("links", "burst_ms", "promise"),
    [(None, 500, "not shown"), (None, 100, "broken"), ([("hill", "far")], 500, "broken")],
)
def test_w68_an_outage_is_not_called_a_breach_if_bursts_may_have_cut_every_path(
    run, monitor, log, links, burst_ms, promise
):
    run.do("loss", rate=0.2, burst_ms=burst_ms, links=links)
    run.served[2] = 0
    wait(monitor, 4, log)
    base = monitor.promises()[-1]
    assert (base.state, "bursts" in base.figure) == (promise, promise == "not shown")
