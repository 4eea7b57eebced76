"""An operator's orders, drawn by chance, to race the faults of a scenario."""

import dataclasses
import json
import random
from collections.abc import Iterator

from msgspec import structs

from lanterncast.emulator.simulation.stories import AFTERMATH_S
from lanterncast.model.mesh import AccessPoint, Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.scenario import Event, Scenario

UNDISTURBED_S = 8
"""The faults are put off by this, since the audit blames an order for an outage only while nothing fails."""


def put_off(scenario: Scenario) -> Scenario:
    later = (structs.replace(event, at=round(event.at + UNDISTURBED_S, 2)) for event in scenario.events)
    return structs.replace(scenario, seconds=scenario.seconds + UNDISTURBED_S, events=tuple(later))


def with_maintenance(mesh: Mesh, scenario: Scenario) -> Scenario:
    scenario = put_off(scenario)
    later, seconds = scenario.events, scenario.seconds
    orders = _orders(random.Random(f"maintenance {scenario.seed}"), mesh, seconds - AFTERMATH_S)
    applies = _applies(random.Random(f"applies {scenario.seed}"), mesh, seconds - AFTERMATH_S)
    events = tuple(sorted((*later, *orders, *applies), key=lambda event: event.at))
    return structs.replace(scenario, events=events)


def _orders(chance: random.Random, mesh: Mesh, seconds: float) -> Iterator[Event]:
    at = 0.0
    while (at := round(at + chance.choice((0.3, 4)) * chance.random(), 2)) < seconds:
        relays = chance.choice((("busiest",), ("busiest",) * 2, (chance.choice(mesh.relays).id,)))
        mbps = chance.choice((0, round(chance.uniform(0, 1.2) * mesh.layers[-1].mbps, 2)))
        yield chance.choice(
            [
                *[Event(at, "drain", relays=relays)] * 2,
                Event(at, "undrain", relays=("all",)),
                Event(at, "guarantee", ap=chance.choice(mesh.access_points).id, least_mbps=mbps),
            ]
        )


def _applies(chance: random.Random, mesh: Mesh, seconds: float) -> Iterator[Event]:
    """Each is drawn from the first mesh, so it also brings back what the one before took down."""
    at, others = 0.0, [relay for relay, site in enumerate(mesh.relays) if not site.gateway]
    while (at := round(at + chance.choice((0.3, 15)) * chance.random(), 2)) < seconds:
        retired = frozenset(chance.sample(others, min(len(others), chance.randrange(3))))
        links = frozenset(chance.sample(mesh.links, min(len(mesh.links), chance.randrange(4))))
        if mesh.backhaul and chance.random() < 0.5:
            links |= {chance.choice(mesh.backhaul).name}
        roofs = [relay for relay in range(len(mesh.relays)) if relay not in retired]
        points = {point.id: point for point in mesh.access_points if point.relay not in retired}
        for name in (chance.choice(mesh.access_points).id, f"added {chance.randrange(3)}"):
            points[name] = AccessPoint(name, chance.choice(roofs), chance.randint(1, len(mesh.layers)))
        new = dataclasses.replace(
            mesh, access_points=tuple(points.values()), retired=retired, retired_links=links, installed=mesh
        )
        yield Event(at, "apply", mesh=json.loads(mesh_json(new)))
