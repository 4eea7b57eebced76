"""Ranks changes, and spends a budget.

Invariant: every figure that comes out is that of a valid plan of the changed mesh. The graph only chooses
which changes get a plan.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import NamedTuple

from lanterncast.model.errors import UserError
from lanterncast.model.plan import Plan
from lanterncast.model.score import Score
from lanterncast.planner.search.first_plan import warm_up
from lanterncast.tools.advice import shopping, shortlist
from lanterncast.tools.advice.changes import KINDS, changed
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths, Reach
from lanterncast.tools.advice.shopping import Basket
from lanterncast.tools.advice.trials import STEPS, Trial, carried_over, planners, trial

RATE_WEIGHT = 0.25
"""What the whole top rate counts for at a lit access point, beside a first picture at a dark one."""
RATE_TRIALS_BY_RELAYS, MOST_RATE_TRIALS = 2000, 30
"""A smaller mesh is planned sooner, so more changes are tried for its rate."""

Progress = Callable[[int, int], None]
"""Told how many plans are done, and of how many so far."""


class Option(NamedTuple):
    changes: Basket
    price: float
    trial: Trial
    reach: Reach
    gain: float
    """In access points: see `gain`."""


class Advice(NamedTuple):
    market: Market
    today: Option
    options: list[Option]
    """Single changes, with the most gain for the price first."""
    purchase: Option | None
    """With a budget, the set of changes that gains most within it, if any gains."""
    planned: int


def advise(market: Market, count: int, progress: Progress = lambda done, total: None) -> Advice:
    """Raises UserError if no plan fits the mesh as it is."""
    warm_up()
    paths = Paths.of(market.mesh)
    with planners(market.mesh) as pool:
        plans = _Plans(market, pool, progress)
        # A gain must not be a search's good luck, so the mesh as it is gets a longer one too, and more seeds.
        for steps, seed in ((STEPS, 0), (None, 0), (STEPS, 1)):
            plans.start((), steps, seed)
        singles = shortlist.for_paths(market, paths, count)
        plans.start_each([(change,) for change in singles])
        spends = market.budget < math.inf
        baskets = [shopping.fill(market, paths, thrifty=thrifty) for thrifty in (True, False) if spends]
        plans.start_each(baskets)
        first, hopes = plans.first(), []
        if first.score.floor_mbps < market.mesh.layers[-1].mbps:
            tries = min(MOST_RATE_TRIALS, 3 + RATE_TRIALS_BY_RELAYS // len(market.mesh.relays))
            hopes = shortlist.for_rate(market, paths, first.plan, tries)
        weighed = plans.weigh([(change,) for change in singles + hopes])
        options = [each for each in weighed if each.changes[0] in singles or _is_faster(each, plans.today())]
        purchase = _purchase(market, paths, plans, options, baskets) if spends else None
        options.sort(key=lambda option: (-option.gain / option.price, KINDS.index(option.changes[0].kind)))
        options = shortlist.best_and_varied(
            options,
            count,
            lambda option: option.changes[0].kind,
            (lambda o: o.reach.reachable, lambda o: -o.reach.cut_off, lambda o: o.trial.score.floor_mbps),
        )
        return Advice(market, plans.today(), options, purchase, plans.count)


def gain(today: Option, after: Trial, reach: Reach) -> float:
    """The paths' worth, and the change in the lowest rate as a share of the top, for all who have it now."""
    mesh, before = after.mesh, today.trial.score
    mbps = after.score.floor_mbps - before.floor_mbps
    in_rate = RATE_WEIGHT * before.access_points * mbps / mesh.layers[-1].mbps
    return round(reach.worth - today.reach.worth + in_rate, 2)


def _is_faster(option: Option, today: Option) -> bool:
    return option.trial.score.floor_mbps > today.trial.score.floor_mbps


def _purchase(
    market: Market, paths: Paths, plans: "_Plans", options: list[Option], baskets: list[Basket]
) -> Option | None:
    """Only a plan shows what raises the rate, so the best change that does is tried as a start too."""
    faster = [option for option in options if _is_faster(option, plans.today())]
    if faster:
        start = max(faster, key=lambda option: option.gain).changes
        baskets = [*baskets, shopping.fill(market, paths, start, thrifty=True)]
    rivals = options + plans.weigh(list(filter(None, baskets)))
    return max(rivals, key=lambda option: (option.gain, -option.price), default=None)


class _Plans:
    """The searches so far, by the set of changes that each is for."""

    def __init__(self, market: Market, pool: Executor, progress: Progress) -> None:
        self._market, self._pool, self._progress = market, pool, progress
        self._searches: dict[Basket, list[Future[tuple[Plan, Score] | UserError]]] = {}

    @property
    def count(self) -> int:
        return sum(map(len, self._searches.values()))

    def start(self, changes: Basket, steps: int | None = STEPS, seed: int = 0) -> None:
        search = self._pool.submit(trial, changed(self._market.mesh, changes), steps, seed)
        self._searches.setdefault(changes, []).append(search)

    def start_each(self, baskets: list[Basket]) -> None:
        for changes in baskets:
            if changes not in self._searches:
                self.start(changes)

    def first(self) -> Trial:
        """The soonest plan of the mesh as it is."""
        found = self._searches[()][0].result()
        return self.today().trial if isinstance(found, UserError) else Trial(self._market.mesh, *found)

    def today(self) -> Option:
        if not (trials := self._trials(())):
            raise UserError(str(self._searches[()][0].result()))
        return Option((), 0, max(trials, key=lambda each: each.merit), Paths.of(self._market.mesh).reach, 0)

    def weigh(self, baskets: list[Basket]) -> list[Option]:
        """Those that have a plan and gain something."""
        baskets = list(dict.fromkeys(baskets))
        self.start_each(baskets)
        today, options = self.today(), []
        for changes in baskets:  # Two searches of one mesh often differ by a slot.
            if (best := self._best(changes, today)) and len(self._searches[changes]) == 1:
                fall = today.trial.score.floor_mbps - best.score.floor_mbps
                if 0 < round(fall / best.mesh.radio.slot_mbps, 3) <= 1:
                    self.start(changes, seed=1)
        for changes in baskets:
            if best := self._best(changes, today):
                reach = Paths.of(best.mesh).reach
                options.append(
                    Option(changes, self._market.price(*changes), best, reach, gain(today, best, reach))
                )
        return [option for option in options if option.gain > 0]

    def _best(self, changes: Basket, today: Option) -> Trial | None:
        carried = carried_over(changed(self._market.mesh, changes), today.trial.plan)
        return max(filter(None, [*self._trials(changes), carried]), key=lambda each: each.merit, default=None)

    def _trials(self, changes: Basket) -> list[Trial]:
        results = [search.result() for search in self._searches[changes]]
        self._progress(sum(each.done() for some in self._searches.values() for each in some), self.count)
        mesh = changed(self._market.mesh, changes)
        return [Trial(mesh, *found) for found in results if not isinstance(found, UserError)]
