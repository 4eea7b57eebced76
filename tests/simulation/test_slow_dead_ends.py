"""F2046: a head-end restarts in a town that has an island at the end of a slow backhaul link."""

import pytest

from tests.simulation.stories import unaudited
from tests.simulation.test_backhaul import layers, wired


def lit_in_time(island, names, folder, delay_ms=1500):
    with unaudited(wired("gabcde", island, gi={"mbps": 20, "delay_ms": delay_ms}), folder) as city:
        city.do("kill", head_end=True)
        city.wait(4)
        city.do("restart", head_end=True)
        city.wait(3)
        return min(layers(city, names)) >= 1


def test_f2046_radios_on_the_island_do_not_keep_the_town_dark(tmp_path):
    assert lit_in_time("ij", "gabcde", tmp_path)


@pytest.mark.parametrize("island", ["i", "ij"])
def test_f2340_the_island_itself_is_lit_in_time(island, tmp_path):
    assert lit_in_time(island, island, tmp_path)


@pytest.mark.xfail(strict=True, reason="bug F2340 is open")
def test_f2340_so_is_one_that_is_two_seconds_away(tmp_path):
    assert lit_in_time("i", "i", tmp_path, 2000)


def test_a_gateway_that_restarts_too_cannot_vouch_and_holds_nobody_up(tmp_path):
    with unaudited(wired("gabcde", "i", gi={"mbps": 20, "delay_ms": 1200}), tmp_path) as city:
        city.do("kill", head_end=True, relays=["g"])
        city.wait(4)
        city.do("restart", head_end=True, relays=["g"])
        city.wait(3)
        assert min(layers(city, "gabcde")) >= 1
