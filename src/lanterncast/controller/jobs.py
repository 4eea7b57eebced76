"""The planning that a controller asks for, as one pure function for a worker process to run.

Invariant: the plan in every `PlanDone` keeps `model.rules`, and has the turns of the plan that it follows.
"""

from msgspec import Struct

from lanterncast.controller.effects import PlanDone, PlanJob
from lanterncast.controller.lease_length import lease_frames
from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.local import repair
from lanterncast.planner.local.fallback import fallback
from lanterncast.planner.local.improve import improve
from lanterncast.planner.methods import Method
from lanterncast.planner.search import first_plan as search

IMPROVE_STEPS = 200


class PlannerOptions(Struct, frozen=True, kw_only=True):
    method: Method = "search"
    """A textbook method is repaired after failures, but never improved."""
    reserve: bool = True
    whole_layers: bool = False
    first_seconds: float | None = None
    first_steps: int | None = None
    """A budget in steps gives the same plan every time. With neither, the search picks its own."""


class BrokenPlan(Exception):
    """The planner has a bug. The running plan carries on."""


def run_job(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    done = vet(mesh, job, _plan(mesh, job, options))
    return vet(mesh, job, job.plan) if job.plan and done.losers & job.spared else done


def _plan(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Plan:
    running, conditions = job.plan, job.conditions
    whole_layers = options.whole_layers or options.method != "search"
    if running is None:
        return search.find_plan(
            mesh,
            conditions,
            seconds=options.first_seconds,
            steps=options.first_steps,
            seed=job.seed,
            reserve=options.reserve,
            method=options.method,
            whole_layers=whole_layers,
        )
    if job.kind == "fallback":
        return fallback(mesh, running, conditions, job.district, whole_layers=whole_layers)
    if job.kind == "repair":
        return repair.repair(mesh, running, conditions, whole_layers=whole_layers)
    if options.method != "search":
        return running
    return improve(
        mesh,
        running,
        conditions,
        steps=IMPROVE_STEPS,
        seed=job.seed,
        reserve=options.reserve,
        renew=job.kind == "renew",
        spared=job.spared,
        earlier=job.earlier,
        whole_layers=whole_layers,
    )


def vet(mesh: Mesh, job: PlanJob, plan: Plan) -> PlanDone:
    """Checks a job's result, and works out what committing it takes."""
    before, down_links = job.plan, job.conditions.down_links
    received = received_layers(mesh, plan, down_links)
    floor_mbps = score(mesh, plan, job.conditions).floor_mbps
    # Links may come back while there is no majority to lengthen the lease.
    lease = max(lease_frames(mesh, plan, down) for down in {down_links, frozenset()})
    if plan is not before:
        for breach in broken_rules(mesh, plan):
            raise BrokenPlan(f"{job.kind}: {breach}")
    if before is None or plan is before:
        return PlanDone(job, plan, lease, tuple(received), floor_mbps, gains=False)
    if _turns(plan) != _turns(before):
        raise BrokenPlan(f"{job.kind}: the control turns changed")
    had, has = (heard_layers(mesh, each, down_links) for each in (before, plan))
    asked = zip(mesh.access_points, job.conditions.asks, strict=True)
    losers = frozenset(point.relay for point, asks in asked if has[point.relay] < min(asks, had[point.relay]))
    gains = any(now > then for now, then in zip(has, had, strict=True))
    return PlanDone(job, plan, lease, tuple(received), floor_mbps, gains, losers)


def warm_up() -> None:
    """Compiles the native code that jobs use, or loads it, so that the first repair is as quick as any."""
    search.warm_up()
    repair.warm_up()
    sites = (Site("a", 0, 0, gateway=True), Site("b", 1, 0), Site("c", 0, 1))
    mesh = Mesh("triangle", Radio(), (Layer(0.4, 1),), sites, ((0, 1), (0, 2), (1, 2)), ())
    run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), PlannerOptions(first_steps=1))


def _turns(plan: Plan) -> object:
    return plan.cycle_frames, [row.turns for row in plan.rows]
