"""What every plan must give on lossy meshes, on drawn cases and on seeded cities."""

import dataclasses
import random
from functools import partial
from itertools import combinations, pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanterncast import api
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site, link
from lanterncast.model.plan import Conditions, ladder_of
from lanterncast.model.row import Row
from lanterncast.model.score import reachable, received_layers, score, tree_links, unusable_links
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.repair import repair
from lanterncast.planner.methods import METHODS
from lanterncast.planner.search import first_plan
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.what_if import score_under_loss
from lanterncast.tools.maps.generate import SHAPES, generate_city
from tests.planner.test_headroom import held, price
from tests.planner.test_improve import settled, unguarded
from tests.planner.test_lossy_search import lossy
from tests.planner.test_repair import down, planned, repaired
from tests.planner.test_search import drawn

STREET = [(0, 1), (1, 2), (1, 3), (3, 4), (2, 4), (2, 5), (5, 6)]


@pytest.mark.parametrize("reserve", [True, False])
@pytest.mark.parametrize("method", METHODS)
def test_a_district_behind_a_lossy_link_is_served_over_its_own_lossy_links(method, reserve):
    """Q1."""
    mesh = lossy(drawn(STREET, dict.fromkeys(range(7), 2), slots=40), {(0, 1): 0.18, (1, 2): 0.15})
    plan = find_plan(mesh, steps=10, method=method, reserve=reserve)
    assert received_layers(mesh, plan) == [2] * 7
    assert score_under_loss(mesh, plan).floor == 2


def test_a_poor_link_carries_the_base_where_the_way_round_has_no_room_and_goes_on_doing_so():
    """Q1: the first plan, the repair and the improvements agree."""
    mesh = lossy(drawn([(0, 1), (1, 2), (2, 3), (0, 3)], {2: 1, 3: 1}, slots=3), {(0, 3): 0.15})
    plan = find_plan(mesh, steps=10)
    assert all(received_layers(mesh, plan))
    assert all(received_layers(mesh, settled(mesh, plan, Conditions.of(mesh))))


def test_a_repair_takes_a_poor_link_before_it_leaves_anybody_dark():
    """Q1."""
    links = [(0, 1), (1, 2), (2, 3), (0, 3), (1, 3)]
    mesh = lossy(drawn(links, {2: 1, 3: 1}, slots=3), {(0, 3): 0.15})
    cut = replace(Conditions.of(mesh), down_links=frozenset({(1, 3)}))
    assert score(mesh, repair(mesh, find_plan(mesh, steps=10), cut), cut).missing[0] == 0


@pytest.mark.parametrize(
    ("relays", "shape", "seed", "share"),
    [(60, "strip", 105, 0.4), (300, "ring", 49, 1), *((60, shape, 3, 1) for shape in SHAPES)],
)
def test_every_reachable_access_point_of_a_lossy_city_gets_more_than_the_base(relays, shape, seed, share):
    """Q1."""
    mesh = generate_city(relays, shape=shape, seed=seed, lossy_share=share)
    assert score(mesh, find_plan(mesh, steps=20)).floor_mbps > mesh.layers[0].mbps


@pytest.mark.parametrize("weak", [0.5, 0.9])
def test_q13_a_new_sender_is_not_sized_for_a_link_that_is_not_usable(weak):
    """Only the gateway is reachable. It sends nothing, and then the base layer as a last resort."""
    mesh = lossy(drawn([(0, 1)], {0: 1, 1: 1}, slots=12, layers=(4,)), {(0, 1): weak})
    plan = find_plan(mesh, steps=0)
    silent = replace(plan, rows=tuple(Row(row.parent, (), row.turns) for row in plan.rows))
    draft = Draft(mesh, silent, Conditions.of(mesh))
    assert draft.air.need[0].tolist() == [0, 4]
    assert received_layers(mesh, repaired(mesh, silent, Conditions.of(mesh))) == [1, 1]


def test_a_plan_that_leaves_somebody_dark_is_never_returned(monkeypatch):
    """Q1."""

    def silenced(mesh, plan, *_, **__):
        return replace(plan, rows=tuple(Row(row.parent, (), row.turns) for row in plan.rows))

    monkeypatch.setattr(first_plan, "with_headroom", silenced)
    with pytest.raises(first_plan.PlannerBug, match="'r1' is reachable, but gets no base layer"):
        find_plan(drawn([(0, 1)], {1: 1}, slots=9), steps=0)


