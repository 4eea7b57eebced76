"""Runs a search on several threads, within a share of the budget."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice, takewhile
from typing import TypeVar

from lanterncast.planner.graphs import Dice, Flags, Ints, new_dice
from lanterncast.planner.search.budget import Budget
from lanterncast.planner.search.cover import QUICK, Cover, Tuning
from lanterncast.planner.search.schedule import Schedule
from lanterncast.planner.search.spread import Spread, Worth

T = TypeVar("T")

ROUNDS = 6
"""After each round of a spread, the thread that is furthest behind starts again from the leader's state."""


class Team:
    def __init__(self, budget: Budget, seed: int) -> None:
        self.budget, self.dice = budget, [new_dice(seed, thread) for thread in range(budget.threads)]

    def cover(
        self, start: Schedule, needs: Ints, barred: Flags, share: float, tuning: Tuning = QUICK
    ) -> Schedule | None:
        """The first that any thread finds."""
        end, found = self.budget.after(share), list[Schedule]()

        def work(dice: Dice) -> None:
            counted = takewhile(lambda _: not found, self.budget.until(end))
            steps = islice(counted, 0, None, tuning.step_weight)
            if schedule := Cover(start, needs, barred, dice, tuning=tuning).search(steps):
                found.append(schedule)

        self._in_threads(work, self.dice)
        return found[0] if found else None

    def spread(self, start: Schedule, layer: int, worth: Worth, least: Ints, barred: Flags) -> Schedule:
        """Takes all the budget that is left for the top layer, and most of it for a lower one."""
        budget, last = self.budget, layer == start.problem.top
        team = [Spread(start, layer, worth, least, barred, dice) for dice in self.dice]
        team[0].top_up(budget.until(budget.after(0.03)))
        begin, end = budget.spent, budget.after(0.95 if last else 0.7)
        for round_ in range(1, ROUNDS + 1):
            self._race(team, begin, begin + (end - begin) * round_ / ROUNDS, round_ / ROUNDS)
        team[0].top_up(budget.until(budget.after(1 if last else 0.3)))
        return team[0].best

    def _race(self, team: list[Spread], start: float, pause: float, share: float) -> None:
        """Runs one round, and leaves the leader first in the team."""
        self._in_threads(
            lambda spread: spread.anneal(into * share for into in self.budget.until(pause, start)), team
        )
        team.sort(key=lambda spread: spread.record)
        if len(team) > 1:
            team[-1] = team[0].twin(team[-1].annealer.dice)

    def _in_threads(self, work: Callable[[T], None], items: Sequence[T]) -> None:
        if len(items) == 1:
            return work(items[0])
        with ThreadPoolExecutor(len(items)) as pool:
            try:
                list(pool.map(work, items))
            except BaseException:
                self.budget.cancel()
                raise
