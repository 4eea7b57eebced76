"""The order in which airtime is spent: the floor, then the reserve, then the layers above the floor."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from typing import TypeVar

import numpy as np

from lanterncast.model.plan import ladder_within
from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.budget import Budget
from lanterncast.planner.search.cover import cover
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.reserve import add_standbys, ring_tolerance
from lanterncast.planner.search.schedule import Schedule
from lanterncast.planner.search.spread import Spread, Worth

T = TypeVar("T")

STANDBY_COLOURS = 12
"""About as many base-only senders as share the air in one place."""
ROUNDS = 6
"""After each round of a spread, the thread that is furthest behind starts again from the leader's state."""


class Stages:
    """Improves `best`, whose senders reach every relay in need. It fits unless `floor` is 0."""

    def __init__(self, start: Schedule, floor: int, budget: Budget, dice: Sequence[Dice]) -> None:
        self.best, self.floor, self.budget, self.dice = start, floor, budget, dice

    @property
    def problem(self) -> Problem:
        return self.best.problem

    def climb(self) -> None:
        """Raises the floor a slot at a time, thinning the layer that does not fit whole."""
        mesh, needs = self.problem.mesh, self.problem.needs(self.problem.asking)
        slots = int(self.problem.weight[self.floor])
        if self.floor:
            self.best = self.best.at(ladder_within(mesh, slots)[0])
        for more in range(max(slots + 1, mesh.layers[0].slots), sum(mesh.whole_ladder) + 1):
            ladder, layers = ladder_within(mesh, more)
            before, self.best = self.best, self.best.at(ladder)
            if not self._cover(np.minimum(needs, layers), self.problem.barred, self.budget.after(0.7)):
                self.best = before
                return
            self.floor = layers

    def raise_floor(self) -> None:
        needs = self.problem.needs(self.problem.asking)
        while self.floor < self.problem.top:
            if not self._cover(
                np.minimum(needs, self.floor + 1), self.problem.barred, self.budget.after(0.8)
            ):
                return
            self.floor += 1

    def spend_on_layers(self) -> None:
        self._spread(self._worth(), np.zeros_like(self.best.level), self.problem.barred, self.floor + 1)

    def spend_on_reserve(self) -> None:
        """In order: the floor for all, asked for or not; standbys; rings; spare slots; further layers."""
        problem, dice = self.problem, self.dice[0]
        access_points = problem.asking[:, :1]
        asked = np.minimum(problem.needs(problem.asking), self.floor)
        for common in range(self.floor, 0, -1):
            needs = np.maximum(asked, common * (access_points[:, 0] > 0))
            if self._cover(needs, problem.barred, self.budget.after(0.25)):
                break
        spare = int(problem.weight[self.floor]) * (common < problem.top)
        self._press(needs, problem.stream_slots - STANDBY_COLOURS * int(problem.weight[1]) - 3 * spare)
        add_standbys(self.best, 1, dice)
        add_standbys(self.best, common, dice, tolerated=ring_tolerance(int(problem.joined.sum())))
        # Asks change, so one that may yet come counts for a quarter of one that has.
        worth = (3 * self._worth() + access_points) / 4
        self._spread(
            worth, self.best.level.copy(), self.best.barred_from(problem.stream_slots - spare), common + 1
        )

    def _press(self, needs: Ints, enough: int) -> None:
        """Looks for backbones in ever fewer slots, so that the rest of the frame is free everywhere."""
        end, slot = self.budget.after(0.6), np.arange(self.problem.barred.shape[1])
        stride = max(1, int(self.problem.weight[self.floor]) // 3)
        while self.best.slots_used > max(enough, 0):
            if not self._cover(needs, self.problem.barred | (slot >= self.best.slots_used - stride), end):
                return

    def _cover(self, needs: Ints, barred: Flags, end: float) -> bool:
        found: list[Schedule] = []

        def work(dice: Dice) -> None:
            steps = takewhile(lambda _: not found, self.budget.until(end))
            if schedule := cover(self.best, needs, barred, dice, steps):
                found.append(schedule)

        self._in_threads(work, self.dice)
        if found:
            self.best = found[0]
        return bool(found)

    def _spread(self, worth: Worth, least: Ints, barred: Flags, lowest: int) -> None:
        for layer in range(lowest, self.problem.top + 1):
            last = layer == self.problem.top
            team = [Spread(self.best, layer, worth, least, barred, dice) for dice in self.dice]
            team[0].top_up(self.budget.until(self.budget.after(0.03)))
            start, end = self.budget.spent, self.budget.after(0.95 if last else 0.7)
            for round_ in range(1, ROUNDS + 1):
                pause = start + (end - start) * round_ / ROUNDS
                self._race(team, start, pause, round_ / ROUNDS)
                self.best = team[0].best
            team[0].top_up(self.budget.until(self.budget.after(1 if last else 0.3)))
            self.best = team[0].best

    def _race(self, team: list[Spread], start: float, pause: float, share: float) -> None:
        """Runs one round, and leaves the leader first in the team."""
        self._in_threads(
            lambda spread: spread.anneal(into * share for into in self.budget.until(pause, start)), team
        )
        team.sort(key=lambda spread: spread.record)
        if len(team) > 1:
            team[-1] = team[0].twin(team[-1].annealer.dice)

    def _worth(self) -> Worth:
        """Access points that ask, with viewers as a fraction that only breaks ties."""
        viewers = self.problem.viewers
        return np.asarray(self.problem.asking + viewers / (1 + viewers.sum(axis=0)))

    def _in_threads(self, work: Callable[[T], None], items: Sequence[T]) -> None:
        if len(items) == 1:
            return work(items[0])
        with ThreadPoolExecutor(len(items)) as pool:
            try:
                list(pool.map(work, items))
            except BaseException:
                self.budget.cancel()
                raise
