"""Draws rough cities, with links of mixed quality and uneven demand, and the weather and failures in them.

Episodes come one at a time, as disasters do, and each ends with the links back as the mesh file has them.
"""

import math
import random
from collections import defaultdict
from dataclasses import replace

from .schedule import Author, Schedule

USABLE_RATES, BAD_RATES = (0.01, 0.02, 0.05, 0.08, 0.12, 0.16, 0.2), (0.3, 0.5, 0.8)
BURSTS_MS = (5, 30, 100)


def roughened(seed: int, mesh: dict) -> dict:
    """Some links lose packets from launch. One neighbourhood asks for much, and the rest for little."""
    rng = random.Random(f"rough {seed}")
    lossy_share, bad_share = rng.choice((0.1, 0.3, 0.6)), rng.choice((0, 0.1, 0.25))
    link_loss = [
        [*link, rng.choice(BAD_RATES if rng.random() < bad_share else USABLE_RATES)]
        for link in mesh["links"]
        if rng.random() < lossy_share
    ]
    places, top = {relay["id"]: (relay["x"], relay["y"]) for relay in mesh["relays"]}, len(mesh["layers"])
    stage = rng.choice(list(places.values()))
    crowded = set(sorted(places, key=lambda name: math.dist(places[name], stage))[: len(places) // 5])
    spots = [
        spot | {"asks": top if spot["relay"] in crowded else rng.choice((1, 1, 2, 2, 3))}
        for spot in mesh["access_points"]
    ]
    return mesh | {"name": f"rough-{mesh['name']}", "link_loss": link_loss, "access_points": spots}


class Weather(Author):
    """Each public method but `churn` and `clear_up` writes one episode, and returns its last blow's time."""

    def churn(self, seconds):
        """Viewers stay near what the mesh file asks, until a crowd fills one neighbourhood for a while."""
        spots, top = self.mesh["access_points"], len(self.mesh["layers"])
        for spot in self.rng.choices(spots, k=len(spots) * seconds // 10):
            self._watch(self.rng.uniform(0, seconds), spot, self.rng.randint(0, spot["asks"]), 9)
        square, at = set(self._district()), self.rng.uniform(0, seconds)
        for spot in (spot for spot in spots if spot["relay"] in square):
            self._watch(at + self.rng.uniform(0, 2), spot, top, 200)

    def clear_up(self, at):
        by_rate = defaultdict(list)
        for *link, rate in self.mesh.get("link_loss", ()):
            by_rate[rate].append(link)
        self._do(at, "loss", rate=0)
        for rate, links in by_rate.items():
            self._do(at, "loss", rate=rate, links=links)
        self._do(at, "mend", links=["all"])
        self._do(at, "restart", relays=["all"], controllers=["all"])

    def rain(self, at):
        self._do(at, "loss", rate=self.rng.choice((0.05, 0.1, 0.15, 0.2)))
        return at

    def bursts(self, at):
        self._do(at, "loss", rate=self.rng.choice((0.02, 0.05, 0.1)), burst_ms=self.rng.choice(BURSTS_MS))
        return at

    def trunks_die_in_rain(self, at):
        death = self.rain(at) + self.rng.uniform(0.5, 3)
        self._do(death, "kill", relays=["busiest"] * self.rng.randint(1, 3))
        return death

    def trunk_and_leader_die(self, at):
        self._do(at, "kill", relays=["busiest"], controllers=["leader"])
        return at

    def trunk_link_fades(self, at):
        self._do(at, "loss", rate=self.rng.choice((0.15, 0.2, 0.25, 0.4, 0.7)), links=["busiest"])
        return at

    def squall_over_a_district(self, at):
        district = set(self._district())
        links = [link for link in self.mesh["links"] if district.intersection(link)]
        self._do(at, "loss", rate=self.rng.choice((0.15, 0.2, 0.4)), links=links or self._links(0))
        return at

    def district_fails(self, at):
        span_s = self._while()
        self._fail(at, span_s, relays=self._district())
        return at + span_s

    def trunk_is_killed_from_outside(self, at):
        self.schedule.signals.append({"at": at, "signal": "SIGKILL", "target": "sender"})
        return at

    def helper_process_is_signalled(self, at):
        """A shard or a keeper takes its relays with it, as a machine would."""
        order = {"at": at, "signal": "SIGKILL", "target": self.rng.choice(("lc shard:0", "lc relays:0"))}
        if self.rng.random() < 0.4:
            order |= {"signal": "SIGSTOP", "target": "lc shard:0", "for_s": self.rng.uniform(1, 4)}
        self.schedule.signals.append(order)
        return at + order.get("for_s", 0)

    def _district(self):
        return self._around_a_relay()[: len(self.mesh["relays"]) // self.rng.randint(5, 12) + 1]

    def _watch(self, at, spot, layers, most):
        counts = [self.rng.randint(1, most) * (layer < layers) for layer in range(len(self.mesh["layers"]))]
        self._do(at, "viewers", ap=spot["id"], counts=counts)


WEATHER = tuple(name for name in vars(Weather) if name[0] != "_" and name not in ("churn", "clear_up"))


def made_one_way(seed: int, mesh: dict, schedule: Schedule) -> tuple[dict, Schedule]:
    """The same trial, but half of its lossy links, and of its spells of loss, differ by direction."""
    rng, events, link_loss = random.Random(f"one way {seed}"), [], []
    for row in mesh.get("link_loss", ()):
        link_loss.append([*row, rng.choice((0, *USABLE_RATES, *BAD_RATES))] if rng.random() < 0.5 else row)
    clearings = {event["at"] for event in schedule.events if event.get("rate") == 0 and "links" not in event}
    for event in schedule.events:
        if event["do"] == "loss" and event["rate"] and event["at"] not in clearings and rng.random() < 0.5:
            turned = [
                link if isinstance(link, str) else link[:: rng.choice((1, -1))]
                for link in event.get("links", ())
            ]
            event = event | {"one_way": True} | ({"links": turned} if turned else {})
        elif event["do"] == "mend" and event["at"] in clearings:
            back = defaultdict(list)
            for a, b, _, rate in (row for row in link_loss if len(row) == 4):
                back[rate].append([b, a])
            events += [
                {"at": event["at"], "do": "loss", "rate": rate, "links": links, "one_way": True}
                for rate, links in back.items()
            ]
        events.append(event)
    return mesh | {"link_loss": link_loss}, replace(schedule, events=events)