def tangle(seed):
    """A small mesh with a tight or a roomy frame, many of whose links lose the same."""
    dice = random.Random(seed)
    size = dice.randint(4, 18)
    links = {link(relay, dice.randrange(max(0, relay - 4), relay)) for relay in range(1, size)}
    links |= {pair for pair in combinations(range(size), 2) if dice.random() < 1.5 / size}
    share, losses = dice.choice([0.15, 0.4, 0.9]), [0.02, 0.05, 0.08, 0.11, 0.11, 0.15, 0.18, 0.2, 0.3]
    slots = dice.choice([6, 10, 16, 32, 32, 60, 120, 120, 240])
    radio = Radio(slots=slots, interference_m=dice.choice([1, 500, 1200]))
    sites = tuple(
        Site(f"r{n}", dice.randint(0, 1500), dice.randint(0, 1500), n == 0 or dice.random() < 0.05)
        for n in range(size)
    )
    points = tuple(AccessPoint(f"a{n}", n, dice.randint(1, 5)) for n in range(size) if dice.random() < 0.8)
    lost = tuple((pair, dice.choice(losses)) for pair in sorted(links) if dice.random() < share)
    return Mesh("tangle", radio, DEFAULT_LAYERS, sites, tuple(sorted(links)), points, None, lost)


@pytest.mark.parametrize("loss", [0.08, 0.15, 0.2])
@pytest.mark.parametrize("method", METHODS)
def test_standbys_use_any_usable_link_and_improving_keeps_them(method, loss):
    """Q5."""
    ring = drawn([*pairwise(range(6)), (0, 5)], dict.fromkeys(range(6), 2), slots=40)
    mesh = lossy(ring, {(3, 4): loss})
    plan = find_plan(mesh, steps=10, method=method)
    assert not unguarded(mesh, plan)
    assert not unguarded(mesh, settled(mesh, plan, Conditions.of(mesh)))
    bare = find_plan(mesh, steps=10, method=method, reserve=False)
    assert not unguarded(mesh, settled(mesh, bare, Conditions.of(mesh)))


@pytest.mark.parametrize("reserve", [True, False])
@pytest.mark.parametrize("method", METHODS)
def test_two_equal_lossy_links_make_no_short_cut(method, reserve):
    """Q5."""
    links = [(0, 1), (1, 2), (0, 3), (3, 4), (2, 4), (2, 5)]
    mesh = lossy(drawn(links, dict.fromkeys(range(6), 2), slots=40), {(0, 1): 0.11, (1, 2): 0.11})
    assert find_plan(mesh, steps=10, method=method, reserve=reserve).rows[2].parent == 4


@pytest.mark.parametrize("mesh", [*map(tangle, range(40)), generate_city(60, 56, lossy_share=0.4)])
def test_where_airtime_is_ample_nobody_with_a_clean_way_is_fed_over_a_dear_link(mesh):
    """Q5. A mere standby may take any usable link."""
    dear = {pair: loss for pair, loss in mesh.link_loss if loss > 0.07}
    mesh = dataclasses.replace(mesh, radio=Radio(slots=480, guard_us=4), link_loss=tuple(dear.items()))
    clean_way = mesh.hops(dear.keys())
    for parent, child in tree_links(mesh, api.plan(mesh, steps=20, seed=1)):
        if child in clean_way and mesh.access_points_at[child]:
            assert link(parent, child) not in dear


@pytest.mark.parametrize("mesh", [*map(tangle, (19, 22, 49, 58, 69)), generate_city(60, 56, lossy_share=1)])
def test_no_sender_has_a_child_that_it_lacks_the_slots_for(mesh):
    """Q5."""
    losses, plan = dict(mesh.link_loss), api.plan(mesh, steps=20, seed=1)
    ladder, counted = ladder_of(mesh, plan), reachable(mesh, Conditions.of(mesh))
    for parent, child in tree_links(mesh, plan):
        if mesh.access_points_at[child] and child in counted:
            sent = sum(ladder[: len(plan.rows[parent].slots)])
            assert held(plan, parent) >= price(sent, losses.get(link(parent, child), 0))


