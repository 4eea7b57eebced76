import random

import pytest

from benchmarks.repair import district
from lanterncast.maps.generate import SHAPES, generate_city
from lanterncast.model.mesh import Radio
from lanterncast.model.score import heard_layers, score, stranded
from lanterncast.planner.local.fallback import fallback
from lanterncast.planner.search.first_plan import find_plan
from tests.planner.test_improve import settled
from tests.planner.test_repair import changed, checked, down, repaired


def fallen_back(mesh, plan, conditions, relays, **options):
    return checked(mesh, plan, fallback(mesh, plan, conditions, frozenset(relays), **options))


def crowded_city():
    """Every relay interferes with every other, and there are slots for half of them."""
    mesh = generate_city(120, seed=1, radio=Radio(slots=60, interference_m=50_000))
    return mesh, find_plan(mesh, steps=20)


@pytest.mark.parametrize("shape", SHAPES)
def test_it_reaches_whoever_can_be_reached_after_failures_that_it_was_not_told_of(shape):
    mesh = generate_city(150, seed=4, shape=shape)
    plan = find_plan(mesh, steps=10)
    after = fallen_back(mesh, plan, down(mesh), range(150))
    disasters = [mesh.links_at(random.Random(seed).sample(range(150), 40)) for seed in range(20)]
    assert not any(stranded(mesh, after, links) for links in disasters)
    assert any(stranded(mesh, plan, links) for links in disasters)


def test_a_district_costs_the_city_slots_but_no_layer_and_no_far_row():
    mesh = generate_city(600, seed=2)
    plan, inside = find_plan(mesh, steps=10), district(mesh, 17, 30)
    after = fallen_back(mesh, plan, down(mesh), inside)
    rim = {other for relay in inside for other in mesh.neighbours[relay]}
    assert all(after.rows[relay].slots for relay in rim if len(mesh.neighbours[relay]) > 1)
    assert sum(after.ladder) < sum(score(mesh, plan).ladder)
    assert all(now >= then for now, then in zip(*(heard_layers(mesh, p) for p in (after, plan)), strict=True))
    assert not set(changed(plan, after)) - {*district(mesh, 17, 350), *mesh.gateways}


def test_relays_that_are_thought_dead_send_too():
    mesh = generate_city(150, seed=4)
    inside = district(mesh, 5, 30)
    dead = down(mesh, inside)
    after = fallen_back(mesh, repaired(mesh, find_plan(mesh, steps=10), dead), dead, inside)
    assert all(after.rows[relay].slots for relay in inside if len(mesh.neighbours[relay]) > 1)
    assert not stranded(mesh, after, mesh.links_at(inside[::2]))


def test_a_failure_outside_the_district_is_repaired_meanwhile():
    mesh = generate_city(300, seed=2)
    plan, inside = find_plan(mesh, steps=10), district(mesh, 17, 10)
    farthest = [relay for relay in district(mesh, 17, 300) if len(plan.rows[relay].slots) > 1][-5:]
    dead = down(mesh, farthest)
    assert score(mesh, plan, dead).missing != score(mesh, plan).missing
    assert score(mesh, fallen_back(mesh, plan, dead, inside), dead).missing <= score(mesh, plan).missing


def test_with_whole_layers_upper_layers_pay_instead():
    mesh = generate_city(150, seed=4)
    plan = find_plan(mesh, steps=10, whole_layers=True)
    after = fallen_back(mesh, plan, down(mesh), range(150), whole_layers=True)
    assert after.ladder is None
    assert all(row.slots for row, near in zip(after.rows, mesh.neighbours, strict=True) if len(near) > 1)


@pytest.mark.parametrize("remembered", [False, True])
def test_afterwards_the_extra_senders_go_and_the_ladder_comes_back(remembered):
    mesh = generate_city(300, seed=2)
    calm = down(mesh)
    plan = settled(mesh, find_plan(mesh, steps=10), calm, renew=False)
    during = fallen_back(mesh, plan, calm, district(mesh, 17, 45))
    after = settled(mesh, during, calm, renew=False, earlier=plan if remembered else None)
    before, meanwhile, now = (score(mesh, each) for each in (plan, during, after))
    assert meanwhile.floor_mbps < before.floor_mbps - 0.8
    assert now.floor_mbps >= before.floor_mbps - (0 if remembered else 0.41)
    assert now.senders - before.senders <= (0 if remembered else (meanwhile.senders - before.senders) / 2)


def test_where_not_all_fit_it_still_serves_everyone_round_the_known_failures():
    mesh, plan = crowded_city()
    dead = down(mesh, random.Random(0).sample(range(120), 25))
    after = fallen_back(mesh, plan, dead, range(120))
    assert 50 <= sum(bool(row.slots) for row in after.rows) < 60
    assert stranded(mesh, after, dead.down_links) == []


def test_where_not_all_fit_more_failures_change_only_a_few_rows():
    mesh, plan = crowded_city()
    plan = fallen_back(mesh, plan, down(mesh), range(120))
    senders = [relay for relay, row in enumerate(plan.rows) if row.slots and relay not in mesh.gateways]
    dead = down(mesh, random.Random(0).sample(senders, 15))
    assert stranded(mesh, plan, dead.down_links)
    after = fallen_back(mesh, plan, dead, range(120))
    assert stranded(mesh, after, dead.down_links) == []
    assert sum(new.slots != old.slots for new, old in zip(after.rows, plan.rows, strict=True)) < 20


@pytest.mark.parametrize("seed", range(4))
def test_a_relay_that_was_tried_for_upper_layers_still_sends_the_base(seed):
    mesh = generate_city(200, 0, "ring")
    plan = find_plan(mesh, steps=5)
    trunk = [relay for relay, row in enumerate(plan.rows) if row.slots and relay not in mesh.gateways]
    after = fallen_back(mesh, plan, down(mesh, random.Random(seed).sample(trunk, 3)), range(200))
    assert all(row.slots for row, near in zip(after.rows, mesh.neighbours, strict=True) if len(near) > 1)
