"""A city and a fault schedule, drawn from one seed."""

import dataclasses
import math
import random
from collections.abc import Iterable

from msgspec import structs

from lanterncast.emulator.simulation.stories import AFTERMATH_S, Stories
from lanterncast.model.mesh import (
    DEFAULT_LAYERS,
    HEADER_BYTES,
    AccessPoint,
    Layer,
    Mesh,
    Radio,
    Site,
)
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.planner.methods import METHODS
from lanterncast.tools.maps.generate import SHAPES, generate_city

RELAYS_PER_HUB = 8
OLD_DISK_EVERY = 8
"""One seed in this many ends by tempting the store to roll back, which chance alone would seldom do."""


def draw_run(
    seed: int, most_relays: int, *, lossy: bool = False, head_ends: int = 1
) -> tuple[Mesh, Scenario, PlannerOptions]:
    """`lossy` adds hubs, links of mixed quality, and changes of weather with bursts of loss.

    With two `head_ends`, every other story is about them.
    """
    chance = random.Random(seed)
    mesh = _draw_city(chance, seed, most_relays, lossy)
    controllers = chance.choice((3, 3, 5))
    stories = Stories(chance, mesh, controllers)
    events: list[Event] = []
    at = chance.uniform(0, 1)
    for _ in range(chance.randint(1, 4)):
        of_head_ends = head_ends > 1 and chance.random() < 0.5
        story = chance.choice(stories.drawn_for_a_standby if of_head_ends else stories.drawn_by_the_swarm)
        events += (structs.replace(event, at=round(at + event.at, 2)) for event in story())
        at += chance.choice((chance.uniform(0, 1.5), chance.uniform(1.5, 5)))
    seconds = round(max((event.at for event in events), default=0) + AFTERMATH_S, 2)
    events += stories.churn(seconds)
    events += stories.weather(seconds - AFTERMATH_S) if lossy else ()
    scenario = Scenario(
        seconds=seconds,
        seed=seed,
        controllers=controllers,
        head_ends=head_ends,
        offset_ms=chance.choice((2, 2, 0.2)),
        drift_ppm=chance.choice((20, 20, 5, 40)),
        events=tuple(sorted(events, key=lambda event: event.at)),
    )
    method = "search" if chance.random() < 0.85 else chance.choice(METHODS)
    planner = PlannerOptions(method=method, reserve=chance.random() < 0.7)
    if seed % OLD_DISK_EVERY == 0:
        scenario = _followed_by(scenario, stories.old_disks_meet_lagging_members())
    return mesh, scenario, planner


def _followed_by(scenario: Scenario, story: Iterable[Event]) -> Scenario:
    events = tuple(structs.replace(event, at=round(scenario.seconds + event.at, 2)) for event in story)
    seconds = round(events[-1].at + AFTERMATH_S, 2)
    return structs.replace(scenario, seconds=seconds, events=(*scenario.events, *events))


def _draw_city(chance: random.Random, seed: int, most_relays: int, lossy: bool) -> Mesh:
    radio, layers = draw_radio(chance) if chance.random() < 0.4 else (Radio(), DEFAULT_LAYERS)
    relays = chance.randint(min(3, most_relays), most_relays)
    hubs = min(chance.choice((0, 1, 3)), relays // RELAYS_PER_HUB) if lossy else 0
    mesh = generate_city(
        relays,
        seed,
        chance.choice(SHAPES),
        gateways=min(relays, chance.choice((1, 1, 1, 2, 3))),
        access_points=chance.choice((None, None, math.ceil(relays / 2))),
        hubs=hubs,
        leaves=chance.randint(2, relays // (2 * hubs)) if hubs else 1,
        lossy_share=chance.choice((0, 0.1, 0.3, 0.6, 1)) if lossy else 0,
        max_loss=chance.choice((0.05, 0.2, 0.3, 0.5)) if lossy else 0.3,
        radio=radio,
        layers=layers,
        name=f"swarm-{seed}",
    )
    if chance.random() < 0.15:  # A roof that nothing reaches.
        stray = AccessPoint("stray", len(mesh.relays), 1)
        sites = (*mesh.relays, Site("stray", 0, 0))
        mesh = dataclasses.replace(mesh, relays=sites, access_points=(*mesh.access_points, stray))
    return mesh


def draw_radio(chance: random.Random) -> tuple[Radio, tuple[Layer, ...]]:
    frame_ms, slots = chance.choice(((10, 120), (10, 60), (10, 200), (5, 60), (20, 240)))
    radio = Radio(
        frame_ms=frame_ms,
        slots=slots,
        slot_bytes=chance.choice((290, 540, 540, 1040)),
        guard_us=chance.choice((8, 8, 6, 12)),
        interference_m=chance.choice((500, 800, 1200, 1400)),
    )
    layers, mbps = [], 0.0
    for number in range(chance.randint(1, 6)):
        count = chance.randint(1, 2 + number)
        mbps += count * (radio.slot_bytes - HEADER_BYTES) * 8 / frame_ms / 1000
        layers.append(Layer(round(mbps, 3), count))
    return radio, tuple(layers)
