"""A spread that lays branches of its layer, takes up those that jam, and lays them again another way.

The annealer alone grows a layer a relay at a time, so it never crosses to a distant claim, and a trunk that
it loses at a bottleneck grows back through the same one.
"""

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from lanterncast.planner.annealer import COOLING, Pace
from lanterncast.planner.backbone import HEAT
from lanterncast.planner.graphs import Dice, Flags
from lanterncast.planner.schedule import Schedule
from lanterncast.planner.spread import Spread, Worth

PACE = Pace(((13 * HEAT // 10, 2), COOLING, COOLING, COOLING), stuck_price=20)
"""Short steps that soon give up on a jam, since another way is tried at once."""
BRANCHES, PATIENCE_STEPS = 3, 4
"""So many are laid whenever all fits, and else every so many steps."""
MARGIN_WAIVED = 2
NEW_SENDER_COST = 1.7
"""Against giving the layer to a relay that sends all those below it."""
CROWDING_POWER = 5
JAM_COST = 0.5
"""Added to a relay's cost, as a share of it, each time that it is in a stuck crowd."""
COST_SCATTER = 0.5
"""Without it a town that is all one crowd would be tried the same way every time."""


class Branching(Spread):
    def __init__(self, start: Schedule, layer: int, worth: Worth, barred: Flags, dice: Dice) -> None:
        super().__init__(start, layer, worth, np.zeros_like(start.level), barred, dice)
        self.annealer.pace = PACE
        self._jams, self._chance = np.zeros_like(start.level), np.random.default_rng(dice)

    def _begin_step(self) -> Flags:
        """Only relays beside a jam move, and in every other step those beside the layer."""
        problem, annealer = self.problem, self.annealer
        if annealer.steps % PATIENCE_STEPS == 0 or not (annealer.excess() > 0).any():
            for _ in range(BRANCHES):
                self._lay_branch()
        pool, load = annealer.pool, problem.weight[annealer.level]
        busy = pool.inside(pool.excess(load, annealer.room - annealer.margin) > 0)
        if annealer.steps % 2 == 0:
            busy |= annealer.level >= self.layer
        free = (busy | problem.adjacency @ busy) & problem.joined
        return free if annealer.steps and free.any() else problem.joined

    def _lay_branch(self) -> None:
        """Fit or not, by the least crowded way to much unlit worth. Cost counts little, or none goes far."""
        problem, level = self.problem, self.annealer.level
        crowding = problem.mesh.interference @ problem.weight[level] + problem.weight[self.layer]
        cost = (crowding / crowding.mean()) ** CROWDING_POWER * (1 + JAM_COST * self._jams)
        cost *= self._chance.lognormal(0, COST_SCATTER, len(cost))
        cost[level < self.layer - 1] *= NEW_SENDER_COST
        cost[level >= self.layer] = 0
        start, to = (part.astype(np.int32) for part in problem.links)
        spent, before, _ = csgraph.dijkstra(
            sparse.csr_array((cost[to], to, start), shape=problem.adjacency.shape),
            indices=problem.mesh.gateways,
            min_only=True,
            return_predecessors=True,
        )
        unlit = problem.adjacency @ (self.gain * (problem.hops(level, self.layer) < 0))
        merit = unlit / np.sqrt(1 + spent)
        relay = int(merit.argmax()) if merit.any() else -1
        while relay >= 0:
            level[relay], relay = self.layer, before[relay]

    def _unstick(self) -> None:
        """A crowd that is over only its margin loses some of that instead: cutting a trunk costs far more."""
        annealer = self.annealer
        self._jams += annealer.pool.inside(annealer.stuck)
        fits = annealer.stuck & (annealer.excess() <= 0)
        annealer.margin -= annealer.pool.inside(fits) * np.minimum(annealer.margin, MARGIN_WAIVED)
        annealer.stuck &= ~fits
        super()._unstick()
