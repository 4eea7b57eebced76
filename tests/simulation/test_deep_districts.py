"""A failure near the gateway darkens a district that a table would take too long to cross."""

import dataclasses
import math
from random import Random

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.nights.weather import with_weather
from lanterncast.tools.maps.scenarios import generate_scenario


def strip():
    """A ring that is cut open, with its gateway at one end and 47 hops to the other."""
    ring = generate_city(330, 11, "ring")
    angles = [math.atan2(site.y, site.x) for site in ring.relays]
    sites = (replace(site, gateway=at == min(angles)) for site, at in zip(ring.relays, angles, strict=True))
    links = ((a, b) for a, b in ring.links if abs(angles[a] - angles[b]) < math.pi)
    return dataclasses.replace(ring, name="strip", relays=tuple(sites), links=tuple(links))


@pytest.mark.long
def test_f1407_a_deep_lossy_strip_loses_a_trunk_and_its_leader(tmp_path):
    chance = Random("strip7")
    blow = Event(3.28, "kill", relays=("r4",), controllers=("leader",))
    mesh, events = with_weather(chance, strip(), 25, 1)
    events += (event for event in generate_scenario(mesh, "festival", 25, 7).events if event.do == "viewers")
    events = sorted((event for event in (*events, blow) if event.at < 9.7), key=lambda event: event.at)
    with RecordWriter(tmp_path, mesh, mode="simulate", controllers=3) as record:
        options = Options(planner=PlannerOptions(reserve=False))
        Simulation(mesh, Scenario(9.7, 7, events=tuple(events)), record, options).play()
    report = run_audit(tmp_path)
    assert report.all_kept, [*map(str, report.breaches)]
