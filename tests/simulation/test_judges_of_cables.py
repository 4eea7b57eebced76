"""How both judges treat an `apply` that takes a roof's cable away."""

import json
from dataclasses import replace

import pytest

from lanterncast.tools.audit import run_audit
from tests.faults.test_order_client import with_roof
from tests.outside.verdict import judge_folder
from tests.simulation.stories import running, sketch, unaudited
from tests.simulation.test_maintenance import clauses, document
from tests.simulation.test_recabling import cable, cabled
from tests.simulation.test_rollouts import events

STREET = sketch("gabcd", gateways="gd")


def test_w931_a_starvation_that_begins_as_the_cable_is_pulled_counts_in_full(tmp_path):
    with unaudited(STREET, tmp_path, delay_s=5) as city:
        cable(city, "g")
        while cabled(city) != "g":
            city.step()
        city.do("loss", rate=0.99, links=[["c", "d"]])
        city.wait(3.1)
        city.do("loss", rate=0)
        city.wait(8)
    log = tmp_path / "events.jsonl"
    log.write_text(log.read_text().replace("0.99", "0.01"))  # So d counts as reachable.
    assert 3 < run_audit(tmp_path).longest_starvation_s < 3.5
    assert "4 starvation" in clauses(tmp_path)


def test_w2802_a_roof_may_mix_what_its_cable_brought_with_what_it_has_heard_since(tmp_path):
    """Its link to b is cut as the cable goes. It then owes b old packets, and c and d new ones."""
    with unaudited(sketch("gm", "mb", "mc", "md", gateways="gm", asks=2), tmp_path) as city:
        city.do("loss", rate=0.15, links=[["m", "c"], ["m", "d"]])
        for _ in range(2):
            city.do("cut", links=[["m", "b"]])
            city.wait(0.3)
            cable(city, "g")
            city.wait(1.2)
            city.do("mend", links=[["m", "b"]])
            city.wait(3.5)
            cable(city, "gm")
            city.wait(3)
    assert run_audit(tmp_path).verdicts[3] == "kept"


@pytest.mark.parametrize(
    ("of_frame", "after_frames", "is_late"), [(0, 290, False), (0, 301, True), (1, 290, True)]
)
def test_an_apply_that_is_not_in_force_in_3_s_must_be_refused_by_then(
    tmp_path, of_frame, after_frames, is_late
):
    with unaudited(STREET, tmp_path) as city:
        frame = city.frame
        city.wait(5)
    order = {"frame": frame, "do": "apply", "mesh": document(STREET.with_gateways([0]))}
    refusal = order | {"frame": frame + after_frames, "refused": "too slow", "taken_back": frame + of_frame}
    forge(tmp_path, order, refusal)
    assert run_audit(tmp_path).breach_counts == ({"apply-not-in-force": 1} if is_late else {})
    assert clauses(tmp_path) == {"apply taken-back-for-a-cause", *["apply in-force-in-3-s"] * is_late}


@pytest.mark.parametrize("has_cause", [False, True])
def test_w2784_an_apply_that_is_taken_back_needs_a_cause(tmp_path, has_cause):
    with unaudited(STREET, tmp_path) as city:
        frame = city.frame
        if has_cause:
            city.do("kill", controllers=["leader"])
        city.wait(6)
    order, refusal = taken_back(frame, STREET.with_gateways([0]))
    forge(
        tmp_path,
        *events(tmp_path),
        order,
        order | {"frame": refusal["frame"], "mesh": document(STREET)},
        refusal,
    )
    assert [each.clause for each in run_audit(tmp_path).not_judged] == ["apply-not-in-force"] * (
        not has_cause
    )
    assert clauses(tmp_path) == (set() if has_cause else {"apply taken-back-for-a-cause"})


def test_w901_an_apply_that_came_and_was_lost_is_not_excused_by_a_later_one(tmp_path):
    """The forged record lacks the order that put the cable back, and has another before the deadline."""
    with unaudited(STREET, tmp_path) as city:
        for mesh, seconds in (STREET.with_gateways([0]), 1.5), (STREET, 6):
            city.do("apply", mesh=document(mesh))
            city.wait(seconds)
    first, _ = events(tmp_path)
    later = document(replace(STREET.with_gateways([0]), access_points=STREET.access_points[:2]))
    forge(tmp_path, first, first | {"frame": first["frame"] + 290, "mesh": later})
    late = [each.frame for each in run_audit(tmp_path).breaches if each.clause == "apply-not-in-force"]
    assert first["frame"] + 300 in late
    assert any(
        f"frame {first['frame']} " in each[1]
        for each in judge_folder(tmp_path)[0]
        if "in-force" in each.clause
    )


def test_w901_a_later_move_that_never_came_excuses_no_earlier_one(tmp_path):
    with unaudited(STREET, tmp_path) as city:
        frame = city.frame
        city.wait(6)
    orders = (
        {"frame": frame + 50 * place, "do": "apply", "mesh": document(STREET.with_gateways([gateway]))}
        for place, gateway in enumerate((0, 4, 0))
    )
    forge(tmp_path, *orders)
    assert run_audit(tmp_path).breach_counts == {"apply-not-in-force": 3}
    assert [breach.clause for breach in judge_folder(tmp_path)[0]].count("apply in-force-in-3-s") >= 3


def test_a_roof_that_a_mesh_names_is_owed_video_though_run_json_leaves_it_out(tmp_path):
    with running(STREET, tmp_path) as city:
        city.do("apply", mesh=with_roof(document(STREET), "n", "b"))
        city.wait(6)
    info = json.loads((tmp_path / "run.json").read_text())
    info["mesh_sizes"] = [[epoch, 5, 4] for epoch, *_ in info["mesh_sizes"]]
    (tmp_path / "run.json").write_text(json.dumps(info))
    assert info["mesh_sizes"] and run_audit(tmp_path) == city.report


def forge(folder, *lines):
    (folder / "events.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def taken_back(frame, mesh):
    order = {"frame": frame, "do": "apply", "mesh": document(mesh)}
    return order, order | {"frame": frame + 290, "refused": "too slow", "taken_back": frame}


@pytest.mark.parametrize("says_so", [False, True])
def test_a_refused_apply_must_not_stay_in_force(tmp_path, says_so):
    with unaudited(STREET, tmp_path) as city:
        order, refusal = taken_back(city.frame, STREET.with_gateways([0]))
        cable(city, "g")
        city.wait(7)
    forge(tmp_path, order, *[order | {"frame": refusal["frame"]}] * says_so, refusal)
    assert run_audit(tmp_path).breach_counts == {"apply-not-in-force": 1}
    assert clauses(tmp_path) == {"apply in-force-in-3-s", "apply taken-back-for-a-cause"}


def test_an_access_point_that_a_refused_apply_removes_is_owed_video_meanwhile(tmp_path):
    with unaudited(STREET, tmp_path) as city:
        frame = city.frame
        city.do("loss", rate=0.99, links=[["a", "b"], ["b", "c"]])
        city.wait(4.5)
        city.do("loss", rate=0)
        city.wait(6)
    order, refusal = taken_back(frame, replace(STREET, access_points=STREET.access_points[:2]))
    forge(tmp_path, order, {"frame": frame + 290, "do": "apply", "mesh": document(STREET)}, refusal)
    assert "starvation" in run_audit(tmp_path).breach_counts and "4 starvation" in clauses(tmp_path)
    assert "report longest_starvation_s" not in clauses(tmp_path)
