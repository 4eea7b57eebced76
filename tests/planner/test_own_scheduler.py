"""A researcher's scheduler or utility, through the API and `plan`."""

import json
import math
import runpy
import shutil
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.score import received_layers
from lanterncast.planner.utility import total_utility
from lanterncast.tools.maps.generate import generate_city

EXAMPLE = Path(__file__).parents[2] / "examples" / "own_scheduler.py"
first_fit = runpy.run_path(str(EXAMPLE))["first_fit"]
CITY = generate_city(20, seed=2)


@pytest.fixture
def plan_with(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.path", list(sys.path))
    Path("mesh.json").write_bytes(mesh_json(CITY))

    def run(method):
        arguments = ["plan", "mesh.json", "--out", "plan.json", "--bound-seconds", "0", "--json"]
        return main([*arguments, "--method", method]), json.loads(capsys.readouterr().out)

    return run


def test_the_example_compares_its_scheduler_with_the_built_in_ones(tmp_path, monkeypatch, capsys):
    (tmp_path / "mesh.json").write_bytes(mesh_json(replace(CITY, radio=Radio(slots=50))))
    monkeypatch.setattr("sys.argv", ["example", str(tmp_path / "mesh.json")])
    runpy.run_path(str(EXAMPLE), run_name="__main__")
    lowest = {
        line.split()[0]: float(line.split()[5].strip(",")) for line in capsys.readouterr().out.splitlines()
    }
    assert len(lowest) == 5 and 0 < lowest["first_fit"] < lowest["search"]


@pytest.mark.parametrize("method", ["random:first_fit", "random.py:first_fit", "sub.mine:first_fit"])
def test_plan_finds_a_scheduler_here_even_if_a_library_has_its_name(plan_with, method):
    Path("sub").mkdir()
    shutil.copy(EXAMPLE, "sub/mine.py")
    Path("random.py").write_text(EXAMPLE.read_text() + "print('chatter')\n")
    assert plan_with(method)[0] == 0
    assert api.load_plan("plan.json", CITY) == api.plan(CITY, method=first_fit)


@pytest.mark.parametrize(
    ("body", "code", "words"),
    [
        ("return api.Plan(1, blank.cycle_frames, [])", 1, "breaks a rule: the plan has 0 rows for 20 relays"),
        ("return None", 2, "returned None, not an api.Plan"),
        ("return 1 / 0", 2, "mine.py, line 3: ZeroDivisionError"),
        ("raise SystemExit(0)", 2, "SystemExit"),
        ("return (", 2, "SyntaxError"),
    ],
)
def test_plan_refuses_a_bad_scheduler_with_the_cause_and_writes_nothing(plan_with, body, code, words):
    Path("mine.py").write_text(f"from lanterncast import api\ndef schedule(mesh, now, blank):\n    {body}\n")
    exited, said = plan_with("mine:schedule")
    assert exited == code and words in said["error"] and not Path("plan.json").exists()


def test_a_missing_module_or_function_is_named(plan_with):
    assert "No module named 'nowhere'" in plan_with("nowhere:f")[1]["error"]
    assert "has no attribute 'f'" in plan_with("math:f")[1]["error"]


@pytest.mark.parametrize(
    ("change", "rule"),
    [
        (lambda row: structs.replace(row, slots=[[0]] * bool(row.slots)), "interfere and share a slot"),
        (lambda row: structs.replace(row, parent=None), "sends 5 layers but receives 0"),
        (
            lambda row: structs.replace(row, turns=[(p, s - 10) for p, s in row.turns]),
            "not those that it was given",
        ),
    ],
)
def test_a_plan_that_breaks_a_rule_is_refused_with_that_rule(change, rule):
    def spoilt(*given):
        plan = first_fit(*given)
        return structs.replace(plan, rows=list(map(change, plan.rows)))

    with pytest.raises(api.BrokenRule, match=rule):
        api.plan(replace(CITY, radio=Radio(slots=400, guard_us=4)), method=spoilt)


def test_lists_and_numpys_integers_make_an_ordinary_plan():
    def with_numpy(*given):
        plan = first_fit(*given)
        rows = [structs.replace(row, slots=[list(np.array(each)) for each in row.slots]) for row in plan.rows]
        return structs.replace(plan, rows=rows)

    assert hash(api.plan(CITY, method=with_numpy)) == hash(api.plan(CITY, method=first_fit))


def fork(slots):
    """Relays 1 and 2 each feed one more, and all interfere."""
    sites = tuple(Site(f"r{relay}", relay, 0, relay == 0) for relay in range(5))
    points = AccessPoint("left", 3, 5), AccessPoint("right", 4, 5)
    return Mesh("fork", Radio(slots=slots), DEFAULT_LAYERS, sites, ((0, 1), (0, 2), (1, 3), (2, 4)), points)


@pytest.mark.parametrize("crowd", ["left", "right"])
def test_a_utility_gives_up_the_lowest_rate_only_where_the_sum_gains(crowd):
    mesh = fork(32)
    now = api.conditions(mesh, viewers={crowd: 50})
    layers = {}
    for name, utility in {"sum": float, "fair": lambda mbps: -(mbps**-8)}.items():
        received = received_layers(mesh, api.plan(mesh, now, steps=5, utility=utility, whole_layers=True))
        layers[name] = [received[3], received[4]][:: 1 if crowd == "left" else -1]
    assert layers == {"sum": [5, 1], "fair": [4, 4]}


@pytest.mark.parametrize("seed", range(4))
def test_a_utilitys_plan_is_valid_lights_everybody_and_is_worth_no_less_than_the_fairest(seed):
    mesh = generate_city(30, seed=seed, gateways=1 + seed % 2)
    mesh = replace(
        mesh, radio=Radio(slots=45), link_loss=tuple((pair, 0.1) for pair in sorted(mesh.links)[::5])
    )
    now = api.conditions(mesh, dead_relays=[mesh.relays[7].id], viewers={mesh.access_points[seed].id: 30})
    utility = (math.log, float, lambda mbps: mbps >= 3.6, lambda mbps: -abs(mbps - 2))[seed]
    plans = api.plan(mesh, now, steps=5, utility=utility), api.plan(mesh, now, steps=5, reserve=False)
    own, fairest = (total_utility(mesh, plan, now, utility) for plan in plans)
    assert api.score(mesh, plans[0], now).floor_mbps >= 0.4 and own >= fairest


@pytest.mark.parametrize(
    "options",
    [
        {"utility": lambda mbps: math.nan},
        {"utility": "log"},
        {"utility": math.log, "reserve": True},
        {"utility": math.log, "method": first_fit},
        {"method": first_fit, "steps": 3},
    ],
)
def test_options_that_cannot_be_honoured_are_refused(options):
    with pytest.raises(api.UserError):
        api.plan(fork(32), **options)
