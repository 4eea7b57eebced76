"""Draws failures of much of a city at once.

They come one at a time, with quiet between. A fault that made a dark relay unreachable again would start its
3 s afresh, and so hide how long the first had kept it dark.
"""

import random
from collections import Counter

from .schedule import Author, Schedule
from .weather import Weather

RECOVERY_S = 7


def draw_disasters(
    seed: int, mesh: dict, seconds: int, disasters: tuple[str, ...], controllers: int | None = None
) -> Schedule:
    """`disasters` are all of `WEATHER`, or none of them. With none at all, there is only churn."""
    rng = random.Random(f"disasters {seed}")
    kind = _Takeovers if set(disasters) & {*DISASTERS, *ODDITIES, *TAKEOVERS} else Weather
    author = kind(rng, mesh, Schedule.empty(seed, seconds, controllers))
    author.churn(seconds)
    events, signals, deck, at = author.schedule.events, author.schedule.signals, [], rng.uniform(0.3, 4)
    while disasters:
        deck = deck or rng.sample(disasters, len(disasters))
        written, signalled = len(events), len(signals)
        end = getattr(author, deck.pop())(at) + RECOVERY_S
        if end > seconds:
            del events[written:], signals[signalled:]
            break
        author.clear_up(end)
        at = end + rng.uniform(1, 4)
    return author.schedule.in_order()


