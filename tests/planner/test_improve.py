import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.repair import senders
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Conditions
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.nodes.controller.installation import install
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import Turns
from lanterncast.tools.maps.generate import SHAPES, generate_city
from tests.planner.test_repair import (
    SQUARE,
    changed,
    checked,
    crowded_square,
    down,
    planned,
    repaired,
    square,
)
from tests.planner.test_search import any_mesh, drawn

FORK = [(0, 1), (0, 2), (1, 3), (2, 4)]
BASE_ONLY_FORK = [(None, ((0,), (1,))), (0, ((2,),)), (0, ((3,),)), (1, ()), (2, ())]


def settled(mesh, plan, conditions, *, steps=50, **options):
    """Checks on the way that only base standbys are ever bought with fairness, and never with the floor."""
    plan = repair(mesh, plan, conditions, whole_layers=options.get("whole_layers", False))
    for seed in range(40):
        after = improve(mesh, plan, conditions, steps=steps, seed=seed, **options)
        if after is plan:
            return plan
        old, new = score(mesh, plan, conditions), score(mesh, checked(mesh, plan, after), conditions)
        assert new.floor_mbps >= old.floor_mbps
        assert new.rank <= old.rank or gaps(mesh, after, conditions) < gaps(mesh, plan, conditions)
        plan = after
    raise AssertionError("the plan never stops changing")


def gaps(mesh, plan, conditions):
    return Draft(mesh, plan, conditions).gaps()


def with_raises(mesh, seed):
    """Ten access points ask for everything, and the others for little."""
    asks = [1 + number % 2 for number in range(len(mesh.access_points))]
    for number in random.Random(seed).sample(range(len(asks)), 10):
        asks[number] = 5
    return replace(Conditions.of(mesh), asks=tuple(asks))


def least_received(mesh, plan):
    """The floor whatever is asked."""
    received = received_layers(mesh, plan)
    return min(received[point.relay] for point in mesh.access_points)


def after_a_night(mesh, plan, dice, **options):
    """Senders fail, three at a time, and nothing renews the plan."""
    dead = []
    for _ in range(25):
        dead = [*dead, dice.choice(senders(mesh, plan))][-3:]
        plan = settled(mesh, plan, down(mesh, dead), steps=20, renew=False, **options)
    return plan


def unguarded(mesh, plan):
    """The single failures, tried one by one, after which a relay with a path hears no base layer."""
    failures = [down(mesh, relays=[relay]) for relay in range(len(mesh.relays))]
    failures += [down(mesh, links=[pair]) for pair in mesh.links]
    heard = ((now.down_links, heard_layers(mesh, plan, now.down_links)) for now in failures)
    return [links for links, layers in heard if not all(layers[relay] for relay in mesh.hops(links))]


def test_a_raise_with_airtime_is_granted_at_the_first_attempt():
    mesh = drawn(FORK, {3: 1, 4: 1}, slots=6)
    plan = planned(mesh, BASE_ONLY_FORK)
    assert improve(mesh, plan, Conditions.of(mesh), steps=0, seed=0) is plan
    after = improve(mesh, plan, Conditions((1, 2), (1, 1)), steps=0, seed=0)
    assert received_layers(mesh, checked(mesh, plan, after))[3:] == [1, 2]


@pytest.mark.parametrize(("viewers", "served"), [((9, 2), [2, 1]), ((2, 9), [1, 2])])
def test_the_last_slot_goes_to_more_viewers_and_is_not_taken_back(viewers, served):
    mesh = drawn(FORK, {3: 2, 4: 2}, slots=6)
    plan = settled(mesh, planned(mesh, BASE_ONLY_FORK), Conditions((2, 2), viewers))
    assert received_layers(mesh, plan)[3:] == served
    assert settled(mesh, plan, Conditions((2, 2), viewers[::-1])) is plan


def test_a_layer_moves_once_its_neighbourhood_has_stopped_asking():
    mesh = drawn(FORK, {3: 2, 4: 1}, slots=6)
    plan = settled(mesh, planned(mesh, BASE_ONLY_FORK), Conditions((2, 1), (1, 1)))
    assert received_layers(mesh, settled(mesh, plan, Conditions((1, 2), (1, 1))))[3:] == [1, 2]


