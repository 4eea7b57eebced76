"""Meshes and scenarios that testers drew at random, and that broke a promise. They are in `cases`."""

import math
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import load_scenario
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running
from tests.simulation.test_known_breaches import KnownBreachError, open_bug, raise_if_late

CASES = Path(__file__).parent / "cases"


def report_of(name, directory, **changes):
    mesh = load_mesh(CASES / f"{name}.mesh.json")
    scenario = replace(load_scenario(CASES / f"{name}.jsonl", mesh), **changes)
    with RecordWriter(directory, mesh, mode="simulate", controllers=scenario.controllers) as record:
        Simulation(mesh, scenario, record).play(lambda seconds: None)
    return run_audit(directory)


@pytest.mark.parametrize("name", ["weak-links-shift", "fed-over-hopeless-link", "dark-behind-weak-backhaul"])
def test_f2052_nobody_stays_dark_behind_a_hopeless_link_while_there_is_a_better_way(name, tmp_path):
    assert [*map(str, report_of(name, tmp_path).breaches)] == []


@pytest.mark.long
def test_f2052_layers_are_steady_behind_slow_and_lossy_backhaul(tmp_path):
    report = report_of("slow-backhaul-layers-flap", tmp_path)
    assert not report.breaches and report.unasked_switches_per_min_max <= 20


@open_bug("F2053")
@pytest.mark.long
@pytest.mark.parametrize(("seed", "at_most_s"), [(27, 3.6), (205, 4)])
def test_f2053_a_lossy_chain_comes_back_in_a_city_whose_turns_are_rare(seed, at_most_s, tmp_path):
    report = report_of("mast-one-way-losses-end", tmp_path, seed=seed)
    longest_s = max(report.longest_outage_s, report.longest_starvation_s)
    raise_if_late([*map(str, report.breaches)], longest_s, at_most_s=at_most_s)


@open_bug("T1682")
def test_t1682_no_repair_leads_through_a_lost_district(tmp_path):
    """The district lies round the sender with the most slots among those three hops from the gateway."""
    mesh = generate_city(200, 1)
    with running(mesh, tmp_path, clean=False) as city:
        third = [relay for relay, hops in mesh.hops().items() if hops == 3]
        middle = mesh.relays[max(third, key=lambda relay: sum(map(len, city.plan.rows[relay].slots)))]
        roofs = [relay for relay, site in enumerate(mesh.relays) if not site.gateway]
        roofs.sort(key=lambda r: math.dist((mesh.relays[r].x, mesh.relays[r].y), (middle.x, middle.y)))
        dead, before = set(roofs[:30]), set(city.commits)
        city.do("kill", relays=[mesh.relays[relay].id for relay in dead])
        city.wait(7)
        living = city.world.reachable()
        plans = [commit.plan for epoch, commit in city.commits.items() if epoch not in before]
    assert plans and city.report.longest_starvation_s <= 3.6
    if misled := [plan.epoch for plan in plans if any(plan.rows[relay].parent in dead for relay in living)]:
        raise KnownBreachError(f"epochs {misled} feed living relays from dead ones")
