"""Slots and parents for lossy links."""

import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from lanterncast.model.plan import Conditions
from lanterncast.model.score import received_layers, score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.price import LOSS_POWER, VIDEO_SHARE, price_by_layer
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import assign_turns
from lanterncast.tools.maps.generate import generate_city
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


def price(slots, loss):
    return max(slots, math.ceil(slots * VIDEO_SHARE / (1 - loss) ** LOSS_POWER))


def held(plan, relay):
    return sum(sizes(plan, relay))


@pytest.mark.parametrize("loss", [0, 0.01, 0.1, 0.2, 0.6])
def test_a_sender_pools_its_layers_and_rounds_up_once(loss):
    [needed] = price_by_layer(np.array([1, 2, 2, 4, 4]), np.full((1, 5), loss))
    assert needed.tolist() == [price(slots, loss) for slots in (1, 3, 5, 9, 13)]


@pytest.mark.parametrize("leaves", [1, 30])
def test_a_sender_pays_for_its_worst_child_and_not_for_their_number(leaves):
    mesh, plan = hub(leaves)
    wet = lossy(mesh, dict.fromkeys(mesh.links, 0.1) | {(0, 1): 0.2})
    assert Draft(mesh, plan, wet).air.need[0].sum() == price(7, 0.2)


def test_video_is_priced_by_the_loss_from_parent_to_child():
    mesh, plan = hub(1)
    for lesser, loss in (((0, 1), 0.01), ((1, 0), 0.2)):
        wet = replace(everywhere(mesh, 0.2), lesser_losses=((lesser, 0.01),))
        assert Draft(mesh, plan, wet).air.need[0].sum() == price(7, loss)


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
    assert wet.rows == plan.rows
    assert price(sum(wet.ladder), 0.15) <= 7 < price(sum(wet.ladder) + 1, 0.15)
    assert settled(mesh, wet, Conditions.of(mesh), renew=False).ladder is None


def test_leaves_behind_hopeless_links_cost_nobody_a_slot():
    mesh, plan = hub(20, slots=8)
    assert settled(mesh, plan, lossy(mesh, {(0, leaf): 0.7 for leaf in range(1, 6)})) is plan


def test_a_child_moves_to_a_better_link_only_if_that_saves_a_slot():
    mesh = drawn(SQUARE, {3: 1}, slots=9, layers=(1,))
    plan = planned(mesh, [(None, ((0,),)), (0, ((1,),)), (0, ((2,),)), (1, ())])
    assert repaired(mesh, plan, lossy(mesh, {(1, 3): 0.05})) is plan
    for other_loss, parent in ((0.01, 2), (0.15, 1)):
        after = repaired(mesh, plan, lossy(mesh, {(1, 3): 0.2, (2, 3): other_loss}))
        assert (after.rows[3].parent, held(after, 1) > 1) == (parent, parent == 1)


def test_idle_slots_go_first_to_the_sender_with_least_room_for_a_squall():
    """Relay 1's child loses 2%, relay 2's 8% and relay 3's 16%."""
    links = [(0, 1), (0, 2), (0, 3), (1, 4), (2, 5), (3, 6)]
    losses = {(1, 4): 0.02, (2, 5): 0.08, (3, 6): 0.16}
    needed = [price(10, loss) for loss in (0, *losses.values())]

    def idle(slots):
        mesh = drawn(links, dict.fromkeys((4, 5, 6), 2), slots=1 + sum(needed) + slots, layers=(1, 9))
        plan = find_plan(mesh, lossy(mesh, losses), steps=5, turns=assign_turns(mesh, cycle_frames=32))
        assert plan.ladder is None
        return [held(plan, relay) - need for relay, need in enumerate(needed)]

    assert idle(0) == [0, 0, 0, 0]
    assert idle(2) == [0, 0, 1, 1]
    assert idle(60)[:2] == [0, 0] and 1 < idle(60)[2] < idle(60)[3] < 30


def test_an_unusable_link_is_left_for_any_usable_path():
    mesh, plan = square(slots=12)
    after = repaired(mesh, plan, lossy(mesh, {(1, 3): 0.3, (2, 3): 0.15}))
    assert (after.rows[3].parent, len(after.rows[2].slots)) == (2, 2)


