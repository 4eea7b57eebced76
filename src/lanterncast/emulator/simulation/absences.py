"""Stretches a drawn scenario by minutes or hours, in which part of the city is away.

The gap opens just after one of the scenario's faults, so whatever was down or under way then stays so.
"""

import random
from collections.abc import Iterator

from msgspec import structs

from lanterncast.emulator.simulation.stories import AFTERMATH_S, Stories
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Event, Scenario

WRAP_FRAMES = 1 << 16
"""Of the frame number in a header, a fact or a link's tally. Narrower counters wrap at its divisors."""
SETTLING_S = 3
PLAYED_EVERY = 10
"""In one seed of so many the rest of the city runs on, which takes minutes. In the others it stops too."""


def with_absence(mesh: Mesh, scenario: Scenario) -> tuple[Scenario, tuple[float, float] | None]:
    """Also gives the span of seconds, if any, in which nothing can be sent, and which may be skipped."""
    chance = random.Random(f"absence {scenario.seed}")
    stories, is_played = Stories(chance, mesh, scenario.controllers), scenario.seed % PLAYED_EVERY == 1
    faults = [event.at for event in scenario.events if event.do != "viewers"]
    left = round(chance.choice(faults or [0]) + chance.choice((0.1, 0.3, 1.5)) * chance.random(), 2)
    drift_ppm = chance.choice((scenario.drift_ppm, scenario.drift_ppm, 1000))
    gap_s = _gap_frames(chance, drift_ppm, is_played) * mesh.radio.frame_ms / 1000
    rest_stops = None if is_played else (SETTLING_S, gap_s - chance.choice((0, 1, SETTLING_S, SETTLING_S)))
    added = list(stories.a_district_is_away(gap_s, rest_stops))

    def events() -> Iterator[Event]:
        for event in scenario.events:
            yield event if event.at <= left else structs.replace(event, at=round(event.at + gap_s, 2))
        yield from (structs.replace(event, at=round(left + event.at, 2)) for event in added)

    ordered = tuple(sorted(events(), key=lambda event: event.at))
    seconds = max(scenario.seconds + gap_s, left + max(event.at for event in added) + AFTERMATH_S)
    stretched = structs.replace(scenario, seconds=round(seconds, 2), drift_ppm=drift_ppm, events=ordered)
    return stretched, None if is_played else (left + SETTLING_S + 2, left + gap_s - SETTLING_S - 1)


def _gap_frames(chance: random.Random, drift_ppm: float, is_played: bool) -> int:
    """Near a counter's wrap or half of it, or anywhere up to where a clock is a whole wrap out."""
    if is_played:
        wraps = chance.choice((1 / 8, 1 / 4, 1 / 2, 1))
    elif chance.random() < 0.6:
        wraps = chance.choice((1 / 4, 1 / 2, 1 / 2, 1, 1, 3 / 2, 2, 16))
    else:
        wraps = chance.uniform(0.1, chance.choice((1, 2, 50, 1500 if drift_ppm == 1000 else 100)))
    return round(wraps * WRAP_FRAMES + chance.choice((30, 300, 1000)) * chance.uniform(-1, 1))
