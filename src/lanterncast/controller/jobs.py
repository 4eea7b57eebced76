"""The planning that a controller asks for, as one pure function for a worker process to run.

Invariant: the plan in every `PlanDone` keeps `model.rules`, and has the turns of the plan that it follows.
"""

from functools import partial

from msgspec import Struct, structs

from lanterncast.controller.effects import PlanDone, PlanJob
from lanterncast.controller.lease_length import lease_frames
from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.lifeboat import lifeboat, mended_lifeboat
from lanterncast.planner.local import repair
from lanterncast.planner.local.headroom import with_headroom
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.loans import with_loans, without_loans
from lanterncast.planner.local.renewal import renewed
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
    if job.plan is not None and job.kind == "lifeboat":
        return _launch(mesh, job.plan, job)
    if job.plan is None:
        plan = _first_plan(mesh, job, options)
    else:
        plan = _next_plan(mesh, without_loans(mesh, job.plan), job, options)
    plan = _with_headroom(mesh, plan, job)
    if options.reserve:
        plan = with_loans(mesh, plan, job.conditions, job.plan)
    return vet(mesh, job, job.plan if job.plan and plan == job.plan else plan)


def _first_plan(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Plan:
    return search.find_plan(
        mesh,
        job.conditions,
        seconds=options.first_seconds,
        steps=options.first_steps,
        seed=job.seed,
        reserve=options.reserve,
        method=options.method,
    )


def _next_plan(mesh: Mesh, running: Plan, job: PlanJob, options: PlannerOptions) -> Plan:
    conditions, reserve = job.conditions, options.reserve
    if job.kind == "repair":
        return repair.repair(mesh, running, conditions)
    if options.method != "search":
        return running
    better = renewed if job.renew else partial(improve, renew=False)
    return better(mesh, running, conditions, steps=IMPROVE_STEPS, seed=job.seed, reserve=reserve)


def _with_headroom(mesh: Mesh, plan: Plan, job: PlanJob) -> Plan:
    conditions = job.conditions
    if job.kind == "repair" and job.planned_round is not None:
        return with_headroom(mesh, plan, conditions, job.plan, job.planned_round)
    roomy = with_headroom(mesh, plan, conditions)
    if job.kind == "improve" and job.plan and roomy is not plan:
        wanted, got, had = (score(mesh, each, conditions) for each in (plan, roomy, job.plan))
        if got.floor < wanted.floor and got.floor <= had.floor:  # It only traded a hub's slot for the floor.
            return with_headroom(mesh, without_loans(mesh, job.plan), conditions)
    return roomy


def _launch(mesh: Mesh, ashore: Plan, job: PlanJob) -> PlanDone:
    plan = mended_lifeboat(mesh, job.draft or lifeboat(mesh, ashore, job.conditions), job.conditions)
    return structs.replace(vet(mesh, job, plan), ashore=ashore)


def vet(mesh: Mesh, job: PlanJob, plan: Plan) -> PlanDone:
    """Checks a job's result, and works out what committing it takes."""
    before, down_links = job.plan, job.conditions.down_links
    received = received_layers(mesh, plan, down_links)
    gains = False
    if plan is not before:
        for breach in broken_rules(mesh, plan):
            raise BrokenPlan(f"{job.kind}: {breach}")
        if before is not None:
            if _turns(plan) != _turns(before):
                raise BrokenPlan(f"{job.kind}: the control turns changed")
            had = heard_layers(mesh, before, down_links)
            gains = any(now > then for now, then in zip(received, had, strict=True))
    floor = score(mesh, plan, job.conditions).floor
    # Links may come back while there is no majority to lengthen the lease.
    lease = max(lease_frames(mesh, plan, down) for down in {down_links, frozenset()})
    return PlanDone(job, plan, lease, tuple(received), floor, gains)


def warm_up() -> None:
    """Compiles the native code that jobs use, or loads it, so that the first repair is as quick as any."""
    search.warm_up()
    repair.warm_up()
    sites = (Site("a", 0, 0, gateway=True), Site("b", 1, 0), Site("c", 0, 1))
    mesh = Mesh("triangle", Radio(), (Layer(0.4, 1),), sites, ((0, 1), (0, 2), (1, 2)), ())
    run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), PlannerOptions(first_steps=1))


def _turns(plan: Plan) -> object:
    return plan.cycle_frames, [row.turns for row in plan.rows]
