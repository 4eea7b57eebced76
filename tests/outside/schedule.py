"""Draws what goes wrong: a scenario for the launcher, and signals that it is not told about.

Episodes overlap, so failures land during repairs. Those that touch controllers take turns, so only an
episode that means to can take the majority away.
"""

import math
import random
from dataclasses import dataclass, field

QUIET_START_S = 5
QUIET_END_S = 9
BARE_S = 5.5  # how long a bare majority is left to itself


@dataclass
class Schedule:
    header: dict
    events: list[dict] = field(default_factory=list)
    signals: list[dict] = field(default_factory=list)  # at, signal, target, and for SIGSTOP `for_s`

    @classmethod
    def empty(cls, seed: int, seconds: int, controllers: int | None) -> "Schedule":
        return cls({"seconds": seconds, "seed": seed, "controllers": controllers or (3, 5, 3)[seed % 3]})

    def in_order(self) -> "Schedule":
        """Without what would come in the last second."""
        events, signals = (
            sorted((e for e in entries if e["at"] < self.header["seconds"] - 1), key=lambda e: e["at"])
            for entries in (self.events, self.signals)
        )
        return Schedule(self.header, events, signals)


def draw_schedule(
    seed: int, mesh: dict, seconds: int, episodes: tuple[str, ...], controllers: int | None = None
) -> Schedule:
    rng = random.Random(f"schedule {seed}")
    author = Author(rng, mesh, Schedule.empty(seed, seconds, controllers))
    author.churn(seconds)
    deck, at = [], float(QUIET_START_S)
    while episodes and at < seconds - QUIET_END_S:
        deck = deck or rng.sample(episodes, len(episodes))
        getattr(author, deck.pop())(at)
        at += rng.choice((0.1, 0.4, 0.8, 2, 3.5, 5))
    return author.schedule.in_order()


