"""What is still wrong after `apply` has moved the only cable."""

import pytest

from lanterncast.model.scenario import Event
from tests.simulation.stories import running
from tests.simulation.test_maintenance import DIAMOND, document


def cabled_at(name):
    return document(DIAMOND.with_gateways([DIAMOND.relay_index[name]]))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="T822")
def test_t822_the_cable_can_go_back_once_the_new_gateway_has_died(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=cabled_at("d"))
        city.wait(4)
        city.do("kill", relays=["d"])
        refusal = city.world.resolve(Event(0, "apply", mesh=cabled_at("g"))).refusal
    if refusal:
        pytest.fail(refusal[1])
