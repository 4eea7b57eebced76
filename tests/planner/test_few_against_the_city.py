"""In a city of masts one roof's new sender takes a slot from everybody. When is that paid?"""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import Radio, link
from lanterncast.model.plan import Conditions, Patience, Plan, ladder_of
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import received_layers
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.nights.nights import generate_night
from tests.simulation.stories import sketch

MASTS = generate_night("rough", 3009, seconds=1).mesh
CALM = Conditions.of(MASTS)


@pytest.fixture(scope="module")
def plan():
    return find_plan(MASTS, steps=20)


@pytest.fixture(scope="module")
def cuts(plan):
    """Each roof whose link to its mast cannot be lost without thinning the ladder, with that loss."""
    points = {point.relay for point in MASTS.access_points if point.asks == 5}
    roofs = [
        r for r in sorted(points) if 1 < len(MASTS.neighbours[r]) < 5 and plan.rows[r].parent is not None
    ]
    lost = ((r, replace(CALM, down_links=frozenset({link(r, plan.rows[r].parent)}))) for r in roofs[:12])
    found = [(r, now) for r, now in lost if repair(MASTS, plan, now, hurried=True).ladder < plan.ladder]
    assert len(found) >= 3
    return found


def test_f1420_the_ladder_is_not_thinned_for_a_roof_that_can_wait_and_it_has_the_base_layer(plan, cuts):
    for roof, lost in cuts:
        now = replace(lost, patience=Patience(5))
        repaired = repair(MASTS, plan, now, hurried=True)
        improved = improve(MASTS, repaired, now, steps=0, seed=1)
        assert ladder_of(MASTS, improved) >= ladder_of(MASTS, repaired) == plan.ladder
        assert received_layers(MASTS, repaired, now.down_links)[roof] >= 1


def test_once_it_is_pressing_it_is_served(plan, cuts):
    for roof, lost in cuts:
        waited = repair(MASTS, plan, replace(lost, patience=Patience(5)), hurried=True)
        now = replace(lost, patience=Patience(5, frozenset({roof})))
        assert received_layers(MASTS, improve(MASTS, waited, now, steps=0, seed=1), now.down_links)[roof] == 5


def test_f1422_a_mast_behind_a_weak_link_gets_its_upper_layers_in_slots_that_another_sender_can_spare():
    mesh = sketch("gab", *(f"gm{roof}" for roof in "ABCDEFGHIJKL"), asks=4, radio=Radio(slots=40))
    gateway, other, mast = (mesh.relay_index[name] for name in "gam")

    def slots(first, end):
        return tuple(tuple(range(*cut)) for cut in pairwise((first, first + 1, first + 3, first + 5, end)))

    sent = {gateway: slots(0, 9), mast: slots(9, 18), other: slots(18, 39)}
    parents = [None, *(near[0] for near in mesh.neighbours[1:])]
    plan = Plan(1, 16, tuple(Row(parent, sent.get(r, ()), ((r, 39),)) for r, parent in enumerate(parents)))
    repaired = repair(mesh, plan, replace(Conditions.of(mesh), losses=((link(gateway, mast), 0.33),)))
    assert not list(broken_rules(mesh, repaired)) and repaired.ladder is None
    assert set(received_layers(mesh, repaired)) == {4}


@pytest.mark.parametrize("is_hopeless", [False, True])
def test_f1660_the_first_repair_gives_a_large_district_that_returns_the_floor(is_hopeless):
    mesh = sketch("gab", *(f"gm{roof}" for roof in "ABCDEFGHIJKL"), asks=4, radio=Radio(slots=40))
    gateway, mast = (mesh.relay_index[name] for name in "gm")
    whole, trunk = Conditions.of(mesh), link(gateway, mast)
    plan = find_plan(mesh, steps=5)
    away = (
        replace(whole, losses=((trunk, 0.9),))
        if is_hopeless
        else replace(whole, down_links=frozenset({trunk}))
    )
    rows = list(repair(mesh, plan, away).rows)
    rows[mast] = replace(rows[mast], slots=rows[mast].slots[:1])
    returned = repair(mesh, replace(plan, rows=tuple(rows)), whole, hurried=True)
    assert min(received_layers(mesh, returned)) >= 4
