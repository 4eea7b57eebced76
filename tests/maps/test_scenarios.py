import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import load_scenario, parse_scenario, scenario_jsonl
from lanterncast.model.world import World
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.scenarios import KINDS, generate_scenario


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("relays", "layers", "seconds"), [(1, 1, 0.5), (2, 5, 7), (60, 3, 200)])
def test_a_scenario_fits_any_mesh_and_length_and_leaves_nothing_broken(kind, relays, layers, seconds):
    mesh = generate_city(relays, layers=DEFAULT_LAYERS[:layers])
    scenario = generate_scenario(mesh, kind, seconds, seed=4)
    assert parse_scenario(scenario_jsonl(scenario).decode(), mesh) == scenario
    world = World(mesh, scenario.controllers)
    for event in scenario.events:
        world.apply(resolve(world, event, leader=0))
        assert event.do == "viewers" or world.has_majority()
    assert len(world.reachable()) == relays
    assert len(world.viewers) == len(mesh.access_points)


def test_the_default_city_sees_200_changes_a_second_and_a_burst_of_2000():
    times = [event.at for event in generate_scenario(generate_city(), "calm", 30).events]
    assert sum(1 <= at < 11 for at in times) == pytest.approx(2000, rel=0.1)
    assert sum(12 <= at < 13 for at in times) == pytest.approx(2200, rel=0.05)


def test_a_scenario_too_big_to_load_is_refused():
    with pytest.raises(UserError, match="over the limit"):
        generate_scenario(generate_city(), seconds=86_400)


def test_the_command_draws_a_city_and_then_a_storm_for_it(tmp_path):
    city, storm = str(tmp_path / "city.json"), str(tmp_path / "storm.jsonl")
    assert main(["generate", "--relays", "40", "--shape", "ring", "--out", city]) == 0
    assert main(["generate", "storm", city, "--seconds", "20", "--out", storm]) == 0
    scenario = load_scenario(storm, load_mesh(city))
    assert (scenario.seconds, scenario.controllers) == (20, 5)
    assert {"loss", "kill", "isolate"} < {event.do for event in scenario.events}


def test_every_event_falls_in_a_frame_that_is_played():
    mesh = generate_city(60, access_points=20_000)
    last = generate_scenario(mesh, "calm", 1).events[-1]
    assert mesh.radio.frames(last.at) == mesh.radio.frames(1) - 1
