"""Each loss is charged to the failure that caused it, and the parts add up to the whole."""

import json
from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.tools.audit import examine
from tests.audit.stage import FIRST_PLAN, revised

RESCUE = revised(FIRST_PLAN, 0, **{f"r{i}": {"slots": ((30 + i,),)} for i in (0, 1, 2, 4)})


def audited(stage):
    report = stage.play().audit()
    parts = sum(failure.dark_ap_s for failure in report.failures) + report.dark_ap_s_without_failure
    assert parts == pytest.approx(report.dark_ap_s)
    return report


def costs(stage):
    return {failure.failure: (failure.dark_aps, failure.dark_ap_s) for failure in audited(stage).failures}


def test_a_break_dated_well_before_its_failure_is_charged_to_it(ring):
    ring.event(700, "cut", links=[["r1", "r2"]])
    ring.event(900, "cut", links=[["r0", "r1"]])
    ring.commit(720, revised(FIRST_PLAN, 2, r1={"parent": 0}, r2={"parent": 0}))
    ring.serve([1], (840, 0))
    assert costs(ring) == {"cut r1 to r2": (0, 0), "cut r0 to r1": (1, 7.6)}


@pytest.mark.parametrize("leaf_at", [660, 705, 740])
def test_a_leaf_that_dies_beside_a_grave_failure_costs_only_itself(ring, leaf_at):
    ring.event(700, "kill", relays=["r1"])
    ring.event(leaf_at, "kill", relays=["r5"])
    ring.commit(745, revised(FIRST_PLAN, 2, r1={"slots": ()}, r2={"parent": 0}))
    ring.serve([2, 3], (710, 0), (804, 2))
    repairs = {repair.failure: repair for repair in audited(ring).repairs}
    grave, leaf = repairs["kill r1"], repairs["kill r5"]
    assert (grave.dark_aps, grave.outage_s, grave.floor_back_s, grave.relays_changed) == (3, 0.94, 1.04, 2)
    assert (leaf.dark_aps, leaf.outage_s, leaf.floor_back_s, leaf.relays_changed) == (1, 0, 0, 0)


def test_two_failures_in_one_frame_are_not_both_charged(stage):
    stage.event(700, "kill", relays=["r3"])
    stage.event(700, "kill", relays=["r5"])
    assert costs(stage) == {"kill r3": (1, 9), "kill r5": (1, 9)}


def test_a_later_failure_takes_over_when_the_first_is_mended(stage):
    stage.event(600, "cut", links=[["r1", "r2"]])
    stage.event(700, "cut", links=[["r2", "r3"]])
    stage.event(1000, "mend", links=[["r1", "r2"]])
    stage.serve([2], (600, 0), (1104, 2))
    stage.serve([3], (600, 0))
    assert costs(stage) == {"cut r1 to r2": (2, 5.04 + 4), "cut r2 to r3": (1, 6)}


def test_a_floor_that_another_failure_has_brought_down_is_not_held(ring):
    ring.event(600, "kill", relays=["r1"])
    ring.event(700, "pause", relays=["r4"])
    ring.event(705, "resume", relays=["r4"])
    ring.serve([3], (600, 0), (804, 2))
    ring.serve([4, 5], (700, 0), (904, 2))
    assert [repair.floor_back_s for repair in audited(ring).repairs] == [2.04, 2.04]


def test_no_failures_outage_is_longer_than_the_runs_longest(ring):
    ring.served.remove((5, 3, 2))
    ring.event(150, "loss", rate=0.1)
    report = audited(ring)
    assert report.failures[0].outage_s == report.longest_outage_s == 15


def test_the_floor_is_never_just_held_while_some_are_dark(stage):
    stage.event(700, "kill", relays=["r3"])
    assert audited(stage).repairs[0].floor_words == "held for the rest"


def test_darkness_that_no_relay_or_link_failure_caused_has_its_own_line(stage):
    stage.event(200, "loss", rate=0.1, links=[["r2", "r3"]])
    stage.event(1200, "kill", controllers=[0])
    stage.serve([3], (900, 0), (1004, 2))
    stage.serve([5], (900, 0), (1004, 2), (1300, 0), (1404, 2))
    report = audited(stage)
    assert [(f.failure, f.dark_ap_s) for f in report.other_failures] == [
        ("loss of 10% on r2 to r3", 1.04),
        ("kill controller 0", 1.04),
    ]
    assert (report.repairs, report.dark_ap_s_without_failure) == ([], 1.04)
    assert "1.04 of them with no failure to blame" in dict(report.figures())["Dark time"]


