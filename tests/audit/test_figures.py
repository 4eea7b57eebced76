"""Each figure of report.json, on runs simple enough to work out on paper. 1,500 frames are counted."""

import json

import pytest

from lanterncast.tools.audit import run_audit
from tests.audit.stage import FIRST_PLAN, WITH_SPARE_SLOT, revised


def test_a_quiet_run(stage):
    stage.play().audit()
    assert {
        "first_frame": 100,
        "last_frame": 1599,
        "cold_start_s": 1.0,
        "worst_served_mbps": 2.0,  # all that it asks, so the top layer's rate
        "worst_5s_mbps": 2.0,
        "viewer_mean_mbps": None,
        "longest_outage_s": 0.0,
        "collisions": 0,
        "epochs": 1,
        "delay_ms_max": 40.0,
        "ask_to_service_p99_s": 0.0,
        "asks_unmet_share": 0.0,
        "unasked_switches_per_min_max": 0,
        "repairs": [],
        "control_share": 0.0083,
        "real_time_factor": None,
    }.items() <= json.loads((stage.directory / "report.json").read_text()).items()


def test_the_worst_served_rate_is_a_time_average(stage):
    stage.serve([3], (400, 1), (700, 2))
    report = stage.play().audit()
    assert report.worst_served_ap == "ap3"
    assert report.worst_served_mbps == pytest.approx((300 * 0.4 + 1200 * 2.0) / 1500)
    assert report.worst_5s_mbps == pytest.approx((300 * 0.4 + 200 * 2.0) / 500)


@pytest.mark.parametrize(("cut_in", "worst_mbps"), [(1100, 0.4), (1099, 2.0)])
def test_an_access_point_counts_only_if_reachable_for_ten_seconds(stage, cut_in, worst_mbps):
    stage.event(cut_in, "cut", links=[["r4", "r5"]])
    stage.serve([5], (50, 1), (cut_in, 0))
    assert stage.play().audit().worst_served_mbps == worst_mbps


def test_viewers_count_for_what_they_can_really_use(stage):
    stage.event(100, "viewers", ap="ap1", counts=[3, 0, 1])
    stage.event(850, "viewers", ap="ap2", counts=[0, 2, 0])
    report = stage.play().audit()
    assert report.viewer_mean_mbps == pytest.approx((3 * 0.4 + 1.2 + 1.2) / 5)
    assert report.worst_served_mbps == 1.2  # ap1 asks for a third layer that it never gets


def test_real_viewers_raise_the_ask_too(stage):
    stage.event(100, "viewers", ap="ap1", counts=[1, 0, 0])
    directory = stage.play().write()
    (directory / "viewers.jsonl").write_text('{"frame": 850, "ap": "ap1", "counts": [0, 0, 1]}\n')
    assert run_audit(directory).worst_served_mbps == pytest.approx((2.0 + 1.2) / 2)


def test_raises_are_timed_and_their_grants_are_not_unasked(stage):
    stage.event(100, "viewers", ap="ap1", counts=[1, 0, 0])
    stage.event(200, "viewers", ap="ap1", counts=[0, 1, 0])  # not above what r1 receives
    stage.event(300, "viewers", ap="ap5", counts=[0, 0, 1])
    stage.event(300, "viewers", ap="ap3", counts=[0, 0, 1])
    stage.commit(320, revised(FIRST_PLAN, 2, r4={"slots": ((0,), (10,), (20,))}))
    stage.serve([5], (404, 3))
    report = stage.play().audit()
    assert (report.raises, report.asks_unmet_share, report.ask_to_service_p99_s) == (2, 0.5, 1.04)
    assert report.ok and report.unasked_switches_per_min_max == 0


@pytest.mark.parametrize(
    ("asks", "layers", "switches"),
    [((1, 2), (1, 1), 0), ((1, 2), (0, 1), 2), ((2, 1), (1, 1), 0), ((2, 1), (0, 1), 2)],
    ids=["no change", "a fall as it asks for more", "a fall that it asks for", "a deeper fall"],
)
def test_a_change_in_the_frame_of_an_ask_is_judged_by_what_the_viewer_gets(stage, asks, layers, switches):
    for frame, ask in zip((100, 400), asks, strict=True):
        stage.event(frame, "viewers", ap="ap3", counts=[int(layer == ask) for layer in (1, 2, 3)])
    stage.serve([3], *zip((400, 504), layers, strict=True))
    assert stage.play().audit().unasked_switches_per_min_max == switches


