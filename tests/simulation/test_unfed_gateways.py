"""Bug F17: a gateway that is up, and that the controllers hear, gets no video from the only head-end."""

import pytest

from tests.simulation.stories import layers_at, running, sketch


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
        assert layers_at(city, "x") >= 3 and city.rescues == []
