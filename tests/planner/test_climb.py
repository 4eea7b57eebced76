"""The quick search that follows a repair."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Conditions
from lanterncast.model.score import heard_layers, score
from lanterncast.planner.local.climb import STYLES
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.improve import search
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.planner.test_improve import BASE_ONLY_FORK, FORK, with_raises
from tests.planner.test_repair import checked, down, planned, repaired
from tests.planner.test_search import any_mesh, drawn

CITY = generate_city(300, seed=8, radio=Radio(interference_m=1400))


def searched(mesh, plan, conditions, style=STYLES[0], start=None, seed=0, whole_layers=False, lossless=False):
    judge = Judge(Draft(mesh, plan, conditions, seed, whole_layers), False, lossless=lossless)
    found, steps, _ = search(judge, start or plan, style)
    assert steps <= style.steps
    return checked(mesh, plan, found)


@pytest.fixture(scope="module")
def first():
    return find_plan(CITY, steps=30)


@pytest.fixture(scope="module")
def scattered(first):
    """One roof in twelve is dead, and the plan has been repaired in a hurry."""
    roofs = [relay for relay in range(len(CITY.relays)) if relay not in CITY.gateways]
    dead = down(CITY, random.Random(1).sample(roofs, 25))
    return repaired(CITY, first, dead, hurried=True), dead


def test_one_search_after_many_failures_comes_within_a_slot_of_a_fresh_plan_with_few_new_senders(scattered):
    plan, dead = scattered
    found, fresh = searched(CITY, plan, dead), find_plan(CITY, dead, steps=30)
    before, after, best = (score(CITY, each, dead).floor_mbps for each in (plan, found, fresh))
    assert before < after > best - 0.5

    def new_senders(other):
        return sum(
            len(new.slots) > 1 >= len(old.slots) for old, new in zip(plan.rows, other.rows, strict=True)
        )

    assert 2 * new_senders(found) < new_senders(fresh)


def test_a_lossless_search_leaves_every_relay_what_it_heard_asked_for_or_not(scattered):
    plan, dead = scattered
    had = heard_layers(CITY, plan, dead.down_links)
    found = [searched(CITY, plan, dead, style, lossless=True) for style in STYLES]
    assert any(each is not plan for each in found)
    for each in found:
        assert all(
            now >= then for now, then in zip(heard_layers(CITY, each, dead.down_links), had, strict=True)
        )


def test_a_plan_found_for_other_asks_and_links_is_brought_up_to_date(scattered):
    plan, dead = scattered
    stale = find_plan(CITY, with_raises(CITY, 0), steps=20)
    assert any(score(CITY, stale, dead).missing)
    found = searched(CITY, plan, dead, start=stale)
    assert score(CITY, found, dead).floor_mbps > score(CITY, plan, dead).floor_mbps


def test_a_plan_that_was_found_a_moment_ago_needs_no_search_to_serve_a_raise_since():
    mesh = drawn(FORK, {3: 2, 4: 2}, slots=8)
    running, stale = planned(mesh, BASE_ONLY_FORK), Conditions((2, 1), (1, 1))
    found, now = searched(mesh, running, stale), Conditions.of(mesh)
    assert heard_layers(mesh, found)[3:] == [2, 1]
    top_mbps = mesh.layers[-1].mbps
    plan, steps, _ = search(Judge(Draft(mesh, running, now), False), found, STYLES[0], enough_mbps=top_mbps)
    assert (heard_layers(mesh, checked(mesh, running, plan))[3:], steps) == ([2, 2], 0)


def test_the_same_seed_finds_the_same_plan(scattered):
    assert searched(CITY, *scattered, STYLES[2]) == searched(CITY, *scattered, STYLES[2])


@settings(max_examples=100, deadline=None)
@given(any_mesh(), st.randoms(use_true_random=False))
def test_on_any_mesh_a_search_finds_a_higher_lowest_rate_or_changes_nothing(mesh, dice):
    whole_layers = dice.random() < 0.3
    try:
        plan = find_plan(mesh, steps=0, whole_layers=whole_layers)
    except UserError:
        return
    now = Conditions(
        tuple(dice.randint(1, len(mesh.layers)) for _ in mesh.access_points),
        (1,) * len(mesh.access_points),
        frozenset(pair for pair in sorted(mesh.links) if dice.random() < 0.2),
        tuple((pair, dice.choice([0.02, 0.1, 0.5])) for pair in sorted(mesh.links) if dice.random() < 0.2),
    )
    found = searched(mesh, plan, now, dice.choice(STYLES), whole_layers=whole_layers)
    assert found is plan or score(mesh, found, now).floor_mbps > score(mesh, plan, now).floor_mbps
    assert not (whole_layers and found.ladder)
