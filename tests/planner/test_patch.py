import math
import random
from functools import cache

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, stranded
from lanterncast.planner.local.repair import repair
from lanterncast.planner.patch import patch
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import Turns
from lanterncast.tools.maps.generate import SHAPES, generate_city


@cache
def city(shape, slots=120):
    """With the relays that one sender and its children feed."""
    mesh = generate_city(200, seed=4, shape=shape, radio=Radio(slots=slots))
    plan = find_plan(mesh, steps=10, reserve=False)
    senders = [r for r, row in enumerate(plan.rows) if row.slots and not mesh.relays[r].gateway]
    branches = {sender: set(stranded(mesh, plan, mesh.links_at({sender}))) for sender in senders}
    root = min(senders, key=lambda sender: abs(len(branches[sender]) - 30))
    return mesh, plan, root, branches[root]


@pytest.mark.parametrize("shape", SHAPES)
def test_it_lights_the_dark_through_failures_that_it_was_not_told_of(shape):
    mesh, plan, root, branch = city(shape)
    patched = patch(mesh, plan, Conditions.of(mesh), {root}, urgent=True)
    assert broken_rules(mesh, patched) == []
    assert (Turns.of(patched), patched.ladder) == (Turns.of(plan), plan.ladder)
    deaths = ({root, *random.Random(seed).sample(sorted(branch), len(branch) // 4)} for seed in range(20))
    assert not any(stranded(mesh, patched, mesh.links_at(dead)) for dead in deaths)


@pytest.mark.parametrize("shape", SHAPES)
def test_f11_it_takes_the_base_from_nobody_and_an_upper_layer_from_few_others(shape):
    mesh, plan, root, branch = city(shape)
    had, has = (heard_layers(mesh, p, ()) for p in (plan, patch(mesh, plan, Conditions.of(mesh), {root})))
    assert all(now for now, then in zip(has, had, strict=True) if then)
    assert sum(has[relay] < had[relay] for relay in range(200) if relay not in branch) <= 3


@pytest.mark.parametrize("shape", SHAPES)
def test_l2_a_district_that_may_still_be_dead_is_brought_within_earshot_and_costs_few_others_a_layer(shape):
    mesh, plan, root, _ = city(shape, slots=70)
    places = {r: (site.x, site.y) for r, site in enumerate(mesh.relays) if not site.gateway}
    district = set(sorted(places, key=lambda r: math.dist(places[r], places[root]))[:25])
    down, conditions = frozenset(mesh.links_at(district)), Conditions.of(mesh)
    plan = repair(mesh, plan, replace(conditions, down_links=down), hurried=True)
    patched = patch(mesh, plan, conditions, district, unheard=district)
    had, has = (heard_layers(mesh, each, down) for each in (plan, patched))
    assert sum(now < then for now, then in zip(has, had, strict=True)) <= 3
    lit = heard_layers(mesh, patched, ())
    assert all(any(lit[near] for near in mesh.neighbours[relay]) for relay in district)


def test_in_a_frame_that_the_base_layer_fills_it_adds_the_senders_that_fit():
    radio = Radio(slots=40, interference_m=100_000)
    mesh = generate_city(60, seed=1, shape="grid", radio=radio, layers=(Layer(0.4, 1),))
    plan = find_plan(mesh, steps=5, reserve=False)
    patched = patch(mesh, plan, Conditions.of(mesh), set(range(60)))
    before, after = ({r for r, row in enumerate(p.rows) if row.slots} for p in (plan, patched))
    assert broken_rules(mesh, patched) == []
    assert before < after < set(range(60))


@pytest.mark.parametrize("seed", range(3))
def test_a_base_layer_wider_than_the_next_is_taken_from_nobody(seed):
    layers = Layer(0.8, 2), Layer(1.2, 1)
    mesh = generate_city(60, seed, "grid", radio=Radio(slots=70, interference_m=100_000), layers=layers)
    plan = find_plan(mesh, steps=5, reserve=False)
    assert not stranded(mesh, patch(mesh, plan, Conditions.of(mesh), set(range(60)), urgent=True), ())
