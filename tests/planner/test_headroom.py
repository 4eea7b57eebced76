"""Slots and parents for lossy links."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from lanterncast.maps.generate import generate_city
from lanterncast.model.plan import Conditions
from lanterncast.model.score import received_layers, score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.losses import slots_needed
from lanterncast.planner.search.first_plan import find_plan
from tests.planner.test_improve import settled
from tests.planner.test_repair import SQUARE, planned, repaired, square
from tests.planner.test_search import drawn


def lossy(mesh, losses):
    return replace(Conditions.of(mesh), losses=tuple(sorted(losses.items())))


def everywhere(mesh, rate):
    return lossy(mesh, dict.fromkeys(mesh.links, rate))


def hub(leaves, slots=120):
    """A gateway that sends 1 + 6 slots."""
    ends = range(1, leaves + 1)
    mesh = drawn([(0, leaf) for leaf in ends], dict.fromkeys(ends, 2), slots=slots, layers=(1, 6))
    return mesh, planned(mesh, [(None, ((0,), (1, 2, 3, 4, 5, 6))), *[(0, ())] * leaves])


def sizes(plan, relay):
    return [len(slots) for slots in plan.rows[relay].slots]


def test_slots_follow_the_loss_and_hardly_the_number_of_listeners():
    six = np.array(6)
    assert slots_needed(six, np.array([0, 0.01, 0.2]), np.array(1)).tolist() == [6, 6, 9]
    few, many = slots_needed(six, np.array(0.1), np.array([3, 100]))
    assert 6 < few <= many <= few + 1


def test_a_hub_needs_nothing_more_for_a_drizzle_and_gets_slots_for_rain():
    mesh, plan = hub(30)
    assert repaired(mesh, plan, everywhere(mesh, 0.01)) is plan
    after = repaired(mesh, plan, everywhere(mesh, 0.15))
    assert after.ladder is None
    assert sizes(after, 0)[0] == 2
    assert sizes(after, 0)[1] > 6


def test_in_a_full_frame_loss_is_paid_for_by_thinning_and_a_dry_spell_wins_it_back():
    mesh, plan = hub(5, slots=8)
    wet = repaired(mesh, plan, everywhere(mesh, 0.15))
    assert received_layers(mesh, wet) == [2] * 6
    assert sizes(wet, 0)[0] == 2
    assert sizes(wet, 0)[1] > wet.ladder[1]
    assert settled(mesh, wet, Conditions.of(mesh), renew=False).ladder is None


def test_leaves_past_the_usable_loss_cost_nobody_a_slot():
    mesh, plan = hub(20, slots=8)
    bad = lossy(mesh, {(0, leaf): 0.4 for leaf in range(1, 6)})
    assert settled(mesh, plan, bad) is plan


def test_a_child_that_hears_two_senders_costs_neither_a_slot():
    mesh = drawn(SQUARE, {3: 1}, slots=9, layers=(1,))
    both = planned(mesh, [(None, ((0,),)), (0, ((1,),)), (0, ((2,),)), (1, ())])
    one = planned(mesh, [(None, ((0,),)), (0, ((1,),)), (0, ()), (1, ())])
    wet = lossy(mesh, {(1, 3): 0.2, (2, 3): 0.2})
    assert repaired(mesh, both, wet) is both
    assert sizes(repaired(mesh, one, wet), 1) == [2]


def test_a_child_moves_to_a_much_better_link_and_not_to_a_slightly_better_one():
    mesh = drawn(SQUARE, {3: 1}, slots=9, layers=(1,))
    plan = planned(mesh, [(None, ((0,),)), (0, ((1,),)), (0, ((2,),)), (1, ())])
    assert repaired(mesh, plan, lossy(mesh, {(1, 3): 0.12, (2, 3): 0.01})).rows[3].parent == 2
    assert repaired(mesh, plan, lossy(mesh, {(1, 3): 0.12, (2, 3): 0.08})) is plan


def test_an_unusable_link_is_left_for_any_usable_path():
    mesh, plan = square(slots=12)
    after = repaired(mesh, plan, lossy(mesh, {(1, 3): 0.3, (2, 3): 0.15}))
    assert (after.rows[3].parent, len(after.rows[2].slots)) == (2, 2)


@pytest.mark.parametrize(("slots", "reached"), [(9, 1), (3, 0)])
def test_beyond_an_unusable_link_only_the_base_is_sent_and_only_if_there_is_room(slots, reached):
    mesh = drawn([(0, 1), (0, 2), (2, 3)], {1: 2, 3: 2}, slots=slots)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ()), (0, ()), (None, ())])
    after = settled(mesh, plan, lossy(mesh, {(0, 2): 0.5}))
    assert received_layers(mesh, after)[1::2] == [2, reached]


def test_in_a_wet_city_every_sender_gets_its_slots_and_small_changes_of_loss_change_nothing():
    mesh, dice = generate_city(200, seed=3), random.Random(0)
    dry = find_plan(mesh, steps=20)
    rates = {pair: dice.choice([0.01, 0.06, 0.12]) for pair in mesh.links}
    wet = settled(mesh, dry, lossy(mesh, rates), renew=False)
    assert 2 <= score(mesh, wet).floor_mbps < score(mesh, dry).floor_mbps
    assert not len(Draft(mesh, wet, lossy(mesh, rates)).lacking())
    for scale in (0.9, 1.05):
        assert repaired(mesh, wet, lossy(mesh, {pair: rate * scale for pair, rate in rates.items()})) is wet


def test_the_trunk_leaves_a_poor_link_for_a_clean_detour_that_needs_a_new_sender():
    mesh = drawn([*SQUARE, (3, 4)], {4: 2}, slots=20)
    sends = [((2 * n,), (2 * n + 1,)) for n in range(3)]
    plan = planned(mesh, [(None, sends[0]), (0, sends[1]), (0, ()), (1, sends[2]), (3, ())])
    after = repaired(mesh, plan, lossy(mesh, {(1, 3): 0.2}))
    assert (after.rows[3].parent, sizes(after, 2)) == (2, [1, 1])
    only_way = replace(lossy(mesh, {(1, 3): 0.2}), down_links=frozenset({(2, 3)}))
    assert received_layers(mesh, repaired(mesh, plan, only_way))[4] == 2