def test_standbys_are_added_only_for_a_cluster_that_keeps_the_reserve():
    mesh, plan = square(slots=9)
    assert settled(mesh, plan, Conditions.of(mesh), reserve=False) is plan
    assert unguarded(mesh, plan)
    assert not unguarded(mesh, settled(mesh, plan, Conditions.of(mesh)))


def test_the_floor_outranks_a_standby():
    mesh = drawn(SQUARE, {1: 2, 2: 2, 3: 2}, slots=5)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ((2,),)), (0, ((3,),)), (1, ())])
    assert score(mesh, settled(mesh, plan, Conditions.of(mesh))).floor == 2


def test_a_slot_is_won_back_when_the_link_returns_and_nobody_loses_a_layer_for_it():
    mesh, plan = crowded_square()
    thin = repaired(mesh, plan, down(mesh, links=[(1, 3)]))
    after = settled(mesh, thin, down(mesh), renew=False)
    assert thin.ladder == (1, 3)
    assert after.ladder is None
    assert heard_layers(mesh, after) == [2] * 5


def test_a_raise_that_does_not_fit_whole_thins_its_layer_for_everybody():
    mesh = drawn(FORK, {3: 2, 4: 1}, slots=10, layers=(1, 3))
    rows = [(None, ((0,), (1, 2, 3))), (0, ((4,), (5, 6, 7))), (0, ((8,),)), (1, ()), (2, ())]
    plan, raised = planned(mesh, rows), Conditions((2, 2), (1, 1))
    after = settled(mesh, plan, raised, renew=False)
    assert (after.ladder, received_layers(mesh, after)[3:]) == ((1, 2), [2, 2])
    assert settled(mesh, plan, raised, renew=False, whole_layers=True) is plan


def test_a_spared_relay_keeps_its_layer_even_from_somebody_worse_off():
    mesh = drawn(FORK, {3: 3, 4: 2}, slots=8, layers=(1, 1, 1))
    rows = [(None, ((0,), (1,), (2,))), (0, ((3,), (4,), (5,))), (0, ((6,),)), (1, ()), (2, ())]
    plan = planned(mesh, rows)
    assert received_layers(mesh, settled(mesh, plan, down(mesh)))[3:] == [2, 2]
    assert settled(mesh, plan, down(mesh), spared=frozenset({3})) is plan


def test_where_few_ask_for_much_the_airtime_goes_where_they_are_and_moves_with_them():
    mesh = generate_city(200, seed=7)
    everybody = score(mesh, plan := find_plan(mesh, steps=20)).floor_mbps
    for seed in range(3):
        plan = settled(mesh, plan, now := with_raises(mesh, seed), renew=False)
        assert not any(score(mesh, plan, now).missing)
        assert score(mesh, plan, now).floor_mbps > everybody


def test_no_improvement_takes_the_top_layer_from_a_few_to_give_everybody_a_floor_unasked():
    mesh = generate_city(200, seed=7)
    plan = find_plan(mesh, now := with_raises(mesh, 0), steps=50)
    assert score(mesh, plan, now).floor_mbps == 6
    assert score(mesh, settled(mesh, plan, now), now).floor_mbps == 6


def test_going_back_to_an_earlier_plan_undoes_any_wear_in_one_step():
    mesh = generate_city(300, seed=4)
    calm = Conditions.of(mesh)
    first = settled(mesh, find_plan(mesh, steps=20), calm, renew=False)
    worn = repaired(mesh, replace(install(mesh, Turns.of(first)).rescue, epoch=1, ladder=(1,) * 5), calm)
    assert score(mesh, worn).floor_mbps < score(mesh, first).floor_mbps
    later = replace(worn, epoch=9)
    assert improve(mesh, later, calm, steps=0, seed=0, earlier=first) == replace(first, epoch=9)
    assert improve(mesh, first, calm, steps=0, seed=0, earlier=worn) is first