class TestOnlyPlansThatRanCount:
    @staticmethod
    def repaired(ring):
        """Each odd epoch has a rescue plan as its twin."""
        ring.version = 3
        ring.event(700, "cut", links=[["r1", "r2"]])
        ring.commit(820, revised(FIRST_PLAN, 3, r2={"parent": 0}))
        ring.commits = sorted(
            ring.commits + [(frame, revised(RESCUE, plan.epoch + 1)) for frame, plan in ring.commits],
            key=lambda commit: commit[1].epoch,
        )
        return ring

    def test_a_rescue_that_only_stands_by_changes_no_row(self, ring):
        report = audited(self.repaired(ring))
        assert (report.epochs, report.epochs_run, report.repairs[0].relays_changed) == (4, 2, 1)

    def test_one_that_runs_changes_them_all_though_it_was_committed_long_before(self, ring):
        self.repaired(ring).starts[750] = revised(RESCUE, 2)
        ring.serve([1, 2, 3, 5], (750, 1), (904, 2))
        [repair] = audited(ring).repairs
        assert (repair.relays_changed, repair.bystanders, repair.floor_back_s) == (4, 2, 2.04)

    def test_an_old_failure_on_the_rescues_tree_is_not_charged_with_the_rescue(self, ring):
        ring.event(200, "cut", links=[["r1", "r2"]])
        ring.commit(220, revised(FIRST_PLAN, 3, r2={"parent": 0}))
        ring.event(1400, "kill", relays=["r5"])
        ring.commit(1400, revised(RESCUE, 4))
        ring.serve([1, 2, 3], (1450, 1))
        assert [(r.bystanders, r.floor_back_s) for r in audited(ring).repairs] == [(0, 0), (3, None)]

    def test_a_plan_committed_before_the_failure_is_not_for_it(self, ring):
        ring.commit(690, revised(FIRST_PLAN, 2, r4={"slots": ((5,), (15,))}))
        ring.event(700, "cut", links=[["r1", "r2"]])
        assert audited(ring).repairs[0].relays_changed == 0

    def test_a_rescue_is_not_presumed_to_have_run_where_the_air_was_not_recorded(self, ring):
        (self.repaired(ring).play().write() / "trimmed-before-frame-1200").touch()
        audit = examine(ring.directory)
        assert [epoch for _, epoch in audit.running] == [1, 3]


def test_a_break_just_after_a_short_failure_is_not_charged_to_one_that_had_yet_to_come(stage):
    """Y7."""
    stage.event(700, "cut", links=[["r2", "r3"]])
    stage.event(720, "mend", links=[["r2", "r3"]])
    stage.event(760, "cut", links=[["r1", "r2"]])
    stage.event(790, "mend", links=[["r1", "r2"]])
    blame = examine(stage.play().write())._blame
    assert [blame.for_loss(3, 1, start, 804) for start in (730, 749, 750)] == [0, 0, 2]


@pytest.mark.parametrize(
    "event",
    [
        {"do": "loss", "rate": 0.34, "links": [["r2", "r3"]]},
        {"do": "kill", "controllers": [0]},
        {"do": "kill", "relays": ["r5"]},
        {"do": "cut", "links": [["r4", "r5"]]},
    ],
)
def test_w79_relays_that_the_mesh_joins_to_no_gateway_are_no_events_doing(stage, event):
    sites = (structs.replace(site, gateway=site.id == "r0") for site in stage.mesh.relays)
    stage.mesh, stage.served = replace(stage.mesh, relays=tuple(sites)), stage.served[:4]
    stage.event(100, **event)
    assert stage.play().audit().dark_ap_s_without_failure == 15


def test_dense_weather_is_judged_in_few_steps_and_a_failure_in_it_is_still_found(stage):
    for frame in range(100, 1500):
        stage.event(frame, "loss", rate=0.01 + frame % 7 / 100, links=[["r4", "r5"]])
    stage.event(700, "loss", rate=0.9, links=[["r1", "r2"]])
    stage.event(710, "loss", rate=0.95, links=[["r1", "r2"]])
    stage.serve([2, 3], (704, 0))
    audit = examine(stage.play().write())
    assert [(repair.frame, repair.dark_aps) for repair in audit.report.failures] == [(700, 2)]
    assert len(audit.history.situations) < 5 and len(audit._blame._moments) < 100


@pytest.mark.parametrize("killed", [0, 1], ids=["the active one", "the standby"])
def test_z1744_a_takeover_is_not_charged_to_weather_that_came_with_it(ring, killed):
    ring.event(690, "loss", links=[["r0", "r2"]], rate=0.3)
    ring.serve(range(6), (704, 0), (804, 2))
    record = ring.play().write()
    info = json.loads((record / "run.json").read_text())
    (record / "run.json").write_text(json.dumps(info | {"head_ends": 2}))
    with (record / "events.jsonl").open("a") as events:
        print(json.dumps({"frame": 700, "do": "kill", "head_ends": [killed]}), file=events)
    report = examine(record).report
    dark = [failure.dark_aps for failure in (*report.head_end_failures, *report.repairs)]
    assert dark == ([report.access_points, 0] if killed == 0 else [0, report.access_points])
