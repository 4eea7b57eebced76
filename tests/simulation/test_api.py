"""Generating and simulating from Python."""

import json
import runpy
from pathlib import Path

import pytest

from lanterncast import api
from lanterncast.cli.main import main

first_fit = runpy.run_path(str(Path(__file__).parents[2] / "examples" / "own_scheduler.py"))["first_fit"]
CITY = api.generate_city(10, seed=3)
SCENARIO = api.generate_scenario(CITY, "festival", seconds=2, seed=4)


def files_in(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def method_of(record):
    return json.loads((record / "run.json").read_text())["method"]


def test_it_leaves_the_record_that_the_command_does(tmp_path):
    api.save_mesh(mesh := tmp_path / "city.json", CITY)
    api.save_scenario(scenario := tmp_path / "night.jsonl", SCENARIO)
    options = ["--seed", "7", "--method", "shortest-path", "--delay", "1", "--out", str(tmp_path / "command")]
    main(["simulate", str(mesh), "--scenario", str(scenario), *options])
    again = api.load_scenario(scenario, CITY)
    report = api.simulate(CITY, again, tmp_path / "api", seed=7, method="shortest-path", delay_s=1)
    assert files_in(tmp_path / "api") == files_in(tmp_path / "command")
    assert report.all_kept and report.delay_s == 1 and method_of(tmp_path / "api") == "shortest-path"


def test_a_function_can_be_the_method_and_the_record_names_it(tmp_path):
    api.simulate(CITY, SCENARIO, tmp_path, method=first_fit)
    assert api.load_plan(tmp_path / "epochs" / "1.json", CITY) == api.plan(CITY, method=first_fit)
    assert method_of(tmp_path) == "first_fit"


def test_without_a_folder_nothing_is_left(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    report = api.simulate(CITY, api.Scenario(1), plan=api.plan(CITY, steps=5), keep_plan=True)
    assert report.epochs == 1 and report.viewer_hours == 0 and not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("scenario", "options", "words"),
    [
        ("night.jsonl", {}, "a scenario is needed"),
        (api.Scenario(-1), {}, "seconds"),
        (api.Scenario(1, events=(api.Event(0, "kill", relays=("nobody",)),)), {}, "'nobody' is not in mesh"),
        (SCENARIO, {"method": "best"}, "is none of"),
        (SCENARIO, {"seed": -1}, "seed"),
        (SCENARIO, {"seed": 1.5}, "seed"),
        (SCENARIO, {"delay_s": 0.1}, "delay_s"),
        (SCENARIO, {"plan": "plan.json"}, "a plan is needed"),
    ],
)
def test_bad_input_is_refused_before_a_record_is_begun(tmp_path, scenario, options, words):
    with pytest.raises(api.UserError, match=words):
        api.simulate(CITY, scenario, tmp_path / "record", **options)
    assert not (tmp_path / "record").exists()