def test_going_back_to_a_thinner_ladder_takes_no_layer_in_use():
    mesh = drawn(FORK, {3: 3, 4: 2}, slots=10, layers=(1, 2, 1))
    rows = [(None, ((0,), (1, 2), (3,))), (0, ((4,), (5, 6), (7,))), (0, ((8,),)), (1, ()), (2, ())]
    plan = planned(mesh, rows)
    rows = [(None, ((0,), (1, 2))), (0, ((3,), (4, 5))), (0, ((6,), (7, 8))), (1, ()), (2, ())]
    even = planned(mesh, rows)
    judge = Judge(Draft(mesh, plan, down(mesh)), reserve=False)
    assert not judge.is_setback(Draft(mesh, even, down(mesh)))
    assert not judge.is_setback(Draft(mesh, replace(plan, ladder=(1, 1, 1)), down(mesh)))
    assert judge.is_setback(Draft(mesh, replace(even, ladder=(1, 1, 1)), down(mesh)))


def test_a_textbook_plan_is_lifted_to_the_floor_that_a_search_finds():
    mesh = generate_city(200, seed=5)
    textbook, best = find_plan(mesh, method="shortest-path"), score(mesh, find_plan(mesh, steps=20)).floor
    assert score(mesh, textbook).floor < best
    assert score(mesh, settled(mesh, textbook, Conditions.of(mesh), steps=100)).floor >= best


def test_a_district_that_is_dark_during_a_replan_still_relights_by_itself():
    mesh = generate_city(200, seed=5)
    east = sorted(range(200), key=lambda relay: -mesh.relays[relay].x)[:30]
    textbook, dark = find_plan(mesh, method="shortest-path"), down(mesh, east)
    plan = settled(mesh, repaired(mesh, textbook, dark), dark, steps=100)
    assert score(mesh, plan, dark).floor > score(mesh, textbook).floor
    assert all(heard_layers(mesh, plan))


def test_a_ring_is_closed_so_that_one_failure_no_longer_dims_a_branch():
    links = [*SQUARE, *((3, leaf) for leaf in range(4, 10))]
    mesh = drawn(links, dict.fromkeys(range(10), 2), slots=9)
    rows = [(None, ((0,), (1,))), (0, ((2,), (3,))), (0, ((6,),)), (1, ((4,), (5,))), *[(3, ())] * 6]
    plan = settled(mesh, planned(mesh, rows), Conditions.of(mesh))
    assert heard_layers(mesh, plan, down(mesh, [1]).down_links)[4:] == [2] * 6


@pytest.mark.parametrize("whole_layers", [True, False])
def test_under_churn_nobody_loses_a_layer_that_they_use_and_steps_stay_small(whole_layers):
    """Y2: the one exception is a step that lifts the floor, and no layer is bought twice."""
    mesh, dice, best_bought = generate_city(300, seed=4), random.Random(0), 0
    now = Conditions.of(mesh)
    plan = settled(mesh, find_plan(mesh, steps=20, whole_layers=whole_layers), now, whole_layers=whole_layers)
    for seed in range(20):
        now = replace(now, asks=tuple(dice.randint(1, 5) if dice.random() < 0.2 else n for n in now.asks))
        before, plan = plan, improve(mesh, plan, now, steps=50, seed=seed, whole_layers=whole_layers)
        had, has = received_layers(mesh, before), received_layers(mesh, plan)
        for point, asks in zip(mesh.access_points, now.asks, strict=True):
            assert has[point.relay] >= min(asks, had[point.relay])
        assert (
            len(changed(before, improve(mesh, before, now, steps=0, seed=seed, whole_layers=whole_layers)))
            <= 80
        )
        if len(changed(before, plan)) > 80:
            floor = score(mesh, plan, now).floor
            assert whole_layers and floor > max(score(mesh, before, now).floor, best_bought)
            best_bought = floor


