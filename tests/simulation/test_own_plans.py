"""`simulate` with a researcher's scheduler, or with a plan that is to be kept."""

import json
import shutil
import sys
from pathlib import Path

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh_file import mesh_json
from tests.planner.test_own_scheduler import EXAMPLE, first_fit
from tests.simulation.stories import sketch

RING = sketch("gabc", "gxyzc")


@pytest.fixture
def simulate(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.path", list(sys.path))
    Path("mesh.json").write_bytes(mesh_json(RING))
    Path("night.jsonl").write_text('{"seconds": 6}\n{"at": 1, "do": "cut", "links": [["g", "a"]]}')

    def run(*options):
        code = main(
            ["simulate", "mesh.json", "--scenario", "night.jsonl", "--out", "record", "--json", *options]
        )
        return code, json.loads(capsys.readouterr().out)

    return run


def test_a_scheduler_makes_the_first_plan_and_the_one_after_a_failure(simulate):
    shutil.copy(EXAMPLE, "mine.py")
    assert simulate("--method", "mine:first_fit")[0] == 0
    *_, last, _rescue = sorted(Path("record/epochs").iterdir(), key=lambda path: int(path.stem))
    cut = api.conditions(RING, cut_links=[("g", "a")])
    assert api.load_plan("record/epochs/1.json", RING) == api.plan(RING, method=first_fit)
    assert api.load_plan(last, RING).rows == api.plan(RING, cut, method=first_fit).rows


def test_a_rule_that_is_broken_only_after_a_failure_ends_the_run_by_name(simulate):
    spoils = "def late(mesh, now, blank):\n    return first_fit(mesh, now, blank) if not now.down_links else "
    Path("mine.py").write_text(f"{EXAMPLE.read_text()}\n{spoils}api.Plan(1, 99, blank.rows)\n")
    code, said = simulate("--method", "mine:late")
    assert code == 1 and "breaks a rule: cycle_frames is 99" in said["error"]


def test_a_kept_plan_is_neither_improved_nor_repaired_nor_rescued(simulate):
    plan = api.plan(RING, method=first_fit)
    meagre = structs.replace(plan, rows=tuple(structs.replace(row, slots=row.slots[:1]) for row in plan.rows))
    api.save_plan("plan.json", RING, meagre)
    code, report = simulate("--plan", "plan.json", "--keep-plan")
    assert [path.name for path in Path("record/epochs").iterdir()] == ["1.json"]
    assert api.load_plan("record/epochs/1.json", RING) == meagre
    assert code == 1 and {each["ap"] for each in report["dark"]} == {"at-a", "at-b", "at-c"}
