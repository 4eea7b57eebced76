"""F2420: what feeds say of a step of all clocks, so that a gateway that starts after it can join."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.plan import Plan
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.head_end.wall_time import WallTime
from lanterncast.protocol.messages.cable import Commit, Feed, Report, Stamp
from lanterncast.protocol.messages.formats import FIRST, SECOND
from tests.simulation.stories import sketch

RADIOS = sketch("gak", gateways="gk")
OVER_IP = replace(RADIOS, links=(), backhaul=tuple(Backhaul(ends, 20) for ends in RADIOS.links))
BOTH, STEP, FEED = {"gateway 0", "gateway 2"}, 500, Feed(Stamp(1, 0, 9, 0), (), [], 0)


def said(mesh, report, reached=BOTH, in_format=SECOND, later_frames=0):
    """Returns the step that gateways are to follow, and the one that they are to leave out."""
    wall_time = WallTime(mesh, clock := SimpleNamespace(frame=1000, wall_ahead_frames=STEP))
    wall_time.hear(report)
    clock.frame += later_frames
    commit = Commit(Plan(1, 1, ()), "", 9, 9, orders=StandingOrders(format=in_format))
    feed = wall_time.noted_in(FEED, commit, reached)
    return feed.wall_ahead, feed.stepped


def test_all_follow_the_step_only_for_a_gateway_whose_radio_waits_on_the_new_time():
    waiting = Report(2, 1000 + STEP, [])
    assert said(RADIOS, waiting) == (STEP, 0)
    assert said(OVER_IP, waiting) == said(RADIOS, waiting, reached={"gateway 2"}) == (None, STEP)
    assert said(RADIOS, waiting, later_frames=200) == (None, STEP)
    assert said(RADIOS, waiting, in_format=FIRST) == (None, 0)


@pytest.mark.parametrize("report", [Report(2, 9000, []), Report(2, 1000, [], epoch=1)])
def test_nobody_follows_it_for_a_gateway_whose_clock_is_wrong_or_that_is_on_the_air(report):
    assert said(RADIOS, report) == (None, STEP)
