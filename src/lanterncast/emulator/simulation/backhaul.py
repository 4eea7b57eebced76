"""Backhaul that is drawn by chance for a city, and its faults.

Some of the city's links become backhaul, and what the scenario did to them it then does to that. Dishes are
added between any two roofs, and beside links on the air.
"""

import dataclasses
import random
from collections.abc import Iterator

from msgspec import structs

from lanterncast.emulator.simulation.stories import AFTERMATH_S
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.scenario import Event, Scenario

SHARES = (0, 0.1, 0.3, 0.7, 1)
"""Of a city's links, so many become backhaul."""


def with_backhaul(mesh: Mesh, scenario: Scenario, *, lossy: bool = False) -> tuple[Mesh, Scenario]:
    chance = random.Random(f"backhaul {scenario.seed}")
    share, relays = chance.choice(SHARES), range(len(mesh.relays))
    moved = {pair for pair in mesh.links if chance.random() < share}
    dishes = [link(*chance.sample(relays, 2)) for _ in range(chance.randint(1, 6) * (len(relays) > 1))]
    dishes += chance.sample(mesh.links, min(len(mesh.links), chance.randrange(3)))
    wired = dataclasses.replace(
        mesh,
        links=tuple(pair for pair in mesh.links if pair not in moved),
        backhaul=tuple(draw_link(chance, mesh, pair, lossy) for pair in sorted(moved.union(dishes))),
    ).with_way_loss({way: loss for way, loss in mesh.way_loss.items() if link(*way) not in moved})
    events = [_renamed(chance, wired, moved, event) for event in scenario.events]
    end = scenario.seconds - AFTERMATH_S
    for _ in range(chance.randint(1, 3) * bool(wired.backhaul)):
        start = chance.uniform(0, max(0, end - 1))
        events += (structs.replace(e, at=round(min(start + e.at, end), 2)) for e in _fault(chance, wired))
    return wired, structs.replace(scenario, events=tuple(sorted(events, key=lambda event: event.at)))


def draw_link(chance: random.Random, mesh: Mesh, pair: Link, lossy: bool) -> Backhaul:
    """Most are wide and quick. A few are thin, too thin to be usable, or as slow as a long tunnel."""
    base, top = mesh.layers[0].mbps, mesh.layers[-1].mbps
    mbps = chance.choices((1000, 4 * top, chance.uniform(2 * base, 2 * top), base / 2), (8, 8, 3, 0.3))[0]
    rates = (0, 0.01, 0.05, 0.05, 0.2, 0.4) if lossy else (0, 0, 0, 0.01)
    loss, delay_ms = chance.choice(rates), chance.choices((0, 2, 15, 80), (20, 6, 3, 0.5))[0]
    ends = pair if chance.random() < 0.5 else pair[::-1]
    return Backhaul(ends, round(mbps, 2), loss, chance.choice((loss, loss, chance.choice(rates))), delay_ms)


def _renamed(chance: random.Random, mesh: Mesh, moved: set[Link], event: Event) -> Event:
    def has_moved(name: tuple[str, str] | str) -> bool:
        if isinstance(name, str):
            return name == "busiest" and chance.random() < 0.5
        return link(mesh.relay_index[name[0]], mesh.relay_index[name[1]]) in moved

    if event.links is None:
        return event
    kinds = [(name, has_moved(name)) for name in event.links]
    across = tuple(name for name, is_across in kinds if is_across or name == "all")
    on_air = tuple(name for name, is_across in kinds if not is_across)
    return structs.replace(event, links=on_air, backhaul=across or None)


def _fault(chance: random.Random, mesh: Mesh) -> Iterator[Event]:
    ids = [site.id for site in mesh.relays]
    some = chance.sample(mesh.backhaul, chance.randint(1, 1 + len(mesh.backhaul) // 3))
    named = tuple((ids[each.ends[0]], ids[each.ends[1]]) for each in some)
    links: tuple[tuple[str, str] | str, ...] = chance.choice((("busiest",), ("busiest",), named))
    base, top = mesh.layers[0].mbps, mesh.layers[-1].mbps
    rate, burst_ms = chance.choice((0.05, 0.2, 0.2, 0.5, 0.9)), chance.choice((0, 0, 20, 50))
    begins, ends = chance.choice(
        (
            (Event(0, "cut", backhaul=links), Event(0, "mend", backhaul=("all",))),
            (
                Event(0, "loss", backhaul=links, rate=rate, burst_ms=burst_ms, one_way=chance.random() < 0.3),
                Event(0, "loss", backhaul=("all",), rate=0),
            ),
            (
                Event(
                    0,
                    "throttle",
                    backhaul=links,
                    mbps=round(chance.choice((base, 2 * base, chance.uniform(2 * base, top))), 3),
                ),
                Event(0, "throttle", backhaul=("all",)),
            ),
        )
    )
    yield begins
    if chance.random() < 0.6:
        yield structs.replace(ends, at=chance.choice((1, 5)) * chance.random())
