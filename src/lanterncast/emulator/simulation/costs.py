"""What the simulator charges for things that take wall time in a real cluster.

Each figure covers what was measured on a loaded machine, where each planner had a core to itself.
benchmarks/planning_costs.py checks those for planning, and benchmarks/store_speed.py shows the store's.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.effects import PlanDone, PlanFailed, SwapStore
from lanterncast.planner.work import Kind
from lanterncast.protocol.net.routes import BEAT_S, MISSED_BEATS, SLOW_MISSED_BEATS

CABLE_S = 0.01
DETOUR_S, SLOW_DETOUR_S = ((missed + 1) * BEAT_S + CABLE_S for missed in (MISSED_BEATS, SLOW_MISSED_BEATS))
"""From a cable's cut until its ends have missed their beats, and send by another way."""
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
QUEUED_START_S, KEEPER_RELAYS = 0.8, 120
"""So much more for the last of so many that start together. A larger city is taken to have more keepers."""
CONTROLLER_START_S = 0.1
HEAD_END_START_S = 0.5
ENCODER_START_S = 0.35
"""From then until a restarted head-end's first picture."""
ENCODER_WAKE_S = 0.1
"""From when a standby is wanted until its first picture."""

JOB_S = {
    "repair": (0.08, 0.3),
    "patch": (0.06, 0.15),
    "improve": (0.23, 0.3),
    "search": (0.18, 0.3),
    "renew": (1.0, 0.3),
}
"""Once, and for each thousand rows that it changes."""
RENEWAL_S = (2.0, 0.8, 1.3)
"""The least for a renewal's work: for each thousand relays, and links, and the power of the relays."""
RELAYS_S, LOSSES_S = 0.03, 0.007
"""For each thousand relays and lossy links, in any job."""
WORK_S: dict[Kind, tuple[float, float, float]] = {
    "drafts": (0, 2.3e-4, 0),
    "trees": (0, 1e-3, 0),
    "floods": (0, 6.4e-5, 0),
    "slot searches": (3.3e-4, 3.1e-5, 0),
    "windows": (0.011, 0, 0),
    "rounds": (7.5e-4, 0, 0),
    "annealed": (0, 0, 6.4e-6),
    "moves": (1.6e-6, 0, 0),
    "evictions": (0, 0, 7.7e-7),
    "redrawings": (3e-3, 0.015, 0),
}
"""For each that a job counts: once, for each thousand links, and for each hundred interferers of a relay."""


def relay_start_s(others: int) -> float:
    return RELAY_START_S + QUEUED_START_S * min(1, others / (KEEPER_RELAYS - 1))


def store_write_s(swap: SwapStore) -> float:
    once_s, rows_s = STORE_WRITE_S
    return once_s + rows_s * (len(swap.commit.plan.rows) if swap.commit else 0) / 1000


def planning_s(mesh: Mesh, done: PlanDone | PlanFailed) -> float:
    """The first plan is free, because the air is held until it is committed."""
    job = done.job
    if job.plan is None:
        return 0
    once_s, rows_s = JOB_S[job.kind]
    plan, work = (done.patched or done.plan, done.work) if isinstance(done, PlanDone) else (job.plan, {})
    rows = sum(new != old for new, old in zip(plan.rows, job.plan.rows, strict=True))
    relays, links = _planned_size(mesh, job.orders.mesh_in(mesh))
    size_s = (RELAYS_S * relays + LOSSES_S * len(job.conditions.losses) + rows_s * rows) / 1000
    scales = 1, links / 1000, mesh.interference.nnz / len(mesh.relays) / 100
    work_s = sum(
        count * s * scale
        for kind, count in work.items()
        for s, scale in zip(WORK_S[kind], scales, strict=True)
    )
    if job.kind == "renew":
        relays_s, links_s, growth = RENEWAL_S
        thousands = relays / 1000
        work_s = max(work_s, relays_s * max(thousands, thousands**growth) + links_s * links / 1000)
    patch_s = bool(job.dark and job.kind != "patch") * (once_s + RELAYS_S * relays / 1000)
    return float(once_s + size_s + work_s + patch_s)


def _planned_size(mesh: Mesh, revised: Mesh) -> tuple[int, int]:
    """Returns the most relays and links that the searches see, with every port, throttle and tap."""
    added = len(revised.backhaul_at) + len(revised.backhaul)
    return len(mesh.relays) + added, len(mesh.links) + 2 * added
