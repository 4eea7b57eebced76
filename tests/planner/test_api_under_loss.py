"""W1003: the API rates a plan as `lanterncast plan` does, which is by what its slots can carry."""

import json
import runpy
from dataclasses import replace
from pathlib import Path

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.tools.maps.generate import generate_city

EXAMPLE = Path(__file__).parents[2] / "examples" / "own_scheduler.py"
first_fit = runpy.run_path(str(EXAMPLE))["first_fit"]
LINKS = tuple((relay, relay + 1) for relay in range(7))
DRY = Mesh(
    "chain",
    Radio(slots=48, interference_m=10),
    DEFAULT_LAYERS,
    tuple(Site(f"r{relay}", 300 * relay, 0, relay == 0) for relay in range(8)),
    LINKS,
    tuple(AccessPoint(f"a{relay}", relay, 5) for relay in range(8)),
)
WET = replace(DRY, link_loss=tuple((ends, 0.19) for ends in LINKS))


def blind_to_loss(mesh, conditions, blank):
    return first_fit(mesh, structs.replace(conditions, losses=()), blank)


def by_the_command(tmp_path, capsys, mesh, method):
    (tmp_path / "mesh.json").write_bytes(mesh_json(mesh))
    options = ["--method", method, "--steps", "20", "--bound-seconds", "0", "--json"]
    assert main(["plan", str(tmp_path / "mesh.json"), "--out", str(tmp_path / "plan.json"), *options]) == 0
    return json.loads(capsys.readouterr().out), api.load_plan(tmp_path / "plan.json", mesh)


@pytest.mark.parametrize(
    "method", [f"{__file__}:blind_to_loss", "search", "shortest-path"], ids=["own", "search", "tree"]
)
def test_score_gives_the_figures_of_the_command(tmp_path, capsys, method):
    said, plan = by_the_command(tmp_path, capsys, WET, method)
    for conditions in (None, api.conditions(WET)):
        scored = api.score(WET, plan, conditions)
        assert (scored.floor_mbps, scored.mean_mbps) == (said["floor_mbps"], said["mean_mbps"])
        assert scored.floor_mbps < 6 and list(scored.short) == said["short"]


def test_losses_that_only_the_conditions_have_count_too():
    plan = api.plan(DRY, method=first_fit)
    wet = api.conditions(DRY, losses={("r3", "r4"): 0.19})
    assert api.score(DRY, plan).floor_mbps == 6 > api.score(DRY, plan, wet).floor_mbps
    assert api.score(WET, plan, api.conditions(DRY)).floor_mbps == 6


def test_a_guarantee_that_the_slots_cannot_carry_is_unmet():
    plan, owed = api.plan(WET, method=blind_to_loss), {"a7": 6}
    assert api.unmet_guarantees(DRY, plan, api.conditions(DRY, least_mbps=owed)) == {}
    unmet = api.unmet_guarantees(WET, plan, api.conditions(WET, least_mbps=owed))
    assert unmet == {7: api.score(WET, plan).floor_mbps}


def test_a_plans_own_drains_count_unless_conditions_are_given():
    drained = api.conditions(DRY, drained=["r5"])
    plan = api.plan(DRY, drained, steps=5)
    assert api.score(DRY, plan) == api.score(DRY, plan, drained) and api.score(DRY, plan).access_points == 6


@pytest.mark.parametrize("seed", range(3))
def test_a_scheduler_that_holds_the_slots_needed_loses_nothing_to_loss(seed):
    mesh = generate_city(30, seed=seed, lossy_share=1, max_loss=0.2)
    plan, dry = api.plan(mesh, method=first_fit), replace(mesh, link_loss=(), lesser_loss=())
    assert api.score(mesh, plan) == api.score(dry, plan)


@pytest.mark.parametrize("seed", range(3))
def test_repairs_and_improvements_of_a_blind_plan_never_score_lower(seed):
    mesh = replace(generate_city(30, seed=seed, lossy_share=1, max_loss=0.2), radio=Radio(slots=60))
    now, plan = api.conditions(mesh), api.plan(mesh, method=blind_to_loss)
    repaired = api.repair(mesh, plan, now)
    improved = api.improve(mesh, repaired, now, steps=20, seed=1)
    rates = [api.score(mesh, each).floor_mbps for each in (plan, repaired, improved)]
    assert rates == sorted(rates) and rates[0] < rates[2]


def test_the_example_ranks_no_scheduler_above_the_search_on_lossy_links(capsys):
    runpy.run_path(str(EXAMPLE))["compare"](WET)
    lines = capsys.readouterr().out.splitlines()
    lowest = {line.split()[0]: float(line.split()[5].strip(",")) for line in lines}
    assert max(lowest.values()) == lowest["search"] < 6


def test_a_relay_is_rated_by_the_backhaul_that_feeds_it(tmp_path, capsys):
    document = json.loads(mesh_json(replace(DRY, links=LINKS[:3] + LINKS[4:])))
    mesh = parse_mesh(json.dumps(document | {"backhaul": [{"ends": ["r3", "r4"], "mbps": 2}]}))
    said, filed = by_the_command(tmp_path, capsys, mesh, "search")
    now, own = api.conditions(mesh), api.plan(mesh, steps=20)
    assert api.repair(mesh, own, now) is own and api.floor_bound(mesh).mbps <= 2
    for plan in (filed, own, api.improve(mesh, own, now, steps=5, seed=1)):
        assert api.score(mesh, plan).floor_mbps == said["floor_mbps"] < 2
    assert api.score(mesh, own, api.conditions(mesh, dead_relays=["r2"])).access_points == 2
