import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.repair import changed as rows_changed
from benchmarks.repair import senders
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import SHAPES, generate_city
from tests.planner.test_search import any_mesh, drawn

SQUARE = [(0, 1), (0, 2), (1, 3), (2, 3)]


def planned(mesh, rows):
    """`rows` gives (parent, slots) by relay. Every turn is in the last slot."""
    size, last = len(mesh.relays), mesh.radio.slots - 1
    plan = Plan(7, size, tuple(Row(*rows[relay], ((relay, last),)) for relay in range(size)))
    assert not broken_rules(mesh, plan)
    return plan


def down(mesh, relays=(), links=()):
    return replace(Conditions.of(mesh), down_links=mesh.links_at(relays) | frozenset(links))


def changed(before, after):
    return [relay for relay, row in enumerate(after.rows) if row != before.rows[relay]]


def checked(mesh, before, after):
    assert not broken_rules(mesh, after)
    assert (after.epoch, after.cycle_frames) == (before.epoch, before.cycle_frames)
    assert [row.turns for row in after.rows] == [row.turns for row in before.rows]
    return after


def repaired(mesh, plan, conditions, **options):
    return checked(mesh, plan, repair(mesh, plan, conditions, **options))


def square(slots):
    """Relay 3 is fed through relay 1, and could be through relay 2."""
    mesh = drawn(SQUARE, {1: 2, 2: 2, 3: 2}, slots=slots)
    return mesh, planned(mesh, [(None, ((0,), (1,))), (0, ((2,), (3,))), (0, ()), (1, ())])


def test_a_failure_that_the_tree_does_not_feel_changes_nothing():
    mesh, plan = square(slots=9)
    assert repair(mesh, plan, down(mesh)) is plan
    assert repair(mesh, plan, down(mesh, links=[(2, 3)])) is plan
    assert repair(mesh, plan, down(mesh, relays=[3])) is plan


def test_a_neighbour_takes_over_from_a_dead_sender_in_its_slots():
    mesh, plan = square(slots=5)
    after = repaired(mesh, plan, down(mesh, relays=[1]))
    assert after.rows[3].parent == 2
    assert sorted(after.rows[2].slots) == [(2,), (3,)]


def test_a_dead_branch_keeps_its_rows_and_relights_by_itself():
    mesh = drawn([(0, 1), (1, 2), (2, 3), (0, 4), (0, 5), (4, 6), (5, 6)], {3: 2, 6: 2}, slots=12)
    sends = [((2 * n,), (2 * n + 1,)) for n in range(4)]
    rows = [(None, sends[0]), (0, sends[1]), (1, sends[2]), (2, ()), (0, sends[3]), (0, ()), (4, ())]
    plan = planned(mesh, rows)
    after = repaired(mesh, plan, down(mesh, relays=[1, 2, 3, 4]))
    assert after.rows[6].parent == 5
    assert heard_layers(mesh, after)[3] >= 1


def test_a_branch_is_fed_from_its_far_end_when_only_a_detour_is_left():
    mesh = drawn([(n, n + 1) for n in range(7)] + [(0, 7)], dict.fromkeys(range(8), 2), slots=20)
    sends = [((2 * n,), (2 * n + 1,)) if n < 6 else () for n in range(8)]
    plan = planned(mesh, list(zip([None, 0, 1, 2, 3, 4, 5, 0], sends, strict=True)))
    cut = down(mesh, links=[(0, 1)])
    after = repaired(mesh, plan, cut)
    assert [row.parent for row in after.rows] == [None, 2, 3, 4, 5, 6, 7, 0]
    assert score(mesh, after, cut).floor == 2


def test_a_bystander_gives_up_its_top_layer_only_so_that_another_keeps_the_base():
    mesh = drawn([*SQUARE, (1, 4)], {3: 2, 4: 2}, slots=5)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ((2,), (3,))), (0, ()), (1, ()), (1, ())])
    cut = down(mesh, links=[(1, 3)])
    assert received_layers(mesh, repaired(mesh, plan, cut), cut.down_links)[3:] == [1, 1]


def crowded_square():
    """Two senders of 1 + 4 slots fill the frame, and relay 3 could be fed by a third."""
    mesh = drawn([*SQUARE, (1, 4)], {3: 2, 4: 2}, slots=13, layers=(1, 5))
    sends = [((0,), (1, 2, 3, 4, 5)), ((6,), (7, 8, 9, 10, 11))]
    return mesh, planned(mesh, [(None, sends[0]), (0, sends[1]), (0, ()), (1, ()), (1, ())])


def test_everybody_gives_up_slots_so_that_nobody_loses_a_layer():
    mesh, plan = crowded_square()
    cut = down(mesh, links=[(1, 3)])
    after = repaired(mesh, plan, cut)
    assert after.ladder == (1, 3)
    assert received_layers(mesh, after, cut.down_links) == [2] * 5


def test_with_whole_layers_a_repair_thins_none():
    mesh, plan = crowded_square()
    cut = down(mesh, links=[(1, 3)])
    after = checked(mesh, plan, repair(mesh, plan, cut, whole_layers=True))
    assert after.ladder is None
    assert received_layers(mesh, after, cut.down_links)[3:] == [1, 1]


def test_a_thinner_ladder_leaves_far_rows_as_they_were():
    mesh = generate_city(400, seed=3)
    plan, thinned = find_plan(mesh, steps=30), 0
    for relay in senders(mesh, plan)[::5]:
        after = repaired(mesh, plan, down(mesh, relays=[relay]), hurried=True)
        thinned += after.ladder != plan.ladder
        assert len(changed(plan, after)) < score(mesh, plan).senders / 2
    assert thinned


