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
    """`disasters` are all of `DISASTERS`, or all of `WEATHER`. With none, there is only churn."""
    rng = random.Random(f"disasters {seed}")
    kind = _Disasters if set(disasters) & set(DISASTERS) else Weather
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


DISASTERS = tuple(name for name in vars(_Disasters) if not name.startswith("_") and name != "clear_up")
