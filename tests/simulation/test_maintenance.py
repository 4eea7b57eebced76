"""Drains and guarantees on the air, and both judges' checks of them."""

import dataclasses
import json
from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import AccessPoint, Radio
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.scenario import parse_scenario
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.obeying import Obeying
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.nodes.head_end.dispatch import Dispatch
from lanterncast.nodes.relay.steadiness import Steadiness
from lanterncast.nodes.relay.table_sync import TableSync
from lanterncast.planner.drains import silenced
from lanterncast.protocol.messages.cable import Advisory
from lanterncast.tools.audit import run_audit
from tests.outside.verdict import judge_folder
from tests.simulation.stories import parent_of, running, sketch

DIAMOND = sketch("gacd", "gbc")


def clauses(folder):
    return {breach.clause for breach in judge_folder(folder)[0]}


def test_a_drained_roof_is_switched_off_unnoticed_and_stays_drained_through_any_restart(tmp_path):
    with running(DIAMOND, tmp_path, reserve=False) as city:
        city.do("drain", relays=[roof := parent_of(city, "c")])
        city.wait(3.1)
        city.do("kill", relays=[roof])
        city.wait(6)
        city.do("restart", relays=[roof])
        city.do("kill", controllers=["all"])
        city.do("restart", controllers=["all"])
        city.wait(4)
        assert city.plan.drained == {DIAMOND.relay_index[roof]} and not city.dark()
    [drain], report = city.report.maintenance, city.report
    assert (drain.relay, drain.stranded_aps) == (roof, 0) and drain.safe_after_s < 1
    assert [point.ap for point in report.dark] == [f"at-{roof}"] and not report.repairs
    assert report.dark_ap_s_by_reason["maintenance"] == 6
    assert not clauses(tmp_path)


def test_those_with_no_other_path_are_dark_for_maintenance_until_the_undrain(tmp_path):
    roof = "c"
    with running(DIAMOND, tmp_path) as city:
        city.do("drain", relays=[roof])
        city.wait(8)
        assert city.layers(DIAMOND.relay_index[roof]) >= 3 and not city.layers(DIAMOND.relay_index["d"])
        assert not city.rescues
        city.do("undrain", relays=["all"])
        city.wait(4)
        assert not city.dark()
    assert city.report.maintenance[0].stranded_aps == 1


def test_a_drained_relay_asks_no_neighbour_behind_it_for_repairs(tmp_path):
    mesh = dataclasses.replace(sketch("gaxbz", "gkb"), link_loss=(((1, 2), 0.1),))
    with running(mesh, tmp_path) as city:
        city.do("drain", relays=["x"])
        city.wait(3)
        city.do("kill", relays=["k"])
        city.wait(10)
        assert city.layers(mesh.relay_index["x"]) >= 3
    assert city.report.longest_outage_s == 0


