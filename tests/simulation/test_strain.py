"""A link that turns bad is routed round within the delay, as one that dies is."""

import pytest

from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import parent_of, running, sketch


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("beyond", ["x", "xyz"], ids=["a listener", "a trunk"])
def test_f1220_a_link_that_turns_bad_costs_those_beyond_it_no_layer(beyond, seed, tmp_path):
    mesh = sketch("ga" + beyond, "gcx", asks=4)
    with running(mesh, tmp_path, seed=seed, reserve=False) as city:
        city.wait(3)
        city.do("loss", rate=0.5, links=[[parent := parent_of(city, "x"), "x"]])
        city.wait(DELAY_S)
        assert parent_of(city, "x") != parent
        city.wait(5)
    assert city.report.worst_5s_mbps == mesh.layers[-1].mbps
