import dataclasses
import math
import random
from functools import cache

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, stranded
from lanterncast.planner.local.repair import repair
from lanterncast.planner.patch import patch
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import Turns
from lanterncast.tools.maps.generate import SHAPES, generate_city
from tests.simulation.stories import sketch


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


def returning_mast():
    """Mast m has 20 roofs with one link and 20 with two. While it was away, the others took its slots."""
    lone, paired = ([chr(first + number) for number in range(20)] for first in (0x100, 0x200))
    lit = [f"{mast}{chr(first + n)}" for mast, first in (("g", 0x300), ("n", 0x400)) for n in range(40)]
    dark = [f"m{roof}" for roof in lone] + [
        f"m{a}{b}m" for a, b in zip(paired[::2], paired[1::2], strict=True)
    ]
    mesh = sketch("gmng", *lit, *dark, asks=4, radio=Radio(slots=32))
    mesh = mesh.with_way_loss({(mesh.relay_index[a], mesh.relay_index[b]): 0.15 for a, b in lit})
    district = {mesh.relay_index[name] for name in ("m", *lone, *paired)}
    away = replace(Conditions.of(mesh), down_links=frozenset(mesh.links_at(district)))
    plan = find_plan(mesh, away, steps=10, reserve=False)
    return mesh, plan, patch(mesh, plan, Conditions.of(mesh), district, unheard=district)


def test_f1402_a_dark_mast_keeps_slots_for_repairs_which_its_own_roofs_would_take():
    mesh, plan, patched = returning_mast()
    assert broken_rules(mesh, patched) == []
    assert sum(map(len, patched.rows[1].slots)) == 3
    assert all(
        now >= then for now, then in zip(*(heard_layers(mesh, p, ()) for p in (patched, plan)), strict=True)
    )


def test_f1402_nor_do_they_take_what_a_lit_mast_holds_for_its_roofs_losses():
    _, plan, patched = returning_mast()
    had, has = (sum(len(slots) for mast in (0, 2) for slots in p.rows[mast].slots) for p in (plan, patched))
    assert has >= had - 3


@pytest.mark.parametrize(
    "urgent",
    [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="F1360"))],
)
def test_f1360_a_patch_for_a_relay_that_hears_two_senders_costs_nobody_else_a_layer(urgent):
    """The frame is full, and relay b's third neighbour only listens."""
    mesh = sketch("gabg", "gcb", "ae", asks=2, radio=Radio(slots=7))
    mesh = dataclasses.replace(mesh, layers=mesh.layers[:2])
    slots = ((0,), (1, 2)), ((3,), (4, 5)), (), (), ()
    plan = Plan(1, 5, tuple(Row(p, slots[r], ((r, 6),)) for r, p in enumerate((None, 0, 0, 0, 1))))
    patched = patch(mesh, plan, Conditions.of(mesh), {2}, urgent=urgent)
    assert [heard_layers(mesh, patched, ())[relay] for relay in (1, 3, 4)] == [2, 2, 2]


def test_f2055_the_only_way_into_the_dark_gets_a_slot_to_spare_though_that_costs_a_layer():
    """Relay b has lost its parent a. The frame has one free slot, and c's link to b loses 15%."""
    mesh = sketch("gab", "gcb", "gde", asks=2, radio=Radio(slots=8))
    mesh = dataclasses.replace(mesh, layers=mesh.layers[:2]).with_way_loss({(3, 2): 0.15, (2, 3): 0.15})
    slots = ((0,), (1, 2)), (), (), (), ((3,), (4, 5)), ()
    plan = Plan(1, 6, tuple(Row(p, slots[r], ((r, 7),)) for r, p in enumerate((None, 0, None, 0, 0, 4))))
    patched = patch(mesh, plan, replace(Conditions.of(mesh), down_links=frozenset({(1, 2)})), {2})
    assert broken_rules(mesh, patched) == []
    assert sum(map(len, patched.rows[3].slots)) == 2
