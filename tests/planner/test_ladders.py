"""The search's choice of ladder, control cycle and slot order."""

import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import received_layers, score
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.planner.test_search import CITIES, drawn

CHAIN = [(0, 1), (1, 2), (2, 3)]


@pytest.mark.parametrize(("slots", "ladder", "mbps"), [(7, (1, 1), 1.25), (13, (1, 3), 1.75), (16, None, 2)])
def test_the_layer_that_does_not_fit_whole_takes_the_slots_that_there_are(slots, ladder, mbps):
    mesh = drawn(CHAIN, {3: 2}, slots=slots, layers=(1, 4))
    plan, whole = find_plan(mesh), find_plan(mesh, whole_layers=True)
    assert (plan.ladder, score(mesh, plan).floor_mbps) == (ladder, mbps)
    assert (whole.ladder, score(mesh, whole).floor_mbps) == (None, int(mbps))


def test_a_layer_that_no_sender_has_room_for_stays_whole_for_the_gateways_own_access_point():
    mesh = drawn(CHAIN, {0: 3, 3: 3}, slots=7, layers=(1, 3, 3))
    assert find_plan(mesh).ladder == (1, 1, 3)


def test_a_crowded_town_gets_a_thin_top_layer_at_every_access_point_asked_or_not():
    mesh = load_mesh(CITIES / "old-town.json")
    plan, count = find_plan(mesh), len(mesh.access_points)
    assert broken_rules(mesh, plan) == []
    assert score(mesh, plan, Conditions((5,) * count, (1,) * count)).floor_mbps >= 5.6


def test_layers_that_nobody_asks_for_cost_nothing_to_those_who_do_ask():
    mesh = load_mesh(CITIES / "harbor-district.json")
    asks = tuple(5 if point % 100 == 0 else 1 for point in range(len(mesh.access_points)))
    quiet = Conditions(asks, (1,) * len(asks))
    plan = find_plan(mesh, quiet)
    assert score(mesh, plan, quiet).floor_mbps == 6
    assert min(received_layers(mesh, plan)[point.relay] for point in mesh.access_points) >= 3


def test_the_control_cycle_is_long_only_where_slots_are_scarce():
    star = drawn([(0, relay) for relay in range(1, 24)], {1: 2}, slots=120)
    assert find_plan(star).cycle_frames == 3
    assert 8 < find_plan(generate_city(150, seed=2), steps=0).cycle_frames <= 16


def test_a_sender_leaves_a_whole_slot_between_hearing_the_base_and_forwarding_it():
    mesh = drawn([(relay, relay + 1) for relay in range(8)], {8: 2}, slots=120, layers=(1, 13))
    rows = find_plan(mesh).rows
    waits = [(rows[relay + 1].slots[0][0] - rows[relay].slots[0][0]) % 120 for relay in range(7)]
    assert min(waits) >= 2 and sum(waits) < 120
