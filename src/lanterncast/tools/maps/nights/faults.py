"""The faults of a night. Each takes the time at which it begins, and yields its events.

The kinds are those that operators report, and their sizes and lengths are invented.
"""

import math
from collections.abc import Callable, Iterator
from random import Random
from typing import NamedTuple

from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Event

_ALL, _BUSIEST, _LEADER = ("all",), ("busiest",), ("leader",)


class Interference(NamedTuple):
    """It holds some directions of links at a loss, whatever the weather does meanwhile."""

    start_s: float
    end_s: float
    ways: list[tuple[str, str]]
    rate: float = 1
    burst_ms: float = 0


class _Faults:
    def __init__(self, chance: Random, mesh: Mesh) -> None:
        self.chance, self.places = chance, {site.id: (site.x, site.y) for site in mesh.relays}
        self.links = [(mesh.relays[a].id, mesh.relays[b].id) for a, b in map(mesh.as_listed, mesh.links)]
        self.gateways = [mesh.relays[relay].id for relay in mesh.gateways]
        self.roofs = [site.id for site in mesh.relays if not site.gateway]

    def district(self, share: int) -> tuple[str, ...]:
        """One roof in `share`, round a random one."""
        centre = self.places[self.chance.choice(self.roofs)]
        nearest = sorted(self.roofs, key=lambda roof: math.dist(self.places[roof], centre))
        return tuple(nearest[: len(nearest) // share])


class OrdinaryFaults(_Faults):
    def in_a_minute(self, start_s: float) -> Iterator[Event]:
        """Perhaps a drizzle of loss, and four faults about 12 s apart, which may overlap."""
        if drizzle := self.chance.choice((0, 0, 0.005, 0.01, 0.02)):
            yield Event(start_s + 1, "loss", rate=drizzle)
        kinds = self.trunk_cut, self.trunk_dies, self.flaps, self.scattered, self.power_cut, self.shower
        for number, kind in enumerate(self.chance.sample(kinds, 4)):
            yield from kind(start_s + 4 + 12 * number + self.chance.uniform(0, 2))

    def trunk_cut(self, at: float) -> Iterator[Event]:
        yield Event(at, "cut", links=_BUSIEST)
        yield Event(at + self.chance.uniform(6, 25), "mend", links=_ALL)

    def trunk_dies(self, at: float) -> Iterator[Event]:
        yield Event(at, "kill", relays=_BUSIEST, controllers=_LEADER * self.chance.randint(0, 1))
        yield Event(at + 3, "restart", controllers=_ALL)

    def flaps(self, at: float) -> Iterator[Event]:
        for _ in range(self.chance.randint(3, 7)):
            yield Event(at, "cut", links=_BUSIEST)
            yield Event(at := at + self.chance.uniform(0.1, 0.8), "mend", links=_ALL)
            at += self.chance.uniform(0.2, 1.2)

    def scattered(self, at: float) -> Iterator[Event]:
        dead = tuple(self.chance.sample(self.roofs, len(self.roofs) // 25))
        yield Event(at, "kill", relays=dead)
        yield Event(at + self.chance.uniform(4, 10), "restart", relays=dead)

    def power_cut(self, at: float) -> Iterator[Event]:
        yield Event(at, "kill", relays=(dead := self.district(8)))
        yield from (Event(at + 5 + 0.7 * wave, "restart", relays=dead[wave::6]) for wave in range(6))

    def shower(self, at: float) -> Iterator[Event]:
        wet = set(self.district(10))
        links = tuple(ends for ends in self.links if wet.issuperset(ends))
        yield Event(at, "loss", links=links, rate=self.chance.choice((0.03, 0.06, 0.1)))
        yield Event(at + self.chance.uniform(6, 10), "loss", links=links, rate=0)


class RoughFaults(_Faults):
    def __init__(self, chance: Random, mesh: Mesh) -> None:
        super().__init__(chance, mesh)
        self.near = {
            site.id: [mesh.relays[other].id for other in others]
            for site, others in zip(mesh.relays, mesh.neighbours, strict=True)
        }
        self.roofs, gateways = [roof for roof in self.roofs if self.near[roof]], set(self.gateways)
        beside_gateways = [
            r for r in self.roofs if self.near[r][1:] and not gateways.isdisjoint(self.near[r])
        ]
        self.trunks = beside_gateways or self.roofs

    def in_a_night(self, seconds: float, every_s: int) -> Iterator[Event | Interference]:
        """One begins about every `every_s`, and no kind comes again before all have come."""
        kinds: list[Callable[[float], Iterator[Event | Interference]]]
        kinds = [self.deaf, self.mute, self.jammer, self.lorries, self.brownout, self.trunk_hangs]
        kinds += [self.gateway_dies] * (len(self.gateways) > 1)
        due: list[Callable[[float], Iterator[Event | Interference]]] = []
        for at in range(4, int(seconds) - 10, every_s):
            due = due or self.chance.sample(kinds, len(kinds))
            yield from due.pop(0)(at + self.chance.random())

    def deaf(self, at: float) -> Iterator[Interference]:
        degrees = [len(self.near[roof]) for roof in self.roofs]
        for roof in [self.chance.choice(self.trunks), *self.chance.choices(self.roofs, degrees, k=3)]:
            start = at + self.chance.uniform(0, 3)
            yield Interference(start, start + self.chance.uniform(5, 9), [(o, roof) for o in self.near[roof]])

    def mute(self, at: float) -> Iterator[Interference]:
        roof = self.chance.choice(self.trunks)
        yield Interference(at, at + 8, [(roof, other) for other in self.near[roof]])

    def jammer(self, at: float) -> Iterator[Interference]:
        ways = [
            (o, roof) for roof in self.district(12) for o in self.near[roof] if self.chance.random() < 0.6
        ]
        yield Interference(at, at + 8, ways, 0.45, self.chance.choice((0, 60, 300)))

    def lorries(self, at: float) -> Iterator[Event]:
        for ends in self.chance.sample(self.links, min(20, len(self.links))):
            yield Event(start := at + self.chance.uniform(0, 7), "cut", links=(ends,))
            yield Event(start + self.chance.uniform(0.3, 2.5), "mend", links=(ends,))

    def brownout(self, at: float) -> Iterator[Event]:
        yield Event(at, "kill", relays=(dead := self.district(15)))
        yield from (Event(at + 2 + wave, "restart", relays=dead[wave::4]) for wave in range(4))

    def trunk_hangs(self, at: float) -> Iterator[Event]:
        yield Event(at, "pause", relays=_BUSIEST)
        yield Event(at, "kill", controllers=_LEADER)
        yield Event(at + 4, "restart", controllers=_ALL)
        yield Event(at + 7, "resume", relays=_ALL)

    def gateway_dies(self, at: float) -> Iterator[Event]:
        yield Event(at, "kill", relays=(dead := (self.chance.choice(self.gateways),)))
        yield Event(at + 8, "restart", relays=dead)
