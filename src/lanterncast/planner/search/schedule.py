"""A valid plan in the making: each relay's level, and the slots that it holds."""

from dataclasses import dataclass

import numpy as np

from lanterncast.model.plan import Ladder
from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.slots import fill_slots
from lanterncast.planner.standbys import Standbys

SQUEEZE_EVICTIONS = 4000
SQUEEZES = 150
"""`squeeze_in` is slow, so a pass over the mesh calls it no more often than this."""


@dataclass
class Schedule:
    problem: Problem
    level: Ints
    held: Flags
    """Relay by slot."""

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
        loads, before = self.problem.loads, self.held[relays]
        for relay in relays:
            taken = barred[relay] | self.held[relay] | self.held[self.problem.clash.around(relay)].any(axis=0)
            wanted = loads[relay, level] - loads[relay, self.level[relay]]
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

    def add_standbys(
        self, layer: int, dice: Dice, *, trunks_only: bool = False, squeezes: int = SQUEEZES
    ) -> None:
        """As far as they fit. Those of the base layer may take any usable link, which beats darkness."""
        problem, left = self.problem, iter(range(squeezes))

        def build(bridges: list[list[int]]) -> bool:
            return any(self.grant(bridge, layer, problem.barred) for bridge in bridges) or any(
                self.squeeze_in(bridge, layer, problem.barred, dice)
                for bridge, _ in zip(bridges[:3], left, strict=False)
            )

        links = (problem.routes.every if layer == 1 else problem.routes).network.links
        list(
            Standbys(links, problem.joined | problem.in_touch, problem.joined).guard(
                self, layer, build, trunks_only=trunks_only
            )
        )

    def refit(self, level: Ints, barred: Flags, dice: Dice, evictions: int | None = None) -> bool:
        """Takes on new levels, if slots can be found for them."""
        held = self.held.copy()
        if fill_slots(self.problem.clash, barred, self.problem.load(level), held, dice, evictions).any():
            return False
        self.level, self.held = level, held
        return True
