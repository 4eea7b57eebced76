"""A short break of a gateway's cable is hidden by the delay, as one of a radio link is."""

from dataclasses import replace

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS
from tests.simulation.stories import running, sketch
from tests.simulation.watching import held_at

TOWN = replace(sketch("gabc", asks=5), layers=DEFAULT_LAYERS)
TWO_GATES = replace(sketch("gabch", gateways="gh", asks=5), layers=DEFAULT_LAYERS)


def fewest_layers(city, seconds):
    """That any viewer is shown."""
    seen = []
    for _ in range(city.mesh.radio.frames(seconds)):
        city.step()
        seen += map(city.layers, range(len(city.mesh.relays)))
    return min(seen)


def break_cable(city, seconds):
    cables = [[head_end_index, "g"] for head_end_index in range(city.scenario.head_ends)]
    city.do("cut", cables=cables)
    fewest = fewest_layers(city, seconds)
    city.do("mend", cables=cables)
    return fewest


@pytest.mark.parametrize(("mesh", "head_ends"), [(TOWN, 1), (TOWN, 2), (TWO_GATES, 1)])
@pytest.mark.parametrize("seconds", [0.3, 1.45])
def test_viewers_see_nothing_of_a_short_break(seconds, mesh, head_ends, tmp_path):
    with running(mesh, tmp_path, head_ends=head_ends) as city:
        assert min(break_cable(city, seconds), fewest_layers(city, 6)) == 5
    assert (city.report.dark_ap_s, city.rescues) == (0, [])


def test_nor_of_a_lone_head_end_that_is_isolated_for_as_long(tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("isolate", head_end=True)
        city.wait(1.45)
        city.do("rejoin", head_end=True)
        assert fewest_layers(city, 6) == 5


def test_what_a_second_break_loses_of_the_arrears_is_sent_again(tmp_path):
    with running(TOWN, tmp_path) as city:
        for _ in range(3):
            assert min(break_cable(city, 0.4), fewest_layers(city, 0.1)) == 5
        assert fewest_layers(city, 5) == 5


@pytest.mark.parametrize("seconds", [1.9, 4])
def test_a_break_that_is_too_long_to_hide_leaves_no_arrears_to_hold_up_what_follows(seconds, tmp_path):
    with running(TOWN, tmp_path) as city:
        break_cable(city, seconds)
        city.wait(1.5)
        assert held_at(city, "c") == 5
