"""An operator's orders, drawn by chance, to race the faults of a scenario."""

import random
from collections.abc import Iterator

from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Event, Scenario
from lanterncast.simulation.stories import AFTERMATH_S

UNDISTURBED_S = 8
"""The faults are put off by this, since the audit blames an order for an outage only while nothing fails."""


def with_maintenance(mesh: Mesh, scenario: Scenario) -> Scenario:
    later = (structs.replace(event, at=round(event.at + UNDISTURBED_S, 2)) for event in scenario.events)
    seconds = scenario.seconds + UNDISTURBED_S
    orders = _orders(random.Random(f"maintenance {scenario.seed}"), mesh, seconds - AFTERMATH_S)
    events = tuple(sorted((*later, *orders), key=lambda event: event.at))
    return structs.replace(scenario, seconds=seconds, events=events)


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
