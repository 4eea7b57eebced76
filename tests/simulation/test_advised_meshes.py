"""F100: `apply` takes the changes that `advise` proposes."""

import dataclasses
import json

import pytest

from lanterncast.model.mesh import mesh_json
from tests.simulation.stories import running, sketch
from tests.simulation.test_growth import layers
from tests.simulation.test_maintenance import clauses

LINE = sketch("gab")


def test_f100_a_link_is_mended_and_then_surveyed_again(tmp_path):
    with running(dataclasses.replace(LINE, link_loss=(((1, 2), 0.9),)), tmp_path) as city:
        assert not city.do("apply", mesh=json.loads(mesh_json(LINE))).refusal
        city.wait(15)
        assert layers(city, "b") >= 3
        city.do("apply", mesh=(file := json.loads(mesh_json(LINE.with_way_loss({(1, 0): 0.05})))))
        city.wait(4)
        assert city.world.way_loss == {(1, 0): 0.05}
        assert json.loads(mesh_json(city.commits[max(city.commits)].orders.mesh_in(city.mesh))) == file
    assert not clauses(tmp_path)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="F100")
def test_f100_an_installed_relay_becomes_a_gateway(tmp_path):
    with running(LINE, tmp_path) as city:
        refusal = city.do("apply", mesh=json.loads(mesh_json(sketch("gab", gateways="gb")))).refusal
        if refusal and not ("cable of b" in refusal[1] and city.world.mesh is LINE):
            raise RuntimeError("it must at least be refused whole, and by name")
    assert not refusal
