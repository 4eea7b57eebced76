"""`plan`, `explain`, `export` and the API count only what can be served, and all give the same warnings."""

import json
from dataclasses import replace
from itertools import count, pairwise
from pathlib import Path

import pytest

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.model.mesh_file import mesh_json
from lanterncast.planner.bound import floor
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.search.schedule import Schedule
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running

PLAN = ["plan", "mesh.json", "--out", "plan.json", "--steps", "10", "--bound-seconds", "0"]
EXPLAIN = ["explain", "mesh.json", "plan.json", "--no-gateway"]


def street(relays, *, losses=(), watched=None, ring=False, **radio):
    sites = tuple(Site(f"r{relay}", 350 * relay, 0, relay == 0) for relay in range(relays))
    links = (*pairwise(range(relays)), *[(0, relays - 1)] * ring)
    points = tuple(AccessPoint(f"ap{relay}", relay, 5) for relay in watched or range(relays))
    return Mesh("street", Radio(**radio), DEFAULT_LAYERS, sites, links, points, link_loss=tuple(losses))


@pytest.fixture
def command(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def run(mesh, *arguments, code=0):
        Path("mesh.json").write_bytes(mesh_json(mesh))
        assert main(list(arguments)) == code
        return "".join(capsys.readouterr())

    return run


def test_a_guard_too_short_for_the_mesh_is_refused_and_the_advised_one_lights_everybody(command, tmp_path):
    """Q2."""
    said = command(street(10, guard_us=0.4), *PLAN, code=2)
    assert "With guard_us 0.4, relay 'r8' is too far" in said
    assert not Path("plan.json").exists()
    cured = street(10, guard_us=float(said.partition("A guard of ")[2].split()[0]))
    assert "guard" not in command(cured, *PLAN)
    with running(cured, tmp_path / "record") as city:
        assert all(city.layers(relay) for relay in range(10))


def test_a_plan_from_elsewhere_gets_no_credit_beyond_the_time(command):
    """Q2."""
    mesh = street(10, guard_us=0.4)
    api.save_plan("plan.json", mesh, find_plan(mesh, steps=0))
    found = json.loads(command(mesh, *EXPLAIN, "--json"))
    assert found["score"]["floor_mbps"] == 0
    assert "guard_us" in found["warnings"][0]


def test_no_rate_is_claimed_for_nobody(command):
    """Q2."""
    mesh = street(3, losses=[((0, 1), 0.3)], watched=[1, 2])
    assert command(mesh, *PLAN).startswith("0 Mbps: no access point has a usable path")
    found = json.loads(command(mesh, *PLAN, "--json"))
    assert (found["floor_mbps"], found["floor"], found["access_points_behind_unusable_links"]) == (0, 0, 2)


def test_a_dead_gateway_serves_not_even_its_own_access_points():
    """Q2."""
    mesh = street(3)
    dead = api.conditions(mesh, dead_relays=["r0"])
    found = api.score(mesh, api.repair(mesh, api.plan(mesh, steps=0), dead), dead)
    assert (found.access_points, found.floor_mbps, found.mean_mbps) == (0, 0, 0)


def test_maps_show_nothing_behind_an_unusable_link(command):
    """Q2."""
    mesh = street(3, losses=[((1, 2), 0.6)])
    command(mesh, *PLAN)
    command(mesh, "export", "mesh.json", "plan.json", "--out", "map.geojson")
    relays = [
        feature["properties"] for feature in json.loads(Path("map.geojson").read_text())["features"][:3]
    ]
    assert [(relay["receives"], relay["mbps"]) for relay in relays] == [(5, 6), (5, 6), (0, 0)]
    command(mesh, *EXPLAIN)
    assert "r2: layers in 0" in Path("plan.html").read_text()


def test_every_form_gives_the_warning_of_a_slow_recovery(command):
    """Q7."""
    mesh = street(60, frame_ms=40, slot_bytes=2040)
    (warning,) = json.loads(command(mesh, *PLAN, "--json"))["warnings"]
    assert warning.startswith("The base layer cannot always be back in 3 s")
    assert warning in command(mesh, *PLAN)
    assert warning in command(mesh, *EXPLAIN, "--top", "1")
    assert warning in Path("plan.html").read_text()
    assert json.loads(command(mesh, *EXPLAIN, "--top", "1", "--json"))["warnings"] == [warning]


def test_the_worst_recovery_allows_for_the_long_way_round(command):
    """Q7: it was under 3 s beside a warning of more."""
    found = json.loads(command(street(90, ring=True), *PLAN, "--json"))
    warned_s = float(found["warnings"][0].partition("then takes ")[2].split()[0])
    assert found["worst_recovery_s"] == pytest.approx(warned_s, abs=0.11)


def test_no_reserve_on_the_command_line_finds_no_higher_rate(command):
    """Q6: it was another search, since it let relays with no access point go without the base layer."""
    mesh, options = generate_city(150, 8, "grid"), [*PLAN, "--steps", "150", "--seed", "3", "--json"]
    usual, bare = (json.loads(command(mesh, *options, *more)) for more in ([], ["--no-reserve"]))
    assert usual["floor_mbps"] >= bare["floor_mbps"]


def test_no_reserve_names_no_rate_that_a_cluster_could_not_run(command):
    """Q6: control takes one slot of 16 and five layers 15, and a cluster must also light r2."""
    mesh, options = street(3, watched=[1], slots=16), [*PLAN, "--json"]
    usual, bare = (json.loads(command(mesh, *options, *more)) for more in ([], ["--no-reserve"]))
    assert usual["floor_mbps"] == bare["floor_mbps"] == 5.6


def test_the_mean_rate_is_never_below_the_lowest(command):
    """Q8: those who ask for little count as having the top rate in both."""
    mesh = street(3)
    mesh = replace(mesh, access_points=tuple(AccessPoint(p.id, p.relay, 1) for p in mesh.access_points))
    assert "mean rate 6 Mbps" in command(mesh, *PLAN)
    lines = [" ".join(line.split()) for line in command(mesh, *EXPLAIN).splitlines()]
    assert {"Lowest rate 6 Mbps, which leaves out no access point", "Mean rate 6 Mbps"} <= set(lines)


def test_layers_of_thousands_of_slots_are_not_tried_a_slot_at_a_time(command, monkeypatch):
    """Q9: there are 53,000 rungs, of which 39 fit."""

    def limited(real):
        calls = count()

        def call(*arguments):
            assert next(calls) < 1000
            return real(*arguments)

        return call

    monkeypatch.setattr(Schedule, "refit", limited(Schedule.refit))
    monkeypatch.setattr(floor, "heavy_crowds", limited(floor.heavy_crowds))
    layers = tuple(Layer(0.4 + 1000 * k, 4096 if k else 1) for k in range(14))
    mesh = replace(street(4, slots=120), layers=layers)
    assert "proven best" in command(mesh, *PLAN)


def test_every_lowest_rate_and_floor_says_in_its_own_line_how_many_it_leaves_out(command):
    """W78."""
    mesh = street(5, losses=[((1, 2), 0.4)])
    said = command(mesh, *PLAN).splitlines() + command(mesh, *EXPLAIN).splitlines()
    stated = [line for line in said if line.startswith(("6 Mbps", "floor 5", "Lowest rate", "Floor"))]
    assert len(stated) == 4 and all("leaves out 3 of 5 access points" in line for line in stated)
    assert any(line.startswith("r0 (gateway)") and "0 Mbps, which leaves out 5 of 5" in line for line in said)
    assert json.loads(command(mesh, *PLAN, "--json"))["access_points_left_out"] == 3
