"""Orders that a planted bug ignores or botches, while something else goes on that is no excuse."""

import dataclasses
from collections import defaultdict

import pytest

from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.obeying import Obeying
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.planner.drains import silenced
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.test_growth import add
from tests.simulation.test_maintenance import DIAMOND, clauses, document


@pytest.mark.parametrize(
    ("lossy", "rate", "slots", "breaches"),
    [
        pytest.param({"links": [["h", "i"]]}, 0.01, 34, {"guarantee-not-met"}, id="on another branch"),
        pytest.param({}, 0.02, 38, {"guarantee-not-met"}, id="everywhere"),
        pytest.param({}, 0.15, 38, {"guarantee-not-met"}, id="with just room for repairs"),
        pytest.param({}, 0.15, 32, set(), id="with no room for repairs"),
    ],
)
def test_m7_a_changing_loss_hides_no_ignored_guarantee(tmp_path, monkeypatch, lossy, rate, slots, breaches):
    monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    mesh = sketch("gacd", "gbc", "gef", "ghi", "gjk", asks=4, radio=Radio(slots=slots))
    with running(mesh, tmp_path, clean=False, reserve=False) as city:
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        for change in range(4):
            city.do("loss", rate=rate + change / 1000, **lossy)
            city.wait(2.5)
    assert set(city.report.breach_counts) == breaches and city.report.guarantees[0].short_s == 10
    assert sum(each.ap_s for each in city.report.not_judged) == (0 if breaches else 10)


def test_m7_a_guarantee_that_does_not_fit_hides_no_other(tmp_path):
    mesh = sketch("gacd", "ge", asks=4, radio=Radio(slots=22))
    parents = enumerate((None, 0, 1, 2, 0))
    base = Plan(
        1, 5, tuple(Row(parent, ((relay,),) * (relay < 3), ((relay, 21),)) for relay, parent in parents)
    )
    with running(mesh, tmp_path, clean=False, first_plan=base, keep_plan=True) as city:
        for point in ("at-d", "at-e"):
            city.do("guarantee", ap=point, least_mbps=3.6)
        city.wait(10)
    assert [breach.what.split()[2] for breach in city.report.breaches] == ["at-e"]


def test_m7_nor_does_a_link_that_stays_unusable(tmp_path, monkeypatch):
    monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    mesh = sketch("gacd", "gbc", "gef", "ghi", "gjk", "fx", asks=4, radio=Radio(slots=34))
    with running(mesh, tmp_path, clean=False, reserve=False) as city:
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        city.do("loss", rate=0.9, links=[["f", "x"]])
        city.wait(18)
    assert city.report.breach_counts == {"guarantee-not-met": 1}


@pytest.mark.parametrize(
    ("has_planner", "slots", "breaches"),
    [(True, 120, set()), (False, 120, {"dark-behind-a-weak-link"}), (False, 5, set())],
)
def test_w282_the_base_layer_is_owed_behind_a_weak_link_if_it_fits(
    tmp_path, monkeypatch, has_planner, slots, breaches
):
    if not has_planner:
        monkeypatch.setattr("lanterncast.emulator.simulation.costs.JOB_S", defaultdict(lambda: (99, 0)))
    report = behind_a_weak_link(tmp_path, 0.5 if has_planner else 0.6, slots)
    assert set(report.breach_counts) == breaches
    assert (report.weak_base_share_min > 0.8) == has_planner
    assert has_planner or report.not_judged


def test_f283_a_link_that_is_only_just_weak_gets_slots_for_repairs(tmp_path):
    report = behind_a_weak_link(tmp_path, 0.6)
    assert not report.breaches
    assert report.weak_base_share_min > 0.8


def behind_a_weak_link(folder, rate, slots=120):
    mesh = sketch("gab", asks=1, radio=Radio(slots=slots))
    with running(dataclasses.replace(mesh, layers=mesh.layers[:1]), folder, clean=False) as city:
        city.do("loss", rate=rate, links=[["a", "b"]])
        city.wait(25)
    return city.report


def test_w100_a_rescue_stops_no_orders_clock(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    monkeypatch.setattr(Obeying, "hear", lambda *_: None)
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(2)
        city.do("drain", relays=["a"])  # A removed roof counts as drained only once that is stored.
        city.do("apply", mesh=document(DIAMOND, without="a"))
        city.wait(4)
    assert city.report.breach_counts.keys() == {"apply-not-in-force", "video-while-drained"}
    assert clauses(tmp_path) >= {"apply in-force-in-3-s", "drain sends-no-video"}


def test_a_loss_on_another_branch_hides_no_base_picture_that_a_drain_costs(tmp_path, monkeypatch):
    def only_silence(mesh, job, options):
        if not job.conditions.drained or job.ends_rescue:
            return jobs.run_job(mesh, job, options)
        return jobs.vet(mesh, job, silenced(mesh, job.plan, job.conditions.drained))

    monkeypatch.setattr("lanterncast.emulator.simulation.simulation.run_job", only_silence)
    mesh = dataclasses.replace(sketch("gacd", "gbc", "gef"), link_loss=(((5, 6), 0.05),))
    with running(mesh, tmp_path, clean=False, reserve=False, delay_s=0.5) as city:
        city.wait(5)
        city.do("drain", relays=[parent_of(city, "c")])
        city.wait(4)
    assert "order-cost-the-base" in city.report.breach_counts
    assert "drain costs-no-base-picture" in clauses(tmp_path)


def test_both_judges_catch_ignored_applies_that_follow_each_other_within_3_s(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    monkeypatch.setattr(Obeying, "hear", lambda *_: None)
    with running(DIAMOND, tmp_path, clean=False) as city:
        for ends in ("ac", "bc"):
            city.do("apply", mesh=document(DIAMOND, cut=[ends]))
            city.wait(2)
    assert city.report.breach_counts == {"apply-not-in-force": 1}
    assert "apply in-force-in-3-s" in clauses(tmp_path)


def test_the_outside_judge_compares_the_guarantees_of_an_applied_mesh(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    monkeypatch.setattr(Obeying, "hear", lambda *_: None)
    with running(DIAMOND, tmp_path, clean=False) as city:
        (file := document(DIAMOND))["access_points"][0]["least_mbps"] = 1.2
        city.do("apply", mesh=file)
        city.wait(3.1)
    assert "apply-not-in-force" in city.report.breach_counts
    assert "apply in-force-in-3-s" in clauses(tmp_path)


def test_the_outside_judge_takes_no_plan_of_a_mesh_that_needs_one_layer_for_a_rescue(tmp_path):
    with running(
        dataclasses.replace(sketch("gd"), access_points=DIAMOND.access_points[:1]), tmp_path
    ) as city:
        add(city, "gn")
        city.wait(1)
    assert not clauses(tmp_path)


def test_the_outside_judge_expects_no_loss_at_a_radio_that_has_yet_to_boot(tmp_path, monkeypatch):
    monkeypatch.setattr("lanterncast.emulator.simulation.costs.RELAY_START_S", 1)
    with running(sketch("ga"), tmp_path) as city:
        city.do("loss", rate=0.2)
        city.do("kill", relays=["a"])
        city.do("restart", relays=["a"])
        city.wait(0.1)
    assert not clauses(tmp_path)
