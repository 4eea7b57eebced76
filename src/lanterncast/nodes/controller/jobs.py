"""The planning that a controller asks for, as one pure function for a worker process to run.

Invariant: the plan in every `PlanDone` keeps `model.rules`, and has the turns of the plan that it follows.
"""

from itertools import accumulate

from msgspec import Struct, structs

from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan, ladder_of, padded
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import guarantee_rank
from lanterncast.nodes.controller import cables
from lanterncast.nodes.controller.darkness import LAST_RESCUE_S
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.lease_length import lease_frames
from lanterncast.planner import work
from lanterncast.planner.backhaul.outcome import outcome
from lanterncast.planner.backhaul.planning import changed, planned, raised, refitted
from lanterncast.planner.backhaul.ports import Ported
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.local import repair
from lanterncast.planner.local.climb import STYLES
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.honour import honour
from lanterncast.planner.local.improve import Found, improve, search, with_free_raises, with_raises
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.replan import for_guarantees
from lanterncast.planner.methods import METHODS, Method
from lanterncast.planner.own_scheduler import own_plan
from lanterncast.planner.patch import patch
from lanterncast.planner.quickening import quickened
from lanterncast.planner.search import first_plan
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.cable import OVERDUE_S

IMPROVE_STEPS = 200
GUARANTEE_STEPS = 60
"""Of a search afresh for guarantees that repairs could not meet."""
FEW_SHARE = 0.005
"""Of the access points, those that may have raised their asks since a plan was made."""
SMALL_CITY = 150
"""A window would take in all of so few relays, and spare nobody. So their repairs do not wait for one."""


class PlannerOptions(Struct, frozen=True, kw_only=True):
    method: Method = "search"
    """A textbook method is repaired after failures, but never improved. A user's own makes every plan."""
    reserve: bool = True
    whole_layers: bool = False
    first_seconds: float | None = None
    first_steps: int | None = None
    """A budget in steps gives the same plan every time. With neither, the search picks its own."""

    @property
    def keeps_layers_whole(self) -> bool:
        return self.whole_layers or self.method != "search"


class BrokenPlan(Exception):
    """The planner has a bug. The running plan carries on."""


