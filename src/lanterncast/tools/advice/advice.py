"""Ranks changes, and spends a budget.

Invariant: every figure that comes out is that of a valid plan of the changed mesh. The graph only chooses
which changes get a plan.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import cache, cached_property, partial
from typing import Any, NamedTuple, TypeVar

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.planner.local import repair
from lanterncast.planner.search import first_plan
from lanterncast.tools.advice import shopping, shortlist
from lanterncast.tools.advice.changes import KINDS, changed
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths, Reach
from lanterncast.tools.advice.shopping import Basket
from lanterncast.tools.advice.trials import Found, Search, Trial, carried_over, effort_for, planners, trial

RATE_WEIGHT = 0.25
"""What the whole top rate counts for at a lit access point, beside a first picture at a dark one."""
RATE_TRIALS_BY_RELAYS, MOST_RATE_TRIALS = 2000, 30
"""A smaller mesh is planned sooner, so more changes are tried for its rate."""

T = TypeVar("T")
Progress = Callable[[int, int], None]
"""Told, from any thread, how many plans are done, and of how many so far."""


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
    first_plan.warm_up()
    repair.warm_up()
    paths = Paths.of(market.mesh)
    with planners(market.mesh) as pool:
        plans = _Plans(market, pool, progress)
        singles = shortlist.for_paths(market, paths, count)
        plans.expect([(change,) for change in singles])
        spends = market.budget < math.inf
        baskets = [shopping.fill(market, paths, thrifty=thrifty) for thrifty in (True, False) if spends]
        plans.expect(baskets)
        first, hopes = plans.first(), []
        if first.score.floor_mbps < market.mesh.layers[-1].mbps:
            tries = min(MOST_RATE_TRIALS, 3 + RATE_TRIALS_BY_RELAYS // len(market.mesh.relays))
            hopes = shortlist.for_rate(market, paths, first.plan, tries)
        plans.search([(change,) for change in hopes])
        weighed = plans.weigh([(change,) for change in singles + hopes])
        options = [each for each in weighed if each.changes[0] in singles or _is_faster(each, plans.today)]
        purchase = _purchase(market, paths, plans, options, baskets) if spends else None
        options.sort(key=lambda option: (-option.gain / option.price, KINDS.index(option.changes[0].kind)))
        options = shortlist.best_and_varied(
            options,
            count,
            lambda option: option.changes[0].kind,
            (lambda o: o.reach.reachable, lambda o: -o.reach.cut_off, lambda o: o.trial.score.floor_mbps),
        )
        return Advice(market, plans.today, options, purchase, plans.count)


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
    faster = [option for option in options if _is_faster(option, plans.today)]
    if faster:
        start = max(faster, key=lambda option: option.gain).changes
        baskets = [*baskets, shopping.fill(market, paths, start, thrifty=True)]
    rivals = options + plans.weigh(list(filter(None, baskets)))
    return max(rivals, key=lambda option: (option.gain, -option.price), default=None)


class _Plans:
    """The plans that are made or under way, by the set of changes that each is for."""

    def __init__(self, market: Market, pool: Executor, progress: Progress) -> None:
        self._market, self._pool, self._progress = market, pool, progress
        self._effort = effort_for(market.mesh)
        self._mesh_with = cache(partial(changed, market.mesh))
        self._jobs: list[Future[Any]] = []
        self._searches: defaultdict[Basket, list[Future[Found | UserError]]] = defaultdict(list)
        self._carried: dict[Basket, Future[Found | None]] = {}
        for search in self._effort.today:
            self._start((), search)

    @property
    def count(self) -> int:
        return sum(map(len, self._searches.values()))

    def search(self, baskets: list[Basket]) -> None:
        for changes in baskets:
            if not self._searches[changes]:
                self._start(changes, self._effort.change)

    def expect(self, baskets: list[Basket]) -> None:
        """They are going to be weighed, so whatever they are sure to need may begin."""
        if self._effort.searches_all:
            self.search(baskets)

    def first(self) -> Trial:
        """The soonest plan of the mesh as it is."""
        found = self._searches[()][0].result()
        return self.today.trial if isinstance(found, UserError) else Trial(self._market.mesh, *found)

    @cached_property
    def today(self) -> Option:
        if not (best := self._best(())):
            raise UserError(str(self._searches[()][0].result()))
        return Option((), 0, best, Paths.of(self._market.mesh).reach, 0)

    def weigh(self, baskets: list[Basket]) -> list[Option]:
        """Those that have a plan and gain something."""
        baskets, today, options = list(dict.fromkeys(baskets)), self.today, []
        self.expect(baskets)
        for changes in baskets:
            if changes not in self._carried:
                self._carried[changes] = self._submit(carried_over, changes, today.trial.plan)
        self.search([changes for changes in baskets if self._slots_lost(changes) > 0])
        for changes in baskets:  # Two searches of one mesh often differ by a slot.
            if 0 < self._slots_lost(changes) <= 1 and len(self._searches[changes]) == 1:
                self._start(changes, self._effort.change._replace(seed=1))
        for changes in baskets:
            if best := self._best(changes):
                reach = Paths.of(best.mesh).reach
                options.append(
                    Option(changes, self._market.price(*changes), best, reach, gain(today, best, reach))
                )
        return [option for option in options if option.gain > 0]

    def _slots_lost(self, changes: Basket) -> float:
        """From today's lowest rate, by the best plan so far."""
        if not (best := self._best(changes)):
            return math.inf
        return round(
            (self.today.trial.score.floor_mbps - best.score.floor_mbps) / best.mesh.radio.slot_mbps, 3
        )

    def _best(self, changes: Basket) -> Trial | None:
        results: list[Found | UserError | None] = [search.result() for search in self._searches[changes]]
        results += [self._carried[changes].result()] if changes in self._carried else []
        trials = (Trial(self._mesh_with(changes), *found) for found in results if isinstance(found, tuple))
        return max(trials, key=lambda each: each.merit, default=None)

    def _start(self, changes: Basket, search: Search) -> None:
        self._searches[changes].append(self._submit(trial, changes, search))

    def _submit(self, work: Callable[[Mesh, Any], T], changes: Basket, given: object) -> Future[T]:
        self._jobs.append(job := self._pool.submit(work, self._mesh_with(changes), given))
        job.add_done_callback(lambda _: self._tell_progress())
        self._tell_progress()
        return job

    def _tell_progress(self) -> None:
        self._progress(sum(job.done() for job in self._jobs), len(self._jobs))