class _Disasters(Author):
    """Each public method but `clear_up` writes one disaster, and returns the time of its last blow."""

    def clear_up(self, at):
        self._do(at, "loss", rate=0)
        self._do(at, "mend", links=["all"])
        self._do(at, "restart", relays=["all"], controllers=["all"])

    def city_reboots(self, at):
        """A minority of the controllers may lose their disks."""
        back = at + self._while()
        everyone = [*self.gateways, *self.roofs]
        self._do(at, "kill", relays=everyone, controllers=list(range(self.controllers)), head_end=True)
        if self.rng.random() < 0.3:
            minority = self._shuffled()[self.majority :]
            self._do(back, "restart", controllers=minority, disk=self.rng.choice(("old", "empty")))
        self._do(back, "restart", relays=everyone, controllers=["all"], head_end=True)
        return back

    def city_reboots_with_links_cut(self, at):
        """The stored plan may have been repaired round the cuts, or know nothing of them."""
        self._cut_trunks(at)
        return self.city_reboots(at + self.rng.choice((0, 0, 0.3, 2.5)))

    def city_reboots_under_loss(self, at):
        self._drizzle(at)
        return self.city_reboots(at + 1)

    def all_relays_fail(self, at):
        """The controllers stay up, and see them go."""
        span_s = self._while()
        self._fail(at, span_s, relays=[*self.rng.choice(([], self.gateways)), *self.roofs])
        return at + span_s

    def district_reboots_under_loss(self, at):
        district, back = self._large_district(), at + 1 + self._while()
        self._drizzle(at)
        self._do(at + 1, "kill", relays=district)
        self._do(back, "restart", relays=district, disk="empty")
        return back

    def district_thaws_as_links_are_cut(self, at):
        district, back = self._large_district(), at + self._while()
        cut_at = back + self.rng.uniform(0, 1)
        self._do(at, "pause", relays=district)
        self._do(back, "resume", relays=district)
        self._cut_trunks(cut_at)
        return cut_at

    def island_rejoins_by_a_few_links(self, at):
        """It has been alone for long enough to lose the time."""
        district, back = set(self._large_district()), at + self.rng.uniform(4, 9)
        border = [link for link in self.mesh["links"] if len(district.intersection(link)) == 1]
        if border:
            self._do(at, "cut", links=border)
            self._do(back, "mend", links=self.rng.sample(border, len(border) // 10 + 1))
        return back

    def trunks_die_after_heavy_loss(self, at):
        clear = at + self.rng.uniform(1, 3)
        death = clear + self.rng.uniform(0, 0.8)
        self._do(at, "loss", rate=self.rng.uniform(0.15, 0.6))
        self._do(clear, "loss", rate=self.rng.choice((0, 0, 0.01)))
        self._do(death, "kill", relays=self._trunks())
        return death

    def trunks_and_leader_die_under_loss(self, at):
        self._drizzle(at)
        self._do(at + 2, "kill", relays=self._trunks(), controllers=["leader"])
        return at + 2

    def hubs_fail_under_loss(self, at):
        """In a city without hubs, the relays with the most links."""
        ends = Counter(relay for link in self.mesh["links"] for relay in link)
        span_s = self._while()
        self._drizzle(at)
        self._fail(at + 4, span_s, relays=[relay for relay, _ in ends.most_common(self.rng.randint(1, 3))])
        return at + 4 + span_s

    def _drizzle(self, at):
        """Loss that leaves every link usable."""
        self._do(at, "loss", rate=self.rng.choice((0.01, 0.02)))

    def _cut_trunks(self, at):
        self._do(at, "cut", links=["busiest"] * self.rng.randint(1, 4))
        self._do(at, "cut", links=self._links(self.rng.uniform(0.03, 0.15)))

    def _trunks(self):
        return ["busiest"] * (2 + len(self.roofs) // self.rng.randint(12, 25))

    def _large_district(self):
        return self._around_a_relay()[: int(len(self.mesh["relays"]) * self.rng.uniform(0.2, 0.6)) + 1]


class _Oddities(_Disasters):
    """Wrong configurations, long bursts, and failures that must stay local."""

    def relays_return_misconfigured(self, at):
        """Alone, or as all the others reboot. They are stopped again before the clearing up."""
        wrong, back = self.rng.sample(self.roofs, self.rng.randint(1, 3)), at + self._while()
        self._do(at, "kill", relays=self.rng.choice((wrong, [*self.gateways, *self.roofs])))
        self._do(back, "restart", relays=wrong, misconfigured=True)
        self._do(back + 0.01, "restart", relays=["all"])
        self._do(back + RECOVERY_S - 0.1, "kill", relays=wrong)
        return back

    def links_block_in_long_bursts(self, at):
        rate, burst_ms = self.rng.choice((0.1, 0.2)), self.rng.choice((300, 600, 1000))
        self._do(at, "loss", rate=rate, burst_ms=burst_ms, links=self._links(0.03))
        return at

    def one_relay_keeps_failing(self, at):
        relay = self.rng.choice([b if a in self.gateways else a for a, b in self._links_at_gateways()])
        for _ in range(4):
            span_s = self.rng.uniform(0.2, 1.5)
            self._fail(at, span_s, relays=[relay])
            at += span_s + self.rng.uniform(0.5, 2)
        return at

    def one_trunk_fails(self, at):
        verb, role = self.rng.choice((("kill", "relays"), ("cut", "links")))
        self._do(at, verb, **{role: ["busiest"]})
        return at

    def _links_at_gateways(self):
        return [link for link in self.mesh["links"] if set(link) & set(self.gateways)]


class _Takeovers(_Oddities):
    """For a cluster with two head-ends. Each episode ends with both back."""

    def active_head_end_is_lost(self, at):
        """It may be back before the other has taken over, just as it does, or long after."""
        return self._lose(at, self.rng.choice((self.rng.uniform(0.1, 1.2), 3.5)), head_end=True)

    def standby_is_lost(self, at):
        return self._lose(at, self._while() / 2, head_ends=["standby"])

    def head_end_and_leader_are_lost(self, at):
        """A repair must still be committed afterwards."""
        self._do(at + 3.1, "kill", relays=["busiest"] * 2)
        return self._lose(at, 6.5, head_end=True, controllers=["leader"])

    def head_end_is_lost_in_a_repair(self, at):
        self._do(at, "kill", relays=["busiest"] * self.rng.randint(1, 4))
        return self._lose(at + self.rng.uniform(0, 0.8), 3.5, head_end=True)

    def head_ends_are_lost_in_turn(self, at):
        """The second goes as the first returns, or just before."""
        back = self._lose(at, self.rng.uniform(0.3, 2), head_ends=[0])
        return self._lose(back + self.rng.uniform(-0.2, 1), 3.5, head_ends=[1])

    def head_end_is_lost_without_a_majority(self, at):
        self._do(at, "kill", controllers=self._shuffled()[: self.majority])
        back = self._lose(at + 1, 4, head_end=True)
        self._do(back, "restart", controllers=["all"])
        return back

    def cable_is_cut(self, at):
        """Between the head-ends, from one to a gateway, or from one to all that it has but controllers."""
        one = self.rng.randrange(2)
        to_gateways = [[one, gateway] for gateway in self.gateways]
        cables = self.rng.choice(([[0, 1]], to_gateways[:1], to_gateways, [[0, 1], *to_gateways]))
        self._do(at, "cut", links=[], cables=cables)
        self._do(at + 3.5, "mend", links=[], cables=cables)
        return at + 3.5

    def head_end_hands_over(self, at):
        self._do(at, "hand_over")
        return at

    def active_head_end_is_signalled(self, at):
        order = self.rng.choice(({"signal": "SIGKILL"}, {"signal": "SIGSTOP", "for_s": self._while() / 2}))
        self.schedule.signals.append({"at": at, "target": "active", **order})
        return at + order.get("for_s", 0)

    def both_head_ends_reboot(self, at):
        back = at + self._while() / 2
        self._do(at, "kill", head_ends=["all"])
        self._do(back, "restart", head_ends=[self.rng.randrange(2)], disk=self._disk())
        self._do(back + 3.5, "restart", head_ends=["all"])
        return back + 3.5

    def _lose(self, at, span_s, **who):
        away, back = self.rng.choice((("kill", "restart"), ("pause", "resume"), ("isolate", "rejoin")))
        returning = {"head_ends": [t if t in (0, 1) else "all" for t in who.get("head_ends", ["all"])]}
        returning |= {"controllers": ["all"]} if "controllers" in who else {}
        self._do(at, away, **who)
        self._do(at + span_s, back, **returning, **({"disk": self._disk()} if away == "kill" else {}))
        return at + span_s


DISASTERS, ODDITIES, TAKEOVERS = (
    tuple(name for name in vars(kind) if not name.startswith("_") and name != "clear_up")
    for kind in (_Disasters, _Oddities, _Takeovers)
)