class Author:
    """Each public method but `churn` writes one episode, from its failure to its cure."""

    def __init__(self, rng, mesh, schedule):
        self.rng, self.mesh, self.schedule = rng, mesh, schedule
        self.roofs = [relay["id"] for relay in mesh["relays"] if not relay["gateway"]]
        self.gateways = [relay["id"] for relay in mesh["relays"] if relay["gateway"]]
        self.controllers = schedule.header["controllers"]
        self.majority = self.controllers // 2 + 1
        self.free_at = {"controllers": 0.0, "head_end": 0.0}

    def churn(self, seconds):
        spots, top = self.mesh["access_points"], len(self.mesh["layers"])
        times = [self.rng.uniform(0, seconds) for _ in range(len(spots) * seconds // 10)]
        burst_at = self.rng.uniform(0, seconds)
        changes = [(at, self.rng.choice(spots)) for at in times] + [(burst_at, spot) for spot in spots]
        for at, spot in changes:
            most = self.rng.randint(0, top)
            counts = [self.rng.randint(0, 9) if layer < most else 0 for layer in range(top)]
            self._do(at, "viewers", ap=spot["id"], counts=counts)

    def trunk_dies(self, at):
        self._do(at, "kill", relays=["busiest"])
        self._do(at + self.rng.uniform(0.1, 1.2), "kill", relays=["busiest"])
        self._do(at + 1.2 + self._while(), "restart", relays=["all"], disk=self._disk())

    def trunk_pauses(self, at):
        self._do(at, "pause", relays=["busiest", "busiest"])
        self._do(at + self._while(), "resume", relays=["all"])

    def district_reboots(self, at):
        by_distance = self._around_a_relay()
        district = by_distance[: min(60, len(by_distance) // self.rng.randint(4, 10) + 1)]
        self._do(at, "kill", relays=district)
        self._do(at + self._while(), "restart", relays=district, disk="empty")

    def scattered_deaths(self, at):
        for relay in self.rng.sample(self.roofs, min(20, len(self.roofs) // 12 + 1)):
            death = at + self.rng.uniform(0, 1.5)
            self._do(death, "kill", relays=[relay])
            self._do(death + self._while(), "restart", relays=[relay], disk=self._disk())

    def relays_flap(self, at):
        """Each is killed again while it is still starting."""
        relays = self.rng.sample(self.roofs, min(6, len(self.roofs)))
        self._do(at, "kill", relays=relays)
        for place, relay in enumerate(relays):
            self._do(at + 0.5, "restart", relays=[relay])
            self._do(at + 0.51 + 0.02 * place, "kill", relays=[relay])
        self._do(at + 1 + self._while(), "restart", relays=relays)

    def links_are_cut(self, at):
        self._do(at, "cut", links=self._links(0.08))
        self._do(at + self.rng.uniform(0, 1), "cut", links=["busiest"])
        self._do(at + 1 + self._while(), "mend", links=["all"])

    def light_loss(self, at):
        self._do(at, "loss", rate=self.rng.choice((0.005, 0.01, 0.02, 0.02)))
        self._do(at + self.rng.uniform(4, 10), "loss", rate=0)

    def heavy_loss(self, at):
        self._do(at, "loss", rate=self.rng.uniform(0.05, 0.6))
        self._do(at + self.rng.uniform(0.5, 3), "loss", rate=0)

    def lossy_links(self, at):
        rate = self.rng.choice((0.03, 0.05, 0.1, 0.2, 0.5, 0.9))
        self._do(at, "loss", rate=rate, links=["busiest"])
        self._do(at, "loss", rate=rate, links=self._links(0.05))
        self._do(at + self.rng.uniform(4, 9), "loss", rate=0)

    def gateway_fails(self, at):
        self._fail(at, self._while(), relays=[self.rng.choice(self.gateways)])

    def head_end_fails(self, at):
        self._fail(*self._turn("head_end", at, self._while() / 2), head_end=True)

    def leader_fails_in_a_repair(self, at):
        at, span_s = self._turn("controllers", at, self._while())
        self._do(at - self.rng.uniform(0, 0.2), "kill", relays=["busiest", "busiest"])
        self._fail(at, span_s, controllers=["leader"] + ["follower"] * (self.controllers // 2 - 1))
        self._do(at + span_s + 2, "restart", relays=["all"])

    def leader_is_isolated(self, at):
        at, span_s = self._turn("controllers", at, self._while())
        self._do(at, "isolate", controllers=["leader"])
        self._do(at + 0.1, "cut", links=["busiest"])
        self._do(at + span_s, "rejoin", controllers=["all"])
        self._do(at + span_s + 2, "mend", links=["all"])

    def majority_fails(self, at):
        at, span_s = self._turn("controllers", at, self.rng.uniform(3, 6))
        self._fail(at, span_s, disk="kept", controllers=self._shuffled()[: self.majority])

    def majority_returns_in_part(self, at):
        self._die_and_return(at, self.rng.randrange(self.majority, self.controllers), apart_s=0)

    def all_die_and_a_majority_returns(self, at):
        self._die_and_return(at, self.controllers, apart_s=0)

    def controllers_die_one_by_one(self, at):
        self._die_and_return(at, self.rng.randint(self.majority, self.controllers), self.rng.uniform(0.1, 2))

    def laggards_meet_a_lost_disk(self, at):
        """They look like a majority, and none of them has the newest commit."""
        self._leave_behind(at, self.rng.choice(("old", "empty")))

    def laggards_meet_a_kept_disk(self, at):
        self._leave_behind(at, "kept")

    def relay_is_signalled(self, at):
        self._signal(at, self._while(), "sender", relays=["all"])

    def leader_is_signalled(self, at):
        self._signal(*self._turn("controllers", at, self._while()), "leader", controllers=["all"])

    def head_end_is_signalled(self, at):
        self._signal(*self._turn("head_end", at, self._while() / 2), "head-end", head_end=True)

    def _die_and_return(self, at, count, apart_s):
        """Just enough come back, with their disks, to make a majority."""
        dying_s = apart_s * (count - 1) + self.rng.uniform(0.2, 1.5)
        at, _ = self._turn("controllers", at, dying_s + BARE_S)
        lost = self._shuffled()[:count]
        for place, controller in enumerate(lost):
            self._do(at + place * apart_s, "kill", controllers=[controller])
        back = self.rng.sample(lost, self.majority - (self.controllers - count))
        self._do(at + dying_s, "restart", controllers=back, disk="kept")
        self._need_a_commit(at + dying_s)

    def _leave_behind(self, at, disk):
        """A minority misses a repair. Then the others die, and one of them returns to that minority."""
        at, _ = self._turn("controllers", at, 3.5 + BARE_S)
        order = self._shuffled()
        others, laggards = order[: self.majority], order[self.majority :]
        away, back = self.rng.choice((("isolate", "rejoin"), ("pause", "resume"), ("kill", "restart")))
        self._do(at, away, controllers=laggards)
        self._do(at + self.rng.uniform(0, 1), "kill", relays=["busiest", "busiest"])
        self._do(at + self.rng.uniform(1.5, 2.5), "kill", controllers=others)
        self._do(at + 2.5, "restart", relays=["all"])  # so that a lost epoch would not be planned again alike
        self._do(at + 2.6, "kill", relays=["busiest"] * 3)
        self._do(at + self.rng.uniform(3, 3.5), back, controllers=laggards)
        self._do(at + self.rng.uniform(3.05, 3.5), "restart", controllers=others[:1], disk=disk)
        self._need_a_commit(at + 3.5)

    def _need_a_commit(self, at):
        """The absent controllers stay away for longer than an outage may last."""
        need_at, end = at + self.rng.uniform(0, 1), at + BARE_S
        if self.rng.random() < 0.4 or self.free_at["head_end"] > need_at:
            self._do(need_at, "kill", relays=["busiest"] * (2 + len(self.roofs) // 25))
        else:
            self._do(need_at, "kill", head_end=True)
            self._do(need_at + 0.3, "restart", head_end=True)
            self.free_at["head_end"] = end
        self._do(end, "restart", controllers=["all"], relays=["all"], disk="kept")

    def _around_a_relay(self):
        """Every relay, nearest first."""
        centre = self.rng.choice(self.mesh["relays"])
        by_distance = sorted(
            self.mesh["relays"], key=lambda r: math.hypot(r["x"] - centre["x"], r["y"] - centre["y"])
        )
        return [relay["id"] for relay in by_distance]

    def _shuffled(self):
        return self.rng.sample(range(self.controllers), self.controllers)

    def _fail(self, at, span_s, disk=None, **who):
        back = {"controllers": ["all"]} if "controllers" in who else who
        if self.rng.random() < 0.6:
            self._do(at, "kill", **who)
            self._do(at + span_s, "restart", **back, disk=disk or self._disk())
        else:
            self._do(at, "pause", **who)
            self._do(at + span_s, "resume", **back)

    def _signal(self, at, span_s, target, **who):
        if self.rng.random() < 0.5:
            self.schedule.signals.append({"at": at, "signal": "SIGKILL", "target": target})
            self._do(at + span_s + 0.5, "restart", **who, disk=self._disk())
        else:
            self.schedule.signals.append({"at": at, "signal": "SIGSTOP", "target": target, "for_s": span_s})

    def _turn(self, role, at, span_s):
        at = max(at, self.free_at[role])
        self.free_at[role] = at + span_s + 2.5
        return at, span_s

    def _do(self, at, verb, **fields):
        self.schedule.events.append({"at": round(at, 2), "do": verb, **fields})

    def _links(self, share):
        return self.rng.sample(self.mesh["links"], int(share * len(self.mesh["links"])) + 1)

    def _while(self):
        return self.rng.choice((0.2, 0.7, 1.5, 4, 6)) * self.rng.uniform(0.8, 1.2)

    def _disk(self):
        return self.rng.choice(("kept", "old", "empty"))


EPISODES = tuple(name for name in vars(Author) if not name.startswith("_") and name != "churn")
