"""Jobs for a mesh with backhaul. They are planned on its ports (`planner.backhaul`), and then vetted.

Invariant: nothing of the ports but a search's `lead` leaves this module.
"""

from collections.abc import Callable

from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.installation import install
from lanterncast.planner.backhaul.planning import as_real, raised, taken_back, with_safe_taps
from lanterncast.planner.backhaul.ports import Ported
from lanterncast.planner.backhaul.view import View
from lanterncast.planner.turns import Turns


def installed_turns(mesh: Mesh) -> Turns:
    return mesh.turns(install(mesh.real).turns) if isinstance(mesh, Ported) else install(mesh).turns


def on_ports(
    run: Callable[[Mesh, PlanJob], PlanDone],
    vet: Callable[[Mesh, PlanJob, Plan], PlanDone],
    mesh: Mesh,
    job: PlanJob,
    *,
    reserve: bool,
    whole_layers: bool,
    raises: bool,
) -> PlanDone:
    """Does a job as `run` would on the air. If it `raises`, a first plan is then improved at once."""
    if job.plan is None:
        view = with_safe_taps(mesh, job.conditions)
        found = run(view.mesh, structs.replace(job, conditions=view.conditions())).plan
        plan = as_real(view, found, whole_layers)
        if raises:
            plan = raised(
                mesh, plan, job.conditions, reserve=reserve, whole_layers=whole_layers, seconds=None
            )
        return vet(mesh, job, plan)
    view = View.of(mesh, job.plan, job.conditions)
    start = view.ported_plan(job.plan)
    posed = structs.replace(
        job,
        plan=start,
        conditions=view.conditions(start),
        earlier=job.earlier and view.ported_plan(job.earlier),
        lead=job.lead if len(job.lead) == 2 * len(view.mesh.relays) else (),
    )
    done = run(view.mesh, posed)
    back = vet(mesh, job, taken_back(view, done.plan, job.plan, whole_layers))
    if back.losers & job.spared:
        back = vet(mesh, job, job.plan)
    return structs.replace(back, lead=done.lead)
