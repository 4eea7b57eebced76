import math
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.exact import exact_plan
from benchmarks.exactness import small_mesh
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site, link
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share, heard_layers, received_layers, score
from lanterncast.planner.methods import METHODS
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city

CITIES = Path(__file__).parents[2] / "benchmarks" / "cities"


def drawn(links, asks, *, slots, layers=(1, 1), gateways=(0,), interference_m=1000):
    """Relays 1 m apart, so all interfere unless the range says otherwise. `asks` is by relay."""
    size = 1 + max(map(max, links))
    return Mesh(
        name="drawn",
        radio=Radio(slots=slots, guard_us=1, interference_m=interference_m),
        layers=tuple(Layer(number + 1, width) for number, width in enumerate(layers)),
        relays=tuple(Site(f"r{relay}", relay, 0, relay in gateways) for relay in range(size)),
        links=tuple(links),
        access_points=tuple(AccessPoint(f"ap{relay}", relay, count) for relay, count in asks.items()),
    )


@st.composite
def any_mesh(draw, slots=(2, 5, 12, 30, 120, 200)):
    """Any graph at all, joined up or not, with any layers and any number of gateways."""
    size = draw(st.integers(1, 14))
    place = st.integers(0, 1500)
    pairs = list(combinations(range(size), 2))
    widths = draw(st.lists(st.integers(1, 4), min_size=1, max_size=6))
    points = draw(st.lists(st.tuples(st.integers(0, size - 1), st.integers(1, len(widths))), max_size=20))
    return Mesh(
        name="any",
        radio=Radio(slots=draw(st.sampled_from(slots)), interference_m=draw(st.sampled_from([1, 500, 1200]))),
        layers=tuple(Layer(number + 1, width) for number, width in enumerate(widths)),
        relays=tuple(
            Site(f"r{relay}", draw(place), draw(place), relay == 0 or draw(st.integers(0, 9)) == 9)
            for relay in range(size)
        ),
        links=tuple(pair for pair in pairs if draw(st.integers(0, size)) < 3),
        access_points=tuple(AccessPoint(f"ap{n}", relay, asks) for n, (relay, asks) in enumerate(points)),
    )


def test_q12_a_search_that_has_tried_having_no_senders_says_that_the_base_does_not_fit():
    near = ["124567", "246789", "45679", "489", "5679", "69", "789", "9"]
    links = [(relay, int(other)) for relay, others in enumerate(near) for other in others]
    with pytest.raises(UserError, match="no room for the base layer"):
        find_plan(drawn(links, {3: 1}, slots=3, layers=(2,)), steps=10, reserve=False, base_for_all=False)


def single_failures(mesh):
    """The links that are down, and the relay that is dead, for each relay and each link."""
    for relay, near in enumerate(mesh.neighbours):
        yield {link(relay, other) for other in near}
    yield from ({pair} for pair in mesh.links)


def darkened(mesh, plan, down, layer=1):
    heard = heard_layers(mesh, plan, down)
    return [relay for relay in mesh.hops(down) if heard[relay] < layer]


@settings(max_examples=150, deadline=None)
@given(any_mesh(), st.sampled_from(METHODS), st.booleans(), st.integers(0, 12), st.data())
def test_any_mesh_gets_a_valid_plan_that_reaches_every_relay_or_a_refusal(mesh, method, reserve, steps, data):
    down = frozenset(pair for pair in mesh.links if data.draw(st.integers(0, 7)) == 7)
    usual = Conditions.of(mesh)
    try:
        plan = find_plan(
            mesh, Conditions(usual.asks, usual.viewers, down), steps=steps, reserve=reserve, method=method
        )
    except UserError:
        assert mesh.radio.slots <= len(mesh.relays) * mesh.layers[0].slots
        return
    assert broken_rules(mesh, plan) == []
    received = received_layers(mesh, plan, down)
    assert all(received[relay] for relay in mesh.hops(down))
    assert received == heard_layers(mesh, plan, down)


@settings(max_examples=100, deadline=None)
@given(any_mesh(slots=(400,)))
def test_with_room_everyone_gets_everything_and_no_single_failure_darkens_a_relay(mesh):
    plan = find_plan(mesh, steps=0)
    received = received_layers(mesh, plan)
    assert all(
        received[point.relay] == len(mesh.layers)
        for point in mesh.access_points
        if point.relay in mesh.hops()
    )
    assert not any(darkened(mesh, plan, down) for down in single_failures(mesh))


@pytest.fixture(scope="module")
def harbor():
    mesh = load_mesh(CITIES / "harbor-district.json")
    return mesh, find_plan(mesh, steps=60, whole_layers=True)


def test_the_reserve_gives_every_relay_the_floor_and_the_base_through_any_failure(harbor):
    mesh, plan = harbor
    assert broken_rules(mesh, plan) == []
    assert min(received_layers(mesh, plan)) == 4
    assert not any(darkened(mesh, plan, down) for down in single_failures(mesh))
    assert control_share(mesh, plan) <= 0.07


