"""W3: a break that a relay's own account hides still counts in the figures and in promise 4."""

from dataclasses import replace

import pytest

from lanterncast.model.mesh import AccessPoint


@pytest.mark.parametrize("lost_frame", [910, 994], ids=["early", "just before a keyframe"])
def test_a_loss_that_a_relay_does_not_own_up_to_is_an_outage(stage, lost_frame):
    stage.lost.append((lost_frame, 2, 3, 2))
    report = stage.play().audit()
    assert report.longest_outage_s == (1004 - lost_frame // 4 * 4 - 4) / 100


def test_a_gateway_that_dates_its_break_late_does_not_shorten_it(stage):
    """The record does not show its cable, but it had the last picture by when that was on the air."""
    stage.mesh = replace(stage.mesh, access_points=(AccessPoint("at the gateway", 0, 2),))
    stage.serve(range(1, 6), (704, 0), (1104, 2))
    stage.serve([0], (795, 0), (1100, 2))
    stage.play()
    stage.pictures = [row for row in stage.pictures if not 700 <= row[0] < 1100]
    stage.sent = [packet for packet in stage.sent if not 700 < packet.seq < 1100]
    assert stage.audit().longest_outage_s == 3.96
