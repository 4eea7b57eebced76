"""Slots and parents for lossy links."""

import dataclasses
import random

import numpy as np
import pytest
from msgspec.structs import replace

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Site
from lanterncast.model.plan import Conditions
from lanterncast.model.score import received_layers, score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.price import slots_needed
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
    def needed(loss, listeners):
        return slots_needed(np.array([6]), np.array([loss]), np.array([listeners])).sum()

    assert [needed(loss, 1) for loss in (0, 0.01, 0.2)] == [6, 6, 10]
    assert 6 < needed(0.1, 3) <= needed(0.1, 100) <= needed(0.1, 3) + 1


def test_one_spare_slot_serves_all_the_layers():
    assert slots_needed(np.array([1, 2, 2, 4, 4]), np.full(5, 0.05), np.ones(5)).sum() == 14


def test_a_hub_needs_nothing_more_for_a_drizzle_and_gets_slots_for_rain():
    mesh, plan = hub(30)
    assert repaired(mesh, plan, everywhere(mesh, 0.01)) is plan
    after = repaired(mesh, plan, everywhere(mesh, 0.15))
    assert after.ladder is None
    assert sum(sizes(after, 0)) > 7


def test_in_a_full_frame_loss_is_paid_for_by_thinning_and_a_dry_spell_wins_it_back():
    mesh, plan = hub(5, slots=8)
    wet = repaired(mesh, plan, everywhere(mesh, 0.15))
    assert received_layers(mesh, wet) == [2] * 6
    assert wet.rows == plan.rows and sum(wet.ladder) < 6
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
    for other_loss, parent in ((0.01, 2), (0.08, 1)):
        wet = lossy(mesh, {(0, 1): 0.1, (0, 2): 0.1, (1, 3): 0.12, (2, 3): other_loss})
        assert repaired(mesh, plan, wet).rows[3].parent == parent


def test_losses_that_leave_no_sender_short_are_not_worth_an_epoch():
    mesh = drawn(SQUARE, {3: 1}, slots=9, layers=(1,))
    plan = planned(mesh, [(None, ((0,),)), (0, ((1,),)), (0, ((2,),)), (1, ())])
    assert repaired(mesh, plan, lossy(mesh, {(1, 3): 0.12, (2, 3): 0.01})) is plan


def test_senders_below_a_lossy_link_get_room_to_catch_up():
    mesh = drawn([(0, 1), (1, 2), (2, 3)], {3: 2}, slots=60, layers=(1, 6))
    sends = [((7 * n,), tuple(range(7 * n + 1, 7 * n + 7))) for n in range(3)]
    plan = planned(mesh, [(None, sends[0]), (0, sends[1]), (1, sends[2]), (2, ())])
    after = repaired(mesh, plan, lossy(mesh, {(0, 1): 0.16}))
    assert sum(sizes(after, 0)) > sum(sizes(after, 2)) > 7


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


def test_a_long_lossy_path_needs_more_slots_at_every_hop_than_a_short_one():
    def slots_at_the_gateway(hops):
        mesh = drawn([(k, k + 1) for k in range(hops)], {hops: 2}, slots=120, layers=(1, 12))
        far_apart = tuple(Site(site.id, 5000 * k, 0, site.gateway) for k, site in enumerate(mesh.relays))
        mesh = dataclasses.replace(mesh, relays=far_apart)
        return sum(sizes(repaired(mesh, find_plan(mesh, steps=1), everywhere(mesh, 0.16)), 0))

    assert slots_at_the_gateway(60) >= slots_at_the_gateway(3) + 1


@pytest.mark.parametrize(("believed", "slots"), [(0.2, 2), (0.28, 2), (0.34, 2), (0.7, 1)])
def test_a_link_that_may_only_seem_unusable_keeps_a_spare_slot_for_the_base(believed, slots):
    mesh = drawn([(0, 1), (1, 2)], {1: 2, 2: 1}, slots=9)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ((2,),)), (1, ())])
    assert sizes(settled(mesh, plan, lossy(mesh, {(1, 2): believed})), 1) == [slots]


@pytest.mark.parametrize(("upper_slots", "spare"), [(4, 1), (12, 0)])
def test_a_thin_ladder_leaves_too_few_idle_slots_for_the_base_beyond_such_a_link(upper_slots, spare):
    mesh = drawn([(0, 1), (0, 2)], {1: 2, 2: 1}, slots=20, layers=(1, upper_slots))
    plan = planned(mesh, [(None, ((0,), tuple(range(1, 1 + upper_slots)))), (0, ()), (0, ())])
    assert sum(sizes(repaired(mesh, plan, lossy(mesh, {(0, 2): 0.28})), 0)) == 1 + upper_slots + spare
