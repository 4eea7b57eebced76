"""A valid plan in the making: each relay's level, and the slots that it holds."""

from dataclasses import dataclass

import numpy as np

from lanterncast.model.plan import Ladder, Plan
from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.slots import fill_slots

SQUEEZE_EVICTIONS = 4000
SQUEEZES = 150
"""`squeeze_in` is slow, so a pass over the mesh calls it no more often than this."""


@dataclass
class Schedule:
    problem: Problem
    level: Ints
    held: Flags
    """Relay by slot."""

    @staticmethod
    def of(problem: Problem, plan: Plan) -> "Schedule":
        """Senders keep only the layers that reach them, and no extra slots."""
        level = np.array([len(row.slots) for row in plan.rows])
        level = np.minimum(level, problem.received(level))
        held = np.zeros_like(problem.barred)
        for relay, row in enumerate(plan.rows):
            for size, slots in zip(problem.ladder, row.slots[: level[relay]], strict=False):
                held[relay, list(slots[:size])] = True
        return Schedule(problem, level, held)

    def copy(self) -> "Schedule":
        return Schedule(self.problem, self.level.copy(), self.held.copy())

    def at(self, ladder: Ladder) -> "Schedule":
        """The same senders under another ladder. Their slots are yet to be refitted."""
        return Schedule(self.problem.at(ladder), self.level.copy(), self.held.copy())

    @property
    def slots_used(self) -> int:
        return int(np.flatnonzero(self.held.any(axis=0)).max(initial=-1)) + 1

    def barred_from(self, ceiling: int) -> Flags:
        """What is barred if the slots from `ceiling` up are left to those who hold them already."""
        return self.problem.barred | ((np.arange(self.held.shape[1]) >= ceiling) & ~self.held)

    def grant(self, relays: list[int], level: int, barred: Flags) -> bool:
        """Raises these relays to `level` with the lowest free slots: all of them, or none."""
        weight, before = self.problem.weight, self.held[relays]
        for relay in relays:
            taken = barred[relay] | self.held[relay] | self.held[self.problem.clash.around(relay)].any(axis=0)
            wanted = weight[level] - weight[self.level[relay]]
            free = np.flatnonzero(~taken)[:wanted]
            if len(free) < wanted:
                self.held[relays] = before
                return False
            self.held[relay, free] = True
        self.level[relays] = level
        return True

    def squeeze_in(self, relays: list[int], level: int, barred: Flags, dice: Dice) -> bool:
        """The same, but moves other senders' slots if they are in the way."""
        raised = self.level.copy()
        raised[relays] = level
        return self.grant(relays, level, barred) or self.refit(raised, barred, dice, SQUEEZE_EVICTIONS)

    def refit(self, level: Ints, barred: Flags, dice: Dice, evictions: int | None = None) -> bool:
        """Takes on new levels, if slots can be found for them."""
        held = self.held.copy()
        if fill_slots(self.problem.clash, barred, self.problem.weight[level], held, dice, evictions).any():
            return False
        self.level, self.held = level, held
        return True
