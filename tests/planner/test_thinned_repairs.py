"""With a thinned ladder, which is the default, a repair is as small and as sure as with whole layers."""

import pytest

from benchmarks.repair import changed, senders
from lanterncast.model.score import score
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.planner.test_repair import down, repaired

CITY = generate_city(400, seed=3)


def common_layers(mesh, plan, conditions):
    """The layers that all who ask for them get, whole or thinned."""
    return [*map(bool, score(mesh, plan, conditions).missing), True].index(True)


@pytest.fixture(scope="module")
def failures():
    """For every third sender: the plan, the city without that sender, and the repair."""
    plan = find_plan(CITY, steps=30)
    deaths = [down(CITY, relays=[relay]) for relay in senders(CITY, plan)[::3]]
    return [(plan, dead, repaired(CITY, plan, dead)) for dead in deaths]


def test_a_single_failure_takes_no_layer_that_all_had(failures):
    for plan, dead, after in failures:
        assert common_layers(CITY, after, dead) >= common_layers(CITY, plan, down(CITY))


def test_a_single_failure_thins_no_layer_that_all_had_whole(failures):
    for plan, dead, after in failures:
        assert score(CITY, after, dead).floor >= score(CITY, plan).floor


def test_a_single_failure_is_repaired_the_same_way_each_time(failures):
    for plan, dead, after in failures:
        assert repair(CITY, plan, dead) == after


def test_a_single_failure_changes_few_rows_if_it_is_repaired_in_a_hurry(failures):
    rows = sorted(changed(CITY, plan, repair(CITY, plan, dead, hurried=True)) for plan, dead, _ in failures)
    assert rows[len(rows) // 2] <= 10
    assert rows[-1] <= 60


def test_a_dead_gateway_leaves_everyone_the_layers_that_all_had_whole():
    mesh = generate_city(300, seed=2, gateways=3)
    plan = find_plan(mesh, steps=10, whole_layers=True)
    for gateway in mesh.gateways:
        dead = down(mesh, relays=[gateway])
        assert common_layers(mesh, repaired(mesh, plan, dead), dead) >= score(mesh, plan).floor


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="Z104")
def test_a_single_failure_changes_few_rows(failures):
    rows = sorted(changed(CITY, plan, after) for plan, _, after in failures)
    assert rows[len(rows) // 2] <= 40 and rows[-1] <= 150
    if rows[len(rows) // 2] > 10 or rows[-1] > 60:
        pytest.fail(f"repairs change {rows} rows")
