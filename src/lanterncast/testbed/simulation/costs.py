"""What the simulator charges for things that take wall time in a real cluster.

Each figure is no kinder than the measured one; benchmarks/planning_costs.py checks those for planning.
"""

from lanterncast.controller.effects import PlanDone
from lanterncast.model.mesh import Mesh
from lanterncast.model.score import score
from lanterncast.planner.lifeboat import lifeboat
from lanterncast.planner.local.renewal import WORN_WRAPS

CABLE_S = 0.01
STORE_READ_S = 0.01
STORE_WRITE_S = 0.03
STORE_DEADLINE_S = 1.0
STORE_ELECTION_S = (0.3, 0.65)
STORE_RECOVERY_S = (0.3, 0.6)
"""From the return of the last member until a store that had lost its majority begins an election."""
STORE_REJOIN_S = (0.3, 1.0)
"""From a controller's start until its member votes again, given a majority to let it in."""
RELAY_START_S = 0.1
CONTROLLER_START_S = 0.3
HEAD_END_START_S = 0.5

JOB_S = {
    "repair": (0.02, 0.04),
    "lifeboat": (0.02, 0.06),
    "improve": (0.12, 0.25),
    "replan": (0.0, 1.5),
    "renewal": (1.5, 6.0),
}
"""Once, and for each thousand relays."""
ROW_S = 0.003
"""For each row that a repair or an ordinary improvement changes."""


class PlanningCosts:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._best_floor = 0

    def seconds(self, done: PlanDone) -> float:
        """The first plan is free, because the air is held until it is committed."""
        job, thousands = done.job, len(self._mesh.relays) / 1000
        self._best_floor = max(self._best_floor, done.floor)
        if job.plan is None:
            return 0
        # An improvement that has not won a lost floor back will have tried a whole new plan.
        replans = job.kind == "improve" and done.floor < self._best_floor
        renews = job.renew and score(self._mesh, job.plan, job.conditions).base_wraps >= WORN_WRAPS
        parts = [job.kind, *["replan"] * replans, *["renewal"] * renews]
        before = (job.draft or lifeboat(self._mesh, job.plan, job.conditions)) if done.ashore else job.plan
        rows = sum(new != old for new, old in zip(done.plan.rows, before.rows, strict=True))
        local_s = 0 if job.renew else ROW_S * rows
        return sum(JOB_S[part][0] + JOB_S[part][1] * thousands for part in parts) + local_s
