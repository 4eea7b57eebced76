"""Orders as 7de563e stored them."""

import dataclasses

import pytest

from lanterncast.model.mesh import AccessPoint
from lanterncast.model.standing_orders import StandingOrders
from tests.simulation.stories import sketch


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="W642")
def test_w642_an_old_withdrawal_cancels_no_guarantee_that_the_file_gains_during_the_upgrade():
    points = AccessPoint("screen", 1, 4, 0.8), AccessPoint("tent", 1, 4, 0.4)
    mesh = dataclasses.replace(sketch("ga"), access_points=points)
    least = StandingOrders(1, least_mbps=(("screen", 0),)).least_mbps_in(mesh)
    assert least[1] == 0.4
    if 0 not in least:
        pytest.fail("the store does not say which rate was withdrawn")
