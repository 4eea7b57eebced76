"""Bugs F17 and F48: a gateway that is up gets no video from the only head-end."""

import pytest

from lanterncast.nodes.relay.relay import Relay
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.watching import held_at, layers_at, longest_break_s, play_out


@pytest.mark.parametrize("reserve", [True, False])
@pytest.mark.parametrize("cut", ["h", "hk"])
def test_its_district_is_fed_by_radio_even_through_the_gateway_itself(cut, reserve, tmp_path):
    mesh = sketch("gabch", "hxy", "yzk", "kw", gateways="ghk")
    with running(mesh, tmp_path, reserve=reserve) as city:
        for verb in ("cut", "mend"):
            city.do(verb, cables=[[0, gateway] for gateway in cut])
            city.wait(3)
            rescues = len(city.rescues)
            for _ in range(5):
                assert min(layers_at(city, site.id) for site in mesh.relays) >= 3
                city.wait(0.5)
            assert len(city.rescues) == rescues


def test_a_later_failure_and_a_new_leader_keep_it_fed(tmp_path):
    with running(sketch("gah", "gbch", "hxy", gateways="gh"), tmp_path, reserve=False) as city:
        city.do("cut", cables=[[0, "h"]])
        city.wait(2)
        city.do("kill", relays=["a"], controllers=["leader"])
        city.wait(4)
        assert layers_at(city, "y") >= 3


def test_one_that_no_radio_link_can_feed_relights_with_its_cable_and_needs_no_plan(tmp_path):
    with running(sketch("ga", "hx", gateways="gh"), tmp_path) as city:
        city.do("cut", cables=[[0, "h"]])
        city.wait(3)
        city.do("kill", controllers=["all"])
        city.do("mend", cables=[[0, "h"]])
        city.wait(2)
        assert held_at(city, "x") >= 3 and layers_at(city, "x")
        play_out(city)
        assert layers_at(city, "x") >= 3 and city.rescues == []


def cut_uplink(city, name, monkeypatch):
    """Its reports reach nobody either, which no scenario can order."""
    gateway, take = city.mesh.relay_index[name], Relay.take_report
    monkeypatch.setattr(Relay, "take_report", lambda at: None if at.config.index == gateway else take(at))
    city.do("cut", cables=[[0, name]])


@pytest.mark.parametrize("reserve", [True, False])
def test_f48_one_that_has_lost_its_whole_uplink_is_fed_by_radio(reserve, tmp_path, monkeypatch):
    with running(sketch("gahxyz", gateways="gh"), tmp_path, reserve=reserve) as city:
        cut_uplink(city, "h", monkeypatch)
        city.wait(4)
        assert layers_at(city, "z") >= 3
        city.do("kill", controllers=["leader"])
        city.wait(3)
        monkeypatch.undo()
        city.do("mend", cables=[[0, "h"]])
        city.wait(3)
        assert layers_at(city, "z") >= 3 and city.rescues == []


@pytest.mark.parametrize("round_too", [(), ("gpqrstz",)])
def test_f48_a_failure_behind_a_gateway_with_no_uplink_is_repaired(round_too, tmp_path, monkeypatch):
    with running(sketch("gahwxz", "wyz", *round_too, gateways="gh"), tmp_path, reserve=False) as city:
        cut_uplink(city, "h", monkeypatch)
        city.wait(4)
        city.do("kill", relays=[parent_of(city, "z")])
        city.wait(5)
        assert layers_at(city, "z") >= 3 and city.rescues == []


def test_f48_two_in_a_row_are_fed_and_heard_even_by_controllers_that_restart(tmp_path, monkeypatch):
    with running(sketch("gahbkwxz", "wyz", gateways="ghk"), tmp_path, reserve=False) as city:
        for name in "hk":
            cut_uplink(city, name, monkeypatch)
        city.wait(4)
        assert layers_at(city, "z") >= 3
        city.do("kill", controllers=["all"])
        city.do("restart", controllers=["all"])
        city.wait(3)
        city.do("kill", relays=[parent_of(city, "z")])
        city.wait(5)
        assert layers_at(city, "z") >= 3 and city.rescues == []


def test_f48_with_no_controller_its_district_is_rescued(tmp_path, monkeypatch):
    with running(sketch("gabchxyz", gateways="gh"), tmp_path, reserve=False) as city:
        city.do("kill", controllers=["all"])
        cut_uplink(city, "h", monkeypatch)
        city.wait(5)
        assert layers_at(city, "z")
    assert longest_break_s(city.report) < 3


def test_f48_one_that_dies_after_losing_its_uplink_is_planned_round(tmp_path, monkeypatch):
    with running(sketch("gahz", "gpqrsz", gateways="gh"), tmp_path, reserve=False) as city:
        cut_uplink(city, "h", monkeypatch)
        city.wait(3)
        assert parent_of(city, "z") == "h"
        city.do("kill", relays=["h"])
        city.wait(4)
        assert layers_at(city, "z") >= 3 and city.rescues == []
