"""Synthetic scenarios for any mesh and length: viewers who come and go, and a script of faults."""

import math
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.random import Generator

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import MAX_SECONDS, Event, Scenario

ROUND_S = 60
"""About how long one pass through the script of faults takes. Longer scenarios repeat it."""
SECONDS_BETWEEN_CHANGES = 12
"""At one access point, on average."""
BURST_SHARE = 5 / 6
"""Of the access points, whose viewers all change within a second in the middle of each round."""
MEAN_VIEWERS = 16
BLACKOUT_SHARE = 0.05
MAX_EVENTS = 2_000_000

_ALL = ("all",)


def _calm(mesh: Mesh, random: Generator) -> Iterator[Event]:
    yield from ()


def _festival(mesh: Mesh, random: Generator) -> Iterator[Event]:
    """One failure at a time, each where it hurts most. `at` is a share of the round."""
    yield Event(0.12, "cut", links=("busiest",))
    yield Event(0.33, "kill", relays=("busiest",), controllers=("leader",))
    yield Event(0.52, "restart", relays=_ALL, controllers=_ALL)
    yield Event(0.68, "pause", relays=("busiest",))
    yield Event(0.79, "resume", relays=_ALL)
    yield Event(0.88, "mend", links=_ALL)


def _storm(mesh: Mesh, random: Generator) -> Iterator[Event]:
    """Loss throughout, a district dark, a leader cut off, then deaths all over the city."""
    sites = [site for site in mesh.relays if not site.gateway]
    count = math.ceil(len(sites) * BLACKOUT_SHARE)
    scattered = [sites[position] for position in random.permutation(len(sites))[:count]]
    district = sorted(sites, key=lambda site: math.hypot(site.x - scattered[0].x, site.y - scattered[0].y))
    yield Event(0.02, "loss", rate=0.01)
    yield Event(
        0.14, "kill", relays=tuple(s.id for s in district[:count]), controllers=("leader", "follower")
    )
    yield Event(0.31, "restart", relays=_ALL, controllers=_ALL, disk="empty")
    yield Event(0.48, "isolate", controllers=("leader",))
    yield Event(0.482, "kill", relays=("busiest",) * min(3, max(1, count)))
    yield Event(0.61, "rejoin", controllers=_ALL)
    yield Event(0.71, "kill", relays=tuple(site.id for site in scattered), controllers=("leader",))
    yield Event(0.85, "restart", relays=_ALL, controllers=_ALL, disk="old")


_SCRIPTS: dict[str, Callable[[Mesh, Generator], Iterator[Event]]] = {
    "calm": _calm,
    "festival": _festival,
    "storm": _storm,
}
KINDS = tuple(_SCRIPTS)


def generate_scenario(mesh: Mesh, kind: str = "festival", seconds: float = 60, seed: int = 0) -> Scenario:
    if kind not in KINDS:
        raise UserError(f"no scenario {kind!r}; there are {', '.join(KINDS)}")
    check_seed_and_length(seed, seconds)
    rounds = max(1, int(seconds // ROUND_S))
    round_s = seconds / rounds
    expected = len(mesh.access_points) * (1 + seconds / SECONDS_BETWEEN_CHANGES + rounds * BURST_SHARE)
    if expected > MAX_EVENTS:
        raise UserError(
            f"that takes {expected:,.0f} events, over the limit of {MAX_EVENTS:,}; make it shorter"
        )
    random = np.random.default_rng(seed)
    events = list(_viewers(mesh, random, seconds, rounds))
    for number in range(rounds):
        for event in _SCRIPTS[kind](mesh, random):
            events.append(replace(event, at=_in_time((number + event.at) * round_s)))
    events.sort(key=lambda event: event.at)
    last_s = _in_time(max(0, seconds - mesh.radio.frame_ms / 1000))  # Later would round to past the end.
    events = [event if event.at <= last_s else replace(event, at=last_s) for event in events]
    return Scenario(seconds, seed, controllers=5 if kind == "storm" else 3, events=tuple(events))


def check_seed_and_length(seed: int, seconds: float) -> None:
    if not 0 <= seed < 2**63:
        raise UserError(f"a scenario's seed is 0 to {2**63 - 1}, not {seed}")
    if not 0 < seconds <= MAX_SECONDS:
        raise UserError(f"a scenario lasts more than 0 and at most {MAX_SECONDS} seconds, not {seconds:g}")


def _viewers(mesh: Mesh, random: Generator, seconds: float, rounds: int) -> Iterator[Event]:
    """A crowd at every access point from the start, some much bigger than others, redrawn at each change."""
    points, top = len(mesh.access_points), len(mesh.layers)
    if not points:
        return
    changes, burst = round(points * seconds / SECONDS_BETWEEN_CHANGES), round(points * BURST_SHARE)
    round_s = seconds / rounds
    times = [np.zeros(points), random.uniform(0, seconds, changes)]
    times += [
        (number + 0.4) * round_s + random.uniform(0, min(1, round_s / 2), burst) for number in range(rounds)
    ]
    chosen = [np.arange(points), random.integers(points, size=changes)]
    chosen += [random.permutation(points)[:burst] for _ in range(rounds)]
    where = np.concatenate(chosen)

    crowds = MEAN_VIEWERS * random.lognormal(-0.5, 1, points)
    asks = np.array([point.asks for point in mesh.access_points])[where]
    asks[points:] = random.permutation(asks[points:])
    usable = np.arange(1, top + 1) <= asks[:, None]
    counts = random.poisson(usable * (crowds[where] / asks)[:, None])
    counts[np.arange(len(where)), asks - 1] += 1
    for at, point, row in zip(np.concatenate(times).tolist(), where.tolist(), counts.tolist(), strict=True):
        yield Event(_in_time(at), "viewers", ap=mesh.access_points[point].id, counts=tuple(row))


def _in_time(seconds: float) -> float:
    """To the millisecond, and never later."""
    return math.floor(seconds * 1000 + 1e-6) / 1000
