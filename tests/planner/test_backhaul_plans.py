"""Plans for meshes with backhaul. Rates are worked out by hand, from the default layers."""

import math
import random
from dataclasses import replace
from itertools import combinations

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import left_dark
from lanterncast.model.score import heard_layers, reachable, received_layers
from lanterncast.planner.backhaul.planning import changed
from lanterncast.planner.rescue import rescue_plan, site_turns
from lanterncast.planner.what_if import worst_losses


def row_of(relays, links, *backhaul, slots=120):
    """All interfere, and each has an access point that asks for everything. The first is the gateway."""
    sites = tuple(Site(f"r{n}", 100 * n, 0, gateway=not n) for n in range(relays))
    points = tuple(AccessPoint(f"ap{n}", n, 5) for n in range(relays))
    return Mesh("row", Radio(slots=slots), DEFAULT_LAYERS, sites, tuple(links), points, backhaul=backhaul)


def planned(mesh, conditions=None, **options):
    plan = api.plan(mesh, conditions, steps=40, **options)
    assert api.broken_rules(mesh, plan) == []
    return plan


def rate(mesh, **options):
    return api.score(mesh, planned(mesh, **options)).floor_mbps


@pytest.mark.parametrize("method", ["search", "shortest-path", "greedy-backbone"])
def test_a_mesh_that_is_all_backhaul_gets_everything_with_no_slot_and_no_turn(method):
    mesh = row_of(30, (), *(Backhaul((n // 2, n), 100) for n in range(1, 30)))
    plan = planned(mesh, method=method)
    assert received_layers(mesh, plan) == [5] * 30
    assert not any(row.slots or row.turns for row in plan.rows)


def test_a_relay_that_passes_the_stream_from_the_air_to_backhaul_takes_no_slot():
    """The frame has room for two senders of 15 slots, and for the turns."""
    mesh = row_of(4, [(0, 1), (2, 3)], Backhaul((1, 2), 100), slots=31)
    plan = planned(mesh)
    assert [len(row.slots) for row in plan.rows] == [5, 0, 5, 0]
    assert api.score(mesh, plan).floor_mbps == 6


@pytest.mark.parametrize(
    ("mbps", "loss", "whole_layers", "expected"),
    [
        (0.8, 0.2, False, 0.4),
        (2, 0, False, 1.6),
        (2, 0, True, 1.2),
        (6, 0, False, 5.2),
        (6.6, 0, False, 6),
        (6.6, 0.2, False, 4.8),
    ],
)
def test_a_thin_link_leaves_room_for_headers_repairs_and_control(mbps, loss, whole_layers, expected):
    mesh = row_of(4, [(0, 1), (2, 3)], Backhaul((1, 2), mbps, loss, loss))
    assert rate(mesh, whole_layers=whole_layers) == expected
    assert expected <= api.floor_bound(mesh, whole_layers=whole_layers).mbps <= min(mbps, 6)


@pytest.mark.parametrize(("mbps", "expected"), [(1, 2), (4, 3.6), (100, 6)])
def test_backhaul_is_weighed_against_the_air(mbps, expected):
    """By air alone three senders share 16 slots. Dishes from the gateway spare two, if they are wide."""
    chain = [(0, 1), (1, 2), (2, 3)]
    assert rate(row_of(4, chain, slots=17)) == 2
    mesh = row_of(4, chain, Backhaul((0, 3), mbps), Backhaul((0, 2), mbps), slots=17)
    assert rate(mesh) == expected


def test_those_before_a_thin_link_keep_their_layers():
    mesh = row_of(5, [(0, 1), (1, 2), (3, 4)], Backhaul((2, 3), 2.3))
    plan = planned(mesh)
    assert (received_layers(mesh, plan), plan.ladder) == ([5, 5, 5, 3, 3], None)


def test_a_thin_link_that_nobody_needs_keeps_no_layer_thin():
    """The first link holds the floor at 1.6 Mbps. The others can have all but the slot that this costs."""
    thin = (Backhaul(ends, mbps) for ends, mbps in {(0, 1): 2, (0, 2): 3.5, (2, 3): 4, (0, 4): 5}.items())
    mesh = row_of(5, (), *thin, *(Backhaul(ends, 100) for ends in ((0, 3), (3, 4), (4, 2))))
    plan = planned(mesh)
    assert (received_layers(mesh, plan), plan.ladder) == ([5, 3, 5, 5, 5], (1, 2, 1, 4, 6))


def test_a_dish_between_two_roofs_that_the_air_joins_spares_the_senders_between():
    mesh = row_of(6, [(n, n + 1) for n in range(5)], Backhaul((1, 4), 100), Backhaul((1, 3), 100), slots=46)
    assert (rate(replace(mesh, backhaul=())), rate(mesh)) == (3.6, 6)


def test_an_access_point_beyond_an_unusable_link_gets_the_base_and_holds_nobody_back():
    mesh = row_of(4, [(0, 1), (2, 3)], Backhaul((1, 2), 0.5))
    plan = planned(mesh)
    assert received_layers(mesh, plan) == [5, 5, 1, 1]
    assert (api.score(mesh, plan).floor_mbps, api.score(mesh, plan).access_points) == (6, 2)


RING = row_of(5, [(0, 1), (1, 2), (2, 3), (3, 4)], Backhaul((0, 4), 100), Backhaul((2, 4), 100))


@pytest.mark.parametrize(
    "failure",
    [
        {"cut_backhaul": [("r0", "r4")]},
        {"cut_links": [("r0", "r1")]},
        {"dead_relays": ["r4"]},
        {"dead_relays": ["r1"]},
        {"drained": ["r4"]},
        {"drained": ["r1"]},
    ],
)
def test_a_repair_goes_round_by_either_kind_of_link(failure):
    first, now = planned(RING), api.conditions(RING, **failure)
    assert api.repair(RING, first, api.conditions(RING)) is first
    repaired = api.repair(RING, first, now)
    assert api.score(RING, repaired, now).floor_mbps == 6
    assert not any(repaired.rows[relay].most_layers for relay in now.drained)


def test_a_step_that_only_moves_slots_is_no_change():
    """Or a caller who improves until nothing changes might never stop."""

    def moved(ported, plan, now):
        shifted = (tuple(tuple((slot + 1) % 100 for slot in own) for own in row.slots) for row in plan.rows)
        rows = (structs.replace(row, slots=slots) for row, slots in zip(plan.rows, shifted, strict=True))
        return structs.replace(plan, rows=tuple(rows))

    first = planned(RING)
    assert changed(moved, RING, first, Conditions.of(RING)) is first


def test_in_the_rescue_every_backhaul_link_carries_the_base_layer():
    rescue = rescue_plan(RING, site_turns(RING), 4)
    assert api.broken_rules(RING, rescue) == []
    assert [row.backhaul for row in rescue.rows] == [((4, 1),), (), ((4, 1),), (), ((0, 1), (2, 1))]
    for cut in RING.links:
        assert all(heard_layers(RING, rescue, {cut}))


def random_mesh(chance):
    size = chance.choice([4, 8, 16])
    sites = tuple(Site(f"r{n}", chance.uniform(0, 900), chance.uniform(0, 900), not n) for n in range(size))
    pairs, reach_m = list(combinations(range(size), 2)), chance.choice([0, 250, 400])
    links = [(a, b) for a, b in pairs if math.dist(*((sites[n].x, sites[n].y) for n in (a, b))) < reach_m]
    backhaul = (
        Backhaul(ends, chance.choice([0.3, 0.5, 1.5, 4, 100, 100]), *chance.choices([0, 0, 0, 0.1, 0.4], k=2))
        for ends in chance.sample(pairs, chance.choice([2, size]))
    )
    mesh = replace(row_of(size, links, *backhaul, slots=chance.choice([30, 120])), relays=sites)
    return mesh.with_way_loss({ends: chance.choice([0, 0, 0.1]) for ends in links})


@pytest.mark.parametrize("seed", range(30))
def test_plans_stay_valid_and_light_everybody_through_random_failures(seed):
    mesh = random_mesh(chance := random.Random(seed))
    plan, relays = planned(mesh), range(len(mesh.relays))
    assert api.score(mesh, plan).floor_mbps <= api.floor_bound(mesh, seconds=0).mbps
    for _ in range(3):
        dead = frozenset(chance.sample(relays, chance.randint(0, 1)))
        now = structs.replace(
            Conditions.of(mesh),
            dead_relays=dead,
            down_links=mesh.links_at(dead) | {each.name for each in mesh.backhaul if chance.random() < 0.2},
            losses=(*mesh.link_loss, *((each.name, 0.3) for each in mesh.backhaul if chance.random() < 0.2)),
            drained=frozenset(chance.sample(relays, chance.randint(0, 2))),
        )
        for step in (api.repair, lambda *given: api.improve(*given, steps=0, seed=0)):
            plan = step(mesh, plan, now)
            assert api.broken_rules(mesh, plan) + left_dark(mesh, plan, now) == []


@pytest.mark.parametrize("seed", range(10))
def test_the_losses_that_explain_lists_are_those_found_by_trying_each(seed):
    mesh = random_mesh(random.Random(seed))
    plan, usual = planned(mesh), Conditions.of(mesh)
    for loss in worst_losses(mesh, plan, 4):
        now = api.conditions(mesh, dead_relays=[loss.relay])
        assert loss.cut_off == len(reachable(mesh, usual)) - 1 - len(reachable(mesh, now))
        assert min(loss.unfed, loss.reduced) >= 0
