"""The trials that seeds draw: repeatable, varied, and hard enough to show a breach."""

import json
import zlib
from collections import Counter
from itertools import pairwise

import pytest

from tests.outside.city import draw_city
from tests.outside.crowd import draw_crowd
from tests.outside.disasters import DISASTERS, RECOVERY_S
from tests.outside.draw import FIRST_DISASTER_SEED, FIRST_ROUGH_SEED, draw_trial
from tests.outside.schedule import EPISODES, draw_schedule
from tests.outside.weather import made_one_way


def test_a_seed_always_draws_the_same_trial_and_other_seeds_others():
    def draw(seed):
        city = draw_city(seed, 60)
        return city, draw_schedule(seed, city, 60, EPISODES)

    assert draw(1) == draw(1) != draw(2)


@pytest.mark.parametrize(
    ("seed", "relays", "checksum"),
    [(8202, None, 905109312), (8901, 900, 133503533), (9104, None, 2318535824), (9303, None, 1400343535)],
)
def test_a_cited_seed_draws_what_it_drew_when_it_was_cited(seed, relays, checksum):
    mesh, schedule = draw_trial(seed, relays)
    crowd = draw_crowd(seed, mesh, schedule.header["seconds"], 150)
    viewers = [{key: value for key, value in vars(viewer).items() if key != "requests"} for viewer in crowd]
    drawn = [mesh, vars(schedule), viewers]
    assert zlib.crc32(json.dumps(drawn).encode()) == checksum


def test_some_cities_have_a_hub_that_dozens_of_relays_depend_on():
    mesh, _ = draw_trial(FIRST_DISASTER_SEED, relays=200)
    links_of = Counter(relay for link in mesh["links"] for relay in link)
    leaves_of = Counter(hub for leaf, hub in mesh["links"] if links_of[leaf] == 1)
    assert len(mesh["relays"]) == 200
    assert max(leaves_of.values()) >= 24


def test_rough_cities_mix_link_qualities_hubs_and_uneven_demand():
    drawn = [draw_trial(FIRST_ROUGH_SEED + place, relays=100) for place in range(8)]
    rates = {rate for mesh, _ in drawn for *_, rate in mesh["link_loss"]}
    assert {0.01, 0.2, 0.5} <= rates
    assert any("hubs" in mesh["name"] for mesh, _ in drawn)
    assert any("burst_ms" in event for _, schedule in drawn for event in schedule.events)
    asks = Counter(spot["asks"] for mesh, _ in drawn for spot in mesh["access_points"])
    assert asks[1] + asks[2] > asks.total() / 2 and asks[5]


def test_one_way_weather_differs_by_direction_and_clears_up_to_the_mesh_file():
    drawn = draw_trial(FIRST_ROUGH_SEED + 1, relays=60)
    mesh, schedule = made_one_way(1, *drawn)
    assert drawn == draw_trial(FIRST_ROUGH_SEED + 1, relays=60)
    back = {(b, a, rates[1]) for a, b, *rates in mesh["link_loss"] if rates[1:]}
    cleared = max(event["at"] for event in schedule.events if event["do"] == "mend")
    one_way = [event for event in schedule.events if event.get("one_way")]
    assert {(*link, e["rate"]) for e in one_way if e["at"] == cleared for link in e["links"]} == back != set()
    assert any("links" not in event or event["links"] == ["busiest"] for event in one_way)


@pytest.mark.parametrize("disaster", DISASTERS)
def test_each_disaster_is_left_alone_for_longer_than_an_outage_may_last(disaster):
    _, schedule = draw_trial(FIRST_DISASTER_SEED, relays=60, episodes=[disaster])
    faults = [event for event in schedule.events if event["do"] != "viewers"]
    quiet_s = [b["at"] - a["at"] for a, b in pairwise(faults) if (b["do"], b.get("rate")) == ("loss", 0)]
    cleared = sum(event.get("links") == ["all"] for event in faults)
    assert sum(gap_s > RECOVERY_S - 0.02 for gap_s in quiet_s) >= cleared >= 2
