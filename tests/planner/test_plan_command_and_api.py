import json
from pathlib import Path

import pytest

from lanterncast import api
from lanterncast.cli.main import main

OLD_TOWN = Path(__file__).parents[2] / "benchmarks" / "cities" / "old-town.json"
QUICK = ["--steps", "20", "--bound-seconds", "0"]


def test_plan_writes_the_plan_that_it_reports(tmp_path, capsys):
    assert main(["plan", str(OLD_TOWN), "--out", str(tmp_path / "plan.json"), "--json", *QUICK]) == 0
    report, mesh = json.loads(capsys.readouterr().out), api.load(OLD_TOWN)
    plan = api.load_plan(tmp_path / "plan.json", mesh)
    assert api.broken_rules(mesh, plan) == []
    assert list(api.score(mesh, plan).short) == report["short"]
    assert 4 == report["floor"] <= report["floor_bound"]


def test_plan_says_when_the_floor_is_proven_and_what_it_left_out(tmp_path, capsys):
    mesh = {
        "radio": {"slots": 4, "slot_bytes": 1290},
        "layers": [{"mbps": 1, "slots": 1}, {"mbps": 2, "slots": 1}],
        "relays": [{"id": name, "x": 0, "y": 0, "gateway": name == "a"} for name in "abcd"],
        "links": [["a", "b"], ["b", "c"]],
        "access_points": [{"id": name, "relay": name, "asks": 2} for name in "cd"],
    }
    (tmp_path / "mesh.json").write_text(json.dumps(mesh))
    assert main(["plan", str(tmp_path / "mesh.json"), "--out", str(tmp_path / "plan.json"), *QUICK]) == 0
    said = capsys.readouterr().out
    assert said.startswith("1 Mbps, proven best")
    assert "no path to a gateway: 1 relays and 1 access points" in said


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--out", "mesh.json"], "that is the mesh file"),
        (["--out", "missing/plan.json"], "not a file in an existing folder"),
        (["--out", "plan.json", "--seconds", "nan"], "--seconds must be"),
    ],
)
def test_plan_refuses_before_it_searches(tmp_path, monkeypatch, capsys, options, cause):
    monkeypatch.chdir(tmp_path)
    Path("mesh.json").write_bytes(OLD_TOWN.read_bytes())
    assert main(["plan", "mesh.json", *options]) == 2
    assert cause in capsys.readouterr().err
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [OLD_TOWN.read_bytes()]


def test_a_researcher_kills_a_trunk_sender_and_repairs_the_plan(tmp_path):
    mesh = api.load(OLD_TOWN)
    plan = api.plan(mesh, steps=20)
    trunk = next(row.parent for row in plan.rows if row.parent not in (None, *mesh.gateways))
    failed = api.conditions(mesh, dead_relays=[mesh.relays[trunk].id], asks={"ap0": 1}, viewers={"ap1": 9})
    assert (failed.asks[0], failed.viewers[1]) == (1, 9)
    assert api.score(mesh, plan, failed).floor == 0
    repaired = api.repair(mesh, plan, failed)
    assert api.score(mesh, repaired, failed).floor > 0
    api.save_plan(tmp_path / "plan.json", mesh, repaired)
    assert api.load_plan(tmp_path / "plan.json", mesh) == repaired


@pytest.mark.parametrize(
    "wrong",
    [
        {"dead_relays": ["nobody"]},
        {"cut_links": [("r0", "r0")]},
        {"asks": {"ap0": 6}},
        {"viewers": {"ap0": -1}},
    ],
)
def test_conditions_that_the_mesh_cannot_have_are_refused(wrong):
    with pytest.raises(api.UserError):
        api.conditions(api.load(OLD_TOWN), **wrong)