def test_a_change_in_the_first_reachable_frame_counts_like_any_later_one(stage):
    stage.event(700, "cut", links=[["r2", "r3"]])
    stage.event(750, "mend", links=["all"])
    stage.event(750, "loss", rate=0.5, links=[["r2", "r3"]])
    stage.event(804, "loss", rate=0)
    stage.serve([3], (700, 0), (804, 2))
    assert stage.play().audit().unasked_switches_per_min_max == 1


def test_a_repair_is_measured_until_the_floor_is_back(ring):
    ring.event(700, "kill", relays=["r1"])
    ring.commit(720, revised(FIRST_PLAN, 2, r1={"slots": ()}, r2={"parent": 0}))
    ring.commit(900, revised(ring.commits[-1][1], 3, r4={"slots": ((5,), (15,))}))
    ring.serve([3], (702, 0), (750, 1), (804, 2))
    ring.serve([5], (760, 1), (804, 2))
    (repair,) = ring.play().audit().repairs
    assert (repair.frame, repair.failure) == (700, "kill r1")
    assert (repair.outage_s, repair.floor_back_s) == (0.48, 1.04)
    assert (repair.relays_changed, repair.bystanders) == (3, 1)  # r4 moves later, as for a reserve


def test_a_relay_that_a_failure_cuts_off_adds_nothing_to_its_repair(stage):
    stage.event(700, "cut", links=[["r2", "r3"]])
    stage.serve([3], (697, 0))
    (repair,) = stage.play().audit().repairs
    assert (repair.outage_s, repair.floor_back_s, repair.bystanders) == (0, 0, 0)


def test_a_break_that_a_relay_had_no_time_to_report_counts_from_when_it_was_due(stage):
    stage.lost.append((710, 2, 3, 2))
    stage.event(716, "viewers", ap="ap3", counts=[1, 0, 0])
    stage.event(718, "viewers", ap="ap3", counts=[0, 1, 0])
    stage.event(760, "kill", relays=["r3"])
    report = stage.play().audit()
    assert report.ok and (report.longest_outage_s, report.raises) == (0.48, 1)


def test_a_packet_that_comes_after_a_restart_does_not_mend_a_break_from_before_it(stage):
    stage.commits = [(0, WITH_SPARE_SLOT)]
    stage.lost.append((710, 2, 3, 2))
    stage.event(760, "kill", relays=["r3"])
    stage.event(770, "restart", relays=["r3"])
    stage.serve([3], (804, 2))
    stage.play().also_send(stage.packet(710, relay=2), frame=780, slot=3)
    report = stage.audit()
    assert report.ok and report.longest_outage_s == 0.48


def test_a_fall_that_is_dated_inside_a_pause_holds_after_it(stage):
    stage.event(700, "pause", relays=["r3"])
    stage.event(703, "resume", relays=["r3"])
    stage.serve([3], (702, 1))
    assert stage.play().audit().worst_5s_mbps <= 0.4


def test_f8_so_does_a_rise(stage):
    stage.event(700, "pause", relays=["r3"])
    stage.event(703, "resume", relays=["r3"])
    stage.serve([3], (690, 0), (702, 1))
    assert stage.play().audit().longest_outage_s < 1.1  # It still needs a keyframe.


@pytest.mark.parametrize(("lost", "delay_ms"), [(90, 520), (1590, 40)])
def test_the_slowest_picture_is_among_those_that_came_in_the_counted_span(stage, lost, delay_ms):
    stage.commits = [(0, WITH_SPARE_SLOT)]
    stage.lost.append((lost, 2, 3, 2))
    stage.play().also_send(stage.packet(lost, relay=2), frame=lost + 50, slot=3)
    assert stage.audit().delay_ms_max == delay_ms


def test_a_picture_that_a_restart_cut_in_two_was_not_served(stage):
    stage.commits = [(0, WITH_SPARE_SLOT)]
    stage.lost.append((709, 2, 3, 2))
    stage.event(720, "kill", relays=["r3"])
    stage.event(730, "restart", relays=["r3"])
    stage.serve([3], (754, 2))
    stage.play().also_send(stage.packet(709, relay=2), frame=780, slot=3)
    assert stage.audit().delay_ms_max == 40


def test_the_real_time_factor_is_that_of_the_worst_five_seconds(stage):
    directory = stage.play().write()
    stalled = [{"frame": f, "wall_s": f / 100 + (1 if f > 800 else 0)} for f in range(0, 1700, 10)]
    (directory / "pacing.jsonl").write_text("".join(json.dumps(pace) + "\n" for pace in stalled))
    assert run_audit(directory).real_time_factor == 0.8
