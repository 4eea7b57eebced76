"""Orders are obeyed alike with and without backhaul, and one guarantee does not spoil another for nothing."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.model.plan import Conditions
from lanterncast.nodes.controller.effects import PlanJob
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.test_backhaul import wired


def test_w2022_a_second_drain_may_cost_a_roof_a_further_layer(tmp_path):
    mesh = wired("gemb", "gw", "gs", wm=2, sm=0.8)
    with running(mesh, tmp_path) as city:
        for roof in "ew":
            city.do("drain", relays=[roof])
            city.wait(4)
        assert city.plan.drained == {mesh.relay_index[roof] for roof in "ew"}


@pytest.mark.parametrize("has_backhaul", [False, True])
def test_w2022_a_guarantee_comes_before_the_layers_of_those_who_are_spared(has_backhaul):
    mesh = wired("gaf", "gbh", "gcm", "i", **{"gi": 100} if has_backhaul else {})
    mesh, options = replace(mesh, radio=Radio(slots=32)), PlannerOptions(first_steps=20)
    plan = run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), options).plan
    now = api.conditions(mesh, least_mbps={"at-f": 3.6, "at-h": 3.6})
    assert api.unmet_guarantees(mesh, plan, now)
    done = run_job(mesh, PlanJob("repair", plan, now, 0, spared=frozenset(range(len(mesh.relays)))), options)
    assert done.losers and not api.unmet_guarantees(mesh, done.plan, now)


def test_f2320_the_tree_leaves_a_way_that_is_slower_than_the_delay_once_another_is_back(tmp_path):
    slow = {"mbps": 100, "delay_ms": 1400}
    mesh = wired(*"gacxy", ga=100, ac=100, gx=slow, xy=100, yc=slow)
    with running(mesh, tmp_path, clean=False) as city:
        city.wait(12)
        city.do("drain", relays=["a"])
        city.wait(6)
        city.do("undrain", relays=["a"])
        city.wait(20)
        assert (parent_of(city, "c"), city.layers(mesh.relay_index["c"])) == ("a", 4)


THIN_LINK = wired(*"gabcde", ga=100, ab=100, gc=100, cd=3, de=100)
FULL_FRAME = sketch("gb", "gcde", radio=Radio(slots=34))


@pytest.mark.parametrize("turns", ["be", "eb"])
@pytest.mark.parametrize(("mesh", "most_mbps"), [(THIN_LINK, 2), (FULL_FRAME, 3.6)], ids=["link", "frame"])
def test_w2035_a_guarantee_that_cannot_be_met_thins_no_layer_of_one_that_can(
    tmp_path, mesh, most_mbps, turns
):
    points = tuple(structs.replace(point, asks=5) for point in mesh.access_points)
    mesh = replace(mesh, layers=DEFAULT_LAYERS, access_points=points)
    with running(mesh, tmp_path) as city:
        for roof in turns:
            city.do("guarantee", ap=f"at-{roof}", least_mbps=6)
            city.wait(4)
    now = api.conditions(mesh, least_mbps={"at-b": 6, "at-e": 6})
    for plan in city.plan, api.plan(mesh, now, steps=20):
        assert list(api.unmet_guarantees(mesh, plan, now).values()) == [most_mbps]
