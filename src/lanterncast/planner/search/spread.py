"""The search for the most that can be had of a layer which does not fit everywhere."""

import copy
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from lanterncast.planner.graphs import Dice, Flags, Ints
from lanterncast.planner.search.annealer import Annealer
from lanterncast.planner.search.backbone import FORBIDDEN, HEAT, Costs, sender_costs
from lanterncast.planner.search.schedule import Schedule

Worth = NDArray[np.float64]

UPGRADE_COST = HEAT
FIRST_VALUE, LAST_VALUE = 2.5 * HEAT, 5 * HEAT
"""Of one access point, as the search begins and ends."""
DEAREST = 1 << 28
SHEDS = 4
"""How often a result that has no colouring is cut back before it is given up."""
TOP_UPS_PER_STEP = 10


class Spread:
    """Brings `layer` to as much `worth` (relay by layer) as it can. `best` is always a valid schedule.

    No relay loses a lower layer that is worth anything to it, or sends fewer layers than `least`.
    """

    def __init__(
        self, start: Schedule, layer: int, worth: Worth, least: Ints, barred: Flags, dice: Dice
    ) -> None:
        problem = self.problem = start.problem
        self.layer, self.gain, self.least = layer, worth[:, layer], least
        self.needs = np.minimum(np.minimum(problem.needs(worth), problem.received(start.level)), layer - 1)
        self.annealer = Annealer(start, barred, dice)
        self.best, self.record = start, self._missed(start.level)

    def twin(self, dice: Dice) -> "Spread":
        twin = copy.copy(self)
        twin.annealer = self.annealer.twin(dice)
        return twin

    def anneal(self, steps: Iterable[float]) -> None:
        """Each step says how far through the whole search it is, from 0 to 1."""
        problem, annealer, layer = self.problem, self.annealer, self.layer
        levels, added = np.arange(problem.top + 1), problem.weight[layer] - problem.weight[layer - 1]
        sending = sender_costs(problem.loads, int(problem.weight[max(1, layer - 1)]))
        sending[:, layer:] = sending[:, [layer - 1]] + UPGRADE_COST
        sending = np.where(levels < self.least[:, None], FORBIDDEN, sending)
        choices = np.array([0, 0, layer - 1, layer, layer, layer, *range(1, layer)])
        for into in steps:
            if not self.record:
                return
            free = self._begin_step()
            value = FIRST_VALUE + (LAST_VALUE - FIRST_VALUE) * into
            missing = np.outer(self.gain * value, levels < layer).astype(np.int64)
            hearing = np.where(levels < self.needs[:, None], FORBIDDEN, missing)
            annealer.step(Costs(hearing, sending, choices), 1 + int(value / (7 * added)), free)
            if annealer.stuck.any():
                self._unstick()
            self._harvest()

    def top_up(self, steps: Iterable[float]) -> None:
        """Adds senders of the layer to `best` one at a time, on real slots, the most useful first."""
        problem, annealer, best = self.problem, self.annealer, self.best.copy()
        untried = best.level < self.layer
        for _ in (attempt for _ in steps for attempt in range(TOP_UPS_PER_STEP)):
            lit = problem.hops(best.level, self.layer) >= 0
            merit = (problem.adjacency @ (self.gain * ~lit)) * (lit & untried)
            relay = int(merit.argmax())
            if not merit[relay]:
                break
            untried[relay] = False
            best.squeeze_in([relay], self.layer, annealer.barred, annealer.dice)
        self.best, self.record = best, self._missed(best.level)

    def _begin_step(self) -> Flags:
        """Returns the relays that may move in it."""
        return self.problem.joined

    def _unstick(self) -> None:
        """Cuts the layer back in stuck crowds. One with nothing to cut can only be short of margin."""
        annealer, pool = self.annealer, self.annealer.pool
        able = self._may_shed(annealer.level)
        sheddable = annealer.stuck & (pool.total(able.astype(np.int64)) > 0)
        too_full = sheddable & (annealer.excess() > 0)
        pool.price[too_full] = np.minimum(pool.price[too_full] * 3 // 2, DEAREST)
        annealer.margin -= pool.inside(annealer.stuck & ~sheddable) & (annealer.margin > 0)
        crowded = pool.inside(sheddable) & able
        annealer.level = self._shed(annealer.level, crowded, crowded)

    def _harvest(self) -> None:
        """Keeps the annealer's levels, or a cut-back copy, if they beat the record on real slots."""
        annealer, load = self.annealer, self.problem.load
        movable = annealer.pool.total(load(annealer.level) - load(self.least)) > 0
        missed = self._missed(annealer.level)
        if missed > self.record * 1.1 or (annealer.excess()[movable] > 0).any():
            return
        lacking = annealer.try_slots()
        level, held = annealer.level.copy(), annealer.held.copy()
        for _ in range(SHEDS):
            if lacking.any() and missed <= self.record:
                level = self._shed(level, lacking, self._may_shed(level))
                missed = self._missed(level)
                lacking = annealer.colour(level, held) if missed <= self.record else lacking
        if missed <= self.record and not lacking.any():
            self.best, self.record = Schedule(self.problem, level, held), missed

    def _may_shed(self, level: Ints) -> Flags:
        return (level >= self.layer) & (self.least < self.layer)

    def _shed(self, level: Ints, troubled: Flags, able: Flags) -> Ints:
        """Near each troubled relay, takes the layer from the branch that will be missed least.

        The annealer cannot: it moves one relay at a time, and never cuts a sender off.
        """
        problem, eased = self.problem, ~troubled
        for relay in np.flatnonzero(troubled).tolist():
            near = np.append(problem.clash.around(relay), relay)
            near = near[able[near] & (level[near] >= self.layer)]
            if eased[relay] or not len(near):
                continue
            lowered = min((self._without(level, sender) for sender in near), key=self._missed)
            lowered[(lowered >= self.layer) & (problem.hops(lowered, self.layer) < 0)] = self.layer - 1
            for sender in np.flatnonzero(lowered < level).tolist():
                eased[problem.clash.around(sender)] = eased[sender] = True
            level = lowered
        return level

    def _without(self, level: Ints, sender: int) -> Ints:
        lowered = level.copy()
        lowered[sender] = self.layer - 1
        return lowered

    def _missed(self, level: Ints) -> float:
        return float(self.gain[self.problem.hops(level, self.layer) < 0].sum())
