"""One step of the search: anneal the levels against crowds, then see whether real slots agree.

A crowd's load is quick to update but optimistic: levels that overfill no crowd may still have no colouring.
Where slots run out, the relays nearby are given a margin, which makes their crowds look fuller.
"""

import copy
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lanterncast.planner import work
from lanterncast.planner.crowds import CrowdPool
from lanterncast.planner.graphs import Dice, Flags, Floats, Ints
from lanterncast.planner.search.backbone import HEAT, Costs, sweep
from lanterncast.planner.search.limits import afford
from lanterncast.planner.search.schedule import Schedule
from lanterncast.planner.slots import fill_slots

COOLING = (HEAT // 8, 1)
FIRST_PRICE = 10
"""In rises."""
PRICE_MEMORY_STEPS = 25
MOST_MARGIN_PERCENT = 10
MARGIN_MEMORY_STEPS = 12
NEARLY_COLOURED = 0.15
"""Slots lacking, for each sender."""


class Pace(NamedTuple):
    phases: tuple[tuple[int, int], ...] = ((HEAT, 8), COOLING, COOLING)
    """Heat and sweeps. Each phase begins by looking for crowds that the one before has overfilled."""
    moves_per_relay: int = 10
    """In a sweep. After each, the price of every overfilled crowd rises."""
    stuck_price: int = 60
    """In rises."""
    first_margin_percent: int = 4
    changes_limits: bool = False
    last_evictions: int = 0
    """So many more for each sender, if the levels are `NEARLY_COLOURED`."""


USUAL_PACE = Pace()


class Running(NamedTuple):
    """What a search must know of the plan that it follows."""

    level: Ints | None = None
    """With this, each change of a level has a cost."""
    fit: Callable[[Ints, Ints, Flags], Ints] | None = None
    """In place of `fill_slots`, from levels, their loads and what is held."""


class Annealer:
    def __init__(
        self, start: Schedule, barred: Flags, dice: Dice, pace: Pace = USUAL_PACE, toll: int = 0
    ) -> None:
        self.problem, self.barred, self.dice, self.pace = start.problem, barred, dice, pace
        self.level, self.held = start.level.copy(), start.held.copy()
        self.limits = self.problem.as_limits(self.problem.limits(self.level), may_change=pace.changes_limits)
        self.room = np.count_nonzero(~barred, axis=1)
        self.margin = self.room * pace.first_margin_percent // 100
        self.pool = CrowdPool(self.problem.clash, toll)
        self.overfilled: Flags = np.zeros(0, bool)
        self.stuck: Flags = np.zeros(0, bool)
        """The crowds that stay overfilled however dear they are."""
        self.steps = 0

    def twin(self, dice: Dice) -> "Annealer":
        """A copy that goes its own way from here."""
        shared = (self.problem, self.problem.clash, self.barred)
        twin = copy.deepcopy(self, {id(part): part for part in shared})
        twin.dice = dice
        return twin

    def step(self, costs: Costs, rise: int, free: Flags) -> None:
        """`rise` is what a slot of excess gains in price with each sweep. Only `free` relays move."""
        self.steps += 1
        if self.steps % MARGIN_MEMORY_STEPS == 0:
            self.margin -= self.margin > 0
        moves = self.pace.moves_per_relay * int(np.count_nonzero(free))
        work.count("rounds")
        work.count("annealed", len(free))
        work.count("moves", moves)
        for phase in self.pace.phases:
            load = self.load(self.level)
            crowds = self.pool.refresh(load, self.room - self.margin, free, FIRST_PRICE * rise, self.dice)
            sweep(
                self.limits, self.pool.clash, costs, crowds, self.level, free, self.dice, phase, moves, rise
            )
        self.overfilled = crowds.excess > 0
        self.stuck = self.overfilled & (crowds.price >= self.pace.stuck_price * rise)
        crowds.price[:] -= crowds.price // PRICE_MEMORY_STEPS + FIRST_PRICE * rise * self.stuck

    def go_on_from(self, level: Ints, needs: Ints) -> None:
        """Takes these levels, with the limits that join the senders and meet the needs."""
        self.level = level
        afford(self.limits, level, needs)

    def restart(self, level: Ints, limit: Floats, rise: int) -> None:
        """Goes back to these, with every crowd at its first price."""
        self.limits.of[:], self.pool.price[:] = limit, FIRST_PRICE * rise
        self.go_on_from(level.copy(), np.zeros_like(level))

    def load(self, level: Ints) -> Ints:
        return self.limits.loads[np.arange(len(level)), level]

    def excess(self) -> Ints:
        """For each crowd, the slots that it is too full by, margins aside."""
        return self.pool.excess(self.load(self.level), self.room)

    def colour(self, level: Ints, held: Flags) -> Flags:
        """Moves `held` toward slots for `level`. Returns the senders that are left lacking."""
        problem = self.problem.clash, self.barred, self.load(level), held, self.dice
        lacking, senders = fill_slots(*problem), int(np.count_nonzero(level))
        if self.pace.last_evictions and 0 < lacking.sum() < NEARLY_COLOURED * senders:
            lacking = fill_slots(*problem, self.pace.last_evictions * senders)
        return lacking > 0

    def try_slots(self, running: Running | None = None) -> Flags:
        """Colours its own levels, and widens the margin wherever the crowds gave no warning of failure."""
        level, held, fit = self.level, self.held, running.fit if running else None
        lacking = fit(level, self.load(level), held) > 0 if fit else self.colour(level, held)
        surprised = self.problem.around(lacking & ~self.pool.inside(self.overfilled))
        self.margin += surprised & (self.margin * 100 < self.room * MOST_MARGIN_PERCENT)
        return lacking
