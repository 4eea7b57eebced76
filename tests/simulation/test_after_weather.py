"""Loss that is over, elsewhere or nothing new keeps nobody from their layers."""

from dataclasses import replace
from itertools import pairwise

import pytest

from lanterncast.model.mesh import Radio
from tests.simulation.stories import sketch, unaudited
from tests.simulation.watching import layers_at

DISTRICT = "tuvwxyz", "uwy", "vxz"
TOWN = sketch("gabc", "gt", *DISTRICT, asks=4, radio=Radio(slots=60))


def restart_the_head_end(city):
    city.do("kill", head_end=True)
    city.wait(0.5)
    city.do("restart", head_end=True)
    city.wait(5)


@pytest.mark.parametrize("surveyed", [True, False])
def test_t402_a_rescue_ends_behind_a_weak_trunk_that_plans_have_borne(surveyed, tmp_path):
    mesh = replace(sketch("gabc", "bd", "be"), link_loss=(((0, 1), 0.12), ((1, 2), 0.25))[: 1 + surveyed])
    with unaudited(mesh, tmp_path) as city:
        if not surveyed:
            city.do("loss", rate=0.3, links=[["a", "b"]])
            city.wait(25)
        restart_the_head_end(city)
        assert city.rescues and not city.rescuing


def test_t403_a_district_that_is_cut_off_in_a_storm_does_not_keep_the_storm_going(tmp_path):
    with unaudited(TOWN, tmp_path) as city:
        city.do("loss", rate=0.4)
        city.wait(6)
        city.do("kill", relays=["t"])
        city.wait(1)
        city.do("loss", rate=0)
        city.wait(20)
        assert city.controllers[city.controllers.leader].beliefs.links.losses.weather == 0
        assert layers_at(city, "c") == 4
        restart_the_head_end(city)
        assert not city.rescuing


@pytest.mark.parametrize("rate", [0.4, 0.7])
def test_f404_a_storm_over_most_links_leaves_a_clean_path_its_layers(rate, tmp_path):
    with unaudited(TOWN, tmp_path) as city:
        city.do("loss", rate=rate, links=[list(pair) for path in DISTRICT for pair in pairwise(path)])
        city.wait(15)
        for _ in range(20):
            city.wait(1)
            assert layers_at(city, "c") == 4
