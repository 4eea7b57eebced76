"""What each release wrote, in the folder of its name, means the same today.

7de563e is a commit after 0.3.0 that still bore that number, db982211 is the last of 0.4.0, and 44872c2e is
0.5.0. Their records have an `apply` and a drain, and the last has a notice too.
The plan's figures are the output of its `plan --json`, and the record is from its `run`. A simulated record
is opened in tests/audit, and a cluster folder and a store folder in tests/cluster.
"""

import json
import re
import shutil
from pathlib import Path

import pytest
from msgspec import to_builtins

from lanterncast import api
from lanterncast.cli.main import main


def read(path):
    return json.loads(Path(path).read_text())


def within(then, now):
    """Whether all that was said then is still said, whatever has been added."""
    if isinstance(then, dict):
        return all(key in now and within(value, now[key]) for key, value in then.items())
    if isinstance(then, list):
        return len(then) == len(now) and all(map(within, then, now))
    return then == now


@pytest.fixture(autouse=True, params=["0.1.0", "0.2.0", "0.3.0", "7de563e", "db982211", "44872c2e"])
def in_a_copy(request, tmp_path, monkeypatch):
    monkeypatch.chdir(shutil.copytree(Path(__file__).with_name(request.param), tmp_path / "written"))


def test_its_plan_is_valid_scores_the_same_and_is_saved_whole():
    mesh = api.load("mesh.json")
    plan = api.load_plan("plan.json", mesh)
    api.save_plan("again.json", mesh, plan)
    then, now = read("plan-figures.json"), to_builtins(api.score(mesh, plan))

    assert api.broken_rules(mesh, plan) == []
    assert within(read("plan.json"), read("again.json"))
    then["mean_mbps"] = then.get("mean_sent_mbps", then["mean_mbps"])  # So 0.5.0's command calls it.
    for key in ("short", "viewers_short", "floor", "floor_mbps", "mean_mbps", "senders", "depth"):
        assert now[key] == pytest.approx(then[key], abs=0.001)


def test_its_plan_is_explained_and_exported():
    assert main(["explain", "mesh.json", "plan.json", "--no-gateway"]) == 0
    assert main(["export", "mesh.json", "plan.json", "--out", "again.geojson"]) == 0
    assert within(read("plan.geojson"), read("again.geojson"))


def test_a_city_runs_on_its_plan():
    Path("calm.jsonl").write_text('{"seconds": 2}')
    assert (
        main(["simulate", "mesh.json", "--plan", "plan.json", "--scenario", "calm.jsonl", "--out", "o"]) == 0
    )
    assert within(read("plan.json"), read("o/epochs/1.json"))


def test_its_record_of_a_run_gives_the_same_figures():
    then = read("record/report.json")
    Path("record/report.json").unlink()
    assert main(["audit", "record"]) == main(["report", "record"]) == 0
    assert then["repairs"] and within(then, read("record/report.json"))
    assert read("record/report.json")["delay_s"] == then.get("delay_s", 1)


def test_its_commands_keep_their_options(capsys):
    for command, options in read("options.json").items():
        with pytest.raises(SystemExit, match="0"):
            main([command, "--help"])
        usage, _, _ = capsys.readouterr().out.partition("\n\n")
        assert set(options) <= set(re.findall(r"--[a-z-]+", usage)), command
