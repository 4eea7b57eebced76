"""F2042 on the air: leases outlast the real delay of the backhaul before a radio, and of no other."""

import pytest

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.protocol.messages.cable import CapacityFact, Report
from tests.simulation.test_backhaul import wired

MESH = wired("g", "a", "bc", "d", ga={"mbps": 100, "delay_ms": 50}, ab=100, gd=100)


def lease_needs_frames(mesh, delay_frames=0, **delays_ms):
    ways = {tuple(map(mesh.relay_index.get, ends)): ms for ends, ms in delays_ms.items()}
    beliefs = Beliefs(mesh)
    facts = [CapacityFact(a, 9, b, 0, ms) for (a, b), ms in ways.items()]
    beliefs.hear(10, Report(0, 10, facts, 10, delay_frames=delay_frames))
    beliefs.update(10)
    return beliefs.cable_frames


@pytest.mark.parametrize(
    ("delays_ms", "frames"),
    [
        ({"ga": 50}, 0),
        ({"ga": 450, "ab": 300}, 70),
        ({"gd": 1200}, 0),
        ({"ba": 1200}, 0),
        ({"ga": 3000}, 0),
    ],
    ids=["as filed", "before a radio", "a dead end", "the way back", "too slow for any lease"],
)
def test_f2042_only_delay_on_the_way_to_a_radio_lengthens_the_lease(delays_ms, frames):
    assert lease_needs_frames(MESH, **delays_ms) == frames


def test_a_slow_link_with_a_quick_way_round_lengthens_nothing():
    assert lease_needs_frames(wired("gab", gb=100), gb=1000) == 0


def test_f2341_radios_behind_a_queue_that_is_still_within_the_delay_get_a_lease_that_outlasts_it():
    assert lease_needs_frames(MESH, ga=2000) >= 195


def test_no_lease_is_lengthened_for_radios_whose_video_is_too_late_anyway():
    assert lease_needs_frames(MESH, delay_frames=100, ga=1500) == 0 < lease_needs_frames(MESH, 100, ga=1200)


@pytest.mark.xfail(strict=True, reason="bug F2341 is open")
def test_f2341_radios_get_such_a_lease_within_a_delay_that_is_longer_than_the_standard_one():
    assert lease_needs_frames(MESH, delay_frames=400, ga=3000) >= 295
