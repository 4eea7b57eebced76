import json
import os
import subprocess
import sys

import pytest
from msgspec import structs

from lanterncast.cli.main import main
from lanterncast.emulator.simulation.backhaul import with_backhaul
from lanterncast.emulator.simulation.maintenance import with_maintenance
from lanterncast.emulator.simulation.notices import with_notices
from lanterncast.emulator.simulation.random_runs import draw_run
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import plan_json
from lanterncast.model.scenario import FIELDS, parse_scenario, scenario_jsonl
from lanterncast.nodes.relay.relay import Relay
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city

CITY = generate_city(14, seed=3)
SCENARIO = """{"seconds": 3, "seed": 5}
{"at": 0.2, "do": "loss", "rate": 0.01}
{"at": 0.3, "do": "viewers", "ap": "ap1", "counts": [0, 0, 0, 0, 2]}
{"at": 0.5, "do": "kill", "relays": ["busiest"], "controllers": ["leader"]}
{"at": 1.5, "do": "restart", "relays": ["all"], "controllers": ["all"], "disk": "empty"}
"""


@pytest.fixture
def simulate(tmp_path):
    (tmp_path / "city.json").write_bytes(mesh_json(CITY))
    (tmp_path / "faults.jsonl").write_text(SCENARIO)
    return ["simulate", str(tmp_path / "city.json"), "--scenario", str(tmp_path / "faults.jsonl"), "--out"]


def files_in(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_the_same_seed_gives_the_same_record_byte_for_byte(simulate, tmp_path):
    assert main([*simulate, str(tmp_path / "here")]) == 0
    elsewhere = [sys.executable, "-m", "lanterncast", *simulate, str(tmp_path / "elsewhere")]
    subprocess.run(elsewhere, check=True, capture_output=True, env=os.environ | {"PYTHONHASHSEED": "77"})
    assert main([*simulate, str(tmp_path / "other"), "--seed", "6"]) == 0
    assert files_in(tmp_path / "here") == files_in(tmp_path / "elsewhere")
    assert files_in(tmp_path / "here" / "lost") != files_in(tmp_path / "other" / "lost")


def test_it_starts_from_the_plan_that_it_is_given(simulate, tmp_path):
    plan = tmp_path / "plan.json"
    plan.write_bytes(plan_json(find_plan(CITY, method="shortest-path"), CITY))
    assert main([*simulate, str(tmp_path / "record"), "--plan", str(plan)]) == 0
    first = json.loads((tmp_path / "record" / "epochs" / "1.json").read_text())
    assert first["relays"] == json.loads(plan.read_text())["relays"]


def test_w13_it_says_when_the_plan_that_it_was_given_was_replaced(simulate, tmp_path, capsys):
    (plan := tmp_path / "plan.json").write_bytes(plan_json(find_plan(CITY, method="shortest-path"), CITY))
    assert main([*simulate, str(tmp_path / "record"), "--plan", str(plan)]) == 0
    assert (tmp_path / "record" / "epochs" / "3.json").exists()
    assert "plan.json was only the first plan" in capsys.readouterr().err


def test_w13_whole_layers_refuses_a_plan_that_thins_one(simulate, tmp_path, capsys):
    thinned = structs.replace(find_plan(CITY, method="shortest-path"), ladder=(*CITY.whole_ladder[:-1], 1))
    (plan := tmp_path / "plan.json").write_bytes(plan_json(thinned, CITY))
    assert main([*simulate, str(tmp_path / "record"), "--plan", str(plan), "--whole-layers"]) == 2
    assert "thins a layer" in capsys.readouterr().err


def test_a_plan_that_breaks_a_rule_is_refused_before_anything_is_written(simulate, tmp_path, capsys):
    (tmp_path / "plan.json").write_text('{"cycle_frames": 4, "relays": {}}')
    assert main([*simulate, str(tmp_path / "record"), "--plan", str(tmp_path / "plan.json")]) == 2
    assert "no control turn" in capsys.readouterr().err
    assert not (tmp_path / "record").exists()


def test_a_record_is_never_overwritten(simulate, tmp_path, capsys):
    assert main([*simulate, str(tmp_path)]) == 2
    assert "never overwritten" in capsys.readouterr().err


@pytest.mark.parametrize("seed", range(2, 14))
def test_a_quick_swarm_keeps_every_promise(seed):
    outcome = run_seed(seed, most_relays=16)
    assert not outcome.unplannable
    assert outcome.problems == ()


def test_a_swarm_in_which_only_a_bare_majority_returns_is_clean(capsys):
    assert main(["swarm", "--seed", "1", "--runs", "2", "--relays", "4", "--workers", "2", "--json"]) == 0
    summary = json.loads(capsys.readouterr().out)
    assert (summary["clean"], summary["failed"]) == (2, [])


def test_the_swarm_draws_valid_scenarios_with_every_kind_of_event():
    kinds = set()
    for seed in range(100):
        mesh, scenario, _ = draw_run(seed, most_relays=10, head_ends=1 + seed % 2)
        scenario = with_maintenance(mesh, scenario) if seed % 3 == 0 else scenario
        scenario = with_notices(mesh, scenario) if seed % 5 == 0 else scenario
        assert parse_scenario(scenario_jsonl(scenario).decode(), mesh) == scenario
        kinds |= {event.do for event in scenario.events} | {event.disk for event in scenario.events}
        mesh, scenario = with_backhaul(*draw_run(seed, most_relays=10)[:2])
        assert parse_scenario(scenario_jsonl(scenario).decode(), mesh) == scenario
        kinds |= {event.do for event in scenario.events} | {event.disk for event in scenario.events}
    assert kinds == {*FIELDS, "kept", "old", "empty"}


def test_the_swarm_names_the_seed_that_finds_a_planted_bug(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(Relay, "feed", lambda relay, feed: None)
    assert main(["swarm", "--seed", "3", "--relays", "4", "--out", str(tmp_path)]) == 1
    assert "seed 3: promise 4" in capsys.readouterr().out
