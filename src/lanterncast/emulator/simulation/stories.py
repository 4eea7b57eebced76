"""Faults drawn by chance, from which the swarm and the disaster benchmark build their scenarios."""

import math
import random
from collections.abc import Callable, Iterator
from typing import Any

from msgspec import structs

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.scenario import Disk, Event, Verb

DISKS: tuple[Disk, ...] = ("kept", "old", "empty")
AFTERMATH_S = 3.5
"""Played after the last fault, so that an outage which never ends has time to break the promise."""

Story = Callable[[], Iterator[Event]]


def _later(events: Iterator[Event], delay_s: float) -> Iterator[Event]:
    return (structs.replace(event, at=event.at + delay_s) for event in events)


class Stories:
    """Each story is a few events, timed from its own start. Stories overlap.

    Most draw from `chance` only as their events are taken, so a seed's run depends on that order too.
    """

    def __init__(self, chance: random.Random, mesh: Mesh, controllers: int) -> None:
        self._chance, self._mesh, self._controllers = chance, mesh, controllers
        self._forgetful = tuple(range((controllers - 1) // 2))
        """Only these lose their disks, so that stories which overlap still spare a majority."""
        self.drawn_by_the_swarm: list[Story] = [
            self.relay_fails,
            self.link_fails,
            self.failure_during_a_repair,
            self.relay_and_leader_fail,
            self.scattered_relays_fail,
            self.district_reboots,
            self.link_flaps,
            self.relay_flaps,
            self.only_a_detour_is_left,
            self.links_turn_lossy,
            self.everything_turns_lossy,
            self.gateway_fails,
            self.head_end_fails,
            self.minority_fails,
            self.majority_fails,
            self.everything_reboots,
        ]
        self.drawn_for_a_standby: list[Story] = [
            self.a_head_end_is_lost,
            self.a_head_end_is_lost,
            self.head_ends_flap,
            self.head_ends_hand_over,
            self.cables_fail,
            self.head_end_is_lost_during_a_switch,
            self.head_end_and_controllers_fail,
        ]

    def churn(self, seconds: float) -> Iterator[Event]:
        chance, top = self._chance, len(self._mesh.layers)
        for _ in range(round(seconds * chance.choice((0, 2, 20)))):
            point = chance.choice(self._mesh.access_points).id
            counts = tuple(chance.choice((0, 0, 1, 7)) for _ in range(top))
            yield Event(round(chance.uniform(0, seconds), 2), "viewers", ap=point, counts=counts)

    def weather(self, seconds: float) -> Iterator[Event]:
        """Losses that no survey knew of: on some links or all, steady or in bursts."""
        chance = self._chance
        for _ in range(chance.randint(1, 3)):
            links = chance.choice((None, self._any_links(1 + len(self._mesh.links) // 3)))
            rate = chance.choice((0.01, 0.03, 0.08, 0.15) if links is None else (0.05, 0.1, 0.2, 0.4))
            burst_ms = chance.choice((0, 5, 20, 50))
            yield Event(
                round(chance.uniform(0, seconds), 2), "loss", rate=rate, links=links, burst_ms=burst_ms
            )

    def relay_fails(self) -> Iterator[Event]:
        return self._outage(0, relays=(self._chance.choice(("busiest", self._any_relay())),))

    def link_fails(self) -> Iterator[Event]:
        yield Event(0, "cut", links=self._chance.choice((("busiest",), self._any_links(3))))
        yield from self._perhaps(Event(self.a_while(), "mend", links=("all",)))

    def failure_during_a_repair(self) -> Iterator[Event]:
        """The second comes while the first is being noticed, committed, flooded or switched to."""
        yield from self.relay_fails()
        second = self._chance.choice((self.relay_fails, self.link_fails, self.head_end_fails))
        delay_s = self._chance.uniform(0.05, 1.1)
        yield from _later(second(), delay_s)

    def relay_and_leader_fail(self) -> Iterator[Event]:
        yield from self._outage(0, relays=("busiest",))
        yield from self._controllers_fail(self._chance.uniform(0, 0.5), ("leader",))

    def scattered_relays_fail(self) -> Iterator[Event]:
        count = math.ceil(len(self._mesh.relays) * self._chance.uniform(0.05, 0.3))
        return self._outage(0, relays=tuple(self._any_relay() for _ in range(count)))

    def trunk_relays_fail(self, most: int) -> Iterator[Event]:
        return self._outage(0, relays=("busiest",) * self._chance.randint(3, most))

    def district_reboots(self) -> Iterator[Event]:
        return self._outage(0, relays=tuple(self._mesh.relays[relay].id for relay in self._district()))

    def link_flaps(self) -> Iterator[Event]:
        links = self._chance.choice((("busiest",), self._any_links(1)))
        for at, gap_s in self._flaps():
            yield Event(at, "cut", links=links)
            yield Event(at + gap_s, "mend", links=("all",))

    def relay_flaps(self) -> Iterator[Event]:
        relays = (self._any_relay(),)
        down, up = self._down_and_up()
        for at, gap_s in self._flaps():
            yield Event(at, down, relays=relays)
            yield Event(at + gap_s, up, relays=relays)

    def only_a_detour_is_left(self) -> Iterator[Event]:
        """Of the links out of a district, only the one furthest from a gateway stays."""
        border, hops = self._border(set(self._district())), self._mesh.hops()
        border.sort(key=lambda pair: hops[pair[0]] + hops[pair[1]])
        yield Event(0, "cut", links=self._named(border[:-1]))
        yield from self._perhaps(Event(self.a_while(), "mend", links=("all",)))

    def links_turn_lossy(self) -> Iterator[Event]:
        links = self._chance.choice((("busiest",), self._any_links(4)))
        yield Event(0, "loss", rate=self._chance.choice((0.02, 0.05, 0.2, 0.5, 0.9)), links=links)
        yield from self._perhaps(Event(self.a_while(), "loss", rate=0))

    def everything_turns_lossy(self) -> Iterator[Event]:
        rate = self._chance.choice((0.005, 0.01, 0.02, 0.1, 0.4))
        yield Event(0, "loss", rate=rate)
        yield Event(self.a_while() + 2, "loss", rate=0)

    def gateway_fails(self) -> Iterator[Event]:
        return self._outage(0, relays=(self._mesh.relays[self._chance.choice(self._mesh.gateways)].id,))

    def head_end_fails(self) -> Iterator[Event]:
        return self._outage(0, head_end=True, always_ends=True)

    def a_head_end_is_lost(self) -> Iterator[Event]:
        down, up = self._chance.choice((self._down_and_up(), self._down_and_up(), ("isolate", "rejoin")))
        yield Event(0, down, head_ends=(self._chance.choice(("active", "active", "standby", "all")),))
        yield Event(self.a_while(), up, head_ends=("all",))

    def head_ends_flap(self) -> Iterator[Event]:
        """Each loss is about as long as a takeover, so the one that returns meets its successor."""
        ways: list[tuple[Verb, Verb]] = [("pause", "resume"), ("isolate", "rejoin")]
        down, up = self._chance.choice(ways)
        for at, gap_s in self._flaps():
            yield Event(at, down, head_end=True)
            yield Event(at + gap_s, up, head_end=True)

    def head_ends_hand_over(self) -> Iterator[Event]:
        yield Event(0, "hand_over")
        second = self._chance.choice((self.a_head_end_is_lost, self.relay_fails, self.cables_fail))
        yield from _later(second(), self._chance.choice((self._chance.uniform(0, 0.4), 2)))

    def cables_fail(self) -> Iterator[Event]:
        gateways = [self._mesh.relays[relay].id for relay in self._mesh.gateways]
        cables: list[tuple[int, int | str]] = [
            (head_end_index, gateway) for head_end_index in (0, 1) for gateway in gateways
        ]
        cables.append((0, 1))
        yield Event(
            0, "cut", cables=tuple(self._chance.sample(cables, self._chance.randint(1, len(gateways))))
        )
        yield Event(self.a_while(), "mend", cables=("all",))

    def head_end_is_lost_during_a_switch(self) -> Iterator[Event]:
        yield from self._chance.choice((self.relay_fails, self.scattered_relays_fail))()
        yield from _later(self.a_head_end_is_lost(), self._chance.uniform(0.05, 1.1))

    def head_end_and_controllers_fail(self) -> Iterator[Event]:
        yield from self._chance.choice((self.minority_fails, self.majority_fails))()
        yield from _later(self.a_head_end_is_lost(), self._chance.uniform(0, 1))

    def minority_fails(self) -> Iterator[Event]:
        others = self._chance.randrange(self._controllers // 2)
        return self._controllers_fail(
            0, (self._chance.choice(("leader", "follower")), *["follower"] * others)
        )

    def majority_fails(self) -> Iterator[Event]:
        count = self._chance.randint(self._controllers // 2 + 1, self._controllers)
        names = tuple(self._chance.sample(range(self._controllers), count))
        return self._controllers_fail(0, names, disk="kept")

    def everything_reboots(self) -> Iterator[Event]:
        everything: dict[str, Any] = {"relays": ("all",), "controllers": ("all",), "head_end": True}
        yield Event(0, "kill", **everything)
        yield Event(self.a_while(), "restart", **everything)

    def old_disks_meet_lagging_members(self) -> Iterator[Event]:
        """They are a majority, but the one controller that has the newest epoch is away."""
        everyone, count = range(self._controllers), len(self._forgetful)
        lagging, up_to_date = tuple(everyone[count + 1 :]), tuple(everyone[: count + 1])
        yield Event(0, "isolate", controllers=lagging)
        yield Event(0.1, "cut", links=("busiest",))
        yield Event(2, "kill", controllers=up_to_date, head_end=True)
        yield Event(2.1, "restart", controllers=self._forgetful, disk=self._chance.choice(DISKS[1:]))
        yield Event(2.1, "rejoin", controllers=lagging)
        yield Event(2.1, "restart", head_end=True)
        yield Event(4 + self._chance.uniform(0, 1), "restart", controllers=("all",))

    def a_district_is_away(self, seconds: float, rest_stops: tuple[float, float] | None) -> Iterator[Event]:
        """Its relays leave a frame or so apart. `rest_stops` is when every other node stops, and goes on.

        Afterwards it is cut off again, because a false belief shows only when nobody can correct it.
        """
        chance, sites, inside = self._chance, self._mesh.relays, set(self._district())
        border, names = self._named(self._border(inside)), tuple(sites[relay].id for relay in sorted(inside))
        way, at = chance.choice(("pause", "cut", "cut", "cut and pause", "reconnect and pause")), 0.0
        if way != "pause":
            yield Event(0, "cut", links=border)
        if way == "reconnect and pause":
            yield Event(at := chance.uniform(0.5, 1.5), "mend", links=border)
        if way != "cut":
            yield from (Event(at + chance.uniform(0, 0.1), "pause", relays=(name,)) for name in names)
            yield Event(seconds, "resume", relays=names)
        others = tuple(site.id for relay, site in enumerate(sites) if relay not in inside)
        kinds: list[dict[str, Any]] = [{"relays": others}, {"controllers": ("all",)}, {"head_ends": ("all",)}]
        for nodes in kinds if rest_stops else ():
            for when, verb in zip(rest_stops or (), self._down_and_up(), strict=True):
                yield Event(when, verb, **nodes)
        yield Event(at := seconds + chance.choice((0, 1)) * chance.random(), "mend", links=border)
        yield Event(at := at + chance.choice((chance.random(), AFTERMATH_S)), "cut", links=border)
        yield Event(at + chance.uniform(1, 3), "mend", links=border)

    def a_while(self) -> float:
        """The seconds until a fault ends."""
        return self._chance.choice((self._chance.uniform(0.02, 1), self._chance.uniform(1, 5)))

    def _controllers_fail(
        self, at: float, names: tuple[int | str, ...], disk: Disk | None = None
    ) -> Iterator[Event]:
        down, up = self._chance.choice((self._down_and_up(), self._down_and_up(), ("isolate", "rejoin")))
        yield Event(at, down, controllers=names)
        disk = (disk or self._chance.choice(DISKS)) if up == "restart" else "kept"
        at += self.a_while()
        if disk != "kept":
            yield Event(at, up, controllers=self._forgetful, disk=disk)
        yield Event(at, up, controllers=("all",))

    def _outage(
        self,
        at: float,
        relays: tuple[str, ...] | None = None,
        head_end: bool = False,
        always_ends: bool = False,
    ) -> Iterator[Event]:
        down, up = self._down_and_up()
        yield Event(at, down, relays=relays, head_end=head_end)
        which = ("all",) if relays and "busiest" in relays else relays
        end = Event(at + self.a_while(), up, relays=which, head_end=head_end)
        yield from (end,) if always_ends else self._perhaps(end)

    def _down_and_up(self) -> tuple[Verb, Verb]:
        return self._chance.choice((("kill", "restart"), ("pause", "resume")))

    def _flaps(self) -> Iterator[tuple[float, float]]:
        at = 0.0
        for _ in range(self._chance.randint(3, 6)):
            gap_s = self._chance.uniform(0.05, 0.7)
            yield at, gap_s
            at += gap_s + self._chance.uniform(0.05, 0.7)

    def _perhaps(self, event: Event) -> tuple[Event, ...]:
        return (event,) if self._chance.random() < 0.7 else ()

    def _any_relay(self) -> str:
        sites = self._mesh.relays
        return self._chance.choice([site for site in sites if not site.gateway] or sites).id

    def _any_links(self, most: int) -> tuple[tuple[str, str], ...]:
        count = min(len(self._mesh.links), self._chance.randint(1, most))
        return self._named(self._chance.sample(self._mesh.links, count))

    def _named(self, links: list[Link]) -> tuple[tuple[str, str], ...]:
        return tuple((self._mesh.relays[a].id, self._mesh.relays[b].id) for a, b in links)

    def _border(self, inside: set[int]) -> list[Link]:
        return [link(a, b) for a, b in self._mesh.links if (a in inside) != (b in inside)]

    def _district(self) -> list[int]:
        sites, centre = self._mesh.relays, self._chance.choice(self._mesh.relays)
        nearest = sorted(
            range(len(sites)), key=lambda r: math.dist((sites[r].x, sites[r].y), (centre.x, centre.y))
        )
        size = math.ceil(len(sites) * self._chance.uniform(0.1, 0.5))
        return [relay for relay in nearest if not sites[relay].gateway][:size]
