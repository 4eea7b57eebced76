"""What the simulator charges for things that take wall time in a real cluster.

Each figure covers what was measured on a loaded machine, where each planner had a core to itself.
benchmarks/planning_costs.py checks those for planning, and benchmarks/store_speed.py shows the store's.
"""

from lanterncast.controller.effects import PlanDone, PlanFailed, SwapStore
from lanterncast.model.mesh import Mesh

CABLE_S = 0.01
STORE_READ_S = 0.01
STORE_WRITE_S = (0.016, 0.006)
"""Once, and for each thousand rows."""
STORE_DEADLINE_S = 1.0
STORE_ELECTION_S = (0.3, 0.5)
STORE_RECOVERY_S = (0.1, 0.3)
"""From the return of the last member until a store that had lost its majority begins an election."""
STORE_REJOIN_S = (0.3, 2.7)
"""From a controller's start until its member serves again, given a majority to let it in."""
SNAPSHOT_REJOIN_S = (0.3, 12.5)
"""The same, once etcd's log is so long that a newcomer is sent a snapshot."""
SNAPSHOT_ENTRIES, REJOIN_ENTRIES = 1000, 10
"""That length, and what a rejoin adds to the log. A write adds one."""
RELAY_START_S = 0.1
CONTROLLER_START_S = 0.1
HEAD_END_START_S = 0.5
ENCODER_START_S = 0.35
"""From then until a restarted head-end's first picture."""
ENCODER_WAKE_S = 0.1
"""From when a standby is wanted until its first picture."""

JOB_S = {
    "repair": (0.08, 0.06, 0.007, 0.5),
    "improve": (0.23, 0.21, 0.01, 0.3),
    "search": (0.18, 0.1, 0.025, 0.3),
    "renew": (1.0, 2.0, 0.8, 0.3),
}
"""Once, and for each thousand relays, links, and rows that it changes."""
STEP_S = (0.004, 0.004)
"""For each step of a search: once, and for each thousand links."""
GROWTH = 1.3
"""Past a thousand relays, their cost grows as this power of their number."""
HUB_LINKS = 30
HUB_S = {"repair": (0, 0.0032), "improve": (0, 0.005), "search": (0.0005, 0.0027), "renew": (0, 0)}
"""Without loss and with it, for each thousand relays and each link of the largest hub past `HUB_LINKS`."""


def store_write_s(swap: SwapStore) -> float:
    once_s, rows_s = STORE_WRITE_S
    return once_s + rows_s * (len(swap.commit.plan.rows) if swap.commit else 0) / 1000


def planning_s(mesh: Mesh, done: PlanDone | PlanFailed) -> float:
    """The first plan is free, because the air is held until it is committed."""
    job = done.job
    if job.plan is None:
        return 0
    once_s, relays_s, links_s, rows_s = JOB_S[job.kind]
    hub_links = max(0, max(map(len, mesh.neighbours)) - HUB_LINKS)
    relays_s += HUB_S[job.kind][bool(job.conditions.losses)] * hub_links
    thousands = len(mesh.relays) / 1000
    plan = done.plan if isinstance(done, PlanDone) else job.plan
    rows = sum(new != old for new, old in zip(plan.rows, job.plan.rows, strict=True))
    size_s = relays_s * max(thousands, float(thousands**GROWTH)) + links_s * len(mesh.links) / 1000
    plans = len(job.starts) if job.kind == "repair" else 1
    steps = done.steps if isinstance(done, PlanDone) else 0
    step_s = STEP_S[0] + STEP_S[1] * len(mesh.links) / 1000
    return plans * (once_s + size_s) + steps * step_s + rows_s * rows / 1000
