"""Orders as 7de563e stored them."""

import dataclasses

import msgspec
import pytest

from lanterncast.model.alteration import Alteration
from lanterncast.model.mesh import AccessPoint
from lanterncast.model.standing_orders import Phase, StandingOrders
from tests.faults.test_order_client import Show, story
from tests.simulation.stories import sketch


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="W642")
def test_w642_an_old_withdrawal_cancels_no_guarantee_that_the_file_gains_during_the_upgrade():
    points = AccessPoint("screen", 1, 4, 0.8), AccessPoint("tent", 1, 4, 0.4)
    mesh = dataclasses.replace(sketch("ga"), access_points=points)
    least = StandingOrders(1, least_mbps=(("screen", 0),)).least_mbps_in(mesh)
    assert least[1] == 0.4
    if 0 not in least:
        pytest.fail("the store does not say which rate was withdrawn")


@story
async def test_w642_the_first_start_names_each_guarantee_that_such_an_order_lowers(caplog):
    points = AccessPoint("screen", 1, 4, 0.8), AccessPoint("tent", 1, 4, 0.4)
    (show := Show()).store.append(StandingOrders(1, least_mbps=(("screen", 0), ("tent", 1))))
    for _ in range(2):
        show.launch(dataclasses.replace(sketch("ga"), access_points=points))
        await show.play()
    assert [record.args for record in caplog.records if "before 0.4.0" in record.message] == [("screen",)]


def test_an_apply_that_0_4_0_left_with_its_old_path_standing_is_read_as_proving():
    goal = Alteration("digest", frozenset({1}), frozenset(), frozenset(), ())
    stored = msgspec.msgpack.encode({"serial": 1 << 32, "goal": goal, "aired": 1, "succeeds": 7})
    orders = msgspec.msgpack.decode(stored, type=StandingOrders)
    assert (orders.phase, orders.intent.alteration, orders.fallback) == (Phase.PROVING, goal, None)
