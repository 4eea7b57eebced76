"""F29: every repair waits out a lease, so a lease is long only while some gateway's line needs that."""

import pytest

from tests.controller.control_room import ControlRoom
from tests.simulation.stories import sketch

MESH = sketch("gabch", gateways="gh")
NEAR, FAR = MESH.gateways


def behind_a_slow_line(lag):
    """The room, and the lease that it had before."""
    room = ControlRoom(MESH)
    room.feed_lags = {NEAR: 1, FAR: 1}
    room.light_up()
    usual_frames = room.newest.lease_frames
    room.feed_lags[FAR] = lag
    room.wait(200)
    return room, usual_frames


@pytest.mark.parametrize("leader_dies", [False, True])
@pytest.mark.parametrize("lags", [{NEAR: 1, FAR: 1}, {NEAR: 1}], ids=["it clears", "its gateway dies"])
def test_f29_the_lease_is_short_again_once_a_slow_line_is_gone(lags, leader_dies):
    room, usual_frames = behind_a_slow_line(80)
    assert room.newest.lease_frames == usual_frames + 80
    room.feed_lags = lags
    if leader_dies:
        room.do("kill", "leader")
    room.wait(150)
    assert room.newest.lease_frames < usual_frames + 10


def test_f29_a_line_that_brings_every_picture_too_late_lengthens_no_lease():
    room, usual_frames = behind_a_slow_line(1000)
    assert room.newest.lease_frames == usual_frames


def test_f33_controllers_that_restart_keep_the_lease_that_a_slow_line_needs():
    room, usual_frames = behind_a_slow_line(40)
    before = len(room.commits)
    room.do("kill", "all")
    room.do("restart", "all")
    room.wait(400)
    assert room.leaders()
    assert all(commit.lease_frames >= usual_frames + 40 for commit in room.commits[before - 1 :])