def test_a_thinned_plan_gives_a_higher_rate_and_keeps_what_reserve_still_fits(harbor):
    mesh, whole = harbor
    plan, bare = (find_plan(mesh, steps=60, reserve=reserve) for reserve in (True, False))
    assert broken_rules(mesh, plan) == []
    assert score(mesh, plan).floor_mbps > score(mesh, whole).floor_mbps
    assert min(received_layers(mesh, plan)) >= 4
    assert control_share(mesh, plan) <= 0.07
    guarded, unguarded = (
        sum(len(darkened(mesh, candidate, down)) for down in single_failures(mesh))
        for candidate in (plan, bare)
    )
    assert guarded * 2 < unguarded


def test_rings_keep_the_floor_flowing_past_a_dead_trunk_sender(harbor):
    mesh, plan = harbor
    bare = find_plan(mesh, method="greedy-backbone")
    with_rings, without = (
        max(len(darkened(mesh, candidate, down, layer=4)) for down in single_failures(mesh))
        for candidate in (plan, bare)
    )
    assert with_rings * 3 < without


@pytest.mark.parametrize(("whole_layers", "figure"), [(True, "short"), (False, "rank")])
def test_the_search_beats_the_greedy_backbone_which_beats_the_shortest_path_tree(whole_layers, figure):
    mesh = generate_city(200, seed=5)
    plans = (find_plan(mesh, steps=80, reserve=False, method=m, whole_layers=whole_layers) for m in METHODS)
    search, shortest, greedy = (getattr(score(mesh, plan), figure) for plan in plans)
    assert search < greedy < shortest


def test_the_search_wins_a_floor_that_the_greedy_backbone_misses():
    mesh = load_mesh(CITIES / "lantern-bay-tight.json")
    assert score(mesh, find_plan(mesh, steps=0)).floor == 3
    plan = find_plan(mesh, steps=60)
    assert broken_rules(mesh, plan) == []
    assert score(mesh, plan).floor == 4


def test_the_search_equals_the_exact_solver_on_small_crowded_meshes():
    for mesh in map(small_mesh, (2010, 2028, 3042, 3071, 4014)):
        plan = find_plan(mesh, steps=150, reserve=False, base_for_all=False, whole_layers=True)
        assert score(mesh, plan).short == score(mesh, exact_plan(mesh)).short


def test_a_seed_and_steps_fix_the_plan():
    mesh = generate_city(150, seed=2)
    first, again, other = (find_plan(mesh, steps=30, seed=seed, reserve=False) for seed in (7, 7, 8))
    assert first == again != other


def test_a_timed_search_on_several_threads_is_valid_and_reports_progress():
    mesh, told = generate_city(150, seed=2), []
    plan = find_plan(mesh, seconds=1.5, reserve=False, progress=lambda *news: told.append(news))
    assert broken_rules(mesh, plan) == []
    assert (
        score(mesh, plan).rank <= score(mesh, find_plan(mesh, reserve=False, method="greedy-backbone")).rank
    )
    assert all(0 <= spent <= 1 and 0.4 <= mbps <= 6 for spent, mbps in told)


@pytest.mark.parametrize("busy", [0, 1])
def test_a_tie_goes_to_the_branch_with_more_viewers(busy):
    # One slot for turns, three for the base, and two for layer 2: the gateway and one of its two branches.
    mesh = drawn([(0, 1), (0, 2), (1, 3), (2, 4)], {3: 2, 4: 2}, slots=6)
    conditions = Conditions((2, 2), (50, 1) if busy == 0 else (1, 50))
    received = received_layers(mesh, find_plan(mesh, conditions, reserve=False))
    assert (received[3 + busy], received[4 - busy]) == (2, 1)


def test_ordered_slots_carry_a_packet_many_hops_in_a_frame():
    mesh = generate_city(200, seed=1, shape="strip")
    ordered, unordered = (score(mesh, find_plan(mesh, steps=10, ordered=order)) for order in (True, False))
    assert ordered.short == unordered.short
    assert ordered.base_wraps <= math.ceil(ordered.depth / 6) < unordered.base_wraps


def test_the_control_cycle_stretches_before_the_base_layer_is_refused():
    chain = drawn([(relay, relay + 1) for relay in range(11)], {11: 1}, slots=100, layers=(9,))
    plan = find_plan(chain)
    assert (score(chain, plan).floor, control_share(chain, plan)) == (1, 0.01)
    with pytest.raises(
        UserError, match=r"no room for the base layer around relay 'r\d+'.* 99 slots.* leave 98"
    ):
        find_plan(replace(chain, radio=Radio(slots=99)))


def test_too_many_turns_name_the_crowded_place():
    star = drawn([(0, relay) for relay in range(1, 70)], {}, slots=2)
    with pytest.raises(UserError, match=r"control turns do not fit around relay 'r\d+'"):
        find_plan(star)


@pytest.mark.parametrize(
    "options", [{"seconds": -1}, {"seconds": math.nan}, {"steps": -1}, {"method": "luck"}]
)
def test_bad_options_are_refused(options):
    with pytest.raises(UserError):
        find_plan(drawn([(0, 1)], {}, slots=9), **options)