def run_job(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    with work.counting() as tally:
        mesh = job.orders.mesh_in(mesh)
        has_changed = mesh.revisions or mesh.uncabled or job.outgrown
        done = (_as_grown if has_changed and job.plan else _as_fed)(mesh, job, options)
    return structs.replace(done, work=dict(tally))


def _as_grown(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    assert job.plan
    conditions = structs.replace(job.conditions, down_links=cables.radio_links(job.conditions.down_links))
    whole_layers = options.keeps_layers_whole

    def fitted(plan: Plan) -> Plan:
        plan = cables.rerooted(mesh, padded(plan, mesh), conditions.down_links)
        return refitted(mesh, plan, conditions, whole_layers=whole_layers)

    start = fitted(job.plan) if job.outgrown else job.plan
    for breach in broken_rules(mesh, start) if job.outgrown else ():
        raise BrokenPlan(f"{job.kind} for a larger mesh: {breach}")
    done = _as_fed(
        mesh, structs.replace(job, plan=start, earlier=job.earlier and fitted(job.earlier)), options
    )
    if not job.outgrown:
        return structs.replace(done, job=job)
    rows = sum(map(_sends_otherwise, job.plan.rows, done.plan.rows))
    return structs.replace(done, job=job, gains=done.gains or rows > 0, rows=rows)


def _as_fed(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    down = job.conditions.down_links
    if not (unfed := cables.unfed_gateways(mesh, down)):
        return _with_patch(mesh, job, options)
    fed = cables.as_fed(mesh, unfed) if job.plan else mesh
    plan, earlier = (each and cables.with_parents(fed, mesh, each, down) for each in (job.plan, job.earlier))
    conditions = structs.replace(job.conditions, down_links=cables.radio_links(down))
    done = _with_patch(fed, structs.replace(job, plan=plan, earlier=earlier, conditions=conditions), options)
    plan, patched = (each and cables.without_parents(mesh, each) for each in (done.plan, done.patched))
    return structs.replace(done, job=job, plan=plan, patched=patched)


def _with_patch(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    if job.kind == "patch":
        assert job.plan
        over = _patched(mesh, job, job.plan)
        return structs.replace(over, plan=job.plan, patched=over.plan)
    sure = structs.replace(job.conditions, down_links=job.conditions.down_links | mesh.links_at(job.unheard))
    done = structs.replace(_obey(mesh, structs.replace(job, conditions=sure), options), job=job)
    if not job.dark:
        return done
    over = _patched(mesh, job, done.plan)
    return structs.replace(done, patched=over.plan, lease_frames=over.lease_frames)


def _patched(mesh: Mesh, job: PlanJob, plan: Plan) -> PlanDone:
    over = changed(patch, mesh, plan, job.conditions, dark=job.dark, urgent=job.urgent, unheard=job.unheard)
    return vet(mesh, job, over)


def _obey(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> PlanDone:
    """Finds a plan, and decides whether it may replace the job's own. Backhaul changes only the finding."""
    has_ports = bool(mesh.backhaul) and options.method in METHODS
    posed = job if has_ports else structs.replace(job, conditions=as_leaves(mesh, job.conditions, job.plan))
    found = (_find_on_ports if has_ports else _find)(mesh, posed, options)
    done = vet(mesh, posed, found.plan)
    if job.plan and done.losers & job.spared and not _is_needed(mesh, done):
        done = vet(mesh, posed, job.plan)
    return structs.replace(done, job=job, lead=found.lead)


def _is_needed(mesh: Mesh, done: PlanDone) -> bool:
    """Whether it comes before a steady picture, as a repair does, and whatever serves a guarantee."""
    job = done.job
    assert job.plan
    before, after = (guarantee_rank(mesh, plan, job.conditions) for plan in (job.plan, done.plan))
    return job.kind == "repair" or after < before


def _find_on_ports(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Found:
    """Runs `_find` on the mesh as `planner.backhaul` redraws it."""
    lead, whole_layers = job.lead, options.keeps_layers_whole

    def step(ports: Mesh, plan: Plan | None, now: Conditions, earlier: Plan | None = None, **_: bool) -> Plan:
        nonlocal lead
        fitting = lead if len(lead) == 2 * len(ports.relays) else ()
        posed = structs.replace(job, plan=plan, conditions=now, earlier=earlier, lead=fitting)
        found = _find(ports, posed, options)
        lead = found.lead
        return found.plan

    if job.plan:
        plan = changed(step, mesh, job.plan, job.conditions, earlier=job.earlier, whole_layers=whole_layers)
        return Found(plan, lead=lead)
    plan = planned(
        lambda ports, now, **_: step(ports, None, now), mesh, job.conditions, whole_layers=whole_layers
    )
    if options.method == "search":
        plan = raised(
            mesh, plan, job.conditions, reserve=options.reserve, whole_layers=whole_layers, seconds=None
        )
    return Found(plan)


def _find(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Found:
    """Plans round the drained relays. A repair then meets the guarantees, which improvements only keep."""
    found, now = _run(mesh, job, options), job.conditions
    if not (job.orders.serial or now.drained or now.least_mbps):
        return found
    plan = found.plan
    if job.kind == "repair" and options.method in METHODS:
        plan = honour(mesh, plan, now, whole_layers=options.keeps_layers_whole)
    if (
        job.kind == "search"
        and not job.style
        and options.method == "search"
        and guarantee_rank(mesh, plan, now)
    ):
        how = {"seed": job.seed, "reserve": options.reserve, "whole_layers": options.whole_layers}
        plan = for_guarantees(mesh, plan, now, steps=GUARANTEE_STEPS, **how) or plan
    return Found(silenced(mesh, plan, now.drained), lead=found.lead)


def _run(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Found:
    if job.kind == "search":
        return _search(mesh, job, options)
    plan = _plan(mesh, job, options)
    if job.kind == "improve" and (usual_mbps := _given_up_mbps(mesh, job, plan)):
        # Everybody would pay for that raise, so a search tries to spare them in the same epoch.
        found = _search(mesh, structs.replace(job, earlier=plan, enough_mbps=usual_mbps), options)
        return Found(plan, lead=found.lead) if found.plan is job.plan else found
    if job.kind in ("first", "renew") and options.method in METHODS and _is_slow(mesh, plan, job.conditions):
        plan = quickened(mesh, plan, job.conditions)
    return Found(plan)


def _is_slow(mesh: Mesh, plan: Plan, conditions: Conditions) -> bool:
    """Whether a rescue that had to wait out its lease would come too late."""
    return _lease_frames(mesh, plan, conditions) > mesh.radio.frames(LAST_RESCUE_S - OVERDUE_S)


def _lease_frames(mesh: Mesh, plan: Plan, conditions: Conditions) -> int:
    """Links may come back while there is no majority to lengthen it."""
    return max(lease_frames(mesh, plan, down) for down in {conditions.down_links, frozenset()})


def _given_up_mbps(mesh: Mesh, job: PlanJob, plan: Plan) -> float:
    """The rate that most had, if they are to have less for the sake of a few who lack a layer. Or else 0."""
    assert job.plan
    if plan is job.plan:
        return 0
    ladder = ladder_of(mesh, job.plan)
    then, now = (outcome(mesh, each, job.conditions) for each in (job.plan, plan))
    if (now.used >= then.used).all() and ladder_of(mesh, plan) >= ladder:
        return 0
    running, served = (Draft(mesh, each, job.conditions) for each in (job.plan, plan))
    layers = max(running.usual_floor(running.heard()), served.asked_floor(served.heard()))
    usual_mbps = mesh.rates_mbps(ladder)[layers]
    return usual_mbps if now.floor_mbps < usual_mbps else 0


def _installed_turns(mesh: Mesh) -> Turns:
    return mesh.turns(install(mesh.real).turns) if isinstance(mesh, Ported) else install(mesh).turns


def _search(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Found:
    assert job.plan
    if options.method != "search":
        return Found(job.plan)
    draft = Draft(mesh, job.plan, job.conditions, job.seed, options.whole_layers)
    judge = Judge(draft, options.reserve, job.spared, job.lossless)
    return search(judge, job.earlier or job.plan, STYLES[job.style], job.enough_mbps, job.lead)


def _plan(mesh: Mesh, job: PlanJob, options: PlannerOptions) -> Plan:
    running, conditions = job.plan, job.conditions
    if options.method not in METHODS:
        turns, whole_layers = None if running else _installed_turns(mesh), options.whole_layers
        return own_plan(options.method, mesh, conditions, running, whole_layers=whole_layers, turns=turns)
    whole_layers = options.keeps_layers_whole
    if running is None:
        return first_plan.find_plan(
            mesh,
            conditions,
            seconds=options.first_seconds,
            steps=options.first_steps,
            seed=job.seed,
            reserve=options.reserve,
            method=options.method,
            turns=_installed_turns(mesh),
            whole_layers=whole_layers,
        )
    if job.kind == "repair":
        waited_for = job.ends_rescue or bool(job.dark)
        hurried = waited_for or options.method != "search" or len(mesh.relays) <= SMALL_CITY
        return _repair(mesh, job, options, whole_layers, hurried=hurried)
    if options.method != "search":
        return running
    return improve(
        mesh,
        running,
        conditions,
        steps=IMPROVE_STEPS * (job.kind == "renew"),
        seed=job.seed,
        reserve=options.reserve,
        renew=job.kind == "renew",
        spared=job.spared,
        earlier=job.earlier,
        lossless=job.lossless,
        chores=job.chores,
        enough_mbps=job.enough_mbps,
        whole_layers=whole_layers,
    )


def _repair(mesh: Mesh, job: PlanJob, options: PlannerOptions, whole_layers: bool, *, hurried: bool) -> Plan:
    """The running plan repaired, or the job's other start if that then serves better."""
    now = job.conditions
    own, *others = (
        repair.repair(mesh, each, now, whole_layers=whole_layers, hurried=hurried or each is not job.plan)
        for each in job.starts
    )
    if job.ends_rescue:
        return with_raises(mesh, own, now, whole_layers=whole_layers) if job.earlier else own
    raises = job.raises and not job.dark and options.method == "search"
    if not (others or raises):
        return own
    judge = Judge(Draft(mesh, own, now, job.seed, whole_layers), options.reserve, job.spared, job.lossless)
    plans = [with_raises(mesh, each, now, whole_layers=whole_layers) for each in others]
    plans = [own, *(each for each in plans if judge.spares(Draft(mesh, each, now)))]
    best = min(plans, key=lambda plan: _lack(mesh, plan, now)) if plans[1:] else own
    return with_free_raises(judge) if raises and best is own else best


def _lack(mesh: Mesh, plan: Plan, conditions: Conditions) -> tuple[float, float]:
    """Smaller is better: the lowest rate but for a few, which may be new raises, and then the sum of all."""
    top, rates = mesh.layers[-1].mbps, outcome(mesh, plan, conditions).rates
    counted = zip(rates, accumulate(n for _, n in rates), strict=True)
    lowest = next((rate for (rate, _), n in counted if n > FEW_SHARE * len(conditions.asks)), -top)
    return lowest, sum((top + rate) * n for rate, n in rates)


def vet(mesh: Mesh, job: PlanJob, plan: Plan) -> PlanDone:
    """Checks a job's result, and works out what committing it takes."""
    before = job.plan
    if plan is not before:
        for breach in broken_rules(mesh, plan, since=before):
            raise BrokenPlan(f"{job.kind}: {breach}")
    now, lease = outcome(mesh, plan, job.conditions), _lease_frames(mesh, plan, job.conditions)
    done = PlanDone(job, plan, lease, tuple(now.received.tolist()), now.floor_mbps, gains=False)
    if before is None or plan is before:
        return done
    pairs = [(old, new) for old, new in zip(before.rows, plan.rows, strict=True) if old is not new]
    if plan.cycle_frames != before.cycle_frames or any(old.turns != new.turns for old, new in pairs):
        raise BrokenPlan(f"{job.kind}: the control turns changed")
    then = outcome(mesh, before, job.conditions)
    return structs.replace(
        done,
        gains=bool((now.heard > then.heard).any()),
        losers=frozenset((now.used < then.used).nonzero()[0].tolist()),
        rows=sum(_sends_otherwise(old, new) for old, new in pairs),
    )


def _sends_otherwise(old: Row, new: Row) -> bool:
    return old.slots != new.slots or old.backhaul != new.backhaul


def warm_up() -> None:
    """Compiles the native code that jobs use, or loads it, so that the first repair is as quick as any."""
    first_plan.warm_up()
    sites = (Site("a", 0, 0, gateway=True), Site("b", 1, 0), Site("c", 0, 1))
    mesh = Mesh("triangle", Radio(), (Layer(0.4, 1),), sites, ((0, 1), (0, 2), (1, 2)), ())
    done = run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), PlannerOptions(first_steps=1))
    patch(mesh, done.plan, done.job.conditions, {1})
    repair.warm_up()