@pytest.mark.parametrize("first", [True, False])
@pytest.mark.parametrize(("spare", "layers"), [(0, [1, 1]), (1, [2, 1]), (30, [2, 2])])
def test_beyond_a_weak_link_the_base_comes_before_upper_layers_and_those_from_what_is_left(
    first, spare, layers
):
    """Relay 2 is reachable. Relay 4 is fed by relay 3, which is behind the weak link."""
    links, needed = [(0, 1), (1, 2), (0, 3), (3, 4)], price(1, 0.55) + 2
    mesh = drawn(links, {2: 2, 4: 2}, slots=1 + needed + 2 * spare)
    weak = lossy(mesh, {(0, 3): 0.55})
    rows = [(None, ((0,), (1,))), (0, ((2,), (3,))), (1, ()), (None, ()), (None, ())]
    plan = find_plan(mesh, weak, steps=5) if first else repaired(mesh, planned(mesh, rows), weak)
    assert received_layers(mesh, plan)[2::2] == layers
    assert not len(Draft(mesh, plan, weak).lacking())
    assert held(plan, 0) >= price(layers[1], 0.55)
    assert repaired(mesh, plan, weak) is plan


def test_upper_layers_beyond_a_weak_link_give_way_to_a_reachable_raise():
    mesh = drawn(
        [(0, 1), (1, 2), (0, 3), (3, 4)], {2: 1, 4: 2}, slots=2 + (price(1, 0.6) + 3) + 4, layers=(1, 3)
    )
    weak = lossy(mesh, {(0, 3): 0.25})
    plan = find_plan(mesh, weak, steps=5, reserve=False)
    assert received_layers(mesh, plan)[2::2] == [1, 2]
    after = settled(mesh, plan, replace(weak, asks=(2, 2)))
    assert (received_layers(mesh, after)[2::2], after.ladder) == ([2, 1], None)


def test_upper_layers_cross_a_weak_link_only_if_its_sender_can_pay_beside_its_own_layers():
    """The gateway needs 11 slots with the base across the weak link, and 13 with two layers."""
    links, asks = [(0, 1), (0, 2), (2, 3)], {1: 3, 3: 2}
    for slots, layers in ((15, 1), (30, 2)):
        mesh = drawn(links, asks, slots=slots, layers=(1, 1, 8))
        plan = find_plan(mesh, lossy(mesh, {(0, 2): 0.5}), steps=5)
        assert received_layers(mesh, plan)[1::2] == [3, layers]


@pytest.mark.parametrize(("slots", "reached"), [(9, 1), (3, 0)])
def test_beyond_a_hopeless_link_only_the_base_is_sent_and_only_in_free_slots(slots, reached):
    mesh = drawn([(0, 1), (0, 2), (2, 3)], {1: 2, 3: 2}, slots=slots)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ()), (0, ()), (None, ())])
    after = settled(mesh, plan, lossy(mesh, {(0, 2): 0.7}))
    assert received_layers(mesh, after)[1::2] == [2, reached]


def test_in_a_wet_city_every_sender_gets_its_slots_and_less_loss_needs_no_repair():
    mesh, dice = generate_city(200, seed=3), random.Random(0)
    dry = find_plan(mesh, steps=20)
    rates = {pair: dice.choice([0.01, 0.12, 0.2]) for pair in mesh.links}
    wet = settled(mesh, dry, lossy(mesh, rates), renew=False)
    assert 2 <= score(mesh, wet).floor_mbps < score(mesh, dry).floor_mbps
    assert not len(Draft(mesh, wet, lossy(mesh, rates)).lacking())
    assert repaired(mesh, wet, lossy(mesh, {pair: rate * 0.9 for pair, rate in rates.items()})) is wet


def test_f1242_a_mast_pays_for_the_number_of_its_lossy_listeners_and_a_roof_with_a_few_does_not():
    """On the emulated air, 15 slots of video take 15 for 3 listeners that lose 12%, and 22 for 80."""

    def slots(listeners):
        links = [(0, roof) for roof in range(1, listeners + 1)]
        mesh = drawn(links, dict.fromkeys(range(1, listeners + 1), 2), slots=120, layers=(1, 14))
        now = lossy(mesh, dict.fromkeys(links, 0.12))
        return int(Draft(mesh, find_plan(mesh, now, steps=1), now).air.need[0].sum())

    assert slots(3) == price(15, 0.12) and 22 <= slots(80) <= 26
