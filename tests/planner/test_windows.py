"""Windows keep the ladder where a quick repair would thin it, and leave the rest of the city alone."""

import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.repair import senders
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner import work
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.outcome import base_wraps, outcome
from lanterncast.planner.local.rearrange import Width, rearrange
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.planner.test_repair import changed, checked, down, repaired
from tests.planner.test_search import any_mesh, drawn


def any_conditions(mesh, dice):
    return Conditions(
        tuple(dice.randint(1, len(mesh.layers)) for _ in mesh.access_points),
        (1,) * len(mesh.access_points),
        frozenset(pair for pair in sorted(mesh.links) if dice.random() < 0.2),
        tuple((pair, dice.choice([0.02, 0.15, 0.5])) for pair in sorted(mesh.links) if dice.random() < 0.3),
    )


def any_plan(mesh):
    try:
        return find_plan(mesh, steps=0)
    except UserError:
        return None


@pytest.mark.parametrize("losses", [(), (0.01, 0.05, 0.12, 0.16)])
def test_most_failures_that_would_thin_the_ladder_no_longer_do_and_every_sender_pays_for_its_losses(losses):
    mesh, dice = generate_city(400, seed=3), random.Random(0)
    weather = tuple((pair, dice.choice(losses)) for pair in sorted(mesh.links) if losses)
    plan = find_plan(mesh, replace(down(mesh), losses=weather), steps=30)
    would, does = 0, 0
    for relay in senders(mesh, plan)[::6]:
        dead = replace(down(mesh, [relay]), losses=weather)
        quick, after = repaired(mesh, plan, dead, hurried=True), repaired(mesh, plan, dead)
        assert score(mesh, after, dead).rank <= score(mesh, quick, dead).rank
        assert not len(Draft(mesh, after, dead).lacking())
        would, does = would + (quick.ladder != plan.ladder), does + (after.ladder != plan.ladder)
    assert does < would / 2


def test_a_branch_that_is_fed_the_long_way_round_gets_a_short_cut():
    ring = [(n, n + 1) for n in range(79)] + [(0, 79)]
    mesh = drawn([*ring, (0, 80), (1, 80)], dict.fromkeys(range(81), 2), slots=200)
    turns = [((relay % 32, 199 - relay // 32),) for relay in range(81)]
    rows = [
        Row((relay + 1) % 80 if relay else None, ((2 * relay,), (2 * relay + 1,)), turns[relay])
        for relay in range(80)
    ]
    plan, cut = Plan(1, 32, (*rows, Row(0, (), turns[80]))), down(mesh, links=[(0, 1)])
    after = checked(mesh, plan, improve(mesh, plan, cut, steps=0, seed=0, reserve=False))
    assert score(mesh, plan, cut).depth == 79
    assert score(mesh, after, cut).depth < 45


def test_in_a_long_city_a_repair_neither_searches_nor_changes_the_far_end():
    mesh = generate_city(1500, seed=1, shape="strip")
    plan, searched = find_plan(mesh, steps=10), 0
    for relay in senders(mesh, plan)[::40]:
        with work.counting() as tally:
            after = repaired(mesh, plan, down(mesh, [relay]))
        searched += tally["rounds"]
        assert tally["annealed"] <= tally["rounds"] * len(mesh.relays) / 3
        assert len(changed(plan, after)) <= 150
    assert searched


@settings(max_examples=100, deadline=None)
@given(any_mesh(), st.randoms(use_true_random=False))
def test_on_any_mesh_a_window_of_any_width_that_says_it_has_served_every_need_has_done_so(mesh, dice):
    if plan := any_plan(mesh):
        draft = Draft(mesh, plan, now := any_conditions(mesh, dice))
        needs = draft.asks.clip(1) * draft.counted
        if rearrange(draft, needs, Width(dice.randint(0, 3), dice.choice([None, 40]), 4)):
            assert not draft.counted[draft.lacking()].any()
            draft.grow_tree()
            assert (
                np.array(received_layers(mesh, checked(mesh, plan, draft.finish()), now.down_links)) >= needs
            ).all()


@settings(max_examples=100, deadline=None)
@given(any_mesh(), st.randoms(use_true_random=False))
def test_the_quick_outcome_of_a_plan_is_its_score(mesh, dice):
    if plan := any_plan(mesh):
        dead, drained = (
            frozenset(r for r in range(len(mesh.relays)) if dice.random() > 0.9) for _ in range(2)
        )
        now = any_conditions(mesh, dice)
        now = replace(now, down_links=now.down_links | mesh.links_at(dead), dead_relays=dead, drained=drained)
        quick, slow = outcome(mesh, plan, now), score(mesh, plan, now)
        assert quick.received.tolist() == received_layers(mesh, plan, now.down_links)
        assert quick.heard.tolist() == heard_layers(mesh, plan, now.down_links)
        assert (quick.rates, quick.floor_mbps) == (slow.rank[0], slow.floor_mbps)
        assert base_wraps(mesh, plan, now) == slow.base_wraps


@settings(max_examples=100, deadline=None)
@given(any_mesh(), st.integers(0, 1 << 30))
def test_checking_only_what_has_changed_finds_every_breach(mesh, seed):
    plan, dice = any_plan(mesh), random.Random(seed)
    for _ in range(20 * bool(plan)):
        before, rows = (
            replace(plan, ladder=(mesh.layers[0].slots, *[1] * len(mesh.layers[1:]))),
            list(plan.rows),
        )
        for _ in range(dice.randint(0, 2)):
            relay, other = dice.randrange(len(rows)), dice.choice(rows)
            parent, fewer = dice.choice([None, *mesh.neighbours[relay]]), rows[relay].slots[:-1]
            edits = (
                {"parent": parent},
                {"slots": other.slots},
                {"slots": fewer},
                {"turns": other.turns},
                {"turns": ()},
            )
            rows[relay] = replace(rows[relay], **dice.choice(edits))
        after = replace(plan, rows=tuple(rows), ladder=dice.choice([None, plan.ladder]))
        found, every = set(broken_rules(mesh, after, since=before)), set(broken_rules(mesh, after))
        starved = {line for line in every if "but receives" in line}  # Only a branch's first are named.
        assert every - starved <= found <= every and bool(found & starved) == bool(starved)
