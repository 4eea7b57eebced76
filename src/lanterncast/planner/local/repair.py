"""Local repair: after links fail or return, the few changes that serve everyone again.

A relay is *owed* what the plan gave it before the failure or, if it has just come back, the floor. Each layer
of the floor is sought first at nobody's loss, then at the cost of higher layers and the reserve. The highest
goes first, because its senders bring the others with them. Layers above the floor get only what is free.
"""

import numpy as np

from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.planner.local.dependence import needless
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import Effort, always, grant, never, trim
from lanterncast.planner.local.replan import replan
from lanterncast.planner.local.standbys import Standbys
from lanterncast.planner.search import first_plan as search

CHAINS = 3
GENTLE_FAILURES, FIRM_FAILURES, BASE_FAILURES = 2, 6, 50
BASE_ROUNDS = 10
"""Of annealing, if only a new backbone can bring everyone the base layer."""


def repair(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    """A valid plan, with the same turns and epoch, whose tree serves everyone over links that are up.

    It is `plan` itself if nothing is needed. The same arguments always give the same plan.
    """
    draft = Draft(mesh, plan, conditions)
    base_only = (draft.promised == 1) & (draft.floor > 1) & draft.asking[2:].any(axis=0)
    returned = draft.live & ((draft.promised == 0) | base_only)
    if not returned.any() and (draft.in_tree() >= draft.promised * draft.live).all():
        return plan
    floor = max(draft.floor, draft.asked_floor(np.where(returned, draft.top, draft.promised)))
    owed = np.where(returned, floor, draft.promised)
    worth = draft.worth * (np.arange(draft.top + 1)[:, None] <= owed)

    gently = Effort(GENTLE_FAILURES, CHAINS, draft.top, lambda relay: draft.level[relay] > 1)
    for layer in range(floor, 0, -1):
        firmly = Effort(FIRM_FAILURES if layer > 1 else BASE_FAILURES, CHAINS, layer, always, take_rings=True)
        served = grant(draft, layer, worth[layer], gently) or grant(draft, layer, worth[layer], firmly)
    if not served and (wider := replan(mesh, plan, conditions, 1, rounds=BASE_ROUNDS, seed=0, reserve=False)):
        return wider
    for layer in range(floor + 1, draft.top + 1):
        grant(draft, layer, worth[layer], gently._replace(may_drop=never))
    trim(draft)
    return draft.finish()


def warm_up() -> None:
    """Compiles the native loops, or loads them from the cache, so that no failure has to wait for that."""
    sites = (Site("a", 0, 0, gateway=True), Site("b", 0, 0), Site("c", 0, 0))
    links, points = ((0, 1), (0, 2), (1, 2)), (AccessPoint("p", 2, 1),)
    mesh = Mesh("triangle", Radio(slots=3), (Layer(1, 1),), sites, links, points)
    plan = Plan(1, 3, (Row(None, ((0,),), ((0, 2),)), Row(0, (), ((1, 2),)), Row(0, (), ((2, 2),))))
    conditions = Conditions((1,), (1,), frozenset({(0, 2)}))
    draft = Draft(mesh, repair(mesh, plan, conditions), conditions)
    Standbys(draft).gaps()
    needless(draft.links, draft.level, draft.keep, draft.links.gateways)
    search.warm_up()
