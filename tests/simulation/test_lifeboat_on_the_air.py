"""When the lifeboat is launched, what it saves, and that the city gets its layers back."""

import random

import pytest

from lanterncast.maps.generate import generate_city
from lanterncast.relay.neighbours import Neighbours
from lanterncast.testbed.simulation.swarm import run_seed
from tests.simulation.stories import running, sketch

TOWN = generate_city(120, seed=3)
EVERYTHING = {"relays": ["all"], "controllers": ["all"], "head_end": True}


def lifeboats(city):
    return [epoch for epoch, commit in city.commits.items() if commit.ashore]


def fewest_layers(city):
    return min(city.layers(relay) for relay in city.world.reachable() if city.mesh.access_points_at[relay])


def some_relays(count):
    return random.Random(1).sample([site.id for site in TOWN.relays if not site.gateway], count)


def test_a_launch_and_single_failures_need_none(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        for verb, fields in (("kill", "relays"), ("cut", "links"), ("pause", "relays")):
            city.do(verb, **{fields: ["busiest"]})
            city.wait(3)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
        assert lifeboats(city) == []


def test_a_city_that_reboots_without_a_third_of_its_relays_lights_up_at_once(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", **EVERYTHING)
        epoch, dead = max(city.commits), some_relays(40)
        city.do("restart", **EVERYTHING | {"relays": [r.id for r in TOWN.relays if r.id not in dead]})
        city.wait(2.3)
        assert lifeboats(city)[0] == epoch + 1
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
        assert fewest_layers(city) > 1


@pytest.mark.parametrize("loss", [{"rate": 0.06}, {"rate": 0.5, "links": ["busiest"]}])
def test_loss_that_an_ordinary_plan_can_bear_does_not_cost_the_upper_layers(loss, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", **loss)
        city.wait(8)
        assert lifeboats(city) == []


def test_a_new_leader_brings_the_city_back_from_the_old_ones_lifeboat(tmp_path):
    with running(TOWN, tmp_path) as city:
        dead = some_relays(40)
        city.do("kill", relays=["all"])
        city.do("restart", relays=[site.id for site in TOWN.relays if site.id not in dead])
        for _ in range(100):
            city.wait(0.01 * (not lifeboats(city)))
        assert lifeboats(city)
        city.do("kill", controllers=["leader"])
        city.wait(5)
        assert city.commits[max(city.commits)].ashore is None
        assert fewest_layers(city) > 1


@pytest.mark.parametrize("seed", [60033, 84039, 85072, 86088, 87121])
def test_disasters_that_repairs_alone_were_too_slow_for(seed):
    assert run_seed(seed, 400).problems == ()


@pytest.mark.parametrize(
    ("rebooted", "launched"), [(["all"], True), ([TOWN.relays[TOWN.gateways[0]].id], False)]
)
def test_relays_that_reboot_in_numbers_get_it_though_the_head_end_stayed_up(rebooted, launched, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=rebooted)
        city.wait(0.5)
        city.do("restart", relays=["all"])
        city.wait(2)
        assert bool(lifeboats(city)) == launched


def test_relays_that_say_they_are_dark_get_it_even_if_no_failure_is_ever_reported(tmp_path, monkeypatch):
    with running(TOWN, tmp_path, reserve=False) as city:
        monkeypatch.setattr(Neighbours, "judge", lambda neighbours, frame: None)
        city.do("kill", relays=["busiest"] * 3)
        city.wait(2.5)
        assert lifeboats(city)
        assert city.dark() == []
        monkeypatch.undo()


@pytest.mark.parametrize("seconds", [0.3, 0.6, 2])
def test_a_stalled_head_end_is_no_reason_for_it(seconds, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("pause", head_end=True)
        city.wait(seconds)
        city.do("resume", head_end=True)
        city.wait(3)
        assert lifeboats(city) == []


@pytest.mark.parametrize(("paths", "links"), [(["g"], []), (["gax", "gbx"], [["a", "x"]])])
def test_in_a_tiny_mesh_one_poor_link_or_none_is_no_squall(paths, links, tmp_path):
    with running(sketch(*paths), tmp_path) as city:
        if links:
            city.do("loss", rate=0.3, links=links)
        city.wait(5)
        assert lifeboats(city) == []


def test_a_city_that_is_slow_to_light_up_at_launch_is_left_to_it():
    assert run_seed(140301, 400).problems == ()


def test_it_stays_until_most_links_that_a_brief_loss_marked_poor_have_proved_good(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", rate=0.12)
        city.wait(1.5)
        city.do("loss", rate=0)
        for _ in range(600):
            city.wait(0.01 * (not lifeboats(city) or max(city.commits) in lifeboats(city)))
        assert lifeboats(city) and max(city.commits) not in lifeboats(city)
        assert len(city.controllers[city.controllers.leader].beliefs.poor_links()) < len(TOWN.links) / 4
