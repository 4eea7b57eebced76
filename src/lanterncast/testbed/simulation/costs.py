"""What the simulator charges for things that take wall time in a real cluster.

Each figure is no kinder than the measured one; benchmarks/planning_costs.py checks those for planning.
"""

from lanterncast.controller.effects import PlanDone, PlanFailed
from lanterncast.model.mesh import Mesh

CABLE_S = 0.01
STORE_READ_S = 0.01
STORE_WRITE_S = 0.02
STORE_DEADLINE_S = 1.0
STORE_ELECTION_S = (0.3, 0.4)
STORE_RECOVERY_S = (0.1, 0.2)
"""From the return of the last member until a store that had lost its majority begins an election."""
STORE_REJOIN_S = (0.3, 1.0)
"""From a controller's start until its member votes again, given a majority to let it in."""
RELAY_START_S = 0.1
CONTROLLER_START_S = 0.1
HEAD_END_START_S = 0.5

JOB_S = {"repair": (0.02, 0.06), "fallback": (0.03, 0.09), "improve": (0.3, 0.35), "renew": (1.0, 2.0)}
"""Once, and for each thousand relays."""
ROW_S = 0.0003
"""For each row that a job changes."""


def planning_s(mesh: Mesh, done: PlanDone | PlanFailed) -> float:
    """The first plan is free, because the air is held until it is committed."""
    job = done.job
    if job.plan is None:
        return 0
    once_s, each_s = JOB_S[job.kind]
    plan = done.plan if isinstance(done, PlanDone) else job.plan
    rows = sum(new != old for new, old in zip(plan.rows, job.plan.rows, strict=True))
    return once_s + each_s * len(mesh.relays) / 1000 + ROW_S * rows
