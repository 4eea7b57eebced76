import random

import pytest
from msgspec.structs import replace

from lanterncast.controller.effects import PlanJob
from lanterncast.controller.jobs import PlannerOptions, run_job
from lanterncast.maps.generate import SHAPES, generate_city
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import stranded

OPTIONS = PlannerOptions(first_steps=200)


def launch(mesh, down_links=frozenset()):
    whole = Conditions.of(mesh)
    plan = run_job(mesh, PlanJob("first", None, whole, 0), OPTIONS).plan
    conditions = Conditions(whole.asks, whole.viewers, down_links)
    return plan, run_job(mesh, PlanJob("lifeboat", plan, conditions, 0), OPTIONS)


def base_slots(row):
    return len(row.slots[0]) if row.slots else 0


@pytest.mark.parametrize("shape", SHAPES)
def test_it_reaches_whoever_can_be_reached_after_failures_that_it_was_not_told_of(shape):
    mesh = generate_city(150, seed=4, shape=shape)
    plan, done = launch(mesh)
    assert broken_rules(mesh, done.plan) == []
    assert done.ashore == plan
    disasters = [mesh.links_at(random.Random(seed).sample(range(150), 40)) for seed in range(20)]
    assert not any(stranded(mesh, done.plan, down) for down in disasters)
    assert any(stranded(mesh, plan, down) for down in disasters)


def test_where_not_all_fit_it_still_serves_everyone_round_the_known_failures():
    mesh = generate_city(120, seed=1, radio=Radio(slots=60, interference_m=50_000))
    down = mesh.links_at(random.Random(0).sample(range(120), 25))
    _, done = launch(mesh, down)
    assert broken_rules(mesh, done.plan) == []
    assert 50 <= sum(bool(row.slots) for row in done.plan.rows) < 60
    assert stranded(mesh, done.plan, down) == []


def test_the_turns_of_a_hubs_leaves_take_no_slots_from_those_who_send():
    mesh = generate_city(400, seed=2, shape="hub-and-spoke", radio=Radio(slots=64))
    _, done = launch(mesh)
    senders = [row for row in done.plan.rows if row.slots]
    assert len({row.turns for row in done.plan.rows}) > 32
    assert sum(base_slots(row) > 1 for row in senders) > 0.9 * len(senders)


def test_where_not_all_fit_more_failures_change_only_a_few_rows():
    mesh = generate_city(120, seed=1, radio=Radio(slots=60, interference_m=50_000))
    plan, done = launch(mesh)
    senders = [relay for relay, row in enumerate(done.plan.rows) if row.slots and relay not in mesh.gateways]
    down = mesh.links_at(random.Random(0).sample(senders, 15))
    assert stranded(mesh, done.plan, down)
    job = PlanJob("lifeboat", plan, replace(Conditions.of(mesh), down_links=down), 0, draft=done.plan)
    mended = run_job(mesh, job, OPTIONS)
    assert stranded(mesh, mended.plan, down) == []
    assert mended.ashore == plan
    assert max(len(row.slots) for row in mended.plan.rows) == 1
    assert sum(new.slots != old.slots for new, old in zip(mended.plan.rows, done.plan.rows, strict=True)) < 20