def test_an_undrain_calls_for_no_rescue(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        for verb in ("drain", "undrain"):
            city.do(verb, relays=["g"])
            city.wait(6)
        assert not city.rescues and not city.dark()


def test_a_drained_relay_stays_out_of_the_rescue(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("drain", relays=["a"])
        city.wait(3.1)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
        assert city.rescues and not city.dark()


@pytest.mark.parametrize("controllers", [[], ["all"]], ids=["led", "no-majority"])
@pytest.mark.parametrize("fault, remedy", [("kill", "restart"), ("pause", "resume")])
def test_a_relay_that_missed_its_drain_sends_no_video_in_a_rescue(
    tmp_path, monkeypatch, controllers, fault, remedy
):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(sketch("gacde", "gbc", "cfh"), tmp_path) as city:
        city.do(fault, relays=["d", "f"])
        city.do("drain", relays=["d"])
        city.wait(3.1)
        city.do("kill", relays=[*"abce"], head_end=True, controllers=controllers)
        city.do("restart", head_end=True)
        city.wait(2)
        monkeypatch.setattr(TableSync, "hear_chunk", lambda *_: None)  # Stamps alone must do.
        city.do(remedy, relays=["d", "f"])
        city.do("restart", relays=["all"])
        city.wait(4)
        assert city.rescuing and not city.dark()
    assert clauses(tmp_path) <= {"rescue is-lifted"}  # This story keeps it running.


def test_an_undrain_does_not_wait_for_the_end_of_a_long_rescue(tmp_path, monkeypatch):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path) as city:
        city.do("drain", relays=["c"])
        city.wait(1)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(2)
        assert city.rescuing
        city.do("undrain", relays=["c"])
        city.wait(3)
        assert not city.dark()


def test_an_order_given_with_no_majority_is_carried_out_when_there_is_one(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", controllers=["all"])
        city.do("drain", relays=["a"])
        city.wait(4)
        assert not city.plan.drained
        city.do("restart", controllers=[0, 1])
        city.wait(4)
        assert city.plan.drained == {1}


def test_a_guarantee_is_met_at_the_cost_of_others_and_outlives_a_failure(tmp_path):
    mesh = sketch("gacd", "gbc", "gef", "ghi", asks=4, radio=Radio(slots=30))
    with running(mesh, tmp_path, reserve=False) as city:
        assert city.plan.ladder or city.layers(mesh.relay_index["d"]) < 4
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        city.wait(2)
        city.do("kill", relays=[parent_of(city, "c")], controllers=["leader"])
        city.wait(9)
        assert not city.plan.ladder and city.layers(mesh.relay_index["d"]) == 4
    [guarantee] = city.report.guarantees
    assert guarantee.owed_s == 11 and 0 < guarantee.short_s < 7


def test_guarantees_in_quick_succession_leave_layers_steady(tmp_path):
    with running(sketch("gacd", "gef", "ghi", asks=4, radio=Radio(slots=30)), tmp_path, delay_s=0.5) as city:
        for mbps in (3.6, 0) * 3:
            city.do("guarantee", ap="at-d", least_mbps=mbps)
            city.wait(2)


def test_drains_in_quick_succession_leave_layers_steady_and_the_layer_comes_back(tmp_path):
    """The way round `a` is too crowded for the top layer."""
    mesh = sketch("gad", "gbcefd", asks=4, radio=Radio(slots=26, interference_m=1e5))
    mesh = dataclasses.replace(mesh, access_points=mesh.access_points[2:3])
    with running(mesh, tmp_path, delay_s=0.5, reserve=False) as city:
        seen = []
        for verb in ("drain", "undrain") * 3:
            city.do(verb, relays=["a"])
            city.wait(3)
            seen.append(city.layers(mesh.relay_index["d"]))
        assert seen[:3] == [3, 4, 3]
        city.wait(52)
        assert city.layers(mesh.relay_index["d"]) == 4


@pytest.mark.parametrize("slots, breaches", [(34, {"guarantee-not-met"}), (24, set())])
def test_the_audit_fails_a_guarantee_that_is_ignored_though_it_fits(tmp_path, monkeypatch, slots, breaches):
    monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    mesh = sketch("gacd", "gbc", "gef", "ghi", asks=4, radio=Radio(slots=slots))
    with running(mesh, tmp_path, clean=False, reserve=False) as city:
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        city.wait(15)
    assert set(city.report.breach_counts) == breaches and city.report.guarantees[0].short_s == 15


@pytest.mark.parametrize("before, after, breaches", [(0, 3.6, {"guarantee-not-met"}), (3.6, 0, set())])
def test_the_audit_follows_a_guarantee_that_an_apply_changes(tmp_path, monkeypatch, before, after, breaches):
    def with_least(mbps):
        mesh = sketch("gacd", "gbc", "gef", "ghi", asks=4, radio=Radio(slots=34))
        points = (replace(point, least_mbps=mbps * (point.id == "at-d")) for point in mesh.access_points)
        return dataclasses.replace(mesh, access_points=tuple(points))

    if breaches:
        monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    with running(with_least(before), tmp_path, clean=False, reserve=False) as city:
        city.do("apply", mesh=json.loads(mesh_json(with_least(after))))
        city.wait(15)
    assert set(city.report.breach_counts) == breaches


def test_m1_orders_that_each_take_one_more_layer_leave_at_most_four_changes():
    steadiness, served = Steadiness(Radio(), 2.5), []
    steadiness.advisory = Advisory(is_ordered=True)
    for order, offered in enumerate([5, 4, 5, 4, 3, 2]):
        steadiness.follow(500 * order, offered, 5)
        served.append(min(offered, steadiness.most))
    assert sum(before != after for before, after in pairwise(served)) <= 4


def test_both_judges_catch_a_drained_relay_that_sends_video(tmp_path, monkeypatch):
    monkeypatch.setattr(Obeying, "hear", lambda *_: None)
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("drain", relays=[parent_of(city, "c")])
        city.wait(3.1)
    assert set(city.report.breach_counts) == {"video-while-drained"}
    assert city.report.maintenance[0].safe_after_s is None
    assert "drain sends-no-video" in clauses(tmp_path)


def test_both_judges_catch_it_in_a_rescue_that_soon_follows_the_drain(tmp_path, monkeypatch):
    monkeypatch.setattr(Dispatch, "note", unmarked(Dispatch.note))
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("drain", relays=["a"])
        city.wait(1)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
    assert set(city.report.breach_counts) == {"video-while-drained"}
    assert "drain sends-no-video" in clauses(tmp_path)


def unmarked(note):
    return lambda dispatch, plan, *rest: note(
        dispatch, replace(plan, rows=tuple(replace(row, drained=False) for row in plan.rows)), *rest
    )


def test_both_judges_catch_a_drain_that_costs_somebody_with_another_path_the_base(tmp_path, monkeypatch):
    def only_silence(mesh, job, options):
        """Those below it are left to the rescue."""
        if not job.conditions.drained or job.ends_rescue:
            return jobs.run_job(mesh, job, options)
        return jobs.vet(mesh, job, silenced(mesh, job.plan, job.conditions.drained))

    monkeypatch.setattr("lanterncast.emulator.simulation.simulation.run_job", only_silence)
    with running(DIAMOND, tmp_path, clean=False, reserve=False, delay_s=0.5) as city:
        city.do("drain", relays=[parent_of(city, "c")])
        city.wait(4)
    assert "order-cost-the-base" in city.report.breach_counts and city.report.verdicts[4] == "kept"
    assert "drain costs-no-base-picture" in clauses(tmp_path)


def document(mesh, *, without=(), cut=(), points=()):
    """Its file, less some relays and links, and with these access points added or moved."""
    file, put = (
        json.loads(mesh_json(mesh)),
        {name: {"id": name, "relay": at, "asks": 4} for name, at in points},
    )
    kept = {point["id"]: point for point in file["access_points"] if point["relay"] not in without}
    return file | {
        "relays": [site for site in reversed(file["relays"]) if site["id"] not in without],
        "links": [
            ends for ends in file["links"] if "".join(sorted(ends)) not in cut and not {*ends} & {*without}
        ],
        "access_points": list((kept | put).values()),
    }


def test_apply_takes_down_and_brings_back_roofs_and_links_at_no_cost_to_others(tmp_path):
    mesh = sketch("gacd", "gbc", "gec")
    with running(mesh, tmp_path, reserve=False) as city:
        roof = parent_of(city, "c")
        city.do("apply", mesh=document(mesh, without=roof))
        city.wait(2)
        cut = "".join(sorted("c" + parent_of(city, "c")))
        city.do("apply", mesh=document(mesh, without=roof, cut=[cut]))
        city.wait(4)
        assert not city.do("restart", relays=["all"]).relays and not city.do("mend", links=["all"]).links
        assert city.world.down_relays() == {mesh.relay_index[roof]} and len(city.world.cut) == 1
        city.do("apply", mesh=document(mesh))
        city.wait(4)
        assert not (city.dark() or city.world.cut or city.plan.drained or city.rescues)
    assert {point.ap for point in city.report.dark} <= {f"at-{roof}"} and not city.report.repairs
    assert city.report.dark_ap_s < 3
    meshes = [load_mesh(path) for path in sorted(tmp_path.glob("meshes/*"), key=lambda path: int(path.stem))]
    assert [len(each.links) for each in meshes] == [5, 4, 7]
    assert not clauses(tmp_path)


def test_apply_adds_and_moves_access_points_and_their_viewers_follow(tmp_path):
    mesh = dataclasses.replace(DIAMOND, access_points=(AccessPoint("stage", 1, 1), AccessPoint("gone", 4, 2)))
    with running(mesh, tmp_path, reserve=False) as city:
        city.do("viewers", ap="stage", counts=[0, 0, 5])
        new = document(mesh, points=[("stage", "c"), ("tent", "d")])
        city.do("apply", mesh=new | {"access_points": new["access_points"][::2]})
        city.do("viewers", ap="tent", counts=[0, 2])
        city.do("kill", controllers=["leader"])
        city.wait(5)
        leader = city.controllers[city.controllers.leader]
        assert leader.beliefs.asks == (3, 2) and city.layers(2) >= 3 and city.layers(3) >= 2
        city.do("kill", relays=["b", "d"])
        city.wait(2)
    assert [(point.ap, point.dark_s) for point in city.report.dark] == [("tent", 2)]
    assert list(load_mesh(tmp_path / "mesh.json").access_point_index) == ["stage", "gone", "tent"]
    assert not clauses(tmp_path)
    next(tmp_path.glob("meshes/*")).unlink()  # As if it had never been stored.
    info = json.loads((tmp_path / "run.json").read_text())
    (tmp_path / "run.json").write_text(json.dumps(info | {"mesh_epochs": []}))
    assert set(run_audit(tmp_path).breach_counts) == {"apply-not-in-force"}
    assert "apply in-force-in-3-s" in clauses(tmp_path)


def test_what_apply_cannot_do_is_refused_whole_and_by_name(tmp_path):
    grown = document(sketch("gacd", "gbc", "de"), points=[("tent", "a")])
    grown["relays"] = [site | {"y": 10} if site["id"] == "d" else site for site in grown["relays"]]
    lines = [
        {"seconds": 1},
        {"at": 0, "do": "apply", "mesh": grown},
        {"at": 0, "do": "cut", "links": [["d", "e"]]},
    ]
    with running(DIAMOND, tmp_path) as city:
        for event in parse_scenario("\n".join(map(json.dumps, lines)), DIAMOND).events:
            city.perform(event)
        city.do("kill", controllers=["all"])
        city.do("apply", mesh=document(DIAMOND, without="a"))
        assert city.world.mesh is DIAMOND and not city.world.cut
    roof, link, _, alone = (
        json.loads(line).get("refused") for line in (tmp_path / "events.jsonl").read_text().splitlines()
    )
    assert "change the place of d" in roof and "no link" in link and "majority" in alone
    assert not clauses(tmp_path)