@pytest.mark.parametrize("seed", [22, 70, 97, 106, 118, 169, 177, 275, 318, 641, 715])
def test_neither_the_reserve_nor_the_search_gives_a_lower_rate_than_a_plainer_plan(seed):
    """Q6."""
    mesh = tangle(seed)
    plainer = (api.plan(mesh, steps=20, seed=1, reserve=False, method=method) for method in METHODS)
    best = max(score(mesh, plan).floor_mbps for plan in plainer)
    assert score(mesh, api.plan(mesh, steps=20, seed=1)).floor_mbps >= best


@pytest.mark.parametrize("seed", [60, 64, 93, 107])
def test_plan_names_no_lower_rate_than_the_first_small_steps_of_a_quiet_night_reach(seed):
    """Q8."""
    mesh = tangle(seed)
    plan = api.plan(mesh, steps=20, seed=1)
    later = settled(mesh, plan, Conditions.of(mesh), steps=0)
    assert score_under_loss(mesh, plan).floor_mbps == score(mesh, later).floor_mbps


def test_a_cut_off_district_keeps_its_slots_while_others_are_free():
    """Q6: relay 7 must send in place of relay 5, while relays 1 to 4 are cut off."""
    links = [*pairwise(range(5)), (0, 5), (5, 6), (0, 7), (6, 7)]
    mesh = drawn(links, dict.fromkeys(range(8), 2), slots=13)
    rows = [(None, 0), (0, 2), (1, 4), (2, 6), (3, None), (0, 8), (5, None), (0, None)]
    plan = planned(mesh, [(above, () if at is None else ((at,), (at + 1,))) for above, at in rows])
    after = repaired(mesh, plan, down(mesh, [1, 5]))
    assert after.rows[:6] == plan.rows[:6]
    assert after.rows[7].slots in (((10,), (11,)), ((11,), (10,)))


@pytest.mark.parametrize(
    "mesh",
    [
        generate_city(20, 8, "strip", lossy_share=0.4),
        api.load(Path(__file__).with_name("two-lossy-links.mesh.json")),
        *map(tangle, range(90, 105)),
    ],
)
def test_improving_settles_and_never_lowers_the_rate_or_takes_from_the_spared(mesh):
    """Q3."""
    calm, everybody = Conditions.of(mesh), frozenset(range(len(mesh.relays)))
    plan = repair(mesh, find_plan(mesh, steps=40), calm)
    for seed in range(1, 30):
        if (better := improve(mesh, plan, calm, steps=20, seed=seed, spared=everybody)) is plan:
            return
        assert repair(mesh, better, calm) is better
        assert score(mesh, better).floor_mbps >= score(mesh, plan).floor_mbps
        had, has = (received_layers(mesh, each, unusable_links(calm)) for each in (plan, better))
        assert all(has[point.relay] >= min(point.asks, had[point.relay]) for point in mesh.access_points)
        plan = better
    pytest.fail("it never settles")


@pytest.mark.parametrize("loss", [0.5, 0.9, 0.99])
@pytest.mark.parametrize("weak", [0.3, 0.95])
def test_a_weak_link_that_no_gateway_reaches_changes_nothing(loss, weak):
    """Q10: r0 and r1 are an island. r2 is the gateway, and r6 is behind an unusable link."""
    sites = tuple(Site(f"r{relay}", 300 * relay, 0, relay == 2) for relay in range(7))
    points = tuple(AccessPoint(f"ap{relay}", relay, 5) for relay in range(7))
    street = partial(Mesh, "street", Radio(), DEFAULT_LAYERS, sites, ((0, 1), *pairwise(range(2, 7))), points)
    plain = api.plan(street(link_loss=(((5, 6), weak),)), steps=3)
    assert api.plan(street(link_loss=(((0, 1), loss), ((5, 6), weak))), steps=3) == plain


@pytest.mark.parametrize("seed", [20, 95, 237])
def test_a_second_repair_lifts_nobody_whom_the_first_left_behind(seed):
    """Q11."""
    mesh, dice = tangle(seed), random.Random(seed)
    plan = find_plan(mesh, steps=2)
    for _ in range(4):
        now = down(mesh, links=[pair for pair in mesh.links if dice.random() < 0.15])
        plan = repaired(mesh, plan, now)
        assert repair(mesh, plan, now) is plan
