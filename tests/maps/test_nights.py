import hashlib
import json

import pytest

from lanterncast.cli.main import main
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import load_scenario, parse_scenario, scenario_jsonl
from lanterncast.model.world import World
from lanterncast.tools.maps.nights.nights import FEWEST_RELAYS, NIGHTS, generate_night


def digest(night):
    mesh, scenario = night
    places = [(site.x, site.y, site.gateway) for site in mesh.relays]
    city = places, mesh.links, sorted(mesh.way_loss.items()), [(p.relay, p.asks) for p in mesh.access_points]
    events = [(e.at, e.do, e.ap, e.counts, e.relays, e.links, e.rate, e.burst_ms) for e in scenario.events]
    return hashlib.sha256(json.dumps([city, events]).encode()).hexdigest()[:12]


@pytest.mark.parametrize(
    ("kind", "seed", "expected"),
    [
        ("rough", 3, "ed1262fbb336"),
        ("rough", 4, "6a82f4618e96"),
        ("rough", 8, "63c6cad6f2ff"),
        ("ordinary", 1, "b31fb7c7bad9"),
    ],
)
def test_a_seed_gives_the_night_that_published_figures_are_of(kind, seed, expected):
    assert digest(generate_night(kind, seed)) == expected


@pytest.mark.parametrize("kind", NIGHTS)
@pytest.mark.parametrize("seed", range(12))
def test_the_smallest_city_has_a_valid_scenario_whose_faults_go_on_all_night(kind, seed):
    mesh, scenario = generate_night(kind, seed, FEWEST_RELAYS, 200.5)
    assert parse_scenario(scenario_jsonl(scenario).decode(), mesh) == scenario
    assert any(event.do not in ("viewers", "loss") and event.at > 120 for event in scenario.events)


@pytest.mark.parametrize("seed", range(6))
def test_the_weather_alone_cuts_nobody_off(seed):
    mesh, scenario = generate_night("rough", seed, 100, 14)  # too short for a fault
    world = World(mesh)
    assert any(loss > 0.1 for _, loss in mesh.link_loss)
    for event in scenario.events:
        world.apply(resolve(world, event))
        assert world.reachable() == mesh.hops().keys()


def test_generate_writes_a_nights_two_files(tmp_path, capsys):
    options = ["--seed", "5", "--relays", "40", "--seconds", "20", "--out", str(tmp_path / "new"), "--json"]
    assert main(["generate", "rough", *options]) == 0
    said, night = json.loads(capsys.readouterr().out), generate_night("rough", 5, 40, 20)
    assert (mesh := load_mesh(said["mesh"])).digest == night.mesh.digest
    assert load_scenario(said["scenario"], mesh) == night.scenario


@pytest.mark.parametrize(
    "options",
    [["--relays", "5"], ["--shape", "river"], ["--seconds", "nan"], ["--seconds", "1e6"], ["--seed=-1"]],
)
def test_generate_refuses_a_night_that_cannot_be_drawn(tmp_path, options):
    assert main(["generate", "rough", "--out", str(tmp_path / "new"), *options]) == 2
    assert not (tmp_path / "new").exists()
