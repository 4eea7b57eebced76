import math

import pytest
from msgspec import structs

from lanterncast.model.mesh import link
from lanterncast.model.plan import Conditions
from lanterncast.model.score import score
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.effects import PlanJob
from lanterncast.nodes.controller.jobs import BrokenPlan, PlannerOptions, run_job, vet
from tests.controller.control_room import GRID
from tests.planner.test_improve import BASE_ONLY_FORK, FORK
from tests.planner.test_repair import planned
from tests.planner.test_search import drawn

CALM = Conditions.of(GRID)


def first_plan(options):
    return run_job(GRID, PlanJob("first", None, CALM, 0), options).plan


def with_row(plan, relay, **fields):
    rows = list(plan.rows)
    rows[relay] = structs.replace(rows[relay], **fields)
    return structs.replace(plan, rows=tuple(rows))


def test_a_plan_with_a_collision_is_never_handed_on():
    plan, gateway = first_plan(PlannerOptions(first_steps=100)), GRID.gateways[0]
    clashing = with_row(plan, GRID.neighbours[gateway][0], slots=plan.rows[gateway].slots)
    with pytest.raises(BrokenPlan, match="share a slot"):
        vet(GRID, PlanJob("repair", plan, CALM, 0), clashing)


def test_a_plan_that_moves_the_turns_is_never_handed_on():
    plan = first_plan(PlannerOptions(first_steps=100))
    slower = structs.replace(plan, cycle_frames=plan.cycle_frames + 1)
    with pytest.raises(BrokenPlan, match="turns"):
        vet(GRID, PlanJob("repair", plan, CALM, 0), slower)


def test_only_a_plan_that_brings_someone_a_layer_asks_for_a_keyframe():
    options = PlannerOptions(method="greedy-backbone", reserve=False)
    plan = first_plan(options)
    senders = {relay for relay, row in enumerate(plan.rows) if row.slots}
    cut = frozenset(link(0, other) for other in GRID.neighbours[0] if other in senders)
    assert not run_job(GRID, PlanJob("repair", plan, CALM, 0), options).gains
    assert run_job(GRID, PlanJob("repair", plan, structs.replace(CALM, down_links=cut), 0), options).gains


def test_a_textbook_plan_is_not_improved():
    options = PlannerOptions(method="shortest-path")
    plan = first_plan(options)
    greedy = structs.replace(CALM, asks=(5,) * len(CALM.asks))
    assert run_job(GRID, PlanJob("improve", plan, greedy, 0), options).plan == plan


def test_an_improvement_that_takes_a_layer_from_a_spared_relay_comes_to_nothing(monkeypatch):
    options = PlannerOptions(first_steps=100)
    plan = first_plan(options)
    base_only = structs.replace(plan, rows=tuple(structs.replace(r, slots=r.slots[:1]) for r in plan.rows))
    monkeypatch.setattr(jobs, "improve", lambda *asked, **how: base_only)
    taken = run_job(GRID, PlanJob("improve", plan, CALM, 0), options)
    assert taken.plan == base_only
    spared = frozenset({max(taken.losers)})
    assert run_job(GRID, PlanJob("improve", plan, CALM, 0, spared=spared), options).plan == plan


def test_a_search_tries_to_give_back_at_once_the_layer_that_an_improvement_takes_from_everybody(monkeypatch):
    options = PlannerOptions(first_steps=100)
    plan = first_plan(options)
    fewer = structs.replace(plan, rows=tuple(structs.replace(r, slots=r.slots[:3]) for r in plan.rows))
    greedy = structs.replace(CALM, asks=(5,) * len(CALM.asks))
    lowered = (with_row(plan, relay, slots=row.slots[:1]) for relay, row in enumerate(plan.rows))
    waiting = min(lowered, key=lambda each: score(GRID, each, greedy).short[1] or math.inf)
    monkeypatch.setattr(jobs, "improve", lambda *asked, **how: fewer)
    assert score(GRID, waiting, greedy).floor_mbps < score(GRID, fewer, greedy).floor_mbps
    done = run_job(GRID, PlanJob("improve", waiting, greedy, 0), options)
    assert not done.losers and done.floor_mbps > score(GRID, fewer, greedy).floor_mbps


def test_no_plan_leans_on_relays_that_may_be_dead_and_the_patch_lights_them():
    options = PlannerOptions(first_steps=100)
    plan = first_plan(options)
    unheard = frozenset([max(row.parent for row in plan.rows if row.parent not in (None, *GRID.gateways))])
    done = run_job(GRID, PlanJob("repair", plan, CALM, 0, dark=unheard, unheard=unheard), options)
    if_dead = structs.replace(CALM, down_links=GRID.links_at(unheard))
    assert score(GRID, plan, if_dead).floor_mbps < score(GRID, done.plan, if_dead).floor_mbps
    assert score(GRID, done.patched, CALM).floor >= 1


def test_f1241_a_repair_serves_the_waiting_raises_that_cost_nobody_anything():
    mesh, options = drawn(FORK, {3: 2, 4: 2}, slots=8), PlannerOptions(reserve=False)
    job = PlanJob("repair", planned(mesh, BASE_ONLY_FORK), Conditions.of(mesh), 0)
    assert run_job(mesh, job, options).received[3:] == (1, 1)
    assert run_job(mesh, structs.replace(job, raises=True), options).received[3:] == (2, 2)


def test_a_repair_takes_its_other_start_only_if_that_spares_those_who_are_to_be_spared():
    mesh, options = drawn(FORK, {3: 2, 4: 2}, slots=8), PlannerOptions(reserve=False)

    def serving(*asks):
        job = PlanJob("improve", planned(mesh, BASE_ONLY_FORK), Conditions(asks, (1, 1)), 0)
        return run_job(mesh, job, options).plan

    job = PlanJob("repair", serving(2, 1), Conditions((1, 2), (1, 1)), 0, earlier=serving(1, 2))
    assert run_job(mesh, job, options).received[3:] == (1, 2)
    assert run_job(mesh, structs.replace(job, lossless=True), options).received[3:] == (2, 1)