@pytest.mark.parametrize("shape", SHAPES)
def test_after_a_night_of_failures_the_floor_and_the_cover_are_back(shape):
    mesh = generate_city(120, seed=2, shape=shape, radio=Radio(slots=110))
    calm = Conditions.of(mesh)
    first = settled(mesh, find_plan(mesh, steps=20, whole_layers=True), calm, whole_layers=True)
    plan = after_a_night(mesh, first, random.Random(shape), whole_layers=True)
    plan = settled(mesh, plan, calm, steps=200, whole_layers=True, earlier=first)
    assert score(mesh, plan).floor >= score(mesh, first).floor
    assert least_received(mesh, plan) >= least_received(mesh, first)
    assert score(mesh, plan).senders <= 1.4 * score(mesh, first).senders
    assert score(mesh, plan).base_wraps <= score(mesh, first).base_wraps + 2
    assert len(unguarded(mesh, plan)) <= len(unguarded(mesh, first))


@pytest.mark.parametrize("shape", SHAPES)
def test_after_a_night_of_thinning_the_rate_is_higher_or_is_back_with_its_cover(shape):
    mesh = generate_city(120, seed=2, shape=shape, radio=Radio(slots=110))
    calm = Conditions.of(mesh)
    first = settled(mesh, find_plan(mesh, steps=20), calm)
    plan = settled(mesh, after_a_night(mesh, first, random.Random(shape)), calm, steps=200, earlier=first)
    old, new = ((-score(mesh, each).floor_mbps, gaps(mesh, each, calm)) for each in (first, plan))
    assert new <= old
    assert score(mesh, plan).senders <= 1.4 * score(mesh, first).senders
    assert score(mesh, plan).base_wraps <= score(mesh, first).base_wraps + 2


def test_a_worn_plan_is_renewed_round_relays_that_stay_dead_and_then_left_alone():
    mesh = generate_city(300, seed=3, shape="strip")
    worn = find_plan(mesh, steps=20, ordered=False)
    now = down(mesh, senders(mesh, worn)[-3:])
    worn = repair(mesh, worn, now)
    fresh = settled(mesh, worn, now)
    assert 2 * score(mesh, fresh, now).base_wraps <= score(mesh, worn, now).base_wraps > 0
    assert score(mesh, fresh, now).floor_mbps >= score(mesh, worn, now).floor_mbps
    assert all(heard_layers(mesh, fresh))


@settings(max_examples=120, deadline=None)
@given(any_mesh(), st.randoms(use_true_random=False))
def test_on_any_mesh_improving_ends_and_knows_its_own_cover(mesh, dice):
    try:
        plan = find_plan(mesh, steps=0, reserve=False)
    except UserError:
        return
    assert (Draft(mesh, plan, Conditions.of(mesh)).gaps() == 0) == (not unguarded(mesh, plan))
    for _ in range(3):
        asks = tuple(dice.randint(1, len(mesh.layers)) for _ in mesh.access_points)
        now = replace(down(mesh, links=[pair for pair in mesh.links if dice.random() < 0.2]), asks=asks)
        lossy = [pair for pair in sorted(mesh.links) if dice.random() < 0.3]
        now = replace(now, losses=tuple((pair, dice.choice([0.02, 0.1, 0.2, 0.5])) for pair in lossy))
        plan = settled(mesh, plan, now, reserve=dice.random() < 0.5, steps=10)


def test_dependants_are_those_who_go_dark_when_a_sender_is_taken_away():
    mesh = generate_city(200, seed=6, shape="river", gateways=2)
    draft = Draft(mesh, find_plan(mesh, steps=3), Conditions.of(mesh))
    for layer in (1, draft.floor):
        claimed, lit = draft.dependants(layer), draft.heard() >= layer
        for sender in np.flatnonzero(draft.level >= layer):
            was, draft.level[sender] = draft.level[sender], 0
            assert claimed[sender] == draft.keep[layer] @ (lit & (draft.heard() < layer))
            draft.level[sender] = was


def test_after_the_warm_up_no_failure_waits_for_the_compiler():
    story = """
import numba.core.event
from benchmarks.repair import *
warm_up()
with numba.core.event.install_recorder("numba:compiler_lock") as loads:
    mesh = generate_city(150, seed=1)
    plan = find_plan(mesh, steps=5)
    for part in (night, many, loss):
        part(mesh, plan, 10)
assert not loads.buffer, loads.buffer[0][1].data
"""
    subprocess.run([sys.executable, "-c", story], check=True, cwd=Path(__file__).parents[2])
