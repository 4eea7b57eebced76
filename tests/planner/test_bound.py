import time
from contextlib import suppress

import pytest
from hypothesis import given, settings

from benchmarks.exact import exact_plan
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score
from lanterncast.planner.bound.floor import floor_bound
from lanterncast.planner.bound.relaxation import Relaxation
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.planner.test_repair import down
from tests.planner.test_search import any_mesh, drawn

LADDER = [(0, 1), (0, 2), (1, 3), (2, 4), (3, 5), (4, 5)]


def test_a_chain_is_its_own_bottleneck():
    mesh = drawn([(0, 1), (1, 2), (2, 3)], {3: 2}, slots=7, layers=(1, 2))
    bound = floor_bound(mesh, seconds=0)
    assert (bound.mbps, floor_bound(mesh, seconds=0, whole_layers=True).mbps) == (1.5, 1)
    assert score(mesh, find_plan(mesh)).floor_mbps == 1.5
    assert (bound.floor, bound.relays, bound.missing_slots) == (1, (0, 1, 2), 3)
    assert "10 slots" in bound.reason and "r0, r1, r2" in bound.reason


def test_the_bound_allows_for_a_higher_layer_that_is_worth_more_a_slot():
    mesh = drawn([(0, 1)], {1: 3}, slots=4, layers=(1, 4, 1))
    rows = (Row(None, ((0,), (1,), (2,)), ((0, 3),)), Row(0, (), ((1, 3),)))
    plan = Plan(1, 2, rows, ladder=(1, 1, 1))
    assert not broken_rules(mesh, plan)
    assert score(mesh, plan).floor_mbps == floor_bound(mesh, seconds=0).mbps == 2.25


@settings(max_examples=60, deadline=None)
@given(any_mesh(slots=(3, 5, 8, 12, 20)))
def test_on_any_mesh_a_thinned_plan_is_within_the_bound(mesh):
    with suppress(UserError):
        plan = find_plan(mesh, steps=10, reserve=False, base_for_all=False)
        assert score(mesh, plan).floor_mbps <= floor_bound(mesh, seconds=60).mbps


def test_a_layer_that_just_fits_is_not_ruled_out():
    mesh = drawn([(0, 1), (1, 2), (2, 3)], {3: 2}, slots=10, layers=(1, 2))
    assert floor_bound(mesh, seconds=60).floor == score(mesh, exact_plan(mesh)).floor == 2


def test_two_ways_round_that_are_both_too_long_need_the_program():
    mesh = drawn(LADDER, {5: 2}, slots=6)
    assert floor_bound(mesh, seconds=0).floor == 2
    bound = floor_bound(mesh, seconds=60)
    assert (bound.floor, bound.missing_slots) == (1, 1)


def test_a_cut_link_can_lower_the_bound():
    mesh = drawn([*LADDER, (0, 5)], {5: 2}, slots=6)
    assert floor_bound(mesh, seconds=60).floor == 2
    assert floor_bound(mesh, down(mesh, links=[(0, 5)]), seconds=60).floor == 1


@settings(max_examples=60, deadline=None)
@given(any_mesh(slots=(2, 3, 5, 8, 12)))
def test_on_any_mesh_the_exact_plan_is_valid_and_within_the_bound(mesh):
    best = exact_plan(mesh)
    assert not broken_rules(mesh, best)
    assert score(mesh, best).floor <= floor_bound(mesh, seconds=60).floor


@pytest.mark.parametrize("shape", ["town", "strip", "hub-and-spoke"])
def test_no_district_of_a_city_is_said_to_need_more_than_a_real_plan_uses(shape):
    mesh = generate_city(150, seed=1, shape=shape, radio=Radio(slots=70))
    floor = score(mesh, find_plan(mesh, steps=10, reserve=False)).floor
    near = {relay: set(others) for relay, others in enumerate(mesh.neighbours)}
    asks = {point.relay: min(point.asks, floor) for point in mesh.access_points}
    west = sorted(sorted(near, key=lambda relay: mesh.relays[relay].x)[:90])
    assert 5 < Relaxation(mesh, near, asks, west).linear(time.monotonic() + 60, 1e-2).slots <= 70


@pytest.mark.long
def test_a_city_of_many_districts_is_proved_short_of_its_top_layer():
    mesh = generate_city(400, seed=1, radio=Radio(slots=60))
    bound = floor_bound(mesh, reached=4, seconds=120)
    assert bound.floor == 4 and bound.missing_slots > 0 and bound.relays
