"""Whoever has no picture is counted, reachable or not, and no fault of the product passes as weather."""

import json

import pytest

from lanterncast.cli.main import main
from lanterncast.record.record import VERSION
from lanterncast.tools.audit import run_audit
from tests.audit.stage import FIRST_PLAN, revised


def test_a_dead_gateway_is_priced_in_darkness_and_the_headline_says_whom_it_leaves_out(stage, capsys):
    stage.event(600, "kill", relays=["r0"])
    stage.serve([1, 2, 3], (600, 0))
    assert main(["audit", str(stage.play().write())]) == 0
    summary = capsys.readouterr().out
    assert "2 Mbps (at ap5); leaves out 3 of 4 access points" in summary
    assert "3 of 4 access points, for up to 10 s (gateway down)" in summary
    assert "kill r0: 3 dark for up to 10 s (gateway down); for the 1 still reachable" in summary
    lines = [line for line in summary.splitlines() if line.startswith(("Worst", "frame 600"))]
    assert len(lines) == 3 and all("leaves out 3 of 4 access points" in line for line in lines)
    report = json.loads((stage.directory / "report.json").read_text())
    assert (report["dark_ap_s"], report["dark_aps_max"], report["longest_outage_s"]) == (30, 3, 0)


def test_each_failure_is_charged_its_own_darkness(stage):
    stage.event(600, "cut", links=[["r4", "r5"]])
    stage.event(700, "kill", relays=["r2"])
    stage.event(950, "mend", links=["all"])
    stage.serve([5], (600, 0), (1004, 2))
    stage.serve([3], (700, 0))
    report = stage.play().audit()
    assert [(point.ap, point.why) for point in report.dark] == [
        ("ap2", {"relay down": 9}),
        ("ap3", {"cut off": 9}),
        ("ap5", {"cut off": 3.5, "outage": 0.54}),
    ]
    assert [(repair.dark_aps, repair.dark_ap_s) for repair in report.repairs] == [(1, 4.04), (2, 18)]
    assert (report.dark_ap_s, report.dark_aps_max) == (22.04, 3)
    assert "not counting 3 while unreachable" in dict(report.figures())["Worst-served rate"]


def test_a_dead_head_end_is_a_failure_with_a_cost(stage, capsys):
    stage.event(1400, "kill", head_end=True)
    stage.serve(range(6), (1400, 0))
    assert main(["audit", str(stage.play().write())]) == 0
    assert (
        "4 dark for up to 2 s (head-end down); no access point was left reachable" in capsys.readouterr().out
    )


@pytest.mark.parametrize(
    ("cause", "counts"), [("crash", {"crash": 1}), ("stall", {"stall": 1}), ("outside", {})]
)
def test_a_node_that_fails_by_its_own_fault_fails_the_run(ring, cause, counts):
    ring.event(700, "kill", relays=["r1"])
    events = ring.play().write() / "events.jsonl"
    events.write_text(json.dumps(json.loads(events.read_text()) | {"cause": cause}) + "\n")
    report = run_audit(ring.directory)
    assert report.breach_counts == counts and report.ok == (not counts)


@pytest.mark.parametrize(("stall_s", "counts"), [(3.0, {}), (3.01, {"air-stood-still": 1})])
def test_the_air_may_stand_still_for_three_seconds(stage, stall_s, counts):
    directory = stage.play().write()
    paces = [{"frame": f, "wall_s": f / 100 + stall_s * (f > 800)} for f in range(0, 1700, 10)]
    (directory / "pacing.jsonl").write_text("".join(json.dumps(pace) + "\n" for pace in paces))
    report = run_audit(directory)
    assert (report.longest_stall_s, report.breach_counts) == (stall_s, counts)


@pytest.mark.parametrize("fields", [{"do": "pause", "head_end": True}, {"do": "cut", "cables": [[0, "r0"]]}])
@pytest.mark.parametrize(("frame", "unsteady"), [(1154, False), (1155, True)])
def test_a_network_fault_at_a_head_end_frees_no_more_changes_than_another(stage, frame, fields, unsteady):
    """Y2: one from outside freed those of the 4 s before it."""
    stage.version = VERSION
    stage.serve([3], *[(704 + 100 * k, 1 + k % 2) for k in range(5)])
    directory = stage.play().write()
    with (directory / "events.jsonl").open("a") as events:
        events.write(json.dumps({"frame": frame, "cause": "outside", **fields}) + "\n")
    assert ("unasked-switches" in run_audit(directory).breach_counts) == unsteady


class TestAStandingFaultExcusesNothingOnceTheMeshHasSettled:
    @pytest.mark.parametrize(("killed", "counts"), [(200, {"unasked-switches": 1}), (400, {})])
    def test_unasked_switches(self, stage, killed, counts):
        stage.event(killed, "kill", relays=["r5"], controllers=[0])
        stage.serve([3], *[(804 + 100 * k, 1 + k % 2) for k in range(5)])
        assert stage.play().audit().breach_counts == counts

    @pytest.mark.parametrize(("killed", "counts"), [(200, {"ragged-switch": 2}), (600, {})])
    def test_a_ragged_switch(self, stage, killed, counts):
        stage.event(killed, "kill", relays=["r3"])
        stage.commit(900, revised(FIRST_PLAN, 2))
        stage.play().packet(950, relay=1, layer=1).epoch = stage.packet(950, relay=1, layer=2).epoch = 1
        assert stage.audit().breach_counts == counts

    def test_but_a_relay_that_is_cut_off_may_lag(self, stage):
        stage.event(200, "cut", links=[["r4", "r5"]])
        stage.serve([5], (200, 0))
        stage.commit(900, revised(FIRST_PLAN, 2))
        for packet in stage.play().sent:
            packet.epoch = 1 if packet.relay == 5 else packet.epoch
        assert stage.audit().ok
