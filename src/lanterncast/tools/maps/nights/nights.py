"""Draws a night: a city, and a scenario for it.

Invariant: a seed gives the same night in every release, so that their figures can be compared. The order of
the draws is therefore fixed, here and in the modules beside this one.
"""

import dataclasses
import math
from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable
from operator import attrgetter
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.checks import check_whole
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.scenario import Event, Scenario
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.nights.audience import EVEN, LOW, MODEST, draw_ask, viewers
from lanterncast.tools.maps.nights.cities import masts, omnis, streets
from lanterncast.tools.maps.nights.faults import Interference, OrdinaryFaults, RoughFaults
from lanterncast.tools.maps.nights.weather import FAIR, REAL, one_way_loss, with_weather
from lanterncast.tools.maps.scenarios import MAX_EVENTS, ROUND_S, check_seed_and_length

NIGHTS = ("rough", "ordinary")
FEWEST_RELAYS, MOST_RELAYS = 30, 20_000
ROUGH_RELAYS, ORDINARY_RELAYS = 500, (300, 500, 900)
_ORDINARY_SHAPES = ("town", "river", "grid", "strip", "ring", "hub-and-spoke")
_EVENTS_PER_RELAY_S = 0.5
"""In the cities that have the most links."""
_AT = attrgetter("at")


class Night(NamedTuple):
    mesh: Mesh
    scenario: Scenario


def generate_night(
    kind: str = "rough",
    seed: int = 0,
    relays: int | None = None,
    seconds: float = 60,
    fault_every_s: int = 11,
) -> Night:
    """A rough night has lossy links and harder faults than an ordinary one. docs/simulation.md lists them.

    `fault_every_s` spaces the faults of a rough night.
    """
    if kind not in NIGHTS:
        raise UserError(f"no kind of night is called {kind!r}; there are {', '.join(NIGHTS)}")
    check_seed_and_length(seed, seconds)
    if relays is not None:
        check_whole(relays, "a night's relays", least=FEWEST_RELAYS, most=MOST_RELAYS)
    if (relays or max(ORDINARY_RELAYS)) * seconds * _EVENTS_PER_RELAY_S > MAX_EVENTS:
        raise UserError(f"that night could pass the limit of {MAX_EVENTS:,} events; make it shorter")
    mesh, events = (
        _rough(seed, relays, seconds, fault_every_s) if kind == "rough" else _ordinary(seed, relays, seconds)
    )
    in_time = sorted((event for event in events if event.at < seconds - 0.1), key=_AT)
    return Night(mesh, Scenario(seconds, seed, events=tuple(_rounded(in_time))))


def _ordinary(seed: int, relays: int | None, seconds: float) -> tuple[Mesh, list[Event]]:
    chance = Random(seed)
    usual_relays, gateways = chance.choice(ORDINARY_RELAYS), chance.choice((1, 2, 3))
    mesh = generate_city(relays or usual_relays, seed, _ORDINARY_SHAPES[seed % 6], gateways)
    demand, crowding = chance.choice((EVEN, MODEST, LOW)), chance.choice((1, 1.25, 1.5))
    mesh = dataclasses.replace(
        mesh,
        name=f"ordinary-{seed}",
        radio=replace(mesh.radio, interference_m=mesh.radio.interference_m * crowding),
        access_points=tuple(replace(point, asks=draw_ask(chance, demand)) for point in mesh.access_points),
    )
    faults, events = OrdinaryFaults(chance, mesh), list[Event]()
    for start_s in range(0, math.ceil(seconds), ROUND_S):
        events += [*faults.in_a_minute(start_s), *viewers(chance, mesh, demand, start_s)]
    return mesh, events


def _rough(seed: int, relays: int | None, seconds: float, fault_every_s: int) -> tuple[Mesh, list[Event]]:
    chance = Random(seed)
    places, links, gateways, interference_m = (masts, streets, omnis)[seed % 3](
        chance, relays or ROUGH_RELAYS
    )
    demand, roofs = chance.choice((MODEST, LOW, EVEN)), range(len(places))
    homes = [*roofs, *chance.choices(roofs, k=len(roofs))]
    dry = Mesh(
        f"rough-{seed}",
        Radio(interference_m=float(interference_m)),
        DEFAULT_LAYERS,
        tuple(
            Site(f"r{k}", float(round(x)), float(round(y)), k in gateways) for k, (x, y) in enumerate(places)
        ),
        tuple(sorted(links)),
        tuple(AccessPoint(f"ap{k}", relay, draw_ask(chance, demand)) for k, relay in enumerate(homes)),
    )
    mesh, losses = with_weather(Random(seed), dry, seconds, (REAL, FAIR)[seed // 3 % 2])
    minutes = range(0, math.ceil(seconds), ROUND_S)
    others = [event for start_s in minutes for event in viewers(chance, mesh, demand, start_s)]
    for fault in RoughFaults(chance, mesh).in_a_night(seconds, fault_every_s):
        if isinstance(fault, Interference):
            _overlay(mesh, losses, fault)
        else:
            others.append(fault)
    return mesh, losses + _rounded(others)


def _overlay(mesh: Mesh, losses: list[Event], noise: Interference) -> None:
    """Changes `losses`, which are in time order and stay so.

    When the interference ends, each direction has the loss that the weather last gave it.
    """
    ways, index = {(way,) for way in noise.ways}, mesh.relay_index
    first, end = bisect_left(losses, noise.start_s, key=_AT), bisect_right(losses, noise.end_s, key=_AT)
    changes = []
    for a, b in sorted(set(noise.ways)):
        earlier = (losses[number] for number in reversed(range(end)))
        at_launch = one_way_loss(0, (a, b), mesh.way_loss.get((index[a], index[b]), 0.0), 0.0)
        last = next((event for event in earlier if event.links == at_launch.links), at_launch)
        changes.append(one_way_loss(noise.start_s, (a, b), noise.rate, noise.burst_ms))
        changes.append(replace(last, at=round(noise.end_s, 2)))
    losses[first:end] = [event for event in losses[first:end] if event.links not in ways]
    for event in changes:
        insort(losses, event, key=_AT)


def _rounded(events: Iterable[Event]) -> list[Event]:
    return [replace(event, at=round(event.at, 2)) for event in events]
