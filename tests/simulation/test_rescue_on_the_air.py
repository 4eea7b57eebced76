"""When the rescue runs, what it saves, and that the city gets its layers back."""

import random

import pytest

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.links import Links
from lanterncast.tools.maps.generate import generate_city
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark, held, held_at, layers_of, longest_break_s, play_out, watched

TOWN = generate_city(120, seed=3)
EVERYTHING = {"relays": ["all"], "controllers": ["all"], "head_end": True}


def fewest_layers(city):
    return min(layers_of(city, relay) for relay in watched(city))


def fewest_held(city):
    return min(held(city, relay) for relay in watched(city))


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
        assert city.rescues == []


def test_a_relay_that_returns_beside_a_sender_does_not_wait_for_the_next_regular_keyframe(tmp_path):
    with running(sketch("gab", "gc"), tmp_path) as city:
        for _ in range(4):
            city.do("kill", relays=["c"])
            city.wait(2 - city.frame % 100 / 100)
            city.do("restart", relays=["c"])
            city.wait(0.6)
            assert held_at(city, "c") > 0
            city.wait(2)
    assert city.report.longest_outage_s < 1


def test_a_restarted_head_end_starts_in_it_and_is_out_of_it_within_three_seconds(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        before = fewest_layers(city)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
        assert (len(city.rescues), city.rescuing, fewest_held(city)) == (1, False, before)
        play_out(city)
        assert fewest_layers(city) == before


def test_a_city_that_reboots_without_a_third_of_its_relays_lights_up_in_time(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", **EVERYTHING)
        dead = some_relays(40)
        city.do("restart", **EVERYTHING | {"relays": [r.id for r in TOWN.relays if r.id not in dead]})
        city.wait(2.3)
        assert dark(city) == []
        city.wait(4)
        assert fewest_layers(city) > 1


def test_the_base_layer_survives_heavy_loss_and_the_others_return_after_it(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", rate=0.3)
        city.wait(5)
        assert sum(layers_of(city, relay) > 0 for relay in range(120)) > 110
        city.do("loss", rate=0)
        city.wait(5)
        for relay, places in enumerate(TOWN.access_points_at):
            assert all(layers_of(city, relay) >= min(3, TOWN.access_points[place].asks) for place in places)


@pytest.mark.parametrize("loss", [{"rate": 0.06}, {"rate": 0.5, "links": ["busiest"]}])
def test_loss_that_an_ordinary_plan_can_bear_needs_none(loss, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", **loss)
        city.wait(8)
        assert city.rescues == []


@pytest.mark.usefixtures("deaf_to_failures")
def test_relays_that_say_they_are_overdue_are_lit_though_no_failure_is_known(tmp_path):
    with running(TOWN, tmp_path, reserve=False, clean=False) as city:
        city.do("kill", relays=["busiest"] * 3)
        city.wait(2)
        assert dark(city) == []
        city.wait(6)  # Each return goes back to the plan that fails them, and they call again.
    assert [city.report.verdicts[promise] for promise in (1, 2, 3, 4)] == ["kept"] * 4


def until_rescued(city):
    for _ in range(200):
        city.wait(0.01 * (not city.rescuing))
    assert city.rescuing


def test_after_a_mass_failure_those_that_kept_their_path_have_their_layers_back_in_two_seconds(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=["busiest"] * 12)
        city.wait(2)
        assert city.rescues == []
        play_out(city)
        assert fewest_layers(city) > 1
    assert longest_break_s(city.report) < 1.5


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K13")
def test_k13_the_relays_hold_those_layers_after_two_seconds_and_not_only_after_the_delay_too(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=["busiest"] * 12)
        city.wait(2)
        if fewest_held(city) <= 1:
            assert fewest_held(city) == 1
            pytest.fail("a relay holds only the base layer")


def test_a_new_leader_ends_the_old_ones_rescue(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        city.do("kill", relays=["busiest"] * 12, head_end=True)
        city.do("restart", head_end=True)
        until_rescued(city)
        city.do("kill", controllers=["leader"])
        city.wait(3)
        assert not city.rescuing
        assert fewest_layers(city) > 1


def test_one_controller_with_no_majority_calls_for_it_and_the_majority_ends_it(tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        city.do("kill", relays=["busiest"] * 12, controllers=["leader", "follower"])
        city.wait(4)
        assert city.rescuing
        city.do("restart", controllers=["all"])
        city.wait(4)
        assert fewest_layers(city) > 1
    assert longest_break_s(city.report) < 1.5


def bystanders_of_a_blind_relay(city, monkeypatch, seconds):
    """Gives that relay and, for each half second, the others that lack a layer which they had and ask for."""
    blind = next(r for r, row in enumerate(city.plan.rows) if not row.slots and TOWN.access_points_at[r])
    monkeypatch.setattr(city.relay(blind).pictures, "push", lambda *run: None)
    had = {(at.relay, min(at.asks, city.layers(at.relay))) for at in TOWN.access_points if at.relay != blind}
    short = []
    for _ in range(2 * seconds):
        city.wait(0.5)
        short.append({relay for relay, layers in had if city.layers(relay) < layers})
    return blind, short


def test_a_relay_that_nothing_can_light_calls_for_none(tmp_path, monkeypatch):
    with running(TOWN, tmp_path, clean=False) as city:
        blind, short = bystanders_of_a_blind_relay(city, monkeypatch, 25)
        assert (len(city.rescues), city.rescuing, dark(city)) == (0, False, [blind])
        assert len(set().union(*short)) <= 3 and not any(short[24:])


@pytest.mark.parametrize("seed", [60033, 84039, 85072, 86088, 87121])
def test_disasters_that_repairs_alone_were_too_slow_for(seed):
    """Bug F2."""
    assert run_seed(seed, 400).problems == ()


@pytest.mark.parametrize("rebooted", [["all"], [TOWN.relays[TOWN.gateways[0]].id]])
@pytest.mark.parametrize("down_s", [0.05, 0.5])
def test_relays_that_only_reboot_need_none(rebooted, down_s, tmp_path):
    """Bug W529: even though they start one after another."""
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=rebooted)
        city.wait(down_s)
        city.do("restart", relays=["all"])
        city.wait(2)
        assert dark(city) == []
        assert city.rescues == []


def test_listeners_that_reboot_together_cost_the_others_no_layer(tmp_path):
    with running(TOWN, tmp_path) as city:
        listeners = [site.id for site, row in zip(TOWN.relays, city.plan.rows, strict=True) if not row.slots]
        city.do("kill", relays=listeners[::3])
        city.wait(2)
        city.do("restart", relays=["all"])
        city.wait(3)
        play_out(city)
    assert city.report.repairs[0].bystanders == 0


@pytest.mark.parametrize("seconds", [0.3, 0.6, 2])
def test_a_stalled_head_end_is_no_reason_for_it(seconds, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("pause", head_end=True)
        city.wait(seconds)
        city.do("resume", head_end=True)
        city.wait(3)
        assert city.rescues == []


@pytest.mark.parametrize(("paths", "links"), [(["g"], []), (["gax", "gbx"], [["a", "x"]])])
def test_in_a_tiny_mesh_one_poor_link_or_none_is_no_reason_for_it(paths, links, tmp_path):
    with running(sketch(*paths), tmp_path) as city:
        if links:
            city.do("loss", rate=0.3, links=links)
        city.wait(5)
        assert city.rescues == []


def test_a_city_that_is_slow_to_light_up_at_launch_is_left_to_it():
    assert run_seed(140301, 400).problems == ()


def test_most_of_a_mesh_behind_one_unusable_link_costs_the_rest_no_layer(tmp_path):
    with running(sketch("gabcd", "gxy", asks=4), tmp_path) as city:
        city.do("loss", rate=0.3, links=[["g", "a"]])
        for _ in range(round(10 * (10 + DELAY_S))):
            city.wait(0.1)
            assert (city.rescuing, city.layers(city.mesh.relay_index["y"])) == (False, 4)


@pytest.mark.parametrize(("away", "back"), [("pause", "resume"), ("isolate", "rejoin")])
def test_controllers_that_were_away_do_not_take_the_city_for_rebooted(away, back, tmp_path):
    with running(TOWN, tmp_path, reserve=False) as city:
        city.wait(3)
        city.do(away, controllers=["all"])
        city.wait(0.3)
        city.do(back, controllers=["all"])
        city.wait(1.5)
        listeners = [site.id for site, row in zip(TOWN.relays, city.plan.rows, strict=True) if not row.slots]
        city.do("kill", relays=listeners[::20])
        city.wait(3)
        assert city.rescues == []


def test_it_ends_however_long_the_frames_are(tmp_path):
    with running(sketch("gab", radio=Radio(frame_ms=60, slots=720)), tmp_path, clean=False) as city:
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(10)
        assert (len(city.rescues), city.rescuing) == (1, False)
