"""When a district falls back, what that saves, and that it gets its layers back."""

import random

import pytest

from lanterncast.controller.links import Links
from lanterncast.maps.generate import generate_city
from lanterncast.model.score import received_layers
from lanterncast.testbed.simulation.swarm import run_seed
from tests.simulation.stories import running, sketch

TOWN = generate_city(120, seed=3)
EVERYTHING = {"relays": ["all"], "controllers": ["all"], "head_end": True}


def districts(city):
    return [commit.district for commit in city.commits.values() if commit.district]


def fewest_layers(city):
    return min(city.layers(relay) for relay in city.world.reachable() if city.mesh.access_points_at[relay])


def some_relays(count):
    return random.Random(1).sample([site.id for site in TOWN.relays if not site.gateway], count)


@pytest.fixture
def deaf_to_failures(monkeypatch):
    """The controllers learn of no broken link, so only the relays' word that they are dark is left."""
    monkeypatch.setattr(Links, "hear", lambda links, fact: None)


def test_a_launch_and_single_failures_need_none(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        for verb, fields in (("kill", "relays"), ("cut", "links"), ("pause", "relays")):
            city.do(verb, **{fields: ["busiest"]})
            city.wait(3)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
        assert districts(city) == []


def test_a_city_that_reboots_without_a_third_of_its_relays_lights_up_in_time(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", **EVERYTHING)
        dead = some_relays(40)
        city.do("restart", **EVERYTHING | {"relays": [r.id for r in TOWN.relays if r.id not in dead]})
        city.wait(2.3)
        assert city.dark() == []
        city.wait(4)
        assert fewest_layers(city) > 1


def test_the_base_layer_survives_heavy_loss_and_the_others_return_after_it(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", rate=0.3)
        city.wait(5)
        assert sum(city.layers(relay) > 0 for relay in range(120)) > 110
        city.do("loss", rate=0)
        city.wait(5)
        for relay, places in enumerate(TOWN.access_points_at):
            assert all(city.layers(relay) >= min(3, TOWN.access_points[place].asks) for place in places)


@pytest.mark.parametrize("loss", [{"rate": 0.06}, {"rate": 0.5, "links": ["busiest"]}])
def test_loss_that_an_ordinary_plan_can_bear_needs_none(loss, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", **loss)
        city.wait(8)
        assert districts(city) == []


@pytest.mark.usefixtures("deaf_to_failures")
def test_relays_that_say_they_are_dark_get_it_and_the_rest_of_town_keeps_upper_layers(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        plan, dead = city.plan, city.do("kill", relays=["busiest"] * 3).relays
        city.wait(2.5)
        assert city.dark() == []
        received = received_layers(TOWN, plan, TOWN.links_at(dead))
        spared = [relay for relay in range(120) if received[relay] > 1 and relay not in districts(city)[-1]]
        assert spared
        assert all(city.layers(relay) > 1 for relay in spared)


@pytest.mark.usefixtures("deaf_to_failures")
def test_a_new_leader_lifts_the_old_ones_fallback(tmp_path, monkeypatch):
    with running(TOWN, tmp_path, reserve=False) as city:
        city.do("kill", relays=["busiest"] * 3)
        for _ in range(200):
            city.wait(0.01 * (not districts(city)))
        assert districts(city)
        monkeypatch.undo()
        city.do("kill", controllers=["leader"])
        city.wait(5)
        assert not city.commits[max(city.commits)].district
        assert fewest_layers(city) > 1


@pytest.mark.parametrize("seed", [60033, 84039, 85072, 86088, 87121])
def test_disasters_that_repairs_alone_were_too_slow_for(seed):
    assert run_seed(seed, 400).problems == ()


@pytest.mark.parametrize("rebooted", [["all"], [TOWN.relays[TOWN.gateways[0]].id]])
@pytest.mark.parametrize("down_s", [0.05, 0.5])
def test_relays_that_only_reboot_need_none(rebooted, down_s, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=rebooted)
        city.wait(down_s)
        city.do("restart", relays=["all"])
        city.wait(2)
        assert city.dark() == []
        assert districts(city) == []


def test_listeners_that_reboot_together_cost_the_others_no_layer(tmp_path):
    with running(TOWN, tmp_path) as city:
        listeners = [site.id for site, row in zip(TOWN.relays, city.plan.rows, strict=True) if not row.slots]
        city.do("kill", relays=listeners[::3])
        city.wait(2)
        city.do("restart", relays=["all"])
        city.wait(3)
    assert city.report.repairs[0].bystanders == 0


@pytest.mark.parametrize("seconds", [0.3, 0.6, 2])
def test_a_stalled_head_end_is_no_reason_for_it(seconds, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("pause", head_end=True)
        city.wait(seconds)
        city.do("resume", head_end=True)
        city.wait(3)
        assert districts(city) == []


@pytest.mark.parametrize(("paths", "links"), [(["g"], []), (["gax", "gbx"], [["a", "x"]])])
def test_in_a_tiny_mesh_one_poor_link_or_none_is_no_reason_for_it(paths, links, tmp_path):
    with running(sketch(*paths), tmp_path) as city:
        if links:
            city.do("loss", rate=0.3, links=links)
        city.wait(5)
        assert districts(city) == []


def test_a_city_that_is_slow_to_light_up_at_launch_is_left_to_it():
    assert run_seed(140301, 400).problems == ()