def test_relays_that_come_back_get_the_floor_in_the_same_call():
    mesh = drawn([(0, 1), (1, 2), (2, 3)], {1: 2, 3: 2}, slots=9)
    plan = planned(mesh, [(None, ((0,), (1,))), (0, ()), (None, ()), (None, ())])
    assert received_layers(mesh, repaired(mesh, plan, down(mesh))) == [2, 2, 2, 2]


def test_a_new_backbone_is_found_when_only_that_leaves_room_for_the_base():
    # The chain 0-1-2-3 fills the frame. Relay 6 needs 5 to send, which fits only if 4 replaces the chain.
    links = [(0, 1), (1, 2), (2, 3), (3, 7), (0, 4), (4, 2), (4, 3), (4, 7), (0, 5), (5, 6), (0, 6)]
    mesh = drawn(links, {6: 1, 7: 1}, slots=5, layers=(1,))
    parents, sends = [None, 0, 1, 2, 0, 0, 0, 3], [((n,),) if n < 4 else () for n in range(8)]
    plan, cut = planned(mesh, list(zip(parents, sends, strict=True))), down(mesh, links=[(0, 6)])
    assert all(received_layers(mesh, repaired(mesh, plan, cut), cut.down_links))


def test_the_other_gateways_take_over_from_a_dead_one():
    mesh = generate_city(300, seed=2, gateways=3)
    plan = find_plan(mesh, steps=10, whole_layers=True)
    for gateway in mesh.gateways:
        dead = down(mesh, relays=[gateway])
        assert (
            score(mesh, repaired(mesh, plan, dead, whole_layers=True), dead).floor >= score(mesh, plan).floor
        )


def test_with_a_thinned_ladder_a_dead_gateway_costs_nobody_a_layer():
    mesh = generate_city(300, seed=2, gateways=3)
    plan = find_plan(mesh, steps=10)
    for gateway in mesh.gateways:
        dead = down(mesh, relays=[gateway])
        assert score(mesh, repaired(mesh, plan, dead), dead).missing <= score(mesh, plan).missing


def test_single_failures_in_a_city_are_repaired_at_once_in_few_rows_and_the_same_way_each_time():
    mesh = generate_city(400, seed=3)
    plan = find_plan(mesh, steps=30, whole_layers=True)
    floor, rows = score(mesh, plan).floor, []
    for relay in senders(mesh, plan)[::3]:
        dead = down(mesh, relays=[relay])
        after = repaired(mesh, plan, dead, whole_layers=True)
        assert score(mesh, after, dead).floor >= floor
        assert repair(mesh, after, dead, whole_layers=True) is after
        assert repair(mesh, plan, dead, whole_layers=True) == after
        rows.append(len(changed(plan, after)))
    assert sorted(rows)[len(rows) // 2] <= 10


@pytest.mark.parametrize(("hurried", "median_rows", "most_rows"), [(True, 15, 60), (False, 40, 150)])
def test_in_a_full_frame_single_failures_cost_nobody_a_layer(hurried, median_rows, most_rows):
    mesh = generate_city(400, seed=3)
    plan, rows = find_plan(mesh, steps=30), []
    for relay in senders(mesh, plan)[::3]:
        dead = down(mesh, relays=[relay])
        after = repaired(mesh, plan, dead, hurried=hurried)
        assert score(mesh, after, dead).missing <= score(mesh, plan).missing
        assert repair(mesh, after, dead) is after
        had, has = received_layers(mesh, plan, dead.down_links), heard_layers(mesh, after, dead.down_links)
        assert all(now >= then for now, then in zip(has, had, strict=True))
        rows.append(rows_changed(mesh, plan, after))
    assert sorted(rows)[len(rows) // 2] <= median_rows
    assert max(rows) <= most_rows


@pytest.mark.parametrize("shape", SHAPES)
def test_whatever_comes_and_goes_everyone_with_a_path_has_the_base(shape):
    mesh, dice = generate_city(150, seed=1, shape=shape, gateways=2), random.Random(shape)
    plan = find_plan(mesh, steps=3)
    for _ in range(25):
        now = down(mesh, dice.sample(range(150), dice.choice([0, 2, 30])), dice.sample(mesh.links, 10))
        plan = repaired(mesh, plan, now)
        received = received_layers(mesh, plan, now.down_links)
        assert all(received[relay] for relay in mesh.hops(now.down_links))


@settings(max_examples=150, deadline=None)
@given(any_mesh(), st.randoms(use_true_random=False))
def test_on_any_mesh_a_repair_is_valid_and_no_worse_than_none(mesh, dice):
    try:
        plan = find_plan(mesh, steps=0, reserve=dice.random() < 0.5)
    except UserError:
        return
    for _ in range(4):
        now = down(mesh, links=[pair for pair in mesh.links if dice.random() < 0.3])
        before, plan = plan, repaired(mesh, plan, now)
        received = received_layers(mesh, plan, now.down_links)
        if all(received_layers(mesh, before, now.down_links)[v] for v in mesh.hops(now.down_links)):
            assert score(mesh, plan, now).missing <= score(mesh, before, now).missing
        if mesh.radio.slots >= 120:
            assert all(received[relay] for relay in mesh.hops(now.down_links))
